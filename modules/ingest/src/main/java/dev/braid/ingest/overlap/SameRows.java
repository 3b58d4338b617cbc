package dev.braid.ingest.overlap;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.LongColumn;
import dev.braid.frame.NetColumn;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/** Recognises a batch that was sent again with its rows in another order. Only batches that overlap are ever compared. */
public final class SameRows {
    private SameRows() {}

    /** Whether all but the rows is equal, which is cheap to tell. A relay's rows have no one source to compare by. */
    public static boolean isPossible(Batch one, Batch other) {
        return !one.isRelay()
                && !other.isRelay()
                && one.from() == other.from()
                && one.until() == other.until()
                && one.last() == other.last()
                && one.rowCount() == other.rowCount();
    }

    /** Decodes both batches, so call it off the loop. */
    public static boolean in(Batch one, Batch other, Schema schema) {
        return Arrays.equals(sortedRowDigests(one, schema), sortedRowDigests(other, schema));
    }

    private static Digest[] sortedRowDigests(Batch batch, Schema schema) {
        var rows = new Rows(schema);
        batch.appendTo(rows);
        var digests = new Digest[rows.size()];
        var out = new WireWriter();
        for (int row = 0; row < digests.length; row++) {
            out.clear();
            for (int index = 0; index < schema.size(); index++) write(out, rows.column(index), row);
            digests[row] = Digest.of(out.array(), 0, out.size());
        }
        Arrays.sort(digests);
        return digests;
    }

    private static void write(WireWriter out, Column column, int row) {
        out.bool(column.isNull(row));
        switch (column) {
            case LongColumn longs -> out.i64(longs.get(row));
            case TextColumn texts -> out.text(texts.get(row));
            case NetColumn nets ->
                out.i64(nets.highs()[row]).i64(nets.lows()[row]).i32(nets.shapes()[row]);
        }
    }
}
