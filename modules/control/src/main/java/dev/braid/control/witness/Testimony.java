package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Fields;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Map;

/**
 * What a node knows of the pledges of a site mate that has fallen silent or restarted, or of its own {@link Predecessors}.
 *
 * @param watchedMillis for how long the witness has kept them
 * @param ceilings the highest that stand, over all the mate's lives in that time
 */
public record Testimony(NodeId mate, long watchedMillis, Map<Partition, Long> ceilings) {
    /** A pledge that the witness noted earlier, and has forgotten, reached at most this far ahead. */
    private static final long FORGOTTEN_REACH_MILLIS = (Ceilings.AHEAD_WINDOWS + 2) * Windows.LENGTH_MILLIS;

    /** The first window that it speaks for, if it was given at this time. */
    public long firstWindow(long givenMillis) {
        return Windows.of(givenMillis - watchedMillis + FORGOTTEN_REACH_MILLIS) + 1;
    }

    public static void write(WireWriter out, Testimony testimony) {
        Fields.writeNode(out, testimony.mate);
        Fields.writeWindows(out.varint(testimony.watchedMillis), testimony.ceilings);
    }

    public static Testimony read(WireReader in) {
        return new Testimony(Fields.readNode(in), in.varint(), Fields.readWindows(in));
    }
}
