package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;

/** The least or greatest of values that are one long. Both are kept as a maximum, which needs no branch. */
final class Extreme extends Accumulator {
    private final Vector fetched;
    private final long flip;
    private final boolean masked;

    /** Applied to negative values, so that doubles order as longs. */
    private final long negativeFlip;

    private long[] best = {};
    private byte[] present = {};

    /** If {@code masked}, each input is followed by a condition, and counts only where that is true. */
    Extreme(Type type, boolean greatest, boolean masked) {
        this.masked = masked;
        fetched = Vector.of(type);
        flip = greatest ? 0 : -1;
        negativeFlip = type.kind() == Type.Kind.DOUBLE ? Long.MAX_VALUE : 0;
    }

    @Override
    Vector[] stateColumns() {
        return new Vector[] {fetched.blank()};
    }

    @Override
    void grow(int groups) {
        int known = best.length;
        best = Arrays.copyOf(best, groups);
        present = Arrays.copyOf(present, groups);
        Arrays.fill(best, known, groups, Long.MIN_VALUE);
    }

    @Override
    void clear(int groups) {
        Arrays.fill(best, 0, groups, Long.MIN_VALUE);
        Arrays.fill(present, 0, groups, (byte) 0);
    }

    @Override
    void add(int[] groups, Chunk rows, int at) {
        add(groups, rows.column(at), mask(rows, at), rows.size());
    }

    @Override
    void addToFirst(int[] zeros, Chunk rows, int at) {
        long[] values = rows.column(at).values();
        long[] nulls = rows.column(at).nulls();
        long[] mask = mask(rows, at);
        int count = rows.size();
        long most = best[0];
        long any = 0;
        for (int i = 0; i < count; i++) most = Math.max(most, candidate(values[i], mask[i] & ~nulls[i]));
        for (int i = 0; i < count; i++) any |= mask[i] & ~nulls[i];
        best[0] = most;
        present[0] |= (byte) any;
    }

    @Override
    void merge(int[] groups, Chunk states, int at) {
        add(groups, states.column(at), Vector.ONES, states.size());
    }

    private long[] mask(Chunk rows, int at) {
        return masked ? rows.column(at + 1).values() : Vector.ONES;
    }

    private void add(int[] groups, Vector column, long[] mask, int count) {
        long[] values = column.values();
        long[] nulls = column.nulls();
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            long counts = mask[i] & ~nulls[i];
            long candidate = candidate(values[i], counts);
            // Math.max compiles to a branch here, which a new key mispredicts half of the time.
            best[group] ^= (best[group] ^ candidate) & -Order.less(best[group], candidate);
            present[group] |= (byte) counts;
        }
    }

    /** The least long, unless it counts. */
    private long candidate(long value, long counts) {
        return ((ordered(value) ^ flip ^ Long.MIN_VALUE) & -counts) ^ Long.MIN_VALUE;
    }

    @Override
    void fetch(int[] groups, int count, Vector[] states, int at) {
        states[at] = fetched.reset(count);
        long[] values = fetched.values();
        for (int i = 0; i < count; i++) {
            values[i] = ordered(best[groups[i]] ^ flip);
            if (present[groups[i]] == 0) fetched.setNull(i);
        }
    }

    /** Its own inverse. */
    private long ordered(long value) {
        return value ^ ((value >> 63) & negativeFlip);
    }
}
