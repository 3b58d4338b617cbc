package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.client.Nodes;
import dev.braid.client.Receipt;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells the user how sending goes: every five seconds, and at the end. */
final class SendProgress {
    private static final long EVERY_NANOS = 5_000_000_000L;
    private static final int MOST_UNPACED_NOTICES = 20;

    private final Consumer<String> log;
    private final AtomicLong read = new AtomicLong();
    private long saved;
    private long late;
    private long skipped;
    private long lostBatches;
    private long notices;
    private long noticedAt;
    private long rejected;
    private long reportedAt = System.nanoTime();
    private volatile boolean gapped;
    private volatile boolean hasSeenOldRow;
    private volatile Supplier<String> place = () -> "";

    SendProgress(Consumer<String> log) {
        this.log = log;
    }

    /** Wraps a file, so that reports can say how far into it the reading is. */
    InputStream watch(Path file) throws IOException {
        long size = Files.size(file);
        var position = new AtomicLong();
        place = () -> size == 0 ? "" : " (" + 100 * position.get() / size + "% of " + file.getFileName() + " read)";
        return new FilterInputStream(Files.newInputStream(file)) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                position.addAndGet(Math.max(0, count));
                return count;
            }
        };
    }

    void rowSent() {
        read.incrementAndGet();
    }

    /** The same for one that has a time of its own. */
    void rowSent(long ownMillis, boolean isLate, boolean mayBeRecording) {
        rowSent();
        if (hasSeenOldRow || !isLate) return;
        hasSeenOldRow = true;
        log.accept("rows that are over 5 s old keep their times, and are late. The first is of "
                + Instant.ofEpochMilli(ownMillis)
                + (mayBeRecording ? ". To play a recording from now on, give --speed" : ""));
    }

    /** Passes rows on, and reports what else a format finds. */
    Format.Sink reporting(String input, boolean live, Format.Sink rows) {
        return new Format.Sink() {
            @Override
            public void row(List<@Nullable Object> values) throws IOException {
                rows.row(values);
            }

            @Override
            public void change(long millis, Format.Change change) throws IOException {
                rows.change(millis, change);
            }

            @Override
            public boolean isLive() {
                return live;
            }

            @Override
            public void bad(MalformedException cause) {
                if (!live) throw cause;
                skip(input + ": " + cause.getMessage());
            }

            @Override
            public void remark(String message) {
                notice(message);
            }

            @Override
            public void feedFails(String message) throws IOException {
                notice(message);
                if (live) gapped = true;
                rows.feedFails(message);
            }
        };
    }

    /** @param mayLoseBatches whether the input's later rows are right without a batch that is lost */
    StreamWriter.Listener listener(Schema schema, Runnable onSaved, boolean mayLoseBatches) {
        return new StreamWriter.Listener() {
            @Override
            public void saved(Batch batch, Receipt receipt) {
                count(receipt, lateRows(batch, schema, receipt));
                onSaved.run();
            }

            @Override
            public void delayed(IOException cause) {
                SendProgress.this.delayed(cause);
            }

            @Override
            public boolean goesOnAfter(IOException loss) {
                if (mayLoseBatches) lose(loss);
                return mayLoseBatches;
            }
        };
    }

    synchronized boolean everyRowCounts() {
        return skipped == 0 && rejected == 0 && late == 0 && lostBatches == 0 && !gapped;
    }

    synchronized void skip(String cause) {
        skipped++;
        notice("skipped " + cause);
    }

    private synchronized void lose(IOException loss) {
        lostBatches++;
        notice(String.valueOf(loss.getMessage()));
    }

    /** An input in the wrong format must not flood the log. */
    synchronized void notice(String message) {
        if (++notices > MOST_UNPACED_NOTICES && System.nanoTime() - noticedAt < EVERY_NANOS) return;
        noticedAt = System.nanoTime();
        log.accept(message);
    }

    private static long lateRows(Batch batch, Schema schema, Receipt receipt) {
        if (receipt.lateWindows().isEmpty()) return 0;
        var rows = new Rows(schema);
        batch.appendTo(rows);
        return IntStream.range(0, rows.size())
                .filter(row ->
                        receipt.lateWindows().contains(Windows.of(rows.longs(0).get(row))))
                .count();
    }

    private synchronized void count(Receipt receipt, long lateRows) {
        saved += receipt.saved();
        late += lateRows;
        if (rejected == 0 && !receipt.rejected().isEmpty())
            log.accept("a row was rejected: " + receipt.rejected().getFirst());
        rejected += receipt.rejected().size();
        reportIfDue(this::summary);
    }

    synchronized void delayed(IOException cause) {
        reportIfDue(() -> summary() + "; still trying after: " + Nodes.explain(cause));
    }

    synchronized String summary() {
        return read + " rows sent, " + saved + " saved" + (rejected == 0 ? "" : ", " + rejected + " rejected")
                + (late == 0 ? "" : ", " + late + " late") + (skipped == 0 ? "" : ", " + skipped + " records skipped")
                + (lostBatches == 0 ? "" : ", " + lostBatches + " batches set aside")
                + (gapped ? ", and a gap where the feed failed" : "") + place.get();
    }

    private void reportIfDue(Supplier<String> report) {
        if (System.nanoTime() - reportedAt < EVERY_NANOS) return;
        reportedAt = System.nanoTime();
        log.accept(report.get());
    }
}
