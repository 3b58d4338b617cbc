package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.control.catalog.Fields;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Map;

/**
 * A node's word that it has passed on no window at or above these ceilings since it started, and none of any other partition.
 *
 * @param life drawn at each start
 * @param number counts the pledges of a life
 */
record Pledge(long life, long number, Map<Partition, Long> ceilings) {
    WireWriter write(WireWriter out) {
        return Fields.writeWindows(out.i64(life).varint(number), ceilings);
    }

    static Pledge read(WireReader in) {
        return new Pledge(in.i64(), in.varint(), Fields.readWindows(in));
    }
}
