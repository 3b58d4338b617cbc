package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Each of these was first seen under random faults, or on a starved machine. */
class FoundBugsTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void aBackfillHoldsUpNoWindow() {
        long now = site.run(100_000).world.millis();
        Batch old = TestSite.batch("a", now - 76_000, now - 75_000, false, 1);
        for (int node = 0; node < 3; node++) site.save(node, old);
        assertThat(site.run(5000).worstDelayMillis(Windows.of(now))).isLessThan(8);
    }

    @Test
    void aWindowClosedOnADiskThatIsThenLostStaysOpenForItsSources() {
        site.addProbes(6, false);
        site.run(3000).runToPhase(980).isolate(0);
        site.machine(2).kill();
        site.machine(0).kill();
        site.run(200).machine(0).start();
        site.heal();
        site.run(600).machine(1).kill();
        site.machine(1).disk().wipe();
        site.run(1500).machine(2).start();
        site.run(500).machine(1).start();
        Promises.check(site.run(8000));
    }

    @Test
    void aPeerThatIsStillEmptyBringsNobodyUpToDate() {
        for (int seed = 0; seed < 20; seed++) {
            var other = new TestSite(seed).start();
            other.addProbes(6, false);
            other.run(3000).isolate(0);
            other.run(3000).machine(1).kill();
            other.machine(1).disk().wipe();
            other.run(1000).machine(2).kill();
            other.run(1000).machine(2).start();
            other.run(1000).machine(1).start();
            other.run(1000 + 37 * seed).heal();
            other.wires.cut(other.ids.get(2), other.ids.get(0));
            other.run(2000).heal();
            Promises.check(other.run(3000));
        }
    }

    @Test
    void aStrayResendDoesNotHideWhichMemberASourceReliesOn() {
        site.addProbes(6, false);
        Probe probe = site.addProbe(0, true);
        site.run(3000).runToPhase(900).save(1, probe.sent.getLast().batch);
        site.machine(0).pause();
        site.run(5000).machine(0).resume();
        Promises.check(site);
    }

    @Test
    void sourcesThatFallBehindInTheSitesOwnQueuesAreNotGivenUpOn() {
        site.addProbes(9, false);
        site.addProbes(3, true);
        Arrays.fill(site.run(3000).parseMillis, 2500);
        site.parseMillis[0] = 14_000;
        Arrays.fill(site.run(90_000).parseMillis, 0);
        Promises.check(site.run(20_000));
    }

    @Test
    void sourcesThatFallBehindTogetherOnTheirWayToTheSiteAreNotGivenUpOn() {
        site.addProbes(12, false);
        site.run(3000).probes.forEach(probe -> probe.queueMillis = 2500);
        site.run(90_000).probes.forEach(probe -> probe.queueMillis = 0);
        Promises.check(site.run(20_000));
    }

    @Test
    void sourcesThatAreRefusedFarAheadOfAWindowDoNotProlongItsWait() {
        site.addProbes(330, false);
        long window = site.run(15_000).runToPhase(300).window();
        site.machine(0).kill();
        site.probes.getFirst().die();
        site.world.after(Duration.ofMillis(300), () -> site.probes.forEach(probe -> probe.batchMillis = 8));
        // A full index keeps their batches out, and so they fall silent together.
        site.run(9600).probes.forEach(probe -> probe.fallSilent(60_000));
        assertThat(site.run(2000).windows().keySet()).contains(window);
    }

    @Test
    void membersThatKeepFailingStillGiveUpOnADeadSource() {
        site.addProbes(12, false);
        long window = site.run(3000).runToPhase(300).window();
        site.probes.getFirst().die();
        for (int cut = 0; cut < 12; cut++) {
            for (int node = 0; node < 3; node++) site.isolate(node);
            for (int node = 0; node < 3; node++) site.cutFromClients(node);
            site.run(700).heal();
            site.run(3300);
        }
        assertThat(site.windows()).containsKey(window);
        Promises.check(site);
    }

    @Test
    void aResendAfterAPowerCutDoesNotMakeADeadSourceAwaitedAgain() {
        Probe probe = site.addProbes(6, false).getFirst();
        site.run(3000).runToPhase(300);
        probe.die();
        site.run(4000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        long window = site.run(1500).window();
        site.save(0, probe.sent.getLast().batch);
        assertThat(site.run(12_000).worstDelayMillis(window)).isLessThan(8);
    }

    @Test
    void aResendToAMemberThatLostItsDiskDoesNotMakeADeadSourceAwaitedAgain() {
        for (int seconds = 3; seconds < 12; seconds++) {
            var other = new TestSite(seconds).start();
            Probe probe = other.addProbes(6, false).getFirst();
            other.run(3000).runToPhase(300);
            probe.die();
            other.run(1000L * seconds).machine(0).kill();
            other.machine(0).disk().wipe();
            other.machine(0).start();
            other.run(400).save(0, probe.sent.getLast().batch);
            long window = other.window();
            other.machine(1).kill();
            assertThat(other.run(13_000).worstDelayMillis(window)).isLessThan(500);
        }
    }

    @Test
    void aResendDoesNotMakeASourceThatHasLeftAwaitedByAMemberThatLostItsDisk() {
        Probe probe = site.addProbes(6, false).getFirst();
        site.run(3000).probes.getFirst().leave();
        site.run(12_000).runToPhase(700).machine(0).kill();
        site.machine(0).disk().wipe();
        // It takes copies while it syncs what it has merged, and only then works out whom it awaits.
        site.machine(0).disk().syncNanos = 100_000_000;
        site.machine(0).start();
        while (!site.ingest(0).ready()) site.run(1).send(1, TestSite.STREAM, probe.sent.get(9).batch, _ -> {});
        assertThat(site.ingest(0).release(TestSite.SITE))
                .as("silent sources that it awaits")
                .isZero();
    }

    @Test
    void theBacklogOfASourceThatARestartedTrioHasForgottenDoesNotMakeItAwaitedAgain() {
        site.addProbes(6, false);
        long start = site.run(3000).runToPhase(0).world.millis();
        site.run(250).save(0, TestSite.batch("a", start, start + 250, false, 1));
        site.run(9000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        long window = site.run(1500).window();
        site.save(0, TestSite.batch("a", start + 250, start + 2000, false, 1));
        assertThat(site.run(12_000).worstDelayMillis(window)).isLessThan(8);
    }

    @Test
    void aNewcomerIsNotMissingFromAWindowThatHasAllOfItsBatches() {
        long window = site.run(3000).runToPhase(520).window();
        long start = Windows.startMillis(window);
        site.save(1, TestSite.batch("new", start + 400, start + 500, false, 0));
        site.machine(2).kill();
        site.runToPhase(990).isolate(0);
        site.send(1, TestSite.STREAM, TestSite.batch("new", start + 500, start + 1000, true, 3), _ -> {});
        site.run(150).machine(0).run(() -> site.ingest(0).release(TestSite.SITE));
        site.run(50).heal();
        TestSite.Sealed sealed = site.run(3000).windows().get(window);
        assertThat(sealed.batches()).hasSize(2);
        assertThat(sealed.missing()).isZero();
    }

    @Test
    void aSaturatedMemberDoesNotBlameItsSources() {
        site.addProbes(9, false);
        site.addProbe(0, true);
        site.run(3000).parseMillis[0] = 900;
        site.run(30_000).parseMillis[0] = 0;
        Promises.check(site.run(5000));
    }

    @Test
    void aCutThatEndsBeforeTheGraceStillExcusesItsSources() {
        site.addProbes(6, false);
        site.addProbe(2, true);
        site.run(3000).runToPhase(200).cutFromClients(2);
        site.isolate(2);
        site.run(680).heal();
        Promises.check(site.run(6000));
    }

    @Test
    void aMemberThatSendsNothingLearnsOfACutFromThoseThatDo() {
        for (int i = 0; i < 4; i++) site.addProbe(1, false);
        site.addProbe(0, true);
        site.run(3000).runToPhase(420).cutFromClients(0);
        site.isolate(0);
        site.run(990).heal();
        site.run(200).machine(1).kill();
        site.run(500).machine(1).start();
        Promises.check(site.run(6000));
    }

    @Test
    void aPeerThatIsAlreadyOutOfReachCanFailItsSourcesAgain() {
        site.addProbes(6, false);
        site.addProbe(1, true);
        site.run(3000).wires.cut(site.ids.get(2), site.ids.get(1));
        site.run(2000).runToPhase(960).machine(1).pause();
        site.run(4000).machine(1).resume();
        site.heal();
        Promises.check(site);
    }

    @Test
    void aShortOutageOfTheWholeSiteExcusesEveryone() {
        site.addProbes(7, false);
        site.addProbes(3, true);
        site.run(3000).runToPhase(340);
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(860).heal();
        Promises.check(site.run(6000));
    }

    @Test
    void aCutOfTheWholeSiteThatOutlastsTcpsRetriesIsNoticedThoughMostSourcesHadJustSent() {
        site.addProbes(4, false);
        site.addProbe(0, true).queueMillis = 2;
        site.run(3000).runToPhase(1);
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(618).heal();
        Promises.check(site.run(6000));
    }

    @Test
    void aFirstBatchHeldUpByALongOutageStillMakesItsSourceAwaited() {
        site.run(3000).world.machines().forEach(Machine::kill);
        site.addProbe(0, true);
        site.run(25_000).world.machines().forEach(Machine::start);
        Promises.check(site.run(6000));
    }

    @Test
    void aSourceThatReturnsAfterAGapHoldsUpOneWindowNotEach() {
        long now = site.run(20_000).world.millis();
        site.save(0, TestSite.batch("a", now - 100, now, false, 1));
        site.run(30_000).probes.add(new Probe(site, "a", 0, false));
        site.run(15_000);
        assertThat(site.windows().lastKey()).isGreaterThan(site.window() - 3);
    }

    @Test
    void aSourceThatIsAwaitedOnlyFromItsResendIsStillAwaitedAfterAPowerCut() {
        site.addProbes(6, false);
        site.run(3000).isolate(0);
        Batch first = TestSite.batch("a", site.run(100).world.millis() - 250, site.world.millis(), false, 0);
        site.save(0, first);
        site.run(2000).heal();
        var receipt = (SaveOutcome.Saved) site.run(1000).runToPhase(300).save(1, first);
        site.world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        Batch backlog = TestSite.batch("a", first.until(), site.run(3000).world.millis(), true, 9);
        assertThat(SavingTest.late(site.save(1, backlog)))
                .allMatch(window -> Windows.startMillis(window) < receipt.openFromMillis());
    }

    @Test
    void aCloseThatOutlivesItsBatchesMakesNoSourceLate() {
        for (int run = 0; run < 120; run++) {
            var other = new TestSite(run).start();
            other.wires.delayNanos = 4_000_000;
            other.addProbes(6, false);
            other.run(3000).machine(0).kill();
            other.run(2000).machine(1).disk().syncNanos = 80_000_000;
            other.runToPhase(5 + run % 4 * 10).machine(1).losePower();
            other.machine(1).disk().syncNanos = 1_000_000;
            other.run(10).world.machines().forEach(Machine::start);
            // The two may have inherited its close by now, and not yet its batches.
            other.run(run / 4).machine(2).kill();
            other.machine(2).disk().wipe();
            other.run(200).machine(2).start();
            Promises.check(other.run(5000));
        }
    }

    @Test
    void aSourceThatStartsAtAMemberWhichIsCutOffIsAwaitedAsItsReceiptSays() {
        for (int run = 0; run < 150; run++) {
            var other = new TestSite(run).start();
            for (int i = 0; i < 4; i++) other.addProbe(i % 2 * 2, false);
            other.run(3000).runToPhase(run * 37L).isolate(1);
            Probe probe = other.run(2000 + run % 5 * 500).addProbe(1, true);
            other.run(500 + run % 3 * 700);
            probe.queueMillis = 150;
            other.heal();
            other.run(5000);
            probe.queueMillis = 0;
            Promises.check(other.run(1000));
        }
    }

    @Test
    void aRecordThatReplacedAnotherBeforeARestartIsNotDamage() {
        RandomFaultsTest.race(10_527);
    }

    @Test
    void aMemberThatIsBehindRemembersWhichWindowANewSourceWasPromised() {
        RandomFaultsTest.run(204_449);
    }
}
