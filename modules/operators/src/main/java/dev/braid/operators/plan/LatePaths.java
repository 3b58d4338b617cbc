package dev.braid.operators.plan;

import dev.braid.frame.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operators through which late rows go to tables. They go through those that only choose a key's newest row, or look rows up in
 * other tables, since each row then counts by itself. A sum, or a join of two streams, is a second's result, and as final as any other.
 */
public final class LatePaths {
    private record Place(int stage, int operator) {}

    /**
     * What a table needs of an operator's rows.
     *
     * @param time the column that orders them, or -1 if none does
     * @param tested the columns that decide a row's key or whether it passes, which no other row may affect
     */
    private record Use(int time, BitSet tested) {
        Use testing(BitSet more) {
            more.or(tested);
            return new Use(time, more);
        }
    }

    private final QueryPlan plan;
    private final Map<Integer, List<Operator>> programs = new HashMap<>();
    private final Set<Place> carriers = new HashSet<>();

    public LatePaths(QueryPlan plan) {
        this.plan = plan;
        for (int stage = 0; stage < plan.stages().size(); stage++) {
            if (!LatestTable.mentionsLatest(plan.stages().get(stage)) || Program.isTooDeep(plan)) continue;
            for (int index = 0; index < operators(stage).size(); index++)
                if (operators(stage).get(index) instanceof Operator.Latest latest)
                    traceTable(new Place(stage, index), latest);
        }
    }

    /** Whether an operator passes late rows on, or is a table that takes them. */
    public boolean carries(int stage, int operator) {
        return carriers.contains(new Place(stage, operator));
    }

    /** Whether a site stage sends late rows beside its frames. */
    public boolean leave(int stage) {
        return !carriers.isEmpty() && carries(stage, operators(stage).size() - 1);
    }

    private void traceTable(Place table, Operator.Latest latest) {
        int stage = table.stage();
        var keys = new BitSet();
        latest.keys().forEach(keys::set);
        var use = new Use(
                latest.order().isEmpty() ? -1 : latest.order().getFirst().column(), keys);
        var path = new HashSet<>(Set.of(table));
        // A table takes its changes a window late, by a slide or by its edge's lag.
        boolean reached = switch (operators(stage).get(latest.input())) {
            case Operator.Slide slide -> trace(stage, slide.input(), use, path);
            case Operator.Input(int input) -> traceProducer(edge(stage, input), use, path);
            default -> trace(stage, latest.input(), use, path);
        };
        if (reached) carriers.addAll(path);
        // Trios keep whatever their site stage makes of a late row.
        for (LatestTable branch : LatestTable.at(plan, stage, table.operator()))
            carriers.addAll(List.of(
                    table,
                    new Place(branch.siteStage(), operators(branch.siteStage()).size() - 1)));
    }

    private boolean traceProducer(Stage.Edge edge, Use use, Set<Place> path) {
        return trace(edge.from(), operators(edge.from()).size() - 1, use, path);
    }

    /** Adds the way from the streams to an operator, and says whether late rows can take it. */
    private boolean trace(int stage, int index, Use use, Set<Place> path) {
        path.add(new Place(stage, index));
        return switch (operators(stage).get(index)) {
            case Operator.Scan _ -> true;
            case Operator.Input(int input) ->
                edge(stage, input).lagWindows() == 0 && traceProducer(edge(stage, input), use, path);
            case Operator.Filter(int input, Expr condition) ->
                knowsWindow(stage, List.of(condition)) && trace(stage, input, use.testing(columnsOf(condition)), path);
            case Operator.Project(int input, List<Expr> columns) -> traceColumns(stage, input, columns, use, path);
            case Operator.Aggregate aggregate -> traceAggregate(stage, aggregate, use, path);
            case Operator.Merge merge -> trace(stage, merge.input(), use, path);
            case Operator.Finish(int input) -> trace(stage, input, use, path);
            case Operator.TopN top -> traceNewest(stage, top, use, path);
            case Operator.Join join -> traceJoin(stage, join, use, path);
            case Operator.Union(List<Integer> inputs) ->
                inputs.stream().allMatch(input -> trace(stage, input, use, path));
            default -> false;
        };
    }

