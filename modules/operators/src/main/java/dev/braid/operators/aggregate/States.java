package dev.braid.operators.aggregate;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Prefetch;
import dev.braid.operators.vector.Vector;
import java.util.function.IntConsumer;

/** An aggregation's state for groups that are numbered from 0. Chunks hold its columns from column {@code at} on. */
public final class States {
    private static final int LONGS_IN_CACHE_LINE = 8;

    private final Aggregation.Part[] parts;
    private final Accumulator[] accumulators;
    private final int width;
    private int groups;
    private int capacity;

    public States(Aggregation aggregation) {
        this(aggregation, 1);
    }

    /** With a group's sums and extremes in one cache line, for rows that come in no order. It can't {@link #forget}. */
    public static States sideBySide(Aggregation aggregation) {
        return new States(aggregation, LONGS_IN_CACHE_LINE);
    }

    private States(Aggregation aggregation, int together) {
        parts = aggregation.parts().toArray(new Aggregation.Part[0]);
        accumulators = new Accumulator[parts.length];
        var slots = new Slots();
        for (int i = 0; i < parts.length; i++) {
            if (slots.stride == together) slots = new Slots();
            accumulators[i] = parts[i].newAccumulator(slots);
        }
        width = aggregation.blankStateColumns().length;
    }

    /** Makes sure that there are this many groups. */
    public void extendTo(int count) {
        groups = Math.max(groups, count);
        if (groups <= capacity) return;
        capacity = Math.max(groups, capacity + capacity / 2);
        for (Accumulator accumulator : accumulators) accumulator.grow(capacity);
    }

    /** Takes in rows of the {@link Aggregation#inputs()}. */
    public void add(int[] ids, Chunk rows, int at) {
        for (int i = 0; i < parts.length; i++)
            if (groups == 1) accumulators[i].addToFirst(ids, rows, at + parts[i].inputAt());
            else accumulators[i].add(ids, rows, at + parts[i].inputAt());
    }

    public void merge(int[] ids, Chunk states, int at) {
        for (int i = 0; i < parts.length; i++) accumulators[i].merge(ids, states, at + parts[i].stateAt());
    }

    /** Merges each of another's groups into the one that {@code ids} has in its place. */
    public void absorb(States other, int[] ids, IntConsumer progress) {
        for (int i = 0; i < parts.length; i++) accumulators[i].absorb(other.accumulators[i], ids, progress);
    }

    /** Undoes a merge for the parts that allow it. The others need {@link #forget()} and {@link #remerge}. */
    public void subtract(int[] ids, Chunk states, int at) {
        for (int i = 0; i < parts.length; i++) accumulators[i].subtract(ids, states, at + parts[i].stateAt());
    }

    /** Empties the parts that can't subtract, and says whether there are any. */
    public boolean forget() {
        boolean any = false;
        for (Accumulator accumulator : accumulators)
            if (!accumulator.invertible()) {
                accumulator.clear(groups);
                any = true;
            }
        return any;
    }

    /** Merges into only the parts that can't subtract. */
    public void remerge(int[] ids, Chunk states, int at) {
        for (int i = 0; i < parts.length; i++)
            if (!accumulators[i].invertible()) accumulators[i].merge(ids, states, at + parts[i].stateAt());
    }

    /** Up to a chunk's worth of groups' states, good until the next fetch. */
    public Vector[] fetch(int[] ids, int count) {
        var columns = new Vector[width];
        for (int i = 0; i < parts.length; i++) accumulators[i].fetch(ids, count, columns, parts[i].stateAt());
        return columns;
    }

    /** The same for consecutive groups. */
    public Vector[] fetchRange(int from, int count) {
        var columns = new Vector[width];
        for (int i = 0; i < parts.length; i++) accumulators[i].fetchRange(from, count, columns, parts[i].stateAt());
        return columns;
    }

    public void prefetch(Prefetch prefetch) {
        for (Accumulator accumulator : accumulators) accumulator.prefetch(prefetch, groups);
    }

    public void clear() {
        for (Accumulator accumulator : accumulators) accumulator.clear(groups);
        groups = 0;
    }

    /** The weight of the values that it lists now, leaving out those that were subtracted. */
    public long listedWeight() {
        long entries = 0;
        for (Accumulator accumulator : accumulators)
            if (accumulator instanceof Tally tally) entries += tally.liveEntries();
        return entries * Aggregation.LISTED_VALUE_BYTES;
    }

    /** The weight of the longest of its lists of rows' values. */
    public long largestListWeight() {
        long most = 0;
        for (Accumulator accumulator : accumulators)
            if (accumulator instanceof Tally tally) most = Math.max(most, tally.extraWeight(groups));
        return most;
    }

    /** See {@link Vector#weight}. */
    public long weight() {
        long bytes = (long) Long.BYTES * width * groups;
        for (Accumulator accumulator : accumulators) bytes += accumulator.extraWeight(groups);
        return bytes;
    }

    /** About how much heap it takes. */
    public long bytes() {
        long bytes = (long) Long.BYTES * width * capacity;
        for (Accumulator accumulator : accumulators) bytes += accumulator.extraBytes();
        return bytes;
    }
}
