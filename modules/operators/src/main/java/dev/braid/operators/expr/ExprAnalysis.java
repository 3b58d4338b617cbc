package dev.braid.operators.expr;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Questions about expressions. */
public final class ExprAnalysis {
    private ExprAnalysis() {}

    /** Adds the columns that it reads. */
    public static void markColumns(@Nullable Expr expr, BitSet columns) {
        switch (expr) {
            case null -> {}
            case Expr.Literal _ -> {}
            case Expr.Ref ref -> columns.set(ref.column());
            case Expr.Call call -> markColumns(call.args(), columns);
            case Expr.UserCall call -> markColumns(call.args(), columns);
        }
    }

    public static void markColumns(List<Expr> exprs, BitSet columns) {
        for (Expr expr : exprs) markColumns(expr, columns);
    }

    /** Whether the same row can give another value in another window. */
    public static boolean readsWindow(@Nullable Expr expr) {
        return switch (expr) {
            case null -> false;
            case Expr.Literal _, Expr.Ref _ -> false;
            case Expr.Call call ->
                call.op() == Op.WINDOW_START || call.args().stream().anyMatch(ExprAnalysis::readsWindow);
            case Expr.UserCall call -> call.args().stream().anyMatch(ExprAnalysis::readsWindow);
        };
    }

    /** Whether it has the same value in every row and window. */
    public static boolean isConstant(Expr expr) {
        return !readsWindow(expr)
                && expr.terms().stream().noneMatch(term -> term instanceof Expr.Ref || term instanceof Expr.UserCall);
    }

    /** A chunk's worth of a constant's value. */
    public static Vector constant(Expr expr) {
        return new Evaluator(List.of(expr), () -> 0)
                .evaluate(new Chunk(new Vector[0], 1))
                .column(0);
    }

    /** Throws unless each column that it reads has the type that it expects. */
    public static void check(@Nullable Expr expr, List<Type> columns) {
        switch (expr) {
            case null -> {}
            case Expr.Literal _ -> {}
            case Expr.Ref ref -> {
                if (ref.column() >= columns.size() || !ref.type().equals(columns.get(ref.column())))
                    throw new IllegalArgumentException(ref + " is not among " + columns);
            }
            case Expr.Call call -> check(call.args(), columns);
            case Expr.UserCall call -> check(call.args(), columns);
        }
    }

    public static void check(List<Expr> exprs, List<Type> columns) {
        for (Expr expr : exprs) check(expr, columns);
    }

    /** A condition with the same values lane, for a reader that ignores its nulls. It is cheaper to compute. */
    public static Expr isTrue(Expr condition) {
        return condition instanceof Expr.Call call && Truth.OPS.contains(call.op())
                ? Expr.call(Op.IS_TRUE, Type.BOOLEAN, condition)
                : condition;
    }

    public static List<Type> types(List<Expr> exprs) {
        var types = new ArrayList<Type>();
        for (Expr expr : exprs) types.add(expr.type());
        return types;
    }

    /** A literal's {@link Boxes boxed} value. */
    public static @Nullable Object valueOf(Expr.Literal literal) {
        String text = literal.text();
        return text == null ? null : Casts.convert(Texts.wellFormed(text), Type.VARCHAR, literal.type());
    }
}
