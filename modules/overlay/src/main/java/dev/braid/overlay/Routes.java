package dev.braid.overlay;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Warning;
import java.util.List;
import java.util.OptionalLong;

/** What the overlay knows about the network, for the placer and for people. */
public interface Routes {
    /** The direct path from this node's site to another. */
    record Link(String toSite, boolean up, long roundTripMicros, double loss, long ageMillis) {}

    /** How this node's traffic reaches a peer. Each path is its relays, and the direct one is empty. */
    record Flow(
            NodeId to, List<List<NodeId>> paths, String reason, long sinceMillis, long changes, long bytesPerSecond) {}

    /** This node's share of its site's links. The nodes of a site together measure them all. */
    List<Link> links();

    List<Flow> flows();

    /** When a datagram last came from a node, by the loop's clock. Half a minute later that may be forgotten. */
    default OptionalLong heardNanos(NodeId node) {
        return OptionalLong.empty();
    }

    List<Warning> warnings();
}
