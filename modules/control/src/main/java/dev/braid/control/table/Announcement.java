package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.Topology;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.ingest.SaveOutcome;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.platform.Loop;
import dev.braid.sql.ChangeOrder;
import dev.braid.sql.Intent;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's {@linkplain Intent intents} saved while it runs. An insertion and a deletion that both read while theirs stand can't
 * both miss the other.
 */
final class Announcement {
    private static final long NO_WINDOW = Long.MIN_VALUE;
    private static final int MOST_ROWS = 100;
    private static final long RENEWAL_NANOS = Seconds.nanos(1);

    /** Every deletion that is promised to come after an insertion arrives, and so reads, at least this much later. */
    private static final long PROMPT_NANOS = Seconds.nanos(1);

    /** Deletions wait this long for a writer that has died. A trio takes no batch from over 10 s ahead. */
    private static final long LEAST_LEAD_MILLIS = OpenChanges.INTENT_WINDOWS * Windows.LENGTH_MILLIS,
            MOST_LEAD_MILLIS = 9000;

    private final TableAccess.Parts node;
    private final KeyedTable table;
    private final List<TableAccess.Request> requests;
    private final Arrival arrival;
    private final long writer;
    private final Consumer<String> trouble;

    /** By this node's clock, unless the trio's has shown that to be wrong. */
    private long arrivedMillis;

    /** By how much that may still be ahead of the trio's clock. */
    private long aheadMillis;

    private @Nullable OpenChanges clockReading;
    private List<Intent> intents = List.of();
    private long sentThrough = NO_WINDOW, savedThrough = NO_WINDOW, wantedThrough = NO_WINDOW;
    private long standsSinceNanos;

    /** The writers that were also replacing all rows. Null before the first reading. */
    private @Nullable List<Long> rivals;

    private long rivalsReadNanos;
    private @Nullable Runnable waiting;
    private Loop.Timer renewal = () -> {};
    private boolean isSending, isDateChecked, hasEnded;

    Announcement(
            TableAccess.Parts node,
            KeyedTable table,
            List<TableAccess.Request> requests,
            Arrival arrival,
            long writer,
            Consumer<String> trouble) {
        this.node = node;
        this.table = table;
        this.requests = requests;
        this.arrival = arrival;
        this.writer = writer;
        this.trouble = trouble;
        date(node.loop().wallMillis() - elapsedMillis());
        renew();
    }

    private void date(long millis) {
        arrivedMillis = millis;
        savedThrough = NO_WINDOW;
        sentThrough = Math.min(sentThrough, Windows.of(trioMillis() + MOST_LEAD_MILLIS));
        Rows rows = insertedRows();
        intents = requests.stream()
                .filter(request -> request.caller().tenant() == null
                        || table.definition().tenantAccess() == TableDefinition.TenantAccess.CHANGE)
                .map(request -> request.intent(writer, millis, arrival.doubtMillis(), rows))
                .filter(intent -> intent.inserts() || intent.deletes())
                .distinct()
                .toList();
    }

    /** Null unless they are few. Each leaves its key in the table for a while, which no tenant's quota would count. */
    private @Nullable Rows insertedRows() {
        var all = new Rows(table.definition().columns());
        for (TableAccess.Request request : requests) {
            if (!request.isSmall() || request.caller().tenant() != null) return null;
            for (TableChange change : request.changes())
                if (change instanceof TableChange.Insert(Rows rows) && all.size() + rows.size() <= MOST_ROWS)
                    for (int row = 0; row < rows.size(); row++) all.addFrom(rows, row);
                else if (!change.deletes()) return null;
        }
        return all;
    }

    /** Compares this node's clock with the trio's, as a reading that began then has found it. */
    void checkDate(OpenChanges.Found found, long sinceNanos) {
        if (isDateChecked) return;
        isDateChecked = true;
        long ahead = arrivedMillis - found.arrivedMillis(),
                wayMillis = (node.loop().nanos() - sinceNanos) / 1_000_000;
        if (Math.max(-ahead, ahead - wayMillis) <= Intent.MOST_ERROR_MILLIS)
            aheadMillis = Math.clamp(ahead, 0, MOST_LEAD_MILLIS - LEAST_LEAD_MILLIS);
        else {
            date(found.arrivedMillis());
            renew();
        }
    }

    /** A refusal for a wrong clock may come as any other, and name no time. */
    private void readClock() {
        long sinceNanos = node.loop().nanos();
        if (!isDateChecked && clockReading == null)
            clockReading = new OpenChanges(
                    node, table, arrival.earliestNanos(), 0, trouble, () -> {}, found -> checkDate(found, sinceNanos));
    }

    boolean deletes() {
        return intents.stream().anyMatch(Intent::deletes);
    }

    /** Otherwise a reading that begins now is likely to be {@linkplain #coversReading covered}. */
    boolean mustPrecedeReading() {
        return deletes() || node.loop().nanos() - arrival.earliestNanos() >= PROMPT_NANOS;
    }

    /** Goes on once the intents stand, and do so until this window is sealed. */
    void onceSaved(long window, Runnable then) {
        wantedThrough = Math.max(wantedThrough, window);
        if (intents.isEmpty() || savedThrough >= wantedThrough) then.run();
        else {
            waiting = then;
            renew();
        }
    }

