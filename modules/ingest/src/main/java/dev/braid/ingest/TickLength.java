package dev.braid.ingest;

/** How long a batch waits for company: as long as some is likely, but so that its receipt comes before a probe's hedge. */
final class TickLength {
    private static final long MILLI_NANOS = 1_000_000, SECOND_NANOS = 1_000_000_000;
    private static final long SHORTEST_MILLIS = 4, LONGEST_MILLIS = 27;

    /** Probes may hedge after 50 ms, so a tick and twice the usual round after it must fit in this. */
    private static final long RECEIPT_MILLIS = 44;

    /** The most for a few senders. Also the least that slow rounds leave, as more rounds would worsen a lack of CPU. */
    private static final long LONGEST_BY_RATE_MILLIS = 16;

    /** A tick grows by a millisecond for so many batches a second. A sender that awaits each receipt gets no company by it. */
    private static final int RATE_PER_MILLI = 16;

    /** Sources send by the clock, and often together. So with many of them a tick grows faster. */
    private static final int MANY_SOURCES = 16, SOURCES_RATE_PER_MILLI = 3;

    private long secondStartNanos;
    private int batches;
    private int lastSecondsBatches;
    private int sources;
    private long usualRoundNanos;

    TickLength(long nowNanos) {
        secondStartNanos = nowNanos;
    }

    void countBatch() {
        batches++;
    }

    void review(int awaitedSources, long nowNanos) {
        sources = awaitedSources;
        if (nowNanos - secondStartNanos < SECOND_NANOS) return;
        lastSecondsBatches = (int) (batches * SECOND_NANOS / (nowNanos - secondStartNanos));
        secondStartNanos = nowNanos;
        batches = 0;
    }

    /** A round is the time from a tick's end to the end of its sync. One that spanned a pause says nothing of the next. */
    void noteRound(long nanos) {
        usualRoundNanos += (Math.min(nanos, RECEIPT_MILLIS * MILLI_NANOS) - usualRoundNanos) / 8;
    }

    long nanos() {
        int rate = Math.max(lastSecondsBatches, batches);
        long byRate = Math.min(LONGEST_BY_RATE_MILLIS, rate / RATE_PER_MILLI);
        long useful = sources < MANY_SOURCES ? 0 : Math.min(LONGEST_MILLIS, rate / SOURCES_RATE_PER_MILLI);
        long affordable = RECEIPT_MILLIS - 2 * usualRoundNanos / MILLI_NANOS;
        long millis = Math.max(byRate, Math.min(useful, affordable));
        return millis < SHORTEST_MILLIS ? 0 : millis * MILLI_NANOS;
    }

    /** How long a sync waits for the peers' blocks. Each must first wake, and read its clients. */
    long gatherNanos(boolean bothPeersAnswer) {
        long tick = nanos();
        return tick == 0 ? 0 : Math.max(2 * MILLI_NANOS, bothPeersAnswer ? tick / 6 : 0);
    }
}
