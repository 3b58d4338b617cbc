package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.Topology;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.ingest.ExportOutcome;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the newest batches of one of the table trio's streams: those that a table's sealed rows may lack. The trio has every acknowledged one. */
final class OpenChanges {
    static final long RETRY_NANOS = Seconds.nanos(0.1);

    /** A guess of the first unsealed window may fall short by this much before it is worth asking again. */
    private static final long SLACK_WINDOWS = 2;

    /**
     * @param window the one for a change that follows these
     * @param openFrom the first that was not sealed
     * @param savedFrom the first that was read, which is later than wanted if the log has expired
     * @param trioMillis the trio's clock as the reading ended
     */
    record Found(long window, long openFrom, long savedFrom, long trioMillis, List<Batch> saved) {}

    private final TableAccess.Parts node;
    private final String stream;
    private final long firstWindow;
    private final long wantedFrom;
    private final long earlierWindows;
    private final Consumer<String> trouble;
    private final Runnable progress;
    private final Consumer<Found> reply;
    private long oldestKept;
    private long openGuess;
    private long pagePatienceNanos = Seconds.nanos(0.5);
    private boolean done;

    OpenChanges(
            TableAccess.Parts node,
            KeyedTable table,
            long wantedFrom,
            long earlierWindows,
            Consumer<String> trouble,
            Runnable progress,
            Consumer<Found> reply) {
        this(node, table.stream(), table.table().firstWindow(), wantedFrom, earlierWindows, trouble, progress, reply);
    }

    /**
     * It tries until it is cancelled, and tells {@code trouble} why it has to try again.
     *
     * @param firstWindow the stream has nothing before this one
     * @param wantedFrom it reads from this window on, if that is not open any more
     * @param earlierWindows how many it reads before the open ones in any case
     */
    OpenChanges(
            TableAccess.Parts node,
            String stream,
            long firstWindow,
            long wantedFrom,
            long earlierWindows,
            Consumer<String> trouble,
            Runnable progress,
            Consumer<Found> reply) {
        this.node = node;
        this.stream = stream;
        this.firstWindow = firstWindow;
        this.wantedFrom = wantedFrom;
        this.earlierWindows = earlierWindows;
        this.trouble = trouble;
        this.progress = progress;
        this.reply = reply;
        oldestKept = firstWindow;
        readAgainFrom(Math.max(oldestKept, Windows.of(node.loop().wallMillis()) - 1));
    }

    void cancel() {
        done = true;
    }

    private void readOpenWindows() {
        if (done) return;
        long guess = openGuess, first = Math.max(oldestKept, Math.min(guess - earlierWindows, wantedFrom));
        node.ingest().export(Topology.TABLES, stream, first, Long.MAX_VALUE, false, outcome -> {
            switch (outcome) {
                case ExportOutcome.NotYet(String reason) -> retry(reason);
                case ExportOutcome.Gone(long oldest) -> {
                    oldestKept = oldest;
                    readAgainFrom(Math.max(guess, oldest));
                }
                case ExportOutcome.Pages pages -> {
                    progress.run();
                    long open = Math.max(pages.openFrom(), oldestKept);
                    if (open < guess || open > guess + SLACK_WINDOWS) readAgainFrom(open);
                    else readPages(pages, first, open, pages.siteMillis() - steadyMillis(), new ArrayList<>());
                }
            }
        });
    }

    private long steadyMillis() {
        return node.loop().nanos() / 1_000_000;
    }

    private void readAgainFrom(long window) {
        openGuess = window;
        node.loop().defer(this::readOpenWindows);
    }

    private void readPages(ExportOutcome.Pages pages, long first, long open, long aheadMillis, List<Batch> saved) {
        if (done) return;
        // Its member may have died. If it is only slow, the first reading to end counts.
        Loop.Timer silence = node.loop().schedule(pagePatienceNanos, () -> {
            pagePatienceNanos *= 4;
            readOpenWindows();
        });
        pages.next(
                page -> {
                    silence.cancel();
                    if (done) return;
                    progress.run();
                    for (ExportOutcome.SavedBatch batch : page)
                        if (batch.lateWindows().isEmpty()) saved.add(batch.batch());
                    done = page.isEmpty();
                    if (done)
                        reply.accept(
                                new Found(windowAfter(pages, saved), open, first, steadyMillis() + aheadMillis, saved));
                    else readPages(pages, first, open, aheadMillis, saved);
                },
                reason -> {
                    silence.cancel();
                    retry(reason);
                });
    }

    /** The trio's clock only tells whether the first unsealed window has ended already. */
    private long windowAfter(ExportOutcome.Pages pages, List<Batch> saved) {
        long window = Math.clamp(Windows.of(pages.siteMillis()), pages.openFrom(), pages.openFrom() + 1);
        for (Batch batch : saved) window = Math.max(window, Windows.of(batch.from()));
        return Math.max(firstWindow, window);
    }

    private void retry(String reason) {
        trouble.accept(reason);
        if (!done) node.loop().schedule(RETRY_NANOS, this::readOpenWindows);
    }
}
