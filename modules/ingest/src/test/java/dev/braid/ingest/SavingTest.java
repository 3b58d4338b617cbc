package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.StreamDefinition;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavingTest {
    private final TestSite site = new TestSite(1).start().run(5000);
    private final long now = site.world.millis();

    @Test
    void aReceiptSaysFromWhenTheSourceIsAwaited() {
        var receipt = (SaveOutcome.Saved) site.save(0, TestSite.batch("a", now - 100, now, false, 0));
        assertThat(receipt)
                .isEqualTo(new SaveOutcome.Saved(List.of(), Windows.startMillis(site.window()), receipt.stub()));
    }

    @Test
    void aHedgeIsRecognisedAtAnotherMemberAndIsNotCopiedAgain() {
        Batch batch = TestSite.batch("a", now - 100, now + 900, false, 50_000);
        site.ingest(0).noteParsed(TestSite.SITE, TestSite.STREAM, Digest.of("body"), batch);
        SaveOutcome first = site.save(0, batch);
        assertThat(site.run(10)
                        .findParsed(1, TestSite.STREAM, Digest.of("body"))
                        .orElseThrow()
                        .digest())
                .isEqualTo(batch.digest());
        assertThat(site.findParsed(1, "other", Digest.of("body"))).isEmpty();
        long before = site.wires.bytes;
        assertThat(site.save(1, batch)).isEqualTo(first);
        assertThat(site.wires.bytes - before).isLessThan(batch.bytes().length / 20);
    }

    @Test
    void aHedgeStillBringsItsBytesToAMemberThatLacksThem() {
        Batch batch = TestSite.batch("a", now - 100, now + 900, false, 10);
        site.wires.cut(site.ids.get(0), site.ids.get(2));
        site.save(0, batch);
        site.machine(0).kill();
        assertThat(late(site.save(1, batch))).isEmpty();
    }

    @Test
    void aBatchIsLateOnlyInTheWindowsThatHadClosed() {
        long window = site.window();
        Batch batch = TestSite.batch("a", now - 2000, now, true, 5);
        for (int node = 0; node < 3; node++)
            assertThat(late(site.save(node, batch))).containsExactly(window - 2, window - 1);
        assertThat(site.run(2000).windows().get(window).batches()).containsExactly(batch.digest());
        assertThat(site.windows().get(window - 1).batches()).isEmpty();
    }

    @Test
    void anOverlapIsRefusedAtEveryNodeAndSaysWhereToGoOn() {
        site.save(0, TestSite.batch("a", now - 200, now - 100, false, 1));
        site.save(0, TestSite.batch("a", now - 100, now, true, 1));
        for (long wait : new long[] {0, 700_000})
            for (int node = 0; node < 3; node++)
                assertThat(site.run(node == 0 ? wait : 0)
                                .save(node, TestSite.batch("a", now - 150, now - 50, false, 1)))
                        .isEqualTo(new SaveOutcome.Overlaps(now));
        assertThat(site.export(1, TestSite.FIRST_WINDOW, site.window())).hasSize(2);
    }

    @Test
    void batchesOutOfTimeAreRefusedByTheSiteClockNotTheNodes() {
        site.machine(0).stepClock(86_400_000);
        long day = 86_400_000;
        for (long[] span :
                new long[][] {{now + day, now + day + 1}, {now - 360_000, now}, {now - day - 9000, now - day - 8000}})
            assertThat(site.save(0, TestSite.batch("a", span[0], span[1], false, 0)))
                    .isInstanceOfSatisfying(
                            SaveOutcome.OutOfTime.class,
                            refusal -> assertThat(refusal.serverTimeMillis()).isBetween(now - 5, now + 5));
        assertThat(late(site.save(0, TestSite.batch("a", now - day + 9000, now - day + 9001, false, 1))))
                .hasSize(1);
    }

    @Test
    void aNodeOnItsOwnGivesNoReceipt() {
        site.isolate(0);
        for (int i = 0; i < 3; i++)
            assertThat(site.save(0, TestSite.batch("a" + i, now - 100, now, false, 1)))
                    .isInstanceOf(SaveOutcome.Unavailable.class);
        assertThat(site.open(0, TestSite.FIRST_WINDOW, TestSite.FIRST_WINDOW)).isInstanceOf(ExportOutcome.NotYet.class);
    }

    @Test
    void equalBatchesOfTwoStreamsAreBothKept() {
        site.streams = List.of(site.streams.getFirst(), StreamDefinition.withDefaultGraces("added", TestSite.SCHEMA));
        site.publish();
        Batch batch = TestSite.batch("a", now - 100, now, true, 1);
        site.save(0, batch);
        site.<SaveOutcome>await(reply -> site.send(1, "added", batch, reply));
        site.run(2000);
        for (String stream : List.of("added", TestSite.STREAM)) {
            SealedLog.SealedWindow read = site.await(
                    reply -> site.ingest(2).sealedLog(TestSite.SITE).read(Windows.of(now), stream, reply, () -> {}));
            assertThat(read.batches()).hasSize(1);
        }
    }

    @Test
    void anOpenWindowCanBeExported() {
        site.save(0, TestSite.batch("a", now - 100, now + 5000, false, 1));
        assertThat(site.export(2, site.window(), Long.MAX_VALUE))
                .singleElement()
                .satisfies(saved -> assertThat(saved.lateWindows()).isEmpty());
    }

    @Test
    void theLargestBatchIsSavedOverASlowDisk() {
        site.machine(0).disk().syncNanos =
                site.machine(1).disk().syncNanos = site.machine(2).disk().syncNanos = 900_000_000;
        var rows = new Rows(TestSite.SCHEMA);
        var random = new SplittableRandom(1);
        for (int i = 0; i < 2_000_000; i++) rows.longs(0).add(random.nextLong());
        Batch batch = Batch.of("a", now - 100, now, true, rows);
        assertThat(late(site.save(0, batch))).isEmpty();
        assertThat(site.run(8000).windows().get(Windows.of(now)).batches()).containsExactly(batch.digest());
    }

    @Test
    void aFloodIsTurnedAwayAndLaterSaved() {
        var outcomes = new ArrayList<SaveOutcome>();
        for (int i = 0; i < 20_000; i++)
            site.send(0, TestSite.STREAM, TestSite.batch("a" + i, now - 100, now, true, 1), outcomes::add);
        site.run(2000);
        assertThat(outcomes).hasSize(20_000).anyMatch(SaveOutcome.Overloaded.class::isInstance);
        assertThat(site.export(1, Windows.of(now), Windows.of(now))).hasSize((int)
                outcomes.stream().filter(SaveOutcome.Saved.class::isInstance).count());
        assertThat(site.save(0, TestSite.batch("a19999", now - 100, now, true, 1)))
                .isInstanceOf(SaveOutcome.Saved.class);
    }

    static List<Long> late(SaveOutcome outcome) {
        assertThat(outcome).isInstanceOf(SaveOutcome.Saved.class);
        return ((SaveOutcome.Saved) outcome).lateWindows();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aBatchThatOneNodeRefusesForItsClockIsNotSavedByAnotherThatReadsItLater(int paused) {
        var site = new TestSite(1, 4);
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 3).lending(site.ids.get(3), site.ids.get(2)));
        long until = site.start().run(3000).world.millis() + 11_500;
        Batch batch = TestSite.batch("fast", until - 100, until, true, 1);
        site.machine(paused).pause();
        site.send(paused, TestSite.STREAM, batch, _ -> {});
        assertThat(site.run(500).save(0, batch)).isInstanceOf(SaveOutcome.OutOfTime.class);
        site.run(2500).machine(paused).resume();
        assertThat(site.run(12_000).export(0, TestSite.FIRST_WINDOW, site.window()))
                .isEmpty();
    }

    /** The other node can't tell it from a source that waited. So senders give such a batch up only with no request open. */
    @Test
    void butARequestThatArrivesWhenItIsNoLongerAheadSavesIt() {
        long until = site.run(3000).world.millis() + 11_500;
        Batch batch = TestSite.batch("fast", until - 100, until, true, 1);
        site.world.after(Duration.ofSeconds(3), () -> site.send(1, TestSite.STREAM, batch, _ -> {}));
        assertThat(site.save(0, batch)).isInstanceOf(SaveOutcome.OutOfTime.class);
        assertThat(site.run(15_000).export(0, TestSite.FIRST_WINDOW, site.window()))
                .hasSize(1);
    }

    @Test
    void aClusterOnOneMachineGivesNoReceipt() {
        var trial = new TestSite(1);
        trial.spansMachines = true;
        for (int node = 1; node < 3; node++) trial.machine(node).hardware = trial.machine(0).hardware;
        long until = trial.start().run(3000).world.millis();
        assertThat(trial.save(0, TestSite.batch("a", until - 100, until, true, 1)))
                .as("the answer")
                .isNotInstanceOf(SaveOutcome.Saved.class);
    }

    @Test
    void aNewTrioGivesNoReceiptBeforeTheWindowInWhichTheRowsArrive() {
        var site = new TestSite(1).unsharded();
        site.firstWindow += 30;
        long now = site.start().run(3000).world.millis();
        Batch batch = TestSite.batch("early", now - 100, now, true, 1);
        while (site.save(0, batch) instanceof SaveOutcome.Unavailable && site.window() <= site.firstWindow)
            site.run(100);
        assertThat(site.window()).isEqualTo(site.firstWindow);
        assertThat(site.run(2000).windows().get(site.firstWindow).arrivals()).containsKey(batch.digest());
    }

    @Test
    void aBatchIsTooOldOnlyOnceEveryMemberHasDroppedItsWindow() {
        long[] neededFrom = {TestSite.FIRST_WINDOW};
        site.ingest(2).sealedLog(TestSite.SITE).retain(wish -> Math.min(wish, neededFrom[0]));
        site.keepWindows = 60;
        site.publish();
        Batch old = TestSite.batch("a", now, now + 100, true, 1);
        assertThat(site.run(70_000).save(0, old)).isInstanceOf(SaveOutcome.Unavailable.class);
        neededFrom[0] = Long.MAX_VALUE;
        site.run(3000);
        for (int node = 0; node < 3; node++) assertThat(site.save(node, old)).isInstanceOf(SaveOutcome.OutOfTime.class);
        site.machine(2).kill();
        assertThat(site.run(15_000).save(0, old)).isInstanceOf(SaveOutcome.OutOfTime.class);
    }
}
