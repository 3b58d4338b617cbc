package dev.braid.control.table;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each LATEST of a new version its table: the one with that definition, if some query keeps it, and otherwise an empty one. A long
 * window has only its own query's past, so it gets the panes of the version before, or new ones from the version's first input on. See
 * journal/one-table.md.
 */
public final class TableChoice {
    /** A version rather begins this much later than computes a table from its beginning. */
    private static final long SHORT_WAIT_WINDOWS = 120;

    /** How a version can begin, or why it can't. */
    public sealed interface Outcome {}

    /**
     * @param plan in which each stage that reads a table with no shares has unbounded history
     * @param replayFromWindow the oldest input that it will read from the logs
     */
    public record Start(QueryPlan plan, long inputFromWindow, long replayFromWindow, List<TableUse> tables)
            implements Outcome {
        /** Adds a version that has this plan and input. */
        public void add(Draft draft, Query version) {
            Query added = version.withTables(tables);
            draft.queries.add(added);
            draft.keepInput(plan, replayFromWindow);
            for (Rewinds.Need need : Rewinds.underWay(added, draft.topology, draft.inputs))
                draft.holdInput(need.trio(), need.fromWindow());
        }
    }

    /** Beginning there would lose rows. */
    public record Obstacle(String reason) implements Outcome {}

    private final ClusterView view;
    private final ClusterState state;
    private final Draft draft;
    private final @Nullable Query follows;

    /** {@code follows} is the version that the new one replaces, mends, renews or is a feed of. */
    public TableChoice(ClusterView view, ClusterState state, Draft draft, @Nullable Query follows) {
        this.view = view;
        this.state = state;
        this.draft = draft;
        this.follows = follows;
    }

    /** For a version of a new cluster, which has no earlier table. Shares begin where its earliest query does, so that all can read them. */
    public static Query withEmptyTables(Draft draft, Query version, long sharesFromWindow) {
        return version.withTables(StageTable.all(version.plan()).stream()
                .map(latest -> TableUse.of(
                        latest,
                        Objects.requireNonNullElseGet(
                                keyedTable(draft, latest, version.plan()),
                                () -> emptyTable(
                                        latest,
                                        version.plan(),
                                        hasShares(latest, version.plan()) ? sharesFromWindow : version.firstWindow(),
                                        version.inputFromWindow()))))
                .toList());
    }

    /** For a version with this plan and these trios, whose results begin at {@code firstWindow}. Its input may have to begin sooner than wished. */
    public Outcome to(QueryPlan planned, List<String> trios, long firstWindow, long inputFromWindow) {
        Outcome outcome = choose(planned, trios, firstWindow, inputFromWindow);
        long now = Windows.of(view.millis());
        if (!(outcome instanceof Start start)
                || start.replayFromWindow() < state.catalog().historyWholeFrom(now, planned)) return outcome;
        // The logs can't be told to keep what they have let go.
        long inLogs = Math.min(state.catalog().inputKeptFrom(planned), state.oldestInput(now));
        return new Start(
                start.plan(), start.inputFromWindow(), Math.max(start.replayFromWindow(), inLogs), start.tables());
    }

    private Outcome choose(QueryPlan planned, List<String> trios, long firstWindow, long inputFromWindow) {
        List<TableUse> uses = tablesFor(planned, firstWindow, inputFromWindow);
        if (wouldEmptyATable(planned, uses))
            return new Obstacle(
                    "a LATEST table of " + Objects.requireNonNull(follows).name()
                            + " would start empty, since the new text gives it more columns, or changes which rows reach it, as a filter inside it does;"
                            + " keep the table as it was, or drop the query first and send its rows again");

        if (wouldLosePanes(planned, uses, firstWindow))
            return new Obstacle(
                    "a long window of " + Objects.requireNonNull(follows).name()
                            + " would lose what it has summed before window " + inputFromWindow
                            + ", since the new text changes its rows, keys, aggregates, lengths or lateness, and that input is not kept; keep the window as it was, or give the new text a name of its own");
        QueryPlan plan = withBaselines(planned, uses);
        if (!plan.hasUnboundedHistory())
            return new Start(
                    plan, inputFromWindow, Math.max(inputFromWindow, firstWindow - Horizons.lookBack(plan)), uses);
        if (plan.options().regionalFeeds() != QueryOptions.RegionalFeeds.OFF && !planned.hasUnboundedHistory())
            return new Obstacle(
                    "the query can't have regional feeds, since only checkpoints have the older rows of its LATEST table;"
                            + " leave the option out, or drop the queries that read that table and send its rows again");
        return new BaselineChoice(view, state, follows, plan, trios).start(uses, firstWindow, inputFromWindow);
    }

