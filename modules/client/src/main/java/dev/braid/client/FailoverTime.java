package dev.braid.client;

/**
 * The time that a source asks for in its heads-ups, within which it offers a batch to a second node. Once receipts take longer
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

    /** Takes a batch's first receipt. One slow node doesn't show in these, since a hedge wins. */
    void saved(long tookMillis) {
        if (tookMillis >= hedgeWithin(usualMillis)) siteIsBusy();
        else if (isSiteBusy() && tookMillis < hedgeWithin(usualMillis) / 2) quickReceiptsOwed--;
    }

    void siteIsBusy() {
        quickReceiptsOwed = QUICK_RECEIPTS_TO_RETURN;
    }

    /** The last fifth is for a late timer and a new connection. */
    private static long hedgeWithin(int failoverMillis) {
        return failoverMillis * 4L / 5;
    }
}
