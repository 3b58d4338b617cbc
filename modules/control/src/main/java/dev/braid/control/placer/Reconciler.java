package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.MovePlanner;
import dev.braid.control.placement.MovePlanner.Improvement;
import dev.braid.control.placement.PlacementInput;
import dev.braid.control.placer.MoveBudget.Need;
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

/**
 * Brings the placement towards what it should be. It plans every kind of move in one pass, off the loop, and begins them
 * in the order of need for as long as the {@link MoveBudget} lasts. {@link Migrations} sees them through.
 */
final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
    private static final long REVIEW_NANOS = Seconds.nanos(10);
    private static final long LASTING_NANOS = Seconds.nanos(20);
    private static final double CLEAR_GAIN_MILLIS = 25;
    private static final double GAIN_OVER_NOISE = 5;
    private static final long REST_NANOS = Seconds.nanos(300);
    private static final long QUIET_NANOS = Seconds.nanos(30);
    private static final long RESIZE_GAP_NANOS = Seconds.nanos(10);
    private static final int MOST_DOUBLINGS = 4;

    private record Plan(
            List<Move> urgentSplits,
            List<Move> repairs,
            List<Move> resizes,
            List<Improvement> improvements,
            List<ReplicaId> surplus) {}

    private final Loop loop;
    private final ClusterView view;
    private final NodeFitness fitness;
    private final Incidents incidents;
    private final Sizing sizing;
    private final Runnable planned;
    private final Map<Partition, Long> improvableSince = new HashMap<>();
    private final Map<ReplicaId, Long> arrivals = new HashMap<>();
    private Map<NodeId, PlacementInput.Condition> reviewedConditions = Map.of();
    private long reviewedVersion;
    private long reviewedNanos;
    private long nextResizeNanos;
    private int abandonedResizes;
    private boolean planning;
    private @Nullable Plan plan;

    Reconciler(Loop loop, ClusterView view, NodeFitness fitness, Incidents incidents, Sizing sizing, Runnable planned) {
        this.loop = loop;
        this.view = view;
        this.fitness = fitness;
        this.incidents = incidents;
        this.sizing = sizing;
        this.planned = planned;
        reviewedNanos = loop.nanos();
        nextResizeNanos = loop.nanos();
    }

    /** Call while no change is under way. Plans, if there is news or a review is due. */
    void review(ClusterState state) {
        if (planning || plan != null) return;
        boolean urgent = sizing.wanted().stream().anyMatch(resize -> resize.motive() == Sizing.Motive.OUTGROWN);
        boolean due = !urgent && loop.nanos() - reviewedNanos >= REVIEW_NANOS;
        Map<NodeId, PlacementInput.Condition> conditions = fitness.conditions();
        boolean changed = reviewedVersion != state.catalog().version();
        if (!urgent && !due && !changed && conditions.equals(reviewedConditions)) return;
        reviewedConditions = conditions;
        reviewedVersion = state.catalog().version();
        if (due) reviewedNanos = loop.nanos();
        if (!incidents.isCalm()) improvableSince.clear();
        boolean improve = !urgent && incidents.isCalm() && (due || (changed && !improvableSince.isEmpty()));
        List<Sizing.Resize> resizes = affordableResizes(state, due);
        PlacementInput facts = fitness.facts();
        long now = view.millis();
        planning = true;
        loop.offload(
                urgent ? Loop.Priority.PROTECTED_QUERY : Loop.Priority.BACKGROUND,
                () -> plan(facts, now, resizes, improve),
                done -> {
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
        var budget = new MoveBudget(state, draft.moves);
        for (Move move : ready.urgentSplits()) begin(state, draft, budget, Need.OUTAGE, move);
        for (Move move : ready.repairs()) begin(state, draft, budget, needOfRepair(state, move), move);
        for (Move move : ready.resizes()) begin(state, draft, budget, Need.OPTIONAL, move);
        arrivals.values().removeIf(nanos -> loop.nanos() - nanos > REST_NANOS);
        for (Improvement improvement : ready.improvements()) {
            Move move = improvement.move();
            if (!hasLasted(improvement) || move.leavers().stream().anyMatch(arrivals::containsKey)) continue;
            if (begin(state, draft, budget, Need.OPTIONAL, move))
                for (ReplicaId joiner : move.joiners()) arrivals.put(joiner, loop.nanos());
        }
        if (state.catalog().version() == reviewedVersion && draft.moves.isEmpty())
            for (ReplicaId copy : ready.surplus()) draft.replicas.remove(copy.serving(true));
    }

    /** A resize that had to be called off may itself have caused the trouble, so each next try waits twice as long. */
    void ended(Move move, boolean finished) {
        if (move.cause() != Move.Cause.RESLICE) return;
        abandonedResizes = finished ? 0 : Math.min(MOST_DOUBLINGS, abandonedResizes + 1);
        nextResizeNanos = loop.nanos() + (finished ? RESIZE_GAP_NANOS : QUIET_NANOS << abandonedResizes);
    }

    /** Only those that could begin now, so that the plan sets no room aside for the others. */
    private List<Sizing.Resize> affordableResizes(ClusterState state, boolean due) {
        var budget = new MoveBudget(state, state.moves());
        var affordable = new ArrayList<Sizing.Resize>();
        for (Sizing.Resize resize : sizing.wanted()) {
            Partition zone = resize.zone();
            boolean mayBegin = resize.motive() == Sizing.Motive.OUTGROWN
                    ? state.moves().stream().noneMatch(move -> move.splits(zone))
                    : (due || resize.motive() == Sizing.Motive.ORDERED)
                            && loop.nanos() - nextResizeNanos >= 0
                            && incidents.quietNanos(zone.zone()) >= QUIET_NANOS
                            && state.moves().stream()
                                    .noneMatch(move -> move.cause() == Move.Cause.RESLICE
                                            && Draft.sameZone(move.partition(), zone))
                            && budget.take(Need.OPTIONAL, zone, Move.Cause.RESLICE, List.of());
            if (mayBegin) affordable.add(resize);
        }
        return affordable;
    }

    private static Plan plan(PlacementInput facts, long now, List<Sizing.Resize> wanted, boolean improve) {
        var planner = new MovePlanner(facts, now);
        List<Move> repairs = planner.repairs();
        List<ReplicaId> surplus = planner.surplus();
        var urgent = new ArrayList<Move>();
        var resizes = new ArrayList<Move>();
        for (Sizing.Resize resize : wanted)
            if (planner.reslice(
                            resize.query(),
                            resize.zone(),
                            resize.slices(),
                            resize.reason(),
                            resize.motive() != Sizing.Motive.LOAD)
                    instanceof Move move) (resize.motive() == Sizing.Motive.OUTGROWN ? urgent : resizes).add(move);
        return new Plan(urgent, repairs, resizes, improve ? planner.improvements() : List.of(), surplus);
    }

    /** When many nodes fail or stall together, even repairs take turns, since they could feed the cause. */
    private Need needOfRepair(ClusterState state, Move move) {
        if (!move.leavers().stream().allMatch(leaver -> fitness.isLost(leaver.node()))) return Need.OPTIONAL;
        if (state.replicasOf(move.partition()).stream()
                .noneMatch(twin -> twin.serving() && !fitness.isLost(twin.node()))) return Need.OUTAGE;
        return incidents.isStrained() && MoveBudget.hasHistory(state, move.partition())
                ? Need.OPTIONAL
                : Need.REDUNDANCY;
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
    private boolean hasLasted(Improvement improvement) {
        Long since = improvableSince.get(improvement.move().partition());
        return since != null
                && loop.nanos() - since
                        >= (long) (LASTING_NANOS * Math.max(1, CLEAR_GAIN_MILLIS / improvement.gainMillis()));
    }

    private boolean begin(ClusterState state, Draft draft, MoveBudget budget, Need need, Move move) {
        if (!stillApplies(state, draft, move) || !budget.take(need, move)) return false;
        LOG.info(
                "Starting {} on {}, because {}",
                state.describe(move.partition()),
                Migrations.nodes(move.joiners()),
                move.reason());
        draft.begin(move);
        return true;
    }

    /** The catalog and the nodes may have changed while the move was planned. */
    private boolean stillApplies(ClusterState state, Draft draft, Move move) {
        Partition partition = move.partition();
        Query query = state.findQuery(partition.query());
        if (query == null
                || !draft.runs(query, partition.stage())
                || (!query.isOpen() && !draft.hasReplicas(query.id()))) return false;
        for (Replica replica : draft.replicas) {
            if (move.joiners().contains(ReplicaId.of(replica))) return false;
            if (!replica.serving() || !Draft.sameZone(replica.partition(), partition)) continue;
            boolean sameSlicing = replica.partition().slices() == partition.slices();
            if (sameSlicing == (move.cause() == Move.Cause.RESLICE)) return false;
        }
        return move.joiners().stream()
                        .allMatch(joiner -> draft.topology.contains(joiner.node()) && fitness.isUsable(joiner.node()))
                && move.leavers().stream().allMatch(leaver -> draft.replicas.contains(leaver.serving(true)));
    }
}
