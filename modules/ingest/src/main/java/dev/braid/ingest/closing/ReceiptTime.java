package dev.braid.ingest.closing;

/**
 * How long a node's receipts for one trio have lately taken. Its shards share it, since each has too few to notice soon that they have
 * turned slow. If two note one at once, either may be left out.
 */
public final class ReceiptTime {
    /** The mean is over about so many receipts, or over a second's if those are fewer. */
    private static final double MOST_RECEIPTS = 32, LEAST_RECEIPTS = 2;

    private static final long STALE_MILLIS = 2000;

    private volatile double meanMillis;
    private volatile long lastAt = ReadThrough.NEVER;

    /** Notes how long a new batch waited for its answer. */
    void add(long heldMillis, long nowAt) {
        double weight = Math.clamp((double) (nowAt - lastAt) / 1000, 1 / MOST_RECEIPTS, 1 / LEAST_RECEIPTS);
        double before = meanMillis;
        meanMillis = before + weight * ((double) heldMillis - before);
        lastAt = nowAt;
    }

    /** The mean, for the peers. 0 if this node has given no receipt lately. */
    public long recentMillis(long nowAt) {
        return nowAt - lastAt > STALE_MILLIS ? 0 : Math.max(1, millis());
    }

    /** A node whose senders have all left would otherwise go by its last receipts for good. */
    public void follow(long peersMillis, long nowAt) {
        if (peersMillis > 0 && recentMillis(nowAt) == 0) meanMillis = (double) peersMillis;
    }

    long millis() {
        return (long) meanMillis;
    }
}
