package dev.braid.client;

import dev.braid.wire.Windows;

/**
 * Decides when a source asks its site to hold the windows that have ended. Times are on the source's own wall clock, as its
 * batches' are.
 */
final class HeadsUps {
    static final long NONE = Long.MIN_VALUE;

    /** Longer than a calm site's receipts take, and early enough to arrive within its grace. */
    private static final long OVERDUE_MILLIS = 100;

    /**
     * A heads-up waits this long for the window's last batch to be made. If the source died between the two, the site would
     * wait the whole time for a batch that doesn't exist.
     */
    private static final long LAST_BATCH_MILLIS = 250;

    private long newestUntil;
    private long toldUntil = NONE;
    private int toldFailoverMillis;

    void batchMade(long until) {
        newestUntil = Math.max(newestUntil, until);
    }

    /**
     * The end of the newest window to ask for now, or {@link #NONE}. It asks once for each, and again only for more time.
     *
     * @param from and {@code until} are those of the oldest batch with no receipt
     */
    long take(long from, long until, int failoverMillis, long nowMillis) {
        long ended = newestEnd(nowMillis);
        if (nowMillis < until + OVERDUE_MILLIS || ended <= from) return NONE;
        // An earlier end is news too, since the clock may have been set back.
        if (ended == toldUntil && failoverMillis <= toldFailoverMillis) return NONE;
        toldUntil = ended;
        toldFailoverMillis = failoverMillis;
        return ended;
    }

    /** When to call {@link #take} again, if nothing changes. */
    long wakeMillis(long until, long nowMillis) {
        if (nowMillis < until + OVERDUE_MILLIS) return until + OVERDUE_MILLIS;
        long nextEnd = newestEnd(nowMillis) + Windows.LENGTH_MILLIS;
        return newestUntil >= nextEnd ? nextEnd : nextEnd + LAST_BATCH_MILLIS;
    }

    private long newestEnd(long nowMillis) {
        return Windows.startMillis(Windows.of(Math.clamp(newestUntil, nowMillis - LAST_BATCH_MILLIS, nowMillis)));
    }
}
