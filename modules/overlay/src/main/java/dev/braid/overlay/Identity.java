package dev.braid.overlay;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import java.util.List;

/** Hears of nodes that share this one's secret, but disagree with it about who belongs to the cluster. */
public interface Identity {
    /** The node has another cluster's catalog. Nothing is exchanged with it. */
    void metStranger(NodeId node);

    /** The node's catalog and this one's have each had a recovery that the other knows nothing of. Nothing is exchanged with it. */
    void metRival(NodeId node, List<Long> recoveries);

    /** The node's catalog, of that cluster and version, doesn't list this node at its address. */
    void unlistedBy(NodeId node, long cluster, long version);

    /** A newer catalog of this cluster lists the node at that address. */
    void moved(Node node, String address);

    /** This cluster has switched to a later protocol, and a node that speaks it runs that release. */
    void switched(String release, int protocol);
}
