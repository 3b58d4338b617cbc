package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Fault;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.CheckpointHolders;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides, for each query by itself, when a site or one of its streams begins or ceases to count. */
public final class QuerySites {
    private static final int MOST_WARM_UP_WINDOWS = 120;
    /** A cluster forms once most of its catalog's members run, and the other nodes take a while longer. */
    private static final int FORMING_WINDOWS = 60;

    private record Seal(long before, long seenMillis) {}

    private final Map<String, Seal> lastSeals = new HashMap<>();
    private final Set<String> begun = new HashSet<>();
    private final Probations probations;
    private final ClusterView view;
    private final Handovers handovers;
    private final HandoverJudge judge;

    public QuerySites(ClusterView view, Handovers handovers) {
        this.view = view;
        this.handovers = handovers;
        judge = new HandoverJudge(view);
        probations = new Probations(view);
    }

    /** Why a version can't go on without these sites with the certainty that consoles agree, or null if it can. */
    public @Nullable String obstacle(ClusterState state, Query version, List<String> sites, boolean forced) {
        var draft = new Draft(state);
        draft.suspendedSites.addAll(sites);
        List<String> silent = silentSites(state, version);
        var absent = new ArrayList<>(silent);
        absent.addAll(notBack(view, state, version, Query.OPEN));
        if (draft.triosFor(version.plan(), absent).isEmpty()) return "it reads no other site";
        var leaving = new ArrayList<>(sites);
        leaving.addAll(silent);
        Handover handover = renewalAtOnce(state, draft, version.leavingOut(silent));
        return judge.obstacle(state, draft, handover, !forced && waitsFor(view, state, version, leaving));
    }

    /** Starts new versions of each query whose sites or streams should change. */
    public void renewVersions(ClusterState state, Draft draft) {
        noteSeals(state);
        probations.review(state);
        Set<String> lagging = lagging(state);
        for (Query query : state.catalog().queries())
            if (query.isOpen() && QueryLife.of(draft, query.name()).allows(QueryLife.Event.RENEW))
                Fault.contain(
                        "changing the sites of " + query.name(),
                        () -> renew(state, draft, query, lagging),
                        draft.faults::add);
        for (Handover handover : state.handovers())
            if (handover.leavesOutAtOnce() && handover.purpose() instanceof Handover.Recount recount)
                widen(state, draft, handover, recount, lagging);
    }

    /** A site that is lost during a hold goes with the same decision, since the hold and its proof don't depend on who leaves. */
    private void widen(ClusterState state, Draft draft, Handover held, Handover.Recount recount, Set<String> lagging) {
        Query query = Objects.requireNonNull(state.newest(held.name()));
        List<String> further = silentSites(state, query, lagging).stream()
                .filter(site -> counts(state, query, List.of(site))
                        && !recount.leaving().contains(site))
                .toList();
        if (further.isEmpty()) return;
        var wider = new Handover.Recount(
                Stream.concat(recount.leaving().stream(), further.stream())
                        .sorted()
                        .toList(),
                List.of());
        if (new Recounts(view, state, draft).after(query, wider, judge.cut(state, held.name())) != null)
            draft.handovers.replaceAll(each -> each.equals(held)
                    ? new Handover(held.name(), wider, held.earliestEnd(), true, held.sinceVersion())
                    : each);
    }

    /** The open trios that don't keep up. */
    private Set<String> lagging(ClusterState state) {
        var lagging = new HashSet<String>();
        for (Trio trio : state.topology().trios())
            if (!keepsUp(state, trio) && state.catalog().isOpened(trio.name())) lagging.add(trio.name());
        return lagging;
    }

