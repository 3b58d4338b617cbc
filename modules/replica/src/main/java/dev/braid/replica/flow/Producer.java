package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import java.util.List;

/**
 * A partition, as one consumer sees it.
 *
 * @param senders the nodes that give its frames, best first
 * @param sites where they stand
 * @param ingests whether it is a site stage, which waits for nothing but its own site
 */
public record Producer(Partition partition, List<NodeId> senders, List<String> sites, boolean ingests) {
    /** Why a query stops when two senders disagree. */
    public static String mismatch(Partition partition, long window, NodeId one, NodeId other) {
        return one + " and " + other + " gave different frames for window " + window + " of stage " + partition.stage();
    }
}
