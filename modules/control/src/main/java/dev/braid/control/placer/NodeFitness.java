package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.FailureScore;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.Incidents;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.Demand;
import dev.braid.control.placement.PlacementInput;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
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
public final class NodeFitness {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFitness.class);
    private static final long STARTING_NANOS = Seconds.nanos(30);

    /** Its slow seconds must outnumber its sound ones by this many. A run of them would be broken by any lucky sample. */
    private static final int LIMP_SECONDS = 30;

    private static final long REST_NANOS = Seconds.nanos(600);

    private static final int PEERS_PER_LIMPER = 6;

    private static final double FORGOTTEN_SCORE = 0.05;
    private static final int MOST_MISHAPS = 200;

    private final Loop loop;
    private final CatalogStore store;
    private final ClusterView view;
    private final Incidents incidents;
    private final StragglerDetector stragglers;
    private final StrainedNodes strained;
    private final Map<NodeId, Integer> slowSeconds = new HashMap<>();
    private final SortedMap<NodeId, Long> limpingSince = new TreeMap<>();
    private final SortedMap<NodeId, FailureScore> failureScores = new TreeMap<>();
    private final Set<NodeId> failed = new HashSet<>();

    NodeFitness(Loop loop, CatalogStore store, ClusterView view, Incidents incidents, CatchUpTracker catchUps) {
        this.loop = loop;
        this.store = store;
        this.view = view;
        this.incidents = incidents;
        stragglers = new StragglerDetector(view, catchUps);
        strained = new StrainedNodes(loop, view);
        for (FailureScore score : store.state().failureScores()) failureScores.put(score.node(), score);
    }

    void tick() {
        ClusterState state = store.state();
        failed.removeIf(node -> view.isUp(node) || !state.topology().contains(node));
        for (Node node : state.topology().nodes())
            // A node that was down before this term was counted then.
            if (isLost(node.id())
                    && failed.add(node.id())
                    && view.silentNanos(node.id()) < view.watchedNanos() + STARTING_NANOS) noteFailure(node.id());
        findLimpers(state);
        strained.tick(state.topology());
    }

    /** Whether a node is to be taken for dead. */
    boolean isLost(NodeId node) {
        // When a cluster forms, some nodes are still starting.
        if (store.version() == 1 && view.lastReport(node) == null && view.watchedNanos() < STARTING_NANOS) return false;
        return switch (view.health(node)) {
            case DOWN -> true;
            case UNREACHABLE ->
                !incidents.isStorm()
                        || store.state()
                                .suspendedSites()
                                .contains(store.state().topology().node(node).site());
            case UP, UNKNOWN -> false;
        };
    }

    /** Whether it is silent along with so many others that it is not taken for dead. */
    boolean isCutOff(NodeId node) {
        return view.health(node) == Health.UNREACHABLE && incidents.isStorm() && !isLost(node);
    }

    public SortedMap<NodeId, Long> limpingSinceNanos() {
        return Collections.unmodifiableSortedMap(limpingSince);
    }

    boolean isUsable(NodeId node) {
        return view.isUp(node) && !view.isOverdue(node) && leaveBecause(node) == null;
    }

    /** Whether it is drained or limps, but runs, while no more than one site has a usable node. */
    public boolean isLastResort(NodeId node) {
        return view.isUp(node)
                && !view.isOverdue(node)
                && !isUsable(node)
                && store.state().topology().nodes().stream()
                                .filter(other -> isUsable(other.id()))
                                .map(Node::site)
                                .distinct()
                                .limit(2)
                                .count()
                        < 2;
    }

    private @Nullable String leaveBecause(NodeId node) {
        if (store.state().draining().contains(node)) return "is being drained";
        if (isLost(node)) return "is down";
        return limpingSince.containsKey(node) ? "is limping" : null;
    }

    /** The nodes that differ from a sound one. */
    Map<NodeId, PlacementInput.Condition> conditions() {
        var conditions = new HashMap<NodeId, PlacementInput.Condition>();
        for (Node node : store.state().topology().nodes()) {
            FailureScore score = failureScores.get(node.id());
            // In steps, so that a fading score doesn't count as news.
            double failures = score == null ? 0 : Math.round(4 * score.scoreAt(view.millis())) / 4.0;
            PlacementInput.Cpu cpu = strained.cpuOf(node.id());
            if (failures > 0 || !isUsable(node.id()) || cpu != PlacementInput.Cpu.ENOUGH)
                conditions.put(
                        node.id(),
                        new PlacementInput.Condition(
                                isUsable(node.id()),
                                isLastResort(node.id()),
                                leaveBecause(node.id()),
                                isLost(node.id()) || store.state().draining().contains(node.id()),
                                isCutOff(node.id()),
                                failures,
                                cpu));
        }
        return conditions;
    }

    PlacementInput facts() {
        ClusterState state = store.state();
        var demands = new HashMap<Partition, Demand>();
        for (Replica replica : state.catalog().replicas()) {
            Replicas.Report report = view.report(ReplicaId.of(replica));
            if (report == null || (!report.caughtUp() && report.workNanosPerWindow() == 0)) continue;
            var demand = new Demand(
                    (double) report.workNanosPerWindow() / 1e9,
                    (double) report.stateBytes() / 1e6,
                    (double) report.inputBytesPerWindow() / 1e6);
            demands.merge(replica.partition(), demand, Demand::withTwin);
        }
        var hosts = new HashMap<NodeId, PlacementInput.Host>();
        Map<NodeId, Integer> cores = view.cores(state.topology());
        for (Node node : state.topology().nodes())
            if (view.lastReport(node.id()) instanceof NodeReport report)
                hosts.put(
                        node.id(),
                        new PlacementInput.Host(
                                view.load(node.id()),
                                view.machineOf(node.id()),
                                cores.getOrDefault(node.id(), 1),
                                (double) report.heapBytes() / 1e6,
                                report.replicas().stream()
                                        .anyMatch(replica -> replica.failure() instanceof Failure failure
                                                && failure.kind() == Failure.Kind.SHORT_OF_MEMORY)));
        return new PlacementInput(state, view.links().snapshot(), conditions(), demands, hosts);
    }

    /** The failures worth remembering, worst first. */
    List<FailureScore> failureScores() {
        long now = view.millis();
        failureScores
                .values()
                .removeIf(score -> score.scoreAt(now) < FORGOTTEN_SCORE
                        || !store.state().topology().contains(score.node()));
        return failureScores.values().stream()
                .sorted(Comparator.comparingDouble(score -> -score.scoreAt(now)))
                .limit(MOST_MISHAPS)
                .toList();
    }

    private void noteFailure(NodeId node) {
        incidents.noteFailure(node);
        // When many fail together, it says little about any of them.
        if (store.state().draining().contains(node) || incidents.isStrained()) return;
        FailureScore earlier = failureScores.get(node);
        failureScores.put(
                node,
                new FailureScore(node, 1 + (earlier == null ? 0 : earlier.scoreAt(view.millis())), view.millis()));
    }

    private void findLimpers(ClusterState state) {
        Set<NodeId> slow = stragglers.nodes(state);
        slow.addAll(incidents.stallingNodes());
        slow.removeAll(slow.stream()
                .filter(node -> isSlowForItsLoad(state, node, slow))
                .toList());
        slowSeconds.replaceAll((node, seconds) -> slow.contains(node) ? seconds : seconds - 1);
        slowSeconds.values().removeIf(seconds -> seconds <= 0);
        limpingSince
                .entrySet()
                .removeIf(limper -> loop.nanos() - limper.getValue() > REST_NANOS
                        || !state.topology().contains(limper.getKey()));
        // If many nodes look slow, the fault is not theirs, and emptying them would slow the rest.
        int most = Math.max(1, state.topology().nodes().size() / 10);
        for (NodeId node : slow) {
            int seconds = slowSeconds.merge(node, 1, (before, _) -> Math.min(LIMP_SECONDS, before + 1));
            if (seconds < LIMP_SECONDS
                    || incidents.isStorm()
                    || incidents.isStrained()
                    || incidents.isBehind()
                    || slow.size() > most
                    || limpingSince.size() >= most
                    || limpingSince.containsKey(node)) continue;
            LOG.warn(
                    "{} has been slower than its peers for {} s, so its replicas will move to nodes that have room",
                    node,
                    LIMP_SECONDS);
            limpingSince.put(node, loop.nanos());
            noteFailure(node);
        }
    }

    /**
     * A node that is slow because it is full has nothing wrong with it, and the rebalancer takes work off it. That is no
     * excuse if nearly all the nodes that are as busy keep up.
     */
    private boolean isSlowForItsLoad(ClusterState state, NodeId node, Set<NodeId> slow) {
        double load = view.load(node);
        if (load < PlacementInput.OVERLOADED) return false;
        List<NodeId> asBusy = state.topology().nodes().stream()
                .map(Node::id)
                .filter(other -> view.isUp(other) && view.load(other) >= load - PlacementInput.LOAD_NOISE)
                .toList();
        return PEERS_PER_LIMPER * asBusy.stream().filter(slow::contains).count() > asBusy.size();
    }
}
