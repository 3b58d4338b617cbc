package dev.braid.overlay.geography;

import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.time.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The topology as one node sees it, with guesses at delays that have not been measured. */
public final class Geography {
    private final NodeId selfId;
    private final String startAddress;
    private Topology topology;
    private Node self;

    public Geography(NodeId selfId, Topology topology) {
        this.selfId = selfId;
        this.topology = topology;
        self = topology.node(selfId);
        startAddress = self.peer();
    }

    /** Where this process listens, even if its name has since gone to another machine. */
    public String startAddress() {
        return startAddress;
    }

    /** A node that the new topology leaves out keeps its own place, so that it can go on until it is stopped. */
    public void topology(Topology next) {
        if (next.findNode(selfId.code()) == null) {
            var sites = new TreeMap<String, Site>();
            next.sites().forEach(site -> sites.put(site.name(), site));
            Site home = sites.getOrDefault(self.site(), topology.site(self.site()));
            var nodes = new ArrayList<>(sites.containsKey(home.name()) ? home.nodes() : List.of());
            nodes.add(self);
            sites.put(
                    home.name(),
                    new Site(home.name(), home.region(), home.location(), List.of(), false, nodes, List.of()));
            next = new Topology(sites.values());
        }
        topology = next;
        self = next.node(selfId);
    }

    public Topology topology() {
        return topology;
    }

    public Node self() {
        return self;
    }

    public String region(Node node) {
        return topology.site(node.site()).region();
    }

    public Nearness reach(Node node) {
        if (node.site().equals(self.site())) return Nearness.SITE;
        return region(node).equals(region(self)) ? Nearness.REGION : Nearness.WORLD;
    }

    public boolean located(Node node) {
        return topology.site(node.site()).location() != null;
    }

    /** A round trip. Light in fibre needs 10 microseconds a kilometre for it, and cables don't run straight. */
    public long guessNanos(Node one, Node other) {
        if (one.site().equals(other.site())) return Nanos.MILLI;
        Location here = topology.site(one.site()).location();
        Location there = topology.site(other.site()).location();
        if (here != null && there != null)
            return 20 * Nanos.MILLI + (long) (15 * Nanos.MICRO * here.kilometresTo(there));
        return (region(one).equals(region(other)) ? 60 : 200) * Nanos.MILLI;
    }

    public long guessNanos(Route route, Node peer) {
        long nanos = 0;
        Node from = self;
        for (Node relay : relays(route)) {
            nanos += guessNanos(from, relay);
            from = relay;
        }
        return nanos + guessNanos(from, peer);
    }

    /** Those of a route's relays that still exist. */
    public List<Node> relays(Route route) {
        var relays = new ArrayList<Node>();
        for (int i = 0; i < route.relays(); i++) {
            Node relay = topology.findNode(i == 0 ? route.first() : route.second());
            if (relay != null) relays.add(relay);
        }
        return relays;
    }
}
