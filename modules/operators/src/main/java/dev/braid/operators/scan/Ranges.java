package dev.braid.operators.scan;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.SortedSet;

/** Finds the range that each row's number is in: how many cuts are below it. Null has the last range to itself. */
final class Ranges {
    /** With so many bits of a distance's mantissa, cuts that are 1% apart fall in different buckets. */
    private static final int BUCKET_SHIFT = 52 - 7;

    /** For the last chunk's rows. */
    final int[] found = new int[Chunk.ROWS];

    private final int column;
    private final int cutCount;

    /** Ascending, and then the greatest long as far as a search can look. */
    private final long[] cuts;

    /** For each bucket, how many cuts are in earlier ones. */
    private final int[] starts;

    private final double origin;
    private final int firstStep;
    private final Vector sortable = Vector.of(Type.BIGINT);

    Ranges(int column, SortedSet<Long> given) {
        this.column = column;
        cutCount = given.size();
        origin = given.isEmpty() ? 0 : (double) given.first();
        starts = new int[(given.isEmpty() ? 0 : bucket(given.last())) + 2];
        for (long cut : given) starts[bucket(cut) + 1]++;
        firstStep = Integer.highestOneBit(Arrays.stream(starts).max().orElseThrow());
        for (int bucket = 1; bucket < starts.length; bucket++) starts[bucket] += starts[bucket - 1];
        cuts = Arrays.copyOf(given.stream().mapToLong(Long::longValue).toArray(), cutCount + 2 * firstStep);
        Arrays.fill(cuts, cutCount, cuts.length, Long.MAX_VALUE);
    }

    static int count(int cuts) {
        return cuts + 2;
    }

    /** For each of its ranges, that range among some of its cuts, times a factor. */
    int[] among(SortedSet<Long> fewer, int factor) {
        var ranges = new int[count(cutCount)];
        for (int cut = 0; cut < cutCount; cut++)
            ranges[cut + 1] = ranges[cut] + (fewer.contains(cuts[cut]) ? factor : 0);
        ranges[cutCount + 1] = ranges[cutCount] + factor;
        return ranges;
    }

    void find(Chunk rows) {
        Vector number = rows.column(column);
        int count = rows.size();
        long[] values = number.type().kind() == Type.Kind.DOUBLE ? sortable(number.values(), count) : number.values();
        start(values, count);
        for (int step = firstStep; step > 0; step /= 2) advance(values, step, count);
        if (number.hasNulls()) markNulls(number.nulls(), count);
    }

    private long[] sortable(long[] doubles, int count) {
        long[] values = sortable.reset(count).values();
        for (int i = 0; i < count; i++) values[i] = Order.sortable(doubles[i]);
        return values;
    }

    private void start(long[] values, int count) {
        int last = starts.length - 1;
        for (int i = 0; i < count; i++) found[i] = starts[Math.min(last, bucket(values[i]))];
    }

    /** One step of a binary search, for all rows, so that none waits for another. */
    private void advance(long[] values, int step, int count) {
        for (int i = 0; i < count; i++) found[i] += step & (int) -Order.less(cuts[found[i] + step - 1], values[i]);
    }

    private void markNulls(long[] nulls, int count) {
        int range = cutCount + 1;
        for (int i = 0; i < count; i++) found[i] = Math.max(found[i], range & -(int) nulls[i]);
    }

    /** About the logarithm of its distance from the first cut. It never falls as the value rises. */
    private int bucket(long value) {
        long above = Double.doubleToRawLongBits((double) value - origin);
        return Math.max(0, (int) (above >> BUCKET_SHIFT) - (int) (Double.doubleToRawLongBits(0.5) >> BUCKET_SHIFT));
    }
}
