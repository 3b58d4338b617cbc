package dev.braid.control.messaging;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The nodes of a site watch each other in small groups, and one of each group reports for it. So a node talks to a few
 * neighbours whatever the size of the cluster, and a dead node is told from a cut link by those next to it.
 */
public final class ReportGroups {
    private static final int LARGEST = 8;
    private static final int REPORTS_PER_SECOND = 50;

    private ReportGroups() {}

    public static List<List<NodeId>> of(Site site) {
        List<NodeId> nodes = site.nodes().stream().map(Node::id).sorted().toList();
        int count = Math.ceilDiv(nodes.size(), LARGEST);
        var groups = new ArrayList<List<NodeId>>();
        for (int i = 0; i < count; i++)
            groups.add(nodes.subList(i * nodes.size() / count, (i + 1) * nodes.size() / count));
        return groups;
    }

    public static List<NodeId> around(NodeId node, Topology topology) {
        return of(topology.siteOf(node)).stream()
                .filter(group -> group.contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** The rest of a node's group. */
    public static List<NodeId> matesOf(NodeId node, Topology topology) {
        return around(node, topology).stream()
                .filter(mate -> !mate.equals(node))
                .toList();
    }

    /** The least time for which some query waits for a silent site. */
    public static long patienceNanos(Catalog catalog) {
        return catalog.queries().stream()
                .filter(query -> query.isOpen() && query.plan().options().leavesSitesOut())
                .mapToLong(query ->
                        TimeUnit.MILLISECONDS.toNanos(query.plan().options().leaveOutAfterMillis()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** How often a group with no news reports: more rarely in a large cluster, so that the placer's share is bounded. */
    public static long periodNanos(Topology topology) {
        int groups = 0;
        for (Site site : topology.sites()) groups += Math.ceilDiv(site.nodes().size(), LARGEST);
        return Seconds.nanos(Math.max(2, Math.ceilDiv(groups, REPORTS_PER_SECOND)));
    }
}
