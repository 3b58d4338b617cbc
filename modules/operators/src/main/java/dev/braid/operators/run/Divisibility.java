package dev.braid.operators.run;

import dev.braid.operators.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A site stage can be divided if each scanned row goes its own way until it is aggregated, ranked, or sorted for the frame. */
final class Divisibility {
    /** What a runner that has scanned a share of the batches has of an operator's rows. */
    private enum Holds {
        ALL,
        ITS_SHARE,
        NONE_YET
    }

    private Divisibility() {}

    static boolean isDivisible(List<Operator> operators) {
        var held = new ArrayList<Holds>();
        for (Operator operator : operators) {
            Holds holds =
                    holds(operator, operator.reads().stream().map(held::get).toList());
            if (holds == null) return false;
            held.add(holds);
        }
        return held.getLast() != Holds.ALL;
    }

    /** Null if the shares would not add up to the whole. */
    private static @Nullable Holds holds(Operator operator, List<Holds> inputs) {
        boolean looksUp = inputs.equals(List.of(Holds.ITS_SHARE, Holds.ALL));
        return switch (operator) {
            case Operator.Scan _ -> Holds.ITS_SHARE;
            case Operator.Values _ -> Holds.ALL;
            case Operator.Filter _, Operator.Project _, Operator.Unnest _ -> inputs.getFirst();
            case Operator.Union _ when areAll(inputs, Holds.ITS_SHARE) -> Holds.ITS_SHARE;
            case Operator.Join join when looksUp && join.kind() != Operator.JoinKind.FULL -> Holds.ITS_SHARE;
            case Operator.JoinAggregate _ when looksUp -> Holds.ITS_SHARE;
            case Operator.Aggregate _, Operator.TopN _, Operator.Bundle _ ->
                inputs.contains(Holds.ALL) ? null : Holds.NONE_YET;
            default -> areAll(inputs, Holds.NONE_YET) ? Holds.NONE_YET : null;
        };
    }

    private static boolean areAll(List<Holds> inputs, Holds kind) {
        return inputs.stream().allMatch(kind::equals);
    }
}
