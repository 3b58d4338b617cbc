package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.post.Seconds;
import dev.braid.control.report.ClusterView;
import dev.braid.control.report.Health;
import dev.braid.control.report.NodeReport;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Handover;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Dataflow;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a version of a query may end: above every window that any console has had.
 *
 * <p>A node is in doubt if it may have passed on the window at the cut without being able to say so: it is silent, or it
 * has started since, perhaps on an old disk. That is harmless if no console node is in doubt, or if all such nodes are at
 * one site, since no site finishes a window for its consoles alone (see {@link Dataflow#guards}).
 */
final class Cuts {
    /** A node that fell silent this long before a window never asked for it, since none looks so far ahead. */
    private static final long LOOK_AHEAD_MILLIS = 66_000;

    private static final int MOST_NAMED = 6;

    private final ClusterView view;

    Cuts(ClusterView view) {
        this.view = view;
    }

    /** Whether all who count have reported since they heard of the hold. */
    boolean isConfirmed(ClusterState state, List<Query> chain, Handover handover) {
        boolean inThePast = handover.urgent() && handover.stoppedBecause() == null;
        for (Node node : state.topology().nodes()) {
            Site site = state.topology().siteOf(node.id());
            Health health = view.health(node.id());
            boolean excused = health == Health.DOWN
                    || (health == Health.UNREACHABLE && state.suspendedSites().contains(site.name()));
            boolean counts = site.consoles()
                    ? !excused
                    : health == Health.UP && (inThePast || runsFinalStage(state, chain, node.id()));
            NodeReport report = view.lastReport(node.id());
            if (counts && (report == null || report.version() < handover.sinceVersion())) return false;
        }
        return true;
    }

    /** The first window, from {@code earliest} on, that no console can have had as far as the reports tell. A {@code broken} query finishes no more. */
    long end(ClusterState state, List<Query> chain, long earliest, boolean broken) {
        long end = earliest;
        for (Query query : chain) {
            List<Replicas.Report> replicas = new ArrayList<>();
            long reached = 0;
            for (Node node : state.topology().nodes()) {
                NodeReport report = view.health(node.id()) == Health.UNREACHABLE ? null : view.lastReport(node.id());
                if (report == null) continue;
                Results.Standing standing = report.standing(query.id());
                if (standing != null) reached = Math.max(reached, standing.nextWindow());
                if (!view.isUp(node.id())) continue;
                for (Replicas.Report replica : report.replicas())
                    if (replica.partition().query() == query.id()) replicas.add(replica);
            }
            reached = Math.max(reached, finishedBefore(replicas, lastStage(query), ""));
            if (!broken) reached = Math.max(reached, suppliedBefore(state, query, replicas));
            if (reached > query.firstWindow()) end = Math.max(end, Math.min(reached, query.endWindow()));
        }
        return end;
    }

    /** Why some console may yet have had window {@code end}, or null if none can. */
    @Nullable
    String doubt(ClusterState state, List<Query> chain, long end) {
        var nodes = new ArrayList<String>();
        var sites = new TreeSet<String>();
        boolean consoles = false;
        for (Node node : state.topology().nodes()) {
            if (!isInDoubt(node.id(), Windows.startMillis(end))) continue;
            nodes.add(node.id().name());
            sites.add(node.site());
            consoles |= state.topology().site(node.site()).consoles();
        }
        boolean guarded = sites.size() == 1
                && chain.stream()
                        .filter(query -> query.endWindow() > end)
                        .allMatch(query -> Dataflow.guards(state.topology(), query, sites.first()));
        if (!consoles || guarded) return null;
        String named = String.join(", ", nodes.subList(0, Math.min(MOST_NAMED, nodes.size())));
        return "consoles may already have had window " + end + " of "
                + chain.getLast().name() + " through "
                + (nodes.size() > MOST_NAMED ? named + " and " + (nodes.size() - MOST_NAMED) + " more" : named)
                + ", which are silent or have restarted since";
    }

    private boolean isInDoubt(NodeId node, long windowMillis) {
        NodeReport report = view.report(node);
        if (report == null)
            return view.millis() - Seconds.toMillis(view.silentNanos(node)) > windowMillis - LOOK_AHEAD_MILLIS;
        return view.millis() - Seconds.toMillis(view.reportAgeNanos(node)) - report.upMillis() > windowMillis;
    }

    /** A final replica that can't be asked may have finished whatever all its inputs have given. */
    private static long suppliedBefore(ClusterState state, Query query, List<Replicas.Report> replicas) {
        if (Dataflow.finalStageReadsSites(query.plan())) return 0;
        long supplied = Long.MAX_VALUE;
        for (Stage.Edge edge : query.plan().stages().getLast().inputs())
            for (String zone : Zones.feeding(state.topology(), query, edge, "")) {
                long given = Math.max(query.inputFromWindow(), finishedBefore(replicas, edge.from(), zone));
                supplied = Math.min(supplied, given + edge.lagWindows());
            }
        return supplied == Long.MAX_VALUE ? 0 : supplied;
    }

    /** How far the best replica of every slice has come, in the best way in which the zone is sliced. */
    private static long finishedBefore(List<Replicas.Report> replicas, int stage, String zone) {
        var slicings = new TreeMap<Integer, long[]>();
        for (Replicas.Report replica : replicas) {
            Partition partition = replica.partition();
            if (partition.stage() != stage || !partition.zone().equals(zone)) continue;
            long[] slices = slicings.computeIfAbsent(partition.slices(), long[]::new);
            slices[partition.slice()] = Math.max(slices[partition.slice()], replica.nextWindow());
        }
        long finished = 0;
        for (long[] slices : slicings.values())
            finished = Math.max(finished, Arrays.stream(slices).min().orElse(0));
        return finished;
    }

    private static boolean runsFinalStage(ClusterState state, List<Query> chain, NodeId node) {
        for (Replica replica : state.replicasOn(node))
            for (Query query : chain)
                if (replica.partition().query() == query.id()
                        && replica.partition().stage() == lastStage(query)) return true;
        return false;
    }

    private static int lastStage(Query query) {
        return query.plan().stages().size() - 1;
    }
}
