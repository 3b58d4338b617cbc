package dev.braid.ingest.overlap;

import dev.braid.frame.Batch;
import dev.braid.frame.RowOrder;
import dev.braid.frame.Schema;
import dev.braid.wire.Digest;
import java.util.List;

/** Recognises a batch that was sent again with its rows in another order. Only batches that overlap are ever compared. */
public final class SameRows {
    private SameRows() {}

    /** Whether all but the rows is equal, which is cheap to tell. */
    public static boolean isPossible(Batch one, Batch other) {
        return one.isRelay() == other.isRelay()
                && one.from() == other.from()
                && one.until() == other.until()
                && one.last() == other.last()
                && one.rowCount() == other.rowCount();
    }

    /** Decodes both batches, so call it off the loop. */
    public static boolean in(Batch one, Batch other, Schema schema) {
        return digests(one, schema).equals(digests(other, schema));
    }

    /** One for each source that has rows in it. */
    private static List<Digest> digests(Batch batch, Schema schema) {
        return batch.parts().stream()
                .map(part -> RowOrder.digest(part, schema))
                .sorted()
                .toList();
    }
}
