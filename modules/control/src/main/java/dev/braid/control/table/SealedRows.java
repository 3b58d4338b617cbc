package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A fetch of a table as it was at some window, which may begin before anyone waits for it. */
final class SealedRows {
    final long window;
    private final Runnable cancel;
    private Consumer<@Nullable List<byte[]>> waiting = _ -> {};
    private @Nullable List<byte[]> parts;
    private boolean hasEnded;

    SealedRows(TableAccess.Parts node, KeyedTable table, long window, Runnable progress, Consumer<String> noRoom) {
        this.window = window;
        if (window > table.table().firstWindow())
            cancel = node.replicas().fetchTable(table.table(), window, progress, noRoom, this::take);
        else {
            cancel = () -> {};
            take(List.of());
        }
    }

    private void take(@Nullable List<byte[]> fetched) {
        hasEnded = true;
        parts = fetched;
        waiting.accept(parts);
    }

    /** Gives its parts, or null if no member has them. */
    void await(Consumer<@Nullable List<byte[]>> reply) {
        if (hasEnded) reply.accept(parts);
        else waiting = reply;
    }

    void cancel() {
        if (!hasEnded) cancel.run();
    }
}
