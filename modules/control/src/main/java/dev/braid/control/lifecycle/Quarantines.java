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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imposes and lifts each {@link Quarantine}. A mistake about who is silent costs only time, since the proof reads what the catalog says. */
public final class Quarantines {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantines.class);

    /** A restart or a short cut is over by then, and needs no word from the placer to go on. */
    private static final long SILENT_NANOS = Seconds.nanos(30);

    /** Nodes that came back together have all reported once one has been in touch for so long. */
    private static final long TOGETHER_MILLIS = 3000;

    private final ClusterView view;

    /** @param owedVersion the catalog's when it was first heard. Queries may have ended without its word up to that one. */
    private record Return(long owedVersion, long sinceMillis) {}

    private final Map<NodeId, Return> returns = new HashMap<>();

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
        if (nodes.isEmpty()) return;
        LOG.info("From version {}, {} are in quarantine", draft.version, nodes);
        draft.quarantines.add(new Quarantine(draft.version, Query.OPEN, nodes));
    }

    private void liftReturned(ClusterState state, Draft draft, Predicate<NodeId> knowsOfAll) {
        Set<NodeId> all = quarantined(draft);
        returns.keySet().removeIf(node -> !all.contains(node) || !isInTouch(node));
        for (NodeId node : all)
            if (isInTouch(node))
                returns.putIfAbsent(node, new Return(state.catalog().version(), view.millis()));
        Predicate<NodeId> isInformed = node -> returns.get(node) instanceof Return back
                && view.report(node) instanceof NodeReport report
                && report.version() >= back.owedVersion
                && knowsOfAll.test(node);
        draft.quarantines.replaceAll(each -> {
            List<NodeId> nodes =
                    each.nodes().stream().filter(state.topology()::contains).toList();
            // If a cable failed again with only some of a region lifted, the rest would lose its feed.
            boolean mayLift =
                    nodes.stream().allMatch(isInformed) || nodes.stream().anyMatch(this::hasStayed);
            return new Quarantine(
                    each.version(),
                    each.firstWindow(),
                    mayLift ? nodes.stream().filter(isInformed.negate()).toList() : nodes);
        });
        draft.quarantines.removeIf(each -> each.nodes().isEmpty());
    }

    /** Two flaps must not pass for one stay. */
    private boolean isInTouch(NodeId node) {
        return view.report(node) != null && !view.isOverdue(node);
    }

    private boolean hasStayed(NodeId node) {
        return returns.get(node) instanceof Return back
                && view.millis() - Seconds.toMillis(view.reportAgeNanos(node)) - back.sinceMillis >= TOGETHER_MILLIS;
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
