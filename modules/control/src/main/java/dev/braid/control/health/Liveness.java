package dev.braid.control.health;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Fields;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What a group's reporter knows of one node.
 *
 * @param ageMillis how long it has been silent, or how long its report has waited here
 * @param report empty if there is no new one
 */
record Liveness(NodeId node, boolean alive, long ageMillis, byte[] report) {
    static final byte[] NO_REPORT = new byte[0];

    static void write(WireWriter out, Liveness liveness) {
        out.text(liveness.node.name())
                .bool(liveness.alive)
                .varint(liveness.ageMillis)
                .bytes(liveness.report);
    }

    static Liveness read(WireReader in) {
        return new Liveness(Fields.readNode(in), in.bool(), in.varint(), in.bytes());
    }
}
