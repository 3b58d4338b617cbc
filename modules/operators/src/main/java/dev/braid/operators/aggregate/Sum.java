package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Prefetch;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.Collections;

/** A sum of longs, as a signed low word and, unless it only counts, the number of times that has wrapped. */
final class Sum extends Accumulator {
    private static final int SPARSE = 16;
    private static final Vector NO_CARRIES = Vector.constant(Type.BIGINT, 0L);

    private final boolean wide;
    private final boolean masked;
    private final Vector passing = Vector.of(Type.BIGINT);
    private final Vector fetchedLows = Vector.of(Type.BIGINT);
    private final Vector fetchedCarries = Vector.of(Type.BIGINT);
    private final Slots lows;
    private final int place;

    /** Empty until the first overflow. */
    private long[] carries = {};

    /** If {@code masked}, each input is followed by a condition, and counts only where that is true. */
    Sum(boolean wide, boolean masked, Slots lows) {
        this.lows = lows;
        place = lows.claim();
        this.wide = wide;
        this.masked = masked;
    }

    @Override
    Vector[] stateColumns() {
        return Chunk.blankColumns(Collections.nCopies(wide ? 2 : 1, Type.BIGINT));
    }

    @Override
    void grow(int groups) {
        lows.grow(groups);
        if (carries.length > 0) carries = Arrays.copyOf(carries, groups);
    }

    @Override
    void clear(int groups) {
        lows.clear(place, groups);
        if (carries.length > 0) carries = new long[0];
    }

    @Override
    void add(int[] groups, Chunk rows, int at) {
        long[] values = rows.column(at).values();
        if (masked) values = mask(values, rows.column(at + 1).values(), rows.size());
        add(groups, values, rows.size());
    }

    @Override
    void addToFirst(int[] zeros, Chunk rows, int at) {
        long[] values = rows.column(at).values();
        long[] mask = masked ? rows.column(at + 1).values() : Vector.ONES;
        long wrapped = total(values, mask, rows.size());
        if (!wide) {
            lows.words[place] += wrapped;
            return;
        }
        // The sum of the upper halves can't overflow, and tells how often the whole has wrapped.
        long upper = upperTotal(values, mask, rows.size());
        long lower = wrapped - (upper << Integer.SIZE);
        long wraps = (upper + (lower >>> Integer.SIZE) + (1L << 31)) >> Integer.SIZE;
        if (wraps != 0) carry(0, wraps);
        addLows(zeros, new long[] {wrapped}, 1);
    }

    private void add(int[] groups, long[] values, int count) {
        if (wide) addLows(groups, values, count);
        else count(groups, values, count, 1);
    }

    private long[] mask(long[] values, long[] mask, int count) {
        long[] result = passing.reset(count).values();
        for (int i = 0; i < count; i++) result[i] = values[i] & -mask[i];
        return result;
    }

    private static long total(long[] values, long[] mask, int count) {
        long total = 0;
        for (int i = 0; i < count; i++) total += values[i] & -mask[i];
        return total;
    }

    private static long upperTotal(long[] values, long[] mask, int count) {
        long total = 0;
        for (int i = 0; i < count; i++) total += (values[i] & -mask[i]) >> Integer.SIZE;
        return total;
    }

    @Override
    void merge(int[] groups, Chunk states, int at) {
        add(groups, states.column(at).values(), states.size());
        if (wide) addCarries(groups, states.column(at + 1).values(), states.size(), 1);
    }

    @Override
    void prefetch(Prefetch prefetch, int groups) {
        prefetch.read(lows.words, groups * lows.stride);
    }

    @Override
    boolean invertible() {
        return true;
    }

    @Override
    void subtract(int[] groups, Chunk states, int at) {
        long[] values = states.column(at).values();
        if (!wide) count(groups, values, states.size(), -1);
        else {
            subtractLows(groups, values, states.size());
            addCarries(groups, states.column(at + 1).values(), states.size(), -1);
        }
    }

    @Override
    void fetch(int[] groups, int count, Vector[] states, int at) {
        states[at] = fetchedLows.reset(count);
        lows.gather(place, groups, count, fetchedLows.values());
        if (!wide) return;
        states[at + 1] = carries.length == 0 ? NO_CARRIES : fetchedCarries.reset(count);
        if (carries.length > 0) Vector.gather(carries, groups, count, fetchedCarries.values());
    }

    @Override
    void fetchRange(int from, int count, Vector[] states, int at) {
        if (carries.length > 0 || lows.stride > 1) {
            super.fetchRange(from, count, states, at);
            return;
        }
        states[at] = fetchedLows.reset(count);
        System.arraycopy(lows.words, from, fetchedLows.values(), 0, count);
        if (wide) states[at + 1] = NO_CARRIES;
    }

    /** Counts of rare things, such as nulls, are mostly zero, and skipping those spares a cache miss each. */
    private void count(int[] groups, long[] values, int count, long sign) {
        long[] sums = lows.words;
        int step = lows.stride, own = place;
        if (values == Vector.ONES) for (int i = 0; i < count; i++) sums[groups[i] * step + own] += sign;
        else if (nonZero(values, count) * SPARSE > count)
            for (int i = 0; i < count; i++) sums[groups[i] * step + own] += sign * values[i];
        else
            for (int i = nextNonZero(values, 0, count); i < count; i = nextNonZero(values, i + 1, count))
                sums[groups[i] * step + own] += sign * values[i];
    }

    private static int nextNonZero(long[] values, int from, int count) {
        int gap = Arrays.mismatch(values, from, count, Vector.ZEROS, from, count);
        return gap < 0 ? count : from + gap;
    }

    private static long nonZero(long[] values, int count) {
        if (values == Vector.ZEROS) return 0;
        long found = 0;
        for (int i = 0; i < count; i++) found += (values[i] | -values[i]) >>> 63;
        return found;
    }

    private void addLows(int[] groups, long[] values, int count) {
        long[] sums = lows.words;
        int step = lows.stride, own = place;
        for (int i = 0; i < count; i++) {
            long before = sums[groups[i] * step + own];
            long after = before + values[i];
            sums[groups[i] * step + own] = after;
            if (((before ^ after) & (values[i] ^ after)) < 0) carry(groups[i], before < 0 ? -1 : 1);
        }
    }

    private void subtractLows(int[] groups, long[] values, int count) {
        long[] sums = lows.words;
        int step = lows.stride, own = place;
        for (int i = 0; i < count; i++) {
            long before = sums[groups[i] * step + own];
            long after = before - values[i];
            sums[groups[i] * step + own] = after;
            if (((before ^ values[i]) & (before ^ after)) < 0) carry(groups[i], before < 0 ? -1 : 1);
        }
    }

    private void addCarries(int[] groups, long[] values, int count, int sign) {
        if (nonZero(values, count) > 0) for (int i = 0; i < count; i++) carry(groups[i], sign * values[i]);
    }

    private void carry(int group, long amount) {
        if (carries.length == 0) carries = new long[lows.words.length / lows.stride];
        carries[group] += amount;
    }
}