    /** Its only edit is its last step. */
    private void renew(ClusterState state, Draft draft, Query query, Set<String> lagging) {
        if (freeEarlier(state, draft, query, lagging) || returnForRoom(state, draft, query, lagging)) return;
        List<String> silent = silentSites(state, query, lagging);
        var absent = new ArrayList<>(silent);
        long ready = view.ahead(state.chain(query.name()), leadOf(state, query));
        absent.addAll(notBack(view, state, query, historyFrom(query, ready)));
        absent.addAll(JobBacklogs.sitesBehind(view, state, query, absent));
        List<String> wanted = draft.triosFor(query.plan(), absent);
        if (wanted.isEmpty()) return;

        boolean needsAVersion = missesAStream(state, query, wanted)
                || omitsASuspendedSite(state, query)
                || !query.triosLackingAt(Math.max(ready, query.firstWindow()))
                        .equals(query.triosLackingAt(query.firstWindow()))
                || query.hasThirdSite() != draft.hasThirdSiteFor(query)
                || new TableChoice(view, state, draft, query, query).canRejoin();
        boolean outdated = needsAVersion || !wanted.equals(query.trios());
        if (outdated && handovers.mayPlan(state, query, List.of()) && keepUp(state, wanted, query)) {
            if (needsAVersion || !recountAhead(state, draft, query, wanted))
                renewAhead(state, draft, query.leavingOut(silent), List.of());
        } else if (!wanted.containsAll(query.trios())) renewAtOnce(state, draft, query.leavingOut(silent));
    }

    /** Goes on with the draft's sites, from far enough ahead that the successor gathers its history as it happens. */
    private void renewAhead(ClusterState state, Draft draft, Query query, List<String> admits) {
        Query version = Objects.requireNonNull(state.findQuery(query.id()));
        List<String> returning = version.leftOutSites().stream()
                .filter(site -> !draft.suspendedSites.contains(site)
                        && !query.leftOutSites().contains(site))
                .toList();
        long end = readyAt(state, query) + ReplayedPast.returnWindows(view, state, version, returning);
        Handovers.begin(
                state, draft, Handover.planned(query.name(), new Handover.Renew(query, admits), end, draft.version));
    }

    /** The same with no new version. False if that can't be. */
    private boolean recountAhead(ClusterState state, Draft draft, Query query, List<String> wanted) {
        var recounts = new Recounts(view, state, draft);
        var recount = new Handover.Recount(
                recounts.sitesOf(query.trios().stream()
                        .filter(trio -> !wanted.contains(trio))
                        .toList()),
                recounts.sitesOf(wanted.stream()
                        .filter(trio -> !query.trios().contains(trio))
                        .toList()));
        long end = readyAt(state, query);
        if (!(recounts.after(query, recount, end) instanceof Query changed)
                || !changed.trios().equals(wanted)) return false;
        Handovers.begin(state, draft, Handover.planned(query.name(), recount, end, draft.version));
        return true;
    }

    private long readyAt(ClusterState state, Query query) {
        return Math.max(
                query.firstWindow(),
                view.ahead(state.chain(query.name()), leadOf(state, query) + handovers.extraLeadWindows()));
    }

    /** How far ahead a planned change of sites takes effect, at least. A shared job must gather the history of all its members. */
    private static long leadOf(ClusterState state, Query query) {
        long lookBack = Math.max(
                Horizons.lookBack(query.plan()),
                Horizons.lookBack(state.catalog().runnerOf(query, 0).plan()));
        return Handovers.LEAD_WINDOWS + Math.min(MOST_WARM_UP_WINDOWS, lookBack);
    }

    /** Has a version's text go on with the draft's sites from its first window that is held up. */
    private static Handover renewalAtOnce(ClusterState state, Draft draft, Query epoch) {
        Query version = Objects.requireNonNull(state.findQuery(epoch.id())).leavingOut(epoch.leftOutSites());
        return Handover.urgent(
                Successors.firstWithItsText(state, version), new Handover.Renew(version, List.of()), draft.version);
    }

