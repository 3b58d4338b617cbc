package dev.braid.control.placer;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.table.Baselines;
import dev.braid.control.table.Rewinds;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Says how much input must be kept. */
final class Maintenance {
    private static final long LONGEST_STEP_WINDOWS = 300;

    private final ClusterView view;

    private final Retirement retirement;
    private long movedInWindow;

    Maintenance(ClusterView view, Retirement retirement) {
        this.retirement = retirement;
        this.view = view;
    }

    /** Only as often as retention calls for, since every version is written on every node. */
    void advanceSafeWindow(ClusterState state, Draft draft) {
        long now = Windows.of(view.millis());
        if (draft.arrivalsFromWindow == Query.OPEN) draft.arrivalsFromWindow = now;
        // A new plan may be about to build its tables from all the input that is left.
        if (state.handovers().stream().anyMatch(handover -> beginsATable(state, handover))) return;
        long fitsFrom =
                state.topology().trios().stream().mapToLong(this::fitsFrom).reduce(0, Math::max);
        long keepWindows = Math.min(draft.keepWindows, Math.max(now - fitsFrom, ClusterFile.LEAST_KEEP_WINDOWS));
        // A log that is nearly at its size limit keeps less than the retention time, and no new query may count on
        // more.
        if (fitsFrom > draft.expiredBeforeWindow) draft.expiredBeforeWindow = fitsFrom + keepWindows / 8;
        // Questions must not take such a cut for expiry.
        if (fitsFrom > 0) draft.keptFromWindow = 0;
        long step = Math.min(LONGEST_STEP_WINDOWS, keepWindows / 4);
        long due = draft.safeBeforeWindow + step;
        if (fitsFrom > draft.safeBeforeWindow) due = Math.min(due, fitsFrom);
        if (state.oldestInput(now) < due) return;
        // A site whose disks are full may need the last part of a step to go before it can seal the rest.
        if (now - movedInWindow > 2 * step) due = draft.safeBeforeWindow + 1;
        Set<Long> apart = new HashSet<>();
        Map<String, Set<Long>> waiting = new HashMap<>();
        for (Query query : state.catalog().queriesAndJobs()) {
            // It may take hours to reach the logs, and history has whatever they let go meanwhile.
            if (Lag.replaysHistory(view, state, query)) apart.add(query.id());
            if (apart.contains(query.id())) continue;
            // A query that reads suspended sites alone may wait for ever, and so may its readers. The results that they
            // read follow these holds.
            var held = new TreeSet<>(state.inputsOf(query).awaitedDespite(state.suspendedSites()));
            if (held.isEmpty()) continue;
            apart.add(query.id());
            held.addAll(Zones.logs(state.topology(), query.plan()));
            for (String trio : held)
                waiting.computeIfAbsent(trio, _ -> new HashSet<>()).add(query.id());
        }
        long safe = neededFrom(state, query -> !apart.contains(query.id()), keepWindows, fitsFrom);
        // A site that is cut off goes by the last version that it heard of, so that must keep whatever a later one may
        // start from.
        if (safe < due) return;
        draft.safeBeforeWindow = Math.min(safe, state.oldestInput(now));
        movedInWindow = now;
        for (ListIterator<TrioInput> feeds = draft.inputs.listIterator(); feeds.hasNext(); ) {
            TrioInput feed = feeds.next();
            long held = Query.OPEN;
            if (waiting.get(feed.trio()) instanceof Set<Long> readers) {
                held = state.catalog().safeBeforeWindow(List.of(feed.trio()));
                // A silent trio's log doesn't grow.
                if (!isSilent(state.topology().trio(feed.trio())))
                    held = Math.max(
                            held, neededFrom(state, query -> readers.contains(query.id()), keepWindows, fitsFrom));
            }
            feeds.set(feed.heldFrom(held < draft.safeBeforeWindow ? held : Query.OPEN));
        }
        holdForRewinds(state, draft);
    }

    private static boolean beginsATable(ClusterState state, Handover handover) {
        return handover.purpose() instanceof Handover.Replan(Query version, var _)
                && state.newest(version.name()) instanceof Query stored
                && version.tables().stream()
                        .anyMatch(use -> stored.tables().stream()
                                .noneMatch(old -> old.table().equals(use.table())));
    }