    private boolean traceColumns(int stage, int input, List<Expr> columns, Use use, Set<Place> path) {
        var tested = new BitSet();
        use.tested().stream().forEach(column -> tested.or(columnsOf(columns.get(column))));
        int time = use.time() >= 0 && columns.get(use.time()) instanceof Expr.Ref ref ? ref.column() : -1;
        return knowsWindow(stage, columns) && trace(stage, input, new Use(time, tested), path);
    }

    /** With only {@code MAX(ts)} and {@code ARG_MAX(…, ts)}, it gives one of its input's rows for each group. */
    private boolean traceAggregate(int stage, Operator.Aggregate aggregate, Use use, Set<Place> path) {
        int keys = aggregate.keys().size();
        if (keys == 0 || use.time() < 0 || use.tested().length() > keys) return false;
        var columns = new ArrayList<>(aggregate.keys());
        for (AggregateCall call : aggregate.calls()) {
            boolean picks = call.kind() == AggregateCall.Kind.MAX || call.kind() == AggregateCall.Kind.ARG_MAX;
            if (!picks || call.filter() != null) return false;
            columns.add(call.args().getFirst());
        }
        var grouped = new BitSet();
        grouped.set(0, keys);
        return aggregate.calls().stream().allMatch(call -> call.args().getLast().equals(columns.get(use.time())))
                && traceColumns(stage, aggregate.input(), columns, use.testing(grouped), path);
    }

    private boolean traceNewest(int stage, Operator.TopN top, Use use, Set<Place> path) {
        boolean picksNewest = top.offset() == 0
                && top.limit() == 1
                && !top.order().isEmpty()
                && top.order().getFirst().column() == use.time()
                && top.order().getFirst().descending();
        var groups = new BitSet();
        top.groups().forEach(groups::set);
        return picksNewest
                && use.tested().get(0, width(stage, top.input())).stream().allMatch(groups::get)
                && trace(stage, top.input(), new Use(use.time(), groups), path);
    }

    private boolean traceJoin(int stage, Operator.Join join, Use use, Set<Place> path) {
        Match match = join.match();
        if (join.kind() == Operator.JoinKind.FULL
                || !knowsWindow(stage, Stream.ofNullable(match.condition()).toList())) return false;
        int width = width(stage, join.left());
        BitSet tested = use.testing(columnsOf(match.condition())).tested();
        for (Match.Key key : match.keys()) {
            tested.set(key.left());
            tested.set(width + key.right());
        }
        if (match.containment() instanceof Match.Containment(int left, int right, var _)) {
            tested.set(left);
            tested.set(width + right);
        }
        if (use.time() < width)
            return isTable(stage, join.right())
                    && trace(stage, join.left(), new Use(use.time(), tested.get(0, width)), path);
        var ofRight = new Use(use.time() - width, tested.get(width, Math.max(width, tested.length())));
        return isTable(stage, join.left()) && trace(stage, join.right(), ofRight, path);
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

    /** Only a site stage computes late rows under their own windows. */
    private boolean knowsWindow(int stage, List<Expr> exprs) {
        return plan.stages().get(stage).scope() == Stage.Scope.SITE
                || exprs.stream().noneMatch(expr -> expr.terms().contains(Expr.call(Op.WINDOW_START, Type.TIMESTAMP)));
    }

    private static BitSet columnsOf(@Nullable Expr expr) {
        var columns = new BitSet();
        if (expr != null) for (Expr term : expr.terms()) if (term instanceof Expr.Ref ref) columns.set(ref.column());
        return columns;
    }

    private int width(int stage, int index) {
        return Lineage.ofEach(plan, stage, Lineage.Detail.EXACT)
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
