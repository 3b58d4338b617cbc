package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.Rel.Calc;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the keys of a join whose sides are chosen, and builds it. */
final class JoinMatcher {
    /** Two expressions, each over the input of its side. */
    private record Pair(Expr left, Expr right, boolean nullsEqual) {}

    private final Rel.Join join;
    private final JoinSide left;
    private final JoinSide right;
    private final List<Pair> keys = new ArrayList<>();
    private final List<Expr> residue = new ArrayList<>();
    private final boolean longestOnly;
    private @Nullable Pair containment;

    JoinMatcher(Rel.Join join, JoinSide left, JoinSide right, List<Expr> conditions) {
        this.join = join;
        this.left = left;
        this.right = right;
        Match.Containment longest = join.match().containment();
        longestOnly = longest != null;
        if (longest != null)
            containment = new Pair(
                    left.definition(longest.left()), right.definition(right.offset() + longest.right()), false);
        for (Expr condition : conditions) if (!takeAsKey(condition)) residue.add(condition);
    }

    /** How well the right side suits being indexed. */
    int merit() {
        return (containment != null && keys.isEmpty() ? 8 : 0)
                + (RelLineage.streams(right.rows()).isEmpty() ? 4 : 0)
                + (right.isState() ? 2 : 0)
                + (suitsBySize() ? 1 : 0);
    }

    /** An index that must be built had better be small. Of two tables each has one, and the left is read whole in every window. */
    private boolean suitsBySize() {
        if (!left.isTable() || !right.isTable()) return Costs.hasFewRows(right.rows());
        return right.likelySize().compareTo(left.likelySize()) > 0;
    }

    private boolean takeAsKey(Expr condition) {
        if (!(condition instanceof Expr.Call(Op op, List<Expr> args, var _)) || args.size() != 2) return false;
        boolean leftFirst = isOn(left, args.get(0)) && isOn(right, args.get(1));
        if (!leftFirst && !(isOn(right, args.get(0)) && isOn(left, args.get(1)))) return false;
        Expr a = left.define(args.get(leftFirst ? 0 : 1));
        Expr b = right.define(args.get(leftFirst ? 1 : 0));
        if (op == Op.CONTAINS && !leftFirst && containment == null) {
            containment = new Pair(a, b, false);
            return true;
        }
        if (op != Op.EQUAL && op != Op.NOT_DISTINCT) return false;
        if (!a.type().equals(b.type())) {
            // A number that the common type can't hold becomes null, so the condition is still checked on each pair.
            Type type = common(a.type(), b.type());
            keys.add(new Pair(cast(a, type), cast(b, type), op == Op.NOT_DISTINCT));
            return false;
        }
        if (Exprs.isConstant(a) && Exprs.isConstant(b)) return sameWindowBound(a, b);
        keys.add(new Pair(a, b, op == Op.NOT_DISTINCT));
        return true;
    }

    /** The type in which the engine compares two numbers, or an address and a prefix. */
    private static Type common(Type a, Type b) {
        if (a.equals(Type.INET) || a.equals(Type.CIDR)) return Type.CIDR;
        if (a.equals(Type.DOUBLE) || b.equals(Type.DOUBLE)) return Type.DOUBLE;
        return Type.decimal(Math.max(a.scale(), b.scale()));
    }

    private static Expr cast(Expr value, Type type) {
        return value.type().equals(type) ? value : Expr.call(Op.CAST, type, value);
    }

    private boolean sameWindowBound(Expr a, Expr b) {
        OptionalLong first = RelLineage.offsetMillis(a);
        OptionalLong second = RelLineage.offsetMillis(b);
        if (first.isEmpty() || second.isEmpty()) return false;
        if (first.equals(second)) return true;
        throw join.at()
                .refuse(
                        "these window bounds are never equal in the same second; to join with earlier windows, "
                                + "compare one pair of bounds in the ON of a join whose right side is the earlier, or use LAGGED");
    }

    private static boolean isOn(JoinSide side, Expr expr) {
        return !Exprs.isConstant(expr) && Exprs.readsOnly(expr, side::has);
    }

    /** The filters and columns are over the join as it was written. */
    Calc build(List<Expr> filters, List<Expr> columns) {
        List<Pair> pairs = containment == null ? keys : Lists.concat(keys, List.of(containment));
        Calc leftRows = with(left.rows(), Lists.map(pairs, Pair::left));
        Calc rightRows = with(right.rows(), Lists.map(pairs, Pair::right));
        int leftWidth = leftRows.width();

        Function<Expr.Ref, Expr> inMatch = ref -> new Expr.Ref(
                left.has(ref.column())
                        ? leftRows.columns().indexOf(left.definition(ref.column()))
                        : leftWidth + rightRows.columns().indexOf(right.definition(ref.column())),
                ref.type());
        Function<Expr.Ref, Expr> inResult = ref -> join.givesRightColumns() || left.has(ref.column())
                ? inMatch.apply(ref)
                : new Expr.Ref(leftWidth + ref.column() - right.offset(), ref.type());

        List<Expr> conditions = Lists.map(residue, condition -> Exprs.mapRefs(condition, inMatch));
        var joined = new Rel.Join(
                join.kind(),
                leftRows.orInput(),
                rightRows.orInput(),
                match(leftRows.columns(), rightRows.columns(), conditions),
                Lists.map(join.calls(), call -> Exprs.map(call, expr -> Exprs.mapRefs(expr, inMatch))),
                join.at());
        return new Calc(
                joined,
                Lists.map(filters, filter -> Exprs.mapRefs(filter, inResult)),
                Lists.map(columns, column -> Exprs.mapRefs(column, inResult)));
    }

    private Match match(List<Expr> leftColumns, List<Expr> rightColumns, List<Expr> conditions) {
        List<Match.Key> byColumn = keys.stream()
                .map(key -> new Match.Key(
                        leftColumns.indexOf(key.left()), rightColumns.indexOf(key.right()), key.nullsEqual()))
                .distinct()
                .sorted(Comparator.comparingInt(Match.Key::right))
                .toList();
        Match.Containment byAddress = containment == null
                ? null
                : new Match.Containment(
                        leftColumns.indexOf(containment.left()),
                        rightColumns.indexOf(containment.right()),
                        longestOnly);
        return new Match(byColumn, byAddress, Exprs.and(conditions));
    }

    private static Calc with(Calc rows, List<Expr> more) {
        List<Expr> columns =
                Lists.concat(rows.columns(), more).stream().distinct().toList();
        return new Calc(rows.input(), rows.filters(), columns);
    }
}
