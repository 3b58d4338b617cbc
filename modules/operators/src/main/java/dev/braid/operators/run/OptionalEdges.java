package dev.braid.operators.run;

import dev.braid.operators.plan.Operator;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the edges that a program reads only for semi-joins that may do without their right sides. */
final class OptionalEdges {
    private OptionalEdges() {}

    static Set<Integer> of(List<Operator> operators) {
        var required = new BitSet();
        required.set(operators.size() - 1);
        var requiredEdges = new HashSet<Integer>();
        var otherEdges = new HashSet<Integer>();
        for (int index = operators.size() - 1; index >= 0; index--) {
            Set<Integer> edges = required.get(index) ? requiredEdges : otherEdges;
            switch (operators.get(index)) {
                case Operator.Input input -> edges.add(input.edge());
                case Operator.Section section -> edges.add(section.edge());
                case Operator other -> {
                    if (required.get(index)) markRequiredInputs(other, required);
                }
            }
        }
        otherEdges.removeAll(requiredEdges);
        return Set.copyOf(otherEdges);
    }

    private static void markRequiredInputs(Operator operator, BitSet required) {
        if (operator instanceof Operator.Join join && join.keepsAllUpTo() > 0) required.set(join.left());
        else
            operator.withInputs(input -> {
                required.set(input);
                return input;
            });
    }
}
