package dev.braid.operators.plan;

import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operators through which late rows go to tables. A late row can be its key's newest, but revises nothing that its second has made of
 * several rows: no sum, no pair, and no verdict of a HAVING or a ranking. See journal/one-table.md.
 */
public final class LatePaths {
    private record Place(int stage, int operator) {}

    /**
     * What a table needs of an operator's rows.
     *
     * @param time the column that orders them, or -1 if none does
     * @param tested the columns that decide a row's key or whether it passes, which no other row may affect
     * @param keys the columns that the table has in its key, unchanged
     * @param sources for each of the table's columns, those that it is made of
     */
    private record Use(int time, BitSet tested, BitSet keys, List<BitSet> sources) {
        Use testing(BitSet more) {
            more.or(tested);
            return new Use(time, more, keys, sources);
        }

        /** The same, of the rows that these columns are computed from. */
        Use before(List<Expr> columns) {
            List<Expr> copies = columns.stream()
                    .map(column -> column instanceof Expr.Ref ? column : Expr.of(0))
                    .toList();
            return new Use(
                    time >= 0 && columns.get(time) instanceof Expr.Ref ref ? ref.column() : -1,
                    columnsOf(columns, tested),
                    columnsOf(copies, keys),
                    sources.stream().map(source -> columnsOf(columns, source)).toList());
        }

        /** The same, of the input that gives this range of the columns. */
        Use within(int from, int to) {
            return new Use(
                    time < to ? time - from : -1,
                    tested.get(from, to),
                    keys.get(from, to),
                    sources.stream().map(source -> source.get(from, to)).toList());
        }

        /** For rows that compete with others for the table's keys. */
        Use withRivals() {
            return new Use(time, tested, new BitSet(), sources);
        }
    }

    /** The way from the streams to one table. */
    private static final class Path {
        final Set<Place> places = new HashSet<>();
        /** Whether something on it so far sees the late rows of each second by themselves. */
        boolean makesFragments;

        final BitSet finalColumns = new BitSet();
        final Operator.Latest table;

        /** Whether it loses the late rows of a stream whose punctual ones it takes. */
        boolean dropsRows;

        Path(Operator.Latest table) {
            this.table = table;
        }
    }

    /** The same, for the operators of one stage. */
    public record InStage(LatePaths paths, int stage) {
        public boolean carries(int operator) {
            return paths.carries(stage, operator);
        }

        /** Whether a table's late rows may be computed from a part of their second, so that they must not replace that second's row. */
        public boolean takesFragments(int table) {
            return paths.takersOfFragments.contains(new Place(stage, table));
        }

        /** The columns of a table that a late row leaves as they are, if its key has a row of the same second. */
        public BitSet finalColumns(int table) {
            return paths.finalColumns.getOrDefault(new Place(stage, table), new BitSet());
        }

        public boolean isTable(int operator) {
            return paths.isTable(stage, operator);
        }
    }

    private final QueryPlan plan;

    /** Filled on demand, by any of the workers that share a compiled query. Nothing else changes after construction. */
    private final Map<Integer, List<Operator>> programs = new ConcurrentHashMap<>();

    private final Set<Place> carriers = new HashSet<>();
    private final Set<Place> takersOfFragments = new HashSet<>();
    private final Set<Place> droppers = new HashSet<>();
    private final Map<Place, BitSet> finalColumns = new HashMap<>();

    public LatePaths(QueryPlan plan) {
        this.plan = plan;
        for (int stage = 0; stage < plan.stages().size(); stage++) {
            if (!TableBranch.mentionsTable(plan.stages().get(stage)) || Program.isTooDeep(plan)) continue;
            for (int index = 0; index < operators(stage).size(); index++)
                if (operators(stage).get(index) instanceof Operator.Latest latest)
                    traceTable(new Place(stage, index), latest);
        }
    }

    public InStage in(int stage) {
        return new InStage(this, stage);
    }

    /** Whether an operator passes late rows on, or is a table that takes them. */
    public boolean carries(int stage, int operator) {
        return carriers.contains(new Place(stage, operator));
    }

    /** Whether a LATEST takes some stream's rows only if they are on time, since a verdict on their whole second stands in the way. */
    public boolean missesLateRows(StageTable table) {
        return droppers.contains(new Place(table.stage(), table.operator()));
    }

    /** Whether a site stage sends late rows beside its frames. */
    public boolean leave(int stage) {
        return !carriers.isEmpty() && carries(stage, operators(stage).size() - 1);
    }

