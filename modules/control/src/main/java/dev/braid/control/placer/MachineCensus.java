package dev.braid.control.placer;

import dev.braid.cluster.Node;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import java.util.List;

/** Notes whether the cluster is more than a trial on one machine, so that receipts need two. See journal/two-machines.md. */
final class MachineCensus {
    private MachineCensus() {}

    /** Only running nodes compare, since a reboot gives a machine a new id. Nodes that merely end up on one machine make no trial. */
    static void advance(ClusterState state, Draft draft, ClusterView view) {
        List<Node> nodes = state.topology().nodes();
        if (view.machinesOf(nodes.stream().map(Node::id).toList()) > 1) draft.spansMachines = true;
        else if (nodes.stream()
                .allMatch(node -> view.report(node.id()) instanceof NodeReport report
                        && (report.hardware().isTrial()
                                || (node.isOnLoopback()
                                        && node.host().equals(nodes.getFirst().host()))))) draft.spansMachines = false;
    }
}
