package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import java.util.List;

/**
 * A partition, as one consumer sees it.
 *
 * @param senders the nodes that give its frames, best first
 * @param barred the replicas at the consumer's own site that it may not read
 * @param standIns the nodes to ask if the senders are silent
 * @param sites where the senders stand
 * @param ingests whether it is a site stage, which waits for nothing but its own site
 */
public record Producer(
        Partition partition,
        List<NodeId> senders,
        List<NodeId> barred,
        List<NodeId> standIns,
        List<String> sites,
        boolean ingests) {
    /** The best of some senders, which a consumer asks at once. */
    public static List<NodeId> racing(List<NodeId> senders) {
        return senders.subList(0, Math.min(2, senders.size()));
    }

    /** Why a query stops when two senders disagree. */
    public static String mismatch(Partition partition, long window, NodeId one, NodeId other) {
        return StopReasons.dispute(one, other, window, "stage " + partition.stage());
    }
}
