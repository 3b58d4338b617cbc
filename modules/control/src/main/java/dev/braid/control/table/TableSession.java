package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.Topology;
import dev.braid.control.Caller;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.ingest.SaveOutcome;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.platform.Loop;
import dev.braid.sql.Amount;
import dev.braid.sql.ChangeOrder;
import dev.braid.sql.Intent;
import dev.braid.sql.Swaps;
import dev.braid.sql.TableEdit;
import dev.braid.sql.TableView;
import dev.braid.sql.TenantParts;
import dev.braid.sql.TenantView;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One read of a table with a primary key, and the changes that follow from it. It reads the batches since its first request arrived from the
 * table trio, which has every acknowledged one, and numbers its own by those and that time. A batch that turns out late counts nowhere, and is
 * sent again for a later window. It keeps its number, so it can't undo what was done since. A deletion by a condition has no number, and
 * is ordered by an {@link Announcement}.
 */
final class TableSession {
    static final long PATIENCE_NANOS = Seconds.nanos(20);

    /** A trio takes no batch from over 10 s ahead. */
    private static final long MOST_LEAD_MILLIS = 7000;

    /** About the way to a far trio, and on to a second member. */
    private static final long LEAD_STEP_MILLIS = 250;

    /** A write lands within so many windows of its request, if it claimed keys. Rivals look back further, to allow for clocks. */
    private static final long CLAIM_WINDOWS = 30;

    private static final long CLAIMS_REACH_NANOS = Seconds.nanos(45);

    private final TableAccess.Parts node;
    private final TenantReads tenantReads;
    private final KeyedTable table;
    private final List<TableAccess.Request> requests;
    private final boolean wantsRows;
    private final long writer;
    private final long arrivedNanos;
    private final long doubtMillis;
    private final Consumer<List<TableAccess.Outcome>> reply;
    private final Announcement announcement;
    private final Patience patience;
    private final Runnable cancelCheck;
    private Runnable cancelRead = () -> {};
    private String trouble = "it does not answer";

    /** What each request gets once the batch is saved. Empty until that has been computed. */
    private List<TableAccess.Outcome> outcomes = List.of();

    /** When the first request arrived by the trio's clock, once keys have been claimed. */
    private OptionalLong claimedAtMillis = OptionalLong.empty();

    /** Takes the first window that sees the batch. */
    private LongConsumer onSaved = this::confirm;

    /** What waits for the trio's word that the table stands. Null once that has come. */
    private @Nullable Runnable awaitingCheck = () -> {};

    /** The requests whose tokens were no longer good after the last reading. */
    private List<TableAccess.Request> revoked = List.of();

    private @Nullable SealedRows sealedRows;
    /** The earlier insertions that were under way at the last reading. */
    private List<Intent> awaited = List.of();

    private final Set<Long> unrelatedWriters = new HashSet<>();
    private boolean hasWaited;
    private long readSinceNanos;
    private Amount deletedKeys = Amount.NONE;
    private long computedFor;
    private long leadMillis;

    /** The earliest that the first request can have arrived by the trio's clock, and the latest. The reading's way here is not known. */
    private long arrivedFromMillis, arrivedByMillis;

    private boolean hasRetried;
    private boolean mayBeSaved;
    private boolean done;

    TableSession(
            TableAccess.Parts node,
            TenantReads tenantReads,
            TrioChecks checks,
            KeyedTable table,
            List<TableAccess.Request> requests,
            long deadlineNanos,
            Consumer<List<TableAccess.Outcome>> reply) {
        this.node = node;
        this.tenantReads = tenantReads;
        this.table = table;
        this.requests = requests;
        wantsRows = requests.getFirst().isRead();
        this.reply = reply;

        Arrival arrival = requests.stream()
                .map(TableAccess.Request::arrival)
                .reduce(Arrival::and)
                .orElseThrow();
        writer = ChangeOrder.writer(node.loop().random().nextLong(), arrival.connection());
        arrivedNanos = arrival.earliestNanos();
        doubtMillis = arrival.doubtMillis();
        patience = patience(deadlineNanos - node.loop().nanos());
        announcement = new Announcement(node, table, requests, arrival, writer, reason -> trouble = reason);
        cancelCheck = checks.check(table, this::checked);
        // The fetch takes the time in which the intent is saved.
        if (announcement.deletes() && requests.getFirst().soleTenant() == null)
            sealedRows = new SealedRows(
                    node, table, Windows.of(node.loop().wallMillis()) - 1, patience::progressed, this::lackRoom);
        if (announcement.mustPrecedeReading())
            announcement.onceSaved(table.table().firstWindow(), this::read);
        else read();
    }

