package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.Zones;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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
    private static final long LONGEST_PATIENCE_NANOS = 8 * PATIENCE_NANOS;
    private static final long PAUSED_PATIENCE_NANOS = Seconds.nanos(12);
    private static final long RETRY_NANOS = Seconds.nanos(30);

    private final Loop loop;
    private final ClusterView view;
    private final Cutovers cutovers;
    private final Sharing sharing;
    private final WaitingScripts scripts = new WaitingScripts();
    private final Map<Long, Long> heldSinceNanos = new HashMap<>();
    private final Map<Long, String> disputes = new HashMap<>();
    private long retryAtNanos;

    /** Doubles with each planned renewal that is given up, or a site would never open where versions travel slowly. */
    private long renewalPatienceNanos = PATIENCE_NANOS;

    /** How many queries the largest of those had. A smaller one travels faster, so its success says nothing. */
    private int givenUpQueries;

    private final Set<String> forcedSites = new TreeSet<>();

    public Handovers(Loop loop, ClusterView view, Sharing sharing) {
        this.sharing = sharing;
        this.loop = loop;
        this.view = view;
        cutovers = new Cutovers(view);
        retryAtNanos = loop.nanos();
    }

    /** Has a new text take over a running query's name a few windows from now, and its feeds' at the same window. */
    public void replace(ClusterState state, Draft draft, Query old, String sql, QueryPlan plan) {
        List<String> silent = silentConsoleSites(state, old.name(), List.of());
        if (!silent.isEmpty())
            throw new Refusal(
                    503,
                    "the consoles at " + String.join(", ", silent)
                            + " can't be told of the change, and might go on with the old query; wait, or suspend the site");
        Handover handover = replacement(state, draft, old, sql, plan, 0);
        hold(state, draft, handover);
        if (handover.urgent() || !(handover.successor() instanceof Query successor)) return;
        for (String region : state.feedRegions(successor)) {
            if (!(state.newest(old.feedName(region)) instanceof Query feed) || !feed.isOpen()) continue;
            Handover going = state.findHandover(feed.name());
            QueryPlan regional = plan.within(region);
            // These give no further windows. A paused one follows by itself when it can.
            if (feed.pausedBecause() != null
                    || (going != null && going.successor() == null)
                    || !hasInput(draft, regional)) continue;
            if (going != null) throw new Refusal(409, feed.name() + " is being changed; try again in a few seconds");
            if (!mayReplaceFeed(state, draft, feed, regional))
                throw new Refusal(
                        503,
                        "the feed " + feed.name() + " can't be told of the change, and might go on with the old query;"
                                + " wait for its region, or end the feeds first by replacing " + old.name()
                                + " with regional_feeds = 'off'");
            hold(state, draft, replacement(state, draft, feed, sql, regional, handover.earliestEnd()));
        }
    }

    private static boolean hasInput(Draft draft, QueryPlan plan) {
        return Zones.trios(draft.topology, plan).stream().anyMatch(draft::isOpened);
    }

    /** Has a feed take its query's text, input and tables, unless it must wait. */
    void follow(ClusterState state, Draft draft, Query feed, Query parent, QueryPlan plan) {
        if (mayPlan(state, feed) && mayReplaceFeed(state, draft, feed, plan))
            hold(
                    state,
                    draft,
                    replacement(
                            state,
                            draft,
                            feed,
                            parent.sql(),
                            plan,
                            firstWithItsText(state, parent).firstWindow()));
    }

    private boolean mayReplaceFeed(ClusterState state, Draft draft, Query feed, QueryPlan plan) {
        return feed.isOpen()
                && !isChanging(state, draft, feed.name())
                && silentConsoleSites(state, feed.name(), List.of()).isEmpty()
                && hasInput(draft, plan)
                && cutovers.canConfirmAhead(state, feed);
    }

    private Handover replacement(
            ClusterState state, Draft draft, Query old, String sql, QueryPlan plan, long earliest) {
        long from = Math.max(
                Math.max(
                        Windows.of(view.millis()) + LEAD_WINDOWS + Past.leadWindows(view, state, old, plan),
                        firstWithItsText(state, old).firstWindow()),
                earliest);
        Query successor =
                Query.of(0, old.name(), sql, plan, Query.OPEN, draft.topology).leavingOut(old.leftOutSites());
        Handover planned = Handover.planned(successor, from, List.of(), draft.version);
        if (old.pausedBecause() == null) {
            refuseIfTablesAreLost(state, draft, planned, from);
            return planned;
        }
        // A paused version may never reach an end that lies ahead.
        Query paused = state.chain(old.name()).stream()
                .filter(version -> version.pausedBecause() != null)
                .findFirst()
                .orElseThrow();
        var atOnce = Handover.urgent(paused, successor, null, draft.version);
        refuseIfTablesAreLost(state, draft, atOnce, from);
        return obstacle(state, draft, atOnce, false) == null ? atOnce : planned;
    }

    private void refuseIfTablesAreLost(ClusterState state, Draft draft, Handover handover, long end) {
        if (successors(state, draft, handover, end).obstacle() instanceof String reason) throw new Refusal(409, reason);
    }

    /** Ends a query and its feeds. The same drop may be under way, as when its request is sent again to a new placer. */
    public void drop(ClusterState state, Draft draft, Query query) {
        if (isBeingDropped(state, query.name())) return;
        hold(state, draft, Handover.urgent(state.chain(query.name()).getFirst(), null, null, draft.version));
        if (query.isRegionalFeed()) return;
        for (Query feed : state.catalog().queries())
            if (feed.isOpen()
                    && Query.parentName(feed.name()).equals(query.name())
                    && !isChanging(state, draft, feed.name())) drop(state, draft, feed);
    }

    static boolean isBeingDropped(ClusterState state, String name) {
        return state.findHandover(name) instanceof Handover going
                && going.successor() == null
                && going.stoppedBecause() == null;
    }

    /** Goes on with the draft's sites, from far enough ahead that the successor gathers its history as it happens. */
    void renewAhead(ClusterState state, Draft draft, Query query, List<String> admits) {
        long lead = leadOf(query);
        // The consoles are not held up for the longer wait.
        lead += Seconds.toMillis(renewalPatienceNanos - PATIENCE_NANOS) / Windows.LENGTH_MILLIS;
        long end = Math.max(Windows.of(view.millis()) + lead, query.firstWindow());
        hold(state, draft, Handover.planned(query, end, admits, draft.version));
    }

    /** How far ahead a planned change of sites takes effect, at least. */
    static long leadOf(Query query) {
        return LEAD_WINDOWS + Math.min(MOST_WARM_UP_WINDOWS, Horizons.lookBack(query.plan()));
    }

    /** Has a version's text go on with the draft's sites from its first window that is held up. */
    Handover renewal(ClusterState state, Draft draft, Query version) {
        return Handover.urgent(firstWithItsText(state, version), version, null, draft.version);
    }

    /** The oldest of the running versions up to this one that differ from it only in their sites. */
    static Query firstWithItsText(ClusterState state, Query version) {
        Query first = version;
        for (Query earlier : state.chain(version.name()).reversed())
            if (earlier.endWindow() == first.firstWindow() && Successors.differOnlyInSites(earlier, first))
                first = earlier;
        return first;
    }

    /** Begins that renewal if all consoles are sure to agree, and says whether it did. */
    boolean renewAtOnce(ClusterState state, Draft draft, Query version) {
        Handover handover = renewal(state, draft, version);
        // A version that has all its input needs its replicas, and not other sites.
        long cut = cut(state, version.name());
        if (cut >= version.endWindow() || obstacle(state, draft, handover, isForced(state, handover)) != null)
            return false;
        // One that counts the same trios would only lose its catch-up, and be renewed again.
        if (!successors(state, draft, handover, Math.max(cut, handover.earliestEnd()))
                .leavesATrioOut()) return false;
        hold(state, draft, handover);
        return true;
    }

    /** False while consoles might miss a planned change of this query or its tables can't go on, and for a while after one was given up. */
    boolean mayPlan(ClusterState state, Query query) {
        return mayPlan(state, query, List.of());
    }

    /** The same, for a change that admits these trios. */
    boolean mayPlan(ClusterState state, Query query, List<String> admits) {
        if (loop.nanos() - retryAtNanos < 0
                || !silentConsoleSites(state, query.name(), List.of()).isEmpty()) return false;
        long end = Math.max(Windows.of(view.millis()) + LEAD_WINDOWS, query.firstWindow());
        return !query.hasUnboundedHistory()
                || successors(state, new Draft(state), Handover.planned(query, end, admits, 0), end)
                                .obstacle()
                        == null;
    }

    boolean canConfirmAhead(ClusterState state, Query query) {
        return cutovers.canConfirmAhead(state, query);
    }

    /** Stops one version. One that waits behind an unfinished version is left alone until its turn, so call this for as long as it fails. */
    public void stop(ClusterState state, Draft draft, long id, String reason) {
        if (state.catalog().findJob(id) instanceof SharedJob job) {
            sharing.dissolve(draft, job, reason);
            return;
        }
        Query query = state.findQuery(id);
        if (query == null) return;
        List<Query> chain = state.chain(query.name());
        if (!chain.contains(query) || !chain.getLast().isOpen()) return;
        // The digests that showed a dispute are soon forgotten.
        if (StopReasons.disputedWindow(reason) != Query.OPEN) disputes.putIfAbsent(id, reason);
        if (isChanging(state, draft, query.name()) || !draft.queries.contains(query)) return;
        long given = cutovers.firstNotGiven(state, chain, 0, true);
        if (given < query.firstWindow()) return;
        LOG.error("Stopping the query {}: {}", query.name(), reason);
        if (given >= query.endWindow()) markStopped(draft, query, reason);
        else hold(state, draft, Handover.urgent(query, null, reason, draft.version));
    }

    /** For a version that keeps its end, so that the later ones go on as they are. */
    private static void markStopped(Draft draft, Query failed, String reason) {
        draft.queries.replaceAll(
                query -> query.id() == failed.id() ? query.endingAt(query.endWindow(), reason) : query);
    }

    /** The handovers that one version began end together, or not at all. A drop or a stop waits for no other. */
    public void advance(ClusterState state, Draft draft) {
        for (Handover handover : state.handovers())
            if (handover.successor() == null)
                agreedEnd(state, handover).ifPresent(end -> conclude(state, draft, handover, end));
        Map<Long, List<Handover>> groups = state.handovers().stream()
                .filter(handover -> handover.successor() != null)
                .collect(Collectors.groupingBy(Handover::sinceVersion, TreeMap::new, Collectors.toList()));
        heldSinceNanos.keySet().retainAll(groups.keySet());
        scripts.forgetEnded(state);
        for (List<Handover> group : groups.values()) {
            long since = heldSinceNanos.computeIfAbsent(group.getFirst().sinceVersion(), _ -> loop.nanos());
            boolean ofScript = group.getFirst().partOfScript();
            long[] ends = agreedEnds(state, draft, group);
            if (ends.length < group.size()) abandonIfHopeless(state, draft, group, loop.nanos() - since);
            else if (!admit(draft, group, firstWindowOfNewcomers(state, group, ends))
                    || (ofScript && !scripts.canComplete(draft, group)))
                group.forEach(handover -> release(draft, handover));
            else {
                if (ofScript) scripts.complete(draft, group);
                long open = draft.queries.stream().filter(Query::isOpen).count();
                if (isPlannedRenewal(group) && group.size() >= Math.min(givenUpQueries, open))
                    renewalPatienceNanos = PATIENCE_NANOS;
                for (int i = 0; i < ends.length; i++) conclude(state, draft, group.get(i), ends[i]);
                // The next script must see this one's queries in the catalog.
                if (ofScript) return;
            }
        }
    }

    private static boolean isPlannedRenewal(List<Handover> group) {
        return group.stream().noneMatch(handover -> handover.urgent() || handover.isReplacement());
    }

    /** Replacements that were asked for together fail together, and before their caller is answered. */
    private void abandonIfHopeless(ClusterState state, Draft draft, List<Handover> group, long heldNanos) {
        boolean renews = isPlannedRenewal(group);
        if (heldNanos <= (renews ? renewalPatienceNanos : PATIENCE_NANOS)) return;
        if (renews) {
            givenUpQueries = Math.max(group.size(), renewalPatienceNanos == PATIENCE_NANOS ? 0 : givenUpQueries);
            renewalPatienceNanos = Math.min(2 * renewalPatienceNanos, LONGEST_PATIENCE_NANOS);
        }
        List<Handover> hopeless = group.stream()
                .filter(handover -> !handover.urgent()
                        || (handover.isReplacement() && heldNanos > PAUSED_PATIENCE_NANOS)
                        || obstacle(state, draft, handover, isForced(state, handover)) != null)
                .toList();
        for (Handover handover : group)
            if (hopeless.contains(handover) || (handover.isReplacement() && !hopeless.isEmpty()))
                abandon(draft, handover);
    }

    /**
     * Begins a script's replacements alone, as a trial of it on another draft did.
     *
     * @param declare applies the whole script, in the change that ends them
     * @param refused is told why, if by then it no longer applies
     */
    public void beginScript(
            ClusterState state, Draft draft, List<Handover> group, Consumer<Draft> declare, Consumer<Refusal> refused) {
        for (Handover handover : group) hold(state, draft, handover.asPartOfScript());
        scripts.add(draft.version, group, declare, refused);
    }

    /** Empty unless all can end. A query and its feeds end at one window, if that is planned. */
    private long[] agreedEnds(ClusterState state, Draft draft, List<Handover> group) {
        long[] ends = group.stream()
                .flatMapToLong(handover -> agreedEnd(state, handover).stream())
                .toArray();
        if (ends.length < group.size()) return new long[0];
        var planned = new HashMap<String, Long>();
        for (int i = 0; i < ends.length; i++)
            if (!group.get(i).urgent())
                planned.merge(Query.parentName(group.get(i).name()), ends[i], Math::max);
        for (int i = 0; i < ends.length; i++) {
            Handover handover = group.get(i);
            if (!handover.urgent()) ends[i] = planned.getOrDefault(Query.parentName(handover.name()), ends[i]);
            if (successors(state, draft, handover, ends[i]).obstacle() != null) return new long[0];
        }
        return ends;
    }

    /** From there on every query counts the group's new trios. One that is still to start counts them in all its windows. */
    private long firstWindowOfNewcomers(ClusterState state, List<Handover> group, long[] ends) {
        long first = Windows.of(view.millis());
        for (int i = 0; i < ends.length; i++)
            if (ends[i] > state.chain(group.get(i).name()).getFirst().inputFromWindow())
                first = Math.max(first, ends[i]);
        return first;
    }

    /** False if a query that reads the group's new trios has been created meanwhile, and is not part of it. */
    private static boolean admit(Draft draft, List<Handover> group, long firstWindow) {
        List<String> newcomers = group.getFirst().admits();
        List<String> names = group.stream().map(Handover::name).toList();
        if (!draft.readersOf(newcomers).stream().allMatch(query -> names.contains(query.name()))) return false;
        for (String trio : newcomers) draft.open(trio, firstWindow);
        return true;
    }

    /** Refuses to stop counting console nodes that a suspension would have to account for. */
    public void checkMayForget(ClusterState state, List<Node> consoleNodes) {
        for (Query query : state.catalog().queries())
            for (Node node : consoleNodes)
                if (query.isOpen() && cutovers.mayBeAhead(state, state.chain(query.name()), node.id()))
                    throw new Refusal(
                            409,
                            node.id() + " is silent, and its consoles may have windows of " + query.name()
                                    + " that the others lack. Wait until it is back or the query has gone on for a minute without it,"
                                    + " or force this if a later suspension may show those consoles other rows than the rest");
    }

    /** An operator accepts that consoles may disagree about the windows at the cuts that leave these sites out, and that tables keep their rows. */
    public void force(List<String> sites) {
        forcedSites.addAll(sites);
    }

    /** For sites that are resumed. A later suspension needs its own force. */
    public void endForce(List<String> sites) {
        sites.forEach(forcedSites::remove);
    }

    public boolean isForced(String site) {
        return forcedSites.contains(site);
    }

    /** Only an operator's suspension can be forced, and never a query's own choice to leave a site out. */
    private boolean isForced(ClusterState state, Handover handover) {
        if (forcedSites.isEmpty()
                || handover.successor() == null
                || handover.isReplacement()
                || !handover.silentSites().isEmpty()) return false;
        List<String> forced =
                forcedSites().stream().filter(state.suspendedSites()::contains).toList();
        long cut = cut(state, handover.name());
        return state.chain(handover.name()).stream()
                .anyMatch(version -> version.endWindow() > cut && QuerySites.counts(state, version, forced));
    }

    private List<String> forcedSites() {
        return List.copyOf(forcedSites);
    }

    /** Why an urgent handover can't go ahead with the draft's sites, or null if it can. */
    @Nullable
    String obstacle(ClusterState state, Draft draft, Handover handover, boolean forced) {
        return obstacle(state, draft, handover, forced, forcedSites());
    }

    /** The same, for an order that has not been given yet, and lets tables keep the rows of these sites. */
    @Nullable
    String obstacle(ClusterState state, Draft draft, Handover handover, boolean forced, List<String> mayKeepRows) {
        String name = handover.name();
        var leaving = new ArrayList<>(handover.silentSites());
        leaving.addAll(draft.suspendedSites);
        List<String> silent = silentConsoleSites(state, name, leaving);
        if (!silent.isEmpty())
            return "the consoles at " + String.join(", ", silent) + " can't be reached either, and may have windows of "
                    + name + " that the others lack; wait, or suspend them too";
        long end = Math.max(cut(state, name), handover.earliestEnd());
        if (new Successors(view, state, draft, handover, end, mayKeepRows).obstacle() instanceof String reason)
            return reason;
        String doubt = forced ? null : doubt(state, name, true);
        return doubt == null
                ? null
                : doubt
                        + "; wait for the site, or force a suspension if some consoles may show other rows than the rest for the windows at the cut";
    }

    public void stopFailures(ClusterState state, Draft draft) {
        disputes.keySet()
                .removeIf(id -> !(state.findQuery(id) instanceof Query query
                        && state.chain(query.name()).contains(query)));
        new TreeMap<>(disputes).forEach((id, reason) -> stop(state, draft, id, reason));
        var firstToSuspect = new HashMap<Long, Node>();
        for (Node node : state.topology().nodes()) {
            NodeReport report = view.report(node.id());
            if (report == null) continue;
            for (Replicas.Report replica : report.replicas()) {
                if (!(replica.failure() instanceof Failure failure)) continue;
                long id = replica.partition().query();
                boolean confirmed = failure.isSuspicion()
                        && (!firstToSuspect.computeIfAbsent(id, _ -> node).equals(node)
                                || state.topology().nodes().size() == 1);
                if (confirmed || failure.kind() == Failure.Kind.BROKEN) stop(state, draft, id, failure.reason());
            }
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

    /** Also true in the draft that ends a handover, where the state's versions are out of date. */
    static boolean isChanging(ClusterState state, Draft draft, String name) {
        return state.findHandover(name) != null || isUnderWay(draft, name);
    }

    private static boolean isUnderWay(Draft draft, String name) {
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
        boolean broken = handover.stoppedBecause() != null;
        // A broken version would never reach an end that lies ahead, so every console would lack the windows up to it.
        boolean doubted = handover.urgent()
                && !broken
                && !isForced(state, handover)
                && doubt(state, handover.name(), handover.successor() != null) != null;
        if (doubted && handover.successor() != null) return OptionalLong.empty();
        // An end that is still ahead needs nobody's memory. A planned hold may have been published after its window.
        boolean ahead = doubted || !handover.urgent();
        long earliest = Math.max(handover.earliestEnd(), ahead ? Windows.of(view.millis()) + 1 : 0);
        return OptionalLong.of(
                ahead
                        ? cutovers.firstNotReached(state, chain, earliest)
                        : cutovers.firstNotGiven(state, chain, earliest, broken));
    }

    /** Why a query's version can't safely end at the first window that it has not given, if it can't. */
    private @Nullable String doubt(ClusterState state, String name, boolean byTestimony) {
        return cutovers.doubt(state, state.chain(name), cut(state, name), byTestimony);
    }

    /** The first window that a query has not given. */
    private long cut(ClusterState state, String name) {
        return cutovers.firstNotGiven(state, state.chain(name), 0, false);
    }

    private Successors successors(ClusterState state, Draft draft, Handover handover, long end) {
        return new Successors(view, state, draft, handover, end, forcedSites());
    }

    private void conclude(ClusterState state, Draft draft, Handover handover, long agreedEnd) {
        release(draft, handover);
        String reason = handover.stoppedBecause();
        // Consoles may have had either of a disputed window's results, so it is taken back with all that follow it.
        long end = Math.min(agreedEnd, Math.max(StopReasons.disputedWindow(reason), handover.earliestEnd()));
        Successors successors = successors(state, draft, handover, end);
        Query last = successors.lastKept();
        // Consoles may have gone on to a later version, or its tables can't start sooner. It then starts as it would
        // have.
        if (reason != null && (agreedEnd > last.endWindow() || successors.obstacle() != null)) {
            markStopped(draft, last, reason);
            return;
        }
        for (Query query : state.chain(handover.name()))
            if (query.id() > last.id()) {
                draft.queries.removeIf(other -> other.id() == query.id());
                draft.removeReplicas(query.id());
            }
        draft.queries.replaceAll(query -> query.id() == last.id() ? query.endingAt(end, reason) : query);
        successors.add();
        if (reason != null && successors.isEmpty()) saveTables(state, draft, last, end);
        LOG.info("The present version of {} ends before window {}", handover.name(), end);
    }

    /** A stopped version's replicas go, so it notes the checkpoints from which it can be mended. */
    private void saveTables(ClusterState state, Draft draft, Query stopped, long end) {
        if (new TableSuccession(view, state, stopped).to(stopped.plan(), stopped.trios(), end)
                instanceof TableSuccession.Start start)
            draft.queries.replaceAll(query ->
                    query.id() == stopped.id() ? query.withTables(query.tableOrigin(), start.origin()) : query);
    }

    private void abandon(Draft draft, Handover handover) {
        LOG.warn("Some gateway did not confirm the change of {} in time, so it stays as it was", handover.name());
        retryAtNanos = loop.nanos() + RETRY_NANOS;
        release(draft, handover);
    }

    private static void release(Draft draft, Handover handover) {
        draft.handovers.remove(handover);
        draft.queries.replaceAll(query -> query.name().equals(handover.name()) && query.holdWindow() != Query.OPEN
                ? query.holdingAt(Query.OPEN)
                : query);
    }
}
