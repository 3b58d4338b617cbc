package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** What a trio has promised its sources outlives restarts and lost disks. */
class ClosingAcrossRestartsTest {
    private final TestSite site = new TestSite(1).start();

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
            Promises.check(loseTheBatchesOfAClose(other, run));
        }
    }

    @Test
    void norDoesOneWhoseNumberOtherBatchesMakeUp() {
        for (int run = 32; run < 120; run++) {
            var other = new TestSite(run).start();
            other.wires.delayNanos = 4_000_000;
            other.addProbes(6, false);
            long from = Windows.startMillis(other.run(3000).window() + 5);
            other.isolate(0);
            for (int i = 0; i < 6; i++)
                other.send(0, TestSite.STREAM, TestSite.batch("o" + i, from, from + 1, true, 1), _ -> {});
            other.run(50).machine(0).kill();
            other.run(3100).heal();
            for (Probe probe : loseTheBatchesOfAClose(other, run).probes)
                assertThat(probe.lateWindows())
                        .as("its late windows in run %d", run)
                        .isEmpty();
        }
    }

    @Test
    void norOneByAMemberThatHadNotHeardOfTheSource() {
        long from = promiseANewSourceAWindow();
        Batch batch = TestSite.batch("new", from, from + 1000, true, 1);
        loseAllButTheCloseOfMember0(batch);
        assertThat(SavingTest.late(site.run(2000).save(2, batch)))
                .as("its late windows")
                .isEmpty();
    }

    @Test
    void norIfTheSourceSendsTwoLostBatchesAgainSecondsApart() {
        long from = promiseANewSourceAWindow();
        Batch first = TestSite.batch("new", from, from + 500, false, 1);
        Batch second = TestSite.batch("new", from + 500, from + 1000, true, 1);
        loseAllButTheCloseOfMember0(first, second);
        var receipts = new ArrayList<SaveOutcome>();
        site.run(2000).send(2, TestSite.STREAM, first, receipts::add);
        assertThat(SavingTest.late(site.run(2000).save(2, second))).isEmpty();
        assertThat(SavingTest.late(site.run(100).save(2, first))).isEmpty();
    }

    /** The others are still merging, so the copy that is left came after every close. */
    @Test
    void norIfItsResendComesBeforeTheWindowIsJudgedAgain() {
        long from = promiseANewSourceAWindow();
        Batch batch = TestSite.batch("new", from, from + 1000, true, 1);
        loseAllButTheCloseOfMember0(batch);
        site.send(0, TestSite.STREAM, batch, _ -> {});
        for (int tries = 0; tries < 20; tries++) site.run(10).send(0, TestSite.STREAM, batch, _ -> {});
        assertThat(SavingTest.late(site.run(2000).save(2, batch))).isEmpty();
    }

    @Test
    void norIfAnotherSourcesBatchIsVeryLong() {
        long from = promiseANewSourceAWindow();
        Batch batch = TestSite.batch("new", from, from + 1000, true, 1);
        site.save(1, TestSite.batch("long", from - 9000, from + 1000, true, 1));
        loseAllButTheCloseOfMember0(batch);
        assertThat(SavingTest.late(site.run(2000).save(2, batch))).isEmpty();
    }

    /** Member 0 doesn't hear of it. Returns the window's start. */
    private long promiseANewSourceAWindow() {
        for (int i = 0; i < 6; i++) site.addProbe(1, false);
        long from = Windows.startMillis(site.run(15_000).runToPhase(300).window());
        site.wires.cut(site.ids.get(2), site.ids.get(0));
        var receipt = (SaveOutcome.Saved) site.save(2, TestSite.batch("new", from - 1, from, false, 0));
        assertThat(receipt.openFromMillis()).isEqualTo(from);
        return from;
    }

    private void loseAllButTheCloseOfMember0(Batch... batches) {
        site.runToPhase(990).world.machines().forEach(machine -> machine.disk().syncNanos = 80_000_000);
        site.machine(0).disk().syncNanos = 1_000_000;
        site.run(60);
        for (Batch batch : batches) site.send(2, TestSite.STREAM, batch, _ -> {});
        site.run(30).machine(2).losePower();
        site.machine(1).kill();
        site.machine(1).disk().wipe();
        site.heal();
        site.world.machines().forEach(machine -> machine.disk().syncNanos = 1_000_000);
        site.world.machines().forEach(Machine::start);
    }

    /** Member 0 is dead. */
    private static TestSite loseTheBatchesOfAClose(TestSite site, int run) {
        site.run(2000).machine(1).disk().syncNanos = 80_000_000;
        site.runToPhase(5 + run % 4 * 10).machine(1).losePower();
        site.machine(1).disk().syncNanos = 1_000_000;
        site.run(10).world.machines().forEach(Machine::start);
        // The two may have inherited its close by now, and not yet its batches.
        site.run(run / 4).machine(2).kill();
        site.machine(2).disk().wipe();
        site.run(200).machine(2).start();
        return site.run(5000);
    }

    @Test
    void aRecordThatReplacedAnotherBeforeARestartIsNotDamage() {
        RandomFaultsTest.race(10_527);
    }

    @Test
    void aMemberThatIsBehindRemembersWhichWindowANewSourceWasPromised() {
        RandomFaultsTest.run(204_449);
    }

    /** The last batch is in a page that a start merges, and too old for its roster. */
    @Test
    void aStrayResendAtARestartedMemberMakesNoPeerAwaitASourceThatHasFinished() {
        var site = new TestSite(1).start();
        site.addProbes(6, false);
        long page = Windows.startMillis((Page.of(site.window()) + 1) * Page.WINDOWS);
        site.run(page - 2000 - site.world.millis()).machine(2).kill();
        Batch first = TestSite.batch("brief", page - 100, page, false, 1);
        site.run(2100).save(0, first);
        site.save(0, TestSite.batch("brief", page, page + 100, true, 1));
        site.run(4000).machine(1).kill();
        site.machine(1).start();
        // A reader would fetch the batch first.
        site.follows = false;
        site.run(1500).machine(2).start();
        site.world.runUntil(
                () -> site.ingest(2).ready()
                        && site.ingest(1).trios().getFirst().notStoring().isEmpty(),
                Duration.ofSeconds(5));
        site.probes.getFirst().die();
        site.save(1, first);
        site.run(100).machine(0).kill();
        assertThat(site.run(25_000).windows().values().stream()
                        .mapToInt(TestSite.Sealed::missing)
                        .sum())
                .isOne();
    }
}
