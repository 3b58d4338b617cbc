package dev.braid.ingest.link;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What a member says about itself in every message.
 *
 * @param ready it has merged with its peers since it started
 * @param storing it is ready and has room for batches
 * @param failures how often it has been paused, been alone or turned a source away
 * @param stalledMillis for how long in all it has been held up
 * @param syncedSealsBefore the end of the seals that are on its disk, apart from settled ones that it skipped
 */
public record Status(
        long wallMillis,
        boolean ready,
        boolean storing,
        long failures,
        long stalledMillis,
        long syncedSealsBefore,
        long settledBefore) {
    static final Status UNKNOWN = new Status(0, false, false, 0, 0, 0, 0);

    static Status read(WireReader in) {
        return new Status(in.varint(), in.bool(), in.bool(), in.varint(), in.varint(), in.varint(), in.varint());
    }

    void write(WireWriter out) {
        out.varint(wallMillis).bool(ready).bool(storing).varint(failures).varint(stalledMillis);
        out.varint(syncedSealsBefore).varint(settledBefore);
    }
}
