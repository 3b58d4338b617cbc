package dev.braid.control.table;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.control.Caller;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Rows;
import dev.braid.ingest.Ingest;
import dev.braid.operators.plan.TableChange;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.sql.ChangeOrder;
import dev.braid.sql.Intent;
import dev.braid.sql.TableEdit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and changes tables with a primary key, from any node and with no placer. Changes to one table that wait here are saved together. */
public final class TableAccess {
    private static final int MOST_WAITING = 256;

    /** They have no quota, and each has a turn of its own, which changes wait for. */
    private static final int MOST_WAITING_WHOLE_READS = 64;

    private static final long LEAST_TIME_NANOS = Seconds.nanos(3);

    /** Larger requests, and reads of a whole table, go alone. */
    private static final int SMALL_BYTES = 16 << 10;

    /** Far from the trio, an insertion that waited for the one before it to end would count as held up. */
    private static final long INSERTS_TURN_NANOS = Seconds.nanos(0.25);

    private static final int MOST_INSERTING = 12;
    private static final int MOST_TENANTS_AT_ONCE = 32;

    /** A read can take minutes, but keeps others waiting only for this long. */
    private static final long READS_TURN_NANOS = Seconds.nanos(6);

    public record Parts(
            Loop loop,
            Ingest ingest,
            Replicas replicas,
            ControlChannel channel,
            Supplier<@Nullable Catalog> catalog,
            BooleanSupplier hasJustWoken) {}

    public sealed interface Outcome {}

    /**
     * @param fromWindow the first that sees the changes
     * @param counts how many rows each inserted or deleted
     * @param rows a JSON array, for a read
     */
    public record Done(long fromWindow, List<Integer> counts, byte @Nullable [] rows) implements Outcome {}

    public record Refused(Refusal refusal) implements Outcome {}

    record Request(
            KeyedTable table,
            List<TableChange> changes,
            Caller caller,
            BooleanSupplier allowed,
            int bytes,
            Arrival arrival,
            long deadlineNanos,
            Consumer<Outcome> reply) {
        boolean isRead() {
            return changes.isEmpty();
        }

        /** A tenant's rows are counted against its quota. */
        boolean readsRows() {
            return isRead() || caller.tenant() != null || changes.stream().anyMatch(TableEdit::readsRows);
        }

        private boolean isWholeRead() {
            return isRead() && soleTenant() == null;
        }

        /** It waits for no other request, and must not wait behind one that does, or it would count as held up. */
        private boolean onlyInserts() {
            return !readsRows();
        }

        /** The tenant whose part of the table is all that it needs, since no other's row can have one of its keys. */
        @Nullable
        String soleTenant() {
            return caller.tenant() instanceof Caller.Tenant tenant
                            && table.definition().hasTenantInKey()
                    ? tenant.name()
                    : null;
        }

        boolean goesWith(Request other) {
            return table.table().equals(other.table.table())
                    && Objects.equals(soleTenant(), other.soleTenant())
                    // An admin may wait for a tenant, so no tenant may wait with an admin.
                    && (caller.tenant() == null) == (other.caller.tenant() == null)
                    && isRead() == other.isRead()
                    && onlyInserts() == other.onlyInserts()
                    && isSmall()
                    && other.isSmall();
        }

        Intent intent(long writer, long arrivedMillis, long doubtMillis, @Nullable Rows rows) {
            String tenant = caller.tenant() instanceof Caller.Tenant own ? own.name() : null;
            boolean inserts = changes.stream()
                    .anyMatch(change -> change instanceof TableChange.Insert
                            || change instanceof TableChange.Fill
                            || change instanceof TableChange.Swap);
            // A tenant's deletion by a key may be made as one by a condition.
            boolean deletes = changes.stream()
                    .filter(change -> !(change instanceof TableChange.Swap))
                    .anyMatch(change -> tenant == null ? change instanceof TableChange.Delete : change.deletes());
            boolean replaces = inserts
                    && changes.contains(
                            new TableChange.Delete(table.definition().plan()));
            return new Intent(writer, arrivedMillis, doubtMillis, inserts, deletes, replaces, tenant, rows);
        }

        boolean isSmall() {
            return isRead() ? caller.tenant() != null : bytes <= SMALL_BYTES;
        }
    }

    public final TablePages pages;
    private final Parts node;
    private final List<Request> waiting = new ArrayList<>();
    private final TenantReads tenantReads;
    private final TrioChecks checks;
    private final Heap.Room room;

    /** The {@link Request#soleTenant} of each session that is under way, which may be null. */
    private final Set<@Nullable String> busy = new HashSet<>();

    /** The read of a whole table whose turn it is. Changes that read no rows pass it. */
    private @Nullable Request wholeRead;

    /** That read's session, once its turn is over. It goes on only while nobody waits, since it may be filling the link. */
    private @Nullable TableSession overdueRead;

    private Loop.Timer turnsEnd = () -> {};

    /** When each session that only inserts began. They are not among the busy ones. */
    private final List<Long> inserting = new ArrayList<>();

    public TableAccess(Parts node) {
        this.node = node;
        tenantReads = new TenantReads(node);
        checks = new TrioChecks(node);
        pages = new TablePages(node);
        room = node.loop().heap().room(HeapUse.TABLE_CHANGES);
        TenantPartServer.start(node);
    }

