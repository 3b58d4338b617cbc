package dev.braid.control.placer;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.post.Seconds;
import dev.braid.control.report.ClusterView;
import dev.braid.control.report.Health;
import dev.braid.control.report.NodeReport;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Handover;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Dataflow;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends query versions so that every console agrees where. One version of the catalog makes the gateways hold; when they
 * have said how far they got, the next fixes the end beyond that and starts the successor there.
 */
public final class Handovers {
    private static final Logger LOG = LoggerFactory.getLogger(Handovers.class);

    /** Time for two versions to be agreed and heard of, so that a planned change holds nothing up. */
    private static final int LEAD_WINDOWS = 3;

    private static final int MOST_WARM_UP_WINDOWS = 120;
    private static final long PATIENCE_NANOS = Seconds.nanos(3.5);
    private static final int ON_TIME_WINDOWS = 2;
    private static final long STUCK_NANOS = Seconds.nanos(10);
    private static final long RETRY_NANOS = Seconds.nanos(30);
    private static final long FORCED_NANOS = Seconds.nanos(30);

    private final Loop loop;
    private final ClusterView view;
    private final Cuts cuts;
    private final Map<Long, Long> heldSinceNanos = new HashMap<>();
    private long retryAtNanos;
    private long concludedNanos;
    private long forcedUntilNanos;

    Handovers(Loop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
        cuts = new Cuts(view);
        forcedUntilNanos = loop.nanos();
        retryAtNanos = loop.nanos();
        concludedNanos = loop.nanos();
    }

    /** Has a new text take over a running query's name a few windows from now. */
    public void replace(ClusterState state, Draft draft, Query old, String sql, QueryPlan plan) {
        List<String> silent = silentConsoleSites(state);
        if (!silent.isEmpty())
            throw new Refusal(
                    503,
                    "the consoles at " + String.join(", ", silent)
                            + " can't be told of the change, and might go on with the old query; wait, or suspend the site");
        long from = Math.max(Windows.of(view.millis()) + LEAD_WINDOWS, old.firstWindow());
        hold(
                state,
                draft,
                new Handover(
                        old.name(),
                        from,
                        Query.of(0, old.name(), sql, plan, Query.OPEN, draft.topology),
                        List.of(),
                        null,
                        false,
                        draft.version));
    }

    public void drop(ClusterState state, Draft draft, Query query) {
        hold(
                state,
                draft,
                new Handover(
                        query.name(),
                        chain(state, query.name()).getFirst().firstWindow(),
                        null,
                        List.of(),
                        null,
                        true,
                        draft.version));
    }

    void stop(ClusterState state, Draft draft, long id, String reason) {
        Query query = state.findQuery(id);
        Query newest = query == null ? null : state.newest(query.name());
        if (query == null || newest == null || !newest.isOpen() || isUnderWay(draft, query.name())) return;
        List<Query> chain = chain(state, query.name());
        if (!chain.contains(query)) return;
        LOG.error("Stopping the query {}: {}", query.name(), reason);
        hold(
                state,
                draft,
                new Handover(
                        query.name(), chain.getFirst().firstWindow(), null, List.of(), reason, true, draft.version));
    }

    /** The handovers that one version began end together, or not at all. */
    void advance(ClusterState state, Draft draft) {
        Map<Long, List<Handover>> groups = state.handovers().stream()
                .collect(Collectors.groupingBy(Handover::sinceVersion, TreeMap::new, Collectors.toList()));
        heldSinceNanos.keySet().retainAll(groups.keySet());
        groups.forEach((version, group) -> {
            long since = heldSinceNanos.computeIfAbsent(version, _ -> loop.nanos());
            long[] ends = group.stream()
                    .flatMapToLong(handover -> agreedEnd(state, handover).stream())
                    .toArray();
            if (ends.length == group.size()
                    && admit(draft, group, Arrays.stream(ends).max().orElseThrow())) {
                for (int i = 0; i < ends.length; i++) conclude(state, draft, group.get(i), ends[i]);
            } else if (loop.nanos() - since > PATIENCE_NANOS) {
                for (Handover handover : group)
                    if (!handover.urgent() || (handover.successor() != null && !mayCutShort(state, handover.name())))
                        abandon(state, draft, handover);
            }
        });
    }

    /**
     * Opens the trios of new sites, once their nodes run. A trio takes rows only from the window at which every query counts
     * it, so no receipt ever calls a row on time that some result leaves out.
     */
    void admitSites(ClusterState state, Draft draft) {
        if (!draft.handovers.isEmpty() || !state.handovers().isEmpty() || loop.nanos() - retryAtNanos < 0) return;
        List<String> newcomers = draft.topology.trios().stream()
                .filter(trio -> !draft.isOpened(trio.name())
                        && trio.members().stream().allMatch(member -> view.report(member) != null))
                .map(Trio::name)
                .toList();
        if (newcomers.isEmpty() || !silentConsoleSites(state).isEmpty()) return;
        List<Query> readers = readersOf(draft, newcomers);
        if (readers.isEmpty()) for (String trio : newcomers) draft.open(trio, Windows.of(view.millis()));
        for (Query query : readers)
            hold(
                    state,
                    draft,
                    new Handover(query.name(), plannedEnd(query), query, newcomers, null, false, draft.version));
    }

