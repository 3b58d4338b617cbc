package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.QueryPlan;
import java.util.List;

/** Begins the handovers that give a running query, and its feeds, a new text. */
final class Replacements {
    private final ClusterView view;
    private final HandoverJudge judge;

    Replacements(ClusterView view) {
        this.view = view;
        judge = new HandoverJudge(view);
    }

    /** The text takes over once it can have replayed its past, and the query's feeds at the same window. */
    void replace(ClusterState state, Draft draft, Query old, String sql, QueryPlan plan) {
        List<String> silent = judge.silentConsoleSites(state, old.name());
        if (!silent.isEmpty())
            throw new Refusal(
                    503,
                    "the consoles at " + String.join(", ", silent)
                            + " can't be told of the change, and might go on with the old query; wait, or suspend the site");
        if (state.sourcesOf(old).isEmpty() && !judge.canConfirmAhead(state, old))
            throw new Refusal(
                    503,
                    old.name()
                            + " reads only other queries, so nothing would stop the silent console nodes from going on with its old text; try again in a minute, or once they are back");
        Handover handover = replacement(state, draft, old, sql, plan, 0);
        Handovers.begin(state, draft, handover);
        if (handover.urgent() || !(handover.successor() instanceof Query successor)) return;
        for (String region : state.feedRegions(successor)) {
            if (!(state.newest(old.feedName(region)) instanceof Query feed)) continue;
            QueryPlan regional = plan.within(region);
            if (!goesWithItsQuery(draft, feed, regional)) continue;
            if (QueryLife.of(draft, feed.name()) != QueryLife.RUNNING) throw QueryLife.beingChanged(feed.name());
            if (!canBeTold(state, feed))
                throw new Refusal(
                        503,
                        "the feed " + feed.name() + " can't be told of the change, and might go on with the old query;"
                                + " wait for its region, or end the feeds first by replacing " + old.name()
                                + " with regional_feeds = 'off'");
            Handovers.begin(state, draft, replacement(state, draft, feed, sql, regional, handover.earliestEnd()));
        }
    }

    /** Has a running feed take its query's text, input and tables, unless it must wait. */
    void follow(ClusterState state, Draft draft, Query feed, Query parent, QueryPlan plan) {
        if (!hasInput(draft, plan) || !canBeTold(state, feed)) return;
        long earliest = Successors.firstWithItsText(state, parent).firstWindow();
        Handovers.begin(state, draft, replacement(state, draft, feed, parent.sql(), plan, earliest));
    }

    /** The others give no further windows. A paused one follows by itself when it can. */
    private static boolean goesWithItsQuery(Draft draft, Query feed, QueryPlan plan) {
        return switch (QueryLife.of(draft, feed.name())) {
            case ABSENT, DROPPING, STOPPING, STOPPED -> false;
            case RUNNING, REPLACING, RENEWING -> feed.pausedBecause() == null && hasInput(draft, plan);
        };
    }

    private static boolean hasInput(Draft draft, QueryPlan plan) {
        return Zones.trios(draft.topology, plan).stream().anyMatch(draft::isOpened);
    }

    private boolean canBeTold(ClusterState state, Query feed) {
        return judge.silentConsoleSites(state, feed.name()).isEmpty() && judge.canConfirmAhead(state, feed);
    }

    private Handover replacement(
            ClusterState state, Draft draft, Query old, String sql, QueryPlan plan, long earliest) {
        long ready = view.ahead(
                state.chain(old.name()), Handovers.LEAD_WINDOWS + ReplayedPast.leadWindows(view, state, old, plan));
        long wish =
                Math.max(Math.max(ready, Successors.firstWithItsText(state, old).firstWindow()), earliest);
        long from = new TableChoice(view, state, draft, old)
                .earliestStart(plan, draft.triosFor(plan, old.leftOutSites()), wish);
        var purpose = new Handover.Replace(
                Query.of(0, old.name(), sql, plan, Query.OPEN, draft.topology).leavingOut(old.leftOutSites()));
        Handover planned = Handover.planned(old.name(), purpose, from, draft.version);
        if (old.pausedBecause() == null) {
            refuseIfTablesAreLost(state, draft, planned, from);
            return planned;
        }
        // A paused version may never reach an end that lies ahead.
        Query paused = state.chain(old.name()).stream()
                .filter(version -> version.pausedBecause() != null)
                .findFirst()
                .orElseThrow();
        var atOnce = Handover.urgent(paused, purpose, draft.version);
        refuseIfTablesAreLost(state, draft, atOnce, from);
        return judge.obstacle(state, draft, atOnce) == null ? atOnce : planned;
    }

    private void refuseIfTablesAreLost(ClusterState state, Draft draft, Handover handover, long end) {
        if (new Successors(view, state, draft, handover, end).obstacle() instanceof String reason)
            throw new Refusal(409, reason);
    }
}
