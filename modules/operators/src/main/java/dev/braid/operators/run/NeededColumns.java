package dev.braid.operators.run;

import dev.braid.operators.expr.ExprAnalysis;
import dev.braid.operators.join.Matcher;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator;
import java.util.BitSet;
import java.util.List;

/** Works out which of each operator's columns are read, so that the rest need not be computed or copied. */
final class NeededColumns {
    private final List<Shape> shapes;
    private final BitSet[] needed;

    NeededColumns(List<Operator> operators, List<Shape> shapes) {
        this.shapes = shapes;
        needed = new BitSet[operators.size()];
        for (int i = 0; i < needed.length; i++) needed[i] = new BitSet();
        all(needed.length - 1);
        for (int i = needed.length - 1; i >= 0; i--) pass(operators.get(i), needed[i]);
    }

    /** Of a partial relation, the states are always read. */
    BitSet of(int operator) {
        Shape shape = shapes.get(operator);
        if (shape.aggregation() != null) all(operator);
        return needed[operator];
    }

    /** What a join reads of its pairs: the left's columns, then the right's. */
    static BitSet ofPairs(Match match, BitSet output, List<AggregateCall> calls) {
        var columns = (BitSet) output.clone();
        ExprAnalysis.markColumns(match.condition(), columns);
        markCalls(calls, columns);
        return columns;
    }

    private void pass(Operator operator, BitSet wanted) {
        switch (operator) {
            case Operator.Scan _, Operator.Input _, Operator.Section _, Operator.Values _ -> {}
            case Operator.Narrow narrow -> all(narrow.input());
            case Operator.Bundle bundle -> bundle.sections().forEach(section -> all(section.input()));
            case Operator.Filter filter -> {
                needed[filter.input()].or(wanted);
                ExprAnalysis.markColumns(filter.condition(), needed[filter.input()]);
            }
            case Operator.Project project -> {
                for (int c = 0; c < project.columns().size(); c++)
                    if (wanted.get(c))
                        ExprAnalysis.markColumns(project.columns().get(c), needed[project.input()]);
            }
            case Operator.Unnest(int input, int column, var _) -> {
                needed[input].or(wanted.get(0, width(input)));
                needed[input].set(column);
            }
            case Operator.Aggregate aggregate -> {
                ExprAnalysis.markColumns(aggregate.keys(), needed[aggregate.input()]);
                markCalls(aggregate.calls(), needed[aggregate.input()]);
            }
            case Operator.Union union -> {
                for (int input : union.inputs()) needed[input].or(wanted);
            }
            case Operator.Join join ->
                join(join.left(), join.right(), join.match(), ofPairs(join.match(), wanted, List.of()));
            case Operator.JoinAggregate join -> {
                BitSet kept = wanted.get(0, width(join.left()));
                join(join.left(), join.right(), join.match(), ofPairs(join.match(), kept, join.calls()));
            }
            case Operator.Merge merge -> all(merge.input());
            case Operator.Slide slide -> needed[slide.input()].or(wanted);
            case Operator.Finish finish -> all(finish.input());
            case Operator.Panes panes -> all(panes.input());
            case Operator.Latest latest -> all(latest.input());
            case Operator.Sequence sequence -> all(sequence.input());
            case Operator.TopN top -> all(top.input());
        }
    }

    private void join(int left, int right, Match match, BitSet pairs) {
        needed[left].or(pairs.get(0, width(left)));
        if (shapes.get(left).aggregation() != null) all(left);
        needed[right].or(pairs.get(width(left), width(left) + width(right)));
        for (int column : Matcher.columns(match, true)) needed[left].set(column);
        for (int column : Matcher.columns(match, false)) needed[right].set(column);
    }

    private static void markCalls(List<AggregateCall> calls, BitSet columns) {
        for (AggregateCall call : calls) {
            ExprAnalysis.markColumns(call.args(), columns);
            ExprAnalysis.markColumns(call.filter(), columns);
        }
    }

    private void all(int operator) {
        needed[operator].set(0, shapes.get(operator).blankColumns().length);
    }

    private int width(int operator) {
        return shapes.get(operator).types().size();
    }
}
