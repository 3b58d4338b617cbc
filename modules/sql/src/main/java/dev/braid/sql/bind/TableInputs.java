package dev.braid.sql.bind;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.algebra.RelLineage;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rewrites what lies below each LATEST of a query so that late rows pass it. Elsewhere a query has none, and its plan stays simpler. */
public final class TableInputs {
    /** Keeps a view that is read twice one object, as the optimizer expects. */
    private final IdentityHashMap<Rel, Rel> rewritten = new IdentityHashMap<>();

    /** For the input of a LATEST. Null if this is that one. */
    private final @Nullable TableInputs belowTables;

    private TableInputs(@Nullable TableInputs belowTables) {
        this.belowTables = belowTables;
    }

    public static Rel passingLateRows(Rel query) {
        return new TableInputs(new TableInputs(null)).rewrite(query);
    }

    private Rel rewrite(Rel rel) {
        if (rewritten.get(rel) instanceof Rel known) return known;
        if (rel instanceof Rel.Latest && belowTables != null) return belowTables.rewrite(rel);
        boolean hasLateRows = belowTables == null;
        Rel result = switch (rel.withInputs(this::rewrite)) {
            case Rel.Latest(Rel input, var keys, int time, var deleted, var _) ->
                new Rel.Latest(input, keys, time, deleted, needsLateLookUps(input));
            case Rel.Join join when hasLateRows -> AsOfBinder.forLateRows(join);
            case Calc(Rel input, List<Expr> filters, List<Expr> columns)
            when hasLateRows -> new Calc(input, Lists.map(filters, filter -> withClosedRank(input, filter)), columns);
            case Rel other -> other;
        };
        rewritten.put(rel, result);
        return result;
    }

    private static boolean needsLateLookUps(Rel rel) {
        if (rel instanceof Rel.Join join && !join.calls().isEmpty() && RelLineage.isTable(join.right())) return true;
        if (rel instanceof Rel.Join join && join.kind() == JoinKind.FULL) return true;
        return !(rel instanceof Rel.Latest) && rel.inputs().stream().anyMatch(TableInputs::needsLateLookUps);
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
