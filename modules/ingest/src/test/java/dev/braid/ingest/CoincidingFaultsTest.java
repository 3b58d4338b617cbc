package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Receipts and deadlines, when two things go wrong at once. */
class CoincidingFaultsTest {
    private final TestSite site = new TestSite(1).start().run(3000);

    /** It began while all nodes stood still, and was still over 2 s behind when its node became slow. */
    @Test
    void aNewProbeThatHasMadeUpMostOfItsBacklogIsNoSlowClock() {
        RandomFaultsTest.run(9_000_294);
    }

    @Test
    @ExpectedToFail(
            because = "Disks from after the third member left look just as they did then",
            with = "expected: 1 but was: 0")
    void twoOldDisksNeverPassForAnEmptySecond() {
        site.follows = false;
        site.machine(2).kill();
        var disks = site.world.machines().stream()
                .map(machine -> machine.disk().copy())
                .toList();
        long now = site.run(2000).world.millis();
        site.save(0, TestSite.batch("a", now, now + 1, true, 1));
        site.world.machines().forEach(Machine::kill);
        for (int node = 0; node < 2; node++) site.machine(node).disk().restore(disks.get(node));
        site.world.machines().forEach(Machine::start);
        assertThat(site.run(10_000)
                        .tryExport(0, Windows.of(now), Windows.of(now))
                        .orElse(1))
                .isOne();
    }

    @Test
    @ExpectedToFail(
            because =
                    "A live probe whose offers were all lost may back off for as long, so the site waits failover_grace",
            with = "less than: 2000L")
    void aProbeThatDiesAsAllAreCutOffForHalfASecondMakesNoWindowLate() {
        site.addProbes(30, false).forEach(probe -> probe.failoverMillis = 500);
        long window = site.run(3000).runToPhase(900).window();
        site.probes.getFirst().die();
        site.probes.forEach(probe -> probe.fallSilent(500));
        assertThat(site.run(15_000).worstDelayMillis(window)).isLessThan(2000);
    }

    @Test
    @ExpectedToFail(
            because = "A live probe may take all the time that it has declared, which is 2.5 s at a slow site",
            with = "less than: 2000L")
    void aProbeOfASlowSiteThatDiesWithANodeMakesNoWindowLate() {
        site.addProbes(30, false).forEach(probe -> probe.failoverMillis = 2500);
        long window = site.run(3000).runToPhase(600).window();
        site.machine(0).kill();
        site.probes.getFirst().die();
        assertThat(site.run(6000).worstDelayMillis(window)).isLessThan(2000);
    }

    @Test
    @ExpectedToFail(
            because = "Either batch may have had all three claims, one of them on a disk that has gone",
            with = "the newest sealed window")
    void twoMembersThatRestartAmidOverlappingBatchesSettleThemWithoutTheThird() {
        site.machine(2).kill();
        long now = site.run(15_000).runToPhase(300).world.millis();
        site.isolate(0);
        for (int node = 0; node < 2; node++)
            site.send(node, TestSite.STREAM, TestSite.batch("a", now - 100, now, true, 1 + node), _ -> {});
        site.run(100).world.machines().forEach(Machine::kill);
        site.heal();
        for (int node = 0; node < 2; node++) site.machine(node).start();
        assertThat(site.run(15_000).windows().lastKey())
                .as("the newest sealed window")
                .isGreaterThan(Windows.of(now));
    }

    @Test
    @ExpectedToFail(
            because = "A live probe sends its next batch only once it has that receipt, and may then fail over again",
            with = "the longest wait")
    void aProbeThatResendsItsNewestBatchAndDiesBesideADeadNodeGetsItsDeclaredWaitOnce() {
        long window = resendBesideADeadNode();
        assertThat(site.run(10_000).worstDelayMillis(window))
                .as("the longest wait")
                .isLessThan(3250);
    }

    /** Why that wait must start again. */
    @Test
    void oneThatLivesAndFailsOverAgainIsOnTime() {
        long end = Windows.endMillis(resendBesideADeadNode());
        assertThat(SavingTest.late(site.run(2500).save(1, TestSite.batch("a", end - 250, end, false, 1))))
                .isEmpty();
    }

    /** A source that declares 2.5 s gets no receipt for the last batch but one of the window that is returned, and sends it again. */
    private long resendBesideADeadNode() {
        site.addProbes(9, false);
        long end = site.run(3000).runToPhase(0).world.millis() + 4000;
        site.machine(2).kill();
        for (long until = end - 3750; until < end; until += 250)
            site.run(250).send(0, TestSite.STREAM, TestSite.batch("a", until - 250, until, false, 1), 2500, _ -> {});
        site.run(2500).send(1, TestSite.STREAM, TestSite.batch("a", end - 500, end - 250, false, 1), 2500, _ -> {});
        return Windows.of(end - 1);
    }

    @Test
    void aMemberThatDiesWhileARestartedOneMergesItsHistoryStopsNoExport() {
        exportAfterADeathDuringAMerge(Machine::kill);
    }

    @Test
    @ExpectedToFail(
            because = "Its disk may be an old one, and the dead member may have the only copy of what it lacks",
            with = "the export")
    void norOneThatDiesWhileARebootedOneDoes() {
        exportAfterADeathDuringAMerge(Machine::losePower);
    }

    private void exportAfterADeathDuringAMerge(Consumer<Machine> end) {
        site.follows = false;
        site.addProbes(6, false);
        long window = site.run(10_000).window();
        end.accept(site.run(90_000).machine(0));
        site.machine(0).start();
        site.world.runUntil(() -> site.ingest(0).ready(), Duration.ofSeconds(5));
        site.machine(1).kill();
        assertThat(site.run(20_000).tryExport(2, window, window))
                .as("the export")
                .hasValue(24);
    }

    @Test
    void aProbeThatStartsBesideAFrozenNodeAndKeepsTryingItFirstIsOnTime() {
        site.addProbes(9, false);
        site.run(3000).machine(0).pause();
        Probe probe = site.run(3000).addProbe(0, false);
        probe.returnsHome = true;
        probe.hedgeMillis = 900;
        site.run(30_000);
        assertThat(probe.lateWindows()).as("its late windows").isEmpty();
    }
}