    private void traceTable(Place table, Operator.Latest latest) {
        int stage = table.stage();
        BitSet keys = setOf(latest.keys());
        List<BitSet> columns = IntStream.range(0, width(stage, table.operator()))
                .mapToObj(column -> setOf(List.of(column)))
                .toList();
        var use = new Use(
                latest.order().isEmpty() ? -1 : latest.order().getFirst().column(), keys, keys, columns);
        var path = new Path(latest);
        path.places.add(table);
        // A table takes its changes a window late, by a slide or by its edge's lag.
        Place changes = switch (operators(stage).get(latest.input())) {
            case Operator.Slide slide -> new Place(stage, slide.input());
            case Operator.Input(int input) -> outputOf(edge(stage, input));
            default -> new Place(stage, latest.input());
        };
        boolean reached = trace(changes.stage(), changes.operator(), use, path);
        List<TableBranch> branches = TableBranch.at(plan, stage, table.operator());
        if (branches.isEmpty() && (path.dropsRows || (!reached && hasRowsOfThisSecond(changes)))) droppers.add(table);
        if (reached) carriers.addAll(path.places);
        if (reached && path.makesFragments) takersOfFragments.add(table);
        if (reached) finalColumns.put(table, path.finalColumns);
        // Trios keep whatever their site stage makes of a late row.
        for (TableBranch branch : branches)
            carriers.addAll(List.of(
                    table,
                    new Place(branch.siteStage(), operators(branch.siteStage()).size() - 1)));
    }

    private Place outputOf(Stage.Edge edge) {
        return new Place(edge.from(), operators(edge.from()).size() - 1);
    }

    /** Whether a stream's row can give it a row in the same second. Windows, tables and results give theirs when they are due, and an aggregate with no key always. */
    private boolean hasRowsOfThisSecond(Place place) {
        int stage = place.stage();
        Stage spec = plan.stages().get(stage);
        Operator operator = operators(stage).get(place.operator());
        IntPredicate has = input -> hasRowsOfThisSecond(new Place(stage, input));
        return switch (operator) {
            case Operator.Scan _ -> spec.keyedTable() == null && spec.queryRead() == null;
            case Operator.Input(int input) ->
                edge(stage, input).lagWindows() == 0 && hasRowsOfThisSecond(outputOf(edge(stage, input)));
            case Operator.Slide _, Operator.Panes _, Operator.Latest _ -> false;
            case Operator.Sequence sequence when sequence.succession() instanceof Succession.Sessions -> false;
            case Operator.Aggregate aggregate when aggregate.keys().isEmpty() -> false;
            case Operator.Join join
            when join.kind() != Operator.JoinKind.INNER && join.kind() != Operator.JoinKind.FULL ->
                has.test(join.left());
            case Operator.JoinAggregate join -> has.test(join.left());
            default -> operator.reads().stream().anyMatch(has::test);
        };
    }

    private boolean traceProducer(Stage.Edge edge, Use use, Path path) {
        return trace(edge.from(), operators(edge.from()).size() - 1, use, path);
    }

    /** Adds the way from the streams to an operator, and says whether late rows can take it. */
    private boolean trace(int stage, int index, Use use, Path path) {
        path.places.add(new Place(stage, index));
        path.makesFragments |= readsWindowAboveSites(stage, index);
        return switch (operators(stage).get(index)) {
            case Operator.Scan _ -> plan.stages().get(stage).queryRead() == null;
            case Operator.Input(int input) ->
                edge(stage, input).lagWindows() == 0 && traceProducer(edge(stage, input), use, path);
            case Operator.Filter(int input, Expr condition) ->
                trace(stage, input, use.testing(columnsOf(condition)), path);
            case Operator.Project(int input, List<Expr> columns) -> traceColumns(stage, input, columns, use, path);
            case Operator.Unnest unnest -> traceUnnest(stage, unnest, use, path);
            case Operator.Aggregate aggregate -> traceAggregate(stage, aggregate, use, path);
            case Operator.Merge merge -> !merge.keys().isEmpty() && trace(stage, merge.input(), use, path);
            case Operator.Finish(int input) -> trace(stage, input, use, path);
            case Operator.TopN top -> traceNewest(stage, top, use, path);
            case Operator.Join join
            when join.kind() == Operator.JoinKind.LEFT && !isTable(stage, join.right()) ->
                traceUnpaired(stage, join.left(), use, path);
            case Operator.Join join -> traceJoin(stage, join, use, path);
            case Operator.JoinAggregate join
            when path.table.lateLookUps() && isTable(stage, join.right()) -> traceLookUp(stage, join, use, path);
            case Operator.JoinAggregate join -> traceUnpaired(stage, join.left(), use, path);
            case Operator.Union(List<Integer> inputs) -> traceBranches(stage, inputs, use, path);
            case Operator.Sequence sequence ->
                !(sequence.succession() instanceof Succession.Sessions)
                        && traceUnpaired(stage, sequence.input(), use, path);
            default -> false;
        };
    }

