package dev.braid.ingest;

import static dev.braid.ingest.Mover.NEW;
import static dev.braid.ingest.Mover.OLD;
import static dev.braid.ingest.TestSite.batch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Buckets;
import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Buckets move from the trio of nodes 0 to 2 to that of nodes 3 to 5. */
class MovesTest {
    private final TestSite site = new TestSite(1, 6);
    private final Mover mover = new Mover(site);

    @BeforeEach
    void start() {
        site.start().run(2000);
    }

    @Test
    void probesMoveThereAndBackWithNoWindowDelayed() {
        site.addProbes(12, false).forEach(probe -> probe.phaseMillis = probe.node * 40L);
        site.addProbes(6, true).forEach(probe -> probe.batchMillis = 1000);
        long window = Windows.of(move(OLD));
        site.run(Buckets.REST_WINDOWS * 1000L);
        assertThat(batchesIn(OLD, window + 2)).isZero();
        assertThat(batchesIn(NEW, window - 1)).isZero();

        long back = Windows.of(move(NEW));
        site.run(25_000);
        assertThat(batchesIn(NEW, back + 2)).isZero();
        for (var windows : site.sealed.values())
            windows.tailMap(window - 5)
                    .forEach((each, seal) -> assertThat(seal.atMillis() - Windows.endMillis(each))
                            .isLessThan(300));
        Promises.check(site);
    }

    @Test
    void theSiteDecidesAloneAndRemembersThatThroughAPowerCut() {
        site.addProbes(12, false);
        long at = mover.planAll(OLD);
        site.publish();
        runTo(at - 100).world.machines().forEach(Machine::losePower);
        site.run(3000).start().run(10_000);
        assertThat(batchesIn(OLD, Windows.of(at) + 1)).isZero();
        Promises.check(site);
    }

    @Test
    void aMoveIsCancelledIfAMemberHearsOfItTooLate() {
        site.addProbes(12, false);
        long at = mover.planAll(OLD);
        site.version++;
        for (int node : List.of(0, 1, 3, 4, 5)) site.machine(node).run(() -> site.tell(node));
        runTo(at + 5000);
        mover.record();
        assertThat(site.buckets.moves()).isEmpty();
        assertThat(batchesIn(NEW, Windows.of(at) + 1)).isZero();
        assertThat(site.worstDelayMillis(Windows.of(at) - 12)).isLessThan(300);
        Promises.check(site);
    }

