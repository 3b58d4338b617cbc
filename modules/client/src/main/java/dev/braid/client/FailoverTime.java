package dev.braid.client;

/**
 * The failover time that a source declares, and the one that binds it. Once receipts take longer than the usual time,
 * keeping it would send every batch twice, to a site that is already behind. So the source then declares a longer one.
 *
 * <p>It relies on that only after a receipt for a newer batch than any that declared the usual time. Two members have then
 * heard it, and it takes two to give up on a source.
 */
final class FailoverTime {
    /** The hedge then comes just as a busy node would refuse the request. */
    private static final int BUSY_MILLIS = 2500;

    /** Four seconds' worth of a probe's batches. */
    private static final int QUICK_RECEIPTS_TO_RETURN = 16;

    private final int usualMillis;
    private final int busyMillis;
    private long newestUsualOrder = Long.MIN_VALUE;
    private int quickReceiptsOwed;
    private boolean heard;

    FailoverTime(int usualMillis) {
        this.usualMillis = usualMillis;
        busyMillis = Math.max(usualMillis, BUSY_MILLIS);
    }

    boolean isSiteBusy() {
        return quickReceiptsOwed > 0;
    }

    /** What a request for the batch of this order says. */
    int declare(long order) {
        if (isSiteBusy()) return busyMillis;
        newestUsualOrder = Math.max(newestUsualOrder, order);
        return usualMillis;
    }

    /** How long a batch may be left with one node. */
    long latestHedgeMillis() {
        return hedgeWithin(heard ? busyMillis : usualMillis);
    }

    /** Takes a batch's first receipt. One slow node doesn't show in these, since a hedge wins. */
    void saved(long order, int declaredMillis, long tookMillis) {
        if (tookMillis >= hedgeWithin(usualMillis)) siteIsBusy();
        else if (isSiteBusy() && tookMillis < hedgeWithin(usualMillis) / 2) quickReceiptsOwed--;
        heard = isSiteBusy() && (heard || (declaredMillis >= busyMillis && order > newestUsualOrder));
    }

    void siteIsBusy() {
        quickReceiptsOwed = QUICK_RECEIPTS_TO_RETURN;
    }

    /** The last fifth is for a late timer and a new connection. */
    private static long hedgeWithin(int failoverMillis) {
        return failoverMillis * 4L / 5;
    }
}
