package dev.braid.control.catalog;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;

/** A partition on a node: what stays the same of a replica when it starts to serve. */
public record ReplicaId(Partition partition, NodeId node) {
    public static ReplicaId of(Replica replica) {
        return new ReplicaId(replica.partition(), replica.node());
    }

    public Replica serving(boolean serving) {
        return new Replica(partition, node, serving);
    }
}
