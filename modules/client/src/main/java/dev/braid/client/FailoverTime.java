package dev.braid.client;

/**
 * The time that a source asks for in its heads-ups, within which it offers a batch to a second node. Once two nodes take longer
 * than the usual time, keeping that would send every batch twice, to a site that is already behind. So it then asks for more.
 */
final class FailoverTime {
    /** The hedge then comes just as a busy node would refuse the request. */
    private static final int BUSY_MILLIS = 2500;

    /** Four seconds' worth of a probe's batches. */
    private static final int QUICK_RECEIPTS_TO_RETURN = 16;

    private final int usualMillis;
    private int quickReceiptsOwed;

    FailoverTime(int usualMillis) {
        this.usualMillis = usualMillis;
    }

    boolean isSiteBusy() {
        return quickReceiptsOwed > 0;
    }

    int millis() {
        return isSiteBusy() ? Math.max(usualMillis, BUSY_MILLIS) : usualMillis;
    }

    /** How long a batch may be left with one node. */
    long latestHedgeMillis() {
        return hedgeWithin(millis());
    }

    /** Whether a node that takes so long has all of its batches hedged, unless the site counts as busy. */
    boolean isSlow(long tookMillis) {
        return tookMillis >= hedgeWithin(usualMillis);
    }

    /** Takes a batch's first receipt. */
    void saved(long tookMillis) {
        if (isSiteBusy() && tookMillis < hedgeWithin(usualMillis) / 2) quickReceiptsOwed--;
    }

    void siteIsBusy() {
        quickReceiptsOwed = QUICK_RECEIPTS_TO_RETURN;
    }

    /** The last fifth is for a late timer and a new connection. */
    private static long hedgeWithin(int failoverMillis) {
        return failoverMillis * 4L / 5;
    }
}