    /** False if a query that reads the group's new trios has been created meanwhile, and is not part of it. */
    private static boolean admit(Draft draft, List<Handover> group, long firstWindow) {
        List<String> newcomers = group.getFirst().admits();
        List<String> names = group.stream().map(Handover::name).toList();
        if (!readersOf(draft, newcomers).stream().allMatch(query -> names.contains(query.name()))) return false;
        for (String trio : newcomers) draft.open(trio, firstWindow);
        return true;
    }

    private static List<Query> readersOf(Draft draft, List<String> trios) {
        return draft.queries.stream()
                .filter(query -> query.isOpen()
                        && !trios.isEmpty()
                        && !Collections.disjoint(Zones.trios(draft.topology, query.plan()), trios))
                .toList();
    }

    /** Far enough ahead for the successor to gather its history as it happens, so that no catch-up competes with live frames. */
    private long plannedEnd(Query query) {
        long lead = LEAD_WINDOWS + Math.min(MOST_WARM_UP_WINDOWS, Dataflow.lookBack(query.plan()));
        return Math.max(Windows.of(view.millis()) + lead, query.firstWindow());
    }

    /** Starts a new version of each query whose sites have been suspended or resumed. */
    public void followSites(ClusterState state, Draft draft) {
        for (Query query : state.catalog().queries()) {
            if (!query.isOpen() || isUnderWay(draft, query.name()) || state.findHandover(query.name()) != null)
                continue;
            List<String> wanted = draft.triosFor(query.plan());
            if (wanted.isEmpty()) continue;
            boolean changed = !wanted.equals(query.trios());
            boolean plannable = changed
                    && loop.nanos() - retryAtNanos >= 0
                    && silentConsoleSites(state).isEmpty()
                    && keepUp(state, wanted, query);
            if (plannable)
                hold(
                        state,
                        draft,
                        new Handover(query.name(), plannedEnd(query), query, List.of(), null, false, draft.version));
            else if ((!wanted.containsAll(query.trios()) || isStuckOnSuspendedSite(state, query.name()))
                    && mayCutShort(state, query.name()))
                hold(
                        state,
                        draft,
                        new Handover(
                                query.name(),
                                chain(state, query.name()).getFirst().firstWindow(),
                                query,
                                List.of(),
                                null,
                                true,
                                draft.version));
        }
    }

    /** Why the queries can't all go on without these sites with the certainty that consoles agree, if they can't. */
    public @Nullable String doubtAboutSuspending(ClusterState state, List<String> sites) {
        for (Query version : state.running()) {
            boolean waits = version.trios().stream()
                    .map(state.topology()::trio)
                    .anyMatch(trio -> sites.contains(trio.site()) && !sealsOnTime(trio));
            String doubt = waits && version.isOpen() ? doubt(state, version.name(), true) : null;
            if (doubt != null) return doubt;
        }
        return null;
    }

    /** An operator accepts that consoles may disagree about the windows at the cuts that are made now. */
    public void force() {
        forcedUntilNanos = loop.nanos() + FORCED_NANOS;
    }

    private boolean mayCutShort(ClusterState state, String name) {
        return silentConsoleSites(state).isEmpty() && doubt(state, name, true) == null;
    }

    /** Whether a version whose end was planned ahead can't get there, because a site that it counts has failed since its suspension. */
    private boolean isStuckOnSuspendedSite(ClusterState state, String name) {
        if (state.suspendedSites().isEmpty() || loop.nanos() - concludedNanos < STUCK_NANOS) return false;
        for (Query version : chain(state, name)) {
            boolean waits = version.trios().stream()
                    .map(state.topology()::trio)
                    .anyMatch(trio -> state.suspendedSites().contains(trio.site()) && !sealsOnTime(trio));
            OptionalLong behind = state.topology().sites().stream()
                    .filter(Site::consoles)
                    .flatMapToLong(site -> Progress.resultsBehind(view, site, version).stream())
                    .min();
            if (waits && behind.orElse(0) > ON_TIME_WINDOWS) return true;
        }
        return false;
    }

    void stopFailures(ClusterState state, Draft draft) {
        for (Node node : state.topology().nodes()) {
            NodeReport report = view.report(node.id());
            if (report == null) continue;
            for (Replicas.Report replica : report.replicas())
                if (replica.failure() != null && !replica.outgrown())
                    stop(state, draft, replica.partition().query(), replica.failure());
            for (Results.Standing standing : report.standings())
                if (standing.failure() != null) stop(state, draft, standing.query(), standing.failure());
        }
    }

    /** A change can be planned ahead only if the sites that come or go seal on time, or every console would wait for them. */
    private boolean keepUp(ClusterState state, List<String> wanted, Query query) {
        return state.topology().trios().stream()
                .filter(trio -> wanted.contains(trio.name()) != query.trios().contains(trio.name()))
                .allMatch(this::sealsOnTime);
    }

