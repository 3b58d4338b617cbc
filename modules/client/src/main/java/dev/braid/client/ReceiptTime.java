package dev.braid.client;

/** How long one node has lately taken over a source's batches. */
final class ReceiptTime {
    /** What a calm site's receipts take. A node that is not known is worth a try only beside one that is much slower. */
    private static final long USUAL_MILLIS = 50;

    private static final long FRESH_MILLIS = 3000, REMEMBERED_MILLIS = 30_000;

    /** Less than this is the luck of a node's ticks. */
    private static final long NOISE_MILLIS = 25;

    private double meanMillis;
    private long lastMillis;
    private long measuredMillis = Long.MIN_VALUE / 2;

    static boolean isMuchLess(double millis, double thanMillis) {
        return (double) muchMoreThan(millis) < thanMillis;
    }

    static long muchMoreThan(double millis) {
        return (long) (1.5 * millis) + NOISE_MILLIS;
    }

    void add(long tookMillis, long nowMillis) {
        meanMillis = isFresh(nowMillis) ? meanMillis + ((double) tookMillis - meanMillis) / 4 : (double) tookMillis;
        lastMillis = tookMillis;
        measuredMillis = nowMillis;
    }

    /** Takes a time that may be too short: a hedge's, since its node had a copy already, or that of a request which failed. */
    void addAtLeast(long tookMillis, long nowMillis) {
        if (tookMillis > meanMillis(nowMillis)) add(tookMillis, nowMillis);
    }

    boolean isFresh(long nowMillis) {
        return nowMillis - measuredMillis < FRESH_MILLIS;
    }

    double meanMillis(long nowMillis) {
        return nowMillis - measuredMillis < REMEMBERED_MILLIS ? meanMillis : USUAL_MILLIS;
    }

    /** 0 unless it is fresh. */
    long lastMillis(long nowMillis) {
        return isFresh(nowMillis) ? lastMillis : 0;
    }
}
