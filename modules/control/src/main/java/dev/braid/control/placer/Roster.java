package dev.braid.control.placer;

import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.post.Seconds;
import dev.braid.control.report.ClusterView;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decides when a site that was added, suspended or resumed begins or ceases to count in each query. */
public final class Roster {
    private static final long STUCK_NANOS = Seconds.nanos(10);

    private final ClusterView view;
    private final Handovers handovers;

    Roster(ClusterView view, Handovers handovers) {
        this.view = view;
        this.handovers = handovers;
    }

    /** Why the queries can't all go on without these sites with the certainty that consoles agree, if they can't. */
    public @Nullable String doubtAboutSuspending(ClusterState state, List<String> sites) {
        for (Query version : state.running()) {
            if (!version.isOpen() || !waitsFor(state, version, sites)) continue;
            String doubt = handovers.doubt(state, version.name(), true);
            if (doubt != null) return doubt;
        }
        return null;
    }

    /** Starts a new version of each query whose sites have been suspended or resumed. */
    void followSuspensions(ClusterState state, Draft draft) {
        for (Query query : state.catalog().queries()) {
            if (!query.isOpen()
                    || Handovers.isUnderWay(draft, query.name())
                    || state.findHandover(query.name()) != null) continue;
            List<String> wanted = draft.triosFor(query.plan());
            if (wanted.isEmpty()) continue;
            if (!wanted.equals(query.trios()) && handovers.mayPlan(state) && keepUp(state, wanted, query))
                handovers.renewAhead(state, draft, query, List.of());
            else if (!wanted.containsAll(query.trios()) || isStuckOnSuspendedSite(state, query.name()))
                handovers.renewAtOnce(state, draft, query);
        }
    }

    /**
     * Opens the trios of new sites, once their nodes run. A trio takes rows only from the window at which every query counts
     * it, so no receipt ever calls a row on time that some result leaves out.
     */
    void admitNewSites(ClusterState state, Draft draft) {
        if (!draft.handovers.isEmpty() || !state.handovers().isEmpty()) return;
        List<String> newcomers = draft.topology.trios().stream()
                .filter(trio -> !draft.isOpened(trio.name())
                        && trio.members().stream().allMatch(member -> view.report(member) != null))
                .map(Trio::name)
                .toList();
        if (newcomers.isEmpty() || !handovers.mayPlan(state)) return;
        List<Query> readers = draft.readersOf(newcomers);
        if (readers.isEmpty()) for (String trio : newcomers) draft.open(trio, Windows.of(view.millis()));
        for (Query query : readers) handovers.renewAhead(state, draft, query, newcomers);
    }

    /** Whether a version whose end was planned ahead can't get there, because a site that it counts has failed since its suspension. */
    private boolean isStuckOnSuspendedSite(ClusterState state, String name) {
        if (state.suspendedSites().isEmpty() || handovers.nanosSinceLastEnd() < STUCK_NANOS) return false;
        for (Query version : state.chain(name)) {
            OptionalLong behind = state.topology().sites().stream()
                    .filter(Site::consoles)
                    .flatMapToLong(site -> Progress.resultsBehind(view, site, version).stream())
                    .min();
            if (waitsFor(state, version, state.suspendedSites()) && behind.orElse(0) > Progress.ON_TIME_WINDOWS)
                return true;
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
        return !trio.members().stream().allMatch(view::isOverdue)
                && Progress.sealsBehind(view, trio).orElse(Long.MAX_VALUE) <= Progress.ON_TIME_WINDOWS;
    }
}
