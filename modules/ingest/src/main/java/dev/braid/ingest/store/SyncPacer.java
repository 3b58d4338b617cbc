package dev.braid.ingest.store;

/**
 * Spaces a log's syncs out, since one and the messages around it cost as much processor time as ten small batches. A short
 * burst is synced at once. A steady stream waits longest, because it is sure of company.
 */
final class SyncPacer {
    private static final long SPACING_NANOS = 4_000_000, STEADY_SPACING_NANOS = 8_000_000, BURST_SYNCS = 6;

    /** Longer than the quarter of a second on which probes may all send together. */
    private static final int STEADY_SPANS = 3;

    private static final long SPAN_NANOS = 100_000_000, LONGEST_GAP_NANOS = 60_000_000;

    /** Several times what one sender can save if it waits for each receipt, and so would only be slowed down. */
    private static final long MOST_NANOS_PER_BATCH = 1_500_000;

    private long paceNanos;
    private long lastSyncNanos;
    private long spanStartNanos;
    private int spanBatches;
    private int steadySpans;

    SyncPacer(long nowNanos) {
        paceNanos = lastSyncNanos = spanStartNanos = nowNanos;
    }

    void appendedBatch() {
        spanBatches++;
    }

    void syncing(long nowNanos) {
        boolean gap = nowNanos - lastSyncNanos > LONGEST_GAP_NANOS;
        lastSyncNanos = nowNanos;
        if (gap || nowNanos - spanStartNanos >= SPAN_NANOS) {
            boolean full = !gap && spanBatches * MOST_NANOS_PER_BATCH >= nowNanos - spanStartNanos;
            steadySpans = full ? Math.min(STEADY_SPANS, steadySpans + 1) : 0;
            spanStartNanos = nowNanos;
            spanBatches = 0;
        }
        paceNanos = (paceNanos - nowNanos > 0 ? paceNanos : nowNanos)
                + (isSteady(nowNanos) ? STEADY_SPACING_NANOS : SPACING_NANOS);
    }

    /** The time before which the next sync had better not start. */
    long dueNanos() {
        return paceNanos - BURST_SYNCS * SPACING_NANOS;
    }

    /** Whether many batches have been coming with no pause. */
    boolean isSteady(long nowNanos) {
        return steadySpans == STEADY_SPANS && nowNanos - lastSyncNanos <= LONGEST_GAP_NANOS;
    }
}
