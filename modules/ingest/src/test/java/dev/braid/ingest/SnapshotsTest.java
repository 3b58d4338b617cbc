package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trio goes back by a moment, with no window sealed meanwhile. Node 3 is outside it. */
class SnapshotsTest {
    private static final String LOST = "ingest-history-lost";
    private static final byte[] ONE_OFF = "{\"source\":\"me\",\"rows\":[{}]}".getBytes(StandardCharsets.UTF_8);
    private static final int OUTSIDER = 3;

    private final TestSite site = atTheSnapshot();

    @ParameterizedTest
    @CsvSource({
        "timed, 1, true",
        "timed, 1, false",
        "timed, 3, true",
        "timed, 3, false",
        "late, 1, true",
        "late, 1, false",
        "one-off, 1, true",
        "one-off, 1, false",
        "keyed, 1, true",
        "keyed, 1, false"
    })
    void aSenderShowsTheLossOfAnyBatchToAnyNode(String kind, int node, boolean goesBack) {
        List<Map<String, byte[]>> snapshots = snapshots();
        site.isolate(OUTSIDER);
        Mark mark = save(site, kind);
        restart(goesBack ? snapshots : null);
        site.heal();
        show(node, mark);
        assertLost(goesBack);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeOutsideTheTrioShowsItIfNoSenderDoes(boolean goesBack) {
        List<Map<String, byte[]>> snapshots = snapshots();
        save(site, "timed");
        site.runToPhase(600);
        restart(goesBack ? snapshots : null);
        assertLost(goesBack);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evenIfItLosesPowerWithTheTrio(boolean goesBack) {
        List<Map<String, byte[]>> snapshots = snapshots();
        save(site, "one-off");
        site.runToPhase(700).machine(OUTSIDER).losePower();
        restart(goesBack ? snapshots : null);
        site.machine(OUTSIDER).start();
        assertLost(goesBack);
    }

    @Test
    void aMarkIsNotAccountedForByAMemberThatThenCrashes() {
        List<Map<String, byte[]>> snapshots = snapshots();
        Mark mark = save(site, "timed");
        restart(snapshots);
        assertThat(show(1, mark)).isFalse();
        site.machine(1).losePower();
        site.machine(1).start();
        assertLost(false);
        assertThat(show(2, mark)).isFalse();
        assertLost(true);
        assertThat(show(2, mark)).isFalse();
        site.acceptLoss(0);
        assertThat(site.run(3000).warnings(0)).doesNotContain(LOST);
        assertThat(show(2, mark)).isTrue();
    }

    /** A second world with the same seed has the memory that the first had then. Its clocks don't even show a standstill. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 60", "false, 0", "false, 60"})
    void machinesThatGoBackWithTheirMemoryMeetAMarkOfTheTimeThatTheyForgot(boolean bySender, int secondsLater) {
        Mark mark = save(atTheSnapshot(), "timed");
        site.isolate(OUTSIDER);
        if (!bySender) leaveWithTheOutsider(mark);
        site.run(secondsLater * 1000L).heal();
        if (bySender) show(1, mark);
        assertLost(true);
    }

    @Test
    void aBatchThatTheOperatorHasGivenUpWithTwoDisksStopsNothingAgain() {
        site.machine(2).kill();
        Mark mark = save(site, "timed");
        site.runToPhase(600);
        for (int node = 0; node < 2; node++) {
            site.machine(node).kill();
            site.machine(node).disk().wipe();
        }
        site.run(2000).world.machines().stream().filter(each -> !each.isUp()).forEach(Machine::start);
        site.goOnFromOneDisk(0);
        assertLost(false);
        assertThat(show(2, mark)).isTrue();
    }

    /** The third member has missed a one-off, and has the batch of the sender's last receipt. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aMarkSpeaksForTheEarlierReceiptsToo(int oldDisks) {
        long now = site.world.millis(), window = site.window();
        Batch known = TestSite.batch("a", now - 50, now, true, 1);
        site.isolate(OUTSIDER);
        site.save(0, known);
        site.run(50).machine(2).losePower();
        List<Map<String, byte[]>> snapshots = snapshots();
        assertThat(show(1, save(site, "one-off"))).isTrue();
        var mark = new Mark(0, window, 0, ((SaveOutcome.Saved) site.save(1, known)).stub());
        for (int node : new int[] {0, 1, OUTSIDER}) site.machine(node).losePower();
        for (int node = 0; node < oldDisks; node++) site.machine(node).disk().restore(snapshots.get(node));
        site.run(2000).world.machines().forEach(Machine::start);
        site.run(2000);
        show(2, mark);
        assertLost(oldDisks == 2);
        if (oldDisks == 2) {
            assertThat(site.tryExport(2, window, window)).isEmpty();
            assertThat(site.stopWaiting(1)).containsExactly(site.ids.get(1));
            assertLost(false);
        }
        assertThat(site.export(2, window, window)).hasSize(oldDisks == 2 ? 1 : 2);
        assertThat(show(2, mark)).isTrue();
    }

    @Test
    void aThirdMemberThatStaysUpIsAWitness() {
        site.isolate(OUTSIDER);
        List<Map<String, byte[]>> snapshots = snapshots();
        long now = site.world.millis();
        for (int batch = 0; batch < 4; batch++)
            site.save(batch % 2, TestSite.batch("a" + batch, now - 50, now, true, 1));
        site.run(100);
        for (int node = 0; node < 2; node++) site.machine(node).losePower();
        for (int node = 0; node < 2; node++) {
            site.machine(node).disk().restore(snapshots.get(node));
            site.machine(node).start();
        }
        assertLost(true);
    }

    @Test
    void disksThatGoBackOneAtATimeLoseNothingThoughAMarkShowsThemAllOld() {
        List<Map<String, byte[]>> snapshots = snapshots();
        Mark mark = save(site, "one-off");
        for (int node = 0; node < 3; node++) {
            // Each starts together with another, whose disk is sound.
            site.run(5000).machine((node + 1) % 3).losePower();
            site.machine(node).losePower();
            site.machine(node).disk().restore(snapshots.get(node));
            site.world.machines().stream().filter(each -> !each.isUp()).forEach(Machine::start);
        }
        site.run(5000);
        for (int node = 0; node < 3; node++) assertThat(show(node, mark)).isTrue();
        assertLost(false);
    }

    /** To all others, the write that member 1 loses was never made, as when the power fails during its sync. */
    @Test
    void aSnapshotWithAWriteThatNobodyHeardOfShowsNoSecondOldDisk() {
        List<Map<String, byte[]>> early = snapshots();
        Mark mark = save(site, "one-off");
        site.run(50).isolate(1);
        List<Map<String, byte[]>> synced = snapshots();
        long now = site.world.millis();
        site.send(1, TestSite.STREAM, TestSite.batch("b", now - 50, now, true, 1), _ -> {});
        Map<String, byte[]> withTheWrite = site.run(50).machine(1).disk().copy();
        for (int node = 0; node < 2; node++) site.machine(node).losePower();
        site.machine(0).disk().restore(early.get(0));
        site.machine(1).disk().restore(synced.get(1));
        site.heal();
        for (int node = 0; node < 2; node++) site.machine(node).start();
        assertLost(false);

        site.machine(1).losePower();
        site.machine(1).disk().restore(withTheWrite);
        site.isolate(1);
        site.machine(1).start();
        site.run(100);
        show(1, mark);
        site.heal();
        assertLost(false);
    }

    private static TestSite atTheSnapshot() {
        var site = new TestSite(1, 4).unsharded().start();
        site.follows = false;
        return site.run(15_000).runToPhase(100);
    }

    private static Mark save(TestSite site, String kind) {
        long now = site.world.millis();
        Batch batch = switch (kind) {
            case "timed" -> TestSite.batch("a", now - 50, now, true, 1);
            case "late" -> TestSite.batch("a", now - 9000, now - 8000, true, 1);
            default ->
                new BatchParser(TestSite.SCHEMA)
                        .request(ONE_OFF, kind.equals("keyed") ? "key" : null, new Digest(1, 1))
                        .batch();
        };
        return new Mark(0, site.window(), 0, ((SaveOutcome.Saved) site.save(0, batch)).stub());
    }

    private List<Map<String, byte[]>> snapshots() {
        return IntStream.range(0, 3)
                .<Map<String, byte[]>>mapToObj(node -> site.machine(node).disk().copy())
                .toList();
    }

    private void restart(List<Map<String, byte[]>> snapshots) {
        for (int node = 0; node < 3; node++) {
            site.machine(node).losePower();
            if (snapshots != null) site.machine(node).disk().restore(snapshots.get(node));
        }
        site.run(2000);
        for (int node = 0; node < 3; node++) site.machine(node).start();
        site.run(2000);
    }

    private void leaveWithTheOutsider(Mark mark) {
        byte[] request = mark.write(new WireWriter().bool(false).bool(true)).toBytes();
        site.ingest(OUTSIDER).witnesses.serve(site.ids.getFirst(), TestSite.SITE, new WireReader(request), _ -> {});
    }

    private boolean show(int node, Mark mark) {
        return site.<Boolean>await(
                reply -> site.machine(node).run(() -> site.ingest(node).echoed(mark, reply)));
    }

    private void assertLost(boolean isLost) {
        site.run(13_000);
        for (int node = 0; node < 3; node++)
            assertThat(site.warnings(node).contains(LOST))
                    .as("lost at %d", node)
                    .isEqualTo(isLost);
    }
}
