package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a member notes about the trio's disks. It follows each note of progress, where release 0.3 passes over it.
 *
 * @param lacksBefore this disk may lack batches of earlier windows that its member once acknowledged
 * @param closedByAllBefore each of the three members has had every earlier window closed on its disk
 */
public record Reach(long lacksBefore, long closedByAllBefore) {
    static @Nullable Reach readIfAny(WireReader in) {
        return in.remaining() == 0 ? null : new Reach(in.varint(), in.varint());
    }

    void write(WireWriter out) {
        out.varint(lacksBefore).varint(closedByAllBefore);
    }
}
