package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Overlapping faults drawn from a seed. Choose seeds with {@code -Dingest.firstSeed=N -Dingest.seeds=COUNT}. */
class RandomFaultsTest {
    @TestFactory
    Stream<DynamicTest> everyPromiseHolds() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 100))
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> run(seed)));
    }

    /** Sources that race are at fault, and may hold windows up, so these seeds are a set of their own. */
    @TestFactory
    Stream<DynamicTest> atMostOneOfOverlappingBatchesCounts() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 50))
                .mapToObj(seed -> DynamicTest.dynamicTest("racing seed " + seed, () -> race(seed)));
    }

    @TestFactory
    Stream<DynamicTest> everyPromiseHoldsAroundFences() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 50))
                .mapToObj(seed -> DynamicTest.dynamicTest("fencing seed " + seed, () -> fence(seed)));
    }

    @TestFactory
    Stream<DynamicTest> aProbeThatDiesIsMissedOnce() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 50))
                .mapToObj(seed -> DynamicTest.dynamicTest("churning seed " + seed, () -> churn(seed)));
    }

    @TestFactory
    Stream<DynamicTest> everyPromiseHoldsWhileBucketsMove() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 40))
                .mapToObj(seed -> DynamicTest.dynamicTest("moving seed " + seed, () -> move(seed)));
    }

    @TestFactory
    Stream<DynamicTest> everyPromiseHoldsWhileShardsFill() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 20))
                .mapToObj(seed -> DynamicTest.dynamicTest("sharding seed " + seed, () -> shard(seed)));
    }

    @TestFactory
    Stream<DynamicTest> everyPromiseHoldsAroundHandovers() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 40))
                .mapToObj(seed -> DynamicTest.dynamicTest("handing seed " + seed, () -> handOver(seed)));
    }

    @TestFactory
    Stream<DynamicTest> everyPromiseHoldsAroundQuickRestarts() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 40))
                .mapToObj(seed -> DynamicTest.dynamicTest("restarting seed " + seed, () -> restart(seed)));
    }

    @Test
    void twoSuccessorsGoOnWithoutAMemberThatHasJustDied() {
        var site = new TestSite(1).start();
        site.addProbes(3, false);
        site.run(15_000).machine(2).losePower();
        site.handOver(0);
        site.handOver(1);
        assertThat(site.run(4000).windows().lastKey()).isGreaterThanOrEqualTo(site.window() - 2);
        Promises.check(site);
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7).world.eventCount()).isEqualTo(run(7).world.eventCount());
    }

    static TestSite race(long seed) {
        var site = new TestSite(seed);
        Faults faults = new Faults(site).withRaces();
        (seed % 4 == 0 ? faults.withLongAbsences() : faults).runFor(60_000);
        Promises.check(site);
        assertThat(site.races.withWinners(0) + site.races.withWinners(1)).isEqualTo(site.races.count());
        return site;
    }

    static TestSite move(long seed) {
        var site = new TestSite(seed, 6);
        Faults faults = new Faults(site).withMoves();
        (seed % 3 == 0 ? faults.withRaces() : faults).runFor(60_000);
        Promises.check(site);
        assertThat(site.races.withWinners(0) + site.races.withWinners(1)).isEqualTo(site.races.count());
        return site;
    }

    static void shard(long seed) {
        var site = new TestSite(seed);
        Faults faults = new Faults(site).withNewShards();
        if (seed % 3 == 0) faults.withRaces();
        if (seed % 4 == 0) faults.withLongAbsences();
        faults.runFor(60_000);
        Promises.check(site);
        assertThat(site.races.withWinners(0) + site.races.withWinners(1)).isEqualTo(site.races.count());
    }

    static void handOver(long seed) {
        var site = new TestSite(seed);
        Faults faults = new Faults(site).withHandovers();
        if (seed % 3 == 0) faults.withRaces();
        if (seed % 4 == 0) faults.withLongAbsences();
        faults.runFor(60_000);
        Promises.check(site);
        assertThat(site.races.withWinners(0) + site.races.withWinners(1)).isEqualTo(site.races.count());
    }

    static void restart(long seed) {
        var site = new TestSite(seed);
        Faults faults = new Faults(site).withQuickRestarts();
        if (seed % 3 == 0) faults.withRaces();
        if (seed % 4 == 0) faults.withLongAbsences();
        faults.runFor(60_000);
        Promises.check(site);
        assertThat(site.races.withWinners(0) + site.races.withWinners(1)).isEqualTo(site.races.count());
    }

    static TestSite churn(long seed) {
        var site = new TestSite(seed);
        new Faults(site).withChurn().runFor(40_000);
        Promises.check(site);
        site.windows().forEach((window, seal) -> {
            if (seal.missing() > 0)
                assertThat(site.probes.stream()
                                .filter(probe -> probe.mayBeMissingFrom(window))
                                .count())
                        .as("probes that were late for window %d, or dead", window)
                        .isGreaterThanOrEqualTo(seal.missing());
        });
        return site;
    }

    static TestSite fence(long seed) {
        var site = new TestSite(seed);
        new Faults(site).withLongAbsences().runFor(120_000);
        Promises.check(site);
        return site;
    }

    static TestSite run(long seed) {
        var site = new TestSite(seed);
        try {
            new Faults(site).runFor(60_000);
            Promises.check(site);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("replay with -Dingest.firstSeed=" + seed + " -Dingest.seeds=1: " + e, e);
        }
        return site;
    }
}
