package dev.braid.control.lifecycle;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.TableOrigin;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the next version of a query gets the rows of the tables that no trio keeps. It rebuilds them while all their input is
 * kept, and otherwise goes on from the last version's checkpoints. If that version left sites out, it rather begins where that one began, so as to count what they saved meanwhile.
 */
public final class TableSuccession {
    /** How a version can begin, or why it can't. */
    public sealed interface Outcome {}

    /**
     * @param plan in which a stage has unbounded history if it takes over a checkpointed table
     * @param inputFromWindow the latest from which it may read its input
     */
    public record Start(
            QueryPlan plan, long inputFromWindow, @Nullable TableOrigin origin) implements Outcome {}

    /** Beginning there would lose rows. */
    public record Obstacle(String reason) implements Outcome {}

    /** A table of the new plan, and the one that has its rows. */
    private record Pair(StageTable table, StageTable former) {}

    private static final Comparator<Pair> READERS_FIRST =
            Comparator.comparingInt(pair -> -pair.table().depth());

    private final ClusterView view;
    private final ClusterState state;
    private final Query earlier;
    private final List<StageTable> formers;
    private final CheckpointHolders holders;

    public TableSuccession(ClusterView view, ClusterState state, Query earlier) {
        this.view = view;
        this.state = state;
        this.earlier = earlier;
        holders = new CheckpointHolders(view, state);
        formers = StopReasons.isStateLost(earlier.stoppedBecause()) ? List.of() : StageTable.all(earlier.plan());
    }

    private long keptFrom(QueryPlan plan, List<String> trios) {
        long kept = Math.min(state.catalog().inputKeptFrom(plan), state.oldestInput(Windows.of(view.millis())));
        return Math.max(kept, Lag.keptFrom(view, state.catalog(), plan, trios));
    }

    /** For a version with this plan and these trios, whose results begin at {@code firstWindow}. */
    public Outcome to(QueryPlan plan, List<String> trios, long firstWindow) {
        return to(plan, trios, firstWindow, false);
    }

    /**
     * The same for a change that had better wait for twins to checkpoint at one window, which they do every minute, than go
     * back to any older checkpoint that two nodes have.
     */
    Outcome toUnhurried(QueryPlan plan, List<String> trios, long firstWindow) {
        return to(plan, trios, firstWindow, true);
    }

    private Outcome to(QueryPlan plan, List<String> trios, long firstWindow, boolean canWait) {
        if (wouldEmptyATable(plan))
            return new Obstacle("a LATEST table of " + earlier.name()
                    + " would start empty, since the new text gives it more columns, or changes which rows reach it, as a filter inside it or on its site or region does;"
                    + " keep the table as it was, or drop the query first and send its rows again");
        List<StageTable> carried = carried(plan);
        if (carried.isEmpty()) return new Start(plan, Query.OPEN, null);
        long first = firstWindowOf(carried);
        // The input is on three disks of each trio, and a checkpoint may be on one.
        long keptFrom = keptFrom(plan, trios);
        // A site that the tables lack has lost some of its input, though it may be too silent to say so.
        boolean lacksInput = earlier.tableOrigin() instanceof TableOrigin origin
                && !origin.lackingSites().isEmpty();
        if (first >= keptFrom && !lacksInput) return new Start(plan, first, null);
        QueryPlan keeping = checkpointing(plan, carried);
        List<Pair> pairs = pairs(carried(keeping));
        if (pairs.isEmpty())
            return new Obstacle("a LATEST table of " + earlier.name()
                    + " would lose the rows whose input has expired, since the new text filters it or places it differently;"
                    + " keep the table as it was, or drop the query first and send its rows again");
        if (plan.options().regionalFeeds() != QueryOptions.RegionalFeeds.OFF && !isCheckpointed(plan))
            return new Obstacle(earlier.name()
                    + " can't have regional feeds, since only checkpoints have the older rows of its LATEST table;"
                    + " leave the option out, or drop the query first and send its rows again");
        Set<String> regions = regionsOf(trios);
        Start again = start(keeping, keptFrom, beginningAgain(pairs, regions));
        Start onward = earlier.stoppedBecause() == null
                ? start(keeping, keptFrom, goingOn(pairs, chooser(regions), firstWindow))
                : null;
        if (!canWait && onward != null && lacksASecondCopy(onward))
            onward = Objects.requireNonNullElse(
                    start(keeping, keptFrom, goingOn(pairs, chooser(regions).preferringCopies(), firstWindow)), onward);
        boolean beginsAgain = again != null
                && (onward == null
                        || !earlier.leftOutSites().isEmpty()
                        || (lacksASecondCopy(onward) && !lacksASecondCopy(again)));
        Start start = beginsAgain ? again : onward;
        if (start == null)
            return new Obstacle(
                    "no checkpoint of the LATEST tables of " + earlier.name() + " from before window " + firstWindow
                            + " can be reached with the input since, so they would lose rows; wait for their replicas, or drop the query first");
        if (lacksASecondCopy(start))
            return new Obstacle("a checkpoint of the LATEST tables of " + earlier.name()
                    + " is on one disk so far, and losing that would lose rows; try again shortly");
        return start;
    }