    /** Begins that renewal if all consoles are sure to agree, and says whether it did. */
    private boolean renewAtOnce(ClusterState state, Draft draft, Query version) {
        Handover handover = renewalAtOnce(state, draft, version);
        // A version that has all its input needs its replicas, and not other sites.
        long cut = judge.cut(state, version.name());
        if (cut >= version.endWindow()) return false;
        if (recountAtOnce(state, draft, version, cut)) return true;
        if (judge.obstacle(state, draft, handover) != null) return false;
        // One that counts the same trios would only lose its catch-up, and be renewed again.
        if (!new Successors(view, state, draft, handover, Math.max(cut, handover.earliestEnd())).leavesATrioOut())
            return false;
        Handovers.begin(state, draft, handover);
        return true;
    }

    /** The same with no new version. A site that was still to return holds no window up, so its return is only called off. */
    private boolean recountAtOnce(ClusterState state, Draft draft, Query epoch, long cut) {
        var recounts = new Recounts(view, state, draft);
        Query version = Objects.requireNonNull(state.findQuery(epoch.id()));
        ToLongFunction<String> firstCounting = site -> version.timeline().firstCounting(site, cut);
        List<String> leaving = recounts.sitesOf(version.widest().trios()).stream()
                .filter(site -> draft.suspendedSites.contains(site)
                        || epoch.leftOutSites().contains(site))
                .filter(site -> firstCounting.applyAsLong(site) != Query.OPEN)
                .toList();
        var recount = new Handover.Recount(leaving, List.of());
        if (leaving.isEmpty() || recounts.after(version, recount, cut) == null) return false;
        long first = leaving.stream().mapToLong(firstCounting).min().orElseThrow();
        List<Query> chain = state.epochs(version.name());
        boolean isAhead = first > view.ahead(chain, Handovers.LEAD_WINDOWS)
                && judge.silentConsoleSites(state, version.name(), leaving).isEmpty();
        Handover handover = isAhead
                ? Handover.planned(version.name(), recount, first, draft.version)
                : Handover.urgent(chain.getFirst(), recount, draft.version);
        if (!isAhead && judge.obstacle(state, draft, handover) != null) return false;
        Handovers.begin(state, draft, handover);
        return true;
    }

    /** Renews a version that can't reach its end because of a site that it need not wait for. False if there is none, or it must wait. */
    private boolean freeEarlier(ClusterState state, Draft draft, Query open, Set<String> lagging) {
        for (Query version : state.epochs(open.name())) {
            if (version.isOpen()) break;
            List<String> silent = silentSites(state, version, lagging);
            var leaving = new ArrayList<>(state.suspendedSites());
            leaving.addAll(silent);
            if (isHeldUp(view, state, version, leaving)
                    && !draft.triosFor(version.plan(), silent).isEmpty())
                return renewAtOnce(state, draft, version.leavingOut(silent));
        }
        return false;
    }

    /**
     * Takes sites back from the first window that is held up, if that waits for a full trio. Its logs are held for their return, so a return that
     * lies ahead would never come. False if it begins nothing.
     */
    private boolean returnForRoom(ClusterState state, Draft draft, Query open, Set<String> lagging) {
        if (!open.hasUnboundedHistory()) return false;
        if (state.chain(open.name()).stream()
                .flatMap(version -> state.triosOf(version).stream())
                .noneMatch(trio -> Lag.isFull(view, trio))) return false;
        long cut = judge.cut(state, open.name());
        // Sooner, and its replicas would not checkpoint before their first window.
        if (view.present(open.plan()) - cut <= 2 * Horizons.LONG_OVERDUE_WINDOWS) return false;
        Query held = state.chain(open.name()).stream()
                .filter(version -> cut < version.endWindow())
                .findFirst()
                .orElse(open);
        List<String> full = state.triosOf(held).stream()
                .filter(trio -> awaitsRoom(view, state, held, trio))
                .map(Trio::site)
                .toList();
        if (held.leftOutSites().isEmpty() || !isHeldUp(view, state, held, full)) return false;
        Handover handover = renewalAtOnce(state, draft, held.leavingOut(silentSites(state, held, lagging)));
        if (!new Successors(view, state, draft, handover, Math.max(cut, handover.earliestEnd())).takesATrioBack()
                || judge.obstacle(state, draft, handover) != null) return false;
        Handovers.begin(state, draft, handover);
        return true;
    }

