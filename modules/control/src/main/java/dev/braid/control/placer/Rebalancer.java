package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.PlacerFaults;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Incidents;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.MovePlanner;
import dev.braid.control.placement.MovePlanner.Improvement;
import dev.braid.control.placement.PlacementInput;
import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds moves that would bring a lasting gain in delay or load. The search can take a second in a large cluster, so it runs
 * in the background, where no repair or split waits for it.
 */
final class Rebalancer {
    /** The time between searches grows as their cost does, from 200 nodes on. */
    private static final long LEAST_REVIEW_NANOS = Seconds.nanos(10), REVIEW_NANOS_PER_NODE = Seconds.nanos(0.05);

    private static final long LASTING_NANOS = Seconds.nanos(20);
    private static final double CLEAR_GAIN_MILLIS = 25;
    private static final double GAIN_OVER_NOISE = 5;
    private static final long REST_NANOS = Seconds.nanos(300);

    private final Loop loop;
    private final PlacerFaults faults;
    private final ClusterView view;
    private final NodeFitness fitness;
    private final Incidents incidents;
    private final Runnable planned;
    private final Map<Partition, Long> improvableSince = new HashMap<>();
    private final Map<ReplicaId, Long> arrivals = new HashMap<>();
    private List<Improvement> found = List.of();
    private long reviewedVersion;
    private long reviewedNanos;
    private boolean planning;

    Rebalancer(
            Loop loop,
            PlacerFaults faults,
            ClusterView view,
            NodeFitness fitness,
            Incidents incidents,
            Runnable planned) {
        this.loop = loop;
        this.faults = faults;
        this.view = view;
        this.fitness = fitness;
        this.incidents = incidents;
        this.planned = planned;
        reviewedNanos = loop.nanos();
    }

    void review(ClusterState state) {
        if (!incidents.isCalm()) {
            improvableSince.clear();
            return;
        }
        boolean changed = reviewedVersion != state.catalog().version() && !improvableSince.isEmpty();
        long reviewNanos = Math.max(
                LEAST_REVIEW_NANOS,
                REVIEW_NANOS_PER_NODE * state.topology().nodes().size());
        if (planning || (!changed && loop.nanos() - reviewedNanos < reviewNanos)) return;
        reviewedVersion = state.catalog().version();
        reviewedNanos = loop.nanos();
        PlacementInput facts = fitness.facts();
        long now = view.millis();
        planning = true;
        faults.offload(
                Loop.Priority.BACKGROUND,
                "planning better places",
                () -> new MovePlanner(facts, now).improvements(),
                all -> {
                    planning = false;
                    found = all.stream().filter(this::isCredible).toList();
                    Set<Partition> partitions =
                            found.stream().map(one -> one.move().partition()).collect(Collectors.toSet());
                    improvableSince.keySet().retainAll(partitions);
                    for (Partition partition : partitions) improvableSince.putIfAbsent(partition, loop.nanos());
                    planned.run();
                },
                _ -> planning = false);
    }

    /** Offers, once, each move of the latest search whose gain has lasted. {@code begin} says whether it was taken. */
    void offer(Draft draft, Predicate<Move> begin) {
        arrivals.values().removeIf(nanos -> loop.nanos() - nanos > REST_NANOS);
        for (Improvement improvement : found) {
            Move move = improvement.move();
            if (hasLasted(improvement)
                    && move.leavers().stream().noneMatch(arrivals::containsKey)
                    && isAtRest(draft, move.partition())
                    && begin.test(move)) for (ReplicaId joiner : move.joiners()) arrivals.put(joiner, loop.nanos());
        }
        found = List.of();
    }

    static boolean isAtRest(Draft draft, Partition partition) {
        return draft.moves.stream().noneMatch(move -> move.partition().equals(partition) || move.reslices(partition));
    }

    /** Delays can be believed if nothing has broken or healed lately at the sites that a move leaves and joins. */
    private boolean isCredible(Improvement improvement) {
        Move move = improvement.move();
        return improvement.gainMillis() >= GAIN_OVER_NOISE * view.links().noiseMillis()
                && Stream.concat(move.joiners().stream(), move.leavers().stream())
                        .allMatch(copy -> incidents.isCalmAround(copy.node()));
    }

    /** Noise can feign a small gain for as long as a link's samples are kept, so the smaller it is, the longer it must last. */
    private boolean hasLasted(Improvement improvement) {
        Long since = improvableSince.get(improvement.move().partition());
        return since != null
                && loop.nanos() - since
                        >= (long) (LASTING_NANOS * Math.max(1, CLEAR_GAIN_MILLIS / improvement.gainMillis()));
    }
}
