package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * The frontiers of a member, which only advance.
 *
 * @param settledBefore every seal below this is on two members' disks, so a member that lacks some may skip ahead
 */
public record Frontiers(long closedBefore, long settledBefore, long oldestKept) {
    static final Frontiers NONE = new Frontiers(0, 0, 0);

    public static Frontiers read(WireReader in) {
        return new Frontiers(in.varint(), in.varint(), in.varint());
    }

    public void write(WireWriter out) {
        out.varint(closedBefore).varint(settledBefore).varint(oldestKept);
    }

    Frontiers max(Frontiers other) {
        return new Frontiers(
                Math.max(closedBefore, other.closedBefore),
                Math.max(settledBefore, other.settledBefore),
                Math.max(oldestKept, other.oldestKept));
    }
}