    /** The first version that keeps an open query from going on without these sites, if any does. */
    public static @Nullable Query firstCounting(ClusterView view, ClusterState state, Query open, List<String> sites) {
        for (Query version : state.epochs(open.name()))
            if (version.isOpen() ? counts(state, version, sites) : isHeldUp(view, state, version, sites))
                return version;
        return null;
    }

    public static boolean counts(ClusterState state, Query version, List<String> sites) {
        return state.triosOf(version).stream().anyMatch(trio -> sites.contains(trio.site()));
    }

    /** The sites that a query leaves out by its own option: from when they have been silent too long until they have sealed on time for long enough. */
    public List<String> silentSites(ClusterState state, Query query) {
        return silentSites(state, query, lagging(state));
    }

    private List<String> silentSites(ClusterState state, Query query, Set<String> lagging) {
        QueryOptions options = query.plan().options();
        if (!options.leavesSitesOut()) return List.of();
        return Zones.trios(state.topology(), query.plan()).stream()
                .map(state.topology()::trio)
                .filter(trio -> !state.suspendedSites().contains(trio.site()))
                .filter(trio -> query.leftOutSites().contains(trio.site())
                        ? lagging.contains(trio.name())
                                || (probations.lasts(trio.site())
                                        && state.catalog().isOpened(trio.name()))
                        : lagging.contains(trio.name())
                                && query.trios().contains(trio.name())
                                && !awaitsRoom(view, state, query, trio)
                                && silentMillis(state, trio) >= options.leaveOutAfterMillis())
                .map(Trio::site)
                .distinct()
                .sorted()
                .toList();
    }

    /** A table over sums waits for a full trio, since the input that it holds for a left-out one would keep that full. */
    private static boolean awaitsRoom(ClusterView view, ClusterState state, Query query, Trio trio) {
        return query.hasUnboundedHistory()
                && Lag.isFull(view, trio)
                && !Lag.sealsWithinGrace(view, state.catalog(), trio);
    }

    /**
     * The sites that a version leaves out, and that can't count yet whether or not they are suspended: they don't seal on time, have
     * given up some of the input that is needed, or their tables' rows are on silent nodes.
     */
    static List<String> notBack(ClusterView view, ClusterState state, Query version, long neededFrom) {
        if (version.leftOutSites().isEmpty()) return List.of();
        List<String> read = Zones.trios(state.topology(), version.plan());
        // A new text has no tables yet.
        Query newest = Objects.requireNonNullElse(state.newest(version.name()), version);
        var holders = new CheckpointHolders(view, state);
        var sites = new ArrayList<String>();
        for (TrioInput feed : state.catalog().inputs()) {
            if (!read.contains(feed.trio())) continue;
            Trio trio = state.topology().trio(feed.trio());
            if (version.leftOutSites().contains(trio.site())
                    && (!Lag.sealsWithinGrace(view, state.catalog(), trio)
                            || LostShares.areSought(view, trio, newest)
                            || !holders.awaitedFor(newest, trio.site()).isEmpty()
                            || Lag.keptFrom(view, trio)
                                    > Math.max(neededFrom, feed.firstWindowOf(state.topology(), version.plan()))))
                sites.add(trio.site());
        }
        return sites;
    }

    /** The oldest input that one of a version's windows looks back on. */
    static long historyFrom(Query version, long window) {
        return Math.max(version.inputFromWindow(), window - Horizons.lookBack(version.plan()));
    }