    /** Whether changes may be saved that follow from a reading which began then. */
    boolean coversReading(long sinceNanos) {
        return intents.isEmpty() || sinceNanos - standsSinceNanos >= 0 || (!deletes() && !isHeldUp());
    }

    private boolean isHeldUp() {
        return savedThrough != NO_WINDOW && standsSinceNanos - arrival.earliestNanos() >= PROMPT_NANOS;
    }

    /** The insertions whose end its deletions must wait for, by a reading that began then. */
    List<Intent> earlier(List<Intent> underWay, long sinceNanos) {
        // A rival that comes after the first reading sees these intents, so a steady run of them refuses nobody.
        if (rivals == null || !coversReading(rivalsReadNanos)) {
            rivalsReadNanos = sinceNanos;
            rivals = underWay.stream()
                    .filter(other -> intents.stream().anyMatch(own -> own.rivals(other)))
                    .map(Intent::writer)
                    .toList();
        }
        List<Long> known = rivals;
        return underWay.stream()
                .filter(other ->
                        known.contains(other.writer()) || intents.stream().anyMatch(own -> own.comesAfter(other)))
                .toList();
    }

    /** Whether one of those may be waiting in turn, since neither knows when it arrived. */
    boolean mayBeAwaitedBy(Intent earlier) {
        return earlier.deletes() && earlier.earliestMillis() >= arrivedMillis;
    }

    /** The later deletions that may have missed its insertions. */
    List<Intent> overtakers(List<Intent> underWay) {
        return underWay.stream()
                .filter(other -> !ChangeOrder.shareAConnection(writer, other.writer()))
                .filter(other -> isHeldUp() && intents.stream().anyMatch(other::comesAfter))
                .toList();
    }

    private void renew() {
        if (isSending || hasEnded || intents.isEmpty()) return;
        renewal.cancel();
        // A large batch holds up the renewals behind it.
        long lead = requests.getFirst().isSmall() ? LEAST_LEAD_MILLIS + elapsedMillis() / 2 : MOST_LEAD_MILLIS;
        long window =
                Math.max(wantedThrough, Windows.of(trioMillis() + Math.min(lead, MOST_LEAD_MILLIS - aheadMillis)));
        long dateMillis = arrivedMillis, sentNanos = node.loop().nanos();

        sentThrough = Math.max(sentThrough, window);
        isSending = true;
        save(Intent.batchOf(intents, table.definition(), window), outcome -> {
            isSending = false;
            if (hasEnded) return;
            switch (outcome) {
                case SaveOutcome.Saved receipt
                when !receipt.lateWindows().isEmpty() ->
                    wantedThrough = Math.max(wantedThrough, Windows.of(receipt.openFromMillis() + LEAST_LEAD_MILLIS));
                case SaveOutcome.Saved receipt -> {
                    if (dateMillis == arrivedMillis) extend(window, receipt);
                }
                case SaveOutcome.OutOfTime(var _, long serverMillis) -> date(serverMillis - elapsedMillis());
                case SaveOutcome.Overloaded(String reason) -> trouble.accept(reason);
                case SaveOutcome.Unavailable(String reason) -> {
                    trouble.accept(reason);
                    readClock();
                }
                case SaveOutcome.Overlaps _ -> throw new IllegalStateException("a one-off overlaps nothing");
            }
            goOn(sentNanos);
        });
    }

    private void extend(long window, SaveOutcome.Saved receipt) {
        // The member that answers may not have heard of the newest seal.
        boolean mayHaveLapsed = Windows.of(Math.max(receipt.openFromMillis(), trioMillis())) > savedThrough;
        if (mayHaveLapsed) standsSinceNanos = node.loop().nanos();
        savedThrough = Math.max(savedThrough, window);
    }

    private void goOn(long sentNanos) {
        boolean stands = savedThrough != NO_WINDOW && savedThrough >= wantedThrough;
        long waitNanos = sentNanos
                + (stands ? RENEWAL_NANOS : OpenChanges.RETRY_NANOS)
                - node.loop().nanos();
        renewal = node.loop().schedule(Math.max(0, waitNanos), this::renew);
        if (stands && waiting instanceof Runnable step) {
            waiting = null;
            step.run();
        }
    }

    /** The intents lapse by themselves, as they must if the changes may yet be saved. */
    void stop() {
        hasEnded = true;
        if (clockReading != null) clockReading.cancel();
        renewal.cancel();
    }

    void endUnsaved() {
        endWith(NO_WINDOW);
    }

    /** The changes are saved in this window. */
    void endWith(long window) {
        if (!hasEnded && sentThrough > window + OpenChanges.INTENT_WINDOWS)
            save(Intent.endOf(writer, window, table.definition(), sentThrough), _ -> {});
        stop();
    }

    private void save(Batch batch, Consumer<SaveOutcome> reply) {
        node.ingest().save(Topology.TABLES, table.stream(), batch, reply);
    }

    private long trioMillis() {
        return arrivedMillis + elapsedMillis();
    }

    private long elapsedMillis() {
        return (node.loop().nanos() - arrival.earliestNanos()) / 1_000_000;
    }
}
