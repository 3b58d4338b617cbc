package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members start on copies of their files, whose bytes don't show whether the originals went on. */
class RestoredFilesTest {
    private final TestSite site = new TestSite(1).start().run(3000);

    @ParameterizedTest
    @CsvSource({"0,old", "0,empty", "15000,old", "15000,empty", "0,in place", "15000,in place"})
    void twoBackupsFromAfterTheThirdLeftStopTheTrioAndItsLostWindowsAreMarked(long awayMillis, String second) {
        site.machine(2).kill();
        var backups = site.run(awayMillis).world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        long window = site.run(2000).window();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        site.run(2000).world.machines().forEach(Machine::kill);
        for (int node = 0; node < 2; node++)
            if (second.equals("in place")) site.machine(node).disk().restoreInPlace(backups.get(node));
            else site.machine(node).disk().restoreFiles(backups.get(node));
        if (second.equals("empty")) site.machine(1).disk().wipe();
        for (int start = 0; start < 2; start++) {
            restartAll();
            for (int node = 0; node < 3; node++)
                assertThat(site.tryExport(node, window, window)).isEmpty();
            assertThat(site.warnings(0)).containsExactly("ingest-history-lost");
        }

        site.windows().clear();
        site.delayed.get(TestSite.SITE).clear();
        site.goOnFromOneDisk(0);
        assertAllIsWell();
        assertThat(site.windows().get(window).missing()).isOne();
        assertThat(site.delayed.get(TestSite.SITE).get(window).missing()).isOne();
        assertThat(site.windows().lastEntry().getValue().missing()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 15_000})
    void aWholeTrioMovesToNewVolumesUnasked(long thirdAwayMillis) {
        site.machine(2).kill();
        site.run(thirdAwayMillis).world.machines().forEach(Machine::kill);
        for (int node = 0; node < 3; node++) move(node);
        assertAllIsWell();
    }

    @Test
    void soDoTwoMembersThatWereStopped() {
        stopAndMoveTwo(false);
    }

    @Test
    @ExpectedToFail(because = "They may have been told to go on without it meanwhile", with = "ingest-history-lost")
    void alsoIfTheThirdRestartsMeanwhile() {
        stopAndMoveTwo(true);
    }

    @Test
    void backupsOfTwoThatWereThenToldToGoOnAloneStopTheTrio() {
        stopTwo();
        site.machine(2).kill();
        var backups = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        for (int node = 0; node < 2; node++) site.machine(node).start();
        for (int node = 0; node < 2; node++) site.run(3000).stopWaiting(node);
        assertThat(SavingTest.late(site.run(3000).save(0, batch()))).isEmpty();
        stopTwo();
        for (int node = 0; node < 2; node++) site.machine(node).disk().restoreFiles(backups.get(node));
        restartAll();
        assertThat(site.warnings(0)).containsExactly("ingest-history-lost");
    }

    @Test
    void soDoesARestoreInPlaceThatLeavesLaterSegments() {
        site.keepWindows = 240;
        site.publish();
        site.run(2000).machine(2).kill();
        var backups = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        while (IntStream.range(0, 2)
                .anyMatch(node -> site.machine(node).disk().names().stream()
                                .filter(name -> name.endsWith(".v1"))
                                .count()
                        < 2L * site.shards)) site.run(5000);
        site.run(3000).world.machines().forEach(Machine::kill);
        for (int node = 0; node < 2; node++) site.machine(node).disk().restoreInPlace(backups.get(node));
        restartAll();
        assertThat(site.warnings(0)).containsExactly("ingest-history-lost");
    }

    private void stopAndMoveTwo(boolean thirdRestarts) {
        for (int round = 0; round < 2; round++) {
            stopTwo();
            if (thirdRestarts) site.machine(2).losePower();
            site.run(15_000);
            for (int node = 0; node < 2; node++) move(node);
            site.machine(2).start();
            assertAllIsWell();
        }
    }

    @Test
    void andTwoThatWereKilled() {
        for (int node = 0; node < 2; node++) move(node);
        assertAllIsWell();
    }

    @Test
    @ExpectedToFail(
            because = "The copies have the bytes of backups whose originals went on",
            with = "ingest-history-lost")
    void andTwoWhoseMachinesLostPower() {
        for (int node = 0; node < 2; node++) site.machine(node).losePower();
        for (int node = 0; node < 2; node++) move(node);
        assertAllIsWell();
    }

    /** No window closes between their start and the third's end, so only their runs show that they went on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotIfTheyHaveRunSince(boolean thirdIsFenced) {
        if (thirdIsFenced) site.machine(2).kill();
        site.run(15_000).runToPhase(100);
        stopTwo();
        var backups = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        for (int node = 0; node < 2; node++) site.machine(node).start();
        site.run(500).machine(2).losePower();
        assertThat(SavingTest.late(site.save(0, batch()))).isEmpty();
        stopTwo();
        for (int node = 0; node < 2; node++) site.machine(node).disk().restoreFiles(backups.get(node));
        restartAll();
        assertThat(site.warnings(0)).containsExactly("ingest-history-lost");
    }

    @Test
    void oneLogThatIsRestoredInPlaceIsItsMembersOwnOnceItHasMerged() {
        site.machine(2).kill();
        var backup = site.machine(0).disk().copy();
        site.addProbes(3, false);
        site.run(5000).machine(0).kill();
        site.machine(0).disk().restoreInPlace(backup);
        restartAll();
        site.machine(1).kill();
        site.machine(1).disk().wipe();
        restartAll();
        assertAllIsWell();
    }

    @Test
    void soDoesOneMemberAfterAnother() {
        for (int node : List.of(0, 1)) {
            move(node);
            assertAllIsWell();
        }
        restartAll();
        assertAllIsWell();
    }

    @Test
    void soDoesAFencerAsTheThirdComesBackEmpty() {
        site.machine(2).kill();
        site.machine(2).disk().wipe();
        site.run(15_000).machine(2).start();
        move(0);
        assertAllIsWell();
    }

    private void stopTwo() {
        for (int node : List.of(0, 1)) {
            site.<Boolean>await(done ->
                    site.machine(node).run(() -> site.ingest(node).noteStop(() -> done.accept(true))));
            site.machine(node).kill();
        }
    }

    private void move(int node) {
        site.machine(node).kill();
        site.machine(node).disk().restoreFiles(site.machine(node).disk().copy());
        site.machine(node).start();
    }

    private void restartAll() {
        site.world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
    }

    private void assertAllIsWell() {
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.warnings(node)).isEmpty();
            assertThat(SavingTest.late(site.save(node, batch()))).isEmpty();
        }
    }

    private Batch batch() {
        long now = site.world.millis();
        return TestSite.batch("at-" + now, now, now + 1, true, 1);
    }
}
