package dev.braid.control.table;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Windows;

/** How far back a new version can read other queries' results. */
public final class KeptResults {
    private KeptResults() {}

    /** The first window from which all the results that a plan reads exist without a gap, and are sure to be kept. */
    public static long from(ClusterView view, ClusterState state, Draft draft, QueryPlan plan) {
        long from = 0;
        for (String input : plan.queriesRead()) {
            long first = Query.OPEN;
            for (Query version : draft.queries.reversed())
                if (version.name().equals(input) && (first == Query.OPEN || version.endWindow() == first))
                    first = version.firstWindow();
            from = Math.max(from, first);
            if (state.catalog().resultsNeededFrom(input) == Query.OPEN)
                from = Math.max(from, state.oldestInput(Windows.of(view.millis()), plan.latenessWindows()));
        }
        return from;
    }
}
