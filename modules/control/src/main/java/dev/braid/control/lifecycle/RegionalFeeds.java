package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.PlanIdentity;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Incidents;
import dev.braid.control.health.Lag;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, replaces and drops the regional feeds of the queries that declare them. A feed is an ordinary query: its
 * parent's plan over one region's sites, so it waits for no other region. See journal/regional-feeds.md.
 */
public final class RegionalFeeds {
    private static final Logger LOG = LoggerFactory.getLogger(RegionalFeeds.class);
    private static final long LOST_MILLIS = 5000;
    /** A site that answers but seals nothing usually waits for a source's failover, which is over by then. */
    private static final long STALLED_MILLIS = 15_000;
    /** How much longer than a period of reports the consoles must have got no window. */
    private static final long STOPPED_MILLIS = 1500;
    /** Standby feeds outlast the trouble, so that a flapping link doesn't have them replay their history again and again. */
    private static final long LINGER_NANOS = Seconds.nanos(60);

    /** How far a query's results have come, and since when. */
    private record Progress(long nextWindow, long sinceMillis) {}

    private final Loop loop;
    private final ClusterView view;
    private final Incidents incidents;
    private final Handovers handovers;
    private final long startNanos;
    private final Map<String, Long> heldUpNanos = new HashMap<>();
    private final Map<String, Progress> progress = new HashMap<>();

    public RegionalFeeds(Loop loop, ClusterView view, Incidents incidents, Handovers handovers) {
        this.loop = loop;
        this.view = view;
        this.incidents = incidents;
        this.handovers = handovers;
        startNanos = loop.nanos();
    }

    public void reconcile(ClusterState state, Draft draft) {
        heldUpNanos.values().removeIf(nanos -> loop.nanos() - nanos > LINGER_NANOS);
        var feeds = new TreeMap<String, Query>();
        for (Query query : state.catalog().queries()) if (query.isRegionalFeed()) feeds.put(query.name(), query);
        var kept = new HashSet<String>();
        progress.keySet()
                .retainAll(state.catalog().queries().stream().map(Query::name).toList());
        for (Query parent : state.catalog().queries()) {
            List<String> regions = parent.isOpen() && QueryLife.of(draft, parent.name()) != QueryLife.DROPPING
                    ? state.feedRegions(parent)
                    : List.of();
            if (regions.isEmpty()) continue;
            boolean always = parent.plan().options().regionalFeeds() == QueryOptions.RegionalFeeds.ALWAYS;
            boolean heldUp = hasStopped(state, parent) && lacksATrio(state, parent);
            if (heldUp) heldUpNanos.put(parent.name(), loop.nanos());
            // A new placer doesn't know when the trouble ended.
            if (!always && !heldUpNanos.containsKey(parent.name()) && loop.nanos() - startNanos > LINGER_NANOS)
                continue;
            for (String region : regions) {
                String name = parent.feedName(region);
                Query feed = feeds.get(name);
                if (feed != null && feed.isOpen() && isRetired(state, feed)) continue;
                kept.add(name);
                if (!QueryLife.of(draft, name).allows(QueryLife.Event.DECLARE)) continue;
                QueryPlan plan = parent.plan().within(region);
                if (feed != null && feed.isOpen()) update(state, draft, parent, feed, plan);
                else if ((always || heldUp) && mayStart(draft, feed, plan)) start(state, draft, parent, name, plan);
            }
        }
        for (Query feed : feeds.values())
            if (!kept.contains(feed.name()) && QueryLife.of(draft, feed.name()).allows(QueryLife.Event.DROP))
                Handovers.drop(state, draft, feed);
    }

    /** A slow node can hold up a site's reports while its rows flow. The feeds' replays would then fill every trio for nothing. */
    private boolean hasStopped(ClusterState state, Query parent) {
        long next = 0;
        for (Query version : state.chain(parent.name())) {
            next = Lag.nextResult(view, state.topology(), version);
            if (next < version.endWindow()) break;
        }
        Progress known = progress.get(parent.name());
        if (known == null || next != known.nextWindow()) {
            known = new Progress(next, known == null ? Windows.endMillis(next) : view.millis());
            progress.put(parent.name(), known);
        }
        long periodMillis = Seconds.toMillis(ReportGroups.periodNanos(state.topology()));
        return view.millis() - known.sinceMillis() >= periodMillis + STOPPED_MILLIS;
    }

