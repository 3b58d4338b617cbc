package dev.braid.ingest.serve;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Windows;

/** Cuts one window's rows out of a long batch. A backlog of five minutes would otherwise be in memory for each of its seconds. */
final class WindowRows {
    private WindowRows() {}

    static boolean isLong(Batch batch) {
        return batch.until() - batch.from() > 2 * Windows.LENGTH_MILLIS;
    }

    static Batch of(Batch batch, long window, Schema schema) {
        var all = new Rows(schema);
        batch.appendTo(all);
        var own = new Rows(schema);
        for (int row = 0; row < all.size(); row++)
            if (Windows.of(all.longs(0).get(row)) == window) own.addFrom(all, row);
        return Batch.of(batch.source(), Windows.startMillis(window), Windows.endMillis(window), false, own);
    }
}
