package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.placement.Survey;
import dev.braid.control.post.Seconds;
import dev.braid.control.post.Shelf;
import dev.braid.control.report.ClusterView;
import dev.braid.control.report.NodeReport;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Mishap;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges which nodes can be trusted with replicas. */
public final class Fitness {
    private static final Logger LOG = LoggerFactory.getLogger(Fitness.class);
    private static final long STARTING_NANOS = Seconds.nanos(30);

    private static final long LIMP_NANOS = Seconds.nanos(30);
    private static final long REST_NANOS = Seconds.nanos(600);

    private static final double FORGOTTEN_SCORE = 0.05;
    private static final int MOST_MISHAPS = 200;

    /** A node has this much time for stages in each window, and this share of its heap. */
    private static final double CAPACITY_NANOS = 5e8;

    private static final double CAPACITY_SHARE_OF_HEAP = 0.5;

    private final Loop loop;
    private final Shelf shelf;
    private final ClusterView view;
    private final Trouble trouble;
    private final Laggards laggards;
    private final Map<NodeId, Long> slowSince = new HashMap<>();
    private final SortedMap<NodeId, Long> limpingSince = new TreeMap<>();
    private final SortedMap<NodeId, Mishap> mishaps = new TreeMap<>();
    private final Set<NodeId> failed = new HashSet<>();

    Fitness(Loop loop, Shelf shelf, ClusterView view, Trouble trouble, Gains gains) {
        this.loop = loop;
        this.shelf = shelf;
        this.view = view;
        this.trouble = trouble;
        laggards = new Laggards(view, gains);
        for (Mishap mishap : shelf.state().mishaps()) mishaps.put(mishap.node(), mishap);
    }

    void tick() {
        ClusterState state = shelf.state();
        failed.removeIf(node -> view.isUp(node) || !state.topology().contains(node));
        for (Node node : state.topology().nodes())
            // A node that was down before this term was counted then.
            if (isLost(node.id())
                    && failed.add(node.id())
                    && view.silentNanos(node.id()) < view.watchedNanos() + STARTING_NANOS) noteFailure(node.id());
        findLimpers(state);
    }

    /** Whether a node is to be taken for dead. */
    boolean isLost(NodeId node) {
        // When a cluster forms, some nodes are still starting.
        if (shelf.version() == 1 && view.lastReport(node) == null && view.watchedNanos() < STARTING_NANOS) return false;
        return switch (view.health(node)) {
            case DOWN -> true;
            case UNREACHABLE ->
                !trouble.isStorm()
                        || shelf.state()
                                .suspendedSites()
                                .contains(shelf.state().topology().node(node).site());
            case UP, UNKNOWN -> false;
        };
    }

    public SortedMap<NodeId, Long> limpingSinceNanos() {
        return Collections.unmodifiableSortedMap(limpingSince);
    }

    boolean isUsable(NodeId node) {
        return view.isUp(node) && !view.isOverdue(node) && leaveBecause(node) == null;
    }

    private @Nullable String leaveBecause(NodeId node) {
        if (shelf.state().draining().contains(node)) return "is being drained";
        if (isLost(node)) return "is down";
        return limpingSince.containsKey(node) ? "is limping" : null;
    }

    /** The nodes that differ from a sound one. */
    Map<NodeId, Survey.Condition> conditions() {
        var conditions = new HashMap<NodeId, Survey.Condition>();
        for (Node node : shelf.state().topology().nodes()) {
            Mishap mishap = mishaps.get(node.id());
            // In steps, so that a fading score doesn't count as news.
            double failures = mishap == null ? 0 : Math.round(4 * mishap.scoreAt(view.millis())) / 4.0;
            if (failures > 0 || !isUsable(node.id()))
                conditions.put(
                        node.id(),
                        new Survey.Condition(
                                isUsable(node.id()),
                                leaveBecause(node.id()),
                                isLost(node.id()) || shelf.state().draining().contains(node.id()),
                                failures));
        }
        return conditions;
    }

    Survey survey() {
        ClusterState state = shelf.state();
        var weights = new HashMap<Partition, Double>();
        for (Replica replica : state.catalog().replicas()) {
            NodeReport node = view.report(replica.node());
            Replicas.Report report = node == null ? null : node.replica(replica.partition());
            if (node == null || report == null || !report.caughtUp()) continue;
            double weight = Math.max(
                    (double) report.workNanosPerWindow() / CAPACITY_NANOS,
                    (double) report.stateBytes() / (double) node.heapBytes() / CAPACITY_SHARE_OF_HEAP);
            weights.merge(replica.partition(), Math.min(1, weight), Math::min);
        }
        var loads = new HashMap<NodeId, Double>();
        for (Node node : state.topology().nodes()) loads.put(node.id(), view.load(node.id()));
        return new Survey(state, view.links().snapshot(state.topology()), conditions(), weights, loads);
    }

    /** The failures worth remembering, worst first. */
    List<Mishap> mishaps() {
        long now = view.millis();
        mishaps.values()
                .removeIf(mishap -> mishap.scoreAt(now) < FORGOTTEN_SCORE
                        || !shelf.state().topology().contains(mishap.node()));
        return mishaps.values().stream()
                .sorted(Comparator.comparingDouble(mishap -> -mishap.scoreAt(now)))
                .limit(MOST_MISHAPS)
                .toList();
    }

    private void noteFailure(NodeId node) {
        trouble.noteFailure(node);
        // When many fail together, it says little about any of them.
        if (shelf.state().draining().contains(node) || trouble.isStrained()) return;
        Mishap earlier = mishaps.get(node);
        mishaps.put(node, new Mishap(node, 1 + (earlier == null ? 0 : earlier.scoreAt(view.millis())), view.millis()));
    }

    private void findLimpers(ClusterState state) {
        Set<NodeId> slow = laggards.nodes(state);
        slow.addAll(trouble.stallingNodes());
        slowSince.keySet().retainAll(slow);
        limpingSince
                .entrySet()
                .removeIf(limper -> loop.nanos() - limper.getValue() > REST_NANOS
                        || !state.topology().contains(limper.getKey()));
        // If many nodes look slow, the fault is not theirs, and emptying them would slow the rest.
        int most = Math.max(1, state.topology().nodes().size() / 10);
        for (NodeId node : slow) {
            long since = slowSince.computeIfAbsent(node, _ -> loop.nanos());
            if (loop.nanos() - since < LIMP_NANOS
                    || trouble.isStorm()
                    || trouble.isStrained()
                    || slow.size() > most
                    || limpingSince.size() >= most
                    || limpingSince.containsKey(node)) continue;
            LOG.warn(
                    "{} has been slower than its peers for {} s, so its replicas will move to nodes that have room",
                    node,
                    Seconds.toMillis(LIMP_NANOS) / 1000);
            limpingSince.put(node, loop.nanos());
            noteFailure(node);
        }
    }
}