    private Patience patience(long leftNanos) {
        if (!wantsRows) return Patience.fixed(node.loop(), Math.min(leftNanos, PATIENCE_NANOS), this::giveUp);
        return Patience.whileProgressing(
                node.loop(),
                Patience.LONGEST_READ_NANOS,
                () -> requests.stream().anyMatch(request -> request.allowed().getAsBoolean()),
                this::giveUp);
    }

    private void checked(TrioChecks.Verdict verdict) {
        switch (verdict) {
            case DROPPED -> fail(refusal(503, "it has been dropped, which this node had yet to hear; try again"));
            case LOST ->
                fail(refusal(409, "its rows are lost; drop it, and restore it from a backup or create it again"));
            case SOUND -> {
                Runnable step = Objects.requireNonNull(awaitingCheck);
                awaitingCheck = null;
                step.run();
            }
        }
    }

    private void read() {
        if (done) return;
        readSinceNanos = node.loop().nanos();
        if (requests.getFirst().soleTenant() instanceof String tenant)
            cancelRead = tenantReads.read(
                    table,
                    tenant,
                    arrivedNanos,
                    patience::progressed,
                    this::takeOwn,
                    reason -> fail(refusal(422, reason)));
        else readWholeTable();
    }

    private void readWholeTable() {
        long sinceNanos = claimedAtMillis.isPresent() ? arrivedNanos - CLAIMS_REACH_NANOS : arrivedNanos;
        // Reading the same changes again gets no further.
        Runnable progress = hasRetried ? () -> {} : patience::progressed;
        cancelRead = new OpenChanges(
                node,
                table,
                sinceNanos,
                earlierWindows(),
                reason -> trouble = reason,
                progress,
                changes -> take(changes, null))::cancel;
    }

    private long earlierWindows() {
        return announcement.deletes() || swaps() ? OpenChanges.INTENT_WINDOWS : 0;
    }

    private boolean swaps() {
        return requests.stream()
                .flatMap(request -> request.changes().stream())
                .anyMatch(TableChange.Swap.class::isInstance);
    }

    private void takeOwn(OpenChanges.Found changes, TenantParts.Part part) {
        deletedKeys = part.deletedKeys();
        take(changes, part.frames());
    }

    /** @param parts null if the earlier rows have yet to be read */
    private void take(OpenChanges.Found changes, @Nullable List<byte[]> parts) {
        if (claimedAtMillis.isEmpty()) announcement.checkDate(changes, readSinceNanos);
        awaited = announcement.earlier(changes.underWay(), readSinceNanos).stream()
                .filter(intent -> !unrelatedWriters.contains(intent.writer()))
                .toList();
        if (hasWaited && !awaited.isEmpty()) awaitInsertions();
        else if (parts != null) compute(changes, parts);
        else readEarlierRows(changes);
    }

    /** Only once an edit has shown that there is something to save, so that refused requests form no queue. */
    private void awaitInsertions() {
        hasWaited = true;
        if (awaited.stream().anyMatch(announcement::mayBeAwaitedBy))
            fail(refusal(503, "this request was held up beside another that also inserts and deletes; try again"));
        else retry("an earlier INSERT has not ended", this::read);
    }

    private void readEarlierRows(OpenChanges.Found changes) {
        boolean needed = requests.stream().anyMatch(TableAccess.Request::readsRows);
        if (!needed) compute(changes, List.of());
        else
            sealedRowsFor(changes.readFrom()).await(parts -> {
                sealedRows = null;
                if (parts == null) retry("no member has the table", this::read);
                else compute(changes, parts);
            });
    }

    private SealedRows sealedRowsFor(long readFrom) {
        if (sealedRows != null) {
            if (sealedRows.window <= readFrom && sealedRows.window >= readFrom - earlierWindows()) return sealedRows;
            sealedRows.cancel();
        }
        sealedRows = new SealedRows(node, table, readFrom, patience::progressed, this::lackRoom);
        return sealedRows;
    }

    private void lackRoom(String reason) {
        trouble = reason;
        if (mayBeSaved) giveUp();
        else fail(refusal(503, reason));
    }

    private void compute(OpenChanges.Found changes, List<byte[]> parts) {
        arrivedFromMillis = claimedAtMillis.orElse(changes.arrivedMillis());
        arrivedByMillis = arrivedFromMillis + Math.min(elapsedMillis(), Windows.LENGTH_MILLIS);
        revoked = requests.stream()
                .filter(request -> !request.allowed().getAsBoolean())
                .toList();
        List<Intent> earlier = awaited, overtakers = announcement.overtakers(changes.underWay());
        patience.compute(Loop.Priority.PROTECTED_QUERY, () -> edit(changes, parts, earlier, overtakers));
    }

