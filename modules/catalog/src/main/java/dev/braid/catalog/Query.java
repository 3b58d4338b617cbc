package dev.braid.catalog;

import dev.braid.cluster.Topology;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a query. Its plan never changes, and a {@link Partition} names the sites that it counts, so a frame depends on that and the window alone. It
 * answers for its name from {@code firstWindow} up to {@code endWindow}, which is {@link #OPEN} until it has ended.
 *
 * @param holdWindow the version is about to end: until {@code endWindow} is fixed, consoles get no window from this one on
 * @param inputFromWindow earlier input counts as empty. It lies before {@code firstWindow} if the version goes on with an earlier one's past.
 * @param trios those whose rows count in its newest epoch, sorted
 * @param leftOutSites the suspended or silent sites whose rows would otherwise count, sorted
 * @param pausedBecause why nodes have paused it, while that keeps its windows from coming
 * @param tables one for each LATEST and long window in its plan
 * @param hasThirdSite it reads two sites, and a third could run its replicas when it was made
 * @param lastSite the only one that a later version counts, if so. It may finish this one alone.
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
        @Nullable String pausedBecause,
        List<TableUse> tables,
        Lineage lineage,
        boolean hasThirdSite,
        @Nullable String lastSite,
        Timeline timeline) {
    /** Stands for a window that has not been set. */
    public static final long OPEN = Long.MAX_VALUE;
    /** Stands for the id of a version that is still to be made. */
    public static final long NEXT_ID = Long.MAX_VALUE;
    /** Stands between a query's name and a region's in the name of a regional feed. No name in SQL can have it. */
    private static final char FEED_SEPARATOR = '.';

    public Query {
        // Release 0.6 stored none.
        timeline = Objects.requireNonNullElse(timeline, Timeline.NONE);
    }

    /** A version of normal priority that has not been given its tables. */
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
                null,
                List.of(),
                new Lineage(id, firstWindow),
                false,
                null,
                Timeline.NONE);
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

    /** In no catalog: it stands for work on a table that is no version's own. */
    public static Query standingFor(String name, QueryPlan plan) {
        return new Query(0, name, "", plan, 0, OPEN, null, OPEN, 0, List.of(), List.of());
    }

    public Query holdingAt(long window) {
        return changed(copy -> copy.holdWindow = window);
    }

    /** This version with its end fixed, and nothing held any more. */
    public Query endingAt(long window, @Nullable String stoppedBecause) {
        return changed(copy -> {
            copy.endWindow = window;
            copy.stoppedBecause = stoppedBecause;
            copy.holdWindow = OPEN;
        });
    }

    public Query pausedBecause(@Nullable String reason) {
        return changed(copy -> copy.pausedBecause = reason);
    }

    public Query withTables(List<TableUse> uses) {
        return changed(copy -> copy.tables = uses);
    }

    public Query with(QueryPlan given) {
        return changed(copy -> copy.plan = given);
    }

    public Query with(Priority given) {
        return changed(copy -> copy.priority = given);
    }

    /** For a version that may have run already. */
    public Query reprioritized(Priority given) {
        boolean hasSameLimits = (given == Priority.PROTECTED) == (priority == Priority.PROTECTED);
        return with(given).with(hasSameLimits ? lineage : lineage.withChangedLimits());
    }

    /** What a site stage reads of its trio's log. */
    public String logStreamOf(int stage) {
        String stream = Objects.requireNonNull(plan.stages().get(stage).stream());
        return tables.stream()
                .map(TableUse::table)
                .filter(table -> table.id().equals(stream))
                .map(Table::shareName)
                .findFirst()
                .orElse(stream);
    }

    public Query with(Lineage given) {
        return changed(copy -> copy.lineage = given);
    }

    /** See {@link Lineage#doubtedBefore}. */
    public Query doubtedBefore(long window) {
        return with(lineage.withDoubtedBefore(window));
    }

    /** A version that gives the very same rows for these windows. */
    public Query copy(long newId, long first, long end) {
        return spanning(first, end).endingAt(end, null).changed(copy -> {
            copy.id = newId;
            copy.pausedBecause = null;
            copy.tables = tables.stream()
                    .map(use -> use.with(use.baseline(), null, use.reserves()))
                    .toList();
        });
    }

    /** Whether it only gives windows that were in doubt when its original failed. */
    public boolean isRerun() {
        return stoppedBecause == null && endWindow <= lineage.doubtedBefore();
    }

    /** For a version that has ended: the first window that no console can have had from it. */
    public long reach() {
        return Math.max(endWindow, lineage.doubtedBefore());
    }

    /**
     * This version with the priority and the history of the one before it.
     *
     * @param readableFrom consoles can still read the results from this window on
     */
    public Query succeeding(Query earlier, long readableFrom) {
        long retention = earlier.plan.options().retentionWindows();
        long keptFrom = retention == 0 ? Math.min(readableFrom, firstWindow) : firstWindow - retention;
        Lineage past = earlier.lineage.keptFrom(keptFrom);
        return with(earlier.priority)
                .with(
                        Objects.equals(tenantColumn(), earlier.tenantColumn())
                                ? past
                                : past.withTenantsFrom(firstWindow));
    }

    public TableUse tableAt(int stage, int operator) {
        return tables.stream()
                .filter(use -> use.isAt(stage, operator))
                .findFirst()
                .orElseThrow();
    }

    /** The first window whose whole look-back this version has. Earlier ones are partial. It may decode the plan. */
    public long wholeFromWindow() {
        return hasStandInTable()
                        || !sitesLackingInTables().isEmpty()
                        || !triosLackingAt(firstWindow).isEmpty()
                ? OPEN
                : inputFromWindow
                        + LookBack.of(
                                plan,
                                (stage, operator) -> inputFromWindow
                                        - tableAt(stage, operator).table().inputFromWindow());
    }

    /** What a site stage adds to its first frames. */
    public List<MissedArrivals> missedArrivalsOf(int stage) {
        var missed = new LinkedHashSet<MissedArrivals>();
        for (TableUse use : tables)
            if (use.baseline() instanceof Baseline baseline
                    && baseline.missed() instanceof MissedArrivals arrivals
                    && StageTable.sources(plan, use.stage(), use.operator())
                            .contains(plan.stages().get(stage))) missed.add(arrivals);
        return List.copyOf(missed);
    }

    public boolean hasStandInTable() {
        return tables.stream().anyMatch(use -> use.table().isStandIn());
    }

    /** The column that says whose each row is. Without one, tenants see nothing of it. */
    public @Nullable String tenantColumn() {
        return plan.options().tenantColumn();
    }

    public boolean hasUnboundedHistory() {
        return plan.hasUnboundedHistory();
    }

    /** The sites that it counts, though its tables lack some of their earlier rows. */
    public List<String> sitesLackingInTables() {
        return tables.stream()
                .map(TableUse::baseline)
                .filter(Objects::nonNull)
                .flatMap(baseline -> baseline.lackingSites().stream())
                .filter(site -> !leftOutSites.contains(site))
                .distinct()
                .sorted()
                .toList();
    }

    /** The same with those that have lost their shares. */
    public List<String> sitesLackingInTables(Topology topology) {
        return Stream.concat(
                        sitesLackingInTables().stream(),
                        triosLackingAt(firstWindow).stream()
                                .map(trio -> topology.trio(trio).site()))
                .distinct()
                .sorted()
                .toList();
    }

    /** The trios that it counts, though they have lost rows that its tables would have in a window. */
    public List<String> triosLackingAt(long window) {
        return tables.stream()
                .flatMap(use -> use.triosLacking(plan, window))
                .filter(trios::contains)
                .distinct()
                .toList();
    }

    /** For a version that is still to be added. */
    public Query withThirdSite(boolean has) {
        return changed(copy -> copy.hasThirdSite = has);
    }

    public Query leftTo(String site) {
        return changed(copy -> copy.lastSite = site);
    }

    public Query leavingOut(List<String> sites) {
        return changed(copy -> copy.leftOutSites = sites);
    }

    /** With the sites that the timeline ends with. */
    public Query with(Timeline changed) {
        if (changed.equals(timeline)) return this;
        return widest().changed(copy -> {
            copy.timeline = changed;
            copy.leaveOut(changed.absencesAt(OPEN - 1).toList());
        });
    }

    /** What is left if its timeline is taken away. It is stored so, and no change of sites alters that. */
    public Query withoutTimeline() {
        if (timeline.equals(Timeline.NONE)) return this;
        return widest().changed(copy -> {
            copy.timeline = Timeline.NONE;
            copy.leftOutSites = timeline.firstLeftOut();
        });
    }

    /** With every trio that its timeline may come to count. */
    public Query widest() {
        if (timeline.absences().isEmpty()) return this;
        var all = new ArrayList<>(trios);
        for (Timeline.Absence absence : timeline.absences())
            for (String trio : absence.trios()) {
                int place = Collections.binarySearch(all, trio);
                if (place < 0) all.add(-place - 1, trio);
            }
        return changed(copy -> copy.trios = List.copyOf(all));
    }

    /** Each stretch of windows with the same sites, as if it were a version of its own. Those that have been folded away are left out. */
    public List<Query> epochs() {
        if (timeline.equals(Timeline.NONE)) return List.of(this);
        Query widest = widest();
        List<Timeline.Change> changes = timeline.changes();
        var epochs = new ArrayList<Query>();
        for (int i = 0; i < changes.size(); i++) {
            long first = Math.max(firstWindow, changes.get(i).window());
            long next = i + 1 < changes.size() ? changes.get(i + 1).window() : OPEN;
            if (next <= first) continue;
            epochs.add(widest.changed(
                            copy -> copy.leaveOut(timeline.absencesAt(first).toList()))
                    .spanning(first, Math.min(next, endWindow)));
            if (next >= endWindow) break;
        }
        return epochs;
    }

    /** With the trios that some epoch counts, which its replicas must be placed for. */
    public Query overAllEpochs() {
        if (timeline.changes().size() < 2) return this;
        List<String> counted = withSitesOf(epochs()).trios;
        return changed(copy -> copy.trios = counted);
    }

    /** The epoch that has a window, or else the nearest. */
    public Query epochAt(long window) {
        List<Query> epochs = epochs();
        return epochs.stream()
                .filter(epoch -> window < epoch.endWindow)
                .findFirst()
                .orElse(epochs.getLast());
    }

    /** For an epoch, or for several whose differences don't reach some stage. */
    public Query spanning(long first, long end) {
        return changed(copy -> {
            copy.firstWindow = first;
            copy.endWindow = end;
        });
    }

    /** For a shared job: with the sites that any of these members counts, if there are some. */
    public Query withSitesOf(List<Query> members) {
        if (members.isEmpty()) return this;
        return changed(copy -> {
            copy.trios = members.stream()
                    .map(Query::trios)
                    .distinct()
                    .flatMap(List::stream)
                    .distinct()
                    .sorted()
                    .toList();
            copy.leftOutSites = members.getFirst().leftOutSites.stream()
                    .filter(site -> members.stream().allMatch(member -> member.leftOutSites.contains(site)))
                    .toList();
        });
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
        long id = id();
        QueryPlan plan = plan();
        long firstWindow = firstWindow();
        long endWindow = endWindow();

        @Nullable
        String stoppedBecause = stoppedBecause();

        long holdWindow = holdWindow();
        List<String> trios = trios();
        List<String> leftOutSites = leftOutSites();
        Priority priority = priority();

        @Nullable
        String pausedBecause = pausedBecause();

        List<TableUse> tables = tables();
        Lineage lineage = lineage();
        boolean hasThirdSite = hasThirdSite();

        @Nullable
        String lastSite = lastSite();

        Timeline timeline = timeline();

        void leaveOut(List<Timeline.Absence> absences) {
            leftOutSites =
                    absences.stream().map(Timeline.Absence::site).sorted().toList();
            if (absences.isEmpty()) return;
            var counted = new ArrayList<>(trios);
            for (Timeline.Absence absence : absences)
                for (String trio : absence.trios()) {
                    int place = Collections.binarySearch(counted, trio);
                    if (place >= 0) counted.remove(place);
                }
            trios = List.copyOf(counted);
        }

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
                    pausedBecause,
                    tables,
                    lineage,
                    hasThirdSite,
                    lastSite,
                    timeline);
        }
    }
}
