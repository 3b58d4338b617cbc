package dev.braid.ingest;

import static dev.braid.ingest.TestSite.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** After an outage, each source sends its backlog as one batch. */
class LongBatchTest {
    private static final int SOURCES = 12, SECONDS = 20, ROWS = 1_000_000;

    @Test
    void aWindowIsReadWithItsOwnRowsAndNotTheWholeBacklog() {
        var site = new TestSite(1).unsharded();
        site.follows = false;
        site.start();
        long first = site.window() + 2;
        long from = Windows.startMillis(first);
        for (int i = 0; i < SOURCES; i++) site.save(0, TestSite.batch("p" + i, site.world.millis(), from, false, 0));
        site.run(from - site.world.millis() + SECONDS * 1000);
        for (int i = 0; i < SOURCES; i++)
            assertThat(site.save(0, TestSite.batch("p" + i, from, from + SECONDS * 1000, true, ROWS)))
                    .isInstanceOfSatisfying(
                            SaveOutcome.Saved.class,
                            saved -> assertThat(saved.lateWindows()).isEmpty());
        site.run(3000);

        long window = first + 7;
        var replies = new ArrayList<SealedLog.SealedWindow>();
        site.machine(1)
                .run(() ->
                        site.ingest(1).sealedLog(TestSite.SITE).read(window, STREAM, replies::add, () -> fail("gone")));
        site.run(1000);
        var rowsBySource = new TreeMap<String, Integer>();
        long bytes = 0;
        for (Batch batch : replies.getFirst().batches()) {
            bytes += batch.bytes().length;
            var rows = new Rows(TestSite.SCHEMA);
            batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++)
                if (Windows.of(rows.longs(0).get(row)) == window) rowsBySource.merge(batch.source(), 1, Integer::sum);
        }
        assertThat(rowsBySource.values()).hasSize(SOURCES).containsOnly(ROWS / SECONDS);
        assertThat(bytes).as("of a backlog of 24 MB").isLessThan(2_000_000);
    }
}
