package dev.braid.control.api;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.NodeReport;
import dev.braid.results.Results;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Says whether some console nodes hold the only copy of kept windows. Those of a version that has ended can't be computed again. */
final class KeptResults {
    /** Console nodes sync their newest windows every ten seconds, and report a little later. */
    private static final long SYNC_LAG_WINDOWS = 20;

    private KeptResults() {}

    static List<NodeId> consoleNodes(ClusterState state) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .map(Node::id)
                .toList();
    }

    /** False if the cluster has no other console node, since no wait would then make a copy. */
    static boolean areOnlyOn(ApiContext context, Collection<NodeId> leaving) {
        List<NodeId> all = consoleNodes(context.state());
        List<NodeId> going = all.stream().filter(leaving::contains).toList();
        List<NodeId> others = all.stream().filter(node -> !going.contains(node)).toList();
        if (others.isEmpty()) return false;
        return best(context, others, NodeReport::resultsSafeBefore)
                        < best(context, going, NodeReport::resultsSafeBefore) - SYNC_LAG_WINDOWS
                || best(context, others, KeptResults::endedSafeBefore)
                        < best(context, going, KeptResults::endedSafeBefore);
    }

    static void checkMayGo(ApiContext context, String name, List<Node> leaving) {
        if (areOnlyOn(context, leaving.stream().map(Node::id).toList()))
            throw new Refusal(409, notCopied(name) + "; try again later, or force it to lose them");
    }

    static String notCopied(String holder) {
        return "no other console node has yet copied the results that " + holder + " keeps";
    }

    /** A query that is held up keeps every node's {@link NodeReport#resultsSafeBefore} low, which hides the holes above it. */
    private static long endedSafeBefore(NodeReport report) {
        if (report.resultsSafeBefore() == 0) return 0;
        Results.Standing ended = report.standing(NodeReport.ENDED_VERSIONS);
        return ended == null ? Long.MAX_VALUE : ended.safeBeforeWindow();
    }

    private static long best(ApiContext context, List<NodeId> nodes, ToLongFunction<NodeReport> safeBefore) {
        Stream<NodeReport> reports = nodes.stream().map(context.view()::report).filter(Objects::nonNull);
        return Math.min(reports.mapToLong(safeBefore).max().orElse(0), context.window());
    }
}
