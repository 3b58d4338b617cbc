package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of a few probes dies while a member or a link fails. With so few, its silence is easily taken for an outage. Choose
 * seeds as for {@link RandomFaultsTest}.
 */
class OrdinaryDayTest {
    private static final long GRACE_MILLIS = 500, FAILOVER_MILLIS = 100, FAILOVER_GRACE_MILLIS = 10_000;
    private static final long SLACK_MILLIS = 250;
    private static final long[] BATCH_MILLIS = {100, 250, 300, 500, 1000};

    @TestFactory
    Stream<DynamicTest> noWindowWaitsLongerThanTheRulesAllow() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 500))
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> run(seed)));
    }

    /** Two members are cut off from each other, and only a shard whose window is not waiting lacks a live probe's batches. */
    @ParameterizedTest
    @ValueSource(longs = {363, 702, 2157})
    void norDoesOneOfATrioWithShards(long seed) {
        var site = new TestSite(seed);
        site.shards = 3;
        run(site.start(), seed);
    }

    static void run(long seed) {
        run(new TestSite(seed).start(), seed);
    }

    private static void run(TestSite site, long seed) {
        SplittableRandom random = site.world.forkRandom();
        long batchMillis = BATCH_MILLIS[random.nextInt(BATCH_MILLIS.length)];
        for (int left = random.nextInt(3, 7); left > 0; left--) {
            Probe probe = site.addProbe(random.nextInt(3), false);
            probe.batchMillis = batchMillis;
            if (!random.nextBoolean()) continue;
            if (seed % 2 == 0) probe.failoverMillis = (int) FAILOVER_MILLIS;
            else probe.sendHeadsUps((int) FAILOVER_MILLIS).hedgeMillis = 50;
        }
        Probe dying = site.probes.getFirst();
        long first = site.run(13_000 + random.nextLong(1000)).window();
        site.world.after(Duration.ofMillis(random.nextLong(3000)), dying::die);
        int member = random.nextInt(3), way = random.nextInt(7);
        long length = random.nextLong(random.nextBoolean() ? 1000 : 8000);
        fail(site.run(random.nextLong(2000)), member, way);
        site.run(length).heal();
        site.machine(member).start().resume();
        site.run(16_000);

        long allowed = dying.failoverMillis > 0 ? GRACE_MILLIS + FAILOVER_MILLIS : FAILOVER_GRACE_MILLIS;
        for (long window = first; window < site.window() - 1; window++) {
            // No idle time runs until the other probes' batches have covered the window.
            long coveredMillis = Math.ceilDiv(Windows.endMillis(window), batchMillis) * batchMillis;
            // Nor while a member holds the request of one that may be waiting for that member alone.
            long sinceMillis = Math.max(coveredMillis, dying.failoverMillis > 0 ? 0 : dying.answeredMillis);
            assertThat(site.windows().get(window).atMillis() - sinceMillis)
                    .as(
                            "seed %d: way %d for %d ms, %d probes, batches of %d ms",
                            seed, way, length, site.probes.size(), batchMillis)
                    .isLessThan(allowed + SLACK_MILLIS);
        }
        Promises.check(site);
    }

    private static void fail(TestSite site, int member, int way) {
        var self = site.ids.get(member);
        var next = site.ids.get((member + 1) % 3);
        switch (way) {
            case 0 -> site.machine(member).kill();
            case 1 -> site.machine(member).pause();
            case 2 -> site.isolate(member);
            case 3 -> {
                site.isolate(member);
                site.cutFromClients(member);
            }
            case 4 -> site.ids.forEach(other -> site.wires.cut(other, self));
            case 5 -> site.ids.forEach(other -> site.wires.cut(self, other));
            default -> {
                site.wires.cut(self, next);
                site.wires.cut(next, self);
            }
        }
    }
}
