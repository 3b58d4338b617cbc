package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that is still sending is waited for if the site has put it behind, and not if it has fallen behind by itself. */
class FallingBehindTest {
    private static final long SLOW_SYNC_MILLIS = 70;

    @Test
    void aSourceThatSlowReceiptsPutBehindIsNeverLate() {
        for (int failoverMillis : new int[] {0, 500})
            for (long syncMillis = 20; syncMillis <= 140; syncMillis += 30)
                for (long turnMillis : new long[] {30, 60, 110}) {
                    TestSite site = steady(syncMillis + turnMillis);
                    Probe probe = oneAtATime(site);
                    probe.failoverMillis = failoverMillis;
                    syncIn(site.run(3000), syncMillis);
                    probe.queueMillis = turnMillis;
                    syncIn(site.run(15_000), 1);
                    assertThat(site.run(10_000).probes.getLast().lateWindows())
                            .as("declaring %d, syncs of %d ms, turns of %d ms", failoverMillis, syncMillis, turnMillis)
                            .isEmpty();
                }
    }

    @Test
    void aSourceThatWasGivenUpOnHoldsNoWindowUntilItHasReachedThePresent() {
        TestSite site = steady(1);
        Probe back = oneAtATime(site).sendHeadsUps();
        site.run(3000).probes.getLast().fallSilent(5000);
        back.queueMillis = 200;
        // The site falls further behind than the source is, and then catches up with the present.
        site.run(2000).probes.subList(0, 9).forEach(probe -> probe.fallSilent(8000));
        long window = site.run(9000).window();
        assertThat(site.run(10_000).worstDelayMillis(window)).isLessThan(8);
        assertThat(back.lateWindows()).contains(window);

        back.queueMillis = 0;
        window = site.run(2000).runToPhase(700).window();
        back.fallSilent(600);
        assertThat(site.run(3000).worstDelayMillis(window)).isBetween(300L, 500L);
        assertThat(back.lateWindows().tailSet(window)).isEmpty();
    }

    @Test
    void aSourceThatCouldNotKeepUpWithAnySiteIsGivenUpOn() {
        for (long syncMillis : new long[] {1, SLOW_SYNC_MILLIS}) {
            TestSite site = steady(syncMillis);
            Probe probe = oneAtATime(site).sendHeadsUps();
            syncIn(site.run(3000), syncMillis);
            probe.queueMillis = 400;
            long window = site.window();
            assertThat(site.run(15_000).worstDelayMillis(window)).isLessThan(3000);
            assertThat(probe.lateWindows()).isNotEmpty();
        }
    }

    @Test
    void ifItDeclaresNothingItHoldsWindowsUntilItsBudgetIsSpent() {
        for (long syncMillis : new long[] {1, SLOW_SYNC_MILLIS}) {
            TestSite site = herding(syncMillis);
            Probe probe = oneAtATime(site);
            syncIn(site.run(3000), syncMillis);
            probe.queueMillis = 400;
            long window = site.window();
            assertThat(site.run(100_000).worstDelayMillis(window)).isLessThan(25_000);
            assertThat(site.worstDelayMillis(window + 60)).isLessThan(2000);
            assertThat(probe.lateWindows()).isNotEmpty();
        }
    }

    @Test
    void aClockThatDriftsBackIsGivenUpOn() {
        TestSite site = steady(1);
        Probe probe = site.addProbe(0, false).sendHeadsUps();
        long window = site.run(3000).window();
        for (int step = 0; step < 150; step++) site.run(200).probes.getLast().clockMillis -= 20;
        assertThat(site.worstDelayMillis(window)).isLessThan(1100);
        assertThat(probe.lateWindows()).isNotEmpty();
    }

    @Test
    void aSlowClockIsGivenUpOnAtASlowSiteToo() {
        TestSite site = steady(1);
        syncIn(site, 40);
        site.run(3000).addProbe(0, false).clockMillis = -4000;
        long window = site.window();
        assertThat(site.run(20_000).worstDelayMillis(window + 10)).isLessThan(500);
    }

    @Test
    void besideProbesThatHerdASlowClockCostsTheLongWaitOnce() {
        TestSite site = herding(1);
        syncIn(site, 40);
        site.run(3000).addProbe(0, false).clockMillis = -4000;
        long window = site.window();
        assertThat(site.run(30_000).worstDelayMillis(window + 10 + 4)).isLessThan(500);
    }

