package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.control.placement.Rebalancer;
import dev.braid.control.placement.Survey;
import dev.braid.control.report.ClusterView;
import dev.braid.control.report.NodeReport;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Move;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    private final Handovers handovers;
    private final Runnable planned;
    private List<Move> plan = List.of();
    private boolean planning;

    Rescues(Loop loop, ClusterView view, Fitness fitness, Heat heat, Handovers handovers, Runnable planned) {
        this.loop = loop;
        this.view = view;
        this.fitness = fitness;
        this.heat = heat;
        this.handovers = handovers;
        this.planned = planned;
    }

    /** Plans the splits off the loop. A new query is stopped instead, since it never fitted and may be meant not to. */
    void review(ClusterState state, Draft draft) {
        var needs = new ArrayList<Need>();
        for (Replicas.Report report : outgrown(state)) {
            Partition partition = report.partition();
            Query query = state.findQuery(partition.query());
            if (query == null || !isCurrent(draft, partition) || hastenSplit(state, draft, partition)) continue;
            String reason = Objects.requireNonNull(report.failure());
            int slices = Math.min(Heat.mostSlices(state), SPLIT_FACTOR * partition.slices());
            if (slices <= partition.slices() || heat.isOnProbation(query.id()))
                handovers.stop(state, draft, query.id(), reason);
            else if (needs.stream().noneMatch(need -> Draft.sameZone(need.partition(), partition)))
                needs.add(new Need(query, partition, slices, reason));
        }
        if (needs.isEmpty() || planning || !plan.isEmpty()) return;
        planning = true;
        Survey survey = fitness.survey();
        long now = view.millis();
        loop.offload(Loop.Lane.LIVE, () -> plan(survey, now, needs), moves -> {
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

    private List<Replicas.Report> outgrown(ClusterState state) {
        var reports = new ArrayList<Replicas.Report>();
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report)
                report.replicas().stream().filter(Replicas.Report::outgrown).forEach(reports::add);
        return reports;
    }

    private static List<Move> plan(Survey survey, long now, List<Need> needs) {
        var rebalancer = new Rebalancer(survey, now);
        return needs.stream()
                .map(need -> rebalancer.rescue(need.query(), need.partition(), need.slices(), need.reason()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** A report may be older than the split that answered it. */
    private static boolean isCurrent(Draft draft, Partition partition) {
        return draft.replicas.stream().anyMatch(replica -> replica.partition().equals(partition));
    }

    /** A split that is under way has some of the history already. */
    private static boolean hastenSplit(ClusterState state, Draft draft, Partition outgrown) {
        for (Move move : draft.moves)
            if (move.cause() == Move.Cause.RESLICE
                    && Draft.sameZone(move.partition(), outgrown)
                    && move.partition().slices() > outgrown.slices()) {
                serveAtOnce(state, draft, move);
                return true;
            }
        return false;
    }

    private static void serveAtOnce(ClusterState state, Draft draft, Move move) {
        LOG.warn(
                "{} has outgrown a limit, and now runs as {} slices on {}: {}",
                state.describe(move.partition()),
                move.partition().slices(),
                Migrations.nodes(move.joiners()),
                move.reason());
        draft.finish(move);
    }
}
