package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Nullability;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.script.Position;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.jspecify.annotations.Nullable;

/**
 * {@code ASOF JOIN}. A table's row holds from its time until that of its key's next row, which makes an ordinary join. A stream's
 * rows of this second are searched, and its earlier ones are those of its {@code LATEST} table.
 */
final class AsOfBinder {
    /** Stands around the condition of such a join while Calcite validates it. */
    static final SqlFunction MARK = new SqlFunction(
            "ASOF JOIN",
            SqlKind.OTHER_FUNCTION,
            ReturnTypes.BOOLEAN_NULLABLE,
            null,
            OperandTypes.BOOLEAN,
            SqlFunctionCategory.SYSTEM);

    private static final String USAGE =
            "write ASOF [LEFT] JOIN b ON a.key = b.key AND a.ts >= b.ts, with any number of keys, and only plain columns of b";
    private static final Map<Op, Op> MIRRORED = Map.of(
            Op.EQUAL,
            Op.EQUAL,
            Op.LESS,
            Op.GREATER,
            Op.GREATER,
            Op.LESS,
            Op.LESS_OR_EQUAL,
            Op.GREATER_OR_EQUAL,
            Op.GREATER_OR_EQUAL,
            Op.LESS_OR_EQUAL);

    /** A condition, with the right side's column counted within that side. */
    private record Comparison(Op op, Expr left, Expr.Ref right) {
        Expr withRightAt(int offset) {
            return Exprs.test(op, left, Exprs.shift(right, offset));
        }
    }

    private final Rel left;
    private final Rel right;
    private final Position at;
    private final List<Comparison> keys;
    private final Comparison time;

    AsOfBinder(Rel left, Rel right, List<Expr> conditions, Position at) {
        this.left = left;
        this.right = right;
        this.at = at;
        List<Comparison> all = Lists.map(conditions, this::comparison);
        keys = Lists.filter(all, comparison -> comparison.op() == Op.EQUAL);
        if (all.size() != keys.size() + 1) throw at.refuse(USAGE);
        time = Lists.filter(all, comparison -> comparison.op() != Op.EQUAL).getFirst();
    }

    /** @param ordinals see {@link dev.braid.sql.script.AsOfSyntax} */
    static void mark(SqlNode query, List<Integer> ordinals) {
        if (ordinals.isEmpty()) return;
        var joins = new TreeMap<Position, List<SqlJoin>>(
                Comparator.comparingInt(Position::line).thenComparingInt(Position::column));
        findJoins(query, joins);
        List<List<SqlJoin>> inOrder = List.copyOf(joins.values());
        for (int ordinal : ordinals)
            for (SqlJoin join : inOrder.get(ordinal)) {
                boolean keepsOnlyLeftRows = join.getJoinType() == JoinType.INNER || join.getJoinType() == JoinType.LEFT;
                if (!keepsOnlyLeftRows || join.getConditionType() != JoinConditionType.ON)
                    throw SqlNodes.refuse(join.getRight(), USAGE);
                SqlNode condition = Objects.requireNonNull(join.getCondition());
                if (conditionOf(join) == null)
                    join.setOperand(join.operandCount() - 1, MARK.createCall(condition.getParserPosition(), condition));
            }
    }

    private static void findJoins(SqlNode node, Map<Position, List<SqlJoin>> found) {
        if (node instanceof SqlJoin join && join.getJoinType() != JoinType.COMMA)
            found.computeIfAbsent(SqlNodes.at(join.getJoinTypeNode()), _ -> new ArrayList<>())
                    .add(join);
        for (SqlNode part : SqlNodes.parts(node)) findJoins(part, found);
    }

    /** Null for any other join. */
    static @Nullable SqlNode conditionOf(SqlJoin join) {
        return join.getCondition() instanceof SqlCall call
                        && SqlNodes.name(call).equals(MARK.getName())
                ? call.operand(0)
                : null;
    }

    /** The left's columns, then the right's. */
    Rel bind(JoinKind kind) {
        boolean looksBack = time.op() == Op.GREATER || time.op() == Op.GREATER_OR_EQUAL;
        if (!givesEachRowOnce() || (!looksBack && endsTheLeftsWindow())) return nearest(kind, looksBack);
        boolean byRowTimes = time.right().type().equals(Type.TIMESTAMP)
                && RelLineage.isRowTime(left, time.left())
                && RelLineage.isRowTime(right, time.right());
        if (!looksBack || !byRowTimes)
            throw at.refuse(
                    "a stream, or a window's results, are joined as of a row's own time, so write a.ts >= b.ts or a.ts > b.ts, where each is a stream's ts or holds THIS_SECOND()");
        if (keys.isEmpty()
                || keys.stream()
                        .anyMatch(key -> !key.left().type().equals(key.right().type())))
            throw at.refuse("an ASOF JOIN with a stream needs a key, of one type on both sides");
        Nullability.checkTime(left, time.left(), at);
        Nullability.checkTime(right, time.right(), at);
        Rel matched = orLatest(inThisSecond());
        return kind == JoinKind.LEFT ? matched : Calc.filter(matched, List.of(isMatched()));
    }