    private boolean sealsOnTime(Trio trio) {
        return !trio.members().stream().allMatch(view::isOverdue)
                && Progress.sealsBehind(view, trio).orElse(Long.MAX_VALUE) <= ON_TIME_WINDOWS;
    }

    /** The console sites that might not hear of a change, and that no operator has given up on. */
    public List<String> silentConsoleSites(ClusterState state) {
        return state.topology().sites().stream()
                .filter(site -> site.consoles() && !state.suspendedSites().contains(site.name()))
                .filter(site -> site.nodes().stream()
                        .anyMatch(node -> view.health(node.id()) != Health.DOWN && view.isOverdue(node.id())))
                .map(Site::name)
                .toList();
    }

    private static boolean isUnderWay(Draft draft, String name) {
        return draft.handovers.stream().anyMatch(handover -> handover.name().equals(name));
    }

    /** The running versions that follow each other without a gap up to the newest, oldest first. */
    private static List<Query> chain(ClusterState state, String name) {
        var chain = new ArrayList<Query>();
        for (Query query : state.running().reversed()) {
            if (!query.name().equals(name)) continue;
            if (!chain.isEmpty() && chain.getFirst().firstWindow() != query.endWindow()) break;
            chain.addFirst(query);
        }
        return chain;
    }

    private static void hold(ClusterState state, Draft draft, Handover handover) {
        if (isUnderWay(draft, handover.name()))
            throw new Refusal(409, handover.name() + " is being changed; try again in a few seconds");
        List<Query> chain = chain(state, handover.name());
        draft.queries.replaceAll(query -> chain.contains(query) && query.endWindow() > handover.earliestEnd()
                ? query.holdingAt(Math.max(handover.earliestEnd(), query.firstWindow()))
                : query);
        draft.handovers.add(handover);
    }

    private OptionalLong agreedEnd(ClusterState state, Handover handover) {
        List<Query> chain = chain(state, handover.name());
        if (!cuts.isConfirmed(state, chain, handover)) return OptionalLong.empty();
        boolean doubted = handover.urgent() && doubt(state, handover.name(), handover.successor() != null) != null;
        if (doubted && handover.successor() != null) return OptionalLong.empty();
        // An end that is still ahead needs nobody's memory. A planned hold may have been published after its window.
        boolean ahead = doubted || !handover.urgent();
        long earliest = Math.max(handover.earliestEnd(), ahead ? Windows.of(view.millis()) + 1 : 0);
        return OptionalLong.of(cuts.end(state, chain, earliest, handover.stoppedBecause() != null));
    }

    /** Why a query's version can't safely end at the first window that it has not given, if it can't. */
    private @Nullable String doubt(ClusterState state, String name, boolean byTestimony) {
        if (loop.nanos() - forcedUntilNanos < 0) return null;
        List<Query> chain = chain(state, name);
        return cuts.doubt(state, chain, cuts.end(state, chain, chain.getFirst().firstWindow(), false), byTestimony);
    }

    private void conclude(ClusterState state, Draft draft, Handover handover, long end) {
        draft.handovers.remove(handover);
        List<Query> chain = chain(state, handover.name());
        for (Query query : chain) {
            int index = draft.queries.indexOf(query);
            // The first stays even if it is empty, so that its readers learn what became of it.
            if (query.firstWindow() >= end && query.id() != chain.getFirst().id()) {
                draft.queries.remove(index);
                draft.removeReplicas(query.id());
            } else if (query.endWindow() >= end)
                draft.queries.set(index, query.endingAt(end, handover.stoppedBecause()));
            else draft.queries.set(index, query.holdingAt(Query.OPEN));
        }
        Query successor = handover.successor();
        if (successor != null) {
            long inputFrom = Math.min(end, successor.inputFromWindow());
            long needsFrom = Math.max(inputFrom, end - Dataflow.lookBack(successor.plan()));
            // State with no bound on its history is built again from the input, so it can reach back only as far as
            // that is kept.
            if (successor.plan().stages().stream().anyMatch(stage -> stage.historyWindows() == Stage.UNBOUNDED)) {
                long kept = Math.min(draft.safeBeforeWindow, state.oldestInput(Windows.of(view.millis())));
                inputFrom = Math.min(end, Math.max(inputFrom, kept));
                needsFrom = inputFrom;
            }
            draft.queries.add(draft.newVersion(handover.name(), successor.sql(), successor.plan(), end, inputFrom));
            draft.safeBeforeWindow = Math.min(draft.safeBeforeWindow, needsFrom);
        }
        concludedNanos = loop.nanos();
        LOG.info("The present version of {} ends before window {}", handover.name(), end);
    }

    private void abandon(ClusterState state, Draft draft, Handover handover) {
        LOG.warn("Some gateway did not confirm the change of {} in time, so it stays as it was", handover.name());
        retryAtNanos = loop.nanos() + RETRY_NANOS;
        draft.handovers.remove(handover);
        List<Query> chain = chain(state, handover.name());
        draft.queries.replaceAll(query -> chain.contains(query) ? query.holdingAt(Query.OPEN) : query);
    }
}