    /** For a version that fills a gap which no baseline reaches. Its windows are all partial. */
    public Start withStandIns(QueryPlan planned, long firstWindow, long inputFromWindow) {
        List<StageTable> latests = StageTable.all(planned);
        var uses = new ArrayList<>(tablesFor(planned, firstWindow, inputFromWindow));
        for (int i = 0; i < uses.size(); i++) {
            Table table = uses.get(i).table();
            if (!table.hasShares()) uses.set(i, TableUse.of(latests.get(i), table.standIn(inputFromWindow)));
        }
        return new Start(withBaselines(planned, uses), inputFromWindow, inputFromWindow, List.copyOf(uses));
    }

    /** The first window from {@code wish} on at which a version can begin. It is later if it looks back on a table further than any baseline lies. */
    public long earliestStart(QueryPlan planned, List<String> trios, long wish) {
        List<TableUse> uses = tablesFor(planned, wish, wish);
        QueryPlan plan = withBaselines(planned, uses);
        if (!plan.hasUnboundedHistory()) return wish;

        long wait = new BaselineChoice(view, state, follows, plan, trios).shortfall(uses, wish);
        return wait <= SHORT_WAIT_WINDOWS || to(planned, trios, wish, wish) instanceof Obstacle ? wish + wait : wish;
    }

    /** Whether the version that it follows reads a table for which {@link #oldestLike} has an older one. */
    public boolean findsOlderTable() {
        long now = Windows.of(view.millis());
        return follows != null
                && !follows.isRegionalFeed()
                && followed().stream()
                        .anyMatch(use -> !oldestLike(use.table(), now).equals(use.table()));
    }

    /** Of a text's plans, the first that keeps the most of the tables that it follows, and then begins the fewest. */
    public QueryPlan planOf(Planner.DeclaredQuery declared) {
        return Collections.min(
                declared.plans(),
                Comparator.comparingInt((QueryPlan plan) -> ending(plan).size()).thenComparingLong(this::newTables));
    }

    private long newTables(QueryPlan plan) {
        long now = Windows.of(view.millis());
        return StageTable.all(plan).stream()
                .filter(latest -> keptByOthers(now).noneMatch(kept -> latest.canRead(kept.id())))
                .count();
    }

    private List<TableUse> tablesFor(QueryPlan plan, long firstWindow, long inputFromWindow) {
        var uses = new ArrayList<TableUse>();
        for (StageTable latest : StageTable.all(plan)) {
            Table table = Optional.ofNullable(keyedTable(draft, latest, plan))
                    .or(() -> Stream.concat(
                                    followed().stream().map(use -> oldestLike(use.table(), firstWindow)),
                                    keptByOthers(firstWindow))
                            .filter(kept -> latest.canRead(kept.id()) && kept.firstWindow() <= firstWindow)
                            .findFirst())
                    .orElseGet(() -> emptyTable(latest, plan, firstWindow, inputFromWindow));
            uses.add(TableUse.of(latest, table));
        }
        return List.copyOf(uses);
    }

    private static @Nullable Table keyedTable(Draft draft, StageTable latest, QueryPlan plan) {
        List<TableBranch> branches = TableBranch.at(plan, latest.stage(), latest.operator());
        String name = branches.isEmpty()
                ? null
                : plan.stages().get(branches.getFirst().siteStage()).keyedTable();
        return name == null
                ? null
                : Objects.requireNonNull(draft.findTable(name)).table();
    }

    private static boolean hasShares(StageTable latest, QueryPlan plan) {
        return !TableBranch.at(plan, latest.stage(), latest.operator()).isEmpty();
    }

    private static Table emptyTable(StageTable latest, QueryPlan plan, long firstWindow, long inputFromWindow) {
        long first = latest.isOfPanes() ? inputFromWindow : firstWindow;
        return hasShares(latest, plan)
                ? Table.ofShares(latest.id(), first)
                : new Table(latest.id(), first, inputFromWindow, null);
    }

    /** A version that has lost a table can't tell which, so its mend starts them all afresh, but for those that others show to be whole. */
    private List<TableUse> followed() {
        return follows == null || hasLostATable() ? List.of() : follows.tables();
    }

    private boolean hasLostATable() {
        return follows != null && StopReasons.isStateLost(follows.stoppedBecause());
    }