    /** The input that a version with the same plan would need, in order to begin at a window. */
    public long inputNeededFor(long firstWindow) {
        if (carried(earlier.plan()).isEmpty()) return firstWindow;
        TableOrigin origin = earlier.stoppedBecause() == null ? checkpointsFor(firstWindow) : earlier.savedTables();
        return origin == null ? earlier.inputFromWindow() : origin.inputFromWindow();
    }

    /** The earlier version's own checkpoints from which one with the same plan could begin at a window, if they can be had. */
    public @Nullable TableOrigin checkpointsFor(long firstWindow) {
        List<Pair> pairs = pairs(carried(earlier.plan()));
        return pairs.isEmpty() ? null : goingOn(pairs, chooser(regionsOf(earlier.trios())), firstWindow);
    }

    /** Whether the earlier version's tables depend on none of its own checkpoints, since it could run again from its start. */
    public boolean canRunAgain() {
        return earlier.inputFromWindow() >= state.catalog().inputKeptFrom(earlier.plan())
                && (!(earlier.tableOrigin() instanceof TableOrigin origin)
                        || origin.checkpoints().stream().allMatch(holders::canBeFetched));
    }

    /** Whether a replica could compute, from its own checkpoints, whatever the results from a window on read of its partition. */
    public boolean couldGoOnWith(Replica replica, long firstWindow) {
        Partition zone = replica.partition();
        int depth = formers.stream()
                .filter(table -> table.stage() == zone.stage())
                .mapToInt(StageTable::depth)
                .min()
                .orElse(Integer.MAX_VALUE);
        List<Pair> pairs = carried(earlier.plan()).stream()
                .filter(table -> table.stage() == zone.stage() || table.depth() > depth)
                .map(table -> new Pair(table, table))
                .sorted(READERS_FIRST)
                .toList();
        Set<String> regions = zone.zone().isEmpty() ? regionsOf(earlier.trios()) : Set.of(zone.zone());
        var chooser = new CheckpointChooser(view, state, earlier, regions, replica);
        return start(earlier.plan(), keptFrom(earlier.plan(), earlier.trios()), goingOn(pairs, chooser, firstWindow))
                != null;
    }

    private CheckpointChooser chooser(Set<String> regions) {
        return new CheckpointChooser(view, state, earlier, regions);
    }

    /** Of a text's two plans, the one that keeps more of the earlier version's tables. */
    public QueryPlan planOf(Planner.DeclaredQuery declared) {
        return ending(declared.formerPlan()).size() < ending(declared.plan()).size()
                ? declared.formerPlan()
                : declared.plan();
    }

    /** Whether a table ends, and one that users would take for the same begins. A feed has no choice but to follow its query. */
    private boolean wouldEmptyATable(QueryPlan plan) {
        List<StageTable.Outline> outlines = ending(plan).stream()
                .map(former -> former.outline(earlier.plan()))
                .toList();
        return !outlines.isEmpty()
                && !earlier.isRegionalFeed()
                && notAmong(StageTable.all(plan), formers).stream()
                        .anyMatch(table -> outlines.stream().anyMatch(table.outline(plan)::resembles));
    }