    @Test
    void slowClocksThatWereGivenUpOnDoNotComeBackWhenTheSiteIsBehind() {
        TestSite site = steady(1);
        site.addProbes(21, false);
        List<Probe> slow = site.addProbes(4, false);
        for (Probe probe : slow) {
            probe.clockMillis = -4000;
            probe.batchMillis = 200;
        }
        site.run(15_000).probes.subList(0, 20).forEach(probe -> probe.fallSilent(6000));
        long window = site.window() + 8;
        // Each window finds one of them gaining on the present, as receipts of uneven speed would have it.
        for (int turn = 0; turn < 120; turn++) {
            for (Probe probe : slow) probe.queueMillis = turn % 2 * 150;
            site.run(200);
        }
        assertThat(site.worstDelayMillis(window)).isLessThan(500);
    }

    @Test
    void norWhenAMemberThatHasRestartedTakesThemForNew() {
        TestSite site = steady(1);
        Probe slow = site.addProbe(0, false);
        slow.clockMillis = -90_000;
        slow.returnsHome = true;
        long window = site.run(15_000).window();
        slow.fallSilent(8000);
        site.run(1000).machine(0).kill();
        site.run(6000).machine(0).start();
        assertThat(site.run(15_000).worstDelayMillis(window)).isLessThan(500);
    }

    @Test
    void norInARollingRestart() {
        for (long clockMillis : new long[] {-2500, -3000, -90_000})
            for (boolean wasRight : new boolean[] {false, true}) {
                TestSite site = steady(1);
                List<Probe> slow = site.addProbes(3, false);
                slow.forEach(probe -> probe.sendHeadsUps().returnsHome = true);
                if (wasRight) site.run(3000);
                slow.forEach(probe -> probe.clockMillis = clockMillis);
                long window = site.run(15_000 - clockMillis).window();
                for (int node = 0; node < 3; node++) {
                    site.machine(node).kill();
                    site.run(2000).machine(node).start();
                    site.run(25_000);
                }
                assertThat(site.worstDelayMillis(window))
                        .as("%d ms, once right: %s", clockMillis, wasRight)
                        .isLessThan(1000);
            }
    }

    @Test
    void norDoesABacklogThatARestartedMemberTakesForANewSources() {
        TestSite site = steady(1);
        Probe back = oneAtATime(site);
        back.returnsHome = true;
        site.run(3000).probes.getLast().fallSilent(60_000);
        back.queueMillis = 120;
        long window = site.run(72_000).window();
        site.machine(0).kill();
        site.run(2000).machine(0).start();
        assertThat(site.run(20_000).worstDelayMillis(window)).isLessThan(500);
    }

    @Test
    void oneThatWasTooSlowEverToBeAwaitedIsNotAnnouncedByItsHedgesDuringAFault() {
        TestSite site = steady(1).run(12_000);
        Probe slow = site.addProbe(0, false);
        slow.clockMillis = -90_000;
        slow.hedgeMillis = 1;
        long window = site.run(5000).window();
        site.machine(2).kill();
        assertThat(site.run(15_000).worstDelayMillis(window)).isLessThan(500);
    }

    @Test
    void norIfItsLagHasJustShrunk() {
        TestSite site = steady(1).run(12_000);
        Probe slow = oneAtATime(site);
        slow.clockMillis = -90_000;
        slow.hedgeMillis = 1;
        site.run(300).probes.getLast().fallSilent(20_000);
        slow.queueMillis = 120;
        long window = site.run(25_000).window();
        site.machine(2).kill();
        assertThat(site.run(15_000).worstDelayMillis(window)).isLessThan(500);
    }

    @Test
    void norWhenANodesQueueCouldExplainTheirLag() {
        TestSite site = steady(1);
        site.addProbe(0, true).clockMillis = -700;
        site.run(15_000).parseMillis[0] = 600;
        site.send(0, TestSite.STREAM, site.probes.getFirst().sent.getLast().batch, _ -> {});
        site.run(1).parseMillis[0] = 0;
        long window = site.window();
        assertThat(site.run(5000).windows().tailMap(window - 1).values()).allMatch(seal -> seal.missing() == 0);
    }

    @Test
    void aSlowClockIsGivenUpOnHoweverUnevenItsReceiptsAre() {
        TestSite site = steady(1);
        Probe slow = site.addProbe(0, false);
        slow.clockMillis = -4000;
        slow.batchMillis = 200;
        long window = site.window();
        for (int turn = 0; turn < 120; turn++) site.run(200).probes.getLast().queueMillis = turn % 2 * 150;
        assertThat(site.worstDelayMillis(window + 10)).isLessThan(2000);
    }