    /** The changes take effect in one window, or not at all. {@code bytes} is the size of their request. No try begins after the deadline. */
    public void change(
            KeyedTable table,
            List<TableChange> changes,
            Caller caller,
            BooleanSupplier allowed,
            int bytes,
            Arrival arrival,
            long deadlineNanos,
            Consumer<Outcome> reply) {
        boolean isOneReadTooMany = changes.isEmpty()
                && caller.tenant() == null
                && waiting.stream()
                                .filter(request -> request.isRead() && !request.isSmall())
                                .count()
                        >= MOST_WAITING_WHOLE_READS;
        if (isOneReadTooMany || waiting.size() >= MOST_WAITING || !room.tryTakeOrAlone(bytes)) {
            reply.accept(new Refused(new Refusal(
                    429, "too many requests for tables are waiting here; nothing was changed, so try again shortly")));
            return;
        }
        Loop.Timer lastCall =
                node.loop().schedule(Math.max(0, deadlineNanos - node.loop().nanos()), this::refuseStale);
        waiting.add(new Request(table, changes, caller, allowed, bytes, arrival, deadlineNanos, outcome -> {
            lastCall.cancel();
            room.add(-bytes);
            reply.accept(outcome);
        }));
        next();
    }

    /** It sees every change that was acknowledged before. */
    public void read(
            KeyedTable table, Caller caller, BooleanSupplier isWanted, long deadlineNanos, Consumer<Outcome> reply) {
        change(table, List.of(), caller, isWanted, 0, Arrival.at(node.loop().nanos()), deadlineNanos, reply);
    }

    /** Goes on once this node's catalog is as new as that of most of the table trio. */
    public void levelCatalog(Runnable then, Consumer<Refusal> refused) {
        var cancel = new AtomicReference<Runnable>(() -> {});
        Loop.Timer timeout = node.loop().schedule(TableSession.PATIENCE_NANOS, () -> {
            Objects.requireNonNull(cancel.get()).run();
            refused.accept(
                    new Refusal(
                            503,
                            "the trio that keeps the tables does not answer; nothing was changed. See `braid status`, and try again"));
        });
        cancel.set(checks.check(null, _ -> {
            timeout.cancel();
            then.run();
        }));
    }

    private void next() {
        refuseStale();
        if (overdueRead instanceof TableSession slow
                && waiting.stream().anyMatch(request -> request.soleTenant() == null && request.readsRows()))
            slow.fail(new Refusal(503, "this slow read gave way to other requests; try again, or ask another node"));
        while (waiting.stream().filter(this::mayBegin).findFirst().orElse(null) instanceof Request first) begin(first);
    }

    /** Sessions that may hold a whole table take turns. So do one tenant's, so that each counts the rows of the last. */
    private boolean mayBegin(Request request) {
        if (request.onlyInserts())
            return inserting.isEmpty()
                    || (request.isSmall()
                            && inserting.size() < MOST_INSERTING
                            && node.loop().nanos() - inserting.getLast() >= INSERTS_TURN_NANOS);
        String tenant = request.soleTenant();
        if (busy.contains(tenant)) return false;
        return tenant == null
                ? wholeRead == null && (request.isRead() || !followsAWaitingInsertion(request))
                : busy.size() < MOST_TENANTS_AT_ONCE;
    }

    /** A deletion that passed it would get it refused. */
    private boolean followsAWaitingInsertion(Request request) {
        return waiting.stream()
                .anyMatch(other ->
                        other.arrival().latestNanos() - request.arrival().latestNanos() < 0 && other.onlyInserts());
    }

    private void begin(Request first) {
        waiting.remove(first);
        var group = new ArrayList<>(List.of(first));
        // A group's changes get one number and date, so they must have arrived together.
        Arrival arrival = first.arrival();
        for (Iterator<Request> others = waiting.iterator(); others.hasNext(); ) {
            Request other = others.next();
            Arrival both = arrival.and(other.arrival());
            if (!first.goesWith(other)
                    || !mayBegin(other)
                    || (!first.isRead() && both.doubtMillis() >= ChangeOrder.CONCURRENT_MILLIS)) continue;
            arrival = both;
            group.add(other);
            others.remove();
        }

        long beganNanos = node.loop().nanos();
        if (first.onlyInserts()) {
            inserting.add(beganNanos);
            node.loop().schedule(INSERTS_TURN_NANOS, this::next);
        } else if (first.isWholeRead()) wholeRead = first;
        else busy.add(first.soleTenant());

        long deadlineNanos =
                group.stream().mapToLong(Request::deadlineNanos).min().orElseThrow();
        var session = new TableSession(node, tenantReads, checks, first.table(), group, deadlineNanos, outcomes -> {
            if (first.onlyInserts()) inserting.remove(Long.valueOf(beganNanos));
            else if (!first.isWholeRead()) busy.remove(first.soleTenant());
            else {
                overdueRead = null;
                wholeRead = null;
                turnsEnd.cancel();
            }
            for (int i = 0; i < group.size(); i++) group.get(i).reply().accept(outcomes.get(i));
            node.loop().defer(this::next);
        });
        if (first.equals(wholeRead)) turnsEnd = node.loop().schedule(READS_TURN_NANOS, () -> endTurn(session));
    }

    private void endTurn(TableSession session) {
        overdueRead = session;
        next();
    }

    /** Their callers may have given up by the time that they would be saved. */
    private void refuseStale() {
        long least = node.loop().nanos() + LEAST_TIME_NANOS;
        List<Request> stale = waiting.stream()
                .filter(request -> request.deadlineNanos() - least < 0)
                .toList();
        waiting.removeIf(request -> request.deadlineNanos() - least < 0);
        for (Request request : stale)
            request.reply()
                    .accept(new Refused(new Refusal(
                            503, "the request waited too long for its turn; nothing was changed, so try again")));
    }
}
