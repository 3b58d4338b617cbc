package dev.braid.operators.expr;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;

/** Compares two values of one type, or two exact numbers. The loops over longs have no branches. */
record Comparison(Op op) implements Kernel {
    @Override
    public boolean strict() {
        return op != Op.NOT_DISTINCT;
    }

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        long[] result = out.values();
        switch (op) {
            case LESS -> less(args[0], args[1], 0, result, count);
            case GREATER -> less(args[1], args[0], 0, result, count);
            case LESS_OR_EQUAL -> less(args[1], args[0], 1, result, count);
            case GREATER_OR_EQUAL -> less(args[0], args[1], 1, result, count);
            default -> {
                differ(args[0], args[1], result, count);
                if (op == Op.NOT_DISTINCT) markDifferences(args[0].nulls(), args[1].nulls(), result, count);
                if (op != Op.NOT_EQUAL) Logic.not(result, result, count);
            }
        }
    }

    private static void less(Vector a, Vector b, long flip, long[] result, int count) {
        if (a.laneCount() != 1 || a.type().scale() != b.type().scale())
            for (int i = 0; i < count; i++) result[i] = (compare(a, b, i) >>> 31) ^ flip;
        else if (a.type().kind() == Type.Kind.DOUBLE) lessDoubles(a.values(), b.values(), flip, result, count);
        else lessLongs(a.values(), b.values(), flip, result, count);
    }

    private static void lessLongs(long[] a, long[] b, long flip, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = Order.less(a[i], b[i]) ^ flip;
    }

    private static void lessDoubles(long[] a, long[] b, long flip, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = Order.less(Order.sortable(a[i]), Order.sortable(b[i])) ^ flip;
    }

    private static void differ(Vector a, Vector b, long[] result, int count) {
        if (a.isText() && a.isConstant() && b.isConstant())
            Arrays.fill(result, 0, count, a.texts()[0].equals(b.texts()[0]) ? 0 : 1);
        else if (a.isText() && b.isConstant()) differ(a.texts(), b.texts()[0], result, count);
        else if (a.isText() && a.isConstant()) differ(b.texts(), a.texts()[0], result, count);
        else if (a.isText()) for (int i = 0; i < count; i++) result[i] = a.texts()[i].equals(b.texts()[i]) ? 0 : 1;
        else if (a.type().scale() != b.type().scale())
            for (int i = 0; i < count; i++) result[i] = compare(a, b, i) == 0 ? 0 : 1;
        else {
            Arrays.fill(result, 0, count, 0);
            for (int lane = 0; lane < a.laneCount(); lane++) markDifferences(a.lane(lane), b.lane(lane), result, count);
        }
    }

    /** Hashes settle most rows with no branch to mispredict. The others are listed, and are then nearly all equal. */
    private static void differ(String[] texts, String constant, long[] result, int count) {
        int hash = constant.hashCode();
        int alike = 0;
        var rows = new int[count];
        for (int i = 0; i < count; i++) {
            int difference = texts[i].hashCode() ^ hash;
            int differs = (difference | -difference) >>> 31;
            result[i] = differs;
            rows[alike] = i;
            alike += 1 - differs;
        }
        for (int i = 0; i < alike; i++) if (!texts[rows[i]].equals(constant)) result[rows[i]] = 1;
    }

    private static void markDifferences(long[] a, long[] b, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] |= ((a[i] - b[i]) | (b[i] - a[i])) >>> 63;
    }

    private static int compare(Vector a, Vector b, int row) {
        if (a.type().scale() == b.type().scale()) return Order.compare(a, row, b, row);
        return Casts.exact(Boxes.getPresent(a, row)).compareTo(Casts.exact(Boxes.getPresent(b, row)));
    }
}
