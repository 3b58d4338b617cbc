package dev.braid.control.placer;

import dev.braid.catalog.Level;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.wire.Windows;
import java.util.List;

/** Ends an upgrade, by raising the catalog's {@link Level}. */
public final class Upgrade {
    /** Past the newest time that a node can have accepted, with room for the news to spread. */
    private static final long NOTICE_WINDOWS = 30;

    private Upgrade() {}

    static void advance(ClusterState state, Draft draft, ClusterView view) {
        if (!state.catalog().isUpgraded() && awaited(state, view).isEmpty())
            draft.level = new Level(Level.NEWEST, Windows.of(view.millis()) + NOTICE_WINDOWS);
    }

    /** The nodes that aren't known to run this release. A suspended site that is silent may never return. */
    public static List<NodeId> awaited(ClusterState state, ClusterView view) {
        return state.topology().nodes().stream()
                .filter(node -> view.report(node.id()) instanceof NodeReport report
                        ? report.level() < Level.NEWEST
                        : !isWrittenOff(state, view, node))
                .map(Node::id)
                .toList();
    }

    private static boolean isWrittenOff(ClusterState state, ClusterView view, Node node) {
        return state.suspendedSites().contains(node.site())
                && state.topology().site(node.site()).nodes().stream()
                        .map(mate -> view.health(mate.id()))
                        .allMatch(health -> health == Health.DOWN || health == Health.UNREACHABLE);
    }
}
