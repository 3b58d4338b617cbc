package dev.braid.control.table;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Draft;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says where the table trio's seats belong. They go to different machines and sites, so that no one loss stops the trio, and to near ones, since
 * each change waits for two of them. The nodes that a site lists for its ingest are meant to stay, and come first there.
 */
public final class TableSeats {
    public record Change(NodeId leaver, NodeId heir) {}

    private final Draft draft;
    private final Topology topology;
    private final ToLongFunction<NodeId> machines;
    private final Set<NodeId> listed;

    public TableSeats(Draft draft, ToLongFunction<NodeId> machines) {
        // In a trial, a node that has not reported would pass for a second machine.
        this.machines = draft.spansMachines ? machines : _ -> 0;
        this.draft = draft;
        topology = draft.topology;
        listed = topology.sites().stream()
                .flatMap(site -> site.activeTrios().stream())
                .flatMap(trio -> trio.listed().stream())
                .collect(Collectors.toSet());
    }

    /** The nodes that could take a seat beside these members, best first. */
    public Stream<NodeId> candidates(List<NodeId> members, Predicate<NodeId> usable) {
        Site centre = topology.siteOf(members.isEmpty() ? draft.placer : members.getFirst());
        return topology.nodes().stream()
                .filter(node -> !members.contains(node.id()) && !isLeaving(node) && usable.test(node.id()))
                .sorted(bySafety(members)
                        .thenComparingDouble(node -> centre.kilometresTo(topology.site(node.site())))
                        .thenComparing(Node::site)
                        .thenComparing(node -> !listed.contains(node.id())))
                .map(Node::id);
    }

    /** The moves of one seat that would leave the trio better placed. Members that are leaving come first. */
    public List<Change> improvements(List<NodeId> members, Predicate<NodeId> usable) {
        return members.stream()
                .map(topology::node)
                .sorted(Comparator.comparing(member -> !isLeaving(member)))
                .flatMap(member -> {
                    List<NodeId> others = members.stream()
                            .filter(other -> !other.equals(member.id()))
                            .toList();
                    return candidates(
                                    others, node -> isBetter(topology.node(node), member, others) && usable.test(node))
                            .limit(1)
                            .map(heir -> new Change(member.id(), heir));
                })
                .toList();
    }

    private boolean isBetter(Node node, Node member, List<NodeId> others) {
        int order = bySafety(others).compare(node, member);
        return order != 0
                ? order < 0
                : node.site().equals(member.site()) && listed.contains(node.id()) && !listed.contains(member.id());
    }

    private Comparator<Node> bySafety(List<NodeId> others) {
        return Comparator.<Node>comparingLong(node -> sharing(node, others, each -> machines.applyAsLong(each.id())))
                .thenComparing(this::isLeaving)
                .thenComparingLong(node -> sharing(node, others, Node::site))
                .thenComparingLong(node -> sharing(node, others, Node::host));
    }

    private long sharing(Node node, List<NodeId> others, Function<Node, Object> place) {
        return others.stream()
                .map(topology::node)
                .map(place)
                .filter(place.apply(node)::equals)
                .count();
    }

    private boolean isLeaving(Node node) {
        return draft.draining.contains(node.id()) || draft.suspendedSites.contains(node.site());
    }
}
