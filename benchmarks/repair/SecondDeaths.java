package dev.braid.ingest;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * How long a trio stops if a second member dies while the first is down. Compile it against the ingest module's tests.
 * The placer's part is played here. An epoch in the catalog is given its best case: the override as soon as the fence is stuck.
 */
public final class SecondDeaths {
    private static final int MEAN_DOWN_SECONDS = 600, TRIALS = 150;

    private enum Policy {
        NO_SPARE(Integer.MAX_VALUE, false),
        EPOCH(Integer.MAX_VALUE, true),
        SPARE_AFTER_600(600, false),
        SPARE_AFTER_600_AND_EPOCH(600, true),
        SPARE_AFTER_60(60, false),
        SPARE_AFTER_30(30, false),
        SPARE_AFTER_30_AND_EPOCH(30, true);

        final int spareAfter;
        final boolean epoch;

        Policy(int spareAfter, boolean epoch) {
            this.spareAfter = spareAfter;
            this.epoch = epoch;
        }
    }

    public static void main(String[] args) {
        for (Policy policy : Policy.values()) {
            int[] stops = IntStream.range(0, TRIALS).parallel().map(seed -> stoppedSeconds(policy, seed)).toArray();
            System.out.printf(
                    "%s: %d of %d stop the site, for %.0f s a trial%n",
                    policy, IntStream.of(stops).filter(s -> s > 5).count(), TRIALS, IntStream.of(stops).average().orElseThrow());
        }
    }

    private static int stoppedSeconds(Policy policy, int seed) {
        var random = new SplittableRandom(seed);
        int second = draw(random), firstBack = second + draw(random), secondBack = second + draw(random);
        var site = new TestSite(seed, 4);
        site.follows = false;
        site.start().run(15_000).machine(2).kill();
        int stopped = 0;
        for (int at = 1; at < secondBack + 10; at++) {
            site.run(1000);
            if (at == second) site.machine(1).kill();
            if (at == firstBack) site.machine(2).start();
            if (at == secondBack) site.machine(1).start();
            if (at == policy.spareAfter && at < second) {
                site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 3));
                site.publish();
            }
            if (policy.epoch && at > firstBack && at < secondBack) {
                site.stopWaiting(0);
                site.stopWaiting(2);
            }
            if (site.ingest(0).trios().getFirst().sealedBefore() < site.window() - 2) stopped++;
        }
        return stopped;
    }

    private static int draw(SplittableRandom random) {
        return 1 + (int) (MEAN_DOWN_SECONDS * random.nextExponential());
    }
}
