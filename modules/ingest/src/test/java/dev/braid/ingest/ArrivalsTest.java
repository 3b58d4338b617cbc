package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each late batch with a receipt arrives in one window. */
class ArrivalsTest {
    private TestSite site = new TestSite(1).start().run(20_000);

    /** Each request times out before its notice is known to have missed, so only the log can tell how far ahead to stamp. */
    @Test
    void aLateBatchWhoseNoticesTakeOverAWindowToCopyArrivesAfterAFewResends() {
        var slow = new TestSite(1).start().run(40_000);
        slow.wires.extraNanos.put(slow.ids.getFirst(), 1_400_000_000L);
        long from = slow.run(3000).world.millis() - 20_000;
        Batch late = TestSite.batch("a", from, from + 100, true, 1);
        SaveOutcome outcome = slow.save(0, late);
        for (int resends = 0; resends < 12 && outcome instanceof SaveOutcome.Unavailable; resends++)
            outcome = slow.run(2000).save(0, late);
        assertThat(SavingTest.late(outcome)).isNotEmpty();
    }

    @Test
    void aLateBatchArrivesInTheWindowOfItsReceipt() {
        long now = site.runToPhase(300).window();
        Batch batch = late("a", now - 3, 2);
        assertThat(SavingTest.late(site.save(0, batch))).containsExactly(now - 3, now - 2);
        assertThat(site.run(2000).windows().get(now).arrivals())
                .isEqualTo(Map.of(batch.digest(), List.of(now - 3, now - 2)));
        assertThat(site.export(1, now - 3, now - 3).getFirst().arrived()).hasValue(now);
    }

    @Test
    void aDelayedWindowCountsWhatHasArrivedAndLeavesTheRestToTables() {
        long now = site.runToPhase(300).window(), edge = now - TestSite.LATENESS;
        Batch batch = late("a", edge - 1, 2);
        site.save(0, batch);
        var delayed = site.run(10_000).delayed.get(TestSite.SITE);
        assertThat(delayed.get(edge - 1).batches()).isEmpty();
        assertThat(delayed.get(edge).batches()).containsExactly(batch.digest());
        assertThat(delayed.get(edge).arrivals()).isEqualTo(Map.of(batch.digest(), List.of(edge - 1)));
    }

    @Test
    void rowsFromBeforeATriosFirstWindowReachADelayedLogToo() {
        site = new TestSite(1).unsharded().start();
        Batch batch = late("a", site.firstWindow - 10, 6);
        site.save(0, batch);
        long first = site.firstWindow - TestSite.LATENESS;
        TestSite.Sealed window = site.run(3000).delayed.get(TestSite.SITE).get(first);
        assertThat(window.batches()).containsExactly(batch.digest());
        assertThat(window.arrivals().get(batch.digest())).containsExactly(first - 4, first - 3, first - 2, first - 1);
    }

    @Test
    void aSourceWhoseBacklogCameInTimeIsNotMissingFromADelayedWindow() {
        site.addProbes(4, false).forEach(Probe::sendHeadsUps);
        site.run(5000).probes.getFirst().fallSilent(3000);
        site.run(15_000);
        assertThat(site.windows().values()).anyMatch(seal -> seal.missing() > 0);
        assertThat(site.delayed.get(TestSite.SITE).values()).allMatch(seal -> seal.missing() == 0);
    }

    @Test
    void aBatchThatMissesItsNoticesWindowIsAnnouncedAgain() {
        site.wires.delayNanos = 20_000_000;
        site.run(3000);
        for (int phase = 800; phase < 1000; phase += 10) {
            Batch batch = late("s" + phase, site.runToPhase(phase).window() - 5, 1);
            SavingTest.late(site.save(0, batch));
            long answered = site.window();
            assertThat(Promises.arrivals(site.run(2000)).get(batch.digest())).isBetween(answered - 1, answered);
        }
    }

    @Test
    void aNoticeThatNoSealHasIsNoArrival() {
        site.wires.delayNanos = 5_000_000;
        for (int cutAfterMillis = 0; cutAfterMillis < 60; cutAfterMillis += 2) {
            Batch batch = late("s" + cutAfterMillis, site.run(2000).window() - 5, 1);
            site.send(0, TestSite.STREAM, batch, _ -> {});
            site.run(cutAfterMillis).isolate(0);
            site.run(4000).heal();
            site.run(2000);
            resend(0, batch);
            long own = Windows.of(batch.from());
            assertThat(site.run(2000).export(0, own, own).getFirst().arrived())
                    .hasValue(Promises.arrivals(site).getOrDefault(batch.digest(), -1L));
        }
    }