    /** One that has gained a stream takes it only once the windows name it as left out. */
    private static boolean omitsASuspendedSite(ClusterState state, Query query) {
        return !state.suspendedSites().isEmpty()
                && missesAStream(
                        state,
                        query,
                        Zones.trios(state.topology(), query.plan()).stream()
                                .filter(trio -> {
                                    String site = state.topology().trio(trio).site();
                                    return state.suspendedSites().contains(site)
                                            && !query.leftOutSites().contains(site);
                                })
                                .toList());
    }

    static boolean missesAStream(ClusterState state, Query query, List<String> trios) {
        for (String trio : trios) {
            Site site = state.topology().site(state.topology().trio(trio).site());
            for (String stream : site.gainedStreams().keySet()) if (Zones.misses(query, site, stream)) return true;
        }
        return false;
    }

    /** A site takes a gained stream's batches once it has sealed the last window of every version that would miss them. */
    public void openGainedStreams(ClusterState state, Draft draft) {
        for (Site site : state.topology().sites())
            for (String stream : site.gainedStreams().keySet()) {
                List<Trio> open = state.openTrios(site);
                if (site.streams().contains(stream)
                        || open.isEmpty()
                        || !open.stream().allMatch(trio -> keepsUp(state, trio))) continue;
                if (state.running().stream()
                        .flatMap(version -> version.epochs().stream())
                        .anyMatch(version -> Zones.misses(version, site, stream)
                                && !version.leftOutSites().contains(site.name())
                                && !hasSealedAllOf(open, version))) continue;
                Site edited = draft.topology.site(site.name());
                var streams = new ArrayList<>(edited.streams());
                streams.add(stream);
                draft.topology = draft.topology.with(edited.withStreams(streams, edited.gainedStreams()));
            }
    }

    private boolean hasSealedAllOf(List<Trio> trios, Query version) {
        long lateness = version.plan().latenessWindows();
        return trios.stream().allMatch(trio -> Lag.sealedBefore(view, trio) - lateness >= version.endWindow());
    }

    /**
     * Opens the trios of new sites, once their nodes run. A trio takes rows only from the window at which every query counts
     * it, so no receipt ever calls a row on time that some result leaves out.
     */
    public void admitNewSites(ClusterState state, Draft draft) {
        if (!state.handovers().isEmpty()) return;
        List<String> newcomers = newcomers(view, draft);
        List<Query> readers = draft.readersOf(newcomers);
        if (unconfirmable(state, draft, newcomers) != null
                || !readers.stream().allMatch(query -> handovers.mayPlan(state, query, newcomers))) return;
        if (readers.isEmpty()) for (String trio : newcomers) draft.open(trio, Windows.of(view.millis()), view::livesOf);
        for (Query query : readers) renewAhead(state, draft, query.leavingOut(silentSites(state, query)), newcomers);
    }

    /** A reader of these trios whose consoles could not be told that it counts them, if there is one. */
    private @Nullable Query unconfirmable(ClusterState state, Draft draft, List<String> trios) {
        for (Query query : trios.isEmpty() ? List.<Query>of() : draft.queries)
            if (!Collections.disjoint(Zones.trios(draft.topology, query.plan()), trios)
                    && (query.isOpen() ? !judge.canConfirmAhead(state, query) : judge.mayRunOnUntold(state, query)))
                return query;
        return null;
    }

    /** The trios that have yet to open, and whose nodes run. */
    static List<String> newcomers(ClusterView view, Draft draft) {
        return draft.topology.trios().stream()
                .filter(trio -> !draft.isOpened(trio.name())
                        && draft.topology.site(trio.site()).needs(trio)
                        && trio.members().stream().allMatch(member -> view.report(member) != null))
                .map(Trio::name)
                .toList();
    }

