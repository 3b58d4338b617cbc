package dev.braid.frame;

import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The rows of a batch that missed their own windows.
 *
 * @param windows those windows, in order
 */
public record LateRows(Batch batch, List<Long> windows) {
    private static final int DIVIDED_BYTES = 8 << 20;

    /** Those of them whose own windows are before this one. */
    public LateRows before(long window) {
        return new LateRows(batch, windows.stream().filter(own -> own < window).toList());
    }

    /** The same rows, by {@link Batch#parts source}. */
    public List<LateRows> parts() {
        return batch.parts().stream().map(part -> new LateRows(part, windows)).toList();
    }

    /**
     * Hands over the rows in batches of one window each, so that a long batch is decoded once and not for each of its windows. Many rows
     * are divided a part at a time, and a window may then come again.
     */
    public static void forEachWindow(List<LateRows> all, Schema schema, BiConsumer<Long, List<Batch>> action) {
        long bytes = 0;
        for (int first = 0, last = 0; last < all.size(); last++) {
            bytes += all.get(last).batch.size();
            if (bytes < DIVIDED_BYTES && last + 1 < all.size()) continue;
            byWindow(all.subList(first, last + 1), schema).forEach(action);
            first = last + 1;
            bytes = 0;
        }
    }

    private static SortedMap<Long, List<Batch>> byWindow(List<LateRows> all, Schema schema) {
        var batches = new TreeMap<Long, List<Batch>>();
        for (LateRows late : all)
            for (Batch part : late.batch.parts()) {
                var rows = new Rows(schema);
                part.appendTo(rows);
                var divided = new TreeMap<Long, Rows>();
                for (int row = 0; row < rows.size(); row++) {
                    long own = Windows.of(rows.longs(0).get(row));
                    if (Collections.binarySearch(late.windows, own) >= 0)
                        divided.computeIfAbsent(own, _ -> new Rows(schema)).addFrom(rows, row);
                }
                divided.forEach((own, its) -> batches.computeIfAbsent(own, _ -> new ArrayList<>())
                        .add(Batch.of(part.source(), Windows.startMillis(own), Windows.endMillis(own), false, its)));
            }
        return batches;
    }
}
