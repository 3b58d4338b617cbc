package dev.braid.operators.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** How an operator's rows are spread over the slices of its stage. */
public sealed interface Partitioning {
    /** Every slice has them all. */
    record Whole() implements Partitioning {}

    /** Each slice has one range of the hash of this key. */
    record ByKeys(SliceKey key) implements Partitioning {}

    /** No column says which slice has a row. */
    record Unknown() implements Partitioning {}

    /** For each of a stage's operators. */
    static List<Partitioning> of(QueryPlan plan, int stage, IntFunction<Program> programs) {
        List<Stage.Edge> edges = plan.stages().get(stage).inputs();
        var all = new ArrayList<Partitioning>();
        for (Operator operator : programs.apply(stage).operators())
            all.add(
                    switch (operator) {
                        case Operator.Scan _, Operator.Values _, Operator.Bundle _ -> new Whole();
                        case Operator.Input(int edge) -> ofInput(edges.get(edge), 0, programs);
                        case Operator.Section(int edge, int index) -> ofInput(edges.get(edge), index, programs);
                        case Operator.Filter filter -> all.get(filter.input());
                        case Operator.Unnest unnest -> all.get(unnest.input());
                        case Operator.Slide slide -> all.get(slide.input());
                        case Operator.Panes panes -> all.get(panes.input());
                        case Operator.Finish finish -> all.get(finish.input());
                        case Operator.Narrow narrow -> all.get(narrow.input());
                        case Operator.Project project ->
                            all.get(project.input()).movedTo(copied(project.columns()));
                        case Operator.Aggregate aggregate ->
                            all.get(aggregate.input()).movedTo(copied(aggregate.keys()));
                        case Operator.Merge merge -> all.get(merge.input()).movedTo(merge.keys());
                        case Operator.Latest latest -> all.get(latest.input()).groupedBy(latest.keys());
                        case Operator.TopN top -> all.get(top.input()).groupedBy(top.groups());
                        case Operator.Sequence sequence ->
                            all.get(sequence.input()).groupedBy(sequence.groups());
                        case Operator.Join join -> all.get(join.left()).joinedWith(all.get(join.right()));
                        case Operator.JoinAggregate join -> all.get(join.left()).joinedWith(all.get(join.right()));
                        case Operator.Union(List<Integer> inputs) ->
                            inputs.stream().map(all::get).distinct().count() == 1
                                    ? all.get(inputs.getFirst())
                                    : new Unknown();
                    });
        return all;
    }

    private static Partitioning ofInput(Stage.Edge edge, int section, IntFunction<Program> programs) {
        return edge.sliced() ? new ByKeys(programs.apply(edge.from()).sliceKey(section)) : new Whole();
    }

    /** For each column, the input's column that it copies, or -1. */
    private static List<Integer> copied(List<Expr> columns) {
        return columns.stream()
                .map(column -> column instanceof Expr.Ref ref ? ref.column() : -1)
                .toList();
    }

    private Partitioning movedTo(List<Integer> sources) {
        if (!(this instanceof ByKeys(SliceKey key))) return this;
        return sources.containsAll(key.columns())
                ? new ByKeys(key.at(key.columns().stream().map(sources::indexOf).toList()))
                : new Unknown();
    }

    private Partitioning groupedBy(List<Integer> keys) {
        return this instanceof ByKeys(SliceKey key) && !keys.containsAll(key.columns()) ? new Unknown() : this;
    }

    private Partitioning joinedWith(Partitioning right) {
        return right instanceof Whole || (this instanceof ByKeys && right instanceof ByKeys) ? this : new Unknown();
    }
}
