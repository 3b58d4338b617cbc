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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes that agree on the catalog: spread over regions first, then over sites. */
public final class Members {
    /** Fewer can't lose a member, so only a failure leaves fewer. */
    public static final int FEWEST_BY_CHOICE = 3;

    private static final int SMALL_CLUSTER_SITES = 4;

    private Members() {}

    /**
     * Five let one member restart while another is dead, and so do four. They are taken unless some site or region would then
     * be needed for a majority that isn't with three.
     */
    public static int wanted(Topology topology) {
        int nodes = topology.nodes().size();
        if (nodes < 3) return 1;
        if (topology.sites().size() > SMALL_CLUSTER_SITES) return 5;
        long least = indispensablePlaces(topology, 3);
        for (int count = Math.min(5, nodes); count > 3; count--)
            if (indispensablePlaces(topology, count) <= least) return count;
        return 3;
    }

    private static long indispensablePlaces(Topology topology, int count) {
        return indispensablePlaces(topology, fill(topology, List.of(), _ -> true, count));
    }

    /** Whether the loss of some site or region would take the majority, where better seats would outlive it. */
    public static boolean areExposed(Topology topology, List<NodeId> members) {
        return indispensablePlaces(topology, members) > indispensablePlaces(topology, wanted(topology));
    }

    private static long indispensablePlaces(Topology topology, List<NodeId> members) {
        int count = members.size();
        return members.stream()
                .map(topology::siteOf)
                .flatMap(site -> Stream.of("site " + site.name(), "region " + site.region()))
                .collect(Collectors.groupingBy(place -> place, Collectors.counting()))
                .values()
                .stream()
                .filter(seats -> count - seats <= count / 2)
                .count();
    }

    /** The first members, which depend on the names in the cluster file and not on their order. */
    public static List<NodeId> founding(Topology topology) {
        return fill(topology, List.of(), _ -> true);
    }

    /** The given members, and as many eligible others as are missing and can be found. */
    public static List<NodeId> fill(Topology topology, List<NodeId> kept, Predicate<NodeId> eligible) {
        return fill(topology, kept, eligible, wanted(topology));
    }

    private static List<NodeId> fill(Topology topology, List<NodeId> kept, Predicate<NodeId> eligible, int count) {
        if (kept.size() >= count) return kept;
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
        while (members.size() < count) {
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

    /** How much the members share sites and regions. */
    public static int crowding(Topology topology, List<NodeId> members) {
        return members.stream()
                .mapToInt(member -> crowding(topology, members, member))
                .sum();
    }

    /** Null if none but the spared one shares its region. */
    public static @Nullable NodeId mostCrowded(Topology topology, List<NodeId> members, NodeId spared) {
        return members.stream()
                .filter(member -> !member.equals(spared) && crowding(topology, members, member) > 0)
                .max(Comparator.comparingInt(member -> crowding(topology, members, member)))
                .orElse(null);
    }

    private static int crowding(Topology topology, List<NodeId> members, NodeId candidate) {
        Site site = topology.siteOf(candidate);
        int crowding = 0;
        for (NodeId member : members) {
            Site other = topology.siteOf(member);
            if (!member.equals(candidate) && other.region().equals(site.region()))
                crowding += other.name().equals(site.name()) ? 10 : 1;
        }
        return crowding;
    }
}
