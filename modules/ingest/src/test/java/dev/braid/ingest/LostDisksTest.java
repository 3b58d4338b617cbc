package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostDisksTest {
    private final TestSite site = new TestSite(1).start().run(3000);

    @ParameterizedTest
    @ValueSource(strings = {"empty", "dead", "cut off"})
    void lostWindowsAreNeverSealedAgain(String third) {
        if (third.equals("dead")) site.machine(2).kill();
        if (third.equals("cut off")) site.isolate(2);
        long window = site.run(2000).window();
        saveAndNote();
        for (int node = 0; node < (third.equals("empty") ? 3 : 2); node++) wipe(node);
        site.heal();
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
        for (int node = 0; node < 2; node++) {
            assertThat(site.warnings(node)).containsExactly("ingest-history-lost");
            assertThat(site.open(node, window, window)).isInstanceOf(ExportOutcome.NotYet.class);
            assertThat(site.save(node, batch())).isInstanceOf(SaveOutcome.Unavailable.class);
        }

        assertThat(site.acceptLoss(1)).containsExactly(TestSite.SITE);
        long reopened = site.run(3000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(3000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.open(node, window, window)).isInstanceOf(ExportOutcome.Gone.class);
            assertThat(site.export(node, reopened, reopened + 1)).hasSize(1);
            assertThat(site.warnings(node)).isEmpty();
            assertThat(site.acceptLoss(node)).isEmpty();
        }
    }

    /** The second member greets from where it stopped, and then takes on the third's windows. */
    @Test
    void oneLostDiskBesideAMemberThatWasBehindIsNoLostHistoryHoweverLongTheyMerge() {
        for (int run = 0; run < 10; run++) {
            var slow = new TestSite(run).start();
            slow.addProbes(3, false);
            slow.run(15_000 + 100 * run).machine(1).losePower();
            slow.run(9900).machine(0).kill();
            slow.machine(0).disk().wipe();
            slow.wires.delayNanos = 400_000_000;
            slow.machine(0).start();
            slow.machine(1).start();
            for (int step = 0; step < 100; step++)
                assertThat(slow.run(200).warnings(2)).as("run %d", run).doesNotContain("ingest-history-lost");
        }
    }

    @Test
    void disksThatFailedToMountComeBackWhole() {
        long window = site.window();
        saveAndNote();
        var disks = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        for (int node = 0; node < 3; node++) wipe(node);
        site.world.machines().forEach(Machine::start);
        for (int node = 0; node < 2; node++) {
            assertThat(site.run(10_000).warnings(2)).containsExactly("ingest-history-lost");
            site.machine(node).kill();
            site.machine(node).disk().restore(disks.get(node));
            site.machine(node).start();
        }
        site.run(10_000);
        for (int node = 0; node < 3; node++)
            assertThat(site.export(node, window, window + 1)).hasSize(1);
        assertThat(SavingTest.late(site.save(1, batch()))).isEmpty();
    }

    /** The catalog has no mark here, as when its newer versions were on the same two disks. */
    @ParameterizedTest
    @CsvSource({"dead,0", "dead,2", "cut off,0", "cut off,2"})
    void twoEmptyDisksNeverPassForAnEmptySecond(String third, int askedToAccept) {
        long window = saveWithoutTheThird(third);
        restartTwoOnEmptyDisks();
        for (int node = 0; node < 3; node++) {
            assertThat(site.open(node, window, window + 1)).isInstanceOf(ExportOutcome.NotYet.class);
            assertThat(site.warnings(node)).containsExactly("ingest-history-lost");
            assertThat(site.save(node, batch())).isInstanceOf(SaveOutcome.Unavailable.class);
        }

        assertThat(site.acceptLoss(askedToAccept)).containsExactly(TestSite.SITE);
        site.run(3000);
        for (int node = 0; node < 3; node++) {
            long oldest = ((ExportOutcome.Gone) site.open(node, window, window + 1)).oldestWindow();
            assertThat(site.open(node, oldest, oldest)).isInstanceOf(ExportOutcome.Pages.class);
            assertThat(SavingTest.late(site.save(node, batch()))).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"dead,old,0", "dead,empty,2", "cut off,old,2", "cut off,empty,0", "dead,old,-1", "cut off,empty,-1"})
    void disksFromBeforeTheThirdLeftNeverPassForAnEmptySecond(String third, String second, int askedToAccept) {
        var disks = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        long earlier = site.run(5000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(20_000);
        long window = saveWithoutTheThird(third);
        for (int node = 0; node < 2; node++) {
            wipe(node);
            if (node == 0 || second.equals("old")) site.machine(node).disk().restore(disks.get(node));
        }
        site.heal();
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.open(node, window, window + 1)).isInstanceOf(ExportOutcome.NotYet.class);
            assertThat(site.warnings(node)).containsExactly("ingest-history-lost");
        }

        // Going on by force seals the lost windows anew.
        if (askedToAccept < 0) site.windows().tailMap(window - 3).clear();
        if (askedToAccept < 0) site.goOnFromOneDisk(0);
        else assertThat(site.acceptLoss(askedToAccept)).containsExactly(TestSite.SITE);
        site.run(5000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.warnings(node)).isEmpty();
            assertThat(SavingTest.late(site.save(node, batch()))).isEmpty();
            if (askedToAccept < 0)
                assertThat(site.export(node, earlier, earlier + 1)).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"dead", "cut off"})
    void oneOfTwoMissingDisksIsEnough(String third) {
        long window = saveWithoutTheThird(third);
        var disk = site.machine(1).disk().copy();
        restartTwoOnEmptyDisks();
        site.machine(1).kill();
        site.machine(1).disk().restore(disk);
        site.machine(1).start();
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.export(node, window, window + 1)).hasSize(1);
            assertThat(site.warnings(node)).isEmpty();
        }
    }

    @Test
    void anExportFailsIfASecondDiskIsLostBeforeTheFirstIsRefilled() {
        site.follows = false;
        long earlier = site.window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        // The batch must lie in an earlier page than the live windows, with the third away too briefly to be fenced
        // off.
        site.run(20_000);
        while ((site.window() + 3) % Page.WINDOWS != 0) site.run(1000);
        long window = saveWithoutTheThird("dead");
        site.run(3000).loseASecondDiskDuringTheRefill();
        for (int node = 0; node < 3; node++) {
            assertThat(site.tryExport(node, window, window)).isEmpty();
            assertThat(site.tryExport(node, earlier, site.window())).isEmpty();
        }
        site.goOnFromOneDisk(0);
        site.run(5000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.tryExport(node, window, window)).isEmpty();
            assertThat(site.tryExport(node, earlier, site.window())).isEmpty();
            assertThat(site.tryExport(node, earlier, earlier + 1)).hasValue(1);
        }
    }

    @Test
    void aBackfillIsMissedIfASecondDiskIsLostBeforeTheFirstIsRefilled() {
        long then = saveABackfillWithoutTheThird();
        site.loseASecondDiskDuringTheRefill();
        site.world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        long later = site.run(10_000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(3000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.open(node, then, then)).isInstanceOf(ExportOutcome.NotYet.class);
            assertThat(site.export(node, later, later + 1)).hasSize(1);
        }
        for (int node = 0; node < 2; node++) assertThat(site.warnings(node)).containsExactly("ingest-history-in-doubt");

        site.goOnFromOneDisk(1);
        site.run(5000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.export(node, then, then)).isEmpty();
            assertThat(site.warnings(node)).isEmpty();
        }
    }

    @Test
    void theDoubtEndsWhenTheSecondDiskIsBack() {
        long then = saveABackfillWithoutTheThird();
        var disk = site.machine(1).disk().copy();
        site.loseASecondDiskDuringTheRefill();
        site.machine(1).kill();
        site.machine(1).disk().restore(disk);
        site.machine(1).start();
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.export(node, then, then)).hasSize(1);
            assertThat(site.warnings(node)).isEmpty();
        }
    }

    @Test
    void anOldSecondDiskLeavesTheDoubt() {
        var disk = site.machine(1).disk().copy();
        long then = saveABackfillWithoutTheThird();
        site.loseASecondDiskDuringTheRefill();
        site.machine(1).kill();
        site.machine(1).disk().restore(disk);
        site.machine(1).start();
        site.run(10_000);
        for (int node = 0; node < 3; node++)
            assertThat(site.open(node, then, then)).isInstanceOf(ExportOutcome.NotYet.class);
    }

    @Test
    void theDoubtEndsWhenItsWindowsHaveExpired() {
        saveABackfillWithoutTheThird();
        site.loseASecondDiskDuringTheRefill();
        assertThat(site.warnings(0)).containsExactly("ingest-history-in-doubt");
        site.keepWindows = 60;
        site.publish();
        site.run(70_000);
        for (int node = 0; node < 3; node++) assertThat(site.warnings(node)).isEmpty();
    }

    /** The member dies at each moment of the trio's start, the last being just before its first window closes. */
    @Test
    void oneLostDiskDoesNotStopAYoungTrio() {
        int begun = 0;
        for (int millis = 0; millis < 900; millis += millis < 160 ? 4 : 100) {
            var young = new TestSite(1);
            young.machine(2).disk().syncNanos = 30_000_000;
            young.world.machines().forEach(Machine::start);
            young.run(millis).machine(2).losePower();
            if (young.run(3000).ingest(0).ready()) begun++;
            young.machine(0).kill();
            young.machine(0).disk().wipe();
            young.world.machines().forEach(Machine::start);
            young.run(7000);
            for (int node = 0; node < 3; node++)
                assertThat(young.warnings(node)).as("after %d ms", millis).isEmpty();
            long window = young.window();
            long now = young.world.millis();
            assertThat(SavingTest.late(young.save(0, TestSite.batch("a", now, now + 1, true, 1))))
                    .isEmpty();
            young.run(3000);
            for (int node = 0; node < 3; node++)
                assertThat(young.export(node, window, window)).hasSize(1);
        }
        assertThat(begun).isPositive();
    }

    @Test
    void anOperatorCanGoOnFromTheOneDiskThatIsLeft() {
        long window = site.window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(3000);
        restartTwoOnEmptyDisks();
        assertThat(site.warnings(0)).containsExactly("ingest-history-lost");
        site.goOnFromOneDisk(0);
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.export(node, window, window + 1)).hasSize(1);
            assertThat(site.warnings(node)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void aFencerHoldsEverythingSoItsPeersMayBothComeBackEmpty(int mateComesLaterMillis) {
        wipe(2);
        long window = site.run(15_000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        wipe(0);
        site.machine(2).start();
        site.run(mateComesLaterMillis).machine(0).start();
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.export(node, window, window + 1)).hasSize(1);
            assertThat(site.warnings(node)).isEmpty();
        }
    }

    @Test
    void theOldestWindowOfASiteIsOneThatAllItsTriosKeep() {
        var two = new TestSite(1, 6);
        two.keepWindows = 60;
        two.trios.add(two.trio("second", 3, 4, 5));
        two.start().run(100_000);
        for (int node = 3; node < 5; node++) {
            two.machine(node).kill();
            two.machine(node).disk().wipe();
        }
        two.world.machines().forEach(Machine::start);
        assertThat(two.run(10_000).acceptLoss(3)).containsExactly("second");
        long oldest = ((ExportOutcome.Gone) two.run(5000).open(0, two.firstWindow, two.firstWindow)).oldestWindow();
        assertThat(two.open(0, oldest, oldest)).isInstanceOf(ExportOutcome.Pages.class);
    }

    private long saveWithoutTheThird(String third) {
        if (third.equals("dead")) site.machine(2).kill();
        else site.isolate(2);
        long window = site.run(2000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(3000);
        return window;
    }

    private long saveABackfillWithoutTheThird() {
        site.follows = false;
        long window = site.window();
        Batch backfill = batch();
        site.run(300_000).machine(2).kill();
        assertThat(SavingTest.late(site.save(0, backfill))).isNotEmpty();
        return window;
    }

    private void restartTwoOnEmptyDisks() {
        wipe(0);
        wipe(1);
        site.heal();
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
    }

    /** Saves a batch, and has the catalog say that its window is sealed. */
    private void saveAndNote() {
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.knownSealedBefore = site.run(3000).ingest(0).trios().getFirst().sealedBefore();
        site.publish();
    }

    private Batch batch() {
        long now = site.world.millis();
        return TestSite.batch("at-" + now, now, now + 100, true, 1);
    }

    private void wipe(int node) {
        site.machine(node).kill();
        site.machine(node).disk().wipe();
    }

    @Test
    void aDiskFromJustBeforeTheThirdMemberDiedIsKnownToBeOld() {
        var site = new TestSite(1).start().run(23_000);
        var backup = site.machine(1).disk().copy();
        site.run(2000).machine(2).kill();
        site.run(20_000).world.machines().forEach(Machine::kill);
        site.machine(0).disk().wipe();
        site.machine(1).disk().restore(backup);
        site.world.machines().forEach(Machine::start);
        assertThat(site.run(10_000).warnings(0)).contains("ingest-history-lost");
    }

    @Test
    void aMemberOnAnEmptyDiskCannotBeToldToStopWaitingForTheOneWithItsBatches() {
        var site = new TestSite(1).start().run(3000);
        site.machine(2).kill();
        long now = site.world.millis();
        SavingTest.late(site.save(0, TestSite.batch("a", now, now + 1, true, 1)));
        site.run(2000).world.machines().forEach(Machine::kill);
        site.machine(0).disk().wipe();
        site.machine(0).start();
        site.machine(2).start();
        assertThat(site.run(12_000).stopWaiting(0)).isEmpty();
        site.stopWaiting(2);
        assertThat(site.run(5000).tryExport(2, Windows.of(now), Windows.of(now)))
                .isEmpty();
        site.machine(1).start();
        assertThat(site.run(5000).export(2, Windows.of(now), Windows.of(now))).hasSize(1);
    }
}