    /** A window is given up on only when all its slow clocks have used up their grace at once. */
    @Test
    void aBusySiteGetsRidOfManySlowClocksAndOfNoRightOne() {
        getRidOfManySlowClocks(5, true);
    }

    @Test
    void soDoesOneWithSlowDisks() {
        getRidOfManySlowClocks(40, true);
        getRidOfManySlowClocks(40, false);
    }

    @Test
    void soDoesOneWhoseProbesStayWhereTheyLastGotAReceipt() {
        getRidOfManySlowClocks(new TestSite(5).unsharded().start(), 5, false);
    }

    private static void getRidOfManySlowClocks(long syncMillis, boolean returnHome) {
        getRidOfManySlowClocks(new TestSite(syncMillis).start(), syncMillis, returnHome);
    }

    private static void getRidOfManySlowClocks(TestSite site, long syncMillis, boolean returnHome) {
        List<Probe> right = site.addProbes(30, false), slow = site.addProbes(9, false);
        slow.forEach(probe -> probe.clockMillis = -4000);
        right.forEach(probe -> probe.returnsHome = returnHome);
        for (Probe probe : site.probes) {
            probe.lanes = 1;
            probe.batchMillis = 200;
            probe.failoverMillis = site.probes.indexOf(probe) % 10 == 0 ? 0 : 500;
        }
        // A cold start puts them all behind, and receipts stay uneven after it.
        syncIn(site, 150);
        syncIn(site.run(5000), syncMillis);
        long window = site.window() + 12;
        var random = new Random(syncMillis);
        for (int turn = 0; turn < 200; turn++) {
            for (Probe probe : site.probes) probe.queueMillis = random.nextInt(random.nextInt(5) == 0 ? 250 : 30);
            site.run(100);
        }
        assertThat(site.worstDelayMillis(window))
                .as("syncs of %d ms", syncMillis)
                .isLessThan(1000);
        assertThat(right).allMatch(probe -> probe.lateWindows().isEmpty());
    }

    @Test
    void aBusySiteGetsRidOfASlowClockThatWasAwaitedWhenItRestarted() {
        var site = new TestSite(1).start();
        site.addProbes(31, false).getLast().sendHeadsUps().clockMillis = -4000;
        for (Probe probe : site.probes) {
            probe.lanes = 1;
            probe.batchMillis = 200;
        }
        syncIn(site, 150);
        syncIn(site.run(5000), 40);
        site.world.machines().forEach(Machine::kill);
        site.world.machines().forEach(Machine::start);
        long window = site.window() + 20;
        var random = new Random(1);
        for (int turn = 0; turn < 300; turn++) {
            for (Probe probe : site.probes) probe.queueMillis = random.nextInt(random.nextInt(5) == 0 ? 250 : 30);
            site.run(100);
        }
        assertThat(site.worstDelayMillis(window)).isLessThan(2000);
    }

    /** Such a source has never been near the present, so only the course of its lag tells it from a slow clock. */
    @Test
    void aRightClockWhoseFirstBatchWasHeldUpAtASlowSiteIsNeverLate() {
        for (long syncMillis : new long[] {110, 140, 200})
            for (long turnMillis : new long[] {60, 110}) {
                TestSite site = steady(syncMillis + turnMillis);
                syncIn(site, syncMillis);
                Probe probe = oneAtATime(site);
                probe.queueMillis = 1500;
                site.run(100).probes.getLast().queueMillis = turnMillis;
                syncIn(site.run(15_000), 1);
                assertThat(site.run(15_000).probes.getLast().lateWindows())
                        .as("syncs of %d ms, turns of %d ms", syncMillis, turnMillis)
                        .isEmpty();
            }
    }

