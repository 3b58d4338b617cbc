package dev.braid.operators.share;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.scan.Use;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of several queries over one stream by the same keys, as one. The conditions that they all have filter
 * the rows, and each query's other conditions become filters on its own calls.
 */
final class Grouping {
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
