package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.PlanIdentity;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives each LATEST of a new version its table: the one with that definition, if some query keeps it, and otherwise an empty one. A long
 * window that fills no LATEST has only its own query's past, so it gets the panes of the version before, or new ones from the version's first input on. See
 * journal/one-table.md.
 */
public final class TableChoice {
    /** A version rather begins this much later than computes a table from its beginning. */
    private static final long SHORT_WAIT_WINDOWS = 120;

    /** How a version can begin, or why it can't. */
    public sealed interface Outcome {
        default Start orRefuse() {
            return switch (this) {
                case Start start -> start;
                case Obstacle obstacle -> throw new Refusal(409, obstacle.reason());
            };
        }
    }

    /**
     * @param plan in which each stage that reads a table with no shares has unbounded history
     * @param replayFromWindow the oldest input that it will read from the logs
     */
    public record Start(QueryPlan plan, long inputFromWindow, long replayFromWindow, List<TableUse> tables)
            implements Outcome {
        /** Adds a version that has this plan and input. */
        public void add(Draft draft, Query version) {
            Query added = version.withTables(
                    tables.stream().map(use -> use.withSharesOf(draft.inputs)).toList());
            draft.queries.add(added);
            draft.keepInput(plan, replayFromWindow);
            for (Rewinds.Need need : Rewinds.underWay(added, draft.topology, draft.inputs))
                draft.holdInput(need.trio(), need.fromWindow());
        }
    }

    /** Beginning there would give a table other rows than it should have. */
    public record Obstacle(String reason) implements Outcome {}

    private record Wish(QueryPlan plan, List<String> trios, long firstWindow) {}

    private final ClusterView view;
    private final ClusterState state;
    private final Draft draft;
    private final @Nullable Query follows;
    private final List<TableUse> resolved;
    private final KeptTables kept;
    private final PanesBelowTables panes;

    /** {@code follows} is the version that the new one replaces, mends, renews or is a feed of. */
    public TableChoice(ClusterView view, ClusterState state, Draft draft, @Nullable Query follows) {
        this(view, state, draft, follows, null);
    }