    /** In these seeds, a mean over one shard's receipts, or over 32 of a few probes', rises too slowly. */
    @ParameterizedTest
    @ValueSource(longs = {78, 102, 290, 343, 504, 521})
    void norIsItWhereReceiptsAreFew(long seed) {
        var random = new SplittableRandom(seed);
        var site = new TestSite(seed);
        site.shards = random.nextBoolean() ? 1 : 3;
        site.start().addProbes(random.nextInt(2, 8), false);
        long batchMillis = random.nextBoolean() ? 250 : 1000, syncMillis = random.nextLong(70, 200);
        for (Probe probe : site.probes) {
            probe.returnsHome = true;
            probe.batchMillis = batchMillis;
        }
        // It then neither gains nor loses much, just as a slow clock.
        long turnMillis = Math.clamp(250 - syncMillis - random.nextLong(-10, 70), 0, 120);
        long heldMillis = random.nextLong(600, 1900);
        boolean naive = random.nextInt(4) == 0;
        syncIn(site.run(random.nextBoolean() ? 3000 : 13_000), syncMillis);
        Probe newcomer = site.addProbe(0, naive);
        newcomer.lanes = 1;
        newcomer.queueMillis = heldMillis;
        site.run(100);
        newcomer.queueMillis = turnMillis;
        syncIn(site.run(15_000), 1);
        site.run(10_000);
        assertThat(newcomer.lateWindows()).isEmpty();
    }

    @Test
    void norAtATrioWithShards() {
        for (int shards : new int[] {3, 8})
            for (int others : new int[] {2, 9})
                for (long syncMillis : new long[] {110, 140}) {
                    var site = new TestSite(syncMillis + 110);
                    site.shards = shards;
                    site.start().addProbes(others, false).forEach(probe -> probe.returnsHome = true);
                    syncIn(site.run(13_000), syncMillis);
                    oneAtATime(site).queueMillis = 1500;
                    site.run(100).probes.getLast().queueMillis = 110;
                    syncIn(site.run(15_000), 1);
                    assertThat(site.run(15_000).probes.getLast().lateWindows())
                            .as("%d shards, %d other probes, syncs of %d ms", shards, others, syncMillis)
                            .isEmpty();
                }
    }

    /** A short cut takes a request and TCP's first retry. The second comes 600 ms after the request. */
    @Test
    void aSourceWhoseNextBatchOvertakesOneThatWasHeldUpIsNotLate() {
        TestSite site = steady(1);
        site.machine(2).kill();
        long end = sendUntilTheLastQuarter(site.run(15_000));
        site.runToPhase(250).save(0, quarter(end + 250));
        assertThat(SavingTest.late(site.runToPhase(602).save(1, quarter(end)))).isEmpty();
    }

    @Test
    void aBatchThatNeverComesCostsOneMoreGraceAtMost() {
        TestSite site = steady(1);
        long end = sendUntilTheLastQuarter(site);
        for (long until = end + 250; until <= end + 3000; until += 250)
            site.run(until - site.world.millis()).save(0, quarter(until));
        assertThat(site.worstDelayMillis(Windows.of(end - 1))).isBetween(500L, 800L);
    }

    /** One member may give up a moment before the others, which still need its evidence. */
    @Test
    void soDoesItWhenTheMembersGiveUpOneAfterAnother() {
        for (long seed = 0; seed < 20; seed++) {
            TestSite site = steady(seed);
            site.wires.delayNanos = 100_000 + seed * 500_000;
            long end = sendUntilTheLastQuarter(site);
            for (long until = end + 250; until <= end + 3000; until += 250)
                site.run(until - site.world.millis()).save(0, quarter(until));
            assertThat(site.worstDelayMillis(Windows.of(end - 1))).isBetween(500L, 1000L);
        }
    }

    /** Returns the end of the window whose last batch has not been sent. */
    private static long sendUntilTheLastQuarter(TestSite site) {
        site.declaredMillis = 1;
        long start = site.runToPhase(0).world.millis();
        for (long until = start + 250; until < start + 3000; until += 250)
            site.run(until - site.world.millis()).save(0, quarter(until));
        site.runToPhase(0);
        return start + 3000;
    }

    private static Batch quarter(long until) {
        return TestSite.batch("a", until - 250, until, false, 1);
    }

    private static TestSite steady(long seed) {
        var site = new TestSite(seed).start();
        // Or their hedges could leave a node with no senders, which makes every wait a long one.
        site.addProbes(9, false).forEach(probe -> probe.returnsHome = true);
        return site.run(3000);
    }

    /** Its probes stay where they last got a receipt, so a node can end up with no senders. */
    private static TestSite herding(long seed) {
        var site = new TestSite(seed).start();
        site.addProbes(9, false);
        return site.run(3000);
    }

    private static Probe oneAtATime(TestSite site) {
        Probe probe = site.addProbe(0, false);
        probe.lanes = 1;
        return probe;
    }

    private static void syncIn(TestSite site, long millis) {
        site.world.machines().forEach(machine -> machine.disk().syncNanos = millis * 1_000_000);
    }
}
