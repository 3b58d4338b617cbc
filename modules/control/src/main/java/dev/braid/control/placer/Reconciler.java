package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.PlacerFaults;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.catalog.StageZone;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Incidents;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.MovePlanner;
import dev.braid.control.placement.PlacementInput;
import dev.braid.control.placer.MoveBudget.Need;
import dev.braid.control.table.CheckpointHolders;
import dev.braid.operators.plan.KeyRange;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the placement towards what it should be. It plans moves off the loop, and begins them in the order of need for
 * as long as the {@link MoveBudget} lasts. {@link Migrations} sees them through.
 */
final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
    private static final long REVIEW_NANOS = Seconds.nanos(10);
    private static final long RETRY_NANOS = Seconds.nanos(5), REHOUSING_NANOS = Seconds.nanos(15);
    private static final long CATCH_UP_MILLIS = 2000, SLOW_CATCH_UP_MILLIS = 5000;
    private static final int MOST_DOUBLINGS = 4;

    private record Needed(Move move, Need need) {}

    private record Plan(
            List<Move> repairs,
            List<Needed> resizes,
            List<Move> rehousings,
            List<Move> reinforcements,
            List<Move> reliefs,
            List<ReplicaId> surplus) {}

    private record Backoff(int failures, long untilNanos) {}

    private final Loop loop;
    private final PlacerFaults faults;
    private final ClusterView view;
    private final NodeFitness fitness;
    private final Incidents incidents;
    private final Sizing sizing;
    private final Rebalancer rebalancer;

    private final Runnable planned;

    /** For zones whose resize found no room or was given up. */
    private final Map<StageZone, Backoff> backoffs = new HashMap<>();

    /** What a replica held when it was paused is only the least that it needs, so a move for memory may be in vain. */
    private final Map<Partition, Backoff> rehoused = new HashMap<>();

    private Map<NodeId, PlacementInput.Condition> reviewedConditions = Map.of();
    private long reviewedVersion;
    private List<Replica> reviewedReplicas = List.of();
    private long reviewedNanos;
    private boolean planning;
    private @Nullable Plan plan;

    Reconciler(
            Loop loop,
            PlacerFaults faults,
            ClusterView view,
            NodeFitness fitness,
            Incidents incidents,
            Sizing sizing,
            Runnable planned) {
        this.loop = loop;
        this.faults = faults;
        this.view = view;
        this.fitness = fitness;
        this.incidents = incidents;
        this.sizing = sizing;
        this.planned = planned;
        rebalancer = new Rebalancer(loop, faults, view, fitness, incidents, planned);
        reviewedNanos = loop.nanos();
    }

    /** Call while no change is under way. Plans, if there is news or a review is due. */
    void review(ClusterState state) {
        rebalancer.review(state);
        if (planning || plan != null) return;
        backoffs.keySet().removeIf(zone -> state.findQuery(zone.query()) == null);
        List<Sizing.Resize> resizes = affordableResizes(state);
        Map<NodeId, PlacementInput.Condition> conditions = fitness.conditions();
        rehoused.values().removeIf(last -> loop.nanos() - last.untilNanos() > REHOUSING_NANOS << MOST_DOUBLINGS);
        var crowded = new LinkedHashMap<>(sizing.crowdedOut());
        crowded.keySet().removeIf(copy -> incidents.isStorm() || isWaiting(rehoused.get(copy.partition())));
        if (resizes.isEmpty()
                && crowded.isEmpty()
                && loop.nanos() - reviewedNanos < REVIEW_NANOS
                && reviewedVersion == state.catalog().version()
                && conditions.equals(reviewedConditions)) return;
        reviewedConditions = conditions;
        reviewedVersion = state.catalog().version();
        reviewedReplicas = state.catalog().replicas();
        reviewedNanos = loop.nanos();
        PlacementInput facts = fitness.facts();
        long now = view.millis();
        planning = true;
        faults.offload(
                Loop.Priority.PROTECTED_QUERY,
                "planning repairs",
                () -> plan(facts, now, resizes, crowded),
                done -> {
                    planning = false;
                    for (Sizing.Resize resize : resizes)
                        if (done.resizes().stream()
                                .noneMatch(found -> Draft.sameZone(found.move().partition(), resize.keys())))
                            backoffs.put(StageZone.of(resize.keys()), after(1, RETRY_NANOS));
                    plan = done;
                    planned.run();
                },
                _ -> planning = false);
    }

    /** Begins as much of the latest plans as still makes sense. */
    void apply(ClusterState state, Draft draft) {
        var budget = new MoveBudget(state, draft.moves);
        Plan ready = plan;
        plan = null;
        if (ready != null && mayWaitForConsoles(state, ready)) reviewedVersion = 0;
        else if (ready != null) {
            for (Needed resize : ready.resizes()) begin(state, draft, budget, resize.need(), resize.move());
            // A cut would call any other move off at once.
            for (Move move : ready.repairs())
                if (move.cause() == Move.Cause.REPAIR || !incidents.isStorm())
                    begin(state, draft, budget, needOfRepair(state, move), move);
            for (Move move : ready.rehousings())
                if (begin(state, draft, budget, Need.REDUNDANCY, move))
                    rehoused.compute(
                            move.partition(),
                            (_, last) -> after(last == null ? 0 : last.failures() + 1, REHOUSING_NANOS));
            if (!incidents.isStorm())
                for (Move move : ready.reinforcements())
                    if (draft.moves.stream().noneMatch(other -> other.reslices(move.partition())))
                        begin(state, draft, budget, needOfRedundancy(state, move), move);
            if (!incidents.isStorm() && !incidents.isStrained())
                for (Move move : ready.reliefs())
                    if (Rebalancer.isAtRest(draft, move.partition())) begin(state, draft, budget, Need.OPTIONAL, move);
            if (state.catalog().version() == reviewedVersion
                    && state.catalog().replicas().equals(reviewedReplicas)
                    && draft.moves.isEmpty())
                for (ReplicaId copy : ready.surplus())
                    if (new CheckpointHolders(view, state).canStartAfresh(copy.partition()))
                        draft.replicas.remove(copy.serving(true));
        }
        rebalancer.offer(
                draft,
                move -> !Backlogs.wouldBeDropped(view, state, move)
                        && begin(state, draft, budget, Need.OPTIONAL, move));
    }

    /** Consoles that catch up after a site was left out come first. Each version costs every node, and each joiner loads those that replay. */
    private boolean mayWaitForConsoles(ClusterState state, Plan ready) {
        long since = view.millis() - (incidents.isBehind() ? SLOW_CATCH_UP_MILLIS : CATCH_UP_MILLIS);
        return state.catalog().queries().stream()
                        .flatMap(query -> query.timeline().changes().stream())
                        .anyMatch(change -> change.millis() > since && change.window() <= Windows.of(change.millis()))
                && ready.repairs().stream().noneMatch(move -> needOfRepair(state, move) == Need.OUTAGE);
    }

    /** A zone whose resize was given up waits twice as long each time. No other zone waits for it. */
    void ended(Move move, boolean finished) {
        if (move.cause() != Move.Cause.RESLICE) return;
        Backoff earlier = backoffs.remove(StageZone.of(move.partition()));
        if (!finished)
            backoffs.put(
                    StageZone.of(move.partition()), after(earlier == null ? 0 : earlier.failures() + 1, RETRY_NANOS));
    }

    private Backoff after(int failures, long firstNanos) {
        return new Backoff(failures, loop.nanos() + (firstNanos << Math.min(failures, MOST_DOUBLINGS)));
    }

    private boolean isWaiting(@Nullable Backoff backoff) {
        return backoff != null && loop.nanos() - backoff.untilNanos() < 0;
    }

    /** Only those that could begin now, so that the plan sets no room aside for the others. */
    private List<Sizing.Resize> affordableResizes(ClusterState state) {
        var budget = new MoveBudget(state, state.moves());
        var affordable = new ArrayList<Sizing.Resize>();
        for (Sizing.Resize resize : sizing.wanted())
            if (mayBegin(state, resize) && budget.take(needOf(resize), resize.keys(), Move.Cause.RESLICE, List.of()))
                affordable.add(resize);
        return affordable;
    }

    private boolean mayBegin(ClusterState state, Sizing.Resize resize) {
        Partition keys = resize.keys();
        if (isWaiting(backoffs.get(StageZone.of(keys)))
                || state.moves().stream().anyMatch(move -> move.reslices(keys))) return false;
        boolean isCalmEnough = resize.parts() == 1 ? incidents.isCalm() : !incidents.wasStrained();
        return resize.urgent() || (isCalmEnough && !Backlogs.existAt(view, state, keys));
    }

    private static Need needOf(Sizing.Resize resize) {
        return resize.parts() == 1 ? Need.OPTIONAL : Need.CAPACITY;
    }

    private static Plan plan(PlacementInput facts, long now, List<Sizing.Resize> wanted, Map<ReplicaId, Long> crowded) {
        var planner = new MovePlanner(facts, now);
        List<Move> repairs = planner.repairs();
        List<ReplicaId> surplus = planner.surplus();
        var resizes = new ArrayList<Needed>();
        for (Sizing.Resize resize : wanted) {
            boolean needsRoom = !resize.urgent() && resize.parts() > 1;
            if (planner.reslice(resize.query(), resize.keys(), resize.parts(), resize.reason(), needsRoom)
                    instanceof Move move) resizes.add(new Needed(move, needOf(resize)));
        }
        return new Plan(
                repairs, resizes, planner.rehousings(crowded), planner.reinforcements(), planner.reliefs(), surplus);
    }

    /** When many nodes fail or stall together, even repairs take turns, since they could feed the cause. */
    private Need needOfRepair(ClusterState state, Move move) {
        if (!move.leavers().stream()
                .allMatch(leaver -> fitness.isLost(leaver.node()) || fitness.isCutOff(leaver.node())))
            return Need.OPTIONAL;
        if (state.replicasOf(move.partition()).stream()
                .noneMatch(twin -> twin.serving() && !fitness.isLost(twin.node()))) return Need.OUTAGE;
        return needOfRedundancy(state, move);
    }

    private Need needOfRedundancy(ClusterState state, Move move) {
        // Failures alone, such as a site's in a cut, leave no cause to feed if no node that runs is short of time.
        return incidents.isStrained()
                        && !incidents.stallingNodes().isEmpty()
                        && MoveBudget.hasHistory(state, move.partition())
                ? Need.OPTIONAL
                : Need.REDUNDANCY;
    }

    private boolean begin(ClusterState state, Draft draft, MoveBudget budget, Need need, Move move) {
        if (!stillApplies(state, draft, move) || !budget.take(need, move)) return false;
        LOG.info(
                "Starting {} on {}, because {}",
                state.describe(move.partition()),
                Migrations.nodes(move.joiners()),
                move.reason());
        // The new slices will replace that move's joiners, which meanwhile would load the same donors.
        for (Move other : List.copyOf(draft.moves))
            if (other.cause() == Move.Cause.IMPROVEMENT && move.reslices(other.partition())) draft.cancel(other);
        draft.begin(move);
        return true;
    }

    /** Whether every key would still be in just one serving slice. A new slicing must take over old slices whole. */
    private static boolean fitsSlices(Draft draft, Move move) {
        List<KeyRange> joining = move.joiners().stream()
                .map(joiner -> joiner.partition().range())
                .sorted()
                .toList();
        return draft.replicas.stream()
                .filter(replica -> replica.serving() && Draft.sameZone(replica.partition(), move.partition()))
                .map(replica -> replica.partition().range())
                .filter(old -> joining.stream().anyMatch(old::overlaps))
                .allMatch(old -> move.cause() == Move.Cause.RESLICE
                        ? !joining.contains(old)
                                && joining.getFirst().start() <= old.start()
                                && old.end() <= joining.getLast().end()
                        : joining.contains(old));
    }

    /** The catalog and the nodes may have changed while the move was planned. */
    private boolean stillApplies(ClusterState state, Draft draft, Move move) {
        Partition partition = move.partition();
        Query query = state.findQuery(partition.query());
        if (query == null
                || !draft.runs(query, partition.stage())
                || (!query.isOpen() && !draft.hasReplicas(query.id()))) return false;
        if (draft.replicas.stream().anyMatch(replica -> move.joiners().contains(ReplicaId.of(replica)))) return false;
        if (!fitsSlices(draft, move)) return false;
        return move.joiners().stream()
                        .allMatch(joiner -> draft.topology.contains(joiner.node())
                                && (fitness.isUsable(joiner.node())
                                        || (move.cause() == Move.Cause.REPAIR && fitness.isLastResort(joiner.node()))))
                && move.leavers().stream().allMatch(leaver -> draft.replicas.contains(leaver.serving(true)));
    }
}
