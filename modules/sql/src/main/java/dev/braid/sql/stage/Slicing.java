package dev.braid.sql.stage;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.SliceBy;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.plan.Stage.Scope;
import dev.braid.sql.algebra.Lists;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds columns by whose hash a stage's inputs can be divided so that the rows that an operator combines stay together.
 * An input that isn't divided goes whole to every slice. A table that is looked up by address is divided by address.
 */
final class Slicing {
    private static final SliceKey WHOLE = SliceKey.NONE;

    /** For each edge, the columns to hash. */
    private final Map<PlanStep, SliceKey> keysByEdge = new HashMap<>();

    /** Each join asks about every column of the one below, which would take exponential time in a chain of them. */
    private final IdentityHashMap<PlanStep, Map<Integer, Boolean>> divisible = new IdentityHashMap<>();

    private final IdentityHashMap<PlanStep, Boolean> paired = new IdentityHashMap<>();
    private final Scope scope;

    private final boolean dividesTables;

    private Slicing(Scope scope, boolean dividesTables) {
        this.scope = scope;
        this.dividesTables = dividesTables;
    }

    /** The sliced edges with their keys, or none if the stage can't be split. */
    static Map<PlanStep, SliceKey> of(PlanStep last) {
        if (last.scope() == Scope.SITE) return Map.of();
        // A table that is looked up by two addresses, or also in another way, must be whole.
        for (boolean dividesTables : List.of(true, false)) {
            var slicing = new Slicing(last.scope(), dividesTables);
            if (!slicing.divideOutput(last)) continue;
            slicing.keysByEdge.values().removeIf(WHOLE::equals);
            return slicing.keysByEdge;
        }
        return Map.of();
    }

    /** Only a partial aggregate or a list of candidates ends a stage, and those can be made from any share of the rows. */
    private boolean divideOutput(PlanStep step) {
        Operator operator = step.operator();
        boolean partial = operator instanceof Operator.Aggregate
                || operator instanceof Operator.Merge
                || (operator instanceof Operator.TopN top && top.groups().isEmpty() && isCandidates(top));
        return divideAnyhow(partial ? step.input() : step);
    }

    private static boolean isCandidates(Operator.TopN top) {
        return top.ranking() == Operator.Ranking.NONE && top.offset() == 0;
    }

    /** Whether each row can be made by exactly one slice. */
    private boolean divideAnyhow(PlanStep step) {
        Operator operator = step.operator();
        boolean rowByRow = operator instanceof Operator.Filter
                || operator instanceof Operator.Project
                || operator instanceof Operator.Unnest
                || operator instanceof Operator.Union
                || operator instanceof Operator.Slide;
        if (rowByRow) return step.inputs().stream().allMatch(this::divideAnyhow);
        List<Integer> keys = usable(step);
        for (int column : keys)
            if (dividesTables && leadsToTable(step, column))
                return divide(step, new SliceKey(List.of(column), SliceBy.ADDRESS));
        if (!keys.isEmpty()) return divide(step, SliceKey.values(keys));
        return match(step) != null
                && !isFull(step)
                && divideAnyhow(step.input())
                && divide(step.inputs().getLast(), WHOLE);
    }

    /** The columns by whose hash the step's rows can be made. Those that hardly vary in a partition are no use. */
    private List<Integer> usable(PlanStep step) {
        if (step.scope() != scope) return List.of();
        return Lists.filter(
                Lists.upTo(step.width()),
                column -> step.origins().get(column) != PlanStep.Origin.REGION && canDivide(step, column));
    }

    private boolean canDivide(PlanStep step, int column) {
        return divisible
                .computeIfAbsent(step, _ -> new HashMap<>())
                .computeIfAbsent(column, _ -> divides(step, column));
    }

    private boolean divides(PlanStep step, int column) {
        // Which extra groups come depends on how their producer is sliced, so only the best of all are the same
        // everywhere.
        if (step.isEdge()) return !(step.input().operator() instanceof Operator.Join join && join.keepsAllUpTo() > 0);
        if (step.inputs().isEmpty()) return false;
        if (match(step) != null) {
            if (isFull(step) || column >= step.input().width() || !canDivide(step.input(), column)) return false;
            return !pairsSides(step) || twin(step, column) >= 0;
        }
        int below = below(step, column);
        return below >= 0 && step.inputs().stream().allMatch(input -> canDivide(input, below));
    }