    private List<StageTable> ending(QueryPlan plan) {
        return formers.isEmpty() ? formers : notAmong(formers, StageTable.all(plan));
    }

    private static List<StageTable> notAmong(List<StageTable> tables, List<StageTable> others) {
        return tables.stream()
                .filter(table -> others.stream().noneMatch(other -> other.id().equals(table.id())))
                .toList();
    }

    /** The plan's tables that the earlier version has too, unless the trios keep them for both. */
    private List<StageTable> carried(QueryPlan plan) {
        if (formers.isEmpty()) return List.of();
        return StageTable.all(plan).stream()
                .filter(table -> formers.stream()
                        .anyMatch(former -> former.id().equals(table.id())
                                && (former.isCheckpointed(earlier.plan()) || table.isCheckpointed(plan))))
                .toList();
    }

    private static boolean isCheckpointed(QueryPlan plan) {
        return plan.stages().stream().anyMatch(stage -> stage.historyWindows() == Stage.UNBOUNDED);
    }

    private static QueryPlan checkpointing(QueryPlan plan, List<StageTable> tables) {
        var stages = new ArrayList<>(plan.stages());
        for (StageTable table : tables)
            stages.set(table.stage(), stages.get(table.stage()).withUnboundedHistory());
        return new QueryPlan(plan.encodingVersion(), plan.output(), List.copyOf(stages), plan.options());
    }

    /** Those that read other tables come first. Empty unless checkpoints can fill every one. */
    private List<Pair> pairs(List<StageTable> tables) {
        List<Pair> pairs = tables.stream()
                .flatMap(table -> formers.stream()
                        .filter(former -> former.isCheckpointed(earlier.plan()) && former.canFill(table))
                        .limit(1)
                        .map(former -> new Pair(table, former)))
                .sorted(READERS_FIRST)
                .toList();
        return pairs.size() == tables.size() ? pairs : List.of();
    }

    /** A table that stays with the trios may be older, and must not take these into its past. */
    private long firstWindowOf(List<StageTable> carried) {
        long first = firstWindowOfCheckpoints();
        for (LatestTable table : LatestTable.of(earlier.plan()))
            for (StageTable former : formers)
                if (former.stage() == table.stage()
                        && former.operator() == table.operator()
                        && carried.stream().anyMatch(later -> later.id().equals(former.id())))
                    first = Math.min(first, earlier.firstWindowOf(table));
        return first;
    }

    private long firstWindowOfCheckpoints() {
        return earlier.tableOrigin() instanceof TableOrigin origin ? origin.firstWindow() : earlier.inputFromWindow();
    }

    private @Nullable Start start(QueryPlan plan, long keptFrom, @Nullable TableOrigin origin) {
        return origin == null || origin.inputFromWindow() < keptFrom
                ? null
                : new Start(plan, origin.inputFromWindow(), origin);
    }

    /** From the checkpoints that the earlier version began with, or that were set aside when it stopped. */
    private @Nullable TableOrigin beginningAgain(List<Pair> pairs, Set<String> regions) {
        TableOrigin former = earlier.stoppedBecause() != null && earlier.savedTables() != null
                ? earlier.savedTables()
                : earlier.tableOrigin();
        if (former == null) return null;
        var again = new TableOrigin(
                former.version(),
                former.firstWindow(),
                former.inputFromWindow(),
                filling(pairs, former.tables()),
                filling(pairs, former.parked()),
                former.lackingSites());
        for (TableOrigin.Table table : again.sources())
            for (TableOrigin.Checkpoint checkpoint : table.checkpoints())
                if ((!table.regional()
                                || regions.contains(checkpoint.partition().zone()))
                        && !holders.canBeFetched(checkpoint)) return null;
        return again;
    }

