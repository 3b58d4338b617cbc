package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * No sound probe is late at a site beyond its capacity, although requests then also queue where no node sees them. Dead probes
 * and slow clocks don't keep the site behind afterwards. Choose seeds as for {@link RandomFaultsTest}.
 */
class SaturatedSiteTest {
    @TestFactory
    Stream<DynamicTest> noSoundProbeIsLate() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 40))
                .mapToObj(seed -> DynamicTest.dynamicTest("saturated, seed " + seed, () -> run(seed)));
    }

    private static void run(long seed) {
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
            probe.pools = pools;
        };
        site.probes.forEach(setUp);
        site.run(random.nextBoolean() ? 300 : 12_000);

        // What each node can serve, as a share of all batches. Hedges make a share of 1 barely enough.
        double capacity = random.nextDouble(0.1, 1.1);
        for (int left = random.nextInt(10, 60); left > 0; left--) {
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
        long window = site.run(15_000).window();
        site.run(3000);

        String what = "seed %d: %d lanes, %d connections, capacity %.2f".formatted(seed, lanes, connections, capacity);
        for (Probe probe : sound)
            assertThat(probe.lateWindows().size()).as(what).isZero();
        assertThat(site.worstDelayMillis(window)).as(what).isLessThan(500);
    }
}
