package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.control.placement.Rebalancer;
import dev.braid.control.placement.Survey;
import dev.braid.control.report.ClusterView;
import dev.braid.control.report.NodeReport;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Copy;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Move;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a zone whose replica has outgrown a limit and given up. Its twin holds as much, so there is nothing to spare by
 * waiting for calm or for a catch-up: the new slices serve at once, and consumers wait while they replay the history.
 */
final class Rescues {
    private static final Logger LOG = LoggerFactory.getLogger(Rescues.class);

    /** Each rescue stalls the query, so one should be enough. Slices that stay cold are merged later. */
    private static final int SPLIT_FACTOR = 4;

    private record Need(Query query, Partition partition, int slices, String reason) {}

    private final Loop loop;
    private final ClusterView view;
    private final Fitness fitness;
    private final Heat heat;
    private final Pacing pacing;
    private final Handovers handovers;
    private final Runnable planned;
    private List<Move> plan = List.of();
    private boolean planning;
    private long rescuedInVersion;

    Rescues(
            Loop loop,
            ClusterView view,
            Fitness fitness,
            Heat heat,
            Pacing pacing,
            Handovers handovers,
            Runnable planned) {
        this.loop = loop;
        this.view = view;
        this.fitness = fitness;
        this.heat = heat;
        this.pacing = pacing;
        this.handovers = handovers;
        this.planned = planned;
    }

    /** Plans the splits off the loop. A new query is not split, since it never fitted and would only fill more heaps. */
    void review(ClusterState state, Draft draft) {
        var needs = new ArrayList<Need>();
        Map<Copy, Replicas.Report> outgrown = outgrown(state);
        for (Move move : List.copyOf(draft.moves)) callOffIfTooBig(state, draft, move, outgrown.keySet());
        for (Replica replica : List.copyOf(draft.replicas)) {
            Partition partition = replica.partition();
            Replicas.Report report = outgrown.get(Copy.of(replica));
            if (report == null || !draft.replicas.contains(replica)) continue;
            Failure failure = Objects.requireNonNull(report.failure());
            String reason = failure.reason();
            Query query = state.findQuery(partition.query());
            if (query == null || hastenSplit(state, draft, partition)) continue;
            int slices = Math.min(mostSlices(state, query, replica, report), SPLIT_FACTOR * partition.slices());
            if (slices <= partition.slices()) {
                // A shared job is dissolved, so that only the member that doesn't fit is paused.
                if (state.catalog().findJob(query.id()) != null
                        || (!failure.isPause() && query.priority() != Priority.PROTECTED))
                    handovers.stop(state, draft, query.id(), reason);
            } else if (needs.stream().noneMatch(need -> Draft.sameZone(need.partition(), partition)))
                needs.add(new Need(query, partition, slices, reason));
        }
        if (needs.isEmpty() || planning || !plan.isEmpty()) return;
        planning = true;
        Survey survey = fitness.survey();
        long now = view.millis();
        loop.offload(Loop.Priority.PROTECTED_QUERY, () -> plan(survey, now, needs), moves -> {
            planning = false;
            plan = moves;
            planned.run();
        });
    }

    /** Makes the planned splits that still make sense. The next review finds any need that is left. */
    void apply(ClusterState state, Draft draft) {
        for (Move move : plan) {
            Partition slice = move.partition();
            boolean needed = draft.replicas.stream()
                    .anyMatch(replica -> replica.serving()
                            && Draft.sameZone(replica.partition(), slice)
                            && replica.partition().slices() < slice.slices());
            boolean possible = move.joiners().stream()
                    .allMatch(joiner -> draft.topology.contains(joiner.node()) && fitness.isUsable(joiner.node()));
            if (!needed || !possible) continue;
            draft.begin(move);
            serveAtOnce(state, draft, move);
        }
        plan = List.of();
    }

    /** More slices than the nodes can hold at once take turns, which is slow, but gets a protected query through. */
    private int mostSlices(ClusterState state, Query query, Replica replica, Replicas.Report report) {
        if (!query.plan().stages().get(replica.partition().stage()).canBeResliced() || heat.isOnProbation(query.id()))
            return 1;
        NodeReport node = view.report(replica.node());
        boolean fillsItsNode = node != null && report.stateBytes() > node.heapBytes() / 3;
        return query.priority() == Priority.PROTECTED && fillsItsNode ? Heat.MOST_SLICES : Heat.mostSlices(state);
    }

    /** A node that has not heard of the last rescue may still hold what that has freed. */
    private Map<Copy, Replicas.Report> outgrown(ClusterState state) {
        var reports = new HashMap<Copy, Replicas.Report>();
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report && report.version() >= rescuedInVersion)
                for (Replicas.Report replica : report.replicas())
                    if (replica.failure() instanceof Failure failure && failure.isOfSize())
                        reports.putIfAbsent(new Copy(replica.partition(), node.id()), replica);
        return reports;
    }

    private static List<Move> plan(Survey survey, long now, List<Need> needs) {
        var rebalancer = new Rebalancer(survey, now);
        return needs.stream()
                .map(need -> rebalancer.rescue(need.query(), need.partition(), need.slices(), need.reason()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** A joiner that doesn't fit says nothing about the replicas that serve, and only a repair can't be done without. */
    private void callOffIfTooBig(ClusterState state, Draft draft, Move move, Set<Copy> outgrown) {
        if (move.cause() == Move.Cause.REPAIR || Collections.disjoint(move.joiners(), outgrown)) return;
        LOG.info("Giving up the move of {}, which does not fit", state.describe(move.partition()));
        draft.cancel(move);
        pacing.ended(move, false);
    }

    /** A split that is under way has some of the history already. */
    private boolean hastenSplit(ClusterState state, Draft draft, Partition outgrown) {
        for (Move move : draft.moves)
            if (move.cause() == Move.Cause.RESLICE
                    && Draft.sameZone(move.partition(), outgrown)
                    && move.partition().slices() > outgrown.slices()) {
                serveAtOnce(state, draft, move);
                return true;
            }
        return false;
    }

    private void serveAtOnce(ClusterState state, Draft draft, Move move) {
        LOG.warn(
                "{} and its other slices now run on {}, since the stage has outgrown a limit: {}",
                state.describe(move.partition()),
                Migrations.nodes(move.joiners()),
                move.reason());
        draft.finish(move);
        rescuedInVersion = draft.version;
    }
}
