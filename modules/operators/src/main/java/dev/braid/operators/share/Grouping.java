package dev.braid.operators.share;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of several queries over one stream by the same keys, as one. The conditions that they all have filter
 * the rows, and each query's other conditions become filters on its own calls.
 */
final class Grouping {
    /**
     * One query's aggregate over the rows of a scan that pass all the conditions.
     *
     * @param ownCalls the calls as the query's own plan has them
     */
    record Use(List<Expr> conditions, List<Expr> keys, List<AggregateCall> calls, List<AggregateCall> ownCalls) {
        /**
         * Null unless the operator is such an aggregate. A query's scan lacks the added columns that it doesn't read, so
         * its source, site and region are renumbered, for a scan that has them from {@code sourceColumn} on.
         */
        static @Nullable Use of(Operator operator, List<Operator> program, int sourceColumn) {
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
            var move = new Renumbering(scan.schema().size(), sourceColumn);
            return new Use(
                    move.all(conditions),
                    move.all(keys),
                    calls.stream().map(move::call).toList(),
                    calls);
        }

        Use withCalls(List<Integer> positions) {
            return new Use(
                    conditions,
                    keys,
                    positions.stream().map(calls::get).toList(),
                    positions.stream().map(ownCalls::get).toList());
        }

        /** Whether its keys are known to take few values at a site: they depend on the source, or on an address's family. */
        boolean hasFewKeys(int sourceColumn) {
            return keys.stream().allMatch(key -> isCoarse(key, sourceColumn));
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

    /** Moves the columns from one position on to another. */
    private record Renumbering(int from, int to) {
        List<Expr> all(List<Expr> exprs) {
            return exprs.stream().map(this::one).toList();
        }

        AggregateCall call(AggregateCall call) {
            Expr filter = call.filter() == null ? null : one(call.filter());
            return new AggregateCall(
                    call.kind(), all(call.args()), call.distinct(), filter, call.fraction(), call.type());
        }

        private Expr one(Expr expr) {
            return switch (expr) {
                case Expr.Ref(int column, Type type) -> column < from ? expr : new Expr.Ref(column - from + to, type);
                case Expr.Literal _ -> expr;
                case Expr.Call(Op op, List<Expr> args, Type type) -> new Expr.Call(op, all(args), type);
                case Expr.UserCall(String className, String method, List<Expr> args, Type type) ->
                    new Expr.UserCall(className, method, all(args), type);
            };
        }
    }

    private final List<Use> uses = new ArrayList<>();

    void add(Use use) {
        uses.add(use);
    }

    List<AggregateCall> calls() {
        var calls = new LinkedHashSet<AggregateCall>();
        for (Use use : uses) calls.addAll(neededBy(use));
        return List.copyOf(calls);
    }

    /** A query's calls as they are shared, and then its {@link #presence} if it has one. */
    List<AggregateCall> neededBy(Use use) {
        var calls = new ArrayList<AggregateCall>();
        Expr own = ownCondition(use);
        for (AggregateCall call : use.calls())
            calls.add(
                    own == null
                            ? call
                            : call.where(
                                    call.filter() == null ? own : Expr.call(Op.AND, Type.BOOLEAN, own, call.filter())));
        if (presence(use) instanceof AggregateCall count) calls.add(count);
        return calls;
    }

    /** The count that tells which of the shared keys a query has, or null if it has them all. */
    @Nullable
    AggregateCall presence(Use use) {
        Expr own = ownCondition(use);
        return own == null
                ? null
                : AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT).where(own);
    }

    /** The conditions that all the queries have. */
    List<Expr> common() {
        var common = new ArrayList<>(uses.getFirst().conditions());
        for (Use use : uses) common.retainAll(use.conditions());
        return common;
    }

    private @Nullable Expr ownCondition(Use use) {
        var own = new ArrayList<>(use.conditions());
        own.removeAll(common());
        return and(own);
    }

    static @Nullable Expr and(List<Expr> conditions) {
        if (conditions.isEmpty()) return null;
        return conditions.size() == 1
                ? conditions.getFirst()
                : new Expr.Call(Op.AND, List.copyOf(conditions), Type.BOOLEAN);
    }
}