    /** The text decides which rows there are, and both added columns are made of it. */
    private boolean traceUnnest(int stage, Operator.Unnest unnest, Use use, Path path) {
        var columns = new ArrayList<Expr>();
        for (int column = 0; column < width(stage, unnest.input()); column++)
            columns.add(new Expr.Ref(column, Type.VARCHAR));
        Expr ofText = Expr.call(Op.CHAR_LENGTH, Type.BIGINT, columns.get(unnest.column()));
        columns.addAll(List.of(ofText, ofText));
        return trace(stage, unnest.input(), use.before(columns).testing(columnsOf(ofText)), path);
    }

    /** A full join of streams passes the rows of both sides, if what is tested would be the same with a partner. */
    private boolean traceColumns(int stage, int input, List<Expr> columns, Use use, Path path) {
        if (!(operators(stage).get(input) instanceof Operator.Join join && join.kind() == Operator.JoinKind.FULL))
            return trace(stage, input, use.before(columns), path);
        if (!path.table.lateLookUps()
                || isTable(stage, join.left())
                || isTable(stage, join.right())
                || !use.tested().stream().allMatch(column -> isKeyOfEitherSide(stage, join, columns.get(column))))
            return false;
        path.places.add(new Place(stage, input));
        path.makesFragments = true;
        Use pairs = use.before(columns);
        int width = width(stage, join.left());
        boolean left = traceBranches(stage, List.of(join.left()), pairs.within(0, width), path);
        return traceBranches(stage, List.of(join.right()), pairs.within(width, Integer.MAX_VALUE), path) || left;
    }

    private boolean isKeyOfEitherSide(int stage, Operator.Join join, Expr column) {
        int width = width(stage, join.left());
        return column instanceof Expr.Call call
                && call.op() == Op.COALESCE
                && call.args().stream().allMatch(Expr.Ref.class::isInstance)
                && join.match().keys().stream()
                        .anyMatch(key -> columnsOf(call).equals(setOf(List.of(key.left(), width + key.right()))));
    }

    private boolean traceBranches(int stage, List<Integer> inputs, Use use, Path path) {
        boolean fragmentsAbove = path.makesFragments;
        boolean reached = false;
        for (int input : inputs) {
            var branch = new Path(path.table);
            branch.makesFragments = fragmentsAbove;
            boolean passes = trace(stage, input, use.withRivals(), branch);
            path.dropsRows |= branch.dropsRows || (!passes && hasRowsOfThisSecond(new Place(stage, input)));
            if (!passes) continue;
            path.places.addAll(branch.places);
            path.makesFragments |= branch.makesFragments;
            path.finalColumns.or(branch.finalColumns);
            reached = true;
        }
        return reached;
    }

    private boolean traceAggregate(int stage, Operator.Aggregate aggregate, Use use, Path path) {
        int keys = aggregate.keys().size();
        // With no key, the second has a row already.
        if (keys == 0 || use.tested().length() > keys) return false;
        var columns = new ArrayList<>(aggregate.keys());
        for (AggregateCall call : aggregate.calls())
            columns.add(call.args().isEmpty() ? Expr.of(0) : call.args().getFirst());
        path.makesFragments |= use.time() < 0
                || !aggregate.calls().stream().allMatch(call -> picksNewest(call, columns.get(use.time())));
        var grouped = new BitSet();
        grouped.set(0, keys);
        if (use.time() >= keys) path.finalColumns.or(summedColumns(aggregate, columns.get(use.time()), use));
        return traceColumns(stage, aggregate.input(), columns, use.testing(grouped), path);
    }

    /**
     * The table's columns that hold a group's sums. That is all of them if a key has several groups, since the sums that it holds may then
     * be another group's than the late row's.
     */
    private static BitSet summedColumns(Operator.Aggregate aggregate, Expr time, Use use) {
        List<Expr> keys = aggregate.keys();
        var sums = new BitSet();
        for (int call = 0; call < aggregate.calls().size(); call++)
            sums.set(keys.size() + call, !picksNewest(aggregate.calls().get(call), time));
        var summed = new BitSet();
        if (sums.isEmpty()) return summed;
        boolean oneGroupAKey = IntStream.range(0, keys.size())
                .allMatch(key -> use.keys().get(key) || columnsOf(keys.get(key)).isEmpty());
        for (int column = 0; column < use.sources().size(); column++)
            summed.set(column, !oneGroupAKey || use.sources().get(column).intersects(sums));
        return summed;
    }

    /** With only {@code MAX(ts)} and {@code ARG_MAX(…, ts)}, an aggregate gives one of its input's rows for each group. */
    private static boolean picksNewest(AggregateCall call, Expr time) {
        boolean picks = call.kind() == AggregateCall.Kind.MAX || call.kind() == AggregateCall.Kind.ARG_MAX;
        return picks && call.filter() == null && call.args().getLast().equals(time);
    }

