package dev.braid.ingest.serve;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.ingest.store.Content;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** Cuts one window's rows out of a long batch. A backlog of five minutes would otherwise be in memory for each of its seconds. */
final class WindowRows {
    private final Loop loop;
    /** The first is running. They take turns, since each decodes a batch of any size. */
    private final ArrayDeque<Runnable> cuts = new ArrayDeque<>();

    WindowRows(Loop loop) {
        this.loop = loop;
    }

    static boolean isLong(Batch batch) {
        return batch.until() - batch.from() > 2 * Windows.LENGTH_MILLIS;
    }

    /** Gives the same batches, with the long ones cut on another thread. */
    void cut(List<Batch> batches, long window, Schema schema, Consumer<List<Batch>> done) {
        cuts.add(() -> loop.offload(
                Loop.Priority.PROTECTED_QUERY,
                () -> batches.stream()
                        .flatMap(batch -> cut(batch, window, schema).stream())
                        .toList(),
                shorter -> {
                    cuts.remove();
                    if (!cuts.isEmpty()) cuts.element().run();
                    done.accept(shorter);
                }));
        if (cuts.size() == 1) cuts.element().run();
    }

    /** What is still large stays on disk, and so does what can't be read, for its reader to report. */
    private static List<Batch> cut(Batch batch, long window, Schema schema) {
        if (!isLong(batch)) return List.of(batch);
        try {
            List<Batch> own =
                    batch.parts().stream().map(part -> of(part, window, schema)).toList();
            boolean isLarge = own.stream().mapToLong(Batch::size).sum() > Content.LARGE_BYTES;
            return isLarge ? List.of(batch) : own;
        } catch (Batch.Unreadable _) {
            return List.of(batch);
        }
    }

    private static Batch of(Batch batch, long window, Schema schema) {
        var all = new Rows(schema);
        batch.appendTo(all);
        var own = new Rows(schema);
        for (int row = 0; row < all.size(); row++)
            if (Windows.of(all.longs(0).get(row)) == window) own.addFrom(all, row);
        return Batch.of(batch.source(), Windows.startMillis(window), Windows.endMillis(window), false, own);
    }
}
