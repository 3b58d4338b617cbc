package dev.braid.tables;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.ingest.Ingest;
import dev.braid.operators.plan.TableChange;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.sql.LaterChanges;
import dev.braid.sql.TableEdit;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and changes tables with a primary key, from any node and with no placer. */
public final class TableAccess {
    static final String TOO_MANY = "too many changes to tables are waiting; nothing was changed, so try again shortly";

    private static final int MOST_WAITING = 256;

    /** @param revokedInVersion the catalog's last version that changed which tokens are revoked */
    public record Parts(
            Loop loop,
            Ingest ingest,
            Replicas replicas,
            ControlChannel channel,
            Supplier<@Nullable Catalog> catalog,
            LongSupplier revokedInVersion) {}

    /**
     * Who asks for a change, and when.
     *
     * @param allowed whether its token is still good
     * @param bytes the size of its request
     * @param version see {@link LaterChanges.Sent}
     */
    public record Sender(
            Caller caller,
            BooleanSupplier allowed,
            int bytes,
            OptionalLong version,
            Arrival arrival,
            long deadlineNanos) {}

    public final TablePages pages;
    public final TableReads reads;

    private final Parts node;
    private final TrioChecks checks;
    private final WriterCalls calls;
    private final Heap.Room room;

    public TableAccess(Parts node) {
        this.node = node;
        var tenantReads = new TenantReads(node);
        checks = new TrioChecks(node);
        pages = new TablePages(node);
        reads = new TableReads(node, tenantReads, checks);
        calls = new WriterCalls(node);
        room = node.loop().heap().room(HeapUse.TABLE_CHANGES);
        TenantPartServer.start(node);
        TableWriter.start(node, tenantReads, checks);
    }

    /** See {@link WriterCalls#version}. Any table that is still to be made is empty at version 0. */
    public void version(long deadlineNanos, LongConsumer reply, Consumer<Refusal> refused) {
        if (Objects.requireNonNull(node.catalog().get()).keyedTables().isEmpty()) reply.accept(0);
        else if (calls.size() >= MOST_WAITING) refused.accept(new Refusal(429, TOO_MANY));
        else calls.version(deadlineNanos, reply, refused);
    }

    /** The changes take effect in one window, or not at all. */
    public void change(KeyedTable table, List<TableChange> changes, Sender sender, Consumer<ChangeOutcome> reply) {
        if (sender.caller().tenant() != null && table.definition().whyTenantsCannotChange() instanceof String reason) {
            reply.accept(ChangeOutcome.refused(403, table.name() + " was not changed: " + reason));
            return;
        }
        if (calls.size() >= MOST_WAITING || !room.tryTakeOrAlone(sender.bytes())) {
            reply.accept(ChangeOutcome.refused(429, TOO_MANY));
            return;
        }
        boolean readsRows = sender.caller().tenant() != null || changes.stream().anyMatch(TableEdit::readsRows);
        Consumer<byte[]> send = statements -> send(table, statements, readsRows, sender, outcome -> {
            room.add(-sender.bytes());
            if (sender.caller().tenant() instanceof Caller.Tenant tenant)
                tenant.charge().accept(outcome.workNanos());
            reply.accept(outcome);
        });
        if (sender.bytes() <= ChangeRequest.SMALL_BYTES) send.accept(ChangeRequest.encode(changes));
        else node.loop().offload(Loop.Priority.PROTECTED_QUERY, () -> ChangeRequest.encode(changes), send);
    }

    /** Each time is carried over to the writer's clocks so that it errs on the safe side, however long the messages took. */
    private void send(
            KeyedTable table, byte[] statements, boolean readsRows, Sender sender, Consumer<ChangeOutcome> reply) {
        Arrival arrival = sender.arrival();
        long random = node.loop().random().nextLong();
        long id = arrival.connection() == 0 ? random : (random << 32) | Integer.toUnsignedLong(arrival.connection());
        calls.change(
                id,
                sender.deadlineNanos(),
                sender.allowed(),
                ready -> {
                    long earliest = ready.trioMillis() + (arrival.earliestNanos() - ready.heardNanos()) / 1_000_000;
                    return new ChangeRequest(
                            ready.term(),
                            table.stream(),
                            sender.caller().tenant(),
                            new LaterChanges.Sent(id, sender.version(), earliest),
                            ready.trioMillis() - (ready.askedNanos() - arrival.latestNanos()) / 1_000_000,
                            ready.writersNanos() + (sender.deadlineNanos() - ready.heardNanos()),
                            readsRows,
                            statements);
                },
                reply);
    }

    /** Goes on once this node's catalog is as new as that of most of the table trio. */
    public void levelCatalog(Runnable then, Consumer<Refusal> refused) {
        TrioChecks.Check check = checks.check(null, refused);
        Loop.Timer timeout = node.loop().schedule(ChangeSession.PATIENCE_NANOS, () -> {
            check.cancel();
            refused.accept(
                    new Refusal(
                            503,
                            "the trio that keeps the tables does not answer; nothing was changed. See `braid status`, and try again"));
        });
        check.onceSound(() -> {
            timeout.cancel();
            then.run();
        });
    }
}
