package dev.braid.operators.expr;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Vector;

/** See {@link dev.braid.operators.plan.Op#COARSEN}. An exact percentile of such values is an approximate one that merges in any order. */
final class Coarsening implements Kernel {
    private static final int KEPT_BITS = 7;
    private static final int DROPPED_OF_DOUBLE = Double.PRECISION - KEPT_BITS;

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        long[] exact = args[0].values();
        long[] coarse = out.values();
        if (out.type().equals(Type.DOUBLE)) for (int i = 0; i < count; i++) coarse[i] = ofDouble(exact[i]);
        else for (int i = 0; i < count; i++) coarse[i] = ofInteger(exact[i]);
    }

    private static long ofDouble(long bits) {
        return Math.abs(Double.longBitsToDouble(bits)) < Double.MIN_NORMAL ? bits : middle(bits, DROPPED_OF_DOUBLE);
    }

    private static long ofInteger(long value) {
        long size = Math.abs(Math.max(value, -Long.MAX_VALUE));
        return Long.signum(value) * middle(size, Math.max(0, Long.SIZE - KEPT_BITS - Long.numberOfLeadingZeros(size)));
    }

    private static long middle(long bits, int dropped) {
        return (bits & (-1L << dropped)) | ((1L << dropped) >> 1);
    }
}