    /** Whether the nearest row may be one that an earlier second gave. A table has all its rows at hand, and a sliding window all that were asked for. */
    private boolean givesEachRowOnce() {
        if (RelLineage.readsThisSecondAlone(right)) return true;
        if (!time.right().type().equals(Type.TIMESTAMP)) return false;
        if (RelLineage.offsetMillis(right, time.right()).isPresent()) return RelLineage.isWindowed(right, false);
        return RelLineage.isWindowed(right, true)
                && (RelLineage.readsThisSecondAlone(left) || RelLineage.ordersWindows(right, time.right()));
    }

    /** Whether the right side is a window's results that come whenever left rows do, and those are no older than the results before. */
    private boolean endsTheLeftsWindow() {
        OptionalLong rightMillis = RelLineage.offsetMillis(right, time.right());
        if (rightMillis.isEmpty() || !(RelLineage.onlyWindow(right) instanceof Rel.Span window)) return false;
        int slide = window.bounds().slideWindows();
        boolean inStep = RelLineage.onlyWindow(left) instanceof Rel.Span own
                && own.bounds().equals(window.bounds());
        OptionalLong leftMillis = RelLineage.leastOffsetMillis(left, time.left());
        return (slide == 1 || inStep)
                && leftMillis.isPresent()
                && leftMillis.getAsLong() >= rightMillis.getAsLong() - Windows.startMillis(slide);
    }

    /** Among the rows that the right side gives in this window. Of those with one time, the least counts, as in a LATEST. */
    private Rel nearest(JoinKind kind, boolean looksBack) {
        int column = time.right().column();
        var spans = new Rel.Sequence(
                Calc.filter(right, List.of(Exprs.not(Exprs.test(Op.IS_NULL, time.right())))),
                rightKeys(),
                List.of(new SortKey(column, looksBack, false)),
                new Succession.Lag(column, 1, 0));
        int width = left.width() + right.width();
        Expr nextIsNearer = Exprs.test(
                time.op(), time.left(), new Expr.Ref(width, time.right().type()));
        List<Expr> conditions = Lists.concat(
                Lists.map(keys, key -> key.withRightAt(left.width())),
                List.of(time.withRightAt(left.width()), Exprs.not(Exprs.test(Op.IS_TRUE, nextIsNearer))));
        Rel joined = Rel.Join.on(kind, left, spans, conditions, at);
        return Calc.project(joined, joined.columnRefs().subList(0, width));
    }

    /** Both sides become rows of the keys, the time, whether they are of the left, the right's columns and the left's. */
    private Rel inThisSecond() {
        List<Comparison> compared = Lists.concat(keys, List.of(time));
        var ofLeft = new ArrayList<>(Lists.map(compared, Comparison::left));
        var ofRight = new ArrayList<Expr>(Lists.map(compared, Comparison::right));
        var carry = new Succession.Carry(compared.size(), compared.size() + 1, compared.size() + 1 + right.width());
        ofLeft.add(new Expr.Literal("true", Type.BOOLEAN));
        ofRight.add(new Expr.Literal("false", Type.BOOLEAN));
        ofLeft.addAll(nulls(right.columnRefs()));
        ofRight.addAll(right.columnRefs());
        List<Integer> leftColumns = Lists.map(left.columnRefs(), column -> Lists.intern(ofLeft, column));
        ofRight.addAll(nulls(ofLeft.subList(carry.to(), ofLeft.size())));

        var order = new ArrayList<>(List.of(
                new SortKey(keys.size(), false, false), new SortKey(carry.takes(), time.op() == Op.GREATER, false)));
        // The least of tied rows comes last.
        for (int column = carry.from(); column < carry.to(); column++) order.add(new SortKey(column, true, true));
        List<Expr> hasKeys = Lists.map(keys, key -> Exprs.not(Exprs.test(Op.IS_NULL, key.right())));
        var both = new Rel.Union(List.of(Calc.project(left, ofLeft), new Calc(right, hasKeys, ofRight)));
        var carried = new Rel.Sequence(both, Lists.upTo(keys.size()), order, carry);
        List<Expr> all = carried.columnRefs();
        List<Expr> joined = Lists.concat(Lists.map(leftColumns, all::get), all.subList(both.width(), all.size()));
        return Calc.project(carried, Lists.concat(joined, all.subList(0, keys.size())));
    }

