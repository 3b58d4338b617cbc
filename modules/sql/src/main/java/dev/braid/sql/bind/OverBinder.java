package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Nullability;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;

/** The functions that take {@code OVER}: ranks, and {@code LAG}. */
final class OverBinder {
    static final Map<String, Ranking> RANKINGS =
            Map.of("ROW_NUMBER", Ranking.ROW_NUMBER, "RANK", Ranking.RANK, "DENSE_RANK", Ranking.DENSE_RANK);
    static final String LAG = "LAG";

    /** Each group keeps so many values. */
    private static final int MAX_OFFSET = 100;

    /** The order's columns count within {@code sorted}. */
    private record Over(List<Expr> groups, List<Expr> sorted, List<SortKey> order) {}

    private sealed interface Call {
        Over over();

        /** How many columns it adds. */
        int width();
    }

    private record Rank(Over over, Ranking ranking) implements Call {
        @Override
        public int width() {
            return 1;
        }
    }

    private record Lag(Over over, Expr value, int offset, int rangeWindows) implements Call {
        @Override
        public int width() {
            return 2;
        }
    }

    private final List<Call> calls = new ArrayList<>();

    /** Stands for the function's value until {@link #apply} gives it a column. */
    Expr placeholder(SqlCall node, ExprBinder exprs, Rel rows) {
        SqlCall function = node.operand(0);
        String name = SqlNodes.name(function);
        if (!name.equals(LAG) && !RANKINGS.containsKey(name))
            throw SqlNodes.refuse(
                    node,
                    "only ROW_NUMBER, RANK, DENSE_RANK and LAG take OVER; for a moving aggregate, use HOP or LAGGED");
        if (!(node.operand(1) instanceof SqlWindow window) || window.getRefName() != null)
            throw SqlNodes.refuse(node, "named windows are not supported; write PARTITION BY and ORDER BY here");
        List<Ordering> items = Lists.map(SqlNodes.parts(window.getOrderList()), Ordering::of);
        var over = new Over(
                Lists.map(SqlNodes.parts(window.getPartitionList()), exprs::bind),
                Lists.map(items, item -> exprs.bind(item.value())),
                Lists.map(Lists.upTo(items.size()), i -> items.get(i).by(i)));
        if (RANKINGS.get(name) instanceof Ranking ranking) return column(new Rank(over, ranking), 0, Type.BIGINT);
        return lag(function, over, range(window, over, rows), exprs);
    }

    private Expr lag(SqlCall function, Over over, int rangeWindows, ExprBinder exprs) {
        List<SqlNode> args = SqlNodes.parts(function);
        if (args.size() > 3 || over.order().isEmpty() || function.getFunctionQuantifier() != null)
            throw SqlNodes.refuse(
                    function, "write LAG(value [, offset [, default]]) OVER ([PARTITION BY ...] ORDER BY ...)");
        Expr value = exprs.bind(args.getFirst());
        int offset = args.size() > 1 ? (int) Literals.count(args.get(1), MAX_OFFSET, "LAG's offset") : 1;
        if (offset == 0) return value;
        var lag = new Lag(over, value, offset, rangeWindows);
        Expr earlier = column(lag, 0, value.type());
        if (args.size() < 3) return earlier;
        Expr otherwise = exprs.bind(args.getLast());
        Type type = Typing.common(List.of(earlier, otherwise), function);
        return Expr.call(
                Op.CASE,
                type,
                column(lag, 1, Type.BOOLEAN),
                Typing.to(type, earlier, function),
                Typing.to(type, otherwise, function));
    }

    /** How many seconds a LAG reaches back, or 0 if it stays among the rows that FROM gives. */
    private static int range(SqlWindow window, Over over, Rel rows) {
        SqlNode from = window.getLowerBound();
        SqlNode to = window.getUpperBound();
        boolean byTime = over.sorted().stream().anyMatch(key -> RelLineage.ordersWindows(rows, key));
        if (from == null && !byTime) return 0;
        if (from == null
                || window.isRows()
                || !SqlNodes.is(from, SqlKind.PRECEDING)
                || (to != null && !SqlWindow.isCurrentRow(to)))
            throw SqlNodes.refuse(
                    window,
                    "the row before may be of an earlier second, so say how long to remember it, as in ORDER BY ts RANGE INTERVAL '10' SECOND PRECEDING");
        if (over.order().isEmpty()
                || over.order().getFirst().descending()
                || !RelLineage.movesWithWindows(rows, over.sorted().getFirst()))
            throw SqlNodes.refuse(
                    window,
                    "with a RANGE, the order begins with a stream's own ts, a column that holds THIS_SECOND(), or a bound of a TUMBLE or HOP, ascending");
        Nullability.checkTime(rows, over.sorted().getFirst(), SqlNodes.at(window));
        return WindowBinder.seconds(Literals.intervalMillis(SqlNodes.first(from)), rows, SqlNodes.at(from));
    }

    /** One of the columns that a call adds, counted down from -1. */
    private Expr column(Call call, int index, Type type) {
        int before = calls.subList(0, Lists.intern(calls, call)).stream()
                .mapToInt(Call::width)
                .sum();
        return new Expr.Ref(-1 - before - index, type);
    }

    /** Adds their columns, keeping of the others only those that are read, since all that are kept break ties. */
    Calc apply(Calc select) {
        if (calls.isEmpty()) return select;
        List<Integer> read =
                Lists.filter(Exprs.used(Lists.concat(select.filters(), select.columns())), column -> column >= 0);
        var columns = new ArrayList<>(Lists.map(read, select.input().columnRefs()::get));
        for (Call call : calls) {
            Lists.concat(call.over().groups(), call.over().sorted()).forEach(expr -> Lists.intern(columns, expr));
            if (call instanceof Lag lag) Lists.intern(columns, lag.value());
        }
        if (columns.isEmpty()) columns.add(Exprs.NOTHING);
        Rel rel = Calc.project(select.input(), List.copyOf(columns));
        for (Call call : calls) rel = apply(call, rel, columns);
        Function<Expr, Expr> placed = expr -> Exprs.mapRefs(
                expr,
                ref -> new Expr.Ref(
                        ref.column() < 0 ? columns.size() - 1 - ref.column() : read.indexOf(ref.column()), ref.type()));
        return new Calc(rel, Lists.map(select.filters(), placed), Lists.map(select.columns(), placed));
    }

    private static Rel apply(Call call, Rel rel, List<Expr> columns) {
        Over over = call.over();
        List<SortKey> order = Lists.map(
                over.order(),
                key -> new SortKey(
                        columns.indexOf(over.sorted().get(key.column())), key.descending(), key.nullsFirst()));
        List<Integer> groups =
                over.groups().stream().map(columns::indexOf).distinct().toList();
        return switch (call) {
            case Rank rank -> new Rel.TopN(rel, groups, order, 0, Rel.TopN.NO_LIMIT, rank.ranking());
            case Lag lag ->
                new Rel.Sequence(
                        rel,
                        groups,
                        order,
                        new Succession.Lag(
                                columns.indexOf(lag.value()),
                                lag.offset(),
                                lag.rangeWindows(),
                                lag.rangeWindows() == 0 ? 0 : age(rel, order.getFirst())));
        };
    }

    /** By how many windows the rows' time lies before their own window. */
    private static long age(Rel rel, SortKey time) {
        return Math.max(
                0,
                -Windows.of(RelLineage.offsetMillis(rel, rel.columnRefs().get(time.column()))
                        .orElse(0)));
    }
}