    /** Gives the step to take on the loop. */
    private Runnable edit(
            OpenChanges.Found changes, List<byte[]> parts, List<Intent> earlier, List<Intent> overtakers) {
        long window = changes.window();
        var room = TableRoom.withFrames(node.loop().heap(), parts);
        try (room) {
            var edit = new TableEdit(
                    table.definition(),
                    window,
                    claimedAtMillis.orElse(changes.arrivedMillis()),
                    doubtMillis,
                    writer,
                    room.bytes());
            parts.forEach(edit::addPart);
            edit.addDeletedKeys(deletedKeys);
            changes.saved().forEach(edit::addSaved);
            changes.underWay().forEach(edit::addUnderWay);
            overtakers.forEach(edit::giveWayTo);
            List<TableAccess.Outcome> computed = requests.stream()
                    .map(request -> request.caller().payFor(node.loop(), () -> serve(request, edit, window)))
                    .toList();
            if (edit.claims() instanceof Batch claims) return () -> claim(claims, changes.arrivedMillis());
            if (edit.awaitsTenant())
                return () -> retry("a tenant's insertion or a swap of the same key has not ended", this::read);
            Batch batch = edit.batch();
            List<Long> unrelated = earlier.stream()
                    .filter(intent -> !mayDeleteRowsOf(intent, edit))
                    .map(Intent::writer)
                    .toList();
            if (batch.bytes().length <= Batch.MAX_BYTES)
                return () -> {
                    unrelatedWriters.addAll(unrelated);
                    if (batch.rowCount() > 0 && unrelated.size() < earlier.size()) awaitInsertions();
                    else begin(batch, computed);
                };
            return () -> fail(new Refusal(
                    413, "these changes take over " + (Batch.MAX_BYTES >> 20) + " MiB; make fewer at once"));
        } catch (QueryLimitException | MalformedException e) {
            return () -> fail(refusal(422, e));
        } catch (Batch.Unreadable e) {
            return () -> fail(refusal(503, e));
        }
    }

    private boolean mayDeleteRowsOf(Intent insertion, TableEdit edit) {
        return requests.stream()
                .anyMatch(request ->
                        request.caller().tenant() != null || edit.mayDeleteRowsOf(insertion, request.changes()));
    }

    /** One request's refusal is its own: the others go on, and never see its reason. */
    private TableAccess.Outcome serve(TableAccess.Request request, TableEdit edit, long window) {
        if (revoked.contains(request)) return new TableAccess.Refused(refusal(401, "the token is no longer good"));
        TableView view = request.caller().tenant() instanceof Caller.Tenant tenant
                ? new TenantView(edit, tenant.name(), tenant.mostRows())
                : edit;
        try {
            return wantsRows
                    ? new TableAccess.Done(window + 1, List.of(), JsonRows.array(view.rows()))
                    : new TableAccess.Done(window + 1, view.applyAll(request.changes()), null);
        } catch (TableEdit.OvertakenException e) {
            return new TableAccess.Refused(refusal(503, e));
        } catch (Swaps.ConflictException e) {
            return new TableAccess.Refused(refusal(409, e));
        } catch (TenantView.TooSoonException e) {
            return new TableAccess.Refused(refusal(429, e));
        } catch (TenantView.ForbiddenException e) {
            return new TableAccess.Refused(refusal(403, e));
        } catch (QueryLimitException | MalformedException e) {
            return new TableAccess.Refused(refusal(422, e));
        }
    }

    private Refusal refusal(int status, RuntimeException cause) {
        return refusal(status, String.valueOf(cause.getMessage()));
    }

    private Refusal refusal(int status, String reason) {
        return new Refusal(status, table.name() + (wantsRows ? " can't be read: " : " was not changed: ") + reason);
    }

    private void claim(Batch claims, long arrivedMillis) {
        saveAhead(claims, _ -> claimedAtMillis = OptionalLong.of(claimedAtMillis.orElse(arrivedMillis)));
    }

    private long claimWindows() {
        return swaps() ? Swaps.MOST_WINDOWS : CLAIM_WINDOWS;
    }

    /** Saves a batch that changes no row, and then makes the edit again. */
    private void saveAhead(Batch notice, LongConsumer saved) {
        onSaved = fromWindow -> {
            onSaved = this::confirm;
            saved.accept(fromWindow);
            mayBeSaved = false;
            leadMillis = 0;
            read();
        };
        begin(notice, List.of());
    }

