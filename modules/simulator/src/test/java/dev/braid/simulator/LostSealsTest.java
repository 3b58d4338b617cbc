package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.Mark;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.Stub;
import dev.braid.platform.Warning;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trio loses windows that a console has had, and only the rest of the cluster can tell. */
class LostSealsTest extends TableScenario {
    private List<NodeId> ids;
    private List<Machine> members;
    private Runnable heal;

    @BeforeEach
    void feedATrio() {
        start("measurements");
        feed("s2");
        keysAfter(10);
        ids = site("s2").trios().getFirst().members();
        members = ids.stream().map(cluster::machine).toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void volumesThatGoBackToSnapshotsAreReported(int volumes) {
        if (volumes == 2) members.getLast().kill();
        var snapshots = members.stream().map(member -> member.disk().copy()).toList();
        showWindowsAndLosePower();
        for (int i = 0; i < volumes; i++) members.get(i).disk().restore(snapshots.get(i));
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void soAreThoseOfASiteThatStartsWhileItIsCutOff(int volumes) {
        long lost = startOnSnapshotsWhileCutOff(volumes);
        heal.run();
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
        members.forEach(Machine::losePower);
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
        for (NodeId member : ids) assertThat(export(member, lost)).isInstanceOf(ExportOutcome.NotYet.class);
    }

    @Test
    void acceptingThatLossKeepsWhatTheSiteSavedDuringTheCut() {
        long lost = startOnSnapshotsWhileCutOff(2);
        world.runFor(Duration.ofSeconds(5));
        long saved = Windows.of(world.millis());
        world.runFor(Duration.ofSeconds(3));
        heal.run();
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
        var operator = new NodeId("s0-1");
        Requests.ok(cluster, operator, "POST sites/s2/suspend?force=true", "");
        Requests.ok(cluster, operator, "POST nodes/" + ids.getFirst() + "/accept-loss?force=true", "");
        Requests.ok(cluster, operator, "POST sites/s2/resume", "");
        assertThat(warningsAfterAStart()).doesNotContain("ingest-history-lost", "ingest-merging");
        keysAfter(10);
        for (NodeId member : ids) {
            assertThat(export(member, lost)).isInstanceOf(ExportOutcome.Gone.class);
            assertThat(export(member, saved)).isInstanceOf(ExportOutcome.Pages.class);
        }
    }

    @Test
    void soAreThoseOfOneThatStartsTwiceWhileItIsCutOff() {
        startOnSnapshotsWhileCutOff(2);
        members.forEach(Machine::kill);
        warningsAfterAStart();
        heal.run();
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
    }

    @Test
    void untilAWitnessIsHeardSuchASiteAnswersForNoEarlierWindow() {
        long lost = startOnSnapshotsWhileCutOff(3);
        for (NodeId member : ids) assertThat(export(member, lost)).isInstanceOf(ExportOutcome.NotYet.class);
    }

    @Test
    void aSenderConfirmsTheDisksOfASiteThatIsCutOff() {
        long saved = Windows.of(world.millis()) - 2, mark = mark();
        members.forEach(Machine::losePower);
        world.runFor(Duration.ofSeconds(10));
        cutOff();
        warningsAfterAStart();
        echo(mark);
        for (NodeId member : ids) assertThat(export(member, saved)).isInstanceOf(ExportOutcome.Pages.class);
    }

    /** The placer goes back too, as in a cluster of one site. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 20", "false, 0", "false, 20"})
    void aSenderTellsSnapshotsOfAWholeClusterFromAPowerCut(boolean goesBack, int secondsUntilItSends) {
        var snapshots =
                world.machines().stream().map(machine -> machine.disk().copy()).toList();
        world.runFor(Duration.ofSeconds(3));
        long mark = mark();
        world.machines().forEach(Machine::losePower);
        for (int i = 0; goesBack && i < snapshots.size(); i++)
            world.machines().get(i).disk().restore(snapshots.get(i));
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(5));
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(secondsUntilItSends));
        echo(mark);

        assertThat(warningsAfterAStart().contains("ingest-history-lost")).isEqualTo(goesBack);
        for (NodeId member : ids)
            assertThat(export(member, mark - 1))
                    .isInstanceOf(goesBack ? ExportOutcome.NotYet.class : ExportOutcome.Pages.class);
    }

    @Test
    void aThirdMemberThatWasOnlyCutOffStopsToo() {
        Predicate<Machine> third = members.getLast()::equals;
        Runnable rejoin = world.network().cut(third, third.negate());
        world.runFor(Duration.ofSeconds(1));
        var snapshots = members.stream().map(member -> member.disk().copy()).toList();
        world.runFor(Duration.ofSeconds(3));
        long mark = mark();
        cutOff();
        for (int i = 0; i < 2; i++) {
            members.get(i).losePower();
            members.get(i).disk().restore(snapshots.get(i));
        }
        rejoin.run();
        warningsAfterAStart();
        assertThat(export(ids.getLast(), mark - 1)).isInstanceOf(ExportOutcome.NotYet.class);
        echo(mark);
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
        assertThat(cluster.running(ids.getLast()).member().ingest().ready()).isFalse();
    }

    /** No window is sealed after the snapshots, so no mark tells. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 20", "false, 0", "false, 20"})
    void aStubTellsSnapshotsOfTheLastMomentFromAPowerCut(boolean goesBack, int secondsUntilItSends) {
        world.runFor(Duration.ofMillis(1500 - world.millis() % 1000));
        var snapshots = members.stream().map(member -> member.disk().copy()).toList();
        long mark = mark();
        Mark stub = save();
        assertThat(mark()).isEqualTo(mark);
        members.forEach(Machine::losePower);
        for (int i = 0; goesBack && i < 3; i++) members.get(i).disk().restore(snapshots.get(i));
        world.runFor(Duration.ofSeconds(5));
        members.forEach(Machine::start);
        world.runFor(Duration.ofSeconds(secondsUntilItSends));
        echo(mark);
        echo(stub);

        assertIsLost(stub, goesBack);
    }

    @Test
    void noExportIsQuickerThanASenderThatTriesEverySecond() {
        var snapshots = members.stream().map(member -> member.disk().copy()).toList();
        Mark stub = save();
        members.forEach(Machine::losePower);
        for (int i = 0; i < 3; i++) members.get(i).disk().restore(snapshots.get(i));
        world.runFor(Duration.ofSeconds(5));
        members.forEach(Machine::start);
        assertThat(world.runUntil(
                        () -> cluster.running(ids.getFirst()).member().ingest().ready(), Duration.ofSeconds(20)))
                .isTrue();
        world.after(Duration.ofSeconds(1), () -> echo(stub));

        assertThat(export(ids.getFirst(), stub.stub().window())).isInstanceOf(ExportOutcome.NotYet.class);
    }

    /** To its nodes, that is a standstill in which a batch was saved elsewhere. Their clocks may or may not go back too. */
    @ParameterizedTest
    @CsvSource({"true, 5", "true, 0", "false, 5", "false, 0"})
    void andMachinesThatGoBackWithTheirMemoryFromAPause(boolean goesBack, int secondsThatTheirClocksSee) {
        Mark saved = save();
        echo(saved);
        world.runFor(Duration.ofSeconds(10));
        Mark later = save();
        var unknown = new Stub(later.stub().shard(), later.stub().window() + 2, new Digest(1, 2));
        Mark stub = new Mark(later.cluster(), later.givenIn() + 2, 0, goesBack ? unknown : later.stub());
        members.forEach(Machine::pause);
        world.runFor(Duration.ofSeconds(secondsThatTheirClocksSee));
        members.forEach(Machine::resume);
        echo(stub);

        assertIsLost(stub, goesBack);
    }

    private void assertIsLost(Mark stub, boolean isLost) {
        world.runFor(Duration.ofSeconds(10));
        assertThat(warningsAfterAStart().contains("ingest-history-lost")).isEqualTo(isLost);
        for (NodeId member : ids)
            assertThat(export(member, stub.stub().window()))
                    .isInstanceOf(isLost ? ExportOutcome.NotYet.class : ExportOutcome.Pages.class);
    }

    private Mark save() {
        var rows = new Rows(cluster.catalog().findStream("measurements").schema());
        var batch = Batch.of("witness", world.millis(), world.millis() + 10, true, rows);
        var replies = new ArrayList<SaveOutcome>();
        members.getFirst()
                .run(() -> cluster.running(ids.getFirst())
                        .member()
                        .ingest()
                        .save("s2", "measurements", batch, Declaration.NONE, replies::add));
        assertThat(world.runUntil(() -> !replies.isEmpty(), Duration.ofMillis(300)))
                .isTrue();
        return new Mark(clusterId(), Windows.of(world.millis()), 0, ((SaveOutcome.Saved) replies.getFirst()).stub());
    }

    private long clusterId() {
        return cluster.running(ids.getFirst()).member().ingest().cluster();
    }

    private void echo(Mark mark) {
        members.getFirst()
                .run(() -> cluster.running(ids.getFirst()).member().ingest().echoed(mark, _ -> {}));
    }

    private long mark() {
        long mark = cluster.running(ids.getFirst()).member().ingest().markOf("s2");
        assertThat(mark).isGreaterThan(Windows.of(world.millis()) - 3);
        return mark;
    }

    /** Its stub says nothing. */
    private void echo(long mark) {
        echo(new Mark(clusterId(), 0, mark, new Stub("s2", 0, new Digest(0, 0))));
        world.runFor(Duration.ofSeconds(1));
    }

    /** The second cut has the placer mark windows that the site has sealed since its start. */
    @Test
    void aSiteThatStartsOnItsOwnDisksWhileItIsCutOffReportsNoLoss() {
        showWindowsAndLosePower();
        for (int cuts = 0; cuts < 2; cuts++) {
            cutOff();
            warningsAfterAStart();
            heal.run();
            assertThat(warningsAfterAStart()).doesNotContain("ingest-history-lost");
        }
        keysAfter(5);
    }

    @Test
    void noOrderSealsThoseWindowsAgain() {
        members.getLast().kill();
        showWindowsAndLosePower();
        members.subList(0, 2).forEach(member -> member.disk().wipe());
        warningsAfterAStart();
        Requests.ok(cluster, new NodeId("s0-1"), "POST nodes/" + ids.getFirst() + "/stop-waiting?force=true", "");
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
    }

    @Test
    void aPowerCutWithOneLostDiskIsNoLoss() {
        members.getLast().kill();
        showWindowsAndLosePower();
        members.getFirst().disk().wipe();
        long shown = console.nextWindow();
        assertThat(warningsAfterAStart()).doesNotContain("ingest-history-lost");
        assertThat(console.nextWindow()).isGreaterThan(shown + 10);
    }

    /** Returns a window that is lost. */
    private long startOnSnapshotsWhileCutOff(int volumes) {
        if (volumes == 2) members.getLast().kill();
        var snapshots = members.stream().map(member -> member.disk().copy()).toList();
        long lost = Windows.of(world.millis()) + 1;
        showWindowsAndLosePower();
        for (int i = 0; i < volumes; i++) members.get(i).disk().restore(snapshots.get(i));
        cutOff();
        assertThat(warningsAfterAStart()).doesNotContain("ingest-history-lost", "ingest-merging");
        long reached = console.nextWindow() + 2;
        SealedLog log = cluster.running(ids.getFirst()).member().ingest().sealedLog("s2");
        assertThat(world.runUntil(() -> log.sealedBefore() > reached, Duration.ofSeconds(30)))
                .isTrue();
        return lost;
    }

    private void cutOff() {
        Predicate<Machine> inside = machine -> machine.name().startsWith("s2-");
        heal = world.network().cut(inside, inside.negate());
    }

    private ExportOutcome export(NodeId member, long window) {
        var replies = new ArrayList<ExportOutcome>();
        cluster.machine(member)
                .run(() -> cluster.running(member)
                        .member()
                        .ingest()
                        .export("s2", "measurements", window, window, false, replies::add));
        world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(9));
        return replies.getFirst();
    }

    private void showWindowsAndLosePower() {
        long first = console.nextWindow();
        assertThat(world.runUntil(() -> console.nextWindow() > first + 3, Duration.ofSeconds(9)))
                .isTrue();
        members.forEach(Machine::losePower);
        world.runFor(Duration.ofSeconds(10));
    }

    private List<String> warningsAfterAStart() {
        members.stream().filter(member -> !member.isUp()).forEach(Machine::start);
        world.runFor(Duration.ofSeconds(12));
        return cluster.running(ids.getFirst()).member().ingest().warnings().stream()
                .map(Warning::code)
                .toList();
    }
}
