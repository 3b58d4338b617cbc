package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.TableOrigin;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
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
    private static final long RETRY_NANOS = Seconds.nanos(30);
    private static final long FORCED_NANOS = Seconds.nanos(30);

    private final Loop loop;
    private final ClusterView view;
    private final Cutovers cutovers;
    private final Sharing sharing;
    private final Map<Long, Long> heldSinceNanos = new HashMap<>();
    private long retryAtNanos;
    private long concludedNanos;
    private long forcedUntilNanos;

    public Handovers(Loop loop, ClusterView view, Sharing sharing) {
        this.sharing = sharing;
        this.loop = loop;
        this.view = view;
        cutovers = new Cutovers(view);
        forcedUntilNanos = loop.nanos();
        retryAtNanos = loop.nanos();
        concludedNanos = loop.nanos();
    }

    /** Has a new text take over a running query's name a few windows from now. */
    public void replace(ClusterState state, Draft draft, Query old, String sql, QueryPlan plan) {
        List<String> silent = silentConsoleSites(state, old.name(), List.of());
        if (!silent.isEmpty())
            throw new Refusal(
                    503,
                    "the consoles at " + String.join(", ", silent)
                            + " can't be told of the change, and might go on with the old query; wait, or suspend the site");
        long from = Math.max(Windows.of(view.millis()) + LEAD_WINDOWS, old.firstWindow());
        Query successor =
                Query.of(0, old.name(), sql, plan, Query.OPEN, draft.topology).leavingOut(old.leftOutSites());
        if (tables(state, draft, successor, from, old.pausedBecause() != null)
                instanceof TableSuccession.Obstacle(String reason)) throw new Refusal(409, reason);
        // A paused version may never reach an end that lies ahead.
        var atOnce = Handover.urgent(state.chain(old.name()).getFirst(), successor, null, draft.version);
        if (old.pausedBecause() != null && obstacle(state, old.name(), atOnce.silentSites(), false) == null)
            hold(state, draft, atOnce);
        else hold(state, draft, Handover.planned(successor, from, List.of(), draft.version));
    }

    /** The same drop may be under way, as when its request is sent again to a new placer. */
    public void drop(ClusterState state, Draft draft, Query query) {
        if (state.findHandover(query.name()) instanceof Handover going
                && going.successor() == null
                && going.stoppedBecause() == null) return;
        hold(state, draft, Handover.urgent(state.chain(query.name()).getFirst(), null, null, draft.version));
    }

    /** Goes on with the draft's sites, from far enough ahead that the successor gathers its history as it happens. */
    void renewAhead(ClusterState state, Draft draft, Query query, List<String> admits) {
        long lead = LEAD_WINDOWS + Math.min(MOST_WARM_UP_WINDOWS, Horizons.lookBack(query.plan()));
        long end = Math.max(Windows.of(view.millis()) + lead, query.firstWindow());
        hold(state, draft, Handover.planned(query, end, admits, draft.version));
    }

    /** Goes on with the draft's sites from the first window that is held up, if all consoles are sure to agree. */
    void renewAtOnce(ClusterState state, Draft draft, Query query) {
        var handover = Handover.urgent(state.chain(query.name()).getFirst(), query, null, draft.version);
        if (obstacle(state, query.name(), handover.silentSites(), isForced(handover)) == null)
            hold(state, draft, handover);
    }

    /** False while consoles might miss a planned change of this query or its tables can't go on, and for a while after one was given up. */
    boolean mayPlan(ClusterState state, Query query) {
        return loop.nanos() - retryAtNanos >= 0
                && silentConsoleSites(state, query.name(), List.of()).isEmpty()
                && (!query.hasUnboundedHistory()
                        || tables(state, new Draft(state), query, Windows.of(view.millis()) + LEAD_WINDOWS, false)
                                instanceof TableSuccession.Start);
    }

    long nanosSinceLastEnd() {
        return loop.nanos() - concludedNanos;
    }

    public void stop(ClusterState state, Draft draft, long id, String reason) {
        if (state.catalog().findJob(id) instanceof SharedJob job) {
            sharing.dissolve(draft, job, reason);
            return;
        }
        Query query = state.findQuery(id);
        Query newest = query == null ? null : state.newest(query.name());
        if (query == null || newest == null || !newest.isOpen() || isUnderWay(draft, query.name())) return;
        List<Query> chain = state.chain(query.name());
        if (!chain.contains(query)) return;
        LOG.error("Stopping the query {}: {}", query.name(), reason);
        hold(state, draft, Handover.urgent(chain.getFirst(), null, reason, draft.version));
    }

    /** The handovers that one version began end together, or not at all. */
    public void advance(ClusterState state, Draft draft) {
        Map<Long, List<Handover>> groups = state.handovers().stream()
                .collect(Collectors.groupingBy(Handover::sinceVersion, TreeMap::new, Collectors.toList()));
        heldSinceNanos.keySet().retainAll(groups.keySet());
        groups.forEach((version, group) -> {
            long since = heldSinceNanos.computeIfAbsent(version, _ -> loop.nanos());
            long[] ends = group.stream()
                    .flatMapToLong(handover ->
                            agreedEnd(state, handover).stream().filter(end -> keepsTables(state, draft, handover, end)))
                    .toArray();
            if (ends.length == group.size()
                    && admit(draft, group, Arrays.stream(ends).max().orElseThrow())) {
                for (int i = 0; i < ends.length; i++) conclude(state, draft, group.get(i), ends[i]);
            } else if (loop.nanos() - since > PATIENCE_NANOS) {
                for (Handover handover : group)
                    if (!handover.urgent()
                            || (handover.successor() instanceof Query successor
                                    && (obstacle(state, handover.name(), handover.silentSites(), isForced(handover))
                                                    != null
                                            || tables(state, draft, successor, cut(state, handover.name()), true)
                                                    instanceof TableSuccession.Obstacle)))
                        abandon(state, draft, handover);
            }
        });
    }

    /** False if a query that reads the group's new trios has been created meanwhile, and is not part of it. */
    private static boolean admit(Draft draft, List<Handover> group, long firstWindow) {
        List<String> newcomers = group.getFirst().admits();
        List<String> names = group.stream().map(Handover::name).toList();
        if (!draft.readersOf(newcomers).stream().allMatch(query -> names.contains(query.name()))) return false;
        for (String trio : newcomers) draft.open(trio, firstWindow);
        return true;
    }

    /** An operator accepts that consoles may disagree about the windows at the cuts that are made now. */
    public void force() {
        forcedUntilNanos = loop.nanos() + FORCED_NANOS;
    }

    /** Only an operator's suspension can be forced, and never a query's own choice to leave a site out. */
    private boolean isForced(Handover handover) {
        return loop.nanos() - forcedUntilNanos < 0 && handover.silentSites().isEmpty();
    }

    /** Why a query can't go on without these sites from the first window that it has not given, or null if it can. */
    public @Nullable String obstacle(ClusterState state, String name, List<String> leaving, boolean forced) {
        List<String> silent = silentConsoleSites(state, name, leaving);
        if (!silent.isEmpty())
            return "the consoles at " + String.join(", ", silent) + " can't be reached either, and may have windows of "
                    + name + " that the others lack; wait, or suspend them too";
        Query going = state.chain(name).getLast();
        if (tables(state, new Draft(state), going, leaving, cut(state, name), true)
                instanceof TableSuccession.Obstacle(String reason)) return reason;
        String doubt = forced ? null : doubt(state, name, true);
        return doubt == null
                ? null
                : doubt
                        + "; wait for the site, or force a suspension if some consoles may show other rows than the rest for the windows at the cut";
    }

    public void stopFailures(ClusterState state, Draft draft) {
        for (Node node : state.topology().nodes()) {
            NodeReport report = view.report(node.id());
            if (report == null) continue;
            for (Replicas.Report replica : report.replicas())
                if (replica.failure() instanceof Failure(var kind, String reason) && kind == Failure.Kind.BROKEN)
                    stop(state, draft, replica.partition().query(), reason);
            for (Results.Standing standing : report.standings())
                if (standing.failure() != null) stop(state, draft, standing.query(), standing.failure());
        }
    }

    /** The sites whose silence holds up a change of a query: those that it reads, and that nobody has given up on. */
    private static Set<String> awaitedSites(ClusterState state, List<Query> chain, List<String> leaving) {
        var sites = new HashSet<String>();
        for (Query version : chain) for (Trio trio : state.triosOf(version)) sites.add(trio.site());
        state.suspendedSites().forEach(sites::remove);
        leaving.forEach(sites::remove);
        if (!chain.isEmpty()) chain.getLast().leftOutSites().forEach(sites::remove);
        return sites;
    }

    /** The awaited sites whose consoles might not hear of a change. */
    private List<String> silentConsoleSites(ClusterState state, String name, List<String> leaving) {
        Set<String> awaited = awaitedSites(state, state.chain(name), leaving);
        return state.topology().sites().stream()
                .filter(site -> site.consoles() && awaited.contains(site.name()))
                .filter(site -> site.nodes().stream()
                        .anyMatch(node -> view.health(node.id()) != Health.DOWN && view.isOverdue(node.id())))
                .map(Site::name)
                .toList();
    }

    static boolean isUnderWay(Draft draft, String name) {
        return draft.handovers.stream().anyMatch(handover -> handover.name().equals(name));
    }

    private static void hold(ClusterState state, Draft draft, Handover handover) {
        if (isUnderWay(draft, handover.name()))
            throw new Refusal(409, handover.name() + " is being changed; try again in a few seconds");
        List<Query> chain = state.chain(handover.name());
        draft.queries.replaceAll(query -> chain.contains(query) && query.endWindow() > handover.earliestEnd()
                ? query.holdingAt(Math.max(handover.earliestEnd(), query.firstWindow()))
                : query);
        draft.handovers.add(handover);
    }

    private OptionalLong agreedEnd(ClusterState state, Handover handover) {
        List<Query> chain = state.chain(handover.name());
        if (!cutovers.isConfirmed(state, chain, handover, awaitedSites(state, chain, handover.silentSites())))
            return OptionalLong.empty();
        boolean doubted = handover.urgent()
                && !isForced(handover)
                && doubt(state, handover.name(), handover.successor() != null) != null;
        if (doubted && handover.successor() != null) return OptionalLong.empty();
        // An end that is still ahead needs nobody's memory. A planned hold may have been published after its window.
        boolean ahead = doubted || !handover.urgent();
        long earliest = Math.max(handover.earliestEnd(), ahead ? Windows.of(view.millis()) + 1 : 0);
        return OptionalLong.of(cutovers.end(state, chain, earliest, handover.stoppedBecause() != null));
    }

    /** Why a query's version can't safely end at the first window that it has not given, if it can't. */
    private @Nullable String doubt(ClusterState state, String name, boolean byTestimony) {
        return cutovers.doubt(state, state.chain(name), cut(state, name), byTestimony);
    }

    /** The first window that a query has not given. */
    private long cut(ClusterState state, String name) {
        List<Query> chain = state.chain(name);
        return cutovers.end(state, chain, chain.getFirst().firstWindow(), false);
    }

    private boolean keepsTables(ClusterState state, Draft draft, Handover handover, long end) {
        return !(handover.successor() instanceof Query successor)
                || tables(state, draft, successor, end, handover.urgent()) instanceof TableSuccession.Start;
    }

    private TableSuccession.Outcome tables(ClusterState state, Draft draft, Query successor, long end, boolean urgent) {
        List<String> silent = successor.plan().options().leavesSitesOut() ? successor.leftOutSites() : List.of();
        return tables(state, draft, successor, silent, end, urgent);
    }

    private TableSuccession.Outcome tables(
            ClusterState state, Draft draft, Query successor, List<String> leaving, long end, boolean urgent) {
        var succession = new TableSuccession(view, state, lastBefore(state.chain(successor.name()), end));
        List<String> trios = draft.triosFor(successor.plan(), leaving);
        return urgent
                ? succession.to(successor.plan(), trios, end)
                : succession.toUnhurried(successor.plan(), trios, end);
    }

    /** The version that stays the last if the chain ends at a window. */
    private static Query lastBefore(List<Query> chain, long end) {
        return chain.reversed().stream()
                .filter(query -> query.firstWindow() < end)
                .findFirst()
                .orElse(chain.getFirst());
    }

    private void conclude(ClusterState state, Draft draft, Handover handover, long agreedEnd) {
        draft.handovers.remove(handover);
        List<Query> chain = state.chain(handover.name());
        // Consoles may have had either of a disputed window's results, so it is taken back with all that follow it.
        long disputed = StopReasons.disputedWindow(handover.stoppedBecause());
        long end = Math.min(agreedEnd, Math.max(disputed, chain.getFirst().firstWindow()));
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
        if (successor != null) begin(state, draft, handover, successor, end);
        else if (handover.stoppedBecause() != null) saveTables(state, draft, lastBefore(chain, end), end);
        concludedNanos = loop.nanos();
        LOG.info("The present version of {} ends before window {}", handover.name(), end);
    }

    private void begin(ClusterState state, Draft draft, Handover handover, Query successor, long end) {
        var start = (TableSuccession.Start) tables(state, draft, successor, end, handover.urgent());
        QueryPlan plan = start.plan();
        long inputFrom = Math.min(
                end, start.inputFromWindow() != Query.OPEN ? start.inputFromWindow() : successor.inputFromWindow());
        List<String> silent =
                draft.triosFor(plan, handover.silentSites()).isEmpty() ? List.of() : handover.silentSites();
        Query next = draft.newVersion(handover.name(), successor.sql(), plan, end, inputFrom, silent)
                .following(state.chain(handover.name()).getLast())
                .withTables(start.origin(), null);
        draft.queries.add(next);
        boolean replays = next.hasUnboundedHistory() || start.inputFromWindow() != Query.OPEN;
        draft.safeBeforeWindow = Math.min(
                draft.safeBeforeWindow, replays ? inputFrom : Math.max(inputFrom, end - Horizons.lookBack(plan)));
        if (start.origin() instanceof TableOrigin origin
                && !origin.lackingSites().isEmpty())
            LOG.warn(
                    "The tables of {} lack what {} saved while left out, since that input has expired or the checkpoints from before are lost",
                    handover.name(),
                    origin.lackingSites());
    }

    /** A stopped version's replicas go, so it notes the checkpoints from which it can be mended. */
    private void saveTables(ClusterState state, Draft draft, Query stopped, long end) {
        if (new TableSuccession(view, state, stopped).to(stopped.plan(), stopped.trios(), end)
                instanceof TableSuccession.Start start)
            draft.queries.replaceAll(query ->
                    query.id() == stopped.id() ? query.withTables(query.tableOrigin(), start.origin()) : query);
    }

    private void abandon(ClusterState state, Draft draft, Handover handover) {
        LOG.warn("Some gateway did not confirm the change of {} in time, so it stays as it was", handover.name());
        retryAtNanos = loop.nanos() + RETRY_NANOS;
        draft.handovers.remove(handover);
        List<Query> chain = state.chain(handover.name());
        draft.queries.replaceAll(query -> chain.contains(query) ? query.holdingAt(Query.OPEN) : query);
    }
}