    private void begin(Batch batch, List<TableAccess.Outcome> computed) {
        computedFor = Windows.of(batch.from());
        outcomes = computed;
        if (batch.rowCount() == 0) answer(outcomes);
        else if (node.hasJustWoken().getAsBoolean()) fail(Refusal.afterStall());
        else saveFrom(computedFor, batch);
    }

    /** The same batch counts once, however often it is sent. */
    private void save(Batch batch) {
        if (done) return;
        long window = Windows.of(batch.from());
        if (claimedAtMillis.isPresent() && window > Windows.of(claimedAtMillis.getAsLong()) + claimWindows()) {
            giveUp();
            return;
        }
        mayBeSaved = true;
        node.ingest().save(Topology.TABLES, table.stream(), batch, saved -> {
            switch (saved) {
                case SaveOutcome.Saved receipt when receipt.lateWindows().isEmpty() -> onSaved.accept(window + 1);
                case SaveOutcome.Saved receipt ->
                    saveLater(batch, Math.max(window + 1, Windows.of(receipt.openFromMillis())));
                // It is too far ahead, and will fit in time. An earlier window would show it before changes that it
                // comes after.
                case SaveOutcome.OutOfTime(String reason, long serverMillis)
                when batch.from() > serverMillis -> retry(reason, () -> save(batch));
                case SaveOutcome.OutOfTime(var _, long serverMillis) -> saveLater(batch, Windows.of(serverMillis));
                case SaveOutcome.Overloaded(String reason) -> retry(reason, () -> save(batch));
                case SaveOutcome.Unavailable(String reason) -> retry(reason, () -> save(batch));
                case SaveOutcome.Overlaps _ -> throw new IllegalStateException("a one-off overlaps nothing");
            }
        });
    }

    /** A further try of a large batch shares the pieces of the first. Each aims further ahead, for a trio that is far away. */
    private void saveLater(Batch batch, long openWindow) {
        leadMillis = Math.min(2 * leadMillis + LEAD_STEP_MILLIS, MOST_LEAD_MILLIS);
        trouble = "it is too slow to save these changes in the present window";
        node.loop().defer(() -> saveFrom(openWindow, batch));
    }

    /** Skips the windows that will be over when the batch gets there. See journal/rules-as-rows.md. */
    private long nextWindow() {
        long elapsed = elapsedMillis();
        long trioMillis = Math.clamp(node.loop().wallMillis(), arrivedFromMillis + elapsed, arrivedByMillis + elapsed);
        return Windows.of(trioMillis + leadMillis);
    }

    private void saveFrom(long firstWindow, Batch batch) {
        long window = Math.max(firstWindow, nextWindow());
        // Only after a long pause. The table may have forgotten a deletion that these changes must lose to.
        if (window - computedFor > TableDefinition.MOST_DELAY_WINDOWS / 2) giveUp();
        else
            announcement.onceSaved(window, () -> {
                if (!announcement.coversReading(readSinceNanos)) read();
                else if (nextWindow() > window) saveFrom(window, batch);
                else save(window == Windows.of(batch.from()) ? batch : batch.stampedAt(Windows.startMillis(window)));
            });
    }

    private long elapsedMillis() {
        return (node.loop().nanos() - arrivedNanos) / 1_000_000;
    }

    private void retry(String reason, Runnable step) {
        trouble = reason;
        hasRetried = true;
        if (!done) node.loop().schedule(OpenChanges.RETRY_NANOS, step);
    }

    private void giveUp() {
        fail(new Refusal(
                503,
                "the trio that keeps " + table.name() + " failed, since " + trouble + "; "
                        + (mayBeSaved ? "the outcome is open" : "nothing was changed")
                        + ". See `braid status`, and try again"));
    }

    private void confirm(long fromWindow) {
        announcement.endWith(fromWindow - 1);
        answer(outcomes.stream()
                .map(outcome -> outcome instanceof TableAccess.Done made
                        ? new TableAccess.Done(fromWindow, made.counts(), null)
                        : outcome)
                .toList());
    }

    /** Only this waits for the check. A batch for a table that has gone harms nobody. */
    private void answer(List<TableAccess.Outcome> answers) {
        trouble = "too few of its members say that they have the table";
        if (awaitingCheck == null) end(answers);
        else awaitingCheck = () -> end(answers);
    }

    void fail(Refusal refusal) {
        end(Collections.nCopies(requests.size(), new TableAccess.Refused(refusal)));
    }

    private void end(List<TableAccess.Outcome> answers) {
        if (done) return;
        done = true;
        patience.cancel();
        cancelRead.run();
        if (sealedRows != null) sealedRows.cancel();
        cancelCheck.run();
        if (mayBeSaved) announcement.stop();
        else announcement.endUnsaved();
        reply.accept(answers);
    }
}
