package dev.braid.catalog;

import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One version of a query. Its plan and its sites never change, so a frame depends on the id and the window alone. It
 * answers for its name from {@code firstWindow} up to {@code endWindow}, which is {@link #OPEN} until it has ended.
 *
 * @param holdWindow the version is about to end: until {@code endWindow} is fixed, consoles get no window from this one on
 * @param inputFromWindow earlier input counts as empty. It lies before {@code firstWindow} if the version goes on with an earlier one's past.
 * @param trios those whose rows count, sorted
 * @param leftOutSites the suspended or silent sites whose rows would otherwise count, sorted
 * @param inheritedTables the first window of each table, by {@link #fileIdOf}. One that is missing began with this version's input.
 * @param pausedBecause why nodes have paused it, while that keeps its windows from coming
 * @param tableOrigin where its stages with unbounded history find the rows of their tables, unless those start empty
 * @param savedTables the same for the version that will mend it, once it has stopped. Until then, the checkpoints that are being copied for a next version.
 */
public record Query(
        long id,
        String name,
        String sql,
        QueryPlan plan,
        long firstWindow,
        long endWindow,
        @Nullable String stoppedBecause,
        long holdWindow,
        long inputFromWindow,
        List<String> trios,
        List<String> leftOutSites,
        Priority priority,
        SortedMap<String, Long> inheritedTables,
        @Nullable String pausedBecause,
        @Nullable TableOrigin tableOrigin,
        @Nullable TableOrigin savedTables) {
    /** Stands for a window that has not been set. */
    public static final long OPEN = Long.MAX_VALUE;
    /** Stands for the id of a version that is still to be made. */
    public static final long NEXT_ID = Long.MAX_VALUE;
    /** Stands between a query's name and a region's in the name of a regional feed. No name in SQL can have it. */
    private static final char FEED_SEPARATOR = '.';

    /** A version of normal priority that inherits no table. */
    public Query(
            long id,
            String name,
            String sql,
            QueryPlan plan,
            long firstWindow,
            long endWindow,
            @Nullable String stoppedBecause,
            long holdWindow,
            long inputFromWindow,
            List<String> trios,
            List<String> leftOutSites) {
        this(
                id,
                name,
                sql,
                plan,
                firstWindow,
                endWindow,
                stoppedBecause,
                holdWindow,
                inputFromWindow,
                trios,
                leftOutSites,
                Priority.NORMAL,
                Collections.emptySortedMap(),
                null,
                null,
                null);
    }

    /** A query with no past and no end, over every trio that it can need. */
    public static Query of(long id, String name, String sql, QueryPlan plan, long firstWindow, Topology topology) {
        return new Query(
                id,
                name,
                sql,
                plan,
                firstWindow,
                OPEN,
                null,
                OPEN,
                firstWindow,
                Zones.trios(topology, plan),
                List.of());
    }

    public Query holdingAt(long window) {
        return changed(copy -> copy.holdWindow = window);
    }

    /** This version with its end fixed, and nothing held any more. */
    public Query endingAt(long window, @Nullable String stoppedBecause) {
        return changed(copy -> {
            if (window != endWindow) copy.savedTables = null;
            copy.endWindow = window;
            copy.stoppedBecause = stoppedBecause;
            copy.holdWindow = OPEN;
        });
    }

    public Query with(Priority given, SortedMap<String, Long> tables) {
        return changed(copy -> {
            copy.priority = given;
            copy.inheritedTables = tables;
        });
    }

    public Query pausedBecause(@Nullable String reason) {
        return changed(copy -> copy.pausedBecause = reason);
    }

    public Query withTables(@Nullable TableOrigin origin, @Nullable TableOrigin saved) {
        return changed(copy -> {
            copy.tableOrigin = origin;
            copy.savedTables = saved;
        });
    }

    public Query with(Priority given) {
        return with(given, inheritedTables);
    }

    /** This version with the priority of the one that it follows, and with the trios' tables that both read, unless those were lost. */
    public Query following(Query earlier) {
        if (StopReasons.isStateLost(earlier.stoppedBecause)) return with(earlier.priority);
        var known = new TreeMap<String, LatestTable>();
        for (LatestTable table : LatestTable.of(earlier.plan)) known.put(table.id(), table);

        var tables = new TreeMap<String, Long>();
        for (LatestTable table : LatestTable.of(plan))
            if (known.get(table.id()) instanceof LatestTable same)
                tables.put(earlier.fileIdOf(same), Math.min(inputFromWindow, earlier.firstWindowOf(same)));
            else tables.put(fileIdOf(table), inputFromWindow);
        return with(earlier.priority, tables);
    }

    /** This version with these tables stored under their exact ids. */
    public Query namingExactly(List<LatestTable> renamed) {
        var tables = new TreeMap<>(inheritedTables);
        for (LatestTable table : renamed)
            if (!table.id().equals(table.formerId())) tables.put(table.id(), firstWindowOf(table));
        return with(priority, tables);
    }

    /** The id in the names of a table's files. One that began under 0.3 keeps what it had. */
    public String fileIdOf(LatestTable table) {
        return inheritedTables.containsKey(table.id()) ? table.id() : table.formerId();
    }

    /** The table holds the changes from this window on. */
    public long firstWindowOf(LatestTable table) {
        return inheritedTables.getOrDefault(fileIdOf(table), inputFromWindow);
    }

    /** The first window whose whole look-back this version has. Earlier ones are partial. It may decode the plan. */
    public long wholeFromWindow() {
        long past = inputFromWindow;
        if (tableOrigin != null)
            for (TableOrigin.Table table : tableOrigin.tables()) past = Math.max(past, table.endWindow());
        return past + LookBack.of(plan);
    }

    public boolean hasUnboundedHistory() {
        return plan.stages().stream().anyMatch(stage -> stage.historyWindows() == Stage.UNBOUNDED);
    }

    /** The sites that it leaves out, but whose earlier rows may be in the checkpoints that it began with. */
    public List<String> sitesKeptInTables(Topology topology) {
        return leftOutSites.stream()
                .filter(name -> tableOrigin != null
                        && topology.findSite(name) instanceof Site site
                        && tableOrigin.mayHaveRowsOf(site, topology, plan, trios))
                .toList();
    }

    /** The sites that it counts, though its tables lack some of their earlier rows. */
    public List<String> sitesLackingInTables() {
        return tableOrigin == null
                ? List.of()
                : tableOrigin.lackingSites().stream()
                        .filter(site -> !leftOutSites.contains(site))
                        .toList();
    }

    /** For a version that is still to be added: with these trios, whose sites are then not left out. */
    public Query counting(List<String> counted, Topology topology) {
        List<String> sites =
                counted.stream().map(trio -> topology.trio(trio).site()).toList();
        return changed(copy -> {
            copy.trios = counted;
            copy.leftOutSites =
                    leftOutSites.stream().filter(site -> !sites.contains(site)).toList();
        });
    }

    public Query leavingOut(List<String> sites) {
        return changed(copy -> copy.leftOutSites = sites);
    }

    /** The name of this query's feed for a region, such as {@code anomalies.europe}. */
    public String feedName(String region) {
        return name + FEED_SEPARATOR + region;
    }

    /** The name of the query that has a regional feed of this name. Any other name is its own. */
    public static String parentName(String name) {
        int separator = name.indexOf(FEED_SEPARATOR);
        return separator < 0 ? name : name.substring(0, separator);
    }

    public boolean isRegionalFeed() {
        return name.indexOf(FEED_SEPARATOR) >= 0;
    }

    public int finalStage() {
        return plan.stages().size() - 1;
    }

    public Partition finalPartition() {
        return new Partition(id, finalStage(), "", 0, 1);
    }

    /** Whether the final stage reads this partition of the query. */
    public boolean feedsFinalStage(Partition partition) {
        return partition.query() == id
                && plan.stages().getLast().inputs().stream().anyMatch(edge -> edge.from() == partition.stage());
    }

    public boolean isOpen() {
        return endWindow == OPEN;
    }

    private Query changed(Consumer<Copy> change) {
        var copy = new Copy();
        change.accept(copy);
        return copy.toQuery();
    }

    /** The parts that change in a version's life. */
    private final class Copy {
        long endWindow = endWindow();

        @Nullable
        String stoppedBecause = stoppedBecause();

        long holdWindow = holdWindow();
        List<String> trios = trios();
        List<String> leftOutSites = leftOutSites();
        Priority priority = priority();
        SortedMap<String, Long> inheritedTables = inheritedTables();

        @Nullable
        String pausedBecause = pausedBecause();

        @Nullable
        TableOrigin tableOrigin = tableOrigin();

        @Nullable
        TableOrigin savedTables = savedTables();

        Query toQuery() {
            return new Query(
                    id,
                    name,
                    sql,
                    plan,
                    firstWindow,
                    endWindow,
                    stoppedBecause,
                    holdWindow,
                    inputFromWindow,
                    trios,
                    leftOutSites,
                    priority,
                    inheritedTables,
                    pausedBecause,
                    tableOrigin,
                    savedTables);
        }
    }
}
