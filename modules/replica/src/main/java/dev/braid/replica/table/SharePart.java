package dev.braid.replica.table;

import dev.braid.operators.plan.KeyRange;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * The rows of a share in one range of their keys' hash. A share is stored and sent as such parts, in order. A range is halved for as long as
 * its rows weigh too much, so the parts depend on the rows alone, and none of the work on a share needs room for more than a few.
 */
public record SharePart(KeyRange range, byte[] rows) {
    /** No part has a wider range than one in so many. */
    static final int LEAST_PARTS = 8;

    static SharePart decode(byte[] bytes) {
        var in = new WireReader(bytes);
        return new SharePart(
                new KeyRange(in.bounded(Integer.MAX_VALUE), in.bounded(Integer.MAX_VALUE)), in.raw(in.remaining()));
    }

    byte[] encode() {
        return new WireWriter(rows.length + 16)
                .varint(range.slice())
                .varint(range.slices())
                .raw(rows)
                .toBytes();
    }

    boolean isLast() {
        return range.end() == KeyRange.ALL.end();
    }
}
