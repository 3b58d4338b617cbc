package dev.braid.catalog;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a version finds the rows of those tables that only checkpoints hold. It fills each from an earlier version's checkpoints,
 * and applies the changes since the oldest of them. Applying a change again does no harm, so they need not be of one window.
 *
 * @param version the one that wrote the checkpoints
 * @param firstWindow the first whose changes the tables hold
 * @param inputFromWindow where a run must start in order to compute the changes since
 * @param parked the parts of regional tables that still earlier versions left behind, when their regions were left out. No changes
 *     since are known, so they don't decide where a run starts.
 * @param lackingSites those whose rows of some time never reached the tables, sorted
 */
public record TableOrigin(
        long version,
        long firstWindow,
        long inputFromWindow,
        List<Table> tables,
        List<Table> parked,
        List<String> lackingSites) {
    /**
     * A LATEST of the new plan, and the operator of the old one that has its rows.
     *
     * @param regional whether a partition takes only the checkpoints of its own region
     */
    public record Table(int stage, int operator, int formerOperator, boolean regional, List<Checkpoint> checkpoints) {
        public boolean is(StageTable table) {
            return stage == table.stage() && operator == table.operator();
        }

        /** Some of the same rows, for a table of a later plan. */
        public Table fill(StageTable later, List<Checkpoint> chosen) {
            return new Table(later.stage(), later.operator(), formerOperator, later.regional(), chosen);
        }

        /** The first window in which it takes changes. */
        public long startWindow() {
            return checkpoints.stream().mapToLong(Checkpoint::window).min().orElseThrow();
        }

        /** The first window in which all its rows are right. */
        public long endWindow() {
            return checkpoints.stream().mapToLong(Checkpoint::window).max().orElseThrow();
        }
    }

    /** A partition's state before a window, and the nodes that have it on disk. */
    public record Checkpoint(Partition partition, long window, List<NodeId> holders) {}

    public @Nullable Table find(StageTable wanted) {
        for (Table table : tables) if (table.is(wanted)) return table;
        return null;
    }

    /** The tables and the parked parts. */
    public List<Table> sources() {
        return Stream.concat(tables.stream(), parked.stream()).toList();
    }

    /**
     * Whether the tables of a version with this plan and these trios may take rows of a site from the checkpoints. Those can't be taken
     * apart, but a region that the version leaves out whole takes its keys with it.
     */
    public boolean mayHaveRowsOf(Site site, Topology topology, QueryPlan plan, List<String> trios) {
        boolean regionStays = trios.stream()
                .anyMatch(trio ->
                        topology.site(topology.trio(trio).site()).region().equals(site.region()));
        return StageTable.all(plan).stream()
                .filter(table ->
                        sources().stream().anyMatch(source -> source.is(table)) && (regionStays || !table.regional()))
                .flatMap(table -> table.sources(plan).stream())
                .anyMatch(source -> Zones.reads(Query.NEXT_ID, source, site));
    }

    public TableOrigin withHolders(Function<Checkpoint, List<NodeId>> holders) {
        return new TableOrigin(
                version,
                firstWindow,
                inputFromWindow,
                withHolders(tables, holders),
                withHolders(parked, holders),
                lackingSites);
    }

    private static List<Table> withHolders(List<Table> tables, Function<Checkpoint, List<NodeId>> holders) {
        return tables.stream()
                .map(table -> new Table(
                        table.stage(),
                        table.operator(),
                        table.formerOperator(),
                        table.regional(),
                        table.checkpoints().stream()
                                .map(old -> new Checkpoint(old.partition(), old.window(), holders.apply(old)))
                                .toList()))
                .toList();
    }

    public List<Checkpoint> checkpoints() {
        return sources().stream().flatMap(table -> table.checkpoints().stream()).toList();
    }
}
