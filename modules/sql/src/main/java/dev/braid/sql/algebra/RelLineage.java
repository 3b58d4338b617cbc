package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Where a relation's rows and columns come from. */
public final class RelLineage {
    private RelLineage() {}

    public static Set<String> streams(Rel rel) {
        var streams = new TreeSet<String>();
        if (rel instanceof Rel.Scan scan) streams.add(scan.stream());
        for (Rel input : rel.inputs()) streams.addAll(streams(input));
        return streams;
    }

    /** Whether its rows in a window depend on earlier windows alone. */
    public static boolean isLagged(Rel rel) {
        if (rel instanceof Rel.Latest
                || (rel instanceof Rel.Span span && span.newest() > 0)
                || (rel instanceof Rel.Aggregate aggregate && aggregate.newest() > 0)) return true;
        return !(rel instanceof Rel.Scan) && rel.inputs().stream().allMatch(RelLineage::isLagged);
    }

    /** Whether its rows follow from tables alone. */
    public static boolean isTable(Rel rel) {
        return rel instanceof Rel.Latest
                || (!(rel instanceof Rel.Scan) && rel.inputs().stream().allMatch(RelLineage::isTable));
    }

    /** Whether it has some stream's rows of this second, and no window says how many earlier ones. */
    public static boolean readsThisSecondAlone(Rel rel) {
        return switch (rel) {
            case Rel.Scan _ -> true;
            case Rel.Span _, Rel.Latest _ -> false;
            case Rel.Sequence sequence when sequence.holdsRowsBack() -> false;
            default -> rel.inputs().stream().anyMatch(RelLineage::readsThisSecondAlone);
        };
    }

    /** Whether its rows are those of a window, and not of a table. With {@code withGaps}, only one that doesn't give them in every second counts. */
    public static boolean isWindowed(Rel rel, boolean withGaps) {
        return switch (rel) {
            case Rel.Latest _ -> false;
            case Rel.Span span -> !withGaps || span.bounds().slideWindows() > 1;
            case Rel.Sequence sequence when sequence.holdsRowsBack() -> true;
            default -> rel.inputs().stream().anyMatch(input -> isWindowed(input, withGaps));
        };
    }

    /** The window that its rows come from, tables aside. Null if there is none, or several. */
    public static Rel.@Nullable Span onlyWindow(Rel rel) {
        if (rel instanceof Rel.Span span) return span;
        if (isTable(rel) || (rel instanceof Rel.Sequence sequence && sequence.holdsRowsBack())) return null;
        List<Rel> streams = Lists.filter(rel.inputs(), input -> !isTable(input));
        return streams.size() == 1 ? onlyWindow(streams.getFirst()) : null;
    }

    /** How far after the window's start a time lies at least, if that is known. */
    public static OptionalLong leastOffsetMillis(Rel rel, Expr time) {
        OptionalLong exact = offsetMillis(rel, time);
        if (exact.isPresent() || !(time instanceof Expr.Ref ref)) return exact;
        if (rel instanceof Rel.Calc calc)
            return leastOffsetMillis(calc.input(), calc.columns().get(ref.column()));
        if (rel instanceof Rel.Span span && isRowTime(span.input(), time))
            return OptionalLong.of(-Windows.startMillis(span.bounds().reach()));
        return isRowTime(rel, time) ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** Whether it is a time that lies a fixed number of windows from its row's, as a row's own time and a window's bounds do. */
    public static boolean movesWithWindows(Rel rel, Expr expr) {
        return expr.type().equals(Type.TIMESTAMP)
                && (isRowTime(rel, expr) || offsetMillis(rel, expr).isPresent());
    }

    /**
     * Whether an order by it means to go from one window to the next: it is computed from the time of this second's rows, or of a
     * window's groups. The single rows of a window or a table are all at hand.
     */
    public static boolean ordersWindows(Rel rel, Expr expr) {
        return ordersWindows(rel, expr, false);
    }

    private static boolean ordersWindows(Rel rel, Expr expr, boolean grouped) {
        if (!(expr instanceof Expr.Ref(int column, var _)))
            return expr.equals(Exprs.WINDOW_START)
                    || Exprs.args(expr).stream().anyMatch(arg -> ordersWindows(rel, arg, grouped));
        return switch (rel) {
            case Rel.Scan _ -> column == 0;
            case Rel.Values _, Rel.Latest _ -> false;
            case Rel.Span span -> grouped && ordersWindows(span.input(), expr, true);
            case Rel.Calc calc -> ordersWindows(calc.input(), calc.columns().get(column), grouped);
            case Rel.Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls, var _) ->
                column < keys.size()
                        ? ordersWindows(input, keys.get(column), true)
                        : expr.type().equals(Type.TIMESTAMP)
                                && ordersWindows(
                                        input,
                                        calls.get(column - keys.size()).args().getFirst(),
                                        true);
            case Rel.Join join ->
                column < join.left().width()
                        ? ordersWindows(join.left(), expr, grouped)
                        : join.givesRightColumns()
                                && ordersWindows(
                                        join.right(),
                                        Exprs.shift(expr, -join.left().width()),
                                        grouped);
            case Rel.Sequence sessions
            when sessions.holdsRowsBack() -> grouped && expr.type().equals(Type.TIMESTAMP);
            case Rel.TopN _, Rel.Sequence _, Rel.Unnest _, Rel.Union _ ->
                rel.inputs().stream().anyMatch(input -> column < input.width() && ordersWindows(input, expr, grouped));
        };
    }