    /**
     * One definition has several tables only if a query was started from before the first began, or an earlier release made them. The oldest
     * has all the others' rows, so their readers move to it, once a query that is on time shows that the trios have it.
     */
    private Table oldestLike(Table table, long window) {
        if (!table.hasShares() || table.isOfPanes() || (follows != null && follows.isRegionalFeed())) return table;
        return draft.queries.stream()
                .filter(version -> version.isOpen() && version.leftOutSites().isEmpty())
                .flatMap(version -> version.tables().stream()
                        .map(TableUse::table)
                        .filter(other -> other.id().equals(table.id())
                                && other.hasShares()
                                && other.firstWindow() < table.firstWindow())
                        .filter(_ -> keepsTablesAt(version, window) && isOnTime(version)))
                .min(Comparator.comparingLong(Table::firstWindow))
                .orElse(table);
    }

    private boolean isOnTime(Query version) {
        return state.topology().sites().stream()
                        .filter(Site::consoles)
                        .flatMapToLong(site -> Lag.resultsBehind(view, site, version).stream())
                        .anyMatch(behind -> behind <= Lag.ON_TIME_WINDOWS)
                && version.plan().windowAt(view.millis()) > version.firstWindow() + Lag.ON_TIME_WINDOWS;
    }

    /** Oldest first. */
    private Stream<Table> keptByOthers(long window) {
        return draft.queries.stream()
                .filter(version -> !version.tables().isEmpty() && keepsTablesAt(version, window))
                .filter(version -> !hasLostATable()
                        || (version.isOpen() && version.leftOutSites().isEmpty()))
                .flatMap(version -> version.tables().stream())
                .map(TableUse::table)
                .filter(table -> !table.isOfPanes())
                .sorted(Comparator.comparingLong(Table::firstWindow));
    }

    /** A drop ends its tables at once, though their files stay for its last windows. */
    private boolean keepsTablesAt(Query version, long window) {
        if (version.isRegionalFeed() || isBeingDropped(version.name())) return false;
        if (!state.catalog().keepsTables(version)) return false;
        if (version.stoppedBecause() == null) return version.endWindow() > window;
        return !StopReasons.isStateLost(version.stoppedBecause());
    }

    private boolean isBeingDropped(String name) {
        return state.findHandover(name) instanceof Handover handover && handover.purpose() instanceof Handover.Drop;
    }

    /** Whether a table ends, and one that users would take for the same begins.  */
    private boolean wouldEmptyATable(QueryPlan plan, List<TableUse> uses) {
        if (follows == null) return false;
        List<StageTable.Outline> ended = ending(plan).stream()
                .filter(use -> !use.table().isOfPanes())
                .map(use -> StageTable.outline(follows.plan(), use.stage(), use.operator()))
                .toList();
        return !ended.isEmpty()
                && uses.stream()
                        .filter(use -> !use.table().isKeyed() && !use.table().isOfPanes() && isNew(use.table()))
                        .map(use -> StageTable.outline(plan, use.stage(), use.operator()))
                        .anyMatch(outline -> ended.stream().anyMatch(outline::resembles));
    }

    /** Whether panes end, and new ones lack some of the time that both look back on. */
    private boolean wouldLosePanes(QueryPlan plan, List<TableUse> uses, long firstWindow) {
        if (follows == null) return false;
        long hadFrom = ending(plan).stream()
                .filter(use -> use.table().isOfPanes())
                .mapToLong(use -> Math.max(
                        use.table().firstWindow(), use.rollup(follows.plan()).keptFrom(firstWindow)))
                .min()
                .orElse(Query.OPEN);
        return uses.stream()
                .filter(use -> use.table().isOfPanes() && isNew(use.table()))
                .anyMatch(use -> use.table().firstWindow()
                        > Math.max(hadFrom, use.rollup(plan).keptFrom(firstWindow)));
    }

    private boolean isNew(Table table) {
        return draft.queries.stream()
                .flatMap(version -> version.tables().stream())
                .noneMatch(use -> use.table().equals(table));
    }

    private List<TableUse> ending(QueryPlan plan) {
        List<StageTable> latests = followed().isEmpty() ? List.of() : StageTable.all(plan);
        return followed().stream()
                .filter(use -> !use.table().isKeyed())
                .filter(use -> latests.stream()
                        .noneMatch(latest -> latest.canRead(use.table().id())))
                .toList();
    }

    /** The planner gives a stage bounded history if trios could keep its tables, but an earlier release may have kept them otherwise. */
    private static QueryPlan withBaselines(QueryPlan plan, List<TableUse> uses) {
        var stages = new ArrayList<>(plan.stages());
        for (TableUse use : uses)
            if (!use.table().hasShares())
                stages.set(use.stage(), stages.get(use.stage()).withUnboundedHistory());
        return new QueryPlan(plan.encodingVersion(), plan.output(), List.copyOf(stages), plan.options());
    }
}
