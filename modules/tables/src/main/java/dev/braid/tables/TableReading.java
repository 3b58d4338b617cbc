package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.control.catalog.Refusal;
import dev.braid.frame.Batch;
import dev.braid.operators.QueryLimitException;
import dev.braid.platform.Loop;
import dev.braid.sql.Amount;
import dev.braid.sql.TableEdit;
import dev.braid.sql.TenantParts;
import dev.braid.wire.MalformedException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers a table with every acknowledged change, or one tenant's part of it, and has a worker go through that. */
final class TableReading {
    /**
     * @param tenant whose part is all that is needed
     * @param needsRows false if the saved batches are enough
     * @param savedFrom it needs the saved batches from this window on
     * @param sealedBefore only a member that has sealed the windows before this one may answer
     */
    record Need(KeyedTable table, @Nullable String tenant, boolean needsRows, long savedFrom, long sealedBefore) {}

    /** Why it has yet to end. */
    String trouble = "it does not answer";

    private final TableAccess.Parts node;
    private final TenantReads tenantReads;
    private final Need need;
    private final Patience patience;
    private final BiFunction<TableEdit, OpenChanges.Found, Runnable> work;
    private final Consumer<Refusal> failed;
    private Runnable cancel = () -> {};
    private boolean hasRetried;
    private boolean done;

    /** @param work gives the step to take on the loop */
    TableReading(
            TableAccess.Parts node,
            TenantReads tenantReads,
            Need need,
            Patience patience,
            BiFunction<TableEdit, OpenChanges.Found, Runnable> work,
            Consumer<Refusal> failed) {
        this.node = node;
        this.tenantReads = tenantReads;
        this.need = need;
        this.patience = patience;
        this.work = work;
        this.failed = failed;
        read();
    }

    void cancel() {
        done = true;
        cancel.run();
    }

    private void read() {
        if (done) return;
        // Reading the same changes again gets no further.
        Runnable progress = hasRetried ? () -> {} : patience::progressed;
        if (need.tenant() instanceof String tenant)
            cancel = tenantReads.read(
                    need.table(), tenant, need.savedFrom(), progress, this::compute, reason -> fail(422, reason));
        else
            cancel = new OpenChanges(
                            node,
                            need.table(),
                            need.savedFrom(),
                            0,
                            reason -> trouble = reason,
                            progress,
                            this::addRows)::cancel;
    }

    private void addRows(OpenChanges.Found changes) {
        if (!need.needsRows() || changes.openFrom() <= need.table().table().firstWindow())
            compute(changes, TenantParts.Part.EMPTY);
        else
            cancel = node.replicas()
                    .fetchTable(
                            need.table().table(),
                            changes.openFrom(),
                            patience::progressed,
                            reason -> fail(503, reason),
                            parts -> {
                                if (parts == null) retry("no member has the table");
                                else compute(changes, new TenantParts.Part(parts, Amount.NONE));
                            });
    }

    private void compute(OpenChanges.Found changes, TenantParts.Part rows) {
        cancel = () -> {};
        if (changes.openFrom() < need.sealedBefore()) retry("a member lags behind");
        else
            patience.compute(Loop.Priority.PROTECTED_QUERY, () -> {
                Runnable step = edit(changes, rows);
                return () -> {
                    if (!done) step.run();
                };
            });
    }

    private Runnable edit(OpenChanges.Found changes, TenantParts.Part rows) {
        try (var room = TableRoom.withFrames(node.loop().heap(), rows.frames())) {
            var edit = new TableEdit(need.table().definition(), changes.window(), room.bytes());
            rows.frames().forEach(edit::addPart);
            edit.addDeletedKeys(rows.deletedKeys());
            changes.saved().forEach(edit::addSaved);
            return work.apply(edit, changes);
        } catch (QueryLimitException | MalformedException e) {
            return () -> fail(422, String.valueOf(e.getMessage()));
        } catch (Batch.Unreadable e) {
            return () -> fail(503, String.valueOf(e.getMessage()));
        }
    }

    private void retry(String reason) {
        trouble = reason;
        hasRetried = true;
        cancel = node.loop().schedule(OpenChanges.RETRY_NANOS, this::read)::cancel;
    }

    private void fail(int status, String reason) {
        failed.accept(new Refusal(status, reason));
    }
}
