package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeTest {
    private static final int HISTORY = 30;

    private final Rig rig = new Rig(2).start(HISTORY);
    private final Query first = rig.queries.getFirst();

    @Test
    void aReplicaMovesWithoutASlowWindow() {
        rig.run(40);
        Partition partition = slice(0, 1);
        rig.place(partition, "a2-3", false);
        rig.publish();
        awaitCaughtUp("a2-3", partition);
        rig.run(1.5);
        SortedMap<Long, Digest> digests = rig.report("a2-3", partition).digests();
        assertThat(rig.report("a1-1", partition).digests()).containsAllEntriesOf(digests.tailMap(digests.lastKey()));
        rig.replicas.removeIf(replica -> replica.partition().equals(partition));
        rig.place(partition, "a2-3", true);
        rig.place(partition, "a1-1", true);
        rig.publish();
        rig.run(10);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(250);
        assertThat(rig.world.machine("a2-1").disk().usedBytes()).isZero();
    }

    @Test
    void aRunningStageIsSlicedAnew() {
        rig.run(40);
        for (int slices : new int[] {3, 2, 1}) {
            for (int i = 0; i < slices; i++) rig.place(slice(i, slices), "a2-" + (i + 1), false);
            rig.publish();
            for (int i = 0; i < slices; i++) awaitCaughtUp("a2-" + (i + 1), slice(i, slices));
            rig.replicas.removeIf(replica -> replica.partition().zone().equals("a"));
            for (int i = 0; i < slices; i++) rig.place(slice(i, slices), "a2-" + (i + 1), true);
            rig.publish();
            rig.run(5.3);
        }
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS);
        assertThat(rig.knobs.get("a2-1").restores).isEqualTo(3);
        assertThat(rig.knobs.get("a2-2").restores).isEqualTo(2);
    }

    @Test
    void oneKeyRangeIsSplitAndMergedWhileTheOthersGoOn() {
        rig.run(40);
        replaceSlices(slice(0, 2), slice(1, 2));
        long restores = rig.knobs.get("a2-1").restores;
        replaceSlices(slice(2, 4), slice(3, 4));
        replaceSlices(slice(1, 2));
        rig.assertCurrent();
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS);
        assertThat(rig.knobs.get("a2-1").restores).isEqualTo(restores);
    }

    /** The first half of the keys is on a node of its own. */
    private void replaceSlices(Partition... joiners) {
        Function<Partition, String> node = joiner -> "a2-" + (joiner.slice() == 0 ? 1 : 2 + joiner.slice() % 2);
        for (Partition joiner : joiners) rig.place(joiner, node.apply(joiner), false);
        rig.publish();
        for (Partition joiner : joiners) awaitCaughtUp(node.apply(joiner), joiner);
        for (Partition joiner : joiners) {
            rig.replicas.removeIf(
                    old -> old.partition().zone().equals("a") && old.partition().overlaps(joiner));
            rig.place(joiner, node.apply(joiner), true);
        }
        rig.publish();
        rig.run(5.3);
    }

    @Test
    void aNewQueryMayStartInThePast() {
        rig.run(500);
        rig.create("past", ToyQuery.plan(HISTORY, 1), Rig.FIRST);
        rig.run(5);
        for (Console console : rig.consoles) assertThat(console.next).isGreaterThan(Rig.FIRST);
        rig.run(20);
        rig.assertCurrent();
        rig.consoles.removeIf(console -> console.query.equals("past"));
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(300);
    }

    @Test
    void aReplacementJoinsWithoutAGapOrASlowWindow() {
        rig.run(20);
        long end = rig.end(first, rig.now() + 3, _ -> true);
        rig.add(Query.of(2, "q", "", ToyQuery.plan(5, 1), end, rig.topology));
        rig.run(10);
        rig.replicas.removeIf(replica -> replica.partition().query() == 1);
        rig.publish();
        rig.wipe("b1-2");
        rig.run(1);
        rig.world.machine("b1-2").start();
        Console console = rig.read("b1-2", Rig.FIRST);
        rig.run(5);
        assertThat(console.next).isGreaterThanOrEqualTo(rig.now() - 1);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(1000);
    }

    @Test
    void aConsoleNodeThatMissesTheNewsGetsNothingPastTheEnd() {
        rig.run(20);
        rig.deaf.addAll(List.of("c1-1", "c1-2", "c1-3"));
        long end = rig.end(first, rig.now() + 2, node -> !rig.deaf.contains(node));
        rig.add(Query.of(2, "q", "", ToyQuery.plan(5, 1), end, rig.topology));
        rig.run(20);
        assertThat(rig.standing("c1-1", first).nextWindow()).isEqualTo(end);
        rig.deaf.clear();
        rig.publish();
        rig.run(4);
        rig.assertCurrent();
    }

    @Test
    void aStalledConsoleNodeRemembersItsWindowsThroughAPowerLoss() {
        rig.run(27.5);
        rig.isolate("c2");
        rig.run(1.5);
        rig.world.machines().forEach(Machine::losePower);
        rig.world.machines().forEach(Machine::start);
        long cut = rig.end(first, Rig.FIRST, _ -> true);
        for (Console console : rig.consoles) assertThat(console.next).isEqualTo(cut);
    }

    @Test
    void consolesAtASiteThatIsNotHeardGetNoWindowThatTheRestLack() {
        rig.run(20.5);
        rig.world.network().cutOneWay(Rig.in("c1"), Rig.in("c1").negate());
        rig.run(10);
        assertThat(rig.consoles.stream().map(console -> console.next).distinct())
                .hasSize(1);
    }

    @Test
    void aReplicaThatHasLeftANodeStillSaysHowFarItCame() {
        rig.run(20.5);
        long reached = rig.report("a2-1", slice(0, 1)).nextWindow();
        rig.replicas.removeIf(replica -> replica.node().name().equals("a2-1"));
        rig.publish();
        rig.run(3);
        assertThat(rig.report("a2-1", slice(0, 1)).nextWindow()).isEqualTo(reached);
    }

    /** A query that reads all its input late would otherwise give the window at its end to a site that missed the news. */
    @Test
    void inputThatIsReadAWindowLateStopsAWindowBeforeTheEnd() {
        rig.run(20.5);
        long end = rig.end(first, rig.now() + 3, _ -> true);
        rig.publish();
        rig.run(8);
        var served = new ArrayList<Long>();
        var routes = new Partition(1, 1, "a2", 0, 1);
        rig.world.machine("b1-3").run(() -> rig.subscribe("b1-3", routes, end - 2, served::add));
        rig.run(3);
        assertThat(served).containsExactly(end - 2);
        for (Console console : rig.consoles) assertThat(console.next).isEqualTo(end);
    }

    @Test
    void aDroppedQueryEndsAtOneWindowEverywhere() {
        rig.run(20);
        long end = rig.end(first, Rig.FIRST, _ -> true);
        rig.publish();
        rig.run(5);
        for (Console console : rig.consoles) {
            assertThat(console.next).isEqualTo(end);
            assertThat(console.feed().endedBecause()).contains("dropped");
        }
    }

    @Test
    void suspendingAnIsolatedSiteGetsResultsGoingAndResumingBringsItBack() {
        rig.run(50.1);
        Runnable heal = rig.isolate("c1");
        rig.deaf.addAll(List.of("c1-1", "c1-2", "c1-3"));
        rig.run(100);
        long cut = rig.end(first, Rig.FIRST, node -> !rig.deaf.contains(node));
        Query suspended = rig.without(first, cut, "c1");
        rig.add(suspended);
        rig.run(10);
        for (Console console : rig.consoles)
            if (!rig.deaf.contains(console.node)) assertThat(console.next).isGreaterThanOrEqualTo(rig.now() - 1);
        heal.run();
        rig.run(10);
        rig.deaf.clear();
        rig.publish();
        rig.run(10);
        long calm = rig.now();
        long resumed = rig.end(suspended, rig.now() + 3 + Horizons.lookBack(first.plan()), _ -> true);
        rig.add(rig.without(first, resumed));
        rig.run(45);
        assertThat(rig.now()).isGreaterThan(resumed + 5);
        assertThat(rig.worstDelayFrom(calm)).isLessThan(250);
    }

    @Test
    void aQueryPastItsLimitStopsAloneAndSaysWhy() {
        rig.create("greedy", ToyQuery.plan(HISTORY, 1), Rig.FIRST + 3);
        rig.run(10);
        rig.knobs.values().forEach(knobs -> knobs.limitedSalt = 1);
        rig.run(10);
        assertThat(rig.on("a1-1").replicas().reports())
                .filteredOn(report -> report.failure() != null)
                .extracting(report ->
                        report.partition().query() + " " + report.failure().reason())
                .containsExactly("2 too many groups");
        assertThat(rig.on("a1-1").replicas().warnings())
                .extracting(Warning::code)
                .containsExactly("query-stopped");
        rig.consoles.removeIf(console -> console.query.equals("greedy"));
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(250);
    }

    @Test
    void whenANodeRunsShortOfHeapItsLargestQueryPausesAndNotTheOneThatGrew() {
        rig.create("greedy", ToyQuery.plan(HISTORY, 1), Rig.FIRST + 3);
        rig.knobs.get("a1-1").heapBytesBySalt[1] = 160 << 20;
        rig.run(10);
        assertThat(rig.on("a1-1").replicas().warnings())
                .extracting(Warning::code)
                .containsExactly("stage-near-limit");
        rig.knobs.get("a1-1").heapBytesBySalt[0] = 40 << 20;
        rig.run(10);
        assertThat(rig.on("a1-1").replicas().reports())
                .filteredOn(report -> report.failure() != null)
                .extracting(report ->
                        report.partition().query() + " " + report.failure().reason())
                .containsOnly("2 one of its stages needs over 160 MiB, and the node has 192 MiB for all its queries");
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(250);
    }

    @Test
    void aPausedQueryGoesOnWithNoGapOnceThereIsRoom() {
        rig.create("greedy", ToyQuery.plan(HISTORY, 1), Rig.FIRST + 3);
        rig.run(10);
        rig.knobs.values().forEach(knobs -> Arrays.fill(knobs.heapBytesBySalt, 100 << 20));
        rig.run(30);
        assertThat(rig.on("a1-1").replicas().warnings())
                .extracting(Warning::code)
                .containsExactly("query-paused");
        assertThat(rig.on("a1-1").results().feed("greedy").nextWindow()).isLessThan(rig.now() - 25);
        assertThat(rig.on("a1-1").results().feed("q").nextWindow()).isGreaterThan(rig.now() - 2);
        rig.knobs.values().forEach(knobs -> knobs.heapBytesBySalt[0] = 1 << 20);
        rig.run(20);
        rig.assertCurrent();
        assertThat(rig.on("a1-1").replicas().warnings()).isEmpty();
    }

    @Test
    void twinsThatDisagreeStopTheirQueryAndNoOther() {
        rig.create("broken", ToyQuery.plan(HISTORY, 1), Rig.FIRST + 3);
        rig.consoles.removeIf(console -> console.query.equals("broken"));
        rig.run(10);
        rig.knobs.get("a2-1").brokenSalt = 1;
        rig.run(10);
        assertThat(rig.on("b1-2").replicas().reports())
                .filteredOn(report -> report.failure() != null)
                .singleElement()
                .satisfies(report -> assertThat(report.failure().reason()).contains("a2-1", "different frames"));
        assertThat(rig.on("b1-1").results().feed("broken").nextWindow()).isLessThan(rig.now() - 7);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(250);
    }

    /** As 0.4 left a query that stopped while a console node was down. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void windowsThatAStoppedVersionNeverGaveAreRefusedAndTakeNoEarlierOnesAlong(boolean aNodeIsDown) {
        rig.consoles.clear();
        rig.run(10);
        Query stopped = rig.queries.getFirst();
        long failed = rig.end(stopped, rig.now() + 2, _ -> true);
        rig.queries.set(0, stopped.endingAt(failed, null));
        rig.publish();
        rig.run(15);
        if (aNodeIsDown) rig.world.machine("b1-1").kill();
        rig.queries.set(0, stopped.endingAt(failed + 10, "it failed"));
        rig.replicas.clear();
        rig.add(rig.without(stopped, failed + 10));
        rig.run(5);

        ResultSeries feed = rig.on("a1-1").results().feed("q");
        var told = new ArrayList<String>();
        for (long window : List.of(failed - 1, failed))
            rig.world
                    .machine("a1-1")
                    .run(() -> feed.read(window, _ -> told.add("rows of " + window), () -> told.add("gone " + window)));
        rig.run(10);
        assertThat(told).containsExactlyInAnyOrder("rows of " + (failed - 1), "gone " + failed);
        assertThat(feed.oldestKeptFor(failed - 1)).isEqualTo(Rig.FIRST);
        assertThat(feed.oldestKeptFor(failed)).isEqualTo(failed + 10);
    }

    @Test
    void aWindowWithTwoDigestsIsNotReplayed() {
        rig.consoles.clear();
        rig.run(10);
        long disputed = rig.now() - 4;
        String reason = StopReasons.dispute("a1-1", "a2-1", disputed, "stage 2");
        rig.queries.set(0, rig.queries.getFirst().endingAt(rig.now() + 1, reason));
        rig.publish();
        rig.run(3);
        rig.world.machine("b1-1").kill();
        rig.world.machine("b1-1").start();
        rig.run(3);
        for (String node : List.of("a1-1", "b1-1")) {
            Console replay = rig.read(node, Rig.FIRST);
            rig.run(2);
            assertThat(replay.next).isEqualTo(disputed);
            assertThat(replay.feed().endedBecause()).isEqualTo(reason);
        }
    }

    private static Partition slice(int slice, int slices) {
        return new Partition(1, ToyQuery.REGION_STAGE, "a", slice, slices);
    }

    private void awaitCaughtUp(String node, Partition partition) {
        BooleanSupplier caughtUp = () -> rig.report(node, partition) != null
                && rig.report(node, partition).caughtUp();
        assertThat(rig.world.runUntil(caughtUp, Duration.ofSeconds(8))).isTrue();
    }
}