    @Test
    void aResendLongAfterArrivesNoMoreThoughItsMemberWasAwayOrLostItsDisk() {
        site.machine(2).kill();
        Batch batch = late("a", site.window() - 10, 1);
        SavingTest.late(site.save(0, batch));
        site.run(100_000).machine(2).start();
        resend(2, batch);
        site.run(20_000).machine(1).kill();
        site.machine(1).disk().wipe();
        site.machine(1).start();
        resend(1, batch);
        assertThat(Promises.arrivals(site.run(5000))).containsOnlyKeys(batch.digest());
    }

    @Test
    void lateRowsAreKeptAndExportedWithTheirArrivalThoughTheirOwnWindowHasExpired() {
        site.keepWindows = 600;
        site.publish();
        long now = site.run(600_000).runToPhase(300).window();
        Batch batch = late("a", now - 590, 1);
        SavingTest.late(site.save(0, batch));
        site.run(500_000);
        assertThat(site.open(0, now - 590, now)).isInstanceOf(ExportOutcome.Gone.class);
        assertThat(site.export(0, now, now)).isEmpty();
        site.exportsArrivals = true;
        for (int node = 0; node < 3; node++)
            assertThat(site.export(node, now - 5, now)).singleElement().satisfies(saved -> {
                assertThat(saved.batch().bytes()).isEqualTo(batch.bytes());
                assertThat(saved.lateWindows()).containsExactly(now - 590);
                assertThat(saved.arrived()).isEqualTo(OptionalLong.of(now));
            });
    }

    @Test
    void aLateBatchArrivesWhileItsSiteHoldsAWindow() {
        site.addProbe(0, false);
        site.run(3000).runToPhase(100).probes.getFirst().die();
        Batch batch = late("a", site.window() - 10, 1);
        assertThat(SavingTest.late(site.run(60_000).save(1, batch))).hasSize(1);
        assertThat(Promises.arrivals(site.run(300_000))).containsOnlyKeys(batch.digest());
    }

    @Test
    void aBackfillGetsOnlySoMuchOfOneWindowAndDoesNotShutOutASourceThatIsAwaited() {
        site = new TestSite(1).unsharded().start().run(20_000);
        site.addProbe(0, false);
        long held = site.run(3000).runToPhase(100).window();
        site.probes.getFirst().die();
        site.run(20_000);
        long bytes = 0, from = Windows.startMillis(held - 15);
        for (int i = 0; bytes < 64 << 20; i++) {
            Batch batch = TestSite.batch("backfill-" + i, from, from + 1000, true, 1_000_000);
            if (site.save(0, batch) instanceof SaveOutcome.Overloaded) break;
            bytes += batch.bytes().length;
        }
        assertThat(bytes).isBetween(32L << 20, 36L << 20);
        assertThat(SavingTest.late(site.save(0, late("straddling", held - 1, 2))))
                .containsExactly(held - 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void batchesThatRaceToAllMembersThroughPausesAndCutsArriveOnce(long seed) {
        site = new TestSite(seed).start().run(20_000);
        site.wires.delayNanos = 5_000_000;
        var random = new SplittableRandom(seed);
        var batches = new ArrayList<Batch>();
        for (int round = 0; round < 30; round++) {
            batches.add(late("s" + round, site.window() - 2 - random.nextInt(15), 2));
            int faulty = random.nextInt(3);
            if (round % 2 == 0) site.machine(faulty).pause();
            else site.wires.cut(site.ids.get(faulty), site.ids.get((faulty + 1) % 3));
            site.runToPhase(950);
            for (int node = 0; node < 3; node++)
                site.run(random.nextInt(30)).send(node, TestSite.STREAM, batches.getLast(), _ -> {});
            site.run(random.nextInt(3000)).heal();
            if (round % 2 == 0) site.machine(faulty).resume();
            resend(faulty, batches.getLast());
        }
        assertThat(Promises.arrivals(site.run(5000))).hasSameSizeAs(batches);
    }

    private void resend(int node, Batch batch) {
        SaveOutcome outcome = site.save(node, batch);
        for (int tries = 0; outcome instanceof SaveOutcome.Unavailable && tries < 500; tries++)
            outcome = site.run(20).save(node, batch);
        assertThat(SavingTest.late(outcome)).isNotEmpty();
    }

    private static Batch late(String source, long window, int windows) {
        return TestSite.batch(source, Windows.startMillis(window), Windows.startMillis(window + windows), true, 4);
    }
}
