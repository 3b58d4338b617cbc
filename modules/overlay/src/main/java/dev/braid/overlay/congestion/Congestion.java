package dev.braid.overlay.congestion;

import dev.braid.overlay.time.Nanos;

/** Whether packets have lately met a queue so long that anything sent for safety's sake does harm. */
public final class Congestion {
    public enum State {
        CLEAR,
        /** Packets wait, but arrive. A busy machine looks the same. */
        QUEUEING,
        /** The queue has dropped some, so a silence need not be a cut. */
        OVERFLOWING
    }

    private static final long BEGINS_NANOS = 100 * Nanos.MILLI;
    /** A link that has overflowed is calm only because its senders hold back, so a shorter queue keeps the state. */
    private static final long LINGERS_NANOS = 65 * Nanos.MILLI;

    private static final long LASTS_NANOS = 4 * Nanos.SECOND;
    /** Long, because a link looks wide for as long as a frozen receiver's share of it goes unused. */
    static final long REMEMBERED_NANOS = 300 * Nanos.SECOND;

    private long seenAt;
    private long longestNanos;
    private boolean overflowed;

    Congestion(long now) {
        seenAt = now - Nanos.AGES;
    }

    void sawQueue(long nanos, long now) {
        if (!present(now)) {

            longestNanos = 0;
            overflowed = false;
        }
        if (nanos < (overflowed ? LINGERS_NANOS : BEGINS_NANOS)) return;
        longestNanos = Math.max(longestNanos, nanos);
        seenAt = now;
    }

    /** A packet is lost. That counts only beside a long queue. */
    void sawLoss() {
        overflowed = true;
    }

    /** A packet is lost, and a queue is known to be the cause. */
    public void sawOverflow(long now) {
        sawQueue(BEGINS_NANOS, now);
        overflowed = true;
    }

    State state(long now) {
        return !present(now) ? State.CLEAR : overflowed ? State.OVERFLOWING : State.QUEUEING;
    }

    public boolean present(long now) {
        return now - seenAt < LASTS_NANOS;
    }

    boolean lately(long now) {
        return now - seenAt < REMEMBERED_NANOS;
    }

    /** Zero while clear. */
    long longestQueueNanos(long now) {
        return present(now) ? longestNanos : 0;
    }
}
