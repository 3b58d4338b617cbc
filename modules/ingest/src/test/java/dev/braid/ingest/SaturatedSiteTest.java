package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No sound probe is late at a site beyond its capacity, although requests then also queue where no node sees them. Dead probes
 * and slow clocks don't keep the site behind afterwards. Choose seeds as for {@link RandomFaultsTest}.
 */
class SaturatedSiteTest {
    /** @param capacity what each node can serve, as a share of all batches. Hedges make a share of 1 barely enough. */
    private record Overload(double leastCapacity, double capacity, int mostHalfSeconds) {}

    @TestFactory
    Stream<DynamicTest> noSoundProbeIsLate() {
        return seeds("saturated", 40, new Overload(0.1, 1.1, 60));
    }

    @TestFactory
    Stream<DynamicTest> norIfItsRequestsQueueForLongerThanTheFailoverGrace() {
        return seeds("swamped", 10, new Overload(0.005, 0.1, 120));
    }

    @Test
    void norIfOneBatchKeepsTimingOutWhileItsLaterOnesGetThrough() {
        TestSite site = new TestSite(1).start();
        site.addProbes(9, false).forEach(probe -> probe.returnsHome = true);
        long start = site.run(12_000).runToPhase(0).world.millis(), lost = start + 4000;
        site.probes.forEach(probe -> probe.queueMillis = 600);
        LongFunction<Batch> quarter = until -> TestSite.batch("a", until - 250, until, false, 1);
        for (long until = start + 250; until < lost + 15_000; until += 250)
            if (until != lost) site.run(until - site.world.millis()).save(0, quarter.apply(until));
        assertThat(SavingTest.late(site.save(0, quarter.apply(lost)))).isEmpty();
    }

    /** As when a pool of connections serves its waiters in no order. */
    @Test
    void norIfItAloneQueuesWhereNoNodeSeesIt() {
        TestSite site = new TestSite(1).start();
        Probe unlucky = site.addProbes(30, false).getFirst();
        site.run(12_000).runToPhase(900);
        unlucky.queueMillis = 1500;
        site.run(1000);
        unlucky.queueMillis = 0;
        site.run(5000);
        assertThat(unlucky.lateWindows()).as("its late windows").isEmpty();
    }

    @Test
    void norIfItsNewConnectionsWaitToBeAdmitted() {
        TestSite site = new TestSite(1).start();
        site.addProbes(9, false);
        site.run(12_000).probes.getFirst().fallSilent(2000);
        for (int node = 0; node < 3; node++)
            site.ingest(node).readBy(site.admittingNobodyUntil(node, site.world.millis() + 2100));
        assertThat(site.run(5000).probes.getFirst().lateWindows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aDeadProbeBesideAPausedNodeCostsItsDeclaredWaitAndTheQueue(int shards) {
        for (long queueMillis : new long[] {300, 400, 600}) {
            var site = new TestSite(queueMillis);
            site.shards = shards;
            for (Probe probe : site.start().addProbes(30, false)) {
                probe.failoverMillis = 500;
                probe.batchMillis = 125;
                probe.lanes = 7;
            }
            long window = site.run(5000).window();
            site.machine(0).pause();
            for (long millis = 20; millis <= queueMillis; millis += 20)
                for (Probe probe : site.run(100).probes) probe.queueMillis = millis;
            site.run(1000).probes.getFirst().die();
            assertThat(site.run(12_000).worstDelayMillis(window)).isBetween(1000L, 1050 + 2 * queueMillis);
            site.machine(0).resume();
            Promises.check(site.run(3000));
        }
    }

    private static Stream<DynamicTest> seeds(String name, int count, Overload overload) {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", count))
                .mapToObj(seed -> DynamicTest.dynamicTest(name + ", seed " + seed, () -> run(seed, overload)));
    }

    private static void run(long seed, Overload overload) {
        TestSite site = new TestSite(seed).start().run(3000);
        SplittableRandom random = site.world.forkRandom();
        int lanes = 1 << random.nextInt(3);
        long batchMillis = random.nextBoolean() ? 200 : 250;
        List<Probe> sound = site.addProbes(random.nextInt(20, 50), false);
        List<Probe> dying = site.addProbes(random.nextInt(3), false);
        site.addProbes(random.nextInt(2) * 6, false).forEach(probe -> probe.clockMillis = -4000);
        int connections = random.nextInt(4, lanes * site.probes.size());
        List<ConnectionPool> pools = Stream.of(0, 1, 2)
                .map(node -> new ConnectionPool(site, node, connections))
                .toList();
        Consumer<Probe> setUp = probe -> {
            probe.lanes = lanes;
            probe.batchMillis = batchMillis;
            probe.failoverMillis = sound.contains(probe) && random.nextBoolean() ? 0 : 500;
            if (probe.failoverMillis > 0 && site.probes.indexOf(probe) % 2 == 0)
                probe.sendHeadsUps(500).hedgeMillis = 50;
            probe.pools = pools;
        };
        site.probes.forEach(setUp);
        site.run(random.nextBoolean() ? 300 : 12_000);

        // What each node can serve, as a share of all batches. Hedges make a share of 1 barely enough.
        double capacity = random.nextDouble(overload.leastCapacity, overload.capacity);
        for (int left = random.nextInt(10, overload.mostHalfSeconds); left > 0; left--) {
            for (ConnectionPool pool : pools)
                pool.serviceMillis = batchMillis / (capacity * site.probes.size()) * random.nextDouble(0.5, 1.5);
            site.run(500);
            for (Probe probe : dying) if (random.nextInt(20) == 0) probe.die();
            if (random.nextInt(8) == 0) {
                sound.addAll(site.addProbes(1, false));
                setUp.accept(sound.getLast());
            }
        }
        pools.forEach(ConnectionPool::relieve);
        // A swamped node may take another minute over the requests that it already has.
        // It has had an outage, so a dead probe then gets failover_grace from the end of its backlog.
        if (capacity < 0.1) {
            pools.forEach(ConnectionPool::drain);
            site.run(10_000);
        }
        long window = site.run(15_000).window();
        site.run(3000);

        String what = "seed %d: %d lanes, %d connections, capacity %.2f".formatted(seed, lanes, connections, capacity);
        for (Probe probe : sound)
            assertThat(probe.lateWindows().size()).as(what).isZero();
        assertThat(site.worstDelayMillis(window)).as(what).isLessThan(500);
    }
}
