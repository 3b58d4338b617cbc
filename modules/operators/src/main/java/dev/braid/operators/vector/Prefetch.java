package dev.braid.operators.vector;

/**
 * Reads an array from end to end, a value in each cache line. Memory streams several times faster than it serves scattered
 * reads, so this pays before many of those in a table that has left the cache.
 */
public final class Prefetch {
    private static final int LINE_BYTES = 64;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long sum;

    public void read(long[] values, int count) {
        long seen = 0;
        for (int i = 0; i < count; i += LINE_BYTES / Long.BYTES) seen += values[i];
        sum = seen;
    }

    public void read(int[] values, int count) {
        int seen = 0;
        for (int i = 0; i < count; i += LINE_BYTES / Integer.BYTES) seen += values[i];
        sum = seen;
    }
}
