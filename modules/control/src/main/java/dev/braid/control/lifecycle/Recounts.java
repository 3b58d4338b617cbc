package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.Timeline;
import dev.braid.catalog.Zones;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes a version's sites in place, by a new epoch on its {@link Timeline}. Its replicas stay, and those that the sites don't reach just go on. */
final class Recounts {
    private static final Logger LOG = LoggerFactory.getLogger(Recounts.class);
    /** With fewer, which replicas may read each other depends on the sites. See {@link dev.braid.replica.flow.Dataflow#guards}. */
    private static final int LEAST_SITES = 3;

    private final ClusterView view;
    private final ClusterState state;
    private final Draft draft;

    Recounts(ClusterView view, ClusterState state, Draft draft) {
        this.view = view;
        this.state = state;
        this.draft = draft;
    }

    /** The sites of some trios, sorted. */
    List<String> sitesOf(Collection<String> trios) {
        return trios.stream()
                .map(trio -> draft.topology.trio(trio).site())
                .distinct()
                .sorted()
                .toList();
    }

    /** The version as it would be after the change, or null if that takes a new one. */
    @Nullable
    Query after(Query version, Handover.Recount recount, long window) {
        if (!version.isOpen() || window < version.firstWindow() || !hasOnlyWholeShares(version)) return null;
        var change = new Timeline.Change(window, draft.version, view.millis());
        Timeline timeline = timelineOf(version);
        for (String site : recount.leaving())
            timeline = timeline.without(site, triosAt(site, version.widest().trios()), change);
        for (String site : recount.returning()) timeline = timeline.with(site, change);
        // A site that it began without must be in the timeline before it can return.
        Query changed = version.with(timelineOf(version)).with(timeline);
        boolean hasAllTheirRows = recount.returning().stream().allMatch(site -> {
            List<String> trios = triosAt(site, openTrios(version));
            return changed.trios().containsAll(trios) && !QuerySites.missesAStream(state, version, trios);
        });
        return hasAllTheirRows && hasSitesEnough(version) && hasSitesEnough(changed) ? changed : null;
    }

    /** For a handover that all have confirmed. A site that has been heard again meanwhile stays. */
    void conclude(Handover handover, Handover.Recount recount, long window) {
        long id = Objects.requireNonNull(state.newest(handover.name())).id();
        var still = new Handover.Recount(
                recount.leaving().stream().filter(this::isAway).toList(), recount.returning());
        if (still.leaving().isEmpty() && still.returning().isEmpty()) return;
        // Whoever gets the new epoch's frames knows of this, so it holds at once, and another site may be lost the next
        // moment.
        Quarantines.impose(draft, node -> view.isOutOfReach(draft.topology.siteOf(node)));
        draft.changeVersion(id, version -> {
            if (!(after(version, still, window) instanceof Query changed)) return version;
            LOG.info("From window {}, {} leaves out {}", window, changed.name(), changed.leftOutSites());
            return changed;
        });
    }

    private boolean isAway(String site) {
        return draft.suspendedSites.contains(site)
                || !state.openTrios(state.topology().site(site)).stream()
                        .allMatch(trio -> Lag.sealsWithinGrace(view, state.catalog(), trio));
    }

    /** A baseline can't be taken apart by site. And a version names the sites whose shares have begun again for all of its windows. */
    private boolean hasOnlyWholeShares(Query version) {
        return !version.hasUnboundedHistory()
                && version.tables().stream()
                        .allMatch(use -> use.lostShares().isEmpty()
                                && use.withSharesOf(draft.inputs).lostShares().isEmpty());
    }

    private boolean hasSitesEnough(Query version) {
        return version.lastSite() == null
                && version.epochs().stream()
                        .allMatch(epoch -> sitesOf(epoch.trios()).size() >= LEAST_SITES);
    }

    private Timeline timelineOf(Query version) {
        if (!version.timeline().equals(Timeline.NONE)) return version.timeline();
        return Timeline.beginningWithout(version.leftOutSites().stream()
                .map(site -> new Timeline.Absence(site, triosAt(site, openTrios(version)), 0, Query.OPEN))
                .toList());
    }

    private List<String> openTrios(Query version) {
        return Zones.trios(draft.topology, version.plan()).stream()
                .filter(draft::isOpened)
                .toList();
    }

    private List<String> triosAt(String site, List<String> trios) {
        return trios.stream()
                .filter(trio -> draft.topology.trio(trio).site().equals(site))
                .toList();
    }
}
