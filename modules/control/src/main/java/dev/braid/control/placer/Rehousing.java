package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds nodes with heap to spare for replicas that are paused for memory, and that no split will help. */
final class Rehousing {
    /** Queries may have half of a heap. A move must not pause what runs there, which needs more than its states. */
    private static final double ROOMY_SHARE_OF_HEAP = 0.3;

    /** A node with no state to speak of has none to lose. */
    private static final double EMPTY_SHARE_OF_HEAP = 0.05, LONE_SHARE_OF_HEAP = 0.4;

    private static final long FIRST_REST_NANOS = Seconds.nanos(15);
    private static final int MOST_DOUBLINGS = 6;

    /** What a replica held when it was paused is only the least that it needs, so a move may be in vain. */
    private record Tries(int count, long untilNanos) {}

    private final Loop loop;
    private final ClusterView view;
    private final Sizing sizing;
    private final Map<Partition, Tries> tries = new HashMap<>();

    Rehousing(Loop loop, ClusterView view, Sizing sizing) {
        this.loop = loop;
        this.view = view;
        this.sizing = sizing;
    }

    /** The replicas that should move now, each with the nodes that have room for it. */
    Map<ReplicaId, Set<NodeId>> due(ClusterState state) {
        tries.values().removeIf(last -> loop.nanos() - last.untilNanos() > FIRST_REST_NANOS << MOST_DOUBLINGS);
        var due = new LinkedHashMap<ReplicaId, Set<NodeId>>();
        sizing.crowdedOut().forEach((copy, bytes) -> {
            Partition slice = copy.partition();
            if (tries.get(slice) instanceof Tries last && loop.nanos() - last.untilNanos() < 0) return;
            if (state.moves().stream()
                    .anyMatch(move -> move.reslices(slice) || move.partition().equals(slice))) return;
            long needed = Math.max(bytes, largestSibling(state, slice));
            Set<NodeId> roomy = state.topology().nodes().stream()
                    .map(Node::id)
                    .filter(node -> hasRoom(state, node, needed))
                    .collect(Collectors.toSet());
            if (!roomy.isEmpty()) due.put(copy, roomy);
        });
        return due;
    }

    void tried(Partition slice) {
        int count = tries.get(slice) instanceof Tries last ? Math.min(last.count() + 1, MOST_DOUBLINGS) : 0;
        tries.put(slice, new Tries(count, loop.nanos() + (FIRST_REST_NANOS << count)));
    }

    private long largestSibling(ClusterState state, Partition slice) {
        return state.catalog().placement().ofZone(slice.query(), slice.stage(), slice.zone()).stream()
                .mapToLong(other ->
                        view.report(ReplicaId.of(other)) instanceof Replicas.Report report ? report.stateBytes() : 0)
                .max()
                .orElse(0);
    }

    /** A node whose replicas are paused or still growing is fuller than it says. */
    private boolean hasRoom(ClusterState state, NodeId node, long bytes) {
        if (!(view.report(node) instanceof NodeReport report)) return false;
        long held = report.replicas().stream()
                .mapToLong(Replicas.Report::stateBytes)
                .sum();
        double heap = (double) report.heapBytes();
        double share = held < EMPTY_SHARE_OF_HEAP * heap ? LONE_SHARE_OF_HEAP : ROOMY_SHARE_OF_HEAP;
        return held + bytes <= share * heap
                && sizing.outgrown().stream().noneMatch(copy -> copy.node().equals(node))
                && state.catalog().placement().on(node).stream().allMatch(Replica::serving);
    }
}
