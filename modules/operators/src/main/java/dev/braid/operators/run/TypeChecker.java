package dev.braid.operators.run;

import dev.braid.frame.Field;
import dev.braid.frame.Type;
import dev.braid.operators.aggregate.Aggregation;
import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Works out the columns of each operator in a program, and checks that they fit together. */
final class TypeChecker {
    private TypeChecker() {}

    static List<Shape> of(List<Operator> operators, IntFunction<Shape> edges) {
        var shapes = new ArrayList<Shape>();
        for (Operator operator : operators) shapes.add(of(operator, shapes, edges));
        return shapes;
    }

    private static Shape of(Operator operator, List<Shape> earlier, IntFunction<Shape> edges) {
        return switch (operator) {
            case Operator.Scan scan -> {
                var types = new ArrayList<Type>();
                for (Field field : scan.schema().fields()) types.add(field.type());
                yield joined(types, List.of(Type.VARCHAR, Type.VARCHAR, Type.VARCHAR));
            }
            case Operator.Input input -> edges.apply(input.edge());
            case Operator.Section section ->
                edges.apply(section.edge()).sections().get(section.index());
            case Operator.Narrow narrow ->
                new Shape(earlier.get(narrow.input()).types(), new Aggregation(narrow.calls()));
            case Operator.Bundle bundle ->
                new Shape(
                        List.of(),
                        null,
                        bundle.sections().stream()
                                .map(section -> earlier.get(section.input()))
                                .toList());
            case Operator.Values values -> Shape.plain(values.types());
            case Operator.Filter filter -> {
                ExprAnalysis.check(
                        filter.condition(), earlier.get(filter.input()).types());
                yield earlier.get(filter.input());
            }
            case Operator.Project project -> {
                ExprAnalysis.check(project.columns(), plain(earlier.get(project.input())));
                yield Shape.plain(ExprAnalysis.types(project.columns()));
            }
            case Operator.Unnest(int input, int column, var _) -> {
                List<Type> types = plain(earlier.get(input));
                ExprAnalysis.check(new Expr.Ref(column, Type.VARCHAR), types);
                yield joined(types, List.of(Type.VARCHAR, Type.BIGINT));
            }
            case Operator.Aggregate aggregate -> {
                List<Type> input = plain(earlier.get(aggregate.input()));
                var aggregation = new Aggregation(aggregate.calls());
                ExprAnalysis.check(aggregate.keys(), input);
                ExprAnalysis.check(aggregation.inputs(), input);
                yield new Shape(ExprAnalysis.types(aggregate.keys()), aggregation);
            }
            case Operator.Merge merge -> {
                Shape input = earlier.get(merge.input());
                yield new Shape(Shape.pick(input.types(), merge.keys()), input.partial());
            }
            case Operator.Panes panes -> earlier.get(panes.input());
            case Operator.Slide slide -> earlier.get(slide.input());
            case Operator.Finish finish -> {
                Shape input = earlier.get(finish.input());
                yield joined(input.types(), input.partial().resultTypes());
            }
            case Operator.Join join -> {
                boolean leftOnly = join.kind() == Operator.JoinKind.SEMI || join.kind() == Operator.JoinKind.ANTI;
                Shape left = earlier.get(join.left());
                // Choosing rows by their keys alone leaves a partial relation as it is.
                boolean byKeys = leftOnly && join.match().condition() == null;
                Shape pairs = pairs(byKeys ? Shape.plain(left.types()) : left, earlier.get(join.right()), join.match());
                yield byKeys ? left : leftOnly ? Shape.plain(left.types()) : pairs;
            }
            case Operator.JoinAggregate join -> {
                var aggregation = new Aggregation(join.calls());
                Shape left = earlier.get(join.left());
                ExprAnalysis.check(
                        aggregation.inputs(),
                        pairs(left, earlier.get(join.right()), join.match()).types());
                yield joined(left.types(), aggregation.resultTypes());
            }
            case Operator.Latest latest -> Shape.plain(plain(earlier.get(latest.input())));
            case Operator.TopN top ->
                joined(
                        plain(earlier.get(top.input())),
                        top.ranking() == Operator.Ranking.NONE ? List.of() : List.of(Type.BIGINT));
            case Operator.Sequence sequence -> {
                List<Type> input = plain(earlier.get(sequence.input()));
                yield joined(input, sequence.succession().added(input));
            }
            case Operator.Union union -> {
                Shape first = earlier.get(union.inputs().getFirst());
                for (int input : union.inputs())
                    if (!alike(first, earlier.get(input)))
                        throw new IllegalArgumentException("the inputs of a union differ in their types or aggregates");
                yield first;
            }
        };
    }

    private static Shape pairs(Shape left, Shape right, Match match) {
        Shape pairs = joined(plain(left), plain(right));
        ExprAnalysis.check(match.condition(), pairs.types());
        for (Match.Key key : match.keys()) {
            Type a = left.types().get(key.left());
            Type b = right.types().get(key.right());
            if (!a.equals(b) && (Vector.laneCount(a) <= 1 || Vector.laneCount(b) <= 1))
                throw new IllegalArgumentException("a join compares " + a + " with " + b);
        }
        return pairs;
    }

    private static boolean alike(Shape a, Shape b) {
        if (!a.types().equals(b.types())) return false;
        return a.aggregation() == null
                ? b.aggregation() == null
                : a.aggregation().matches(b.partial());
    }

    private static List<Type> plain(Shape shape) {
        if (shape.aggregation() != null && !shape.aggregation().resultTypes().isEmpty())
            throw new IllegalArgumentException("an operator needs a finished relation");
        return shape.types();
    }

    private static Shape joined(List<Type> left, List<Type> right) {
        var types = new ArrayList<>(left);
        types.addAll(right);
        return Shape.plain(types);
    }
}
