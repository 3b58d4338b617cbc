package dev.braid.replica.flow;

import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which nodes stand in for silent replicas. All consumers call the same. */
public final class StandInNodes {
    private StandInNodes() {}

    /**
     * One for each of the {@code silent} among a partition's serving replicas, where there is any.
     *
     * @param query as the catalog has it. The sites that it has left out may be beyond a cut, while earlier windows are still owed.
     */
    public static List<NodeId> of(
            Topology topology, Query query, int stage, List<NodeId> silent, List<NodeId> replicas) {
        boolean last = stage == query.finalStage();
        // A final stage gets only console nodes, which every handover awaits.
        return silent.stream()
                .flatMap(node -> neighbourOf(topology, node, last, replicas, query.leftOutSites()).stream())
                .filter(node -> !last || topology.siteOf(node).consoles())
                .distinct()
                .toList();
    }

    /** The next node at its site that has no replica, or else the first of the nearest site that has none and counts. */
    private static Optional<NodeId> neighbourOf(
            Topology topology, NodeId node, boolean needsConsoles, List<NodeId> replicas, List<String> leftOut) {
        Site own = topology.siteOf(node);
        Site site = needsConsoles && !own.consoles()
                ? nearest(own, topology.sites().stream().filter(Site::consoles)).orElse(own)
                : own;
        var mates = new ArrayList<>(site.nodes().stream().map(Node::id).toList());
        Collections.rotate(mates, -own.nodes().indexOf(topology.node(node)));
        mates.removeAll(replicas);
        // A left-out site's consoles may still need a final stage of their own.
        if (!mates.isEmpty() && (needsConsoles || !leftOut.contains(site.name()))) return Optional.of(mates.getFirst());
        List<Site> taken = replicas.stream().map(topology::siteOf).toList();
        return nearest(
                        site,
                        topology.sites().stream()
                                .filter(other -> !taken.contains(other) && !leftOut.contains(other.name())))
                .flatMap(other -> other.nodes().stream().map(Node::id).findFirst());
    }

    private static Optional<Site> nearest(Site site, Stream<Site> others) {
        return others.min(Comparator.comparingLong(other -> Math.round(site.kilometresTo(other))));
    }
}
