package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.ingest.SaveOutcome;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.TableChange;
import dev.braid.sql.TableEdit;
import dev.braid.sql.TableView;
import dev.braid.sql.TenantView;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * One turn of the writer: it reads a table, makes some requests' changes, and saves them as one batch. A batch that turns out late counts
 * nowhere, and is sent again for a later window.
 */
final class ChangeSession {
    static final long PATIENCE_NANOS = Seconds.nanos(20);

    /** A trio takes no batch from over 10 s ahead. */
    private static final long MOST_LEAD_MILLIS = 7000;

    private static final long LEAD_STEP_MILLIS = 250;

    final KeyedTable table;
    final List<ChangeRequest> requests;
    final long firstNumber;

    private final TableAccess.Parts node;
    private final WriterTerm term;
    private final Consumer<List<ChangeOutcome>> reply;
    private final Patience patience;
    private final TrioChecks.Check check;
    private final TableReading reading;

    /** What each request gets once the batch is saved. */
    private List<ChangeOutcome> outcomes = List.of();

    private long leadMillis;
    private boolean mayBeSaved;
    private boolean done;

    ChangeSession(
            TableAccess.Parts node,
            TenantReads tenantReads,
            TrioChecks checks,
            WriterTerm term,
            KeyedTable table,
            List<ChangeRequest> requests,
            Consumer<List<ChangeOutcome>> reply) {
        this.node = node;
        this.term = term;
        this.table = table;
        this.requests = requests;
        this.reply = reply;
        firstNumber = term.takeNumbers(requests.size());
        long leftNanos = requests.stream()
                .mapToLong(request -> request.deadlineNanos() - node.loop().nanos())
                .reduce(PATIENCE_NANOS, Math::min);
        patience = Patience.fixed(node.loop(), leftNanos, this::giveUp);
        check = checks.check(table, this::fail);
        ChangeRequest first = requests.getFirst();
        long savedFrom = requests.stream()
                .mapToLong(request -> request.sent().firstWindow())
                .min()
                .orElseThrow();
        var need = new TableReading.Need(table, first.tenantName(), first.readsRows(), savedFrom, term.firstWindow());
        reading = new TableReading(node, tenantReads, need, patience, this::edit, this::fail);
    }

    /** Gives the step to take on the loop. */
    private Runnable edit(TableEdit edit, OpenChanges.Found found) {
        TableView view = requests.getFirst().tenant() instanceof Caller.Tenant tenant
                ? new TenantView(edit, tenant.name(), tenant.mostRows())
                : edit;
        // Release 0.6 numbered changes by the clock, so some may lie ahead for a moment.
        long number = Math.max(firstNumber, edit.lastNumber() + 1);
        var computed = new ArrayList<ChangeOutcome>();
        for (ChangeRequest request : requests) {
            long beganNanos = node.loop().threadCpuNanos();
            ChangeOutcome outcome = make(request, edit, view, number++, found.savedFrom());
            computed.add(outcome.costing(node.loop().threadCpuNanos() - beganNanos));
        }
        Batch batch = edit.batch(
                requests.stream().mapToLong(ChangeRequest::latestMillis).max().orElseThrow());
        if (batch.bytes().length > Batch.MAX_BYTES)
            return () -> fail(new Refusal(
                    413, "these changes take over " + (Batch.MAX_BYTES >> 20) + " MiB; make fewer at once"));
        return () -> {
            outcomes = computed;
            if (batch.rowCount() == 0) confirm(found.window() + 1);
            else saveFrom(found.window(), batch);
        };
    }

    /** One request's refusal is its own: the others go on, and never see its reason. */
    private ChangeOutcome make(ChangeRequest request, TableEdit edit, TableView view, long number, long savedFrom) {
        List<TableChange> statements = request.decode(table.definition());
        if (edit.find(statements, request.sent()) instanceof TableEdit.Made byEarlierTerm)
            return new ChangeOutcome(null, byEarlierTerm.window() + 1, byEarlierTerm.counts(), 0);
        if (savedFrom > Math.max(request.sent().firstWindow(), table.table().firstWindow()))
            return stale(table, request, "what has changed since is no longer known");
        try {
            return new ChangeOutcome(null, 0, edit.make(view, statements, request.sent(), number), 0);
        } catch (TableEdit.OvertakenException e) {
            return stale(table, request, String.valueOf(e.getMessage()));
        } catch (TableEdit.ConflictException e) {
            return refused(409, e);
        } catch (TenantView.TooSoonException e) {
            return refused(429, e);
        } catch (TenantView.ForbiddenException e) {
            return refused(403, e);
        } catch (QueryLimitException | MalformedException e) {
            return refused(422, e);
        }
    }

