package dev.braid.sql.algebra;

import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.sql.script.Position;
import java.util.List;
import java.util.Set;

/** Finds the times that a row can lack: those of an outer join's padded side, and an {@code ARG_MAX} by a value that can be null. */
public final class Nullability {
    private static final Set<Op> COMPARISONS =
            Set.of(Op.EQUAL, Op.NOT_EQUAL, Op.LESS, Op.LESS_OR_EQUAL, Op.GREATER, Op.GREATER_OR_EQUAL);

    private Nullability() {}

    /** For a time that {@linkplain RelLineage#movesWithWindows moves with the windows}. A row without one has no place among the others. */
    public static void checkTime(Rel rel, Expr time, Position at) {
        if (mayBeNull(rel, time))
            throw at.refuse("the time that these rows go by can be null, as after an outer join or an ARG_MAX; "
                    + "first keep the rows where it IS NOT NULL, or go by THIS_SECOND()");
    }

    private static boolean mayBeNull(Rel rel, Expr expr) {
        if (rel instanceof Rel.Calc calc) {
            Expr value = Exprs.inline(expr, calc.columns());
            return Exprs.conjuncts(calc.filters()).stream().noneMatch(filter -> dropsNulls(filter, value))
                    && mayBeNull(calc.input(), value);
        }
        if (!(expr instanceof Expr.Ref(int column, var _)))
            return RelLineage.offsetMillis(rel, expr).isEmpty()
                    || expr.terms().stream().anyMatch(term -> term instanceof Expr.Ref && mayBeNull(rel, term));
        return switch (rel) {
            case Rel.Scan(var _, var schema) ->
                column > 0
                        && column < schema.size()
                        && schema.fields().get(column).nullable();
            case Rel.Values values ->
                values.rows().stream().anyMatch(row -> row.get(column).text() == null);
            case Rel.Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls, var _) -> {
                if (column < keys.size()) yield mayBeNull(input, keys.get(column));
                AggregateCall call = calls.get(column - keys.size());
                yield call.kind() != AggregateCall.Kind.COUNT
                        && (keys.isEmpty()
                                || call.filter() != null
                                || call.args().stream().anyMatch(arg -> mayBeNull(input, arg)));
            }
            case Rel.Join join
            when column < join.left().width() -> join.kind() == JoinKind.FULL || mayBeNull(join.left(), expr);
            case Rel.Join join ->
                join.kind() != JoinKind.INNER
                        || mayBeNull(
                                join.right(), Exprs.shift(expr, -join.left().width()));
            case Rel.Calc _, Rel.Span _, Rel.Latest _, Rel.TopN _, Rel.Sequence _, Rel.Unnest _, Rel.Union _ ->
                rel.inputs().stream().anyMatch(input -> column >= input.width() || mayBeNull(input, expr));
        };
    }

    private static boolean dropsNulls(Expr filter, Expr value) {
        return filter.equals(Exprs.not(Exprs.test(Op.IS_NULL, value)))
                || (filter instanceof Expr.Call call
                        && COMPARISONS.contains(call.op())
                        && call.args().contains(value));
    }
}
