package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decides, for each query by itself, when a site or one of its streams begins or ceases to count. */
public final class QuerySites {
    private static final long STUCK_NANOS = Seconds.nanos(10);

    private final ClusterView view;
    private final Handovers handovers;

    public QuerySites(ClusterView view, Handovers handovers) {
        this.view = view;
        this.handovers = handovers;
    }

    /** Why a query can't go on without these sites with the certainty that consoles agree, or null if it can. */
    public @Nullable String obstacle(ClusterState state, Query query, List<String> sites, boolean forced) {
        var leaving = new ArrayList<>(sites);
        leaving.addAll(silentSites(state, query));
        if (new Draft(state).triosFor(query.plan(), leaving).isEmpty()) return "it reads no other site";
        return handovers.obstacle(state, query.name(), leaving, forced || !waitsFor(state, query, leaving));
    }

    /** Starts a new version of each query whose sites or streams should change. */
    public void renewVersions(ClusterState state, Draft draft) {
        for (Query query : state.catalog().queries()) {
            if (!query.isOpen()
                    || Handovers.isUnderWay(draft, query.name())
                    || state.findHandover(query.name()) != null) continue;
            List<String> silent = silentSites(state, query);
            List<String> wanted = draft.triosFor(query.plan(), silent);
            if (wanted.isEmpty()) continue;
            boolean outdated = !wanted.equals(query.trios()) || missesAStream(state, query, wanted);
            if (outdated && handovers.mayPlan(state, query) && keepUp(state, wanted, query))
                handovers.renewAhead(state, draft, query.leavingOut(silent), List.of());
            else if (!wanted.containsAll(query.trios()) || isStuckOnSuspendedSite(state, query.name()))
                handovers.renewAtOnce(state, draft, query.leavingOut(silent));
        }
    }

    /** The sites that a query leaves out by its own option: from when they have been silent too long until they seal on time. */
    public List<String> silentSites(ClusterState state, Query query) {
        QueryOptions options = query.plan().options();
        if (!options.leavesSitesOut()) return List.of();
        return Zones.trios(state.topology(), query.plan()).stream()
                .map(state.topology()::trio)
                .filter(trio -> !state.suspendedSites().contains(trio.site()))
                .filter(trio -> query.leftOutSites().contains(trio.site())
                        ? !sealsOnTime(trio)
                        : query.trios().contains(trio.name())
                                && Lag.silentMillis(view, trio) >= options.leaveOutAfterMillis())
                .map(Trio::site)
                .distinct()
                .sorted()
                .toList();
    }

    private static boolean missesAStream(ClusterState state, Query query, List<String> trios) {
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
                if (site.streams().contains(stream) || !site.trios().stream().allMatch(this::sealsOnTime)) continue;
                if (state.running().stream()
                        .anyMatch(version -> Zones.misses(version, site, stream)
                                && !version.leftOutSites().contains(site.name())
                                && !hasSealedBefore(site, version.endWindow()))) continue;
                Site edited = draft.topology.site(site.name());
                var streams = new ArrayList<>(edited.streams());
                streams.add(stream);
                draft.topology = draft.topology.with(edited.withStreams(streams, edited.gainedStreams()));
            }
    }

    private boolean hasSealedBefore(Site site, long window) {
        return site.trios().stream().allMatch(trio -> Lag.sealedBefore(view, trio) >= window);
    }

    /**
     * Opens the trios of new sites, once their nodes run. A trio takes rows only from the window at which every query counts
     * it, so no receipt ever calls a row on time that some result leaves out.
     */
    public void admitNewSites(ClusterState state, Draft draft) {
        if (!draft.handovers.isEmpty() || !state.handovers().isEmpty()) return;
        List<String> newcomers = draft.topology.trios().stream()
                .filter(trio -> !draft.isOpened(trio.name())
                        && trio.members().stream().allMatch(member -> view.report(member) != null))
                .map(Trio::name)
                .toList();
        List<Query> readers = draft.readersOf(newcomers);
        if (!readers.stream().allMatch(query -> handovers.mayPlan(state, query))) return;
        if (readers.isEmpty()) for (String trio : newcomers) draft.open(trio, Windows.of(view.millis()));
        for (Query query : readers)
            handovers.renewAhead(state, draft, query.leavingOut(silentSites(state, query)), newcomers);
    }

    /** Whether a version whose end was planned ahead can't get there, because a site that it counts has failed since its suspension. */
    private boolean isStuckOnSuspendedSite(ClusterState state, String name) {
        if (state.suspendedSites().isEmpty() || handovers.nanosSinceLastEnd() < STUCK_NANOS) return false;
        for (Query version : state.chain(name)) {
            OptionalLong behind = state.topology().sites().stream()
                    .filter(Site::consoles)
                    .flatMapToLong(site -> Lag.resultsBehind(view, site, version).stream())
                    .min();
            if (waitsFor(state, version, state.suspendedSites()) && behind.orElse(0) > Lag.ON_TIME_WINDOWS) return true;
        }
        return false;
    }

    private boolean waitsFor(ClusterState state, Query version, List<String> sites) {
        return version.trios().stream()
                .map(state.topology()::trio)
                .anyMatch(trio -> sites.contains(trio.site()) && !sealsOnTime(trio));
    }

    /** A change can be planned ahead only if the sites that come or go seal on time, or every console would wait for them. */
    private boolean keepUp(ClusterState state, List<String> wanted, Query query) {
        return state.topology().trios().stream()
                .filter(trio -> wanted.contains(trio.name()) != query.trios().contains(trio.name()))
                .allMatch(this::sealsOnTime);
    }

    private boolean sealsOnTime(Trio trio) {
        return Lag.sealsOnTime(view, trio);
    }
}
