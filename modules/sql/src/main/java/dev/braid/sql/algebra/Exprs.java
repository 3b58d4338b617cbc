package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes expressions apart and puts them together. */
public final class Exprs {
    public static final Expr WINDOW_START = Expr.call(Op.WINDOW_START, Type.TIMESTAMP);

    /** Stands in where a relation or a grouping would otherwise have no column. */
    public static final Expr NOTHING = Expr.of(0);

    /** Views that each use a column of the one before twice double its size at every step. */
    private static final int MAX_TERMS = 5_000;

    /** Nodes recurse over an expression when they read and compile it. */
    private static final int MAX_DEPTH = 200;

    private static final int MAX_CONSTANT_CHARS = 1 << 20;
    private static final int CHARS_PER_STEP = 16;

    private Exprs() {}

    public static List<Expr> refs(List<Type> types) {
        Budget.spend(types.size());
        return Lists.map(Lists.upTo(types.size()), column -> new Expr.Ref(column, types.get(column)));
    }

    /** Every walk over an expression passes here, and is paid for. */
    public static List<Expr> args(Expr expr) {
        Budget.spend(1);
        return switch (expr) {
            case Expr.Call call -> call.args();
            case Expr.UserCall call -> call.args();
            case Expr.Ref _, Expr.Literal _ -> List.of();
        };
    }

    /** Replaces each term that has no arguments. */
    public static Expr mapLeaves(Expr expr, UnaryOperator<Expr> change) {
        if (args(expr).isEmpty()) return change.apply(expr);
        Budget.spend(Budget.NEW_TERM);
        List<Expr> args = Lists.map(args(expr), arg -> mapLeaves(arg, change));
        return expr instanceof Expr.UserCall call
                ? new Expr.UserCall(call.className(), call.method(), args, call.type())
                : new Expr.Call(((Expr.Call) expr).op(), args, expr.type());
    }

    public static Expr mapRefs(Expr expr, Function<Expr.Ref, Expr> change) {
        return limited(mapLeaves(expr, leaf -> leaf instanceof Expr.Ref ref ? change.apply(ref) : leaf));
    }

    /** Puts each column's definition in place of the references to it. */
    public static Expr inline(Expr expr, List<Expr> columns) {
        return mapRefs(expr, ref -> columns.get(ref.column()));
    }

    public static List<Expr> inline(List<Expr> exprs, List<Expr> columns) {
        return Lists.map(exprs, expr -> inline(expr, columns));
    }

    /** The same expression over a relation that has only the {@code kept} columns. */
    public static Expr narrow(Expr expr, List<Integer> kept) {
        return mapRefs(expr, ref -> new Expr.Ref(kept.indexOf(ref.column()), ref.type()));
    }

    public static Expr shift(Expr expr, int columns) {
        return mapRefs(expr, ref -> new Expr.Ref(ref.column() + columns, ref.type()));
    }

    public static AggregateCall map(AggregateCall call, UnaryOperator<Expr> change) {
        Expr filter = call.filter() == null ? null : change.apply(call.filter());
        return new AggregateCall(
                call.kind(), Lists.map(call.args(), change), call.distinct(), filter, call.fraction(), call.type());
    }

    /** Every argument and filter. */
    public static List<Expr> within(List<AggregateCall> calls) {
        var exprs = new ArrayList<Expr>();
        for (AggregateCall call : calls) {
            exprs.addAll(call.args());
            if (call.filter() != null) exprs.add(call.filter());
        }
        return exprs;
    }

    /** The columns that are read, in order. */
    public static List<Integer> used(List<Expr> exprs) {
        var columns = new TreeSet<Integer>();
        for (Expr expr : exprs)
            if (expr instanceof Expr.Ref ref) columns.add(ref.column());
            else columns.addAll(used(args(expr)));
        return List.copyOf(columns);
    }

    public static boolean readsOnly(Expr expr, Predicate<Integer> allowed) {
        return used(List.of(expr)).stream().allMatch(allowed);
    }

    /** Whether it is the same for every row of a window. */
    public static boolean isConstant(Expr expr) {
        return readsOnly(expr, _ -> false);
    }

    /** Whether it gives the same for a row in whichever window it is computed. */
    public static boolean isTimeless(Expr expr) {
        return !expr.equals(WINDOW_START) && args(expr).stream().allMatch(Exprs::isTimeless);
    }

    public static boolean is(Expr expr, Op op) {
        return expr instanceof Expr.Call call && call.op() == op;
    }

    public static List<Expr> conjuncts(@Nullable Expr condition) {
        if (condition == null) return List.of();
        return is(condition, Op.AND) ? conjuncts(args(condition)) : List.of(condition);
    }

    /** In one order however they were written, so that equal filters are seen to be equal. */
    public static List<Expr> conjuncts(List<Expr> conditions) {
        return canonical(conditions.stream()
                .flatMap(condition -> conjuncts(condition).stream())
                .toList());
    }

    public static List<Expr> canonical(List<Expr> exprs) {
        return exprs.stream()
                .distinct()
                .sorted(Comparator.comparing(Expr::toString))
                .toList();
    }

    /** Null if there is no condition. */
    public static @Nullable Expr and(List<Expr> conditions) {
        if (conditions.isEmpty()) return null;
        return conditions.size() == 1 ? conditions.getFirst() : new Expr.Call(Op.AND, conditions, Type.BOOLEAN);
    }

    public static Expr test(Op op, Expr... args) {
        return Expr.call(op, Type.BOOLEAN, args);
    }

    public static Expr not(Expr condition) {
        return test(Op.NOT, condition);
    }

    /** The expression, if it isn't too large. */
    public static Expr limited(Expr expr) {
        var size = new Size();
        size.add(expr, 1);
        Budget.spend(size.chars / CHARS_PER_STEP);
        return expr;
    }

    private static final class Size {
        private int terms;
        private long chars;

        void add(Expr expr, int depth) {
            if (expr instanceof Expr.Literal(String text, var _) && text != null) chars += text.length();
            check(++terms, MAX_TERMS, "terms");
            check(depth, MAX_DEPTH, "levels");
            check(chars, MAX_CONSTANT_CHARS, "characters of constants");
            for (Expr arg : args(expr)) add(arg, depth + 1);
        }

        private static void check(long count, int most, String what) {
            if (count > most)
                throw new TooLargeException(
                        "with its views written out, an expression here has over " + most + " " + what);
        }
    }
}
