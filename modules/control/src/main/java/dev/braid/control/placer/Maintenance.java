package dev.braid.control.placer;

import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.TableSuccession;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Slow tasks: trios' seats, versions that have ended, and how much input must be kept. */
final class Maintenance {

    private final Loop loop;
    private final ClusterView view;
    private final NodeFitness fitness;
    private final Map<Long, Long> endedNanos = new HashMap<>();

    Maintenance(Loop loop, ClusterView view, NodeFitness fitness) {
        this.loop = loop;
        this.view = view;
        this.fitness = fitness;
    }

    void advance(ClusterState state, Draft draft) {
        TrioRepairs.advance(state, draft, view, fitness);
        retireVersions(state, draft);
        advanceSafeWindow(state, draft);
    }

    private void retireVersions(ClusterState state, Draft draft) {
        long now = Windows.of(view.millis());
        List<Query> running = state.running();
        endedNanos.keySet().removeIf(id -> running.stream().noneMatch(query -> query.id() == id));
        for (Query query : state.catalog().queries()) {
            if (query.isOpen() || state.findHandover(query.name()) != null || !draft.queries.contains(query)) continue;
            if (!running.contains(query)) {
                if (query.endWindow() < now - draft.keepWindows
                        && state.catalog().tableOrigins().stream().noneMatch(origin -> origin.version() == query.id()))
                    draft.queries.remove(query);
            } else if (query.holdWindow() == Query.OPEN && draft.handovers.isEmpty() && isDelivered(state, query))
                draft.removeReplicas(query.id());
        }
    }

    /** Whether the gateways need its replicas no more. One that is away fetches the rest from the others. */
    private boolean isDelivered(ClusterState state, Query query) {
        boolean droppedWhilePaused = query.pausedBecause() != null && query.equals(state.newest(query.name()));
        if (query.stoppedBecause() != null || droppedWhilePaused)
            return loop.nanos() - endedNanos.computeIfAbsent(query.id(), _ -> loop.nanos()) > Seconds.nanos(5);
        int gateways = 0;
        int safe = 0;
        for (Node node : gateways(state)) {
            gateways++;
            NodeReport report = view.report(node.id());
            if (report == null && (view.isUp(node.id()) || view.health(node.id()) == Health.UNKNOWN)) return false;
            if (report == null) continue;
            Results.Standing standing = report.standing(query.id());
            if (standing == null || standing.nextWindow() < query.endWindow()) return false;
            if (report.resultsSafeBefore() >= query.endWindow() || query.endWindow() == query.firstWindow()) safe++;
        }
        return gateways == 0 ? Windows.of(view.millis()) > query.endWindow() : safe >= Math.min(2, gateways);
    }

    /** Only as often as retention calls for, since every version is written on every node. */
    private void advanceSafeWindow(ClusterState state, Draft draft) {
        long now = Windows.of(view.millis());
        long fitsFrom = 0;
        for (Trio trio : state.topology().trios())
            for (NodeId member : trio.members()) {
                NodeReport report = view.report(member);
                if (report != null) fitsFrom = Math.max(fitsFrom, report.logFitsFromWindow());
            }
        long keepWindows = Math.min(draft.keepWindows, Math.max(now - fitsFrom, ClusterFile.LEAST_KEEP_WINDOWS));
        // A log that is nearly at its size limit keeps less than the retention time, and no new query may count on
        // more.
        if (fitsFrom > draft.expiredBeforeWindow) draft.expiredBeforeWindow = fitsFrom + keepWindows / 8;
        if (draft.safeBeforeWindow > now - keepWindows * 3 / 4) return;
        long safe = now;
        List<Query> running = state.running();
        long[] results = gateways(state).stream()
                .map(node -> view.lastReport(node.id()))
                .mapToLong(
                        report -> report == null || !knowsEveryQuery(report, running) ? 0 : report.resultsSafeBefore())
                .sorted()
                .toArray();
        if (results.length > 0) safe = Math.min(safe, results[Math.max(0, results.length - 2)]);
        long resultsSafe = safe;
        for (Replica replica : state.catalog().replicas()) {
            Replicas.Report report = view.report(ReplicaId.of(replica));
            // Any other replica needs only what the results that are not yet safe look back on.
            if (report == null
                    && state.findQuery(replica.partition().query()) instanceof Query query
                    && query.hasUnboundedHistory()) return;
            if (report != null) safe = Math.min(safe, report.safeBeforeWindow());
        }

        long lookBack = 0;
        for (Query query : running) lookBack = Math.max(lookBack, Horizons.lookBack(query.plan()));
        safe -= lookBack;
        // The next version of a query may have to begin where its consoles are.
        for (Query query : running)
            if (query.hasUnboundedHistory() && query.endWindow() >= resultsSafe)
                safe = Math.min(safe, new TableSuccession(view, state, query).inputNeededFor(resultsSafe));
        if (safe >= draft.safeBeforeWindow + keepWindows / 4) draft.safeBeforeWindow = safe;
    }

    /** A report from before a query was created says nothing of its results, which may start in the past. */
    private static boolean knowsEveryQuery(NodeReport report, List<Query> running) {
        return running.stream().allMatch(query -> report.standing(query.id()) != null);
    }

    private static List<Node> gateways(ClusterState state) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .toList();
    }
}