    private static List<TableOrigin.Table> filling(List<Pair> pairs, List<TableOrigin.Table> sources) {
        return pairs.stream()
                .flatMap(pair -> sources.stream()
                        .filter(source -> source.is(pair.former()))
                        .map(source -> source.fill(pair.table(), source.checkpoints())))
                .toList();
    }

    /** What the earlier version began with of the regions that it has no checkpoint of. */
    private List<TableOrigin.Table> parkedParts(
            Pair pair, List<TableOrigin.Checkpoint> own, CheckpointChooser chooser) {
        if (!pair.table().regional() || !(earlier.tableOrigin() instanceof TableOrigin former)) return List.of();
        var parts = new ArrayList<TableOrigin.Table>();
        for (TableOrigin.Table source : filling(List.of(pair), former.sources())) {
            List<TableOrigin.Checkpoint> rest = source.checkpoints().stream()
                    .filter(old -> own.stream()
                            .noneMatch(newer -> newer.partition()
                                    .zone()
                                    .equals(old.partition().zone())))
                    .filter(old -> !chooser.reads(old.partition().zone()) || holders.canBeFetched(old))
                    .toList();
            if (!rest.isEmpty()) parts.add(source.fill(pair.table(), rest));
        }
        return parts;
    }

    private boolean lacksASecondCopy(Start start) {
        return holders.lacksASecondCopy(Objects.requireNonNull(start.origin()));
    }

    /** From the earlier version's own checkpoints. Whatever reads a table needs it right for as long as it looks back. */
    private @Nullable TableOrigin goingOn(List<Pair> pairs, CheckpointChooser chooser, long firstWindow) {
        long warmUp = Horizons.warmUp(earlier.plan());
        var tables = new ArrayList<TableOrigin.Table>();
        var parked = new ArrayList<TableOrigin.Table>();
        var lacking = new TreeSet<String>();
        if (earlier.tableOrigin() instanceof TableOrigin former) lacking.addAll(former.lackingSites());
        long readFrom = firstWindow;
        long oldest = firstWindow;
        int depth = Integer.MAX_VALUE;
        for (Pair pair : pairs) {
            StageTable table = pair.table();
            if (table.depth() < depth) readFrom = oldest;
            depth = table.depth();
            List<TableOrigin.Checkpoint> checkpoints = chooser.of(pair.former(), readFrom - warmUp);
            if (checkpoints == null) return null;
            if (table.regional()) lacking.addAll(sitesWithout(pair.former(), checkpoints));
            for (String site : earlier.leftOutSites()) if (feeds(site, pair.former())) lacking.add(site);
            parked.addAll(parkedParts(pair, checkpoints, chooser));
            if (checkpoints.isEmpty()) continue;
            tables.add(new TableOrigin.Table(
                    table.stage(), table.operator(), pair.former().operator(), table.regional(), checkpoints));
            oldest = Math.min(oldest, tables.getLast().startWindow());
        }
        long inputFrom = Math.max(earlier.inputFromWindow(), oldest - warmUp);
        return new TableOrigin(
                earlier.id(), firstWindowOfCheckpoints(), inputFrom, tables, parked, List.copyOf(lacking));
    }

    private boolean feeds(String name, StageTable table) {
        return state.topology().findSite(name) instanceof Site site
                && table.sources(earlier.plan()).stream().anyMatch(source -> Zones.reads(Query.NEXT_ID, source, site));
    }

    private List<String> sitesWithout(StageTable table, List<TableOrigin.Checkpoint> checkpoints) {
        var missed = new HashSet<>(Zones.of(state.topology(), earlier, table.stage()));
        for (TableOrigin.Checkpoint checkpoint : checkpoints)
            missed.remove(checkpoint.partition().zone());
        return state.triosOf(earlier).stream()
                .map(Trio::site)
                .filter(site -> missed.contains(state.topology().site(site).region()))
                .toList();
    }

    private Set<String> regionsOf(List<String> trios) {
        Topology topology = state.topology();
        return trios.stream()
                .map(trio -> topology.site(topology.trio(trio).site()).region())
                .collect(Collectors.toSet());
    }
}
