package dev.braid.operators.vector;

import dev.braid.frame.Net;
import dev.braid.operators.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The total order of values and rows. */
public final class Order {
    private Order() {}

    /** The given keys, then every other column, ascending with nulls last. */
    public static List<SortKey> total(List<SortKey> keys, int columns) {
        var all = new ArrayList<>(keys);
        var used = new BitSet();
        for (SortKey key : keys) used.set(key.column());
        for (int c = 0; c < columns; c++) if (!used.get(c)) all.add(new SortKey(c, false, false));
        return all;
    }

    public static int compareRows(List<SortKey> keys, Chunk left, int leftRow, Chunk right, int rightRow) {
        for (int k = 0; k < keys.size(); k++) {
            SortKey key = keys.get(k);
            Vector a = left.column(key.column());
            Vector b = right.column(key.column());
            int nulls = Boolean.compare(a.isNull(leftRow), b.isNull(rightRow));
            if (nulls != 0) return key.nullsFirst() ? -nulls : nulls;
            int values = compare(a, leftRow, b, rightRow);
            if (values != 0) return key.descending() ? -values : values;
        }
        return 0;
    }

    /** Which of two times' rows came first: the one with the earlier own time, and then the one with the earlier place in its input. */
    public static int compareInInput(Vector a, int aRow, Vector b, int bRow) {
        int times = Long.compare(a.ownTime(aRow), b.ownTime(bRow));
        return times != 0 ? times : Long.compare(a.place(aRow), b.place(bRow));
    }

    /** Whether each row comes after the one before, in the {@linkplain #total total order} of all its columns. */
    public static boolean ascends(Chunk rows) {
        // For each pair of neighbours, the sign of the first difference.
        var signs = new byte[Math.max(0, rows.size() - 1)];
        for (Vector column : rows.columns()) {
            if (column.isConstant()) continue;
            compareNeighbours(column.nulls(), -1, 0, signs);
            switch (column.type().kind()) {
                case BOOLEAN, BIGINT, DECIMAL, TIMESTAMP -> compareNeighbours(column.values(), -1, 0, signs);
                case DOUBLE, VARCHAR -> {
                    for (int i = 0; i < signs.length; i++)
                        if (signs[i] == 0) signs[i] = (byte) Integer.signum(compare(column, i + 1, column, i));
                }
                case INET, CIDR -> {
                    compareNeighbours(column.lane(Vector.SHAPE), Net.V6, 0, signs);
                    compareNeighbours(column.lane(Vector.HIGH), -1, Long.MIN_VALUE, signs);
                    compareNeighbours(column.lane(Vector.LOW), -1, Long.MIN_VALUE, signs);
                    compareNeighbours(column.lane(Vector.SHAPE), -1, 0, signs);
                }
            }
        }
        int all = 0;
        for (byte sign : signs) all |= sign - 1;
        return all == 0;
    }

    private static void compareNeighbours(long[] lane, long mask, long flip, byte[] signs) {
        if ((Vector.varyingBits(lane, signs.length + 1) & mask) == 0) return;
        for (int i = 0; i < signs.length; i++)
            if (signs[i] == 0) signs[i] = (byte) Long.compare((lane[i + 1] & mask) ^ flip, (lane[i] & mask) ^ flip);
    }

    /** Compares values of one type, taking no notice of nulls. */
    public static int compare(Vector a, int aRow, Vector b, int bRow) {
        return switch (a.type().kind()) {
            case BOOLEAN, BIGINT, DECIMAL, TIMESTAMP -> Long.compare(a.values()[aRow], b.values()[bRow]);
            case DOUBLE -> Long.compare(sortable(a.values()[aRow]), sortable(b.values()[bRow]));
            case VARCHAR -> compareText(a.texts()[aRow], b.texts()[bRow]);
            case INET, CIDR -> Boxes.net(a, aRow).compareTo(Boxes.net(b, bRow));
        };
    }

    /** 1 if {@code a < b}, and otherwise 0, with no branch. */
    public static long less(long a, long b) {
        long difference = a - b;
        return (difference ^ ((a ^ b) & (difference ^ a))) >>> 63;
    }

    /** Turns a double's bits into a long that sorts as the double does, and back. */
    public static long sortable(long doubleBits) {
        return doubleBits ^ (doubleBits >> 63 >>> 1);
    }

    /** By code point, which is the order of UTF-8 bytes. */
    public static int compareText(String a, String b) {
        int shared = Math.min(a.length(), b.length());
        for (int i = 0; i < shared; i++)
            if (a.charAt(i) != b.charAt(i)) return Integer.compare(a.codePointAt(i), b.codePointAt(i));
        return Integer.compare(a.length(), b.length());
    }
}
