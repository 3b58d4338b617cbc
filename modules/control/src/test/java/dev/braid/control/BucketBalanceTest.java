package dev.braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trios;
import dev.braid.control.placement.BucketBalance;
import dev.braid.wire.Digest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BucketBalanceTest {
    private Site site;
    private long window;

    @Test
    void aSourceBeginsAtTheTrioWhereEarlierReleasesSavedIt() {
        for (int trios = 1; trios <= 13; trios++) {
            found(trios);
            for (int number = 0; number < 200; number++) {
                String source = "probe-" + number;
                assertThat(site.buckets().finalOwner(site.buckets().bucketOf(source)))
                        .isEqualTo(site.trios()
                                .get(Math.floorMod(Digest.of(source).low(), trios))
                                .name());
            }
        }
    }

    @Test
    void idleTriosGetEqualSharesAsOthersComeAndGo() {
        found(2);
        list(3);
        assertThat(balance(new long[120])).containsExactly(40L, 40L, 40L);
        list(2);
        assertThat(balance(new long[120])).containsExactly(60L, 60L, 0L);
    }

    @Test
    void aSecondTrioGetsHalfOfTheBucketsAndOfTheLoad() {
        found(1);
        list(2);
        long[] loads = new SplittableRandom(1).longs(120, 0, 5000).toArray();
        assertThat(balance(loads)).containsExactly(60L, 60L);
        long moved = site.buckets()
                .ownedBy(site.trios().getLast().name())
                .mapToLong(bucket -> loads[bucket])
                .sum();
        assertThat((double) moved / LongStream.of(loads).sum()).isBetween(0.48, 0.52);
    }

    @Test
    void aBucketThatOutweighsAllOthersGetsATrioToItself() {
        found(3);
        long[] loads = new long[120];
        loads[0] = 900_000;
        assertThat(balance(loads).getFirst()).isOne();
    }

    @Test
    void anyLoadsSettleInAFewMoves() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 50; round++) {
            found(random.nextInt(2, 7));
            list(random.nextInt(1, 7));
            assertThat(balance(random.doubles(120)
                            .mapToLong(draw -> (long) (1000 / (draw + 0.002)))
                            .toArray()))
                    .filteredOn(buckets -> buckets > 0)
                    .hasSameSizeAs(site.activeTrios());
        }
    }

    private void found(int trios) {
        site = new Site("a", "r", null, List.of("s"), false, List.of(), List.of());
        list(trios);
    }

    private void list(int trios) {
        site = Trios.relist(
                site,
                IntStream.range(0, Trios.SIZE * trios)
                        .mapToObj(node -> new NodeId("a-" + node))
                        .gather(Gatherers.windowFixed(Trios.SIZE))
                        .toList());
    }

    /** Each trio's number of buckets, once no move would help. */
    private List<Long> balance(long[] loads) {
        for (int moves = 0; ; moves++) {
            assertThat(moves).isLessThan(20);
            window += Buckets.REST_WINDOWS;
            BucketBalance.Choice choice = new BucketBalance(site, loads).next(site.shards(), window);
            if (choice == null)
                return site.trios().stream()
                        .map(trio -> site.buckets().ownedBy(trio.name()).count())
                        .toList();
            site = site.withBuckets(site.buckets()
                    .planning(window, choice.from(), choice.to(), choice.buckets())
                    .deciding(true));
        }
    }
}
