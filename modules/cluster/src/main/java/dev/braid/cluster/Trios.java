package dev.braid.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Chooses the nodes that take a site's ingest. */
public final class Trios {
    public static final int SIZE = 3;

    private record Match(Trio trio, List<NodeId> group) {
        /** Between equals, a trio that is not retired fits better. */
        int fit() {
            return 2 * (int) group.stream().filter(trio.listed()::contains).count() + (trio.retired() ? 0 : 1);
        }
    }

    private Trios() {}

    /**
     * The site with one trio for each group. A short group is filled from the site's nodes in their order, then from the
     * nearest sites. The first trio bears the site's name, and later ones add {@code +2}, {@code +3} and so on.
     */
    public static Site form(Site site, List<List<NodeId>> groups, Topology topology) {
        var trios = new ArrayList<Trio>();
        for (List<NodeId> group : groups) {
            var members = new LinkedHashSet<>(group);
            fill(members, site.nodes(), site, topology);
            if (members.size() < SIZE)
                for (Site neighbour : topology.nearestTo(site)) {
                    var nodes = new ArrayList<>(neighbour.nodes());
                    nodes.sort(Comparator.comparing(Node::id));
                    fill(members, nodes, site, topology);
                }
            if (members.size() < SIZE)
                throw new IllegalArgumentException("ingest at " + site.name()
                        + " needs three nodes in the cluster; add " + (SIZE - members.size()));
            trios.add(new Trio(nameOf(site, trios.size()), site.name(), List.copyOf(members)));
        }
        return site.withTrios(List.of()).withTrios(trios);
    }

    /**
     * A site that has trios, with one for each of these groups from now on. Each group takes the trio that has the most of its nodes. Then come
     * the trios that are left over, so that a site never has more of them than it has needed at once. Any others are retired.
     */
    public static Site relist(Site site, List<List<NodeId>> groups) {
        var trios = new ArrayList<>(site.trios());
        var unlisted = new ArrayList<>(site.trios());
        var unseated = new ArrayList<>(groups);
        while (!unseated.isEmpty() && !unlisted.isEmpty()) {
            Match best = unlisted.stream()
                    .flatMap(trio -> unseated.stream().map(group -> new Match(trio, group)))
                    .max(Comparator.comparingInt(Match::fit))
                    .orElseThrow();
            trios.set(trios.indexOf(best.trio), best.trio.listing(best.group));
            unlisted.remove(best.trio);
            unseated.remove(best.group);
        }
        for (Trio trio : unlisted) trios.set(trios.indexOf(trio), trio.retiring());
        for (List<NodeId> group : unseated) trios.add(new Trio(nameOf(site, trios.size()), site.name(), group));
        return site.withTrios(trios);
    }

    private static String nameOf(Site site, int place) {
        return place == 0 ? site.name() : site.name() + "+" + (place + 1);
    }

    /** Nodes that share a host with a member come last. */
    private static void fill(Set<NodeId> members, List<Node> nodes, Site site, Topology topology) {
        for (Node node : nodes) {
            if (members.size() >= SIZE) return;
            if (Stream.concat(site.nodes().stream(), topology.nodes().stream())
                    .noneMatch(other ->
                            members.contains(other.id()) && other.host().equals(node.host()))) members.add(node.id());
        }
        for (Node node : nodes) if (members.size() < SIZE) members.add(node.id());
    }
}