    @Test
    void aMemberWhoseDiskIsFromBeforeThePlanWaitsForTheCatalog() {
        Buckets before = site.buckets;
        var disk = site.machine(0).disk().copy();
        long at = move(OLD);
        Buckets after = site.buckets;
        runTo(at + 1000).machine(0).kill();
        site.machine(0).disk().restore(disk);
        site.buckets = before;
        site.machine(0).start();
        Batch batch = batch("a", at + 4000, at + 4100, true, 1);
        assertThat(site.run(2000).save(0, batch)).isInstanceOf(SaveOutcome.Unavailable.class);

        site.buckets = after;
        site.publish();
        assertThat(site.run(1000).save(0, batch)).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.run(3000).sealed.get(NEW).get(Windows.of(at) + 4).batches())
                .containsExactly(batch.digest());
    }

    @Test
    void batchesThatOverlapAcrossTheMoveMeet() {
        long at = move(OLD);
        runTo(at);
        assertThat(site.save(0, batch("a", at - 100, at + 200, true, 1))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.save(3, batch("a", at + 100, at + 300, true, 1))).isEqualTo(new SaveOutcome.Overlaps(at + 200));
        assertThat(site.save(3, batch("b", at + 100, at + 300, true, 1))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.save(0, batch("b", at - 100, at + 200, true, 1))).isEqualTo(new SaveOutcome.Overlaps(at + 300));
        assertThat(site.save(3, batch("c", at, at + 200, true, 0))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.save(0, batch("c", at - 100, at + 200, true, 1))).isEqualTo(new SaveOutcome.Overlaps(at + 200));
        assertThat(site.run(3000).export(4, Windows.of(at) - 1, Windows.of(at))).hasSize(3);
    }

    @Test
    void aRefusedBatchTakesNoTimeFromItsSource() {
        long at = move(OLD);
        runTo(at).save(0, batch("a", at - 200, at, false, 1));
        assertThat(site.save(0, batch("a", at - 100, at + 400, false, 1))).isEqualTo(new SaveOutcome.Overlaps(at));
        for (long from = at; from < at + 1000; from += 250)
            for (int node : List.of(1, 4))
                assertThat(site.save(node, batch("a", from, from + 250, from == at + 750, 1)))
                        .isInstanceOf(SaveOutcome.Saved.class);
        site.run(3000);
        assertThat(batchesIn(OLD, Windows.of(at)) + batchesIn(NEW, Windows.of(at)))
                .isEqualTo(4);
    }

    @Test
    void aSourceWhoseBatchIsRefusedAtTheMoveIsStillAwaited() {
        long at = move(OLD);
        runTo(at).save(0, batch("a", at - 200, at, false, 1));
        assertThat(runTo(at + 3000).save(0, batch("a", at - 100, at + 3000, false, 1)))
                .isEqualTo(new SaveOutcome.Overlaps(at));
        assertThat(SavingTest.late(site.run(50).save(0, batch("a", at, at + 3000, true, 30))))
                .isEmpty();
    }

    @Test
    void aSourceThatMakesUpTheMovesWindowWithinTheLatenessIsNotMissingFromIt() {
        site.addProbes(30, false).forEach(probe -> probe.returnsHome = true);
        site.declaredMillis = 1;
        long at = move(OLD);
        for (long until = at - 3800; until < at + 1000; until += 250)
            runTo(until).save(0, batch("a", until - 250, until, false, 1));
        assertThat(SavingTest.late(runTo(at + 2500).save(0, batch("a", at + 950, at + 1200, true, 1))))
                .contains(Windows.of(at));
        assertThat(site.run(8000).sealed.get(NEW).get(Windows.of(at)).missing()).isOne();
        assertThat(site.delayed.get(NEW).get(Windows.of(at)).missing()).isZero();
    }

    @Test
    void theNewTrioWaitsForProbesThatAnOutageOfTheOldOneHoldsUp() {
        site.addProbes(6, true);
        long at = move(OLD);
        runTo(at - 2000);
        for (int node = 0; node < 3; node++) site.machine(node).losePower();
        site.run(40_000).start().run(30_000);
        Promises.check(site);
    }

    @Test
    void aSourceThatMissesTheOldTriosLastWindowIsAwaitedAtTheNewOne() {
        long at = move(OLD);
        assertThat(runTo(at + 300).save(0, batch("a", at - 1000, at - 250, false, 0)))
                .isInstanceOfSatisfying(
                        SaveOutcome.Saved.class,
                        saved -> assertThat(saved.openFromMillis()).isEqualTo(at));
        site.run(3000).save(0, batch("a", at - 250, at + 250, false, 1));
        assertThat(site.save(0, batch("a", at + 250, at + 3000, true, 1)))
                .isInstanceOfSatisfying(
                        SaveOutcome.Saved.class,
                        saved -> assertThat(saved.lateWindows()).isEmpty());
    }

    @Test
    void suchASourceIsNotAwaitedIfItEndsBeforeTheMove() {
        long at = move(OLD);
        runTo(at + 300).save(0, batch("a", at - 1000, at - 500, false, 0));
        site.save(0, batch("a", at - 500, at - 250, true, 1));
        assertThat(site.run(2000).sealed.get(NEW).get(Windows.of(at)).missing()).isZero();
    }

    @Test
    void aSourceOwesAllFromTheMoveOnEvenIfALaterBatchComesFirst() {
        long at = move(OLD);
        runTo(at - 250).save(0, batch("a", at - 500, at - 250, false, 0));
        runTo(at + 1000).save(3, batch("a", at + 250, at + 1000, false, 1));
        site.save(0, batch("a", at - 250, at, false, 1));
        site.run(200).save(3, batch("a", at, at + 250, false, 1));
        site.run(1000);
        assertThat(batchesIn(NEW, Windows.of(at))).isEqualTo(2);
    }

    @Test
    void aProbeThatDiesAroundTheMoveIsMissedOnce() {
        List<Probe> probes = site.addProbes(30, false);
        long at = move(OLD);
        runTo(at - 600);
        probes.get(0).die();
        runTo(at + 100);
        probes.get(1).die();
        site.run(15_000);
        assertThat(site.sealed.values().stream()
                        .flatMap(windows -> windows.values().stream())
                        .mapToInt(TestSite.Sealed::missing)
                        .sum())
                .isEqualTo(2);
        Promises.check(site);
    }

    @Test
    void theLastFewProbesOfTheOldTrioDoNotPassForAnOutage() {
        List<Probe> probes = site.addProbes(30, false);
        long at = move(OLD);
        runTo(at - 200);
        probes.subList(0, 3).forEach(Probe::die);
        assertThat(site.run(20_000).worstDelayMillis(Windows.of(at) - 1)).isLessThan(13_000);
        Promises.check(site);
    }

    @Test
    void aKeyedOneOffCountsOnceAcrossTheMove() {
        Batch keyed = batch("a", 0, 1, true, 1).asOneOff(new OneOff(OneOff.Timing.STAMPED_ONCE, new Digest(7, 7)));
        long at = move(OLD);
        assertThat(runTo(at - 2000).save(3, keyed)).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(runTo(at + 2000).save(4, keyed)).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.run(3000).export(5, Windows.of(at) - 5, Windows.of(at) + 4))
                .hasSize(1);
    }

    @Test
    void aNodeThatHasNotHeardOfATrioExportsNothing() {
        site.trios.add(site.trio("ams+3", 3, 4, 5));
        for (int node : List.of(3, 4, 5)) site.machine(node).run(() -> site.tell(node));
        assertThat(site.run(3000).open(0, site.firstWindow, site.firstWindow)).isInstanceOf(ExportOutcome.NotYet.class);
    }

    /** Has a move of all of a trio's buckets agreed and published, and returns its time. */
    private long move(String from) {
        long at = mover.planAll(from);
        site.publish();
        site.run(1000);
        mover.record();
        assertThat(site.buckets.ownedBy(from)).isEmpty();
        site.publish();
        return at;
    }

    private TestSite runTo(long millis) {
        site.world.runFor(Duration.ofMillis(millis - site.world.millis()));
        return site;
    }

    private int batchesIn(String trio, long window) {
        return site.sealed.get(trio).get(window).batches().size();
    }
}
