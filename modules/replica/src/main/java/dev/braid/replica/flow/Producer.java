package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import java.util.List;

/**
 * A partition, as one consumer sees it.
 *
 * @param senders the nodes that give its frames, best first
 * @param replicas those whose silence calls for a stand-in: the senders, and any that a twin of the consumer may read
 * @param standIns the nodes to ask if every replica is silent
 * @param sites where the senders stand
 * @param ingests whether it is a site stage, which waits for nothing but its own site
 */
public record Producer(
        Partition partition,
        List<NodeId> senders,
        List<NodeId> replicas,
        List<NodeId> standIns,
        List<String> sites,
        boolean ingests) {
    /** Why a query stops when two senders disagree. */
    public static String mismatch(Partition partition, long window, NodeId one, NodeId other) {
        return StopReasons.dispute(one, other, window, "stage " + partition.stage());
    }
}