    /** A region that was given up, like a query that nobody mends, holds its logs only while they have room. */
    private void holdForRewinds(ClusterState state, Draft draft) {
        for (Query version : draft.queries) {
            boolean isNew = state.findQuery(version.id()) == null;
            if (!version.hasUnboundedHistory() || !(isNew || state.catalog().keepsTables(version))) continue;
            for (Rewinds.Need need : Rewinds.underWay(version, draft.topology, draft.inputs))
                if (version.stoppedBecause() == null || canKeep(state, need))
                    draft.holdInput(need.trio(), need.fromWindow());
        }
        for (Query version : state.catalog().queries())
            if (version.hasUnboundedHistory() && state.catalog().keepsTables(version))
                for (String site : version.leftOutSites())
                    for (Rewinds.Need need : new Rewinds(view, state).toCome(version, site))
                        if (isOwed(state, version, site) || canKeep(state, need))
                            draft.holdInput(need.trio(), need.fromWindow());
    }

    private boolean canKeep(ClusterState state, Rewinds.Need need) {
        Trio trio = state.topology().trio(need.trio());
        return need.fromWindow() >= Math.max(fitsFrom(trio), state.catalog().safeBeforeWindow(List.of(need.trio())))
                && !Lag.isFillingUp(view, trio);
    }

    /** The oldest window for which every member's log has room. */
    private long fitsFrom(Trio trio) {
        return trio.members().stream()
                .mapToLong(member -> view.report(member) instanceof NodeReport report ? report.logFitsFromWindow() : 0)
                .reduce(0, Math::max);
    }

    private boolean isSilent(Trio trio) {
        return trio.members().stream().filter(view::isUp).count()
                <= trio.members().size() / 2;
    }

    /** The oldest window of input that these versions or their successors may need, or 0 if that isn't known. */
    private long neededFrom(ClusterState state, Predicate<Query> counts, long keepWindows, long fitsFrom) {
        List<Query> running = state.running().stream()
                .filter(query -> counts.test(query) && !retirement.isBrokenOff(state, query))
                .toList();
        long safe = Windows.of(view.millis());
        for (Query query : running)
            safe = Math.min(safe, Lag.resultsSafeBefore(view, state.topology(), query, keepWindows));

        for (Replica replica : state.catalog().replicas()) {
            if (!(state.findQuery(replica.partition().query()) instanceof Query query)
                    || !counts.test(query)
                    || (!query.isOpen() && !running.contains(query))) continue;
            // A silent replica needs only what the results that are not yet safe look back on, or a baseline.
            if (view.report(ReplicaId.of(replica)) instanceof Replicas.Report report)
                safe = Math.min(safe, report.safeBeforeWindow());
        }

        for (Site site : state.topology().sites())
            if (site.buckets().planned() instanceof BucketMove plan) safe = Math.min(safe, plan.voteWindow());
        long lookBack = 0;
        for (Query query : running) lookBack = Math.max(lookBack, Horizons.lookBack(query.plan()));
        safe -= lookBack;
        for (Query query : running) safe = Math.min(safe, Baselines.inputNeeded(query));

        // A query that nobody mends, or a site that was given up, must not fill the disks.
        long roomFrom =
                state.topology().trios().stream().anyMatch(trio -> Lag.isFillingUp(view, trio)) ? Query.OPEN : fitsFrom;
        for (Query query : state.catalog().queries()) {
            boolean awaitsMend = Retirement.hasTablesToMend(state, query);
            if (!(query.isOpen() || awaitsMend) || !(counts.test(query) || Lag.replaysHistory(view, state, query)))
                continue;
            long needed = Baselines.inputNeeded(query);
            if (awaitsMend && needed >= Math.max(roomFrom, state.catalog().inputKeptFrom(query.plan())))
                safe = Math.min(safe, needed);
            long recent = view.present(query.plan()) - 2 * keepWindows;
            for (String site : query.leftOutSites())
                for (Baseline reserve : new Rewinds(view, state).reservesFor(query, site)) {
                    long from = reserve.inputFromWindow();
                    if (isOwed(state, query, site) || (from >= roomFrom && (from >= recent || !state.hasGivenUp(site))))
                        safe = Math.min(safe, from);
                }
        }
        return safe;
    }

    /**
     * A query that does without a site holds the input for its return as one that waits for it does, however full the logs get. Only an
     * operator gives acknowledged rows up. See journal/sums-in-outages.md.
     */
    private static boolean isOwed(ClusterState state, Query query, String site) {
        return query.isOpen() && !state.hasGivenUp(site);
    }
}
