package dev.braid.ingest;

import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What a request promises about its source.
 *
 * @param failoverMillis within this time it offers a batch that has no receipt to a second member of its trio; 0 if it promises
 *     nothing
 * @param spanMillis its next batch ends, and is sent, within this time of this one's end
 */
public record Declaration(int failoverMillis, int spanMillis) {
    /** The span of a source that declares none. */
    public static final int MOST_SPAN_MILLIS = (int) Windows.LENGTH_MILLIS;

    public static final Declaration NONE = new Declaration(0, MOST_SPAN_MILLIS);

    public static Declaration read(WireReader in) {
        return new Declaration(in.bounded(Ingest.MOST_FAILOVER_MILLIS), in.bounded(MOST_SPAN_MILLIS));
    }

    public WireWriter write(WireWriter out) {
        return out.varint(failoverMillis).varint(spanMillis);
    }
}
