package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import java.util.List;

/**
 * The past that a new text of a query takes from the logs: all that it looks back on, unless the query is younger or that input has
 * expired. See journal/replacements.md.
 */
public final class Past {
    /** How many windows a new version is expected to replay in a second, beside the old one. If it is slower, its windows wait. */
    private static final int REPLAY_SPEED = 10;

    private static final int LONGEST_LEAD_WINDOWS = 120;

    private Past() {}

    /** The first window of input for a text that takes over from {@code old} at {@code firstWindow}. */
    public static long inputFrom(ClusterView view, ClusterState state, Query old, QueryPlan plan, long firstWindow) {
        long wanted = firstWindow - LookBack.of(plan);
        List<String> counted = new Draft(state).triosFor(plan, old.leftOutSites());
        // A site that is cut off keeps only what the last catalog that it heard of asks for.
        long kept = Math.max(state.catalog().inputKeptFrom(plan), Lag.keptFrom(view, state.catalog(), plan, counted));
        return Math.min(firstWindow, Math.max(wanted, Math.max(kept, beginningOf(state, old))));
    }

    /** How much later a replacement should begin, so that it has replayed its past by then. */
    static long leadWindows(ClusterView view, ClusterState state, Query old, QueryPlan plan) {
        long now = view.ahead(state.chain(old.name()), 0);
        return Math.min(LONGEST_LEAD_WINDOWS, (now - inputFrom(view, state, old, plan, now)) / REPLAY_SPEED);
    }

    /** The oldest input of the versions that lead up to this one without a gap. They stay for as long as their windows do. */
    private static long beginningOf(ClusterState state, Query version) {
        long beginning = version.inputFromWindow();
        Query later = version;
        for (Query earlier : state.catalog().queries().reversed())
            if (earlier.id() < later.id()
                    && earlier.name().equals(later.name())
                    && earlier.endWindow() == later.firstWindow()) {
                beginning = Math.min(beginning, earlier.inputFromWindow());
                later = earlier;
            }
        return beginning;
    }
}
