package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Chooses the nodes that agree on the catalog: spread over regions first, then over sites. */
public final class Members {
    private static final int SMALL_CLUSTER_SITES = 4;

    private Members() {}

    public static int wanted(Topology topology) {
        int nodes = topology.nodes().size();
        return nodes < 3 ? 1 : topology.sites().size() <= SMALL_CLUSTER_SITES ? 3 : 5;
    }

    /** The first members, which depend on the names in the cluster file and not on their order. */
    public static List<NodeId> founding(Topology topology) {
        return fill(topology, List.of(), _ -> true);
    }

    /** The given members, and as many eligible others as are missing and can be found. */
    public static List<NodeId> fill(Topology topology, List<NodeId> kept, Predicate<NodeId> eligible) {
        var members = new ArrayList<>(kept);
        var remoteness = new HashMap<String, Double>();
        List<Site> sites = topology.sites();
        List<NodeId> nodes =
                topology.nodes().stream().map(Node::id).filter(eligible).toList();
        for (Site site : sites) {
            double sum = 0;
            // Rounded, so that every machine's trigonometry gives the same order.
            for (int i = 0; i < sites.size(); i += 1 + sites.size() / 16)
                sum += Math.round(site.kilometresTo(sites.get(i)) / 100);
            remoteness.put(site.name(), sum);
        }
        while (members.size() < wanted(topology)) {
            // A site's last node is the one least likely to be busy with ingest and reports.
            Optional<NodeId> next = nodes.reversed().stream()
                    .filter(node -> !members.contains(node))
                    .min(Comparator.<NodeId>comparingInt(node -> crowding(topology, members, node))
                            .thenComparingDouble(node ->
                                    remoteness.getOrDefault(topology.node(node).site(), 0.0)));
            if (next.isEmpty()) break;
            members.add(next.get());
        }
        return List.copyOf(members);
    }

    private static int crowding(Topology topology, List<NodeId> members, NodeId candidate) {
        Site site = topology.siteOf(candidate);
        int crowding = 0;
        for (NodeId member : members) {
            Site other = topology.siteOf(member);
            if (other.region().equals(site.region())) crowding += other.name().equals(site.name()) ? 10 : 1;
        }
        return crowding;
    }
}
