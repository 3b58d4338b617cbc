package dev.braid.sql.stage;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Late materialisation of a top-N over groups: the winning keys are found from the ranking's own aggregates, and the
 * other aggregates travel for those keys alone. See journal/rank-first.md for when that pays.
 *
 * @param winners has the aggregate's keys as its first columns, and every group that the top-N gives or skips
 * @param toleratesExtraGroups whether the ranking reads only rare rows, and a group that loses would also lose with only
 *     some of its rows
 */
record RankFirst(Rel.Aggregate aggregate, Rel.TopN winners, boolean toleratesExtraGroups) {
    private static final AggregateCall COUNT_ROWS = AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT);

    /** Null if the rewrite doesn't apply, or would save little. */
    static @Nullable RankFirst of(Rel.TopN top) {
        Rel.Calc calc = Rel.Calc.of(top.input());
        boolean breaksTies = top.ranking() == Ranking.NONE || top.ranking() == Ranking.ROW_NUMBER;
        if (!(calc.input() instanceof Rel.Aggregate aggregate)
                || aggregate.keys().isEmpty()
                || aggregate.oldest() > 0
                || !top.groups().isEmpty()
                || top.limit() == Rel.TopN.NO_LIMIT
                || !breaksTies) return null;
        List<SortKey> order = decidingOrder(top, calc, aggregate.keys().size());
        if (order == null) return null;
        List<Expr> sortedBy = Lists.map(order, key -> calc.columns().get(key.column()));
        var ranking = new Criteria(aggregate, calc.filters(), sortedBy);
        Criteria ofExceptions = ranking.overExceptions();
        Criteria chosen = ofExceptions != null ? ofExceptions : ranking.withoutUnusedCalls();
        boolean savesBulk = aggregate.calls().stream()
                .anyMatch(
                        call -> call.growsWithRows() && !chosen.groups().calls().contains(call));
        if (ofExceptions == null && !savesBulk) return null;
        return new RankFirst(
                aggregate,
                chosen.best(order, top.offset() + top.limit()),
                ofExceptions != null && order.getFirst().descending() && ranking.onlyDemandsMore());
    }

    /** Ties go by all columns in turn. Once the order has passed every key, nothing after it matters. */
    private static @Nullable List<SortKey> decidingOrder(Rel.TopN top, Rel.Calc calc, int keyCount) {
        var order = new ArrayList<SortKey>();
        var unseen = new ArrayList<>(calc.input().columnRefs().subList(0, keyCount));
        for (SortKey key : Lists.concat(
                top.order(), Lists.map(Lists.upTo(calc.width()), column -> new SortKey(column, false, false)))) {
            order.add(key);
            unseen.remove(calc.columns().get(key.column()));
            if (unseen.isEmpty()) return order;
        }
        return null;
    }

    /** What decides which groups win. The expressions are over the aggregate's columns. */
    private record Criteria(Rel.Aggregate groups, List<Expr> filters, List<Expr> sortedBy) {
        Rel.TopN best(List<SortKey> directions, long count) {
            int keyCount = groups.keys().size();
            List<Expr> columns = Lists.concat(groups.columnRefs().subList(0, keyCount), sortedBy);
            List<SortKey> order = Lists.map(
                    Lists.upTo(directions.size()),
                    i -> new SortKey(
                            keyCount + i,
                            directions.get(i).descending(),
                            directions.get(i).nullsFirst()));
            return new Rel.TopN(new Rel.Calc(groups, filters, columns), List.of(), order, 0, count, Ranking.NONE);
        }

        /** Whether a group that fails the filters would also fail them with a lower score. */
        boolean onlyDemandsMore() {
            return filters.stream()
                    .allMatch(filter -> demandsSome(filter, sortedBy.getFirst())
                            || Exprs.readsOnly(
                                    filter, column -> column < groups.keys().size()));
        }

        Criteria withoutUnusedCalls() {
            int keyCount = groups.keys().size();
            List<Integer> used = Lists.filter(Exprs.used(Lists.concat(filters, sortedBy)), c -> c >= keyCount);
            List<Integer> kept = Lists.concat(Lists.upTo(keyCount), used);
            return over(
                    groups.input(),
                    Lists.map(used, column -> groups.calls().get(column - keyCount)),
                    expr -> Exprs.narrow(expr, kept));
        }

        /** If only groups with some null count, and only by how many they have, then no other row need be read. */
        @Nullable
        Criteria overExceptions() {
            Expr score = sortedBy.getFirst();
            Expr exception = countedNulls(score);
            if (exception == null || filters.stream().noneMatch(filter -> demandsSome(filter, score))) return null;
            int keyCount = groups.keys().size();
            if (!Lists.concat(filters, sortedBy).stream()
                    .allMatch(expr -> Exprs.readsOnly(replace(expr, score, Exprs.NOTHING), c -> c < keyCount)))
                return null;
            Rel.Calc rows = Rel.Calc.of(groups.input());
            List<Expr> conditions = Lists.concat(rows.filters(), List.of(Exprs.inline(exception, rows.columns())));
            return over(
                    new Rel.Calc(rows.input(), conditions, rows.columns()),
                    List.of(COUNT_ROWS),
                    expr -> replace(expr, score, new Expr.Ref(keyCount, Type.BIGINT)));
        }

        private Criteria over(Rel rows, List<AggregateCall> calls, UnaryOperator<Expr> change) {
            return new Criteria(
                    new Rel.Aggregate(rows, groups.keys(), calls),
                    Lists.map(filters, change),
                    Lists.map(sortedBy, change));
        }

        /** The condition {@code x IS NULL}, if the score is a count of such rows in either of its usual spellings. */
        private @Nullable Expr countedNulls(Expr score) {
            AggregateCall call = callOf(score);
            if (call != null) {
                Expr filter = call.filter();
                return filter != null && Exprs.is(filter, Op.IS_NULL) && call.equals(COUNT_ROWS.where(filter))
                        ? filter
                        : null;
            }
            if (!Exprs.is(score, Op.SUBTRACT)
                    || !COUNT_ROWS.equals(callOf(Exprs.args(score).getFirst()))) return null;
            AggregateCall present = callOf(Exprs.args(score).getLast());
            if (present == null || present.args().size() != 1) return null;
            Expr value = present.args().getFirst();
            return present.equals(AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT, value))
                    ? Exprs.test(Op.IS_NULL, value)
                    : null;
        }

        private @Nullable AggregateCall callOf(Expr expr) {
            int keyCount = groups.keys().size();
            return expr instanceof Expr.Ref ref && ref.column() >= keyCount
                    ? groups.calls().get(ref.column() - keyCount)
                    : null;
        }
    }

    /** Whether the filter fails when the count is 0. */
    private static boolean demandsSome(Expr filter, Expr count) {
        List<Expr> args = Exprs.args(filter);
        if (args.size() != 2
                || !args.getFirst().equals(count)
                || !(args.getLast() instanceof Expr.Literal(String text, Type type))
                || text == null
                || !type.equals(Type.BIGINT)) return false;
        long bound = Long.parseLong(text);
        return Exprs.is(filter, Op.GREATER) ? bound >= 0 : Exprs.is(filter, Op.GREATER_OR_EQUAL) && bound > 0;
    }

    private static Expr replace(Expr expr, Expr term, Expr by) {
        if (expr.equals(term)) return by;
        return expr instanceof Expr.Call call
                ? new Expr.Call(call.op(), Lists.map(call.args(), arg -> replace(arg, term, by)), call.type())
                : expr;
    }
}
