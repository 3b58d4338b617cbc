package dev.braid.operators.aggregate;

import java.util.Arrays;

/** A long for each group, for one accumulator or for several side by side. It starts as zero. */
final class Slots {
    long[] words = {};

    /** How many accumulators it has, and so how far apart each one's longs are. */
    int stride;

    /** Gives an accumulator its place within each group's longs. Call before it grows. */
    int claim() {
        return stride++;
    }

    void grow(int groups) {
        int length = Math.multiplyExact(groups, stride);
        if (length > words.length) words = Arrays.copyOf(words, length);
    }

    /** The first accumulator clears for all. */
    void clear(int place, int groups) {
        if (place == 0) Arrays.fill(words, 0, groups * stride, 0);
    }

    void gather(int place, int[] groups, int count, long[] target) {
        long[] source = words;
        int step = stride;
        for (int i = 0; i < count; i++) target[i] = source[groups[i] * step + place];
    }
}
