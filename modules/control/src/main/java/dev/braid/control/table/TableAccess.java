package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.control.Caller;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.ingest.Ingest;
import dev.braid.operators.plan.TableChange;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and changes tables with a primary key, from any node and with no placer. Changes to one table that wait here are saved together. */
public final class TableAccess {
    private static final int MOST_WAITING = 256;
    private static final long MOST_WAITING_BYTES = 48 << 20;

    private static final long LEAST_TIME_NANOS = Seconds.nanos(3);

    /** Larger requests, and reads of a whole table, go alone. */
    private static final int SMALL_BYTES = 16 << 10;

    public record Parts(Loop loop, Ingest ingest, Replicas replicas, BooleanSupplier hasJustWoken, long heapBytes) {}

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
            int bytes,
            long arrivedNanos,
            long deadlineNanos,
            Consumer<Outcome> reply) {
        boolean isRead() {
            return changes.isEmpty();
        }

        boolean goesWith(Request other) {
            return table.table().equals(other.table.table())
                    && isRead() == other.isRead()
                    && isSmall()
                    && other.isSmall();
        }

        private boolean isSmall() {
            return isRead() ? caller.tenant() != null : bytes <= SMALL_BYTES;
        }
    }

    private final Parts node;
    private final List<Request> waiting = new ArrayList<>();
    private boolean busy;

    public TableAccess(Parts node) {
        this.node = node;
    }

    /** The changes take effect in one window, or not at all. {@code bytes} is the size of their request. No try begins after the deadline. */
    public void change(
            KeyedTable table,
            List<TableChange> changes,
            Caller caller,
            int bytes,
            long arrivedNanos,
            long deadlineNanos,
            Consumer<Outcome> reply) {
        if (waiting.size() >= MOST_WAITING
                || waiting.stream().mapToLong(Request::bytes).sum() + bytes > MOST_WAITING_BYTES) {
            reply.accept(new Refused(new Refusal(
                    429, "too many changes to tables are waiting here; nothing was changed, so try again shortly")));
            return;
        }
        waiting.add(new Request(table, changes, caller, bytes, arrivedNanos, deadlineNanos, reply));
        next();
    }

    /** It sees every change that was acknowledged before. */
    public void read(KeyedTable table, Caller caller, long deadlineNanos, Consumer<Outcome> reply) {
        change(table, List.of(), caller, 0, node.loop().nanos(), deadlineNanos, reply);
    }

    /** One at a time, since each may hold a whole table. */
    private void next() {
        if (busy) return;
        refuseStale();
        if (waiting.isEmpty()) return;

        Request first = waiting.removeFirst();
        var group = new ArrayList<>(List.of(first));
        group.addAll(waiting.stream().filter(first::goesWith).toList());
        waiting.removeIf(first::goesWith);

        busy = true;

        long deadlineNanos =
                group.stream().mapToLong(Request::deadlineNanos).min().orElseThrow();
        new TableSession(node, first.table(), group, deadlineNanos, outcomes -> {
            busy = false;
            for (int i = 0; i < group.size(); i++) group.get(i).reply().accept(outcomes.get(i));
            node.loop().defer(this::next);
        });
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
