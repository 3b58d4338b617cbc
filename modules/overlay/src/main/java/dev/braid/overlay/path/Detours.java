package dev.braid.overlay.path;

import dev.braid.cluster.Node;
import dev.braid.overlay.datagram.Route;
import java.util.List;

/** Nominates relays. Only a packet that comes back through one shows that it works. */
public interface Detours {
    /** What matters most to a flow. */
    enum Purpose {
        /** They take little of a relay's capacity, and every millisecond counts. */
        SMALL_FRAMES,
        BULK,
        /** The flow's relays are full, so another will do even if it is in the same region. */
        OVERFLOW
    }

    /** New one-relay routes that, with those in use, make up to {@code total} that are unlikely to fail together. */
    List<Route> nominate(Node peer, List<Route> inUse, int total, Purpose purpose);

    /** Up to so many routes through two relays, each by another ordered pair of third regions, the shortest first. */
    List<Route> pairs(Node peer, int most);

    /** A route through one or two random relays, for when nothing likely works. Direct if there are no relays. */
    Route gamble(Node peer);
}
