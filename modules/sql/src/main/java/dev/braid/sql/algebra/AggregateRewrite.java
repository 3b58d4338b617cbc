package dev.braid.sql.algebra;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Rollup;
import dev.braid.sql.algebra.Rel.Calc;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Turns an aggregate over several seconds' rows into one over each second's partial sums, and makes aggregates that
 * group the same rows by the same keys equal, so that those rows are read and sent once.
 */
final class AggregateRewrite {
    /** Calls whose state grows with the rows aren't forced on an aggregate that doesn't ask for them. */
    private record Grouping(Rel input, List<Expr> keys, Set<AggregateCall> bulkyCalls) {}

    /** An aggregate's rows, and the definitions of the columns that it reads. */
    private record Source(Rel rows, List<Expr> columns, List<Expr> gates, Rollup bounds) {}

    private final Optimizer optimizer;
    private final Map<Grouping, List<AggregateCall>> sharedCalls = new HashMap<>();

    AggregateRewrite(Optimizer optimizer) {
        this.optimizer = optimizer;
    }

    Calc rewrite(Rel.Aggregate aggregate, List<Expr> filters, List<Expr> columns) {
        int keyCount = aggregate.keys().size();
        // Panes are known by the plan of their input, so the query around them leaves that alone.
        boolean ofPanes = isLongWindow(aggregate.input());
        List<Expr> below =
                Lists.filter(filters, filter -> !ofPanes && keyCount > 0 && Exprs.readsOnly(filter, c -> c < keyCount));
        List<Expr> above = Lists.filter(filters, filter -> !below.contains(filter));
        List<Integer> wanted = Lists.filter(Exprs.used(Lists.concat(above, columns)), column -> column >= keyCount);
        List<AggregateCall> ownCalls =
                Lists.map(wanted, column -> aggregate.calls().get(column - keyCount));

        List<Integer> kept = Exprs.used(Lists.concat(aggregate.keys(), Exprs.within(ownCalls)));
        Calc input = optimizer.narrowed(aggregate.input(), Exprs.inline(below, aggregate.keys()), kept);
        UnaryOperator<Expr> onInput = expr -> Exprs.inline(Exprs.narrow(expr, kept), input.columns());
        List<Expr> inputKeys = Lists.map(aggregate.keys(), onInput);
        List<AggregateCall> inputCalls = Lists.map(ownCalls, call -> Exprs.map(call, onInput));

        // A key such as window_end is the same in every row, and is added afterwards.
        List<Expr> varying = Lists.filter(inputKeys, key -> !Exprs.isConstant(key));
        Source source = source(input, Lists.concat(varying, Exprs.within(inputCalls)), keyCount > 0);
        UnaryOperator<Expr> onSource = expr -> Exprs.inline(expr, source.columns());
        List<Expr> keys = varying.isEmpty() && keyCount > 0
                ? List.of(Exprs.NOTHING)
                : Exprs.canonical(Lists.map(varying, onSource));
        List<AggregateCall> needed = Lists.map(inputCalls, call -> Exprs.map(call, onSource));
        List<AggregateCall> calls = ofPanes ? ownCalls(keys, needed) : shared(source.rows(), keys, needed);

        Function<Expr.Ref, Expr> onResult = ref -> {
            if (ref.column() >= keyCount)
                return new Expr.Ref(keys.size() + calls.indexOf(needed.get(wanted.indexOf(ref.column()))), ref.type());
            Expr key = inputKeys.get(ref.column());
            return Exprs.isConstant(key) ? key : new Expr.Ref(keys.indexOf(onSource.apply(key)), ref.type());
        };
        return new Calc(
                new Rel.Aggregate(source.rows(), keys, calls, source.bounds()),
                Lists.concat(source.gates(), Lists.map(above, filter -> Exprs.mapRefs(filter, onResult))),
                Lists.map(columns, column -> Exprs.mapRefs(column, onResult)));
    }

    /** Looks through a span, if the only filters on it say in which seconds its window ends. */
    private static Source source(Calc input, List<Expr> read, boolean keyed) {
        if (input.input() instanceof Rel.Span span
                && read.stream().allMatch(Exprs::isTimeless)
                && input.filters().stream().allMatch(Exprs::isConstant)) {
            if (!keyed && !input.filters().isEmpty())
                throw span.at().refuse("this window doesn't end every second: add GROUP BY window_start, window_end");
            Calc each = Calc.of(span.input());
            return new Source(
                    rowsOf(each),
                    each.columns(),
                    input.filters(),
                    span.isLong() ? span.bounds() : Rollup.bySeconds(span.oldest(), span.newest()));
        }
        return new Source(rowsOf(input), input.input().columnRefs(), List.of(), Rollup.bySeconds(0, 0));
    }

    private static boolean isLongWindow(Rel rel) {
        return rel instanceof Calc calc ? isLongWindow(calc.input()) : rel instanceof Rel.Span span && span.isLong();
    }

    private static List<AggregateCall> ownCalls(List<Expr> keys, List<AggregateCall> needed) {
        if (needed.isEmpty() && keys.isEmpty()) return List.of(AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT));
        return needed.stream()
                .distinct()
                .sorted(Comparator.comparing(AggregateCall::toString))
                .toList();
    }

    private static Rel rowsOf(Calc calc) {
        return Calc.filter(calc.input(), calc.filters()).orInput();
    }

    private List<AggregateCall> shared(Rel rows, List<Expr> keys, List<AggregateCall> needed) {
        var grouping = new Grouping(rows, keys, Set.copyOf(Lists.filter(needed, AggregateCall::growsWithRows)));
        List<AggregateCall> calls = sharedCalls.computeIfAbsent(grouping, _ -> new ArrayList<>());
        for (AggregateCall call : needed) Lists.intern(calls, call);
        if (calls.isEmpty() && keys.isEmpty()) calls.add(AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT));
        return List.copyOf(calls);
    }
}
