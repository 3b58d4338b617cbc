package dev.braid.overlay;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Warning;
import java.util.List;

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

    List<Warning> warnings();
}
