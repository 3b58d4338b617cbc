package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final int HISTORY = 60;
    private static final Partition REGION_A = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1);

    /** Routes cross an ocean a window early, so only the region's frame does on the way. */
    private static final long HEALTHY_MILLIS = 20 + 10 + Rig.OCEAN_MILLIS + 20;

    private final Rig rig = new Rig(1);

    @Test
    void aHealthyWindowWaitsOnlyForTheNetwork() {
        rig.start(HISTORY).run(30);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(HEALTHY_MILLIS);
    }

    @Test
    void onlyTwoMembersOfATrioComputeAWindow() {
        rig.start(HISTORY).run(10);
        for (int i = 1; i <= 3; i++) assertThat(siteRuns("a1-" + i)).isPositive();
        long before = siteRuns("a1");
        rig.run(20);
        assertThat(siteRuns("a1") - before).isEqualTo(2 * 20);
    }

    @Test
    void aRestartedReplicaTakesASmallSnapshot() {
        restartAndLeanOn("a1-1");
        assertThat(rig.knobs.get("a1-1").restores).isEqualTo(1);
    }

    @Test
    void aRestartedReplicaReplaysRatherThanTakeAHugeSnapshot() {
        rig.knobs.values().forEach(knobs -> knobs.stateBytes = 50 << 20);
        restartAndLeanOn("a1-1");
        assertThat(rig.knobs.get("a1-1").restores).isZero();
    }

    @Test
    void aTwinGivesALargeSnapshotIfTheReplayIsHeavierAndItsOwnWindowsStayOnTime() {
        rig.start(HISTORY).run(70);
        rig.knobs.values().forEach(knobs -> {
            knobs.stateBytes = 40 << 20;
            knobs.frameBytes = 60_000;
        });
        rig.run(10);
        rig.place(REGION_A, "a2-3", false);
        rig.publish();
        assertThat(rig.world.runUntil(() -> rig.knobs.get("a2-3").restores > 0, Duration.ofSeconds(10)))
                .isTrue();
        assertThat(rig.knobs.get("a2-3").freshStarts).isZero();
        assertThat(rig.worstDelayFrom(Rig.FIRST + 70)).isLessThan(HEALTHY_MILLIS);
    }

    @Test
    void newSlicesWaitForTheStateOfAStageThatLacksInputAndReplayNothing() {
        rig.start(HISTORY).run(70);
        Runnable heal = rig.isolate("b2");
        rig.run(5);
        for (int slice = 0; slice < 2; slice++)
            rig.place(new Partition(1, ToyQuery.REGION_STAGE, "b", slice, 2), "a2-3", false);
        rig.publish();
        rig.run(8);
        heal.run();
        rig.run(15);
        assertThat(rig.knobs.get("a2-3").restores).isEqualTo(2);
        assertThat(rig.knobs.get("a2-3").freshStarts).isZero();
    }

    @Test
    void aReplayThatBeganWhileTheTwinLackedInputGivesWayToItsSnapshot() {
        rig.knobs.values().forEach(knobs -> knobs.frameBytes = 20_000);
        rig.start(HISTORY).run(70);
        Runnable heal = rig.isolate("b2");
        rig.run(5);
        rig.place(new Partition(1, ToyQuery.REGION_STAGE, "b", 0, 1), "a2-3", false);
        rig.publish();
        rig.run(8);
        assertThat(rig.knobs.get("a2-3").freshStarts).isEqualTo(1);
        heal.run();
        rig.run(15);
        assertThat(rig.knobs.get("a2-3").restores).isEqualTo(1);
    }

    @Test
    void aReplicaThatRestartsWhileItsTwinLacksInputWaitsForItAndReplaysNothing() {
        rig.knobs.values().forEach(knobs -> knobs.frameBytes = 20_000);
        rig.start(HISTORY).run(70);
        rig.sealsHeldAt = Rig.FIRST + 71;
        rig.consoles.removeIf(console -> console.node.equals("b1-1"));
        rig.wipe("b1-1");
        rig.run(8);
        long startsBefore = rig.knobs.get("b1-1").freshStarts;
        rig.world.machine("b1-1").start();
        rig.run(8);
        rig.sealsHeldAt = Long.MAX_VALUE;
        rig.run(15);
        assertThat(rig.knobs.get("b1-1").restores).isEqualTo(1);
        assertThat(rig.knobs.get("b1-1").freshStarts).isEqualTo(startsBefore);
    }

    @Test
    void aReplacementHasADigestToCompareWhileItsTwinLacksInput() {
        rig.start(HISTORY).run(70);
        rig.sealsHeldAt = rig.now();
        rig.run(5);
        rig.place(REGION_A, "a2-3", false);
        rig.publish();
        rig.run(6);
        Replicas.Report joiner = rig.report("a2-3", REGION_A);
        assertThat(joiner.caughtUp()).isTrue();
        assertThat(joiner.digests()).isNotEmpty();
        assertThat(rig.report("a1-1", REGION_A).digests()).containsAllEntriesOf(joiner.digests());
    }

    @Test
    void newSlicesThatAreLevelWithTheOldOneHaveCaughtUpHoweverLateTheirInputIs() {
        rig.start(HISTORY).run(70);
        rig.sealsLateByWindows = 2;
        rig.run(5);
        var slice = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 2);
        rig.place(slice, "a2-3", false);
        rig.publish();
        rig.run(6);
        for (int report = 0; report < 10; report++) {
            rig.run(0.33);
            assertThat(rig.report("a2-3", slice).caughtUp()).isTrue();
        }
    }

    @Test
    void aNewReplicaOnAFullNodeReplaysNothingWhileItsTwinsAreLate() {
        rig.knobs.values().forEach(knobs -> knobs.frameBytes = 20_000);
        rig.start(HISTORY).run(70);
        rig.sealsHeldAt = Rig.FIRST + 71;
        rig.run(8);
        rig.world.machine("a2-3").load = 1;
        rig.place(REGION_A, "a2-3", false);
        rig.publish();
        rig.run(8);
        rig.sealsHeldAt = Long.MAX_VALUE;
        rig.run(15);
        assertThat(rig.knobs.get("a2-3").restores).isEqualTo(1);
        assertThat(rig.knobs.get("a2-3").freshStarts).isZero();
    }

    @Test
    void aSnapshotOfManyPiecesArrivesWhole() {
        rig.knobs.values().forEach(knobs -> {
            knobs.stateBytes = 700_000;
            knobs.frameBytes = 10_000;
        });
        restartAndLeanOn("a1-1");
        assertThat(rig.knobs.get("a1-1").restores).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_700_000, 50 << 20})
    void aReplacementAcrossAJitteryOceanCatchesUpBySnapshotOrReplay(int stateBytes) {
        rig.knobs.values().forEach(knobs -> {
            knobs.stateBytes = stateBytes;
            knobs.frameBytes = 20_000;
        });
        rig.world.network().change(Rig.in("a"), Rig.in("b2-2"), path -> path.jitterNanos = 30_000_000);
        rig.start(59).run(62);
        rig.place(REGION_A, "b2-2", false);
        rig.publish();
        rig.run(12);
        assertThat(rig.report("b2-2", REGION_A).caughtUp()).isTrue();
        ToyQuery.Knobs replacement = rig.knobs.get("b2-2");
        assertThat(replacement.restores).isEqualTo(stateBytes < 50 << 20 ? 1 : 0);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 60)).isLessThan(HEALTHY_MILLIS);
    }

    @Test
    void aReplicaFiveMinutesBehindJumpsToTheFront() {
        rig.start(HISTORY).run(10);
        rig.world.machine("a2-1").pause();
        rig.run(300);
        long before = siteRuns("");
        rig.world.machine("a2-1").resume();
        rig.run(4);
        assertThat(rig.report("a2-1", REGION_A).nextWindow()).isGreaterThanOrEqualTo(rig.now() - 1);
        assertThat(siteRuns("") - before).isLessThan(300);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aReplicaThatWakesUpDoesNotFetchWhatItIsAboutToSkip(long seed) {
        var heavy = new Rig(seed);
        heavy.knobs.values().forEach(knobs -> knobs.frameBytes = 8000);
        heavy.start(HISTORY).run(10.3);
        Machine sleeper = heavy.world.machine("a2-1");
        sleeper.pause();
        heavy.run(30);
        long before = heavy.world.network().bytes(path -> path.to == sleeper);
        sleeper.resume();
        heavy.run(4);
        assertThat(heavy.report("a2-1", REGION_A).caughtUp()).isTrue();
        // The 34 windows would be 1.4 MB, at one copy each.
        assertThat(heavy.world.network().bytes(path -> path.to == sleeper) - before)
                .isLessThan(800_000);
    }

    /** The placer would split the stage for it. Each waking is long enough for the near input, and too short for the far. */
    @Test
    void windowsThatAReplicaBeganAndGaveUpAddNothingToItsCost() {
        rig.knobs.values().forEach(knobs -> knobs.frameBytes = 40_000);
        Machine sleeper = rig.world.machine("a2-1");
        sleeper.extraWorkNanos = 10_000_000;
        rig.start(0).run(20.3);
        long usual = rig.report("a2-1", REGION_A).workNanosPerWindow();
        for (int waking = 0; waking < 30; waking++) {
            sleeper.pause();
            rig.run(6);
            sleeper.resume();
            rig.run(0.15);
        }
        for (int tenths = 0; tenths < 50; tenths++) {
            rig.run(0.1);
            assertThat(rig.report("a2-1", REGION_A).workNanosPerWindow()).isLessThan(2 * usual);
        }
    }

    @Test
    void consolesNameAnIsolatedSiteAndCatchUpWithinThreeSeconds() {
        rig.start(HISTORY).run(70.3);
        Runnable heal = rig.isolate("c2");
        rig.run(5);
        for (Console console : rig.consoles)
            assertThat(console.feed().waitingFor()).containsExactly("c2");
        rig.run(25);
        heal.run();
        rig.run(3);
        rig.assertCurrent();
        for (Console console : rig.consoles)
            assertThat(console.feed().waitingFor()).isEmpty();
    }

    @Test
    void inputStopsPilingUpBehindAnIsolatedSite() {
        rig.start(HISTORY).run(10);
        Runnable heal = rig.isolate("c2");
        rig.run(80);
        long before = siteRuns("c1");
        rig.run(500);
        assertThat(siteRuns("c1")).isEqualTo(before);
        heal.run();
        rig.run(30);
        rig.assertCurrent();
    }

    @Test
    void aNodeTooSlowForItsQueryIsSentOnlyABoundedPartOfItsBacklog() {
        rig.start(HISTORY).run(10);
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).extraWorkNanos = 5_000_000_000L;
        rig.run(120);
        long reached = rig.report("a2-1", REGION_A).nextWindow();

        rig.run(120);
        long gained = rig.report("a2-1", REGION_A).nextWindow() - reached;
        assertThat(gained).isBetween(5L, 24L);
        assertThat(siteRuns("a1-2") + siteRuns("a1-3")).isLessThan(2 * (reached + gained + 70 - Rig.FIRST));
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).extraWorkNanos = 0;
        rig.run(20);
        rig.assertCurrent();
    }

    @Test
    void everyReplicaOfAStageCanLoseItsDisk() {
        rig.start(HISTORY).run(80);
        for (String node : List.of("a1-1", "a2-1")) rig.wipe(node);
        rig.run(20);
        rig.world.machines().forEach(Machine::start);
        rig.run(6);
        rig.assertCurrent();
    }

    @Test
    void siteMatesStandInWhenEveryReplicaOfAStageIsDeadAndLeaveWhenOneIsBack() {
        rig.start(HISTORY).run(80.5);
        rig.consoles.removeIf(console -> console.node.equals("a1-1"));
        for (String node : List.of("a1-1", "a2-1")) rig.wipe(node);
        rig.run(20);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(3000);
        assertThat(rig.worstDelayFrom(rig.now() - 10)).isLessThan(HEALTHY_MILLIS);
        rig.world.machines().forEach(Machine::start);
        rig.run(15);
        assertThat(rig.report("a2-2", REGION_A).caughtUp()).isFalse();
        assertThat(rig.worstDelayFrom(rig.now() - 20)).isLessThan(HEALTHY_MILLIS);
    }

    /** With no final replica at their sites, every consumer has two stand-ins, which are as many senders as it asks. */
    @Test
    void replicasThatComeBackEmptyTakeOverFromTwoStandIns() {
        rig.start(HISTORY);
        rig.replicas.removeIf(replica -> replica.partition().stage() == ToyQuery.FINAL_STAGE
                && replica.node().name().startsWith("a"));
        rig.publish();
        rig.run(80.5);
        for (String node : List.of("a1-1", "a2-1")) rig.wipe(node);
        rig.run(20);
        for (String mate : List.of("a1-2", "a2-2"))
            assertThat(rig.report(mate, REGION_A).caughtUp()).isTrue();
        rig.world.machines().forEach(Machine::start);
        rig.run(15);
        for (String node : List.of("a1-1", "a2-1"))
            assertThat(rig.report(node, REGION_A).caughtUp()).isTrue();
        for (String mate : List.of("a1-2", "a2-2"))
            assertThat(rig.report(mate, REGION_A).caughtUp()).isFalse();
    }

    /** A rolling restart stops the twin on that word. With no history or a young query, a replica is right from its start. */
    @ParameterizedTest
    @CsvSource({
        "0, 70, 0, false",
        "0, 70, 0, true",
        "60, 10, 0, false",
        "60, 10, 30, true",
        "60, 70, 0, false",
        "60, 70, 30, true"
    })
    void aRestartedReplicaCallsItselfCaughtUpOnlyWhenItsTwinCanBeStopped(
            int history, int age, int workMillis, boolean emptyDisk) {
        rig.knobs.values().forEach(knobs -> knobs.stateBytes = 50 << 20);
        rig.start(history).run(age);
        rig.consoles.removeIf(console -> console.node.equals("a1-1"));
        Machine restarted = rig.world.machine("a2-1");
        restarted.kill();
        if (emptyDisk) restarted.disk().wipe();
        rig.run(8);
        restarted.extraWorkNanos = workMillis * 1_000_000L;
        restarted.start();
        rig.run(0.01);
        assertThat(rig.world.runUntil(() -> rig.report("a2-1", REGION_A).caughtUp(), Duration.ofSeconds(30)))
                .isTrue();
        restarted.extraWorkNanos = 0;
        long stoppedAt = rig.now();
        rig.world.machine("a1-1").kill();
        rig.run(5);
        assertThat(rig.worstDelayFrom(stoppedAt)).isLessThan(HEALTHY_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.3, 0.9})
    void standInsMeetTheDeadlineWhenBothReplicasFreeze(double secondsIntoAWindow) {
        rig.start(HISTORY).run(80 + secondsIntoAWindow);
        rig.consoles.removeIf(console -> console.node.equals("a1-1"));
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).pause();
        rig.run(8);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(Windows.DEADLINE_MILLIS - 200);
    }

    @Test
    void replicasThatFreezeForASecondCostOnlyAFewWindowsOfReplay() {
        rig.start(HISTORY).run(80);
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).pause();
        rig.run(1.2);
        for (String node : List.of("a1-1", "a2-1")) rig.world.machine(node).resume();
        rig.run(1);
        assertThat(rig.knobs.get("a1-2").freshStarts).isOne();
        assertThat(rig.report("a1-2", REGION_A).nextWindow()).isZero();
        rig.run(7);
        rig.assertCurrent();
    }

    /** The caller may be the one that is cut off. */
    @Test
    void aStandInWhoseSiteMateAnswersFetchesNothing() {
        rig.start(HISTORY).run(80.5);
        rig.world.machine("b1-3").run(() -> rig.callStandIn("b1-3", "a1-2", REGION_A));
        rig.run(3);
        assertThat(rig.report("a1-2", REGION_A)).isNotNull();
        assertThat(rig.knobs.get("a1-2").freshStarts).isZero();
    }

    @Test
    void oldWindowsOfASiteStageTakeNoSecondRunner() {
        rig.knobs.values().forEach(knobs -> knobs.stateBytes = 50 << 20);
        restartAndLeanOn("a1-1");
        assertThat(rig.knobs.get("a1-2").siteRunners).isOne();
        assertThat(rig.knobs.get("a1-3").siteRunners).isOne();
    }

    @Test
    void nobodyStandsInForReplicasThatOnlyWaitForTheirInput() {
        rig.start(HISTORY).run(10);
        rig.isolate("c2");
        rig.run(15);
        for (String mate : List.of("a1-2", "a2-2", "c1-2"))
            assertThat(rig.knobs.get(mate).freshStarts).isZero();
    }

    @Test
    void theWholeClusterCanLosePower() {
        rig.start(HISTORY).run(80);
        rig.world.machines().forEach(Machine::losePower);
        rig.run(400);
        rig.world.machines().forEach(Machine::start);
        rig.run(20);
        rig.assertCurrent();
        assertHistoryAt("b1-2");
    }

    @Test
    void oldWindowsAreRebuiltFromTheIngestLogsWhileLiveOnesGoOn() {
        rig.start(HISTORY).run(400);
        for (Machine machine : rig.world.machines()) {
            machine.kill();
            // Every node keeps only its newest file.
            var files = machine.disk().copy();
            files.keySet().removeIf(name -> !name.endsWith("/" + rig.now() / 256 + ".w1"));
            machine.disk().restore(files);
            machine.start();
        }
        rig.run(6);
        long live = rig.now();
        assertHistoryAt("b1-2");
        assertThat(rig.worstDelayFrom(live)).isLessThan(HEALTHY_MILLIS + 100);
    }

    @Test
    void aConsoleNodeWithAnEmptyDiskGoesLiveFirstAndThenFillsItsHistory() {
        rig.start(HISTORY).run(600);
        rig.wipe("a1-3");
        rig.world.machine("a1-3").start();
        rig.run(1);
        rig.assertCurrent();
        rig.run(35);
        assertThat(rig.on("a1-3").results().safeBeforeWindow()).isGreaterThan(rig.now() - 25);
        rig.isolate("a1-3");
        Console console = rig.read("a1-3", Rig.FIRST);
        rig.run(1);
        assertThat(console.next).isGreaterThan(rig.now() - 4);
    }

    @Test
    void damagedResultsAreFetchedAgain() {
        rig.start(HISTORY).run(100);
        rig.world.machine("b1-2").kill();
        for (int i = 0; i < 50; i++) rig.world.machine("b1-2").disk().flipBit("");
        rig.world.machine("b1-2").start();
        assertHistoryAt("b1-2");
    }

    @Test
    void newSlicesReplayRetainedFramesAndRunNoSiteStageAgain() {
        rig.start(HISTORY).run(100);
        for (String node : List.of("b1-1", "b2-1")) {
            rig.replicas.removeIf(replica -> replica.node().name().equals(node));
            rig.place(new Partition(1, ToyQuery.REGION_STAGE, "b", 0, 2), node, true);
            rig.place(new Partition(1, ToyQuery.REGION_STAGE, "b", 1, 2), node, true);
        }
        long before = siteRuns();
        rig.run(10);
        long usual = siteRuns() - before;
        rig.publish();
        rig.run(10);
        rig.assertCurrent();
        assertThat(rig.knobs.get("b1-1").freshStarts).isGreaterThan(2);
        // Resting members give live windows for a few seconds. A replay would be four histories more.
        assertThat(siteRuns() - before - usual).isLessThan(usual + HISTORY / 2);
    }

    @Test
    void aReplayOfFramesThatFoundNoRoomDoesNotWaitForMatesThatLackThemToo() {
        rig.heapBytes = 0;
        rig.start(HISTORY).run(100);
        for (String node : List.of("b1-1", "b2-1")) {
            rig.replicas.removeIf(replica -> replica.node().name().equals(node));
            for (int slice = 0; slice < 4; slice++)
                rig.place(new Partition(1, ToyQuery.REGION_STAGE, "b", slice, 4), node, true);
        }
        long split = rig.now();
        rig.publish();
        rig.run(10);
        assertThat(rig.worstDelayFrom(split)).isLessThan(Windows.DEADLINE_MILLIS);
    }

    private long siteRuns() {
        return rig.knobs.values().stream().mapToLong(knobs -> knobs.siteRuns).sum();
    }

    @Test
    void fullDisksDelayNoWindow() {
        rig.start(HISTORY).run(10);
        for (Machine machine : rig.world.machines())
            machine.disk().capacityBytes = machine.disk().usedBytes();
        rig.run(30);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(HEALTHY_MILLIS);
        assertThat(rig.on("a1-1").results().safeBeforeWindow()).isLessThan(Rig.FIRST + 12);
        assertThat(rig.on("a1-1").results().warnings())
                .extracting(Warning::code)
                .containsExactly("results-disk-full");
        assertHistoryAt("a1-1");
    }

    @Test
    void theWarningOfAFullDiskEndsWithItsCauseEvenIfNoMoreWindowsCome() {
        rig.start(HISTORY).run(10);
        var disk = rig.world.machine("a1-1").disk();
        disk.capacityBytes = disk.usedBytes();
        rig.end(rig.queries.getFirst(), rig.now() + 5, _ -> true);
        rig.publish();
        rig.run(20);
        assertThat(rig.on("a1-1").results().warnings())
                .extracting(Warning::code)
                .containsExactly("results-disk-full");
        disk.capacityBytes = Long.MAX_VALUE;
        rig.run(30);
        assertThat(rig.on("a1-1").results().warnings()).isEmpty();
        assertThat(rig.on("a1-1").results().safeBeforeWindow()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aWindowThatNobodyHasAndNoInputCanGiveIsRefused() {
        rig.start(10).run(100);
        rig.oldestInput = Rig.FIRST + 50;
        rig.world.machines().forEach(machine -> rig.wipe(machine.name()));
        rig.world.machines().forEach(Machine::start);
        rig.run(90);
        Console lost = rig.read("a1-1", Rig.FIRST + 55);
        Console kept = rig.read("a1-1", rig.now() - 30);
        rig.run(20);
        assertThat(lost.refused).isTrue();
        assertThat(kept.next).isGreaterThanOrEqualTo(rig.now() - 1);
    }

    @Test
    void expiredResultsAreRefusedAndLeaveTheDisk() {
        rig.keepWindows = 100;
        rig.start(5).run(700);
        Console console = rig.read("a1-3", rig.now() - 110);
        rig.run(1);
        assertThat(console.refused).isTrue();
        assertThat(rig.world.machine("a1-3").disk().copy().keySet()).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void unboundedHistorySurvivesPowerLossAfterItsInputHasExpired() {
        rig.start(Stage.UNBOUNDED).run(200);
        rig.oldestInput = Math.min(
                        rig.report("a1-1", REGION_A).safeBeforeWindow(),
                        rig.report("a2-1", REGION_A).safeBeforeWindow())
                - Horizons.lookBack(rig.queries.getFirst().plan());
        assertThat(rig.oldestInput).isGreaterThan(Rig.FIRST + 100);
        rig.world.machines().forEach(Machine::losePower);
        rig.world.machine("b1-1").disk().wipe();
        rig.run(10);
        rig.world.machines().forEach(Machine::start);
        rig.run(15);
        rig.world.machine("b2-1").kill();
        rig.run(5);
        rig.assertCurrent();
    }

    @Test
    void unboundedHistoryThatIsLostForGoodGivesAWarningAndNoWindow() {
        rig.start(Stage.UNBOUNDED).run(30.5);
        long lost = rig.now();
        rig.oldestInput = Rig.FIRST + 10;
        for (String node : List.of("a1-1", "a2-1")) rig.wipe(node);
        rig.world.machines().forEach(Machine::start);
        rig.run(15);
        assertThat(rig.on("a2-1").replicas().warnings())
                .extracting(Warning::code)
                .containsExactly("state-lost");
        for (Console console : rig.consoles)
            assertThat(console.feed().nextWindow()).isEqualTo(lost);
    }

    @Test
    void wrongClocksChangeNothing() {
        rig.start(HISTORY).run(70);
        for (String node : List.of("a1-1", "b1-2", "c2-1"))
            rig.world.machine(node).stepClock(86_400_000);
        for (String node : List.of("a2-1", "c1-2", "b1-1"))
            rig.world.machine(node).stepClock(-86_400_000);
        for (String node : List.of("a1-1", "c1-2", "a2-1", "b1-2")) {
            rig.wipe(node);
            rig.world.machine(node).start();
            rig.run(8);
        }
        rig.assertCurrent();
    }

    private void restartAndLeanOn(String node) {
        rig.start(HISTORY).run(70);
        rig.consoles.removeIf(console -> console.node.equals(node));
        rig.wipe(node);
        rig.run(8);
        rig.world.machine(node).start();
        rig.run(7);
        assertThat(rig.report(node, REGION_A).caughtUp()).isTrue();
        rig.world.machine("a2-1").kill();
        rig.run(10);
        assertThat(rig.worstDelayFrom(Rig.FIRST + 3)).isLessThan(1000);
    }

    private void assertHistoryAt(String node) {
        Console console = rig.read(node, Rig.FIRST);
        rig.world.runUntil(() -> console.next >= rig.now() - 1, Duration.ofSeconds(40));
        assertThat(console.next - Rig.FIRST).isGreaterThanOrEqualTo(rig.now() - 1 - Rig.FIRST);
    }

    private long siteRuns(String prefix) {
        return rig.knobs.entrySet().stream()
                .filter(node -> node.getKey().startsWith(prefix))
                .mapToLong(node -> node.getValue().siteRuns)
                .sum();
    }
}
