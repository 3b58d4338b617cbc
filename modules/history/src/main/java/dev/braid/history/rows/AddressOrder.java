package dev.braid.history.rows;

import dev.braid.frame.Net;
import dev.braid.frame.NetColumn;
import org.jspecify.annotations.Nullable;

/** Sorts rows by the leading bits of an address. Neighbours then share most of their text, and have like values. */
final class AddressOrder {
    private static final int ROW_BITS = 17;
    private static final int DIGIT_BITS = 12;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    static final int MOST_ROWS = 1 << ROW_BITS;

    private long[] keys = new long[0];
    private long[] spare = new long[0];
    private int[] order = new int[0];

    /** The array is valid up to the count, and until the next call. Without a column the rows stay as they are. */
    int[] of(@Nullable NetColumn addresses, int from, int count) {
        if (order.length < count) {
            keys = new long[count];
            spare = new long[count];
            order = new int[count];
        }
        for (int i = 0; i < count; i++)
            keys[i] = addresses == null ? i : (leadingBits(addresses, from + i) & -MOST_ROWS) | i;
        for (int shift = ROW_BITS; addresses != null && shift < Long.SIZE; shift += DIGIT_BITS)
            sortByDigit(shift, count);
        for (int i = 0; i < count; i++) order[i] = from + ((int) keys[i] & (MOST_ROWS - 1));
        return order;
    }

    private static long leadingBits(NetColumn addresses, int row) {
        return (long) (addresses.shapes()[row] / Net.V6) << 63 | addresses.highs()[row] >>> 1;
    }

    private void sortByDigit(int shift, int count) {
        long[] unsorted = keys;
        long[] sorted = spare;
        var starts = new int[DIGIT_MASK + 2];
        for (int i = 0; i < count; i++) starts[((int) (unsorted[i] >>> shift) & DIGIT_MASK) + 1]++;
        for (int digit = 1; digit < starts.length; digit++) starts[digit] += starts[digit - 1];
        for (int i = 0; i < count; i++) sorted[starts[(int) (unsorted[i] >>> shift) & DIGIT_MASK]++] = unsorted[i];
        keys = sorted;
        spare = unsorted;
    }
}