    private boolean divide(PlanStep step, SliceKey key) {
        if (step.isEdge()) return keysByEdge.computeIfAbsent(step, _ -> key).equals(key);
        // A short prefix would be in every slice's panes, and count again when those are merged.
        if (step.operator() instanceof Operator.Panes && key.by() == SliceBy.COVERAGE) return false;
        if (match(step) != null)
            return divide(step.input(), key) && divide(step.inputs().getLast(), keyOfRight(step, key));
        SliceKey below = key.at(Lists.map(key.columns(), column -> below(step, column)));
        return step.inputs().stream().allMatch(input -> divide(input, below));
    }

    private SliceKey keyOfRight(PlanStep join, SliceKey left) {
        if (pairsSides(join)) return left.at(Lists.map(left.columns(), column -> twin(join, column)));
        int prefix = left.by() == SliceBy.VALUES
                ? -1
                : tablePrefix(join, left.columns().getFirst());
        return prefix < 0 ? WHOLE : new SliceKey(List.of(prefix), SliceBy.COVERAGE);
    }

    /** Whether a divisible column was looked up in a table on its way to the step. */
    private boolean leadsToTable(PlanStep step, int column) {
        if (step.isEdge()) return false;
        if (match(step) != null) return tablePrefix(step, column) >= 0 || leadsToTable(step.input(), column);
        return step.inputs().stream().anyMatch(input -> leadsToTable(input, below(step, column)));
    }

    /** The column of a table on the right whose prefixes must contain this one of the left, and can divide it; or -1. */
    private int tablePrefix(PlanStep join, int column) {
        Match.Containment containment = Objects.requireNonNull(match(join)).containment();
        if (containment == null || containment.left() != column || pairsSides(join)) return -1;
        PlanStep right = join.inputs().getLast();
        return holdsTable(right) && canDivide(right, containment.right()) ? containment.right() : -1;
    }

    private static boolean holdsTable(PlanStep step) {
        return step.operator() instanceof Operator.Latest
                || (!step.isEdge() && step.inputs().stream().anyMatch(Slicing::holdsTable));
    }

    /** Whether a join's right side is divided along with its left. */
    private boolean pairsSides(PlanStep join) {
        Boolean pairs = paired.get(join);
        if (pairs == null) {
            pairs = usable(join.input()).stream().anyMatch(column -> twin(join, column) >= 0);
            paired.put(join, pairs);
        }
        return pairs;
    }

    /** The right side's column that must equal this one of the left, and can divide it; or -1. */
    private int twin(PlanStep join, int column) {
        if (join.inputs().getLast().scope() != scope) return -1;
        for (Match.Key key : Objects.requireNonNull(match(join)).keys())
            if (key.left() == column && canDivide(join.inputs().getLast(), key.right())) return key.right();
        return -1;
    }

    /** The input's column that this one copies, if the operator never combines rows that differ in it; or -1. */
    private static int below(PlanStep step, int column) {
        return switch (step.operator()) {
            case Operator.Project project -> copied(project.columns().get(column));
            case Operator.Aggregate aggregate -> copied(aggregate.keys().get(column));
            case Operator.Merge merge -> merge.keys().get(column);
            case Operator.Finish _, Operator.Unnest _ -> column < step.input().width() ? column : -1;
            case Operator.Latest latest -> latest.keys().contains(column) ? column : -1;
            case Operator.TopN top -> top.groups().contains(column) ? column : -1;
            case Operator.Sequence sequence -> sequence.groups().contains(column) ? column : -1;
            case Operator.Filter _, Operator.Slide _, Operator.Panes _, Operator.Union _ -> column;
            default -> -1;
        };
    }

    private static int copied(Expr expr) {
        return expr instanceof Expr.Ref ref ? ref.column() : -1;
    }

    private static @Nullable Match match(PlanStep step) {
        if (step.operator() instanceof Operator.Join join) return join.match();
        return step.operator() instanceof Operator.JoinAggregate join ? join.match() : null;
    }

    private static boolean isFull(PlanStep step) {
        return step.operator() instanceof Operator.Join join && join.kind() == JoinKind.FULL;
    }
}
