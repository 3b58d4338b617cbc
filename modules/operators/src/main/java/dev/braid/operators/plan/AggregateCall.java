package dev.braid.operators.plan;

import dev.braid.frame.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over the rows that pass {@code filter} and whose arguments aren't null.
 *
 * @param distinct whether each value counts once
 * @param fraction a percentile's rank as an exact decimal from 0 to 1, and null for other functions
 */
public record AggregateCall(
        Kind kind,
        List<Expr> args,
        boolean distinct,
        @Nullable Expr filter,
        @Nullable String fraction,
        Type type) {

    /** All but COUNT give null over no rows. */
    public enum Kind {
        /** With no argument, counts rows. */
        COUNT,
        /** Exact, and rounded once. Null if the whole doesn't fit, whatever the partial sums did. */
        SUM,
        /** Truncates if the type is BIGINT. */
        AVG,
        /** Of any type. Over booleans, MIN is BOOL_AND and MAX is BOOL_OR. */
        MIN,
        MAX,
        /** The first argument where the second is least. Ties go to the least first argument. */
        ARG_MIN,
        /** The first argument where the second is greatest. Ties go to the least first argument. */
        ARG_MAX,
        VAR_POP,
        VAR_SAMP,
        STDDEV_POP,
        STDDEV_SAMP,
        /** The value of rank max(1, ⌈fraction · count⌉). */
        PERCENTILE_DISC,
        PERCENTILE_CONT
    }

    public static AggregateCall of(Kind kind, Type type, Expr... args) {
        return new AggregateCall(kind, List.of(args), false, null, null, type);
    }

    /** Whether its state keeps the values that it has seen. */
    public boolean growsWithRows() {
        return distinct || fraction != null;
    }

    public AggregateCall where(Expr condition) {
        return new AggregateCall(kind, args, distinct, condition, fraction, type);
    }
}