    private static List<Expr> nulls(List<Expr> like) {
        return Lists.map(like, column -> new Expr.Literal(null, column.type()));
    }

    /** The keys are the last columns. Looking the table up by those very ones lets slices divide it with the rows. */
    private Rel orLatest(Rel nearest) {
        List<Expr> own = nearest.columnRefs().subList(left.width() + right.width(), nearest.width());
        List<Expr> sameKeys = Lists.map(
                Lists.upTo(keys.size()),
                k -> new Comparison(Op.EQUAL, own.get(k), keys.get(k).right()).withRightAt(nearest.width()));
        var table = new Rel.Latest(right, rightKeys(), time.right().column(), null);
        Rel both = Rel.Join.on(JoinKind.LEFT, nearest, table, sameKeys, at);
        var columns = new ArrayList<>(left.columnRefs());
        for (Expr column : right.columnRefs())
            columns.add(Expr.call(
                    Op.CASE,
                    column.type(),
                    isMatched(),
                    Exprs.shift(column, left.width()),
                    Exprs.shift(column, nearest.width())));
        return Calc.project(both, List.copyOf(columns));
    }

    /**
     * The join that {@link #orLatest} makes, for rows that may be late. Any other stays as it is. A late row's table can have a row from after
     * it, which is no partner, and which may have replaced a nearer one than has come late beside it.
     */
    static Rel forLateRows(Rel.Join join) {
        if (!(join.left() instanceof Calc nearest
                && nearest.input() instanceof Rel.Sequence carried
                && carried.succession() instanceof Succession.Carry
                && join.right() instanceof Rel.Latest table)) return join;
        int width = nearest.width();
        Expr ownTime = carried.columnRefs().get(carried.order().getFirst().column());
        Rel both = Rel.Join.on(
                join.kind(),
                Calc.project(carried, Lists.concat(List.of(ownTime), nearest.columns())),
                table,
                Lists.map(Exprs.conjuncts(join.match().condition()), sameKey -> Exprs.shift(sameKey, 1)),
                join.at());
        var columns = new ArrayList<>(both.columnRefs().subList(1, both.width()));
        int ofSecond = width - carried.groups().size() - table.width();
        Expr tablesTime = columns.get(width + table.timeColumn());
        Op op = carried.order().get(1).descending() ? Op.GREATER : Op.GREATER_OR_EQUAL;
        Expr isEarlier = Exprs.test(op, both.columnRefs().getFirst(), tablesTime);
        Expr isOutdated = Exprs.test(Op.GREATER, tablesTime, columns.get(ofSecond + table.timeColumn()));
        columns.subList(width, columns.size()).replaceAll(column -> onlyIf(isEarlier, column));
        columns.subList(ofSecond, ofSecond + table.width())
                .replaceAll(column -> onlyIf(Exprs.not(Exprs.test(Op.IS_TRUE, isOutdated)), column));
        return Calc.project(both, List.copyOf(columns));
    }

    private static Expr onlyIf(Expr condition, Expr value) {
        return Expr.call(Op.CASE, value.type(), condition, value, new Expr.Literal(null, value.type()));
    }

    private Expr isMatched() {
        return Exprs.not(Exprs.test(Op.IS_NULL, Exprs.shift(time.right(), left.width())));
    }

    private List<Integer> rightKeys() {
        return keys.stream().map(key -> key.right().column()).distinct().toList();
    }

    private Comparison comparison(Expr condition) {
        if (!(condition instanceof Expr.Call(Op op, List<Expr> sides, var _)) || !MIRRORED.containsKey(op))
            throw at.refuse(USAGE);
        int width = left.width();
        boolean leftFirst = Exprs.readsOnly(sides.getFirst(), column -> column < width);
        List<Expr> ordered = leftFirst ? sides : sides.reversed();
        if (Exprs.readsOnly(ordered.getFirst(), column -> column < width)
                && ordered.getLast() instanceof Expr.Ref(int column, Type type)
                && column >= width)
            return new Comparison(
                    leftFirst ? op : MIRRORED.get(op), ordered.getFirst(), new Expr.Ref(column - width, type));
        throw at.refuse(USAGE);
    }
}
