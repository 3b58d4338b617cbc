package dev.braid.ingest;

import static dev.braid.ingest.TestSite.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.braid.frame.Batch;
import dev.braid.frame.StreamDefinition;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading an old page of a busy index takes a tenth of a second, so no member's loop may wait for one. */
class OldPagesTest {
    private static final String READ_ON_LOOP = "braid_ingest_loop_read_entries_total";
    private static final int SECONDS = 150;

    private final TestSite site = new TestSite(1).unsharded();
    private final long first;

    OldPagesTest() {
        site.follows = false;
        site.exportsArrivals = true;
        site.streams = List.of(site.streams.getFirst(), StreamDefinition.withDefaultGraces("quiet", TestSite.SCHEMA));
        site.start().addProbes(12, false);
        first = site.run(3000).window();
        site.run((SECONDS + 40) * 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void aLongBatchAndItsResendsAreSaved(int rows) {
        Batch batch = longBatch("woken", rows);
        for (int node = 0; node < 3; node++)
            assertThat(SavingTest.late(site.save(node, batch))).hasSize(SECONDS);
        site.run(3000);
        assertThat(site.counted(READ_ON_LOOP)).isZero();
    }

    /** The seals of its newest windows may name it before a peer has read its pages. */
    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void aLongBatchReachesIntoOpenWindowsWhileReadsAreSlow(int rows) {
        site.world.machines().forEach(machine -> machine.extraWorkNanos = 60_000_000);
        long from = Windows.startMillis(first + 70), until = site.world.millis() + 3000;
        Batch batch = TestSite.batch("woken", from, until, false, rows);
        assertThat(site.save(0, batch)).isInstanceOf(SaveOutcome.Saved.class);
        site.run(5000);
        assertThat(site.counted(READ_ON_LOOP)).isZero();
    }

    @Test
    void aMemberThatMissedALongBatchFetchesIt() {
        site.isolate(2);
        assertThat(site.run(3000).save(0, longBatch("woken", 150))).isInstanceOf(SaveOutcome.Saved.class);
        site.heal();
        assertThat(site.run(10_000).export(2, first, first))
                .anyMatch(saved -> saved.batch().source().equals("woken"));
        assertThat(site.counted(READ_ON_LOOP))
                .as("one page, for a notice that came before its batch")
                .isLessThan(500);
    }

    @Test
    void aLongBatchThatOverlapsItsSourceInEveryPageIsRefused() {
        assertThat(site.save(0, longBatch("probe-3", 10))).isInstanceOf(SaveOutcome.Overlaps.class);
        assertThat(site.counted(READ_ON_LOOP)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"quiet", STREAM})
    void aLongRangeIsExported(String stream) {
        var pages = (ExportOutcome.Pages) site.<ExportOutcome>await(reply -> site.machine(0)
                .run(() -> site.ingest(0).export(TestSite.SITE, stream, first, first + SECONDS, true, reply)));
        int batches = 0;
        for (int size = 1; size > 0; batches += size)
            size = site.<Integer>await(reply ->
                    site.machine(0).run(() -> pages.next(page -> reply.accept(page.size()), reason -> fail(reason))));
        if (stream.equals(STREAM)) assertThat(batches).isGreaterThan(12 * SECONDS);
        else assertThat(batches).isZero();
        assertThat(site.counted(READ_ON_LOOP)).isZero();
    }

    @Test
    void stagesCatchUpFromManyPagesAtOnce() {
        var windows = new ArrayList<SealedLog.SealedWindow>();
        SealedLog log = site.ingest(0).sealedLog(TestSite.SITE);
        for (int step = 0; step < 10; step++) {
            for (int stage = 0; stage < 10; stage++) {
                long window = first + 14 * stage + step;
                site.machine(0).run(() -> log.readWithArrivals(window, STREAM, windows::add, () -> fail("gone")));
            }
            site.run(200);
        }
        assertThat(windows).hasSize(100).allMatch(window -> window.batches().size() >= 12);
        assertThat(site.counted(READ_ON_LOOP)).isZero();
    }

    private Batch longBatch(String source, int rows) {
        return TestSite.batch(source, Windows.startMillis(first), Windows.startMillis(first + SECONDS), false, rows);
    }
}
