package dev.braid.operators.run;

import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an operator's rows follow from a table alone, so that they can be a {@link dev.braid.operators.table.DerivedTable}.
 *
 * @param source the operator whose table they are made from
 * @param inputColumns the source's columns that the operators in between keep apart, and {@code outputColumns} where they end up
 */
record Derivation(int source, List<Integer> inputColumns, List<Integer> outputColumns) {
    /** Steps on single rows leave out the columns that are not {@code needed}. Null if its rows also depend on the window, or on another input. */
    static @Nullable Derivation of(int index, BitSet needed, List<Operator> operators, List<Shape> shapes) {
        if (!followsTable(index, operators)) return null;
        var outputs = new ArrayList<Integer>();
        for (int column = 0; column < shapes.get(index).types().size(); column++)
            if (needed.get(column) || endsGrouping(operators.get(index))) outputs.add(column);
        var inputs = new ArrayList<>(outputs);
        Derivation nearer = null;
        int at = index;
        while (!(operators.get(at) instanceof Operator.Latest)) {
            Operator operator = operators.get(at);
            at = operator.reads().getFirst();
            for (int i = inputs.size() - 1; i >= 0; i--) {
                inputs.set(i, below(operator, inputs.get(i), shapes.get(at)));
                if (inputs.get(i) >= 0) continue;
                inputs.remove(i);
                outputs.remove(i);
            }
            if (endsGrouping(operators.get(at)) && (nearer == null || !inputs.isEmpty()))
                nearer = new Derivation(at, List.copyOf(inputs), List.copyOf(outputs));
        }
        // With one group, any change would send the whole table through. A table on the way has fewer rows, or finer
        // groups.
        return inputs.isEmpty() && nearer != null
                ? nearer
                : new Derivation(at, List.copyOf(inputs), List.copyOf(outputs));
    }

    /** Whether it gives plain rows for which others were combined. */
    static boolean endsGrouping(Operator operator) {
        return operator instanceof Operator.Finish
                || operator instanceof Operator.TopN
                || operator instanceof Operator.Sequence;
    }

    private static boolean followsTable(int index, List<Operator> operators) {
        Operator operator = operators.get(index);
        while (isTimeless(operator)) operator = operators.get(operator.reads().getFirst());
        return operator instanceof Operator.Latest;
    }

    private static boolean isTimeless(Operator operator) {
        return switch (operator) {
            case Operator.Filter filter -> !ExprAnalysis.readsWindow(filter.condition());
            case Operator.Project project -> project.columns().stream().noneMatch(ExprAnalysis::readsWindow);
            case Operator.Aggregate aggregate ->
                aggregate.keys().stream().noneMatch(ExprAnalysis::readsWindow)
                        && aggregate.calls().stream().noneMatch(Derivation::readsWindow);
            case Operator.Merge _, Operator.Finish _, Operator.TopN _ -> true;
            case Operator.Sequence _ -> operator.historyWindows() == 0;
            default -> false;
        };
    }

    private static boolean readsWindow(AggregateCall call) {
        return ExprAnalysis.readsWindow(call.filter()) || call.args().stream().anyMatch(ExprAnalysis::readsWindow);
    }

    /** The input's column that this one copies, if the operator never combines rows that differ in it; or -1. */
    private static int below(Operator operator, int column, Shape input) {
        return switch (operator) {
            case Operator.Project project -> copied(project.columns().get(column));
            case Operator.Aggregate aggregate -> copied(aggregate.keys().get(column));
            case Operator.Merge merge -> merge.keys().get(column);
            case Operator.Finish _ -> column < input.types().size() ? column : -1;
            case Operator.TopN top -> top.groups().contains(column) ? column : -1;
            case Operator.Sequence sequence -> sequence.groups().contains(column) ? column : -1;
            default -> column;
        };
    }

    private static int copied(Expr expr) {
        return expr instanceof Expr.Ref ref ? ref.column() : -1;
    }
}
