package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.SaveOutcome;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.TableChange;
import dev.braid.platform.Loop;
import dev.braid.sql.TableEdit;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read of a table with a primary key, and the changes that follow from it. It reads the batches of the open windows from the table
 * trio, which has every acknowledged one, and numbers its own after them. No clock and no leader decides the order. A batch that turns out
 * late counts nowhere, and is sent again for a later window. It keeps its number, so it can't undo what was done since its read.
 */
final class TableSession {
    private static final long RETRY_NANOS = Seconds.nanos(0.1);
    private static final long PATIENCE_NANOS = Seconds.nanos(20);
    private static final long READ_PATIENCE_NANOS = Seconds.nanos(6);

    /** A guess of the first unsealed window may fall short by this much before it is worth asking again. */
    private static final long SLACK_WINDOWS = 2;

    /** A trio takes no batch from over 10 s ahead. */
    private static final long MOST_LEAD_WINDOWS = 7;

    /** The rows are copied a few times more on their way into a reply or a batch. */
    private static final int HEAP_SHARE = 8;

    /** @param rows null unless they were asked for */
    private record Computed(List<Integer> counts, Batch batch, byte @Nullable [] rows) {}

    private final TableAccess.Parts node;
    private final KeyedTable table;
    private final List<TableChange> changes;
    private final boolean wantsRows;
    private final Consumer<TableAccess.Outcome> reply;
    private final Loop.Timer timeout;
    private Runnable cancelFetch = () -> {};
    private String trouble = "it does not answer";
    private long readFrom;

    private long leadWindows;
    private boolean mayBeSaved;
    private boolean done;

    TableSession(
            TableAccess.Parts node,
            KeyedTable table,
            List<TableChange> changes,
            long deadlineNanos,
            Consumer<TableAccess.Outcome> reply) {
        this.node = node;
        this.table = table;
        this.changes = changes;
        wantsRows = changes.isEmpty();
        this.reply = reply;
        readFrom = Math.max(table.table().firstWindow(), present() - 1);
        timeout = node.loop()
                .schedule(
                        Math.min(deadlineNanos - node.loop().nanos(), wantsRows ? READ_PATIENCE_NANOS : PATIENCE_NANOS),
                        this::giveUp);
        readOpenWindows();
    }

    private long present() {
        return Windows.of(node.loop().wallMillis());
    }

    private void readOpenWindows() {
        if (done) return;
        node.ingest().export(Topology.TABLES, table.stream(), readFrom, Long.MAX_VALUE, false, outcome -> {
            switch (outcome) {
                case ExportOutcome.NotYet(String reason) -> retry(reason, this::readOpenWindows);
                case ExportOutcome.Gone(long oldest) -> readAgainFrom(oldest);
                case ExportOutcome.Pages pages -> {
                    long open = Math.max(pages.sealedBefore(), table.table().firstWindow());
                    if (open < readFrom || open > readFrom + SLACK_WINDOWS) readAgainFrom(open);
                    else readPages(pages, new ArrayList<>());
                }
            }
        });
    }

    private void readAgainFrom(long window) {
        readFrom = window;
        node.loop().defer(this::readOpenWindows);
    }

    private void readPages(ExportOutcome.Pages pages, List<Batch> saved) {
        if (done) return;
        pages.next(
                page -> {
                    for (ExportOutcome.SavedBatch batch : page)
                        if (batch.lateWindows().isEmpty()) saved.add(batch.batch());
                    if (page.isEmpty()) readEarlierRows(windowAfter(pages.sealedBefore(), saved), saved);
                    else readPages(pages, saved);
                },
                reason -> retry(reason, this::readOpenWindows));
    }

    /** This node's clock only tells whether the first unsealed window has ended already. */
    private long windowAfter(long sealedBefore, List<Batch> saved) {
        long window = Math.max(table.table().firstWindow(), Math.clamp(present(), sealedBefore, sealedBefore + 1));
        for (Batch batch : saved) window = Math.max(window, Windows.of(batch.from()));
        return window;
    }

    private void readEarlierRows(long window, List<Batch> saved) {
        boolean needed = wantsRows || changes.stream().anyMatch(TableEdit::readsRows);
        if (!needed || readFrom <= table.table().firstWindow()) compute(window, List.of(), saved);
        else
            cancelFetch = node.replicas().fetchTable(table.table(), readFrom, parts -> {
                if (parts == null) retry("no member has the table", this::readOpenWindows);
                else compute(window, parts, saved);
            });
    }

