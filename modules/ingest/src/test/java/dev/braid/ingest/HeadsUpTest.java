package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that declares 0 gets time when it asks for it, and costs only its grace when it dies. */
class HeadsUpTest {
    static IntStream ways() {
        return IntStream.range(0, ProbeHabitsTest.WAYS);
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aProbeThatTakesAllTheTimeThatItAskedForIsNotLate(int way) {
        for (int millis : new int[] {500, 2900})
            for (long phase = 40; phase < 1000; phase += 190) {
                TestSite site = warning(new TestSite(phase), 9);
                site.addProbe(0, false).sendHeadsUps(millis);
                ProbeHabitsTest.fail(site.run(2000).runToPhase(phase), 0, way);
                site.run(6000).heal();
                site.machine(0).start().resume();
                Promises.check(site.run(2000));
            }
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aProbeThatDiesBesideAFailedNodeCostsItsGrace(int way) {
        TestSite site = warning(new TestSite(way), 30);
        ProbeHabitsTest.fail(site, 0, way);
        long window = site.run(2000).runToPhase(400).window();
        site.probes.getFirst().vanish();
        assertThat(site.run(4000).worstDelayMillis(window)).isBetween(500L, 530L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 60, 150})
    void soDoesOneAtASlowSite(long syncMillis) {
        TestSite site = warning(new TestSite(syncMillis), 30);
        site.probes.forEach(probe -> probe.sendHeadsUps(2500).lanes = 8);
        site.world.machines().forEach(machine -> machine.disk().syncNanos = syncMillis * 1_000_000);
        long window = site.run(5000).runToPhase(400).window();
        site.probes.getFirst().vanish();
        site.run(4000);
        // A seal that gives up on a source takes three syncs, each of which may wait for another.
        assertThat(site.worstDelayMillis(window)).isBetween(500L, 530 + 6 * syncMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void oneHeadsUpAtAnyNodeOfTheSiteReachesTheWholeTrio(int node) {
        var twoTrios = new TestSite(node, 6);
        twoTrios.trios = new ArrayList<>(List.of(twoTrios.trio("ams", 0, 1, 2), twoTrios.trio("ams+2", 3, 4, 5)));
        twoTrios.shards = 1 + node % 2;
        TestSite site = warning(twoTrios, 24);
        Probe probe = site.probes.getFirst();
        long window = site.runToPhase(400).window();
        probe.vanish();
        site.runToPhase(100).sendHeadsUp(node, probe.name, Windows.endMillis(window), 1200);
        long sealedMillis = site.run(4000)
                .sealed
                .get(site.trioOf(probe.name).name())
                .get(window)
                .atMillis();
        assertThat(sealedMillis - Windows.endMillis(window)).isBetween(1700L, 1730L);
    }

    @Test
    void noNumberOfHeadsUpsHoldsAWindowForOverFiveSeconds() {
        TestSite site = warning(new TestSite(1), 9);
        Probe probe = site.probes.getFirst();
        long window = site.runToPhase(400).window();
        probe.vanish();
        for (int turn = 0; turn < 200; turn++)
            site.run(100).sendHeadsUp(turn % 3, probe.name, Long.MAX_VALUE / 2, Ingest.MOST_FAILOVER_MILLIS);
        assertThat(site.worstDelayMillis(window)).isBetween(5000L, 5030L);
        assertThat(site.worstDelayMillis(window + 6)).isLessThan(8);
    }

    @Test
    void aHeadsUpBuysNoTimeForALaterWindowOrAnotherSource() {
        TestSite site = warning(new TestSite(1), 9);
        long window = site.runToPhase(400).window();
        site.sendHeadsUp(0, site.probes.get(0).name, Windows.startMillis(window), 5000);
        site.sendHeadsUp(0, site.probes.get(1).name, Windows.endMillis(window), 5000);
        site.sendHeadsUp(0, "stranger", Windows.endMillis(window), 5000);
        site.probes.getFirst().vanish();
        assertThat(site.run(4000).worstDelayMillis(window)).isBetween(500L, 530L);
    }

    @Test
    void aProbeThatNeedsTimeForEveryWindowSpendsItsBudgetAndEarnsItBack() {
        TestSite site = warning(new TestSite(1), 9);
        Probe probe = site.probes.getFirst().sendHeadsUps(5000);
        probe.lanes = 32;
        probe.queueMillis = 3000;
        long window = site.window();
        site.run(25_000);
        assertThat(probe.lateWindows()).isEmpty();
        assertThat(site.run(20_000).worstDelayMillis(window + 36)).isLessThan(8);

        probe.queueMillis = 0;
        window = site.run(60_000).window();
        probe.queueMillis = 3000;
        assertThat(site.run(25_000).probes.getFirst().lateWindows().tailSet(window))
                .isEmpty();
    }

    @Test
    void norDoTheyAddMoreToTheWaitForASourceThatCreepsOn() {
        assertThat(waitForCreeping(true) - waitForCreeping(false)).isBetween(4000L, 5100L);
    }

    private static long waitForCreeping(boolean asks) {
        TestSite site = warning(new TestSite(1), 9);
        site.declaredMillis = 1;
        long until = site.world.millis(), window = site.window();
        for (int turn = 0; turn < 150; turn++) {
            long from = until;
            until += turn < 20 ? 200 : 1;
            site.run(200).send(0, TestSite.STREAM, TestSite.batch("a", from, until, false, 0), _ -> {});
            if (asks) site.sendHeadsUp(0, "a", site.world.millis(), Ingest.MOST_FAILOVER_MILLIS);
        }
        return site.worstDelayMillis(window);
    }

    @Test
    void aNarrowUplinkThatGainsIsWaitedForUntilItHasCaughtUp() {
        TestSite site = warning(new TestSite(1), 9);
        Probe probe = site.addProbe(0, false).sendHeadsUps(2900);
        probe.lanes = 1;
        site.run(12_000);
        probe.queueMillis = 210;
        site.run(2000).cutFromClients(0);
        site.run(30_000).heal();
        Promises.check(site);
    }

    /** The others are back at once, and this one's requests each wait for their own connection's next try. */
    @ParameterizedTest
    @ValueSource(longs = {3150, 6350})
    void aProbeWhoseRequestsComeOutOfAnOutageAtTheirOwnPaceIsNotLate(long retryMillis) {
        TestSite site = warning(new TestSite(1), 9);
        Probe probe = site.probes.getFirst();
        probe.lanes = 32;
        probe.queueMillis = retryMillis;
        site.probes.subList(1, 9).forEach(other -> other.fallSilent(retryMillis - 150));
        site.run(retryMillis - 150);
        probe.queueMillis = 0;
        assertThat(site.run(15_000).probes).allMatch(each -> each.lateWindows().isEmpty());
    }

    private static TestSite warning(TestSite site, int probes) {
        site.start().addProbes(probes, false).forEach(Probe::sendHeadsUps);
        return site.run(12_000);
    }
}
