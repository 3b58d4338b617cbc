package dev.braid.control.lifecycle;

import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Imposes and lifts each {@link Quarantine}. A mistake about who is silent costs only time, since the proof reads what the catalog says. */
public final class Quarantines {
    /** A restart or a short cut is over by then, and needs no word from the placer to go on. */
    private static final long SILENT_NANOS = Seconds.nanos(30);

    private final ClusterView view;

    /** For each node that is back, the catalog's version then. Queries may have ended without its word up to that one. */
    private final Map<NodeId, Long> owedVersions = new HashMap<>();

    public Quarantines(ClusterView view) {
        this.view = view;
    }

    /** Whether a node is waiting for its quarantine to be lifted. */
    public static boolean haveWork(ClusterState state, ClusterView view) {
        return state.catalog().quarantines().stream()
                .flatMap(quarantine -> quarantine.nodes().stream())
                .anyMatch(view::isUp);
    }

    public void advance(ClusterState state, Draft draft) {
        long newest =
                draft.quarantines.stream().mapToLong(Quarantine::version).max().orElse(0);
        Predicate<NodeId> knowsOfAll =
                node -> view.lastReport(node) instanceof NodeReport report && report.version() >= newest;
        liftReturned(state, draft, knowsOfAll);
        boolean isPending = !draft.quarantines.stream().allMatch(Quarantine::isKnownToAll);
        List<NodeId> free = free(draft);
        if (isPending && free.stream().allMatch(knowsOfAll)) {
            long next = Windows.of(view.latestMillis()) + 1;
            draft.quarantines.replaceAll(
                    each -> each.isKnownToAll() ? each : new Quarantine(each.version(), next, each.nodes()));
            return;
        }
        List<NodeId> silent = free.stream().filter(this::isSilent).toList();
        if (isAwaited(state)
                || silent.stream()
                        .anyMatch(node ->
                                view.silentNanos(node) >= SILENT_NANOS || (isPending && !knowsOfAll.test(node))))
            impose(draft, silent::contains);
    }

    /** On those of the nodes that are in none yet. */
    static void impose(Draft draft, Predicate<NodeId> wanted) {
        List<NodeId> nodes = free(draft).stream().filter(wanted).toList();
        if (!nodes.isEmpty()) draft.quarantines.add(new Quarantine(draft.version, Query.OPEN, nodes));
    }

    private void liftReturned(ClusterState state, Draft draft, Predicate<NodeId> knowsOfAll) {
        Set<NodeId> all = quarantined(draft);
        owedVersions.keySet().removeIf(node -> !all.contains(node) || view.report(node) == null);
        Predicate<NodeId> isOver = node -> !state.topology().contains(node)
                || (view.report(node) instanceof NodeReport report
                        && report.version()
                                >= owedVersions.computeIfAbsent(
                                        node, _ -> state.catalog().version())
                        && knowsOfAll.test(node));
        draft.quarantines.replaceAll(each -> new Quarantine(
                each.version(),
                each.firstWindow(),
                each.nodes().stream().filter(isOver.negate()).toList()));
        draft.quarantines.removeIf(each -> each.nodes().isEmpty());
    }

    /** No trio can starve a query that reads only results, so it can't end while silent nodes are free. */
    private static boolean isAwaited(ClusterState state) {
        return state.handovers().stream()
                .anyMatch(handover -> state.newest(handover.name()) instanceof Query query
                        && state.sourcesOf(query).isEmpty());
    }

    private boolean isSilent(NodeId node) {
        return view.health(node) == Health.DOWN || view.health(node) == Health.UNREACHABLE;
    }

    private static List<NodeId> free(Draft draft) {
        Set<NodeId> all = quarantined(draft);
        return draft.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !all.contains(node))
                .toList();
    }

    private static Set<NodeId> quarantined(Draft draft) {
        return draft.quarantines.stream()
                .flatMap(quarantine -> quarantine.nodes().stream())
                .collect(Collectors.toSet());
    }
}
