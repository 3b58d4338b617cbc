package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.control.placement.Rebalancer;
import dev.braid.control.placement.Rebalancer.Improvement;
import dev.braid.control.placement.Survey;
import dev.braid.control.post.Seconds;
import dev.braid.control.report.ClusterView;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Copy;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Move;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which moves to begin. An improvement needs calm and a lasting gain, and every move needs its turn. */
final class Steering {
    private static final Logger LOG = LoggerFactory.getLogger(Steering.class);
    private static final long REVIEW_NANOS = Seconds.nanos(10);
    private static final long LASTING_NANOS = Seconds.nanos(20);
    private static final double CLEAR_GAIN_MILLIS = 25;
    private static final double GAIN_OVER_NOISE = 5;
    private static final long REST_NANOS = Seconds.nanos(300);

    private record Plan(List<Move> repairs, List<Move> reslices, List<Improvement> improvements, List<Copy> surplus) {}

    private final Loop loop;
    private final ClusterView view;
    private final Fitness fitness;
    private final Trouble trouble;
    private final Pacing pacing;
    private final Heat heat;
    private final Runnable planned;
    private final Map<Partition, Long> improvableSince = new HashMap<>();
    private final Map<Copy, Long> arrivals = new HashMap<>();
    private Map<NodeId, Survey.Condition> reviewedConditions = Map.of();
    private long reviewedVersion;
    private long reviewedNanos;
    private boolean planning;
    private @Nullable Plan plan;

    Steering(
            Loop loop, ClusterView view, Fitness fitness, Trouble trouble, Pacing pacing, Heat heat, Runnable planned) {
        this.trouble = trouble;
        this.pacing = pacing;
        this.loop = loop;
        this.view = view;
        this.fitness = fitness;
        this.heat = heat;
        this.planned = planned;
        reviewedNanos = loop.nanos();
    }

    /** Call while no change is under way. Plans off the loop, if there is news or a review is due. */
    void review(ClusterState state) {
        if (planning || plan != null) return;
        boolean due = loop.nanos() - reviewedNanos >= REVIEW_NANOS;
        Map<NodeId, Survey.Condition> conditions = fitness.conditions();
        boolean changed = reviewedVersion != state.catalog().version();
        if (!due && !changed && conditions.equals(reviewedConditions)) return;
        reviewedConditions = conditions;
        reviewedVersion = state.catalog().version();
        if (due) reviewedNanos = loop.nanos();
        if (!trouble.isCalm()) improvableSince.clear();
        boolean improve = trouble.isCalm() && (due || (changed && !improvableSince.isEmpty()));
        List<Heat.Reslice> reslices = due ? pacing.nextReslices(state, heat.wanted()) : List.of();
        Survey survey = fitness.survey();
        long now = view.millis();
        planning = true;
        loop.offload(Loop.Priority.QUERY, () -> plan(survey, now, reslices, improve), done -> {
            planning = false;
            if (improve) noteImprovable(done.improvements());
            plan = done;
            planned.run();
        });
    }

    /** Begins as much of the latest plan as still makes sense. */
    void apply(ClusterState state, Draft draft) {
        Plan ready = plan;
        plan = null;
        if (ready == null) return;
        for (Move move : ready.repairs()) begin(state, draft, move);
        for (Move move : ready.reslices()) begin(state, draft, move);
        arrivals.values().removeIf(nanos -> loop.nanos() - nanos > REST_NANOS);
        for (Improvement improvement : ready.improvements()) {
            Move move = improvement.move();
            Long since = improvableSince.get(move.partition());
            if (since == null || loop.nanos() - since < lastingNanos(improvement)) continue;
            if (isResting(move) || !begin(state, draft, move)) continue;
            for (Copy joiner : move.joiners()) arrivals.put(joiner, loop.nanos());
        }
        if (state.catalog().version() == reviewedVersion && draft.moves.isEmpty())
            for (Copy copy : ready.surplus()) draft.replicas.remove(copy.serving(true));
    }

    private static Plan plan(Survey survey, long now, List<Heat.Reslice> wanted, boolean improve) {
        var rebalancer = new Rebalancer(survey, now);
        List<Move> repairs = rebalancer.repairs();
        List<Copy> surplus = rebalancer.surplus();
        var reslices = new ArrayList<Move>();
        for (Heat.Reslice reslice : wanted) {
            Move move = rebalancer.reslice(reslice.query(), reslice.partition(), reslice.slices(), reslice.reason());
            if (move != null) reslices.add(move);
        }
        return new Plan(repairs, reslices, improve ? rebalancer.improvements() : List.of(), surplus);
    }

    private void noteImprovable(List<Improvement> improvements) {
        Set<Partition> partitions = improvements.stream()
                .filter(found ->
                        found.gainMillis() >= GAIN_OVER_NOISE * view.links().noiseMillis())
                .map(found -> found.move().partition())
                .collect(Collectors.toSet());
        improvableSince.keySet().retainAll(partitions);
        for (Partition partition : partitions) improvableSince.putIfAbsent(partition, loop.nanos());
    }

    /** Noise can feign a small gain for as long as a link's samples are kept, so the smaller it is, the longer it must last. */
    private static long lastingNanos(Improvement improvement) {
        return (long) (LASTING_NANOS * Math.max(1, CLEAR_GAIN_MILLIS / improvement.gainMillis()));
    }

    /** A replica that has just been moved for a gain is not moved for another. */
    private boolean isResting(Move move) {
        return move.leavers().stream().anyMatch(arrivals::containsKey);
    }

    private boolean begin(ClusterState state, Draft draft, Move move) {
        Partition partition = move.partition();
        Query query = state.findQuery(partition.query());
        if (query == null || !draft.runs(query, partition.stage())) return false;
        if (!query.isOpen()
                && draft.replicas.stream()
                        .noneMatch(replica -> replica.partition().query() == query.id())) return false;
        if (!pacing.admits(state, draft, move)) return false;
        for (Replica replica : draft.replicas) {
            if (move.joiners().contains(Copy.of(replica))) return false;
            boolean otherSlicing = replica.serving()
                    && Draft.sameZone(replica.partition(), partition)
                    && replica.partition().slices() != partition.slices();
            if (otherSlicing && move.cause() != Move.Cause.RESLICE) return false;
        }
        for (Copy joiner : move.joiners())
            if (!draft.topology.contains(joiner.node()) || !fitness.isUsable(joiner.node())) return false;
        for (Copy leaver : move.leavers()) if (!draft.replicas.contains(leaver.serving(true))) return false;
        LOG.info(
                "Starting {} on {}, because {}",
                state.describe(partition),
                Migrations.nodes(move.joiners()),
                move.reason());
        draft.begin(move);
        return true;
    }
}