    /** The first version of a cluster is left in peace for a while, since some of its nodes are still starting. */
    private boolean lacksATrio(ClusterState state, Query parent) {
        return state.triosOf(parent).stream().anyMatch(trio -> {
            if (Lag.sealedBefore(view, trio) <= parent.inputFromWindow()
                    && view.millis() - Windows.startMillis(parent.inputFromWindow()) < Seconds.toMillis(LINGER_NANOS))
                return false;
            long silentMillis = Lag.silentMillis(view, trio);
            long away = trio.members().stream()
                    .filter(member -> !view.isUp(member) || view.isOverdue(member))
                    .count();
            return away >= 2
                    ? silentMillis >= LOST_MILLIS
                    : silentMillis >= STALLED_MILLIS && !incidents.isOverloaded(trio);
        });
    }

    /**
     * Whether a feed waits for suspended sites alone, and would soon keep the other sites' input from expiring. Until then
     * it stays, since those sites may only be cut off, and reading it.
     */
    private boolean isRetired(ClusterState state, Query feed) {
        List<Trio> trios = state.triosOf(feed);
        if (!trios.stream()
                .allMatch(trio -> state.suspendedSites().contains(trio.site()) && !Lag.sealsOnTime(view, trio)))
            return false;
        long behind = state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMapToLong(site -> state.chain(feed.name()).stream()
                        .flatMapToLong(version -> Lag.resultsBehind(view, site, version).stream()))
                .max()
                .orElseGet(() -> Lag.silentMillis(view, trios.getFirst()) / Windows.LENGTH_MILLIS);
        return behind > state.catalog().keepWindows() / 2;
    }

    /** Only a region that is whole gets a feed. One that was stopped would only stop again, unless its plan has changed or a share has begun again. */
    private boolean mayStart(Draft draft, @Nullable Query ended, QueryPlan plan) {
        long now = view.present(plan);
        if (ended != null
                && ((ended.firstWindow() <= now && ended.reach() >= now)
                        || (ended.stoppedBecause() != null
                                && !StopReasons.isShareLost(ended.stoppedBecause())
                                && PlanIdentity.isSame(ended.plan(), plan)))) return false;
        List<String> trios = draft.triosFor(plan);
        return !trios.isEmpty() && trios.stream().allMatch(trio -> Lag.sealsOnTime(view, draft.topology.trio(trio)));
    }

    private void start(ClusterState state, Draft draft, Query parent, String name, QueryPlan plan) {
        long now = view.present(plan);
        long first = Math.max(now, Successors.firstWithItsText(state, parent).firstWindow());
        if (!(new TableChoice(view, state, draft, parent)
                        .to(plan, draft.triosFor(plan), first, parent.inputFromWindow())
                instanceof TableChoice.Start start)) return;
        Query feed = draft.newVersion(name, parent.sql(), start.plan(), first, start.inputFromWindow())
                .with(parent.priority());
        // Earlier runs of the feed can't be read once its name is used again.
        List<Query> running = state.running();
        draft.queries.removeIf(earlier -> earlier.name().equals(name) && !running.contains(earlier));
        QueryLife.step(draft, name, QueryLife.Event.DECLARE, () -> start.add(draft, feed));
        LOG.info("The regional feed {} starts at window {}", name, first);
    }

    private void update(ClusterState state, Draft draft, Query parent, Query feed, QueryPlan plan) {
        if (feed.priority() != parent.priority())
            draft.queries.replaceAll(
                    query -> query.name().equals(feed.name()) ? query.reprioritized(parent.priority()) : query);
        else if ((!PlanIdentity.isSame(feed.plan(), plan) || !hasHistoryOf(feed, parent))
                && handovers.mayPlan(state, feed, List.of()))
            new Replacements(view).follow(state, draft, feed, parent, plan);
    }

    private static boolean hasHistoryOf(Query feed, Query parent) {
        return feed.inputFromWindow() == parent.inputFromWindow()
                && feed.tables().equals(parent.tables());
    }

    /** Why a query can't have the feeds that it asks for, or null. */
    public static @Nullable String problemWith(Planner.DeclaredQuery query) {
        if (query.plan().options().regionalFeeds() == QueryOptions.RegionalFeeds.OFF
                || !query.plan().hasUnboundedHistory()) return null;
        return query.name()
                + " can't have regional feeds, since no feed could fill its LATEST table of an aggregate or a join";
    }
}
