package dev.braid.sql.bind;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.wire.Windows;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a bound query what the plans of 0.5 lack. Those go on as they were, since a window must never change, and their tables last while
 * they have readers. So the planner must be able to make both. See journal/amended-plans.md.
 */
public final class Amendments {
    /** Keeps a view that is read twice one object, as the optimizer expects. */
    private final IdentityHashMap<Rel, Rel> amended = new IdentityHashMap<>();

    /** For the input of a LATEST, which late rows pass. Null if this is that one. */
    private final @Nullable Amendments belowTables;

    private Amendments(@Nullable Amendments belowTables) {
        this.belowTables = belowTables;
    }

    public static Rel apply(Rel query) {
        return new Amendments(new Amendments(null)).amend(query);
    }

    private Rel amend(Rel rel) {
        if (amended.get(rel) instanceof Rel known) return known;
        if (rel instanceof Rel.Latest && belowTables != null) return belowTables.amend(rel);
        boolean hasLateRows = belowTables == null;
        Rel result = switch (rel.withInputs(this::amend)) {
            case Rel.Sequence sequence
            when sequence.succession() instanceof Succession.Lag lag -> withTimeAge(sequence, lag);
            case Rel.Latest(Rel input, var keys, int time, var deleted, var _) ->
                new Rel.Latest(input, keys, time, deleted, needsLateLookUps(input));
            case Rel.Join join when hasLateRows -> AsOfBinder.forLateRows(join);
            case Calc(Rel input, List<Expr> filters, List<Expr> columns)
            when hasLateRows -> new Calc(input, Lists.map(filters, filter -> withClosedRank(input, filter)), columns);
            case Rel other -> other;
        };
        amended.put(rel, result);
        return result;
    }

    private static Rel withTimeAge(Rel.Sequence sequence, Succession.Lag lag) {
        if (lag.rangeWindows() == 0) return sequence;
        Expr time = sequence.columnRefs().get(sequence.order().getFirst().column());
        long age = -Windows.of(RelLineage.offsetMillis(sequence.input(), time).orElse(0));
        return new Rel.Sequence(
                sequence.input(),
                sequence.groups(),
                sequence.order(),
                new Succession.Lag(lag.column(), lag.offset(), lag.rangeWindows(), Math.max(0, age)));
    }

    private static boolean needsLateLookUps(Rel rel) {
        if (rel instanceof Rel.Join join && !join.calls().isEmpty() && RelLineage.isTable(join.right())) return true;
        if (rel instanceof Rel.Join join && join.kind() == JoinKind.FULL) return true;
        return !(rel instanceof Rel.Latest) && rel.inputs().stream().anyMatch(Amendments::needsLateLookUps);
    }

    /** Only a ranking with a limit of 1 lets late rows pass, and the optimizer takes its limit from the constant. */
    private static Expr withClosedRank(Rel rel, Expr filter) {
        List<Expr> args = Exprs.args(filter);
        if (Exprs.is(filter, Op.AND))
            return new Expr.Call(Op.AND, Lists.map(args, arg -> withClosedRank(rel, arg)), filter.type());
        if (Exprs.is(filter, Op.GREATER)) args = args.reversed();
        else if (!Exprs.is(filter, Op.LESS)) return filter;
        return isRank(rel, args.getFirst()) && args.getLast().equals(Expr.of(2))
                ? Exprs.test(Op.LESS_OR_EQUAL, args.getFirst(), Expr.of(1))
                : filter;
    }

    private static boolean isRank(Rel rel, Expr expr) {
        if (!(expr instanceof Expr.Ref(int column, var _))) return false;
        if (rel instanceof Calc calc) return isRank(calc.input(), calc.columns().get(column));
        return rel instanceof Rel.TopN top
                && top.ranking() != Ranking.NONE
                && column == top.input().width();
    }
}
