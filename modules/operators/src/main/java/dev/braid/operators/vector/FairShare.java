package dev.braid.operators.vector;

import java.util.stream.LongStream;

/** Divides a budget so that only the largest demands are cut, and all of those to the same size. */
public final class FairShare {
    private FairShare() {}

    /** The most that any one gets. It is unbounded if all fit. */
    public static long of(long budget, LongStream demands) {
        long[] ascending = demands.sorted().toArray();
        long left = budget;
        for (int served = 0; served < ascending.length; served++) {
            long share = left / (ascending.length - served);
            if (ascending[served] > share) return share;
            left -= ascending[served];
        }
        return Long.MAX_VALUE;
    }
}
