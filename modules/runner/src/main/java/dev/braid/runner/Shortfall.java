package dev.braid.runner;

import dev.braid.operators.ResultMarks;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Which of a query's windows may differ from a cluster's, because the exports lack something that it had. */
final class Shortfall {
    private final Coverage coverage;
    private final long lookBack;
    private final long lateness;
    private final List<Stage> streamStages;
    private final boolean keepsRows;
    private final boolean keepsRowsOfAllSites;
    private final boolean lacksATable;
    private final long start;

    /** @param first the run's first window */
    Shortfall(String query, QueryPlan plan, Coverage coverage, long first) {
        this.coverage = coverage;
        lookBack = LookBack.of(plan);
        lateness = plan.latenessWindows();
        streamStages = plan.stages().stream()
                .filter(stage -> stage.stream() != null && stage.keyedTable() == null && stage.queryRead() == null)
                .toList();
        List<StageTable> latest = StageTable.all(plan).stream()
                .filter(table -> !table.isOfPanes()
                        && StageTable.sources(plan, table.stage(), table.operator()).stream()
                                .anyMatch(source -> source.keyedTable() == null))
                .toList();
        keepsRows = !latest.isEmpty();
        keepsRowsOfAllSites = latest.stream()
                .anyMatch(table ->
                        TableBranch.at(plan, table.stage(), table.operator()).isEmpty());
        OptionalLong began = keepsRows ? coverage.startOfTables(query, latest.size()) : OptionalLong.of(first);
        start = Math.max(first, began.orElse(first));
        lacksATable = coverage.hasExport()
                && (began.orElse(Long.MIN_VALUE) < first
                        || plan.stages().stream().anyMatch(stage -> stage.keyedTable() != null));
    }

    /** The window in which the query must begin with no past, so that its tables take no row that the cluster's didn't. */
    long start() {
        return start;
    }

    /** @param leftOut the sites that the cluster gave this window without */
    ResultMarks of(long window, List<String> leftOut) {
        long first = keepsRows ? Math.min(start, window) : window - lookBack;
        long last = window + lateness;
        List<String> lackedSites = coverage.lackedFeeds(first, last).stream()
                .filter(feed -> !leftOut.contains(feed.site()) && reads(feed))
                .map(Timeline.Feed::site)
                .distinct()
                .sorted()
                .toList();
        boolean partial = lacksATable
                || window < start
                || !lackedSites.isEmpty()
                // A cluster can't take a site's earlier rows out of a table over sums, and a run does.
                || (keepsRowsOfAllSites && !leftOut.isEmpty())
                || streamStages.stream()
                        .anyMatch(stage -> coverage.lacksWindows(Objects.requireNonNull(stage.stream()), first, last));
        return new ResultMarks(partial, lackedSites);
    }

    private boolean reads(Timeline.Feed feed) {
        return streamStages.stream()
                .anyMatch(stage ->
                        feed.stream().equals(stage.stream()) && stage.reach().includes(feed.region(), feed.site()));
    }
}
