package dev.braid.operators.expr;

import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Vector;

/** Arithmetic on longs. Overflow and a zero divisor give null. */
record LongMath(Op op) implements Kernel {
    private static final int SMALL_BITS = 31;

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        long[] a = args[0].values();
        long[] b = args[1].values();
        switch (op) {
            case ADD -> add(a, b, out, count);
            case SUBTRACT -> subtract(a, b, out, count);
            case MULTIPLY -> {
                if (areSmall(a, count) && areSmall(b, count)) multiplySmall(a, b, out.values(), count);
                else multiply(a, b, out, count);
            }
            case DIVIDE -> {
                if (args[1].isConstant() && b[0] > 0 && areSmall(b, 1) && areSmall(a, count))
                    divideSmall(a, b[0], out.values(), count);
                else divide(a, b, out, count);
            }
            case MOD -> mod(a, b, out, count);
            default -> bitwise(a, b, out.values(), count);
        }
    }

    private static void add(long[] a, long[] b, Vector out, int count) {
        long[] result = out.values();
        for (int i = 0; i < count; i++) {
            long sum = a[i] + b[i];
            result[i] = sum;
            if (((a[i] ^ sum) & (b[i] ^ sum)) < 0) out.setNull(i);
        }
    }

    private static void subtract(long[] a, long[] b, Vector out, int count) {
        long[] result = out.values();
        for (int i = 0; i < count; i++) {
            long difference = a[i] - b[i];
            result[i] = difference;
            if (((a[i] ^ b[i]) & (a[i] ^ difference)) < 0) out.setNull(i);
        }
    }

    /** Whether all are from 0 to 2^31 - 1. Their loops need no test, and take vector instructions. */
    private static boolean areSmall(long[] values, int count) {
        return Vector.anyBits(values, count) >>> SMALL_BITS == 0;
    }

    private static void multiplySmall(long[] a, long[] b, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = a[i] * b[i];
    }

    /** Multiplies by the reciprocal, which has enough bits to be exact (Granlund and Montgomery). */
    private static void divideSmall(long[] a, long divisor, long[] result, int count) {
        int shift = SMALL_BITS + Long.SIZE - Long.numberOfLeadingZeros(divisor - 1);
        long reciprocal = Math.ceilDiv(1L << shift, divisor);
        for (int i = 0; i < count; i++) result[i] = (a[i] * reciprocal) >>> shift;
    }

    private static void multiply(long[] a, long[] b, Vector out, int count) {
        long[] result = out.values();
        for (int i = 0; i < count; i++) {
            long product = a[i] * b[i];
            result[i] = product;
            if (Math.multiplyHigh(a[i], b[i]) != product >> 63) out.setNull(i);
        }
    }

    private static void divide(long[] a, long[] b, Vector out, int count) {
        long[] result = out.values();
        for (int i = 0; i < count; i++) {
            if (b[i] == 0 || (b[i] == -1 && a[i] == Long.MIN_VALUE)) out.setNull(i);
            else result[i] = a[i] / b[i];
        }
    }

    private static void mod(long[] a, long[] b, Vector out, int count) {
        long[] result = out.values();
        for (int i = 0; i < count; i++) {
            if (b[i] == 0) out.setNull(i);
            else result[i] = a[i] % b[i];
        }
    }

    private void bitwise(long[] a, long[] b, long[] result, int count) {
        for (int i = 0; i < count; i++)
            result[i] = op == Op.BIT_AND ? a[i] & b[i] : op == Op.BIT_OR ? a[i] | b[i] : a[i] ^ b[i];
    }
}
