package dev.braid.sql.algebra;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.sql.algebra.Rel.Calc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Moves a join's conditions to its sides where it can, and picks the side to index. */
final class JoinRewrite {
    private final Optimizer optimizer;
    private final Rel.Join join;
    private final int leftWidth;
    private final Match.@Nullable Containment longest;
    private final List<Expr> leftFilters = new ArrayList<>();
    private final List<Expr> rightFilters = new ArrayList<>();
    private final List<Expr> conditions = new ArrayList<>();
    private final List<Expr> above = new ArrayList<>();

    JoinRewrite(Optimizer optimizer, Rel.Join join) {
        this.optimizer = optimizer;
        this.join = join;
        leftWidth = join.left().width();
        longest = join.match().containment();
    }

    Calc rewrite(List<Expr> filters, List<Expr> columns) {
        sort(filters);
        copyFiltersAcrossKeys();
        copyFiltersOnPlaces();
        List<Expr> matching = Lists.concat(conditions, Exprs.within(join.calls()));
        var read = new TreeSet<>(Exprs.used(matching));
        for (int column : Exprs.used(Lists.concat(above, columns)))
            if (column < leftWidth || join.givesRightColumns()) read.add(column);
        if (longest != null) read.addAll(List.of(longest.left(), leftWidth + longest.right()));
        List<Integer> leftKept = List.copyOf(read.headSet(leftWidth));
        List<Integer> rightKept = Lists.map(read.tailSet(leftWidth), column -> column - leftWidth);

        var left = new JoinSide(optimizer.narrowed(join.left(), leftFilters, leftKept), leftKept, 0);
        var right = new JoinSide(
                optimizer.narrowed(join.right(), Lists.map(rightFilters, f -> Exprs.shift(f, -leftWidth)), rightKept),
                rightKept,
                leftWidth);
        JoinMatcher matcher = new JoinMatcher(join, left, right, conditions);
        if (isPlainInner()) {
            var swapped = new JoinMatcher(join, right, left, conditions);
            if (swapped.merit() > matcher.merit()) matcher = swapped;
        }
        return matcher.build(above, columns);
    }

    private boolean isPlainInner() {
        return join.kind() == JoinKind.INNER && longest == null;
    }

    /** Whether a left row without a match is dropped. */
    private boolean needsMatch() {
        return join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    }

    private void sort(List<Expr> filters) {
        var on = new ArrayList<>(Exprs.conjuncts(join.match().condition()));
        boolean full = join.kind() == JoinKind.FULL;
        for (Expr filter : filters)
            if (!full && Exprs.readsOnly(filter, column -> column < leftWidth)) leftFilters.add(filter);
            else (isPlainInner() ? on : above).add(filter);
        for (Expr condition : on)
            if (!full && Exprs.readsOnly(condition, column -> column >= leftWidth)) rightFilters.add(condition);
            else if (needsMatch() && Exprs.readsOnly(condition, column -> column < leftWidth))
                leftFilters.add(condition);
            else conditions.add(condition);
    }

    /** With {@code a.region = b.region}, a filter on one region holds for the other, whose sites can be left out too. */
    private void copyFiltersAcrossKeys() {
        var twins = new HashMap<Integer, Expr>();
        for (Expr condition : conditions)
            if (Exprs.is(condition, Op.EQUAL)
                    && Exprs.args(condition).get(0) instanceof Expr.Ref a
                    && Exprs.args(condition).get(1) instanceof Expr.Ref b
                    && a.type().equals(b.type())
                    && (a.column() < leftWidth) != (b.column() < leftWidth)) {
                twins.putIfAbsent(a.column(), b);
                twins.putIfAbsent(b.column(), a);
            }
        List<Expr> fromLeft = onTwins(leftFilters, twins);
        if (needsMatch()) leftFilters.addAll(onTwins(rightFilters, twins));
        rightFilters.addAll(fromLeft);
    }

    /** The same for a filter or an equality that lies within a side, as in a chain of joins. */
    private void copyFiltersOnPlaces() {
        if (join.kind() == JoinKind.FULL) return;
        TextFacts apart = optimizer.factsOfSides(join).and(Lists.concat(leftFilters, rightFilters));
        var known = new HashSet<>(apart.conditions());
        List<Expr> keys = Lists.filter(
                conditions, condition -> Exprs.used(List.of(condition)).size() == 2);
        for (Expr implied : apart.and(keys).conditions()) {
            if (known.contains(implied)) continue;
            int column = Exprs.used(List.of(implied)).getFirst();
            boolean onLeft = column < leftWidth;
            boolean helps = onLeft
                    ? needsMatch() && Optimizer.isPlace(join.left(), column)
                    : Optimizer.isPlace(join.right(), column - leftWidth);
            if (helps) (onLeft ? leftFilters : rightFilters).add(implied);
        }
    }

    private static List<Expr> onTwins(List<Expr> filters, Map<Integer, Expr> twins) {
        return filters.stream()
                .filter(filter -> !Exprs.isConstant(filter) && Exprs.readsOnly(filter, twins::containsKey))
                .map(filter -> Exprs.mapRefs(filter, ref -> twins.getOrDefault(ref.column(), ref)))
                .toList();
    }
}
