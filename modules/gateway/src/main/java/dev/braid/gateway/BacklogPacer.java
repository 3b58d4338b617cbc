package dev.braid.gateway;

/**
 * How many batches of backlogs a loop may take. Each costs the trio several times its parse, and live probes hedge as soon as their
 * receipts slow down. So the allowance grows only while those are about as quick as usual. See journal/hedging-storm.md.
 */
final class BacklogPacer {
    static final long PERIOD_NANOS = 50_000_000;

    static final int LEAST_PER_PERIOD = 10;

    /** Sources go on making batches, so one that is held to a fixed rate might never catch up, and its rows would stay late. */
    static final int PERIODS_PER_RISE_OF_LEAST = 8;

    private static final long NOISE_NANOS = 100_000_000;

    /** What is usual is the mean of about so many periods with no backlog. */
    private static final int USUAL_PERIODS = 40;

    private long periodEndNanos;
    private int allowance = LEAST_PER_PERIOD;
    private int scarcePeriods;
    private int taken;
    private long slowestNanos;
    private long usualNanos;

    BacklogPacer(long nowNanos) {
        periodEndNanos = nowNanos;
    }

    void noteLiveReceipt(long tookNanos, long nowNanos) {
        review(nowNanos);
        slowestNanos = Math.max(slowestNanos, tookNanos);
    }

    boolean tryTake(long nowNanos) {
        review(nowNanos);
        if (taken == allowance) return false;
        taken++;
        return true;
    }

    private void review(long nowNanos) {
        if (nowNanos - periodEndNanos < 0) return;
        long tookNanos = slowestNanos == 0 ? usualNanos : slowestNanos;
        if (usualNanos == 0) usualNanos = tookNanos;
        boolean isSlow = tookNanos > usualNanos + Math.max(usualNanos, NOISE_NANOS);
        scarcePeriods = Math.max(0, scarcePeriods + (taken == allowance ? 1 : -1));
        int least = LEAST_PER_PERIOD + scarcePeriods / PERIODS_PER_RISE_OF_LEAST;
        int grown = Math.max(taken + taken / 4, allowance - 1);
        allowance = Math.max(least, isSlow ? allowance / 2 : grown);
        if (taken == 0) usualNanos += (tookNanos - usualNanos) / USUAL_PERIODS;
        periodEndNanos = nowNanos + PERIOD_NANOS;
        taken = 0;
        slowestNanos = 0;
    }
}