    static ChangeOutcome stale(KeyedTable table, ChangeRequest request, String reason) {
        return request.sent().version().isPresent()
                ? ChangeOutcome.refused(
                        412,
                        table.name() + " was not changed: the version is stale, since " + reason
                                + ". Send it with a new one if it should still apply")
                : ChangeOutcome.refused(
                        503,
                        table.name() + " was not changed: this request was held up, and " + reason
                                + ". Send it again if it should still apply");
    }

    private ChangeOutcome refused(int status, RuntimeException cause) {
        return ChangeOutcome.refused(status, table.name() + " was not changed: " + cause.getMessage());
    }

    /** Skips the windows that will be over when the batch is saved. A further try of a large one shares the pieces of the first. */
    private void saveFrom(long firstWindow, Batch batch) {
        long window = Math.max(firstWindow, Windows.of(term.trioMillis() + leadMillis));
        term.onceHeld(
                window,
                () -> save(window == Windows.of(batch.from()) ? batch : batch.stampedAt(Windows.startMillis(window))));
    }

    /** The same batch counts once, however often it is sent. */
    private void save(Batch batch) {
        if (done) return;
        long window = Windows.of(batch.from());
        mayBeSaved = true;
        node.ingest().save(Topology.TABLES, table.stream(), batch, saved -> {
            switch (saved) {
                case SaveOutcome.Saved receipt
                when receipt.lateWindows().isEmpty() ->
                    node.ingest().whenWitnessed(Topology.TABLES, () -> confirm(window + 1));
                case SaveOutcome.Saved receipt ->
                    saveLater(batch, Math.max(window + 1, Windows.of(receipt.openFromMillis())));
                // It is too far ahead, and will fit in time. An earlier window would show it before changes that it
                // comes after.
                case SaveOutcome.OutOfTime(String reason, var _) -> retry(reason, batch);
                case SaveOutcome.Overloaded(String reason) -> retry(reason, batch);
                case SaveOutcome.Unavailable(String reason) -> retry(reason, batch);
                case SaveOutcome.Overlaps _ -> throw new IllegalStateException("a one-off overlaps nothing");
            }
        });
    }

    private void saveLater(Batch batch, long openWindow) {
        mayBeSaved = false;
        leadMillis = Math.min(2 * leadMillis + LEAD_STEP_MILLIS, MOST_LEAD_MILLIS);
        reading.trouble = "it is too slow to save these changes in the present window";
        if (!done) node.loop().defer(() -> saveFrom(openWindow, batch));
    }

    private void retry(String reason, Batch batch) {
        reading.trouble = reason;
        if (!done) node.loop().schedule(OpenChanges.RETRY_NANOS, () -> save(batch));
    }

    /** Only the answer waits for the check. A batch for a table that has gone harms nobody. */
    private void confirm(long fromWindow) {
        reading.trouble = TrioChecks.TROUBLE;
        check.onceSound(() -> end(outcomes.stream()
                .map(outcome -> outcome.fromWindow() > 0 ? outcome : outcome.from(fromWindow))
                .toList()));
    }

    private void giveUp() {
        String reason = "the trio that keeps " + table.name() + " failed, since " + reading.trouble + "; "
                + (mayBeSaved ? "the outcome is open" : "nothing was changed") + ". See `braid status`, and try again";
        end(Collections.nCopies(requests.size(), ChangeOutcome.refused(503, reason)));
        // No turn may begin while this batch can still land.
        if (mayBeSaved) term.end();
    }

    private void fail(Refusal reason) {
        end(Collections.nCopies(requests.size(), refused(reason.status(), reason)));
    }

    private void end(List<ChangeOutcome> answers) {
        if (done) return;
        cancel();
        reply.accept(answers);
    }

    /** Gives no answers. */
    void cancel() {
        done = true;
        patience.cancel();
        reading.cancel();
        check.cancel();
    }
}
