package dev.braid.operators;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.Formats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts plans together by hand, a stage at a time. */
final class PlanBuilder {
    /** An operator, with its plain or key columns, and its calls if it is partial. */
    record Rel(int index, List<Type> types, List<AggregateCall> calls) {
        Expr ref(int column) {
            return new Expr.Ref(column, types.get(column));
        }

        List<Integer> columns() {
            return IntStream.range(0, types.size()).boxed().toList();
        }
    }

    private final List<Stage> stages = new ArrayList<>();
    private final List<Rel> outputs = new ArrayList<>();
    private List<Operator> operators = new ArrayList<>();
    private List<Stage.Edge> edges = new ArrayList<>();

    Rel add(Operator operator, List<Type> types, List<AggregateCall> calls) {
        operators.add(operator);
        return new Rel(operators.size() - 1, types, calls);
    }

    Rel scan(Schema schema) {
        List<Type> own = schema.fields().stream().map(Field::type).toList();
        return add(new Operator.Scan(schema), concat(own, Collections.nCopies(3, Type.VARCHAR)), null);
    }

    Rel input(int stage, boolean sliced, int lag) {
        edges.add(new Stage.Edge(stage, false, sliced, lag));
        return add(
                new Operator.Input(edges.size() - 1),
                outputs.get(stage).types(),
                outputs.get(stage).calls());
    }

    Rel filter(Rel in, Expr condition) {
        return add(new Operator.Filter(in.index(), condition), in.types(), in.calls());
    }

    Rel project(Rel in, List<Expr> columns) {
        return add(new Operator.Project(in.index(), columns), ExprAnalysis.types(columns), null);
    }

    Rel aggregate(Rel in, List<Expr> keys, List<AggregateCall> calls) {
        return add(new Operator.Aggregate(in.index(), keys, calls), ExprAnalysis.types(keys), calls);
    }

    Rel merge(Rel in, List<Integer> keys) {
        return add(
                new Operator.Merge(in.index(), keys),
                keys.stream().map(in.types()::get).toList(),
                in.calls());
    }

    Rel slide(Rel in, int oldest, int newest) {
        return add(new Operator.Slide(in.index(), oldest, newest), in.types(), in.calls());
    }

    Rel finish(Rel in) {
        return add(new Operator.Finish(in.index()), concat(in.types(), resultTypes(in.calls())), null);
    }

    Rel join(Operator.JoinKind kind, Rel left, Rel right, Match match) {
        boolean leftOnly = kind == Operator.JoinKind.SEMI || kind == Operator.JoinKind.ANTI;
        return add(
                new Operator.Join(kind, left.index(), right.index(), match),
                concat(left.types(), leftOnly ? List.of() : right.types()),
                null);
    }

    Rel joinAggregate(Rel left, Rel right, Match match, List<AggregateCall> calls) {
        return add(
                new Operator.JoinAggregate(left.index(), right.index(), match, calls),
                concat(left.types(), resultTypes(calls)),
                null);
    }

    /** Ends a stage, whose output is the latest operator, and gives its index. */
    int endStage(Rel output, int historyWindows, List<Integer> sliceKeys) {
        boolean splittable = !edges.isEmpty() && edges.stream().anyMatch(Stage.Edge::sliced);
        end(
                edges.isEmpty() ? Stage.Scope.SITE : Stage.Scope.GLOBAL,
                historyWindows,
                splittable,
                new Program(operators, sliceKeys, List.of()));
        outputs.add(output);
        return stages.size() - 1;
    }

    QueryPlan endPlan(Rel output, int historyWindows, List<SortKey> order) {
        end(Stage.Scope.FINAL, historyWindows, false, new Program(operators, List.of(), order));
        var fields = new ArrayList<Field>();
        for (Type type : output.types()) fields.add(new Field("c" + fields.size(), type, true));
        return new QueryPlan(Formats.ENCODING, new Schema(fields), stages);
    }

    private void end(Stage.Scope scope, int history, boolean splittable, Program program) {
        String stream = scope == Stage.Scope.SITE ? "s" : null;
        stages.add(new Stage(scope, stream, Stage.Reach.EVERYWHERE, edges, history, splittable, program.encode()));
        operators = new ArrayList<>();
        edges = new ArrayList<>();
    }

    private static List<Type> resultTypes(List<AggregateCall> calls) {
        return calls.stream().map(AggregateCall::type).toList();
    }

    static <T> List<T> concat(List<T> left, List<T> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}
