package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Trouble at the site makes no source late, and holds no window for a source that it didn't touch. */
class AvailabilityTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void noCutOfAMembersLinkIsTooBriefToNotice() {
        for (long length = 150; length <= 700; length += 50)
            for (long phase = 400; phase <= 1000; phase += 37) cut(length + 1, phase, false);
    }

    @Test
    void aRequestThatVanishesInACutIsWaitedFor() {
        for (long length = 410; length <= 710; length += 100)
            for (long phase = 400; phase <= 1000; phase += 37) cut(length, phase, true);
    }

    @Test
    void aSlowClockHoldsNoWindowPastItsDeadlineWhileMembersTurnRequestsAway() {
        site.addProbes(9, false);
        Probe slow = site.run(3000).addProbe(0, false);
        slow.clockMillis = -2700;
        slow.atFault = true;
        long window = site.window();
        for (int second = 0; second < 20; second++) {
            int node = second % 3;
            site.machine(node).run(() -> site.ingest(node).turnedAway());
            site.run(1000);
        }
        assertThat(site.worstDelayMillis(window)).isLessThan(1520);
        assertThat(site.worstDelayMillis(window + 2)).isLessThan(8);
        Promises.check(site);
    }

    @Test
    void aSlowClockThatDeclaresHoldsNoWindowPastItsDeadlineWhileMembersTurnRequestsAway() {
        site.addProbes(9, false);
        Probe slow = site.run(3000).addProbe(0, false).declare(500);
        slow.clockMillis = -2700;
        slow.atFault = true;
        long window = site.window();
        for (int second = 0; second < 20; second++) {
            int node = second % 3;
            site.machine(node).run(() -> site.ingest(node).turnedAway());
            site.run(1000);
        }
        assertThat(site.worstDelayMillis(window)).isLessThan(1520);
        assertThat(site.worstDelayMillis(window + 2)).isLessThan(8);
        Promises.check(site);
    }

    @Test
    void aSourceThatDiesDuringAHiccupCostsOnlyTheHiccupMore() {
        site.addProbes(9, false).forEach(Probe::sendHeadsUps);
        long window = site.run(15_000).runToPhase(800).window();
        site.probes.getFirst().die();
        site.runToPhase(250).machine(0).pause();
        site.run(250).machine(0).resume();
        assertThat(site.run(12_000).worstDelayMillis(window)).isBetween(500L, 1500L);
        Promises.check(site);
    }

    @Test
    void aDeadSourceOfABusyTrioCostsItsGraceAndTheQueue() {
        for (long queueMillis : new long[] {30, 200, 700}) {
            var other = new TestSite(queueMillis).start();
            other.addProbes(12, false).forEach(Probe::sendHeadsUps);
            Arrays.fill(other.run(3000).parseMillis, queueMillis);
            other.run(3000).probes.getFirst().die();
            assertThat(other.run(15_000).worstDelayMillis(TestSite.FIRST_WINDOW))
                    .isBetween(500L, 550 + 2 * queueMillis);
            Promises.check(other);
        }
    }

    @Test
    void aSourceThatFallsBehindAMemberWhichKeepsStallingIsWaitedFor() {
        site.addProbes(9, false);
        site.addProbe(0, true);
        site.run(3000).parseMillis[0] = 600;
        for (int stall = 0; stall < 150; stall++) {
            site.machine(0).pause();
            site.run(135).machine(0).resume();
            site.run(1);
        }
        site.parseMillis[0] = 0;
        Promises.check(site.run(5000));
    }

    @Test
    void aSourceIsWaitedForWhileOneMemberAfterAnotherFailsIt() {
        site.addProbes(9, false);
        site.addProbe(0, true);
        site.run(3000).runToPhase(200);
        // Each is cut off from just before the source turns to it until just after.
        for (int turn = 0; turn < 5; turn++) {
            site.cutFromClients(turn % 3);
            site.isolate(turn % 3);
            site.run(1500).heal();
            site.run(1500);
        }
        Promises.check(site.run(5000));
    }

    @Test
    void soIsOneThatIsCutOffFromOneMemberAfterAnotherForLessThanItsLease() {
        for (int cuts = 1; cuts <= 3; cuts++) {
            var other = new TestSite(cuts).start();
            other.addProbes(30, false).forEach(probe -> probe.returnsHome = true);
            other.addProbe(0, true);
            other.run(3000).runToPhase(200);
            for (int turn = 0; turn < cuts; turn++) {
                other.cutFromClients(turn % 3);
                other.run(1500).heal();
                other.run(1500);
            }
            Promises.check(other.run(5000));
        }
    }

    @Test
    void aMemberThatHasNotHeardOfASourceClosesNoWindowOnItsOwn() {
        for (int restarted = 1; restarted < 3; restarted++) {
            var other = new TestSite(restarted).start();
            other.run(3000).runToPhase(100).wires.cut(other.ids.get(1), other.ids.get(0));
            Probe probe = other.addProbe(1, true);
            other.run(700);
            probe.queueMillis = 300;
            other.runToPhase(10).machine(restarted).kill();
            other.heal();
            other.machine(restarted).start();
            other.world.after(Duration.ofMillis(400), () -> probe.queueMillis = 0);
            Promises.check(other.run(5000));
        }
    }

    private static void cut(long lengthMillis, long phaseMillis, boolean requestsVanish) {
        int node = (int) (phaseMillis % 3);
        var site = new TestSite(phaseMillis).start();
        site.requestsVanish = requestsVanish;
        site.addProbe(node, true);
        site.addProbe(node, false).sendHeadsUps(2000);
        for (int i = 0; i < 4; i++) site.addProbe((node + 1) % 3, false);
        site.run(3000).runToPhase(phaseMillis).cutFromClients(node);
        site.isolate(node);
        site.run(lengthMillis).heal();
        assertThat(site.run(5000).probes)
                .as("a cut of %d ms at %d", lengthMillis, phaseMillis)
                .allMatch(probe -> probe.lateWindows().isEmpty());
    }

    @Test
    void aSourceThatLeftAMemberBeforeItsFailureShowedMayStillCatchUp() {
        site.addProbes(6, false);
        long start = site.run(15_000).runToPhase(0).world.millis();
        site.run(250).save(0, TestSite.batch("a", start, start + 250, false, 1));
        site.runToPhase(700).isolate(0);
        site.runToPhase(900).save(1, TestSite.batch("a", start + 250, start + 500, false, 1));
        Batch backlog = TestSite.batch("a", start + 500, start + 3000, true, 9);
        assertThat(SavingTest.late(site.run(2100).save(1, backlog))).isEmpty();
    }

    @Test
    void aClockThatStepsBackHoldsWindowsOnlyUntilItsBudgetIsSpent() {
        for (long millis : new long[] {2700, 6000}) {
            var other = new TestSite(1).start();
            long window = stepBackAmidRefusals(other, millis);
            assertThat(other.worstDelayMillis(window)).isBetween(millis, millis + 20);
            assertThat(other.worstDelayMillis(window + 35)).isLessThan(8);
            Promises.check(other);
        }
    }

    private static long stepBackAmidRefusals(TestSite site, long millis) {
        Probe probe = site.addProbes(9, false).getFirst();
        probe.atFault = true;
        long window = site.run(3000).window();
        probe.clockMillis = -millis;
        for (int refusal = 0; refusal < 100; refusal++)
            site.run(500).machine(0).run(() -> site.ingest(0).turnedAway());
        return window;
    }

    @Test
    void aSourceThatDeclaresNothingAndMovesToAFrozenMemberIsNotLate() {
        Probe probe = site.addProbe(1, true);
        site.addProbes(9, false);
        site.run(15_000).machine(0).pause();
        site.run(4000).runToPhase(900);
        probe.node = 0;
        site.run(5000).machine(0).resume();
        site.run(3000);
        assertThat(probe.lateWindows()).isEmpty();
    }

    @Test
    void aSourceThatStartsWhileItsSiteIsFrozenLosesNoWindow() {
        long window = site.run(3000).window();
        site.world.machines().forEach(Machine::pause);
        Probe probe = site.run(2000).addProbe(1, false);
        site.run(6000).world.machines().forEach(Machine::resume);
        Promises.check(site.run(2000));
        assertThat(probe.sent.getFirst().receipt.openFromMillis()).isEqualTo(Windows.startMillis(window));
    }

    @Test
    void requestsThatTimeOutOneAfterAnotherAreNotASlowClock() {
        site.addProbes(6, false);
        long start = site.run(15_000).runToPhase(0).world.millis();
        site.run(250).save(0, TestSite.batch("a", start, start + 250, false, 1));
        site.world.machines().forEach(Machine::losePower);
        site.run(2000).world.machines().forEach(Machine::start);
        site.run(1000);
        for (long from = start + 250; from < start + 2250; from += 250) {
            Batch resent = TestSite.batch("a", from, from + 250, false, 1);
            assertThat(SavingTest.late(site.run(250).save(0, resent))).isEmpty();
        }
    }

    @Test
    void sourcesThatGoBackToARestartingMemberTogetherAreWaitedFor() {
        for (int i = 0; i < 12; i++) site.addProbe(i % 3, false);
        site.run(15_000).machine(2).kill();
        site.run(15_000).runToPhase(900);
        for (int i = 2; i < 12; i += 3) site.probes.get(i).queueMillis = 1000;
        site.run(1500).machine(2).start();
        site.probes.forEach(probe -> probe.queueMillis = 0);
        Promises.check(site.run(3000));
    }

    @Test
    void aLoneSourceThatGoesBackToAStartingMemberIsWaitedFor() {
        for (long stallMillis : new long[] {550, 1000, 2500})
            for (long phase = 0; phase < 1000; phase += 83) {
                var other = new TestSite(phase).start();
                other.addProbes(9, false);
                other.addProbe(2, true).returnsHome = true;
                other.run(3000).machine(2).kill();
                other.run(15_000).runToPhase(phase).machine(2).start();
                other.run(phase % 4).machine(2).pause();
                other.run(stallMillis).machine(2).resume();
                Promises.check(other.run(5000));
            }
    }

    @Test
    void aSourceThatDiesAfterItsMemberIsBackHasTheSameLeaseHoweverLongThatHasBeen() {
        for (long soundMillis : new long[] {3000, 11_000}) {
            var other = new TestSite(1).start();
            other.addProbes(12, false).forEach(probe -> probe.returnsHome = true);
            other.run(3000).machine(2).kill();
            other.run(3000).machine(2).start();
            long window = other.run(soundMillis).window();
            other.probes.get(2).die();
            assertThat(other.run(12_000).worstDelayMillis(window)).isBetween(10_000L, 10_020L);
        }
    }

    @Test
    void aSourceThatHedgesSurvivesAnyCutOfTheWholeTrioFromItsClients() {
        for (long length = 100; length <= 900; length += 20)
            for (long phase : new long[] {760, 900, 999, 1, 3}) {
                var other = new TestSite(length).start();
                other.addProbes(6, false);
                other.addProbe(0, false).sendHeadsUps().queueMillis = 5;
                other.run(3000).runToPhase(phase);
                for (int node = 0; node < 3; node++) other.cutFromClients(node);
                other.run(length).heal();
                assertThat(other.run(3000).probes.getLast().lateWindows())
                        .as("a cut of %d ms at %d", length, phase)
                        .isEmpty();
            }
    }

    @Test
    void aCutThatBeginsBetweenTwoSourcesBatchesDoesNotCountFromItsStart() {
        for (long length = 350; length <= 450; length += 5) {
            // The members' timers fall at other moments each time.
            var other = new TestSite(length).run(7 * length % 100).start();
            other.addProbes(4, false);
            // The cut swallows its batch and TCP's first retry. The second comes 600 ms after the batch.
            other.addProbe(0, true).queueMillis = 5;
            other.run(3000).runToPhase(3);
            for (int node = 0; node < 3; node++) other.cutFromClients(node);
            other.run(length).heal();
            assertThat(other.run(3000).probes.getLast().lateWindows())
                    .as("a cut of %d ms", length)
                    .isEmpty();
        }
    }

    @Test
    void anOutageThatASourcesOwnMemberSleptThroughIsStillOne() {
        site.addProbes(6, false);
        site.addProbe(1, true).queueMillis = 5;
        site.run(15_000).runToPhase(0).machine(1).pause();
        site.run(3);
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(630).machine(1).resume();
        site.run(200).heal();
        Promises.check(site.run(5000));
    }

    @Test
    void anOutageIsNoticedWhileAnOldWindowWaitsForADeadSource() {
        site.addProbes(6, false);
        site.run(15_000).runToPhase(300).machine(0).kill();
        site.probes.getFirst().die();
        site.run(500).machine(0).start();
        site.requestsVanish = true;
        site.run(8300).probes.getLast().fallSilent(2600);
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(1500).heal();
        assertThat(site.run(15_000).probes.getLast().lateWindows()).isEmpty();
    }

    @Test
    void sourcesThatHaveSentTheirLastBatchAreNoOutage() {
        for (long leaveMillis = 0; leaveMillis <= 6000; leaveMillis += 750) {
            var other = new TestSite(leaveMillis).start();
            other.addProbes(12, false);
            other.run(3000).probes.getFirst().die();
            other.world.after(Duration.ofMillis(1000 + leaveMillis), () -> other.probes.forEach(Probe::leave));
            for (int stall = 0; stall < 3; stall++) {
                other.run(200).world.machines().forEach(Machine::pause);
                other.run(2000).world.machines().forEach(Machine::resume);
            }
            assertThat(other.run(12_000).windows().lastKey())
                    .as("leaving after %d ms", leaveMillis)
                    .isEqualTo(other.window() - 1);
            Promises.check(other);
        }
    }

    @Test
    void aSourceThatTheOthersHaveJustLeftAloneIsWaitedForAsASitesOnlyOne() {
        site.addProbes(3, false);
        site.run(3000).runToPhase(600).probes.subList(1, 3).forEach(Probe::leave);
        site.runToPhase(800).requestsVanish = true;
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(2000).heal();
        Promises.check(site.run(3000));
    }

    @Test
    void aSourceThatDiesLongAfterItsMemberGetsTheLongWait() {
        site.addProbes(12, false);
        site.run(15_000).machine(2).kill();
        long window = site.run(3000).window();
        site.probes.get(2).die();
        assertThat(site.run(12_000).worstDelayMillis(window)).isBetween(10_000L, 10_020L);
    }
}
