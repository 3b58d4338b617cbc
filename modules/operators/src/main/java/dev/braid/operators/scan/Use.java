package dev.braid.operators.scan;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One query's aggregate over the rows of a scan that pass all the conditions.
 *
 * @param ownCalls the calls as the query's own plan has them
 */
public record Use(List<Expr> conditions, List<Expr> keys, List<AggregateCall> calls, List<AggregateCall> ownCalls) {
    /** A place for the source that doesn't depend on which added columns a query reads. */
    public static final int PAST_ANY_COLUMN = 1 << 30;

    /** One row can make these take long, or much memory. */
    private static final Set<Op> COSTLY = EnumSet.of(
            Op.CONCAT,
            Op.UPPER,
            Op.LOWER,
            Op.SUBSTRING,
            Op.POSITION,
            Op.REPLACE,
            Op.TRIM,
            Op.TRIM_LEADING,
            Op.TRIM_TRAILING,
            Op.SPLIT_PART,
            Op.LIKE,
            Op.REGEXP_MATCHES,
            Op.REGEXP_EXTRACT,
            Op.REGEXP_REPLACE);

    /**
     * Null unless the operator is such an aggregate. A query's scan lacks the added columns that it doesn't read, so its
     * source, site and region are renumbered, for a scan that has them from {@code sourceColumn} on.
     */
    public static @Nullable Use of(Operator operator, List<Operator> program, int sourceColumn) {
        if (!(operator instanceof Operator.Aggregate(int input, List<Expr> keys, List<AggregateCall> calls)))
            return null;
        var conditions = new ArrayList<Expr>();
        while (program.get(input) instanceof Operator.Filter filter) {
            conditions.addAll(
                    filter.condition() instanceof Expr.Call call && call.op() == Op.AND
                            ? call.args()
                            : List.of(filter.condition()));
            input = filter.input();
        }
        if (!(program.get(input) instanceof Operator.Scan scan)) return null;
        int own = scan.schema().size();
        Function<Expr.Ref, Expr> move =
                ref -> ref.column() < own ? ref : new Expr.Ref(ref.column() - own + sourceColumn, ref.type());
        return new Use(
                Expr.withColumns(conditions, move),
                Expr.withColumns(keys, move),
                calls.stream()
                        .map(call -> new AggregateCall(
                                call.kind(),
                                Expr.withColumns(call.args(), move),
                                call.distinct(),
                                call.filter() == null ? null : call.filter().withColumns(move),
                                call.fraction(),
                                call.type()))
                        .toList(),
                calls);
    }

    /**
     * By operator, those that a {@link SharedScan} computes for a program. None if it needs the scanned rows for anything
     * else, or if they have costly functions, which must neither hold up other stages nor see rows that a filter drops.
     */
    public static Map<Integer, Use> allOf(List<Operator> program) {
        var uses = new LinkedHashMap<Integer, Use>();
        var scanned = new HashSet<Integer>();
        for (int index = 0; index < program.size(); index++) {
            Operator operator = program.get(index);
            boolean readsRows = operator.reads().stream().anyMatch(scanned::contains);
            if (operator instanceof Operator.Scan || (readsRows && operator instanceof Operator.Filter))
                scanned.add(index);
            else if (of(operator, program, PAST_ANY_COLUMN) instanceof Use use && !use.isCostly()) uses.put(index, use);
            else if (readsRows) return Map.of();
        }
        return scanned.contains(program.size() - 1) ? Map.of() : uses;
    }

    public Use withCalls(List<Integer> positions) {
        return new Use(
                conditions,
                keys,
                positions.stream().map(calls::get).toList(),
                positions.stream().map(ownCalls::get).toList());
    }

    /** Whether its keys are known to take few values at a site: they depend on the source, or on an address's family. */
    public boolean hasFewKeys(int sourceColumn) {
        return keys.stream().allMatch(key -> isCoarse(key, sourceColumn));
    }

    private boolean isCostly() {
        Stream<Expr> ofCalls =
                calls.stream().flatMap(call -> Stream.concat(call.args().stream(), Stream.ofNullable(call.filter())));
        return Stream.concat(Stream.concat(conditions.stream(), keys.stream()), ofCalls)
                .flatMap(expr -> expr.terms().stream())
                .anyMatch(term -> term instanceof Expr.UserCall
                        || (term instanceof Expr.Call call && COSTLY.contains(call.op())));
    }

    private static boolean isCoarse(Expr key, int sourceColumn) {
        return switch (key) {
            case Expr.Ref ref -> ref.column() >= sourceColumn || ref.type().equals(Type.BOOLEAN);
            case Expr.Literal _ -> true;
            case Expr.UserCall _ -> false;
            case Expr.Call(Op op, List<Expr> args, Type type) ->
                op == Op.FAMILY
                        || type.equals(Type.BOOLEAN)
                        || args.stream().allMatch(arg -> isCoarse(arg, sourceColumn));
        };
    }
}