    /** {@code model} has the text. If that is a version, its names still mean the tables that they did, though those may have been dropped. */
    public TableChoice(
            ClusterView view, ClusterState state, Draft draft, @Nullable Query follows, @Nullable Query model) {
        resolved = model == null ? List.of() : model.tables();
        kept = new KeptTables(state, draft, follows);
        panes = new PanesBelowTables(kept);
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
                        keyedName(latest, version.plan())
                                .map(draft::findTable)
                                .map(KeyedTable::table)
                                .orElseGet(() -> emptyTable(
                                        latest,
                                        version.plan(),
                                        hasShares(latest, version.plan()) ? sharesFromWindow : version.firstWindow(),
                                        version.inputFromWindow()))))
                .toList());
    }

    /** For a version with this plan and these trios, whose results begin at {@code firstWindow}. Its input may have to begin sooner than wished. */
    public Outcome to(QueryPlan planned, List<String> trios, long firstWindow, long inputFromWindow) {
        long results = KeptResults.from(view, state, draft, planned);
        boolean goesOn =
                follows != null && follows.stoppedBecause() == null && PlanIdentity.isSame(follows.plan(), planned);
        Outcome outcome = choose(
                new Wish(planned, trios, firstWindow),
                goesOn ? inputFromWindow : Math.min(firstWindow, Math.max(inputFromWindow, results)));
        if (!goesOn && outcome instanceof Start chosen && chosen.replayFromWindow() < results)
            return new Obstacle("the query needs its input from window " + chosen.replayFromWindow()
                    + " on, and the results that it reads begin at " + results
                    + "; try again later, or drop it and create it anew");
        if (outcome instanceof Start chosen && obstacleIn(chosen, firstWindow) instanceof Obstacle obstacle)
            return obstacle;
        long now = Windows.of(view.millis());
        if (!(outcome instanceof Start start)
                || start.replayFromWindow() < state.catalog().historyWholeFrom(now, planned)) return outcome;
        // The logs can't be told to keep what they have let go.
        long inLogs = Math.min(state.catalog().inputKeptFrom(planned), state.oldestInput(now));
        return new Start(
                start.plan(), start.inputFromWindow(), Math.max(start.replayFromWindow(), inLogs), start.tables());
    }

    private @Nullable Obstacle obstacleIn(Start start, long firstWindow) {
        boolean goesOn = follows != null
                && follows.stoppedBecause() == null
                && tablesOf(start.tables()).equals(tablesOf(follows.tables()));
        if (!goesOn && secondTable(start.plan(), start.tables(), firstWindow, false) instanceof String reason)
            return new Obstacle(
                    reason
                            + "; if that table has only just begun, try again in a few minutes, and otherwise drop one of the two queries");
        return null;
    }

    private static List<Table> tablesOf(List<TableUse> uses) {
        return uses.stream().map(TableUse::table).toList();
    }

    /** Why the running version that it follows disagrees with another reader of a LATEST, or null. Only stored data and lost tables lead to that. */
    public @Nullable String whyApart() {
        Query version = Objects.requireNonNull(follows);
        return version.isRegionalFeed()
                ? null
                : secondTable(version.plan(), version.tables(), view.present(version.plan()), true);
    }

    /** Whether that version is apart, and issuing it again would give it the other reader's table. */
    public boolean canRejoin() {
        Query version = Objects.requireNonNull(follows);
        long window = Math.max(view.present(version.plan()), version.firstWindow());
        return whyApart() != null
                && to(version.plan(), version.trios(), window, version.inputFromWindow()) instanceof Start start
                && !tablesOf(start.tables()).equals(tablesOf(version.tables()));
    }

    private @Nullable String secondTable(QueryPlan plan, List<TableUse> uses, long window, boolean onlyOlder) {
        Query other = uses.stream()
                .flatMap(use -> kept
                        .readerOfAnother(use, plan, onlyOlder)
                        .or(() -> panes.readerOfOthers(use, plan, uses, window, onlyOlder))
                        .stream())
                .findFirst()
                .orElse(null);
        return other == null
                ? null
                : other.name() + " has the same LATEST, but its table began at another time, so the two would disagree";
    }

    private Outcome choose(Wish wish, long inputFromWindow) {
        QueryPlan planned = wish.plan();
        for (StageTable latest : StageTable.all(planned))
            if (obstacleTo(latest, wish) instanceof String reason) return new Obstacle(reason);
        List<TableUse> uses = tablesFor(wish, inputFromWindow);
        Outcome outcome = start(wish, uses, inputFromWindow);
        if (!(outcome instanceof Start start)) return outcome;
        Map<TableUse, Long> sums = panes.toSumAgain(
                planned, tablesOf(start.tables()).equals(tablesOf(uses)) ? start.tables() : uses, wish.firstWindow());
        return sums.isEmpty() ? outcome : startSumming(wish, uses, inputFromWindow, sums);
    }

    /** @param sums for some of its panes, the window from which new ones take their place */
    private Outcome startSumming(Wish wish, List<TableUse> uses, long inputFromWindow, Map<TableUse, Long> sums) {
        QueryPlan plan = wish.plan();
        long oldest = Collections.min(sums.values());
        if (oldest < BaselineChoice.keptFrom(view, state, plan, wish.trios())
                && oldest < state.catalog().historyWholeFrom(Windows.of(view.millis()), plan))
            return new Obstacle(
                    "a query with another allowed_lateness fills the same LATEST table from a long window, whose input since window "
                            + oldest
                            + " is no longer kept, so it can't be summed again; give both the same lateness, or drop that query first");
        var changed = new ArrayList<>(uses);
        sums.forEach((old, from) -> changed.replaceAll(use -> use.isAt(old.stage(), old.operator())
                ? TableUse.of(use.in(plan), emptyTable(use.in(plan), plan, from, from))
                : use));
        return readingFrom(oldest, start(wish, List.copyOf(changed), inputFromWindow));
    }

    private static Outcome readingFrom(long window, Outcome outcome) {
        return outcome instanceof Start start
                ? new Start(
                        start.plan(),
                        start.inputFromWindow(),
                        Math.min(window, start.replayFromWindow()),
                        start.tables())
                : outcome;
    }

    private Outcome start(Wish wish, List<TableUse> uses, long inputFromWindow) {
        QueryPlan planned = wish.plan();
        long firstWindow = wish.firstWindow();
        if (wouldLosePanes(planned, uses, firstWindow))
            return new Obstacle(
                    "a long window of " + Objects.requireNonNull(follows).name()
                            + " would lose what it has summed before window " + inputFromWindow
                            + ", since the new text changes its rows, keys, aggregates, lengths or lateness, and that input is not kept; keep the window as it was, or give the new text a name of its own");
        QueryPlan plan = withBaselines(planned, uses);
        long filledFrom = uses.stream()
                .map(TableUse::table)
                .filter(table -> !table.isKeyed() && !table.isOfPanes() && isNew(table))
                .mapToLong(Table::firstWindow)
                .reduce(firstWindow, Math::min);
        if (!plan.hasUnboundedHistory())
            return new Start(
                    plan,
                    inputFromWindow,
                    Math.min(filledFrom, Math.max(inputFromWindow, firstWindow - Horizons.lookBack(plan))),
                    uses);
        if (plan.options().regionalFeeds() != QueryOptions.RegionalFeeds.OFF && !planned.hasUnboundedHistory())
            return new Obstacle(
                    "the query can't have regional feeds, since only checkpoints have the older rows of its LATEST table;"
                            + " leave the option out, or drop the queries that read that table and send its rows again");
        return readingFrom(
                filledFrom,
                new BaselineChoice(view, state, draft, follows, plan, wish.trios(), uses)
                        .start(firstWindow, inputFromWindow));
    }

    private @Nullable String obstacleTo(StageTable latest, Wish wish) {
        Optional<String> name = keyedName(latest, wish.plan());
        if (name.isPresent())
            return keyedTable(latest, wish.plan()).isPresent() ? null : "no table is named " + name.get();
        if (kept.readBy(latest, wish.firstWindow()).orElse(null) instanceof Table table)
            return table.firstWindow() <= wish.firstWindow() || kept.isOwn(table)
                    ? null
                    : "other queries read the same LATEST, whose table began at window " + table.firstWindow()
                            + ", so this one can't start at " + wish.firstWindow()
                            + "; start it later, or drop those queries and create them after it";
        return null;
    }

    /** The first window from {@code asked} on at which a version can begin: not before its tables and the results that it reads did, nor so that it looks back on one further than any baseline lies. */
    public long earliestStart(QueryPlan planned, List<String> trios, long asked) {
        long wish = StageTable.all(planned).stream()
                .flatMap(latest -> kept.readBy(latest, asked).stream())
                .filter(table -> !kept.isOwn(table))
                .mapToLong(Table::firstWindow)
                .reduce(Math.max(asked, KeptResults.from(view, state, draft, planned)), Math::max);
        List<TableUse> uses = tablesFor(new Wish(planned, trios, wish), wish);
        QueryPlan plan = withBaselines(planned, uses);
        if (!plan.hasUnboundedHistory()) return wish;

        long wait = new BaselineChoice(view, state, draft, follows, plan, trios, uses).shortfall(wish);
        return wait <= SHORT_WAIT_WINDOWS || to(planned, trios, wish, wish) instanceof Obstacle ? wish + wait : wish;
    }

    /** The first window that a text must compute, if only for a table that it begins. */
    public long computedFrom(QueryPlan plan, long firstWindow) {
        boolean beginsOne = StageTable.all(plan).stream()
                .anyMatch(latest -> !latest.isOfPanes() && !hasShares(latest, plan) && isNew(latest));
        return beginsOne ? newTablesFrom(plan, firstWindow) : firstWindow;
    }

    /** Rows that are sent once a script is answered must reach its new tables, though its query may begin later. Results that are yet to begin have none. */
    private long newTablesFrom(QueryPlan plan, long firstWindow) {
        return Math.min(firstWindow, Math.max(Windows.of(view.millis()), KeptResults.from(view, state, draft, plan)));
    }

    private List<TableUse> tablesFor(Wish wish, long inputFromWindow) {
        return StageTable.all(wish.plan()).stream()
                .map(latest -> TableUse.of(latest, tableFor(latest, wish, inputFromWindow)))
                .toList();
    }

    private Table tableFor(StageTable latest, Wish wish, long inputFromWindow) {
        QueryPlan plan = wish.plan();
        return keyedTable(latest, plan)
                .or(() -> kept.readBy(latest, wish.firstWindow()))
                .orElseGet(() -> emptyTable(latest, plan, newTablesFrom(plan, wish.firstWindow()), inputFromWindow));
    }

    private Optional<Table> keyedTable(StageTable latest, QueryPlan plan) {
        return keyedName(latest, plan)
                .flatMap(name -> resolved.stream()
                        .filter(use -> use.isAt(latest.stage(), latest.operator()))
                        .map(TableUse::table)
                        .findFirst()
                        .or(() -> Optional.ofNullable(draft.findTable(name)).map(KeyedTable::table)));
    }

    private static Optional<String> keyedName(StageTable latest, QueryPlan plan) {
        return TableBranch.at(plan, latest.stage(), latest.operator()).stream()
                .findFirst()
                .map(branch -> plan.stages().get(branch.siteStage()).keyedTable());
    }

    /** Whether each reader fills some LATEST of a plan by itself, from where the table began. */
    public static boolean fillsATable(QueryPlan plan) {
        return StageTable.all(plan).stream().anyMatch(latest -> !latest.isOfPanes() && !hasShares(latest, plan));
    }

    private static boolean hasShares(StageTable latest, QueryPlan plan) {
        return !TableBranch.at(plan, latest.stage(), latest.operator()).isEmpty();
    }

    private static Table emptyTable(StageTable latest, QueryPlan plan, long firstWindow, long inputFromWindow) {
        long first = latest.isOfPanes() ? inputFromWindow : firstWindow;
        return hasShares(latest, plan)
                ? Table.ofShares(latest.id(), first)
                : new Table(latest.id(), first, Math.min(first, inputFromWindow), null);
    }

    /** Every table must take the late rows of its streams. Whether one passes a verdict depends on all rows of its second, which nobody keeps for that long. */
    public static @Nullable String problemWithTables(String name, QueryPlan plan) {
        var paths = new LatePaths(plan);
        return StageTable.all(plan).stream().anyMatch(paths::missesLateRows)
                ? "late rows could not reach a LATEST or ASOF JOIN of " + name
                        + ", since a HAVING, a ranking or a join of streams decides which rows do;"
                        + " put that condition on the table instead, or make those rows a query of their own and take the LATEST of its results, which are final"
                : null;
    }

    /** Whether a new text leaves a LATEST for a younger one that users would take for the same. */
    public boolean wouldEmptyATable(QueryPlan plan) {
        if (follows == null) return false;
        for (StageTable latest : StageTable.all(plan)) {
            if (latest.isOfPanes()
                    || keyedName(latest, plan).isPresent()
                    || kept.own().anyMatch(own -> own.serves(latest))) continue;
            long first = existing(latest).map(Table::firstWindow).orElse(Query.OPEN);
            for (TableUse old : ending(plan))
                if (!old.table().isOfPanes()
                        && first > old.table().firstWindow()
                        && latest.resembles(plan, old.in(follows.plan()), follows.plan())) return true;
        }
        return false;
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

    private boolean isNew(StageTable latest) {
        return existing(latest).isEmpty();
    }

    private Optional<Table> existing(StageTable latest) {
        return kept.readBy(latest, Windows.of(view.millis()));
    }

    private boolean isNew(Table table) {
        return draft.queries.stream()
                .flatMap(version -> version.tables().stream())
                .noneMatch(use -> use.table().equals(table));
    }

    private List<TableUse> ending(QueryPlan plan) {
        return kept.own()
                .filter(own -> StageTable.all(plan).stream().noneMatch(own::serves))
                .map(KeptTables.Kept::use)
                .toList();
    }

    /** The planner gives a stage bounded history if trios could keep its tables, but an earlier release may have kept them otherwise. */
    public static QueryPlan withBaselines(QueryPlan plan, List<TableUse> uses) {
        var stages = new ArrayList<>(plan.stages());
        for (TableUse use : uses)
            if (!use.table().hasShares())
                stages.set(use.stage(), stages.get(use.stage()).withUnboundedHistory());
        return new QueryPlan(plan.encodingVersion(), plan.output(), List.copyOf(stages), plan.options());
    }
}