    private void compute(long window, List<byte[]> parts, List<Batch> saved) {
        long writer = node.loop().random().nextLong();
        node.loop()
                .offload(
                        Loop.Priority.PROTECTED_QUERY,
                        () -> {
                            try {
                                var edit = new TableEdit(
                                        table.definition(), window, writer, node.heapBytes() / HEAP_SHARE);
                                parts.forEach(edit::addPart);
                                saved.forEach(edit::addSaved);
                                List<Integer> counts =
                                        changes.stream().map(edit::apply).toList();
                                var computed = new Computed(
                                        counts, edit.batch(), wantsRows ? JsonRows.array(edit.rows()) : null);
                                if (computed.batch().bytes().length > Batch.MAX_BYTES)
                                    return refusal(
                                            413,
                                            "these changes take over " + (Batch.MAX_BYTES >> 20)
                                                    + " MiB; make fewer at once");
                                return () -> begin(window, computed);
                            } catch (QueryLimitException | MalformedException e) {
                                return refusal(
                                        422,
                                        table.name()
                                                + (wantsRows ? " can't be read: " : " was not changed: ")
                                                + e.getMessage());
                            }
                        },
                        Runnable::run);
    }

    private Runnable refusal(int status, String reason) {
        return () -> end(new TableAccess.Refused(new Refusal(status, reason)));
    }

    private void begin(long window, Computed computed) {
        if (computed.batch().rowCount() == 0) end(new TableAccess.Done(window + 1, computed.counts(), computed.rows()));
        else if (node.hasJustWoken().getAsBoolean())
            refusal(
                            503,
                            "this node has just stood still, so the request may be an old one; nothing was changed, so try again")
                    .run();
        else save(computed.batch(), computed.counts());
    }

    /** The same batch counts once, however often it is sent. */
    private void save(Batch batch, List<Integer> counts) {
        if (done) return;
        mayBeSaved = true;
        long window = Windows.of(batch.from());
        node.ingest().save(Topology.TABLES, table.stream(), batch, saved -> {
            switch (saved) {
                case SaveOutcome.Saved receipt
                when receipt.lateWindows().isEmpty() -> end(new TableAccess.Done(window + 1, counts, null));
                case SaveOutcome.Saved receipt ->
                    saveLater(batch, counts, Math.max(window + 1, Windows.of(receipt.openFromMillis())));
                // It is too far ahead, and will fit in time. An earlier window would show it before changes that it
                // comes after.
                case SaveOutcome.OutOfTime(String reason, long serverMillis)
                when batch.from() > serverMillis -> retry(reason, () -> save(batch, counts));
                case SaveOutcome.OutOfTime(var _, long serverMillis) ->
                    saveLater(batch, counts, Windows.of(serverMillis));
                case SaveOutcome.Overloaded(String reason) -> retry(reason, () -> save(batch, counts));
                case SaveOutcome.Unavailable(String reason) -> retry(reason, () -> save(batch, counts));
                case SaveOutcome.Overlaps _ -> throw new IllegalStateException("a one-off overlaps nothing");
            }
        });
    }

    /** A large batch may take longer to copy than a window lasts, so each further try aims further ahead. */
    private void saveLater(Batch batch, List<Integer> counts, long openWindow) {
        Batch later = batch.stampedAt(Windows.startMillis(openWindow + leadWindows));
        leadWindows = Math.min(2 * leadWindows + 1, MOST_LEAD_WINDOWS);
        trouble = "it is too slow to save these changes in the present window";
        node.loop().defer(() -> save(later, counts));
    }

    private void retry(String reason, Runnable step) {
        trouble = reason;
        if (!done) node.loop().schedule(RETRY_NANOS, step);
    }

    private void giveUp() {
        end(new TableAccess.Refused(new Refusal(
                503,
                "the trio that keeps " + table.name() + " failed, since " + trouble + "; "
                        + (mayBeSaved ? "the outcome is open" : "nothing was changed")
                        + ". See `braid status`, and try again")));
    }

    private void end(TableAccess.Outcome outcome) {
        if (done) return;
        done = true;
        timeout.cancel();
        cancelFetch.run();
        reply.accept(outcome);
    }
}
