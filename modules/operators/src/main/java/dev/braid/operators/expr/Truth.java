package dev.braid.operators.expr;

import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Vector;
import java.util.EnumSet;
import java.util.Set;

/** Whether a comparison, an AND or an OR is true, for a filter that needn't know if it is otherwise false or null. */
record Truth(Op op) implements Kernel {
    static final Set<Op> OPS = EnumSet.of(
            Op.AND, Op.OR, Op.EQUAL, Op.NOT_EQUAL, Op.LESS, Op.LESS_OR_EQUAL, Op.GREATER, Op.GREATER_OR_EQUAL);

    @Override
    public boolean strict() {
        return false;
    }

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        long[] result = out.values();
        if (op == Op.AND || op == Op.OR) {
            for (int i = Math.min(1, args.length - 1); i < args.length; i++) {
                long[] before = i <= 1 ? args[0].values() : result;
                if (op == Op.AND) and(before, args[i].values(), result, count);
                else or(before, args[i].values(), result, count);
            }
            return;
        }
        new Comparison(op).apply(args, out, count);
        for (Vector arg : args) if (arg.hasNulls()) clear(arg.nulls(), result, count);
    }

    private static void and(long[] a, long[] b, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = a[i] & b[i];
    }

    private static void or(long[] a, long[] b, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = a[i] | b[i];
    }

    private static void clear(long[] nulls, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] &= ~nulls[i];
    }
}
