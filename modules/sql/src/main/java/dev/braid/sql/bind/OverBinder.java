package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.Costs;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Nullability;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.script.Position;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;

/** The functions that take {@code OVER}: ranks, aggregates, and {@code LAG}. */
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

    private record Total(Over over, AggregateCall aggregate, Frame frame, Position at) implements Call {
        @Override
        public int width() {
            return 1;
        }
    }

    /** The rows that an aggregate sees, by how far their ranks are from its own row's. With no ranking it is the whole group. */
    private record Frame(Ranking ranking, OptionalLong from, OptionalLong to) {
        static final Frame WHOLE = new Frame(Ranking.NONE, OptionalLong.empty(), OptionalLong.empty());
    }

    private final List<Call> calls = new ArrayList<>();

    /** Stands for the function's value until {@link #apply} gives it a column. */
    Expr placeholder(SqlCall node, ExprBinder exprs, Rel rows) {
        SqlCall function = node.operand(0);
        String name = SqlNodes.name(function);
        boolean isTotal = AggregateBinder.KINDS.containsKey(name);
        if (!isTotal && !name.equals(LAG) && !RANKINGS.containsKey(name))
            throw SqlNodes.refuse(node, "only aggregates, ROW_NUMBER, RANK, DENSE_RANK and LAG take OVER");
        if (!(node.operand(1) instanceof SqlWindow window) || window.getRefName() != null)
            throw SqlNodes.refuse(node, "named windows are not supported; write PARTITION BY and ORDER BY here");
        List<Ordering> items = Lists.map(SqlNodes.parts(window.getOrderList()), Ordering::of);
        var over = new Over(
                Lists.map(SqlNodes.parts(window.getPartitionList()), exprs::bind),
                Lists.map(items, item -> exprs.bind(item.value())),
                Lists.map(Lists.upTo(items.size()), i -> items.get(i).by(i)));
        if (RANKINGS.get(name) instanceof Ranking ranking) return column(new Rank(over, ranking), 0, Type.BIGINT);
        if (!isTotal) return lag(function, over, range(window, over, rows), exprs);
        AggregateCall aggregate = AggregateBinder.bind(function, exprs);
        return column(new Total(over, aggregate, frame(window, over, rows), SqlNodes.at(node)), 0, aggregate.type());
    }

    private static Frame frame(SqlWindow window, Over over, Rel rows) {
        if (over.sorted().stream().anyMatch(key -> RelLineage.ordersWindows(rows, key)))
            throw SqlNodes.refuse(
                    window,
                    "an aggregate with OVER sees only the rows of one result; for a moving one, use HOP or LAGGED");
        if (window.getExclude() instanceof SqlLiteral excluded && !SqlWindow.isExcludeNoOthers(excluded))
            throw SqlNodes.refuse(window, "EXCLUDE is not supported");
        if (window.getLowerBound() == null && over.order().isEmpty()) return Frame.WHOLE;
        OptionalLong from =
                window.getLowerBound() == null ? OptionalLong.empty() : distance(window, window.getLowerBound());
        OptionalLong to =
                window.getUpperBound() == null ? OptionalLong.of(0) : distance(window, window.getUpperBound());
        if (from.isEmpty() && to.isEmpty()) return Frame.WHOLE;
        return new Frame(window.isRows() ? Ranking.ROW_NUMBER : Ranking.RANK, from, to);
    }

    private static OptionalLong distance(SqlWindow window, SqlNode bound) {
        if (SqlWindow.isCurrentRow(bound)) return OptionalLong.of(0);
        if (SqlWindow.isUnboundedPreceding(bound) || SqlWindow.isUnboundedFollowing(bound)) return OptionalLong.empty();
        if (!window.isRows()) throw SqlNodes.refuse(bound, "an aggregate's distances are in ROWS, not in a RANGE");
        long count = Literals.count(SqlNodes.first(bound), Integer.MAX_VALUE, "a distance");
        return OptionalLong.of(SqlNodes.is(bound, SqlKind.PRECEDING) ? -count : count);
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
            if (call instanceof Total total)
                Exprs.within(List.of(total.aggregate())).forEach(expr -> Lists.intern(columns, expr));
        }
        if (columns.isEmpty()) columns.add(Exprs.NOTHING);
        Rel rows = Calc.project(select.input(), List.copyOf(columns));
        Rel rel = rows;
        for (Call call : calls) rel = apply(call, rel, rows, columns);
        Function<Expr, Expr> placed = expr -> Exprs.mapRefs(
                expr,
                ref -> new Expr.Ref(
                        ref.column() < 0 ? columns.size() - 1 - ref.column() : read.indexOf(ref.column()), ref.type()));
        return new Calc(rel, Lists.map(select.filters(), placed), Lists.map(select.columns(), placed));
    }

    /** @param rel the {@code rows}, with the columns that earlier calls have added */
    private static Rel apply(Call call, Rel rel, Rel rows, List<Expr> columns) {
        Over over = call.over();
        List<SortKey> order = Lists.map(
                over.order(),
                key -> new SortKey(
                        columns.indexOf(over.sorted().get(key.column())), key.descending(), key.nullsFirst()));
        List<Integer> groups =
                over.groups().stream().map(columns::indexOf).distinct().toList();
        return switch (call) {
            case Rank rank -> new Rel.TopN(rel, groups, order, 0, Rel.TopN.NO_LIMIT, rank.ranking());
            case Total total -> {
                AggregateCall aggregate =
                        Exprs.map(total.aggregate(), expr -> rows.columnRefs().get(columns.indexOf(expr)));
                yield total.frame().equals(Frame.WHOLE)
                        ? withTotal(rel, rows, groups, aggregate, total.at())
                        : withFrames(rel, rows, groups, order, aggregate, total);
            }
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

    private static Rel withTotal(Rel rel, Rel rows, List<Integer> groups, AggregateCall aggregate, Position at) {
        Rel totals = new Rel.Aggregate(rows, Lists.map(groups, rows.columnRefs()::get), List.of(aggregate));
        List<Expr> sameGroup = sameGroup(rel, groups, Lists.upTo(groups.size()));
        return addingLast(rel, Rel.Join.on(JoinKind.INNER, rel, totals, sameGroup, at));
    }

    /** Pairs each row with all of its group, so the limits of joins apply. */
    private static Rel withFrames(
            Rel rel, Rel rows, List<Integer> groups, List<SortKey> order, AggregateCall aggregate, Total total) {
        Frame frame = total.frame();
        if (Costs.hasLargeGroups(rows, Lists.map(groups, rows.columnRefs()::get)))
            throw total.at()
                    .refuse("an aggregate with OVER and ORDER BY pairs each row with all of its group; "
                            + "PARTITION BY a column with many values, or GROUP BY the rows first");
        Rel left = new Rel.TopN(rel, groups, order, 0, Rel.TopN.NO_LIMIT, frame.ranking());
        Rel right = new Rel.TopN(rows, groups, order, 0, Rel.TopN.NO_LIMIT, frame.ranking());
        Expr distance = Expr.call(
                Op.SUBTRACT,
                Type.BIGINT,
                Exprs.shift(right.columnRefs().getLast(), left.width()),
                left.columnRefs().getLast());
        var conditions = new ArrayList<>(sameGroup(left, groups, groups));
        frame.from().ifPresent(from -> conditions.add(Exprs.test(Op.GREATER_OR_EQUAL, distance, Expr.of(from))));
        frame.to().ifPresent(to -> conditions.add(Exprs.test(Op.LESS_OR_EQUAL, distance, Expr.of(to))));
        var match = new Match(List.of(), null, Exprs.and(conditions));
        AggregateCall ofRight = Exprs.map(aggregate, expr -> Exprs.shift(expr, left.width()));
        return addingLast(rel, new Rel.Join(JoinKind.LEFT, left, right, match, List.of(ofRight), total.at()));
    }

    private static List<Expr> sameGroup(Rel left, List<Integer> groups, List<Integer> inRight) {
        return Lists.map(Lists.upTo(groups.size()), i -> {
            Expr own = left.columnRefs().get(groups.get(i));
            return Exprs.test(Op.NOT_DISTINCT, own, new Expr.Ref(left.width() + inRight.get(i), own.type()));
        });
    }

    private static Rel addingLast(Rel rel, Rel wider) {
        Costs.checkSize(wider);
        return Calc.project(
                wider, Lists.concat(rel.columnRefs(), List.of(wider.columnRefs().getLast())));
    }

    /** By how many windows the rows' time lies before their own window. */
    private static long age(Rel rel, SortKey time) {
        return Math.max(
                0,
                -Windows.of(RelLineage.offsetMillis(rel, rel.columnRefs().get(time.column()))
                        .orElse(0)));
    }
}
