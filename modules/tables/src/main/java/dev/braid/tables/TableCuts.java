package dev.braid.tables;

import dev.braid.catalog.KeyedTable;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.QueryLimitException;
import dev.braid.platform.Loop;
import dev.braid.sql.TenantParts;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tables that have been cut up by tenant, each of which serves for a while. That takes a table whole into memory, so one is cut at a time. */
final class TableCuts {
    /** One that is in use is renewed so long before it is too old, so that no request waits for that. */
    private static final long RENEW_AHEAD_WINDOWS = 2;

    private static final long ADVANCING_NANOS = Seconds.nanos(3);

    sealed interface Outcome {}

    /** Each tenant's part as it was at a window. */
    record Cut(long window, TenantParts.Parts parts) implements Outcome {}

    record Refused(String reason) implements Outcome {}

    record Unavailable() implements Outcome {}

    private final TableAccess.Parts node;
    private final long keepNanos;
    private final Map<String, Cut> byStream = new HashMap<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable Cutting cutting;

    TableCuts(TableAccess.Parts node, long keepNanos) {
        this.node = node;
        this.keepNanos = keepNanos;
    }

    /** As of some window from the oldest to the newest. It has the first tenant's part, and the others' if they fit. */
    void find(KeyedTable table, List<String> tenants, long oldest, long newest, Consumer<Outcome> reply) {
        Cut known = byStream.getOrDefault(table.stream(), new Cut(table.table().firstWindow(), TenantParts.Parts.NONE));
        if (known.window() > newest) reply.accept(new Unavailable());
        else if (known.window() >= oldest && Collections.disjoint(known.parts().omitted(), tenants)) {
            if (cutting == null && known.window() < Math.min(newest, oldest + RENEW_AHEAD_WINDOWS))
                renew(table, tenants, newest, _ -> {});
            reply.accept(known);
        } else if (cutting != null) waiting.add(() -> find(table, tenants, oldest, newest, reply));
        else renew(table, tenants, newest, reply);
    }

    /** Whether a table is being cut, and that is getting on. */
    boolean isAdvancing() {
        return cutting != null && cutting.patience.quietNanos() < ADVANCING_NANOS;
    }

    private void renew(KeyedTable table, List<String> tenants, long window, Consumer<Outcome> reply) {
        Consumer<Outcome> end = outcome -> {
            cutting = null;
            if (outcome instanceof Cut cut) {
                byStream.put(table.stream(), cut);
                node.loop().schedule(keepNanos, () -> byStream.remove(table.stream(), cut));
            }
            List<Runnable> others = List.copyOf(waiting);
            waiting.clear();
            reply.accept(outcome);
            others.forEach(Runnable::run);
        };
        cutting = new Cutting(end);
        cutting.start(table, tenants, window, end);
    }

    private final class Cutting {
        private final Patience patience;
        private Runnable cancel = () -> {};

        Cutting(Consumer<Outcome> end) {
            patience = Patience.whileProgressing(node.loop(), Patience.LONGEST_READ_NANOS, () -> true, () -> {
                cancel.run();
                end.accept(new Unavailable());
            });
        }

        void start(KeyedTable table, List<String> tenants, long window, Consumer<Outcome> end) {
            cancel = node.replicas()
                    .fetchTable(
                            table.table(),
                            window,
                            patience::progressed,
                            _ -> {
                                patience.cancel();
                                end.accept(new Unavailable());
                            },
                            parts -> {
                                patience.cancel();
                                if (parts == null) end.accept(new Unavailable());
                                else
                                    patience.compute(Loop.Priority.PROTECTED_QUERY, () -> {
                                        Outcome outcome = cut(table, tenants, window, parts);
                                        return () -> end.accept(outcome);
                                    });
                            });
        }
    }

    private Outcome cut(KeyedTable table, List<String> tenants, long window, List<byte[]> parts) {
        try (var room = TableRoom.withFrames(node.loop().heap(), parts)) {
            return new Cut(window, TenantParts.ofRows(table.definition(), window, parts, tenants, room.bytes()));
        } catch (QueryLimitException | MalformedException e) {
            return new Refused(String.valueOf(e.getMessage()));
        }
    }
}