    /** Each row passes whatever others it is paired with, so a late one does with no match. */
    private boolean traceUnpaired(int stage, int left, Use use, Path path) {
        int width = width(stage, left);
        path.makesFragments = true;
        return use.time() < width && use.tested().length() <= width && trace(stage, left, use.within(0, width), path);
    }

    private boolean traceNewest(int stage, Operator.TopN top, Use use, Path path) {
        boolean picksNewest = top.offset() == 0
                && top.limit() == 1
                && !top.order().isEmpty()
                && top.order().getFirst().column() == use.time()
                && top.order().getFirst().descending();
        BitSet groups = setOf(top.groups());
        Use unranked = use.within(0, width(stage, top.input()));
        return picksNewest
                && unranked.tested().stream().allMatch(groups::get)
                && trace(stage, top.input(), unranked.testing(groups), path);
    }

    /** What a subquery finds in a table depends on no other row of the stream. */
    private boolean traceLookUp(int stage, Operator.JoinAggregate join, Use use, Path path) {
        int width = width(stage, join.left());
        if (use.tested().length() <= width) return traceUnpaired(stage, join.left(), use, path);
        BitSet read = columnsOf(join.match(), width);
        for (AggregateCall call : join.calls()) {
            read.or(columnsOf(call.filter()));
            call.args().forEach(arg -> read.or(columnsOf(arg)));
        }
        return use.time() < width && trace(stage, join.left(), use.testing(read).within(0, width), path);
    }

    private static BitSet columnsOf(Match match, int leftWidth) {
        BitSet columns = columnsOf(match.condition());
        for (Match.Key key : match.keys()) {
            columns.set(key.left());
            columns.set(leftWidth + key.right());
        }
        if (match.containment() instanceof Match.Containment(int left, int right, var _)) {
            columns.set(left);
            columns.set(leftWidth + right);
        }
        return columns;
    }

    private boolean traceJoin(int stage, Operator.Join join, Use use, Path path) {
        if (join.kind() == Operator.JoinKind.FULL) return false;
        int width = width(stage, join.left());
        BitSet tested = columnsOf(join.match(), width);
        if (use.time() < width)
            return isTable(stage, join.right())
                    && trace(stage, join.left(), use.testing(tested).within(0, width), path);
        Use ofRight = use.testing(tested).within(width, Integer.MAX_VALUE);
        // The right side gathers all seconds.
        return !path.makesFragments && isTable(stage, join.left()) && trace(stage, join.right(), ofRight, path);
    }

    /** Whether an operator's rows follow from tables alone. */
    private boolean isTable(int stage, int index) {
        Operator operator = operators(stage).get(index);
        return switch (operator) {
            case Operator.Latest _, Operator.Values _ -> true;
            case Operator.Scan _ -> false;
            case Operator.Input(int input) -> {
                int producer = edge(stage, input).from();
                yield isTable(producer, operators(producer).size() - 1);
            }
            default -> operator.reads().stream().allMatch(input -> isTable(stage, input));
        };
    }

    private boolean readsWindowAboveSites(int stage, int index) {
        Stream<Expr> exprs = switch (operators(stage).get(index)) {
            case Operator.Filter filter -> Stream.of(filter.condition());
            case Operator.Project project -> project.columns().stream();
            case Operator.Aggregate aggregate -> aggregate.keys().stream();
            case Operator.Join join -> Stream.ofNullable(join.match().condition());
            default -> Stream.empty();
        };
        return plan.stages().get(stage).scope() != Stage.Scope.SITE
                && exprs.anyMatch(expr -> expr.terms().contains(Expr.call(Op.WINDOW_START, Type.TIMESTAMP)));
    }

    private static BitSet columnsOf(@Nullable Expr expr) {
        var columns = new BitSet();
        if (expr != null) for (Expr term : expr.terms()) if (term instanceof Expr.Ref ref) columns.set(ref.column());
        return columns;
    }

    private static BitSet columnsOf(List<Expr> exprs, BitSet chosen) {
        var columns = new BitSet();
        chosen.stream().forEach(index -> columns.or(columnsOf(exprs.get(index))));
        return columns;
    }

    private static BitSet setOf(List<Integer> numbers) {
        var set = new BitSet();
        numbers.forEach(set::set);
        return set;
    }

    private int width(int stage, int index) {
        return Provenance.ofEach(plan, stage, Provenance.Detail.EXACT)
                .get(index)
                .columns()
                .size();
    }

    private Stage.Edge edge(int stage, int input) {
        return plan.stages().get(stage).inputs().get(input);
    }

    private List<Operator> operators(int stage) {
        return programs.computeIfAbsent(
                stage, _ -> Program.decode(plan.stages().get(stage).program()).operators());
    }
}
