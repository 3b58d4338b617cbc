package dev.braid.replica.table;

import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.frame.Batch;
import dev.braid.operators.Compactor;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.TableBranch;
import dev.braid.replica.flow.QueryCode;
import java.util.List;

/**
 * How a trio computes a table's changes, taken from any query that reads it.
 *
 * @param firstWindow the first that both the table and the trio have
 */
record TableSource(TableBranch table, QueryCode code, String stream, Site site, long firstWindow) {
    /** A change to a table with a primary key that turns out late is made again, and a pane has what its log counts. */
    boolean takesLateRows() {
        return !table.isOfPanes() && !hasPrimaryKey();
    }

    /** The least groups of a window's batches that can be run apart. Any other table may sum them. */
    List<List<Batch>> divide(List<Batch> batches) {
        return hasPrimaryKey() ? batches.stream().map(List::of).toList() : List.of(batches);
    }

    boolean hasPrimaryKey() {
        return site.name().equals(Topology.TABLES);
    }

    long latenessWindows() {
        return table.latenessOfShares(code.query().plan());
    }

    SiteRunner newRunner() {
        return code.get().siteRunner(table.siteStage(), site.region(), site.name());
    }

    Compactor newCompactor() {
        return code.get().compactor(table);
    }
}
