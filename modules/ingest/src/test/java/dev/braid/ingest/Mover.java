package dev.braid.ingest;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Stands for the placer at a site of two trios: plans moves of buckets, and records what the members make of them. */
final class Mover {
    static final String OLD = TestSite.SITE, NEW = "ams+2";

    private final TestSite site;
    private final List<String> heirs;

    /** Gives a site that has yet to start a second trio on its last three nodes, with no buckets. */
    Mover(TestSite site) {
        this.site = site;
        int last = site.ids.size() - 1;
        heirs = List.of(NEW);
        site.buckets = Buckets.dealtTo(List.of(OLD));
        site.trios = new ArrayList<>(List.of(site.trio(OLD, 0, 1, 2), site.trio(NEW, last - 2, last - 1, last)));
    }

    /** Gives the one trio of a site that has yet to start so many shards, the first with all the buckets. */
    Mover(TestSite site, int shards) {
        this.site = site;
        site.buckets = Buckets.dealtTo(List.of(OLD)).withShards(OLD, shards, site.firstWindow);
        heirs = site.buckets.shardsOf(OLD).subList(1, shards);
    }

    /** Plans to move all of a trio's buckets, and returns the time of that. No node has heard of it yet. */
    long planAll(String from) {
        return plan(from, site.buckets.ownedBy(from).boxed().toList());
    }

    /** Records the planned move's outcome, if some member knows it. */
    void record() {
        for (int node = 0; node < site.ids.size() && site.buckets.planned() instanceof BucketMove plan; node++)
            for (TrioState trio : site.ingest(node).trios())
                if (trio.decision() != null && trio.decision().move() == plan.window()) {
                    site.buckets = site.buckets.deciding(trio.decision().agreed());
                    return;
                }
    }

    /** Moves a few buckets after another, with races across each move. Each node hears the news after a delay of its own. */
    void keepMoving(SplittableRandom random, long untilMillis, boolean racing) {
        record();
        if (site.buckets.planned() == null && site.world.millis() < untilMillis && areShardsAble()) {
            long window = site.window() + BucketMove.LEAD_WINDOWS;
            List<Integer> some = site.buckets
                    .ownedBy(OLD)
                    .filter(_ -> random.nextInt(6) == 0)
                    .boxed()
                    .toList();
            if (window > site.buckets.newestPlan() && !some.isEmpty()) {
                long at = plan(OLD, some);
                for (int race = 0; racing && race < 3; race++) raceAcross(at, some, random);
            }
        }
        site.version++;
        for (int node : IntStream.range(0, site.ids.size()).toArray())
            site.world.after(
                    Duration.ofMillis(random.nextLong(random.nextInt(8) == 0 ? 25_000 : 300)),
                    () -> site.machine(node).run(() -> site.tell(node)));
        // Now and then the catalog has no quorum until after the move.
        long pauseMillis = random.nextInt(10) == 0 ? 22_000 : random.nextLong(1000, 3000);
        if (site.buckets.planned() != null || site.world.millis() < untilMillis)
            site.world.after(Duration.ofMillis(pauseMillis), () -> keepMoving(random, untilMillis, racing));
    }

    private boolean areShardsAble() {
        return site.buckets.added().isEmpty()
                || IntStream.range(0, 3)
                        .allMatch(node -> site.ingest(node).trios().getFirst().ableShards() > heirs.size());
    }

    private void raceAcross(long at, List<Integer> buckets, SplittableRandom random) {
        String source = random.longs()
                .mapToObj(number -> "racer" + number)
                .filter(name -> buckets.contains(site.buckets.bucketOf(name)))
                .findFirst()
                .orElseThrow();
        long shared = at + random.nextLong(-50, 100);
        site.world.after(
                Duration.ofMillis(at - site.world.millis() + random.nextLong(-3000, 3000)),
                () -> site.races.start(source, shared));
    }

    long plan(String from, List<Integer> buckets) {
        long window = site.window() + BucketMove.LEAD_WINDOWS;
        site.buckets = site.buckets.planning(
                window, from, from.equals(OLD) ? heirs.get(site.buckets.moves().size() % heirs.size()) : OLD, buckets);
        return Windows.startMillis(window);
    }
}
