package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.ResultGap;
import dev.braid.cluster.Node;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.replica.flow.Horizons;
import dev.braid.results.Results;
import java.util.ArrayList;
import java.util.List;

/** Notes the windows that a query with readers has skipped. Each console node finds its own end to such a gap, and all replicas of a reader need the same. */
public final class ResultGaps {
    private final ClusterView view;

    public ResultGaps(ClusterView view) {
        this.view = view;
    }

    public void advance(ClusterState state, Draft draft) {
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report)
                for (Results.Standing standing : report.standings())
                    if (standing.gap() instanceof ResultGap found)
                        draft.changeVersion(standing.query(), version -> with(state, version, found));
    }

    private Query with(ClusterState state, Query version, ResultGap found) {
        var gaps = new ArrayList<>(version.lineage().gaps());
        if (!gaps.isEmpty() && gaps.getLast().endWindow() > found.firstWindow()) return version;
        // A node steps over a gap in strides, and may have passed windows that can still be computed.
        long computableFrom = Lag.keptFrom(view, state.catalog(), version.plan(), version.trios())
                + Horizons.lookBack(version.plan());
        long end = Math.max(found.firstWindow() + 1, Math.min(found.endWindow(), computableFrom));
        long first = !gaps.isEmpty() && gaps.getLast().endWindow() == found.firstWindow()
                ? gaps.removeLast().firstWindow()
                : found.firstWindow();
        long neededFrom = state.catalog().resultsNeededFrom(version.name());
        gaps.removeIf(gap -> gap.endWindow() <= neededFrom);
        gaps.add(new ResultGap(first, end));
        return version.with(version.lineage().withGaps(List.copyOf(gaps)));
    }
}
