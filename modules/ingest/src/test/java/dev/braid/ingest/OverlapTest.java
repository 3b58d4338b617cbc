package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverlapTest {
    private final TestSite site = new TestSite(1).start().run(40_000);
    private final long now = site.world.millis();

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 2})
    void oneOfTheBatchesThatRaceCountsWhicheverMemberIsDead(int dead) {
        site.addProbes(6, false);
        site.run(1000);
        if (dead >= 0) site.machine(dead).kill();
        long first = site.window();
        for (int race = 0; race < 200; race++) site.run(37).races.start();
        Promises.check(site);
        assertThat(site.races.withWinners(1)).isEqualTo(200);
        assertThat(site.worstDelayMillis(first)).isLessThan(1000);
    }

    @Test
    void theSameRowsInAnotherOrderAreTheSameBatch() {
        site.wires.delayNanos = 5_000_000;
        var outcomes = new ArrayList<SaveOutcome>();
        site.send(0, TestSite.STREAM, batchAt(1, 2, 2), outcomes::add);
        site.send(1, TestSite.STREAM, batchAt(2, 2, 1), outcomes::add);
        site.run(3000);
        outcomes.add(site.save(2, batchAt(2, 1, 2)));
        assertThat(outcomes)
                .hasSize(3)
                .allSatisfy(outcome -> assertThat(SavingTest.late(outcome)).isEmpty());
        assertThat(site.save(2, batchAt(1, 1, 2))).isEqualTo(new SaveOutcome.Overlaps(now));
        assertThat(site.windows().get(Windows.of(now)).batches()).hasSize(1);
        assertThat(site.export(0, Windows.of(now), Windows.of(now))).hasSize(1);
    }

    /** The rival waits on a member that was cut off, until the taker of the acknowledged batch has lost its disk. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void anAcknowledgedLateBatchBeatsItsRivalAfterADiskIsLost(int rows) {
        Batch acknowledged = TestSite.batch("a", now - 30_000, now - 20_000, true, rows);
        Batch rival = TestSite.batch("a", now - 21_000, now - 10_000, true, 1);
        site.isolate(2);
        site.send(2, TestSite.STREAM, rival, _ -> {});
        List<Long> late = SavingTest.late(site.save(0, acknowledged));
        site.run(4000).machine(0).kill();
        site.machine(0).disk().wipe();
        site.machine(0).start();
        site.heal();
        site.run(3000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.save(node, rival)).isEqualTo(new SaveOutcome.Overlaps(acknowledged.until()));
            assertThat(SavingTest.late(site.save(node, acknowledged))).isEqualTo(late);
            assertThat(site.export(node, TestSite.FIRST_WINDOW, site.window())).hasSize(1);
        }
    }

    /** Nothing but the endorsement then tells the acknowledged batch from its rival. */
    @ParameterizedTest
    @CsvSource({"2, true", "3, true", "4, true", "5, true", "2, false", "3, false", "4, false", "5, false"})
    void anAcknowledgedBatchBeatsItsRivalThoughAllRestartAndADiskIsLost(int rows, boolean looksSound) {
        Batch acknowledged = TestSite.batch("a", now - 30_000, now - 20_000, true, rows);
        Batch rival = TestSite.batch("a", now - 21_000, now - 10_000, true, 1);
        var backup = site.machine(1).disk().copy();
        site.isolate(2);
        site.send(2, TestSite.STREAM, rival, _ -> {});
        List<Long> late = SavingTest.late(site.save(0, acknowledged));
        site.run(100).world.machines().forEach(Machine::losePower);
        site.machine(1).disk().restore(looksSound ? backup : Map.of());
        site.run(4000).heal();
        site.world.machines().forEach(Machine::start);
        site.run(3000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.save(node, rival)).isEqualTo(new SaveOutcome.Overlaps(acknowledged.until()));
            assertThat(SavingTest.late(site.save(node, acknowledged))).isEqualTo(late);
            assertThat(site.export(node, TestSite.FIRST_WINDOW, site.window())).hasSize(1);
        }
    }

    /** All three held the acknowledged batch with no rival, since the only copy of that was on a disk that was away. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void anAcknowledgedBatchBeatsARivalOnADiskThatComesBack(int rows) {
        Batch acknowledged = TestSite.batch("a", now - 30_000, now - 20_000, true, rows);
        Batch rival = TestSite.batch("a", now - 21_000, now - 10_000, true, 1);
        site.isolate(0);
        site.send(0, TestSite.STREAM, rival, _ -> {});
        site.run(100).machine(0).kill();
        var abandoned = site.machine(0).disk().copy();
        site.machine(0).disk().wipe();
        site.run(4000).heal();
        site.machine(0).start();
        List<Long> late = SavingTest.late(site.run(5000).save(1, acknowledged));
        site.machine(0).kill();
        site.machine(0).disk().restore(abandoned);
        site.machine(0).start();
        site.run(5000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.save(node, rival)).isEqualTo(new SaveOutcome.Overlaps(acknowledged.until()));
            assertThat(SavingTest.late(site.save(node, acknowledged))).isEqualTo(late);
            assertThat(site.export(node, TestSite.FIRST_WINDOW, site.window()))
                    .extracting(saved -> saved.batch().digest())
                    .containsExactly(acknowledged.digest());
        }
    }

    /** The two that remain each claim another batch, and the one that could refute the rival has restarted since. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aBatchWithThreeClaimsBeatsARivalThatComesBackAsAllRestart(int rows) {
        long ahead = site.run(1000).world.millis() + 9900;
        Batch acknowledged = TestSite.batch("a", ahead - 100, ahead, true, rows);
        site.isolate(0);
        site.send(0, TestSite.STREAM, TestSite.batch("a", ahead - 200, ahead - 50, true, 1), _ -> {});
        site.run(50).machine(0).kill();
        var abandoned = site.machine(0).disk().copy();
        site.machine(0).disk().wipe();
        site.heal();
        site.machine(0).start();
        assertThat(SavingTest.late(site.run(3000).save(1, acknowledged))).isEmpty();
        site.world.machines().forEach(Machine::losePower);
        site.machine(0).disk().restore(abandoned);
        site.world.machines().forEach(Machine::start);
        assertThat(site.run(12_000).windows().get(Windows.of(ahead - 1)).batches())
                .contains(acknowledged.digest());
        assertThat(site.export(0, TestSite.FIRST_WINDOW, site.window()))
                .map(ExportOutcome.SavedBatch::batch)
                .filteredOn(batch -> batch.source().equals("a"))
                .map(Batch::digest)
                .containsExactly(acknowledged.digest());
    }

    /** The other two settle the dispute, and the verdict overtakes the winner's bytes. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatHearsAVerdictBeforeItsWinnerGivesNoWrongAnswer(boolean sameRows) {
        long from = now + 9000;
        long[] times = new SplittableRandom(1).longs(5000, from, from + 50).toArray();
        site.isolate(2);
        site.run(4000);
        SavingTest.late(site.save(0, batchOf(from, from + 100, times)));
        Arrays.sort(times);
        Batch loser = batchOf(from, from + (sameRows ? 100 : 500), times);
        site.wires.largestBytes.put(site.ids.get(0), 2000);
        site.wires.largestBytes.put(site.ids.get(1), 2000);
        site.run(4000).heal();
        var outcomes = new ArrayList<SaveOutcome>();
        outcomes.add(site.run(1000).save(2, loser));
        site.wires.largestBytes.clear();
        outcomes.add(site.run(8000).save(2, loser));
        outcomes.removeIf(SaveOutcome.Unavailable.class::isInstance);
        assertThat(outcomes).isNotEmpty().allSatisfy(outcome -> {
            if (sameRows) assertThat(SavingTest.late(outcome)).isEmpty();
            else assertThat(outcome).isEqualTo(new SaveOutcome.Overlaps(from + 100));
        });
    }

    @Test
    void coveredUntilNamesOnlyBatchesThatAreSaved() {
        site.wires.delayNanos = 5_000_000;
        var named = new TreeSet<Long>();
        for (int delay = 0; delay < 80; delay += 2) {
            String source = "source-" + delay;
            long from = site.world.millis();
            SavingTest.late(site.save(0, TestSite.batch(source, from, from + 100, false, 1)));
            long[] savedUntil = {from + 100};
            site.send(0, TestSite.STREAM, TestSite.batch(source, from, from + 100, false, 2), outcome -> {
                long coveredUntil = ((SaveOutcome.Overlaps) outcome).coveredUntilMillis();
                assertThat(coveredUntil).isLessThanOrEqualTo(savedUntil[0]);
                named.add(coveredUntil - from);
            });
            Batch next = TestSite.batch(source, from + 100, from + 200, true, 1);
            site.run(delay).send(0, TestSite.STREAM, next, _ -> savedUntil[0] = next.until());
            site.run(300);
        }
        assertThat(named).containsExactly(100L, 200L);
    }

    private static Batch batchOf(long from, long until, long[] times) {
        var rows = new Rows(TestSite.SCHEMA);
        for (long time : times) rows.longs(0).add(time);
        return Batch.of("a", from, until, true, rows);
    }

    private Batch batchAt(long... offsets) {
        return batchOf(
                now - 100,
                now,
                Arrays.stream(offsets).map(offset -> now - 100 + offset).toArray());
    }

    /** Pairs of members that judge without the third can have each of three rivals lose to another. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneOfThreeRivalsWinsThoughAMemberPauses(boolean sameRows) {
        site.wires.delayNanos = 20_000_000;
        for (int race = 0; race < 120; race++) {
            long from = site.world.millis();
            var outcomes = new ArrayList<SaveOutcome>();
            for (int node = 0; node < 3; node++) {
                long[] times = {from + node, from + (node + 1) % 3, from + (sameRows ? (node + 2) % 3 : 5)};
                site.run(11).send(node, TestSite.STREAM, batchOf(from, from + 10, times), outcomes::add);
            }
            site.run(race % 40).machine(1).pause();
            site.run(800).machine(1).resume();
            site.run(3000);
            assertThat(outcomes)
                    .as("race %d", race)
                    .hasSize(3)
                    .filteredOn(SaveOutcome.Saved.class::isInstance)
                    .hasSize(sameRows ? 3 : 1);
            assertThat(site.export(2, Windows.of(from), Windows.of(from))).hasSize(1);
        }
    }

    @Test
    void noExportHasALateBatchThatGoesOnToLose() {
        site.wires.delayNanos = 5_000_000;
        for (int race = 0; race < 40; race++) {
            long from = site.run(3000).world.millis() - 2000;
            var refused = new ArrayList<Digest>();
            for (int node = 0; node < 2; node++) {
                int target = node;
                Batch batch = batchOf(from, from + 10, new long[] {from + node});
                site.world.after(
                        Duration.ofMillis(race / 2),
                        () -> site.send(target, TestSite.STREAM, batch, outcome -> {
                            if (outcome instanceof SaveOutcome.Overlaps) refused.add(batch.digest());
                        }));
            }
            var exported = site.export(0, Windows.of(from), Windows.of(from));
            site.run(2000);
            assertThat(exported).map(saved -> saved.batch().digest()).doesNotContainAnyElementsOf(refused);
        }
    }

    @Test
    void aWindowIsNotExportedAsSealedWhileItsLateRowsHaveYetToArrive() {
        long now = site.runToPhase(100).world.millis(), from = now - 35_000, window = Windows.of(from);
        site.save(0, TestSite.batch("a", now - 1, now, false, 0));
        SavingTest.late(site.save(0, batchOf(from, from + 10, new long[] {from})));
        assertThat(((ExportOutcome.Pages) site.open(1, window, window)).sealedBefore())
                .isEqualTo(window);
        assertThat(((ExportOutcome.Pages) site.open(1, window + 1, window + 1)).sealedBefore())
                .isGreaterThan(window + 1);
        assertThat(site.export(1, window, window)).hasSize(1);
        site.release(0);
        assertThat(((ExportOutcome.Pages) site.run(1000).open(1, window, window)).sealedBefore())
                .isGreaterThan(window);
    }

    /** The member that took it dies once its copy has left, and its source never sends it again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void aSealedExportSaysWhenTheLateRowsOfABatchWithNoReceiptArrived(int laterMillis) {
        long now = site.run(3000).runToPhase(500).world.millis(), window = Windows.of(now) - 1;
        site.machine(0).disk().syncNanos = 900_000_000;
        site.send(0, TestSite.STREAM, batchOf(now - 1000, now, new long[] {now - 1000, now - 1}), _ -> {});
        site.run(20).machine(0).kill();
        assertThat(((ExportOutcome.Pages) site.run(laterMillis).open(1, window - 1, window - 1)).sealedBefore())
                .isGreaterThan(window);
        List<ExportOutcome.SavedBatch> first = site.export(1, window, window);
        assertThat(first).singleElement().matches(saved -> saved.lateWindows().equals(List.of(window)));
        assertThat(first.getFirst().arrived()).isPresent();
        assertThat(site.run(3000).export(2, window, window).getFirst().arrived())
                .isEqualTo(first.getFirst().arrived());
        assertThat(site.windows().get(first.getFirst().arrived().getAsLong()).arrivals())
                .hasSize(1);
    }

    @Test
    void aProbeThatKeepsSendingLateBatchesKeepsNoExportFromBeingSealed() {
        Probe slow = site.addProbe(0, false);
        slow.clockMillis = -30_000;
        for (int node = 0; node < 3; node++) {
            long window = site.run(2130).window();
            List<Digest> acknowledged = slow.sent.stream()
                    .filter(sent -> sent.receipt != null && sent.batch.rowCount() > 0)
                    .map(sent -> sent.batch.digest())
                    .toList();
            assertThat(site.export(node, TestSite.FIRST_WINDOW, window - 10))
                    .filteredOn(saved -> saved.batch().rowCount() > 0)
                    .allMatch(saved -> saved.arrived().isPresent())
                    .map(saved -> saved.batch().digest())
                    .containsAll(acknowledged);
            assertThat(((ExportOutcome.Pages) site.run(500).open(node, TestSite.FIRST_WINDOW, window - 10))
                            .sealedBefore())
                    .isGreaterThan(window - 10);
        }
    }

    @Test
    void norDoesTheOldestWindowExpireWhileItsExportWaits() {
        site.keepWindows = 60;
        site.publish();
        site.addProbe(0, false).clockMillis = -30_000;
        long window = site.run(40_000).runToPhase(100).window();
        long oldest = ((ExportOutcome.Gone) site.open(0, TestSite.FIRST_WINDOW, window - 10)).oldestWindow();
        assertThat(site.open(0, oldest, window - 10)).isInstanceOf(ExportOutcome.Pages.class);
    }
}
