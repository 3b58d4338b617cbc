package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.Topology;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.ingest.ExportOutcome;
import dev.braid.platform.Loop;
import dev.braid.sql.Intent;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Reads the changes of a table that its sealed rows may lack, or that came after a request. The table trio has every acknowledged one. */
final class OpenChanges {
    static final long RETRY_NANOS = Seconds.nanos(0.1);

    /** A change that is saved at most so many windows before its intent shows by itself that the intent has ended. */
    static final long INTENT_WINDOWS = 2;

    /** A guess of the first unsealed window may fall short by this much before it is worth asking again. */
    private static final long SLACK_WINDOWS = 2;

    /**
     * @param window the one for a change that follows these
     * @param readFrom the first that is open, or nearly so
     * @param arrivedMillis when the request arrived, by the trio's clock
     * @param saved all since the earlier of those two
     * @param underWay the intents of changes that are not among those
     */
    record Found(long window, long readFrom, long arrivedMillis, List<Batch> saved, List<Intent> underWay) {}

    private final TableAccess.Parts node;
    private final KeyedTable table;
    private final long earlierWindows;
    private final LongUnaryOperator arrivalBy;
    private final Consumer<String> trouble;
    private final Runnable progress;
    private final Consumer<Found> reply;
    private long oldestKept;
    private long readFrom;
    private long arrivedMillis;
    private long trioAheadMillis;
    private long pagePatienceNanos = Seconds.nanos(0.5);
    private boolean done;

    /**
     * It tries until it is cancelled, and tells {@code trouble} why it has to try again.
     *
     * @param earlierWindows how many it reads before the open ones in any case
     */
    OpenChanges(
            TableAccess.Parts node,
            KeyedTable table,
            long arrivedNanos,
            long earlierWindows,
            Consumer<String> trouble,
            Runnable progress,
            Consumer<Found> reply) {
        this.node = node;
        this.table = table;
        this.earlierWindows = earlierWindows;
        this.trouble = trouble;
        this.progress = progress;
        this.reply = reply;
        arrivalBy = nowMillis -> arrival(table, nowMillis, node.loop().nanos() - arrivedNanos);
        arrivedMillis = arrivalBy.applyAsLong(node.loop().wallMillis());
        oldestKept = table.table().firstWindow();
        readAgainFrom(Math.max(oldestKept, Windows.of(node.loop().wallMillis()) - 1));
    }

    static long arrival(KeyedTable table, long nowMillis, long agoNanos) {
        return Math.max(
                nowMillis - agoNanos / 1_000_000,
                Windows.startMillis(table.table().firstWindow()));
    }

    /** The trio's clock, once it has answered. */
    long trioMillis() {
        return steadyMillis() + trioAheadMillis;
    }

    void cancel() {
        done = true;
    }

    private long steadyMillis() {
        return node.loop().nanos() / 1_000_000;
    }

    private void readOpenWindows() {
        if (done) return;
        long first = Math.min(Math.max(oldestKept, readFrom - earlierWindows), Windows.of(arrivedMillis));
        node.ingest().export(Topology.TABLES, table.stream(), first, Long.MAX_VALUE, false, outcome -> {
            switch (outcome) {
                case ExportOutcome.NotYet(String reason) -> retry(reason, this::readOpenWindows);
                case ExportOutcome.Gone(long oldest) -> {
                    oldestKept = oldest;
                    arrivedMillis = Windows.startMillis(oldest);
                    readAgainFrom(oldest);
                }
                case ExportOutcome.Pages pages -> {
                    progress.run();
                    trioAheadMillis = pages.siteMillis() - steadyMillis();
                    long open = Math.max(pages.openFrom(), table.table().firstWindow());
                    arrivedMillis =
                            Math.min(arrivalBy.applyAsLong(pages.siteMillis()), Windows.endMillis(present(pages)) - 1);
                    boolean hasAll = open >= readFrom && Windows.of(arrivedMillis) >= first;
                    if (hasAll && open <= readFrom + SLACK_WINDOWS)
                        readPages(
                                pages,
                                new Found(present(pages), readFrom, arrivedMillis, new ArrayList<>(), List.of()));
                    else readAgainFrom(open);
                }
            }
        });
    }

    private void readAgainFrom(long window) {
        readFrom = window;
        node.loop().defer(this::readOpenWindows);
    }

    private void readPages(ExportOutcome.Pages pages, Found soFar) {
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
                        if (batch.lateWindows().isEmpty()) soFar.saved().add(batch.batch());
                    done = page.isEmpty();
                    if (done) reply.accept(sorted(soFar, pages.openFrom()));
                    else readPages(pages, soFar);
                },
                reason -> {
                    silence.cancel();
                    retry(reason, this::readOpenWindows);
                });
    }

    private Found sorted(Found all, long sealedBefore) {
        List<Batch> edits = all.saved().stream().filter(Intent::isEdit).toList();
        return new Found(
                windowAfter(all.window(), edits),
                all.readFrom(),
                all.arrivedMillis(),
                edits,
                Intent.underWay(table.definition(), all.saved(), sealedBefore));
    }

    /** The trio's clock only tells whether the first unsealed window has ended already. */
    private long present(ExportOutcome.Pages pages) {
        long window = Math.clamp(Windows.of(pages.siteMillis()), pages.openFrom(), pages.openFrom() + 1);
        return Math.max(table.table().firstWindow(), window);
    }

    private static long windowAfter(long present, List<Batch> saved) {
        long window = present;
        for (Batch batch : saved) window = Math.max(window, Windows.of(batch.from()));
        return window;
    }

    private void retry(String reason, Runnable step) {
        trouble.accept(reason);
        if (!done) node.loop().schedule(RETRY_NANOS, step);
    }
}
