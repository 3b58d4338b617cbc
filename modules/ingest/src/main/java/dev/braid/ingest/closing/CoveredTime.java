package dev.braid.ingest.closing;

import java.util.Arrays;

/** The stretches of time that a source's batches cover: nearly always one. */
final class CoveredTime {
    /** Beyond this many stretches the latest are forgotten, and so count as gaps. */
    private static final int MAX_STRETCHES = 1024;

    /** The starts and ends of disjoint stretches, in order. */
    private long[] bounds = new long[4];

    private int size;

    /** Adds a stretch, and forgets those that end before {@code floor}. */
    void add(long from, long until, long floor) {
        if (until < floor) return;
        int expired = 0;
        while (expired < size && bounds[expired + 1] < floor) expired += 2;
        size -= expired;
        if (expired > 0) System.arraycopy(bounds, expired, bounds, 0, size);
        int first = 0;
        while (first < size && bounds[first + 1] < from) first += 2;
        int end = first;
        for (; end < size && bounds[end] <= until; end += 2) {
            from = Math.min(from, bounds[end]);
            until = Math.max(until, bounds[end + 1]);
        }
        if (size + 2 > bounds.length) bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        System.arraycopy(bounds, end, bounds, first + 2, size - end);
        bounds[first] = from;
        bounds[first + 1] = until;
        size = Math.min(size + 2 - (end - first), 2 * MAX_STRETCHES);
    }

    /** Where the first stretch from this moment on begins, or this moment if there is none. */
    long nextStart(long from) {
        for (int i = 0; i < size; i += 2) if (bounds[i + 1] > from) return Math.max(from, bounds[i]);
        return from;
    }

    /** How far time is covered without a gap from this moment on. */
    long reach(long from) {
        for (int i = 0; i < size && bounds[i] <= from; i += 2) if (bounds[i + 1] >= from) return bounds[i + 1];
        return from;
    }
}
