package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.frame.Batch;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The stub of a receipt: a source had a batch saved that covers an instant. Whoever keeps one can show that the batch has been lost.
 *
 * @param formedIn tells clusters with one secret apart
 * @param source a hash, since other senders get the stub too
 */
public record Stub(long formedIn, String stream, long source, long coveredMillis, long givenMillis) {
    /** Null for a one-off, which has no span to be found by, and for an empty batch that is late, which counts nowhere. */
    public static @Nullable Stub of(
            Catalog catalog, String stream, Batch batch, SaveOutcome.Saved receipt, long nowMillis) {
        boolean counts = batch.rowCount() > 0 || receipt.lateWindows().isEmpty();
        if (batch.oneOff() != null || batch.from() >= batch.until() || !counts) return null;
        return new Stub(catalog.firstInput(), stream, Digest.of(batch.source()).low(), batch.until() - 1, nowMillis);
    }

    public static Stub decode(byte[] bytes) {
        var in = new WireReader(bytes);
        return new Stub(in.varint(), in.text(), in.i64(), in.varint(), in.varint());
    }

    public byte[] encode() {
        return new WireWriter()
                .varint(formedIn)
                .text(stream)
                .i64(source)
                .varint(coveredMillis)
                .varint(givenMillis)
                .toBytes();
    }

    long window() {
        return Windows.of(coveredMillis);
    }

    boolean isOf(Batch batch) {
        return batch.from() <= coveredMillis
                && coveredMillis < batch.until()
                && Digest.of(batch.source()).low() == source;
    }
}
