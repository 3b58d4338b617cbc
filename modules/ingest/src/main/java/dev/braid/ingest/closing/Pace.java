package dev.braid.ingest.closing;

/**
 * How often a source has lately sent. When many fall behind their pace together, the way to the site may be cut, so this can make a wait
 * longer. It is no promise, and must never make one shorter.
 */
final class Pace {
    /** A span is remembered for one to two such periods of the source's own time. */
    private static final long PERIOD_MILLIS = 10_000;

    private long period, longestMillis, longestBeforeMillis;

    /** Notes the source's newest batch. */
    void add(long from, long until) {
        if (until / PERIOD_MILLIS > period) {
            period = until / PERIOD_MILLIS;
            longestBeforeMillis = longestMillis;
            longestMillis = 0;
        }
        longestMillis = Math.max(longestMillis, until - from);
    }

    long longestMillis() {
        return Math.max(longestMillis, longestBeforeMillis);
    }
}
