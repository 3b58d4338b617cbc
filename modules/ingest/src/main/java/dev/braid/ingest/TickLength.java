package dev.braid.ingest;

/**
 * How long a batch waits for company. A longer tick saves rounds of syncs and messages, and a slow receipt may cost a second
 * request. So each round moves the length towards where the two cost least together. See journal/round-cost.md.
 */
final class TickLength {
    private static final long MILLI_NANOS = 1_000_000, SECOND_NANOS = 1_000_000_000;
    private static final long SHORTEST_MILLIS = 4, LONGEST_MILLIS = 27;

    /** Senders may hedge after 50 ms, and have delays of their own. */
    private static final long SLOW_RECEIPT_MILLIS = 32;

    /** A tick, the sync that is running and the block's own must fit in this. A slower disk gathers batches by itself. */
    private static final long TICK_AND_SYNCS_MILLIS = 44;

    /** A round takes as much processor time as so many requests. */
    private static final int ROUND_COST = 16;

    /** How far a round without slow receipts moves the length. */
    private static final long STEP_NANOS = 50_000;

    /** The most for a few senders. Also the least that slow receipts leave, as more rounds would worsen a lack of CPU. */
    private static final long LONGEST_BY_RATE_MILLIS = 16;

    /** A tick grows by a millisecond for so many batches a second. A sender that awaits each receipt gets no company by it. */
    private static final int RATE_PER_MILLI = 16;

    /** Sources send by the clock, and often together. So with many of them a tick grows faster. */
    private static final int MANY_SOURCES = 16, SOURCES_RATE_PER_MILLI = 3;

    private long secondStartNanos;
    private int batches;
    private int lastSecondsBatches;
    private int sources;
    private long syncMillis;
    private long cheapestNanos = LONGEST_MILLIS * MILLI_NANOS;

    TickLength(long nowNanos) {
        secondStartNanos = nowNanos;
    }

    void countBatches(int count) {
        batches += count;
    }

    void review(int awaitedSources, long syncNanos, long nowNanos) {
        sources = awaitedSources;
        syncMillis = syncNanos / MILLI_NANOS;
        if (nowNanos - secondStartNanos < SECOND_NANOS) return;
        lastSecondsBatches = (int) (batches * SECOND_NANOS / (nowNanos - secondStartNanos));
        secondStartNanos = nowNanos;
        batches = 0;
    }

    /**
     * @param impatient how many of the batches that this member took in the tick may be hedged
     * @param tickNanos how long the first of them waited for its end
     * @param roundNanos from then to the last receipt
     */
    void noteRound(int impatient, long tickNanos, long roundNanos) {
        long slowNanos = SLOW_RECEIPT_MILLIS * MILLI_NANOS;
        // After a round that is slow by itself, as in a pause, no shorter tick would have helped.
        boolean wasTooLong = roundNanos < slowNanos && tickNanos + roundNanos > slowNanos;
        cheapestNanos = Math.clamp(
                cheapestNanos + STEP_NANOS - (wasTooLong ? STEP_NANOS * impatient / ROUND_COST : 0),
                LONGEST_BY_RATE_MILLIS * MILLI_NANOS,
                LONGEST_MILLIS * MILLI_NANOS);
    }

    long nanos() {
        int rate = Math.max(lastSecondsBatches, batches);
        long byRate = Math.min(LONGEST_BY_RATE_MILLIS, rate / RATE_PER_MILLI);
        long useful = sources < MANY_SOURCES ? 0 : rate / SOURCES_RATE_PER_MILLI;
        long affordable = Math.min(useful, TICK_AND_SYNCS_MILLIS - 2 * syncMillis);
        long nanos = Math.max(byRate * MILLI_NANOS, Math.min(affordable * MILLI_NANOS, cheapestNanos));
        return nanos < SHORTEST_MILLIS * MILLI_NANOS ? 0 : nanos;
    }

    /** How long a sync waits for the peers' blocks. Each must first wake, and read its clients. */
    long gatherNanos(boolean bothPeersAnswer) {
        long tick = nanos();
        return tick == 0 ? 0 : Math.max(2 * MILLI_NANOS, bothPeersAnswer ? tick / 6 : 0);
    }
}
