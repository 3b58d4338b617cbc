package dev.braid.operators.run;

import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.plan.Operator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The nodes that turn so many earlier windows of one input into state, producers first. */
record InputPast(int windows, List<OperatorNode> nodes) {
    private static final int MIXED = -1;

    /** The one edge that an operator's rows come from, or {@link #MIXED}, and how far back. */
    private record Descent(int edge, int windows) {}

    /** By edge. Empty unless all of a stage's state is in slides, each of which follows from one edge alone. */
    static Map<Integer, InputPast> of(List<Operator> operators, GraphBuilder builder) {
        if (!builder.tables.isEmpty() || !builder.late.nodes.isEmpty()) return Map.of();
        var descents = new ArrayList<Descent>();
        var pasts = new TreeMap<Integer, InputPast>();
        for (int index = 0; index < operators.size(); index++) {
            Descent descent = descent(operators.get(index), descents);
            descents.add(descent);
            if (operators.get(index).historyWindows() == 0) continue;
            if (descent.edge == MIXED || !(builder.built[index] instanceof OperatorNode slide)) return Map.of();
            InputPast before = pasts.getOrDefault(descent.edge, new InputPast(0, List.of()));
            var needed = new HashSet<>(before.nodes);
            addWithSources(slide, needed);
            pasts.put(
                    descent.edge,
                    new InputPast(
                            Math.max(before.windows, descent.windows),
                            builder.nodes.stream().filter(needed::contains).toList()));
        }
        return pasts;
    }

    /** Takes one window's rows through its nodes and no others. */
    void replay(Runnable feed) {
        List<Runnable> restores =
                nodes.stream().map(node -> node.feedOnly(nodes)).toList();
        feed.run();
        for (OperatorNode node : nodes) node.finish();
        for (OperatorNode node : nodes) node.advance();
        restores.forEach(Runnable::run);
    }

    private static Descent descent(Operator operator, List<Descent> earlier) {
        return switch (operator) {
            case Operator.Input(int edge) -> new Descent(edge, 0);
            case Operator.Section(int edge, int _) -> new Descent(edge, 0);
            case Operator.Filter _,
                    Operator.Project _,
                    Operator.Unnest _,
                    Operator.Aggregate _,
                    Operator.Merge _,
                    Operator.Narrow _,
                    Operator.Finish _,
                    Operator.Slide _ -> {
                Descent input = earlier.get(operator.reads().getFirst());
                yield new Descent(input.edge, input.windows + operator.historyWindows());
            }
            default -> new Descent(MIXED, 0);
        };
    }

    private static void addWithSources(OperatorNode node, Set<OperatorNode> found) {
        if (found.add(node)) for (OperatorNode source : node.sources) addWithSources(source, found);
    }
}