    /** Why a query or a regional feed keeps a new site from opening, or null. */
    public @Nullable String whyShut(ClusterState state, Site site) {
        var draft = new Draft(state);
        List<String> shut = site.trios().stream()
                .filter(site::needs)
                .map(Trio::name)
                .filter(trio -> !draft.isOpened(trio))
                .toList();
        if (unconfirmable(state, draft, shut) instanceof Query query)
            return query.name()
                    + " reads only sites that are silent, and silent consoles might go on with it and lack the rows of "
                    + site.name()
                    + ". If those sites are retired, switch their consoles off with `braid site add SITE --force`, or drop the query";
        return null;
    }

    /** Whether a version is late at every console site, while one of these sites that it counts doesn't seal. */
    private static boolean isHeldUp(ClusterView view, ClusterState state, Query version, List<String> sites) {
        if (!waitsFor(view, state, version, sites)) return false;
        OptionalLong behind = state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMapToLong(site -> Lag.resultsBehind(view, site, version).stream())
                .min();
        return behind.orElse(0) > Lag.ON_TIME_WINDOWS;
    }

    private static boolean waitsFor(ClusterView view, ClusterState state, Query version, List<String> sites) {
        return state.triosOf(version).stream()
                .anyMatch(trio -> sites.contains(trio.site()) && !Lag.sealsOnTime(view, trio));
    }

    /** A change can be planned ahead only if the sites that come or go seal on time, or every console would wait for them. */
    private boolean keepUp(ClusterState state, List<String> wanted, Query query) {
        return state.topology().trios().stream()
                .filter(trio -> wanted.contains(trio.name()) != query.trios().contains(trio.name()))
                .allMatch(trio -> keepsUp(state, trio));
    }

    private boolean keepsUp(ClusterState state, Trio trio) {
        return Lag.sealsWithinGrace(view, state.catalog(), trio);
    }

    private boolean isForming(ClusterState state) {
        return Windows.of(view.millis()) < state.catalog().firstInput() + FORMING_WINDOWS;
    }

    /** A trio that is sealing its backlog is late, but not silent, and so is one that waits for a lease. A new one owes nothing until its first window has ended. */
    private long silentMillis(ClusterState state, Trio trio) {
        long silent = Lag.silentMillis(view, trio);
        if ((isForming(state) && !begun.contains(trio.name())) || Lag.awaitsALease(view, trio)) return 0;
        if (lastSeals.get(trio.name()) instanceof Seal seal)
            silent = Math.min(silent, view.millis() - seal.seenMillis());
        silent = Math.max(silent, Seconds.toMillis(view.missedNanos(trio.site())));
        if (view.isOutOfReach(state.topology().site(trio.site())))
            silent = Math.max(
                    silent,
                    Seconds.toMillis(trio.members().stream()
                            .mapToLong(view::silentNanos)
                            .min()
                            .orElse(0)));
        for (TrioInput feed : state.catalog().inputs())
            if (feed.trio().equals(trio.name()))
                silent = Math.min(silent, view.millis() - Windows.endMillis(feed.firstWindow()));
        // One that reports may have sealed since it last did.
        return silent
                - Seconds.toMillis(trio.members().stream()
                        .filter(member -> view.report(member) != null && !view.isOverdue(member))
                        .mapToLong(view::reportAgeNanos)
                        .min()
                        .orElse(0));
    }

    private void noteSeals(ClusterState state) {
        for (Trio trio : state.topology().trios()) {
            long before = Lag.sealedBefore(view, trio);
            Seal last = lastSeals.get(trio.name());
            boolean hasJustBegun = before > state.catalog().firstInput() && begun.add(trio.name()) && isForming(state);
            // The first report doesn't tell when that window was sealed, but a late starter may be sealing its backlog.
            if (before > 0 && (last == null || before > last.before() || Lag.awaitsALease(view, trio)))
                lastSeals.put(trio.name(), new Seal(before, last == null && !hasJustBegun ? 0 : view.millis()));
        }
    }
}