    /** Whether a timestamp always lies in the window of the row that it is computed from. */
    public static boolean isRowTime(Rel rel, Expr time) {
        if (!(time instanceof Expr.Ref(int column, var _))) {
            OptionalLong offset = offsetMillis(rel, time);
            return offset.isPresent() && Windows.of(offset.getAsLong()) == 0;
        }
        return switch (rel) {
            case Rel.Scan _ -> column == 0;
            case Rel.Values _, Rel.Span _, Rel.Latest _ -> false;
            case Rel.Calc calc -> isRowTime(calc.input(), calc.columns().get(column));
            case Rel.Aggregate(Rel input, List<Expr> keys, List<AggregateCall> calls, var _) -> {
                if (column < keys.size()) yield isRowTime(input, keys.get(column));
                // The other aggregates that give a timestamp pick one of their first argument's values.
                AggregateCall call = calls.get(column - keys.size());
                yield !keys.isEmpty()
                        && call.filter() == null
                        && isRowTime(input, call.args().getFirst());
            }
            case Rel.Join join ->
                column < join.left().width()
                        ? join.kind() != JoinKind.FULL && isRowTime(join.left(), time)
                        : join.kind() == JoinKind.INNER
                                && isRowTime(
                                        join.right(),
                                        Exprs.shift(time, -join.left().width()));
            case Rel.Sequence sequence ->
                !sequence.holdsRowsBack() && column < sequence.input().width() && isRowTime(sequence.input(), time);
            case Rel.Unnest(Rel input, var _, var _) -> column < input.width() && isRowTime(input, time);
            case Rel.TopN _, Rel.Union _ -> rel.inputs().stream().allMatch(input -> isRowTime(input, time));
        };
    }

    /** For an expression over a relation that is the window's start plus a constant, that constant. */
    public static OptionalLong offsetMillis(Rel rel, Expr expr) {
        return offsetMillis(Exprs.mapRefs(expr, ref -> definition(rel, ref)));
    }

    static OptionalLong offsetMillis(Expr expr) {
        if (expr.equals(Exprs.WINDOW_START)) return OptionalLong.of(0);
        if ((Exprs.is(expr, Op.ADD) || Exprs.is(expr, Op.SUBTRACT))
                && expr.type().equals(Type.TIMESTAMP)
                && Exprs.args(expr).get(1) instanceof Expr.Literal(String millis, var _)
                && millis != null) {
            long step = Long.parseLong(millis) * (Exprs.is(expr, Op.ADD) ? 1 : -1);
            return offsetMillis(Exprs.args(expr).getFirst()).stream()
                    .map(offset -> offset + step)
                    .findFirst();
        }
        return OptionalLong.empty();
    }

    /** The column written out as far as it can be. What remains a reference varies from row to row. */
    private static Expr definition(Rel rel, Expr.Ref ref) {
        int column = ref.column();
        if (rel instanceof Rel.Calc calc)
            return Exprs.mapRefs(calc.columns().get(column), inner -> definition(calc.input(), inner));
        if (rel instanceof Rel.Aggregate aggregate && column < aggregate.keys().size())
            return Exprs.mapRefs(aggregate.keys().get(column), inner -> definition(aggregate.input(), inner));
        if (rel instanceof Rel.TopN top && column < top.input().width()) return definition(top.input(), ref);
        if (rel instanceof Rel.Unnest(Rel input, var _, var _) && column < input.width()) return definition(input, ref);
        if (rel instanceof Rel.Join join && column < join.left().width()) return definition(join.left(), ref);
        if (rel instanceof Rel.Join join && join.givesRightColumns())
            return definition(join.right(), new Expr.Ref(column - join.left().width(), ref.type()));
        if (rel instanceof Rel.Sequence lag
                && !lag.holdsRowsBack()
                && column < lag.input().width()) return definition(lag.input(), ref);
        if (rel instanceof Rel.Union union) {
            Set<Expr> each = Set.copyOf(Lists.map(union.inputs(), input -> definition(input, ref)));
            if (each.size() == 1) return each.iterator().next();
        }
        return ref;
    }

    /** Whether a column takes so few values that joining on it pairs nearly every row with every other. */
    static boolean isCoarse(Rel rel, Expr expr) {
        if (expr.type().equals(Type.BOOLEAN) || Exprs.is(expr, Op.FAMILY)) return true;
        if (!(expr instanceof Expr.Ref(int column, var _)))
            return Exprs.args(expr).stream().allMatch(arg -> isCoarse(rel, arg));
        return switch (rel) {
            case Rel.Scan scan -> column >= scan.siteColumn();
            case Rel.Values _ -> false;
            case Rel.Calc calc -> isCoarse(calc.input(), calc.columns().get(column));
            case Rel.Aggregate aggregate ->
                column < aggregate.keys().size()
                        && isCoarse(aggregate.input(), aggregate.keys().get(column));
            case Rel.Join join ->
                column < join.left().width()
                        ? isCoarse(join.left(), expr)
                        : join.givesRightColumns()
                                && isCoarse(
                                        join.right(),
                                        Exprs.shift(expr, -join.left().width()));
            case Rel.Span _, Rel.Latest _, Rel.TopN _, Rel.Sequence _, Rel.Unnest _, Rel.Union _ ->
                rel.inputs().stream().allMatch(input -> column < input.width() && isCoarse(input, expr));
        };
    }
}
