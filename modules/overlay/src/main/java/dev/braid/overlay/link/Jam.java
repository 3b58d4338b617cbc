package dev.braid.overlay.link;

/** Whether packets have lately met a queue so long that anything sent for safety's sake does harm. */
final class Jam {
    /** Five times what pacing aims at. */
    private static final long BEGINS_NANOS = 100 * Nanos.MILLI;
    /** A cable that has overflowed is calm only because we hold back, so a shorter queue keeps its jam going. */
    private static final long LINGERS_NANOS = 40 * Nanos.MILLI;

    private static final long LASTS_NANOS = 4 * Nanos.SECOND;

    private long seenAt;
    private long longestNanos;
    private boolean overflowed;

    Jam(long now) {
        seenAt = now - Nanos.AGES;
    }

    void sawQueue(long nanos, long now) {
        if (!holds(now)) {
            longestNanos = 0;
            overflowed = false;
        }
        if (nanos < (overflowed ? LINGERS_NANOS : BEGINS_NANOS)) return;
        longestNanos = Math.max(longestNanos, nanos);
        seenAt = now;
    }

    void lostPacket() {
        overflowed = true;
    }

    /** Busy machines pass for a queue, but lose nothing. */
    boolean overflows(long now) {
        return overflowed && holds(now);
    }

    boolean holds(long now) {
        return now - seenAt < LASTS_NANOS;
    }

    /** Zero when there is no jam. */
    long longestQueueNanos(long now) {
        return holds(now) ? longestNanos : 0;
    }
}
