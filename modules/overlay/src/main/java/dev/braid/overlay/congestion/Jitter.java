package dev.braid.overlay.congestion;

import dev.braid.overlay.time.Nanos;

/** Tells jitter from a queue. Under a steady stream a queue rises and falls smoothly, where jitter keeps reversing. */
final class Jitter {
    /** Packets that meet on a narrow link cause reversals of about this mean. */
    private static final long USUAL_NANOS = 4 * Nanos.MILLI;

    private static final long SPIKE_NANOS = 10 * Nanos.MILLI;
    private static final int RANGE_IN_REVERSALS = 16;

    private long meanNanos;

    void add(long reversalNanos) {
        meanNanos += (Math.min(reversalNanos, 4 * meanNanos + SPIKE_NANOS) - meanNanos) / 32;
    }

    /** How much of a delay it may explain. */
    long rangeNanos() {
        return RANGE_IN_REVERSALS * Math.max(0, meanNanos - USUAL_NANOS);
    }
}
