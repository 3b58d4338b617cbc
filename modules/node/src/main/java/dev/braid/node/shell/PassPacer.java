package dev.braid.node.shell;

/**
 * Says how long a busy loop rests between two passes, so that the next one handles more at once. A pass often ends in a
 * sync, which costs as much CPU as parsing several batches, and in a datagram to each peer. A quiet loop never rests,
 * and neither does one whose passes are long already, so this costs no throughput and an idle node no delay.
 */
final class PassPacer {
    /** A loop that stays busy settles at one pass in this time. */
    static final long CYCLE_NANOS = 3_000_000;

    /** The rest reaches its full length only after so many passes too many, which leaves short bursts alone. */
    private static final int ONSET_PASSES = 50;

    /** A shorter rest would gather less than its wake-up costs. */
    private static final long SHORTEST_NANOS = 250_000;

    private long lastPassNanos;
    private long aheadNanos;

    PassPacer(long nowNanos) {
        lastPassNanos = nowNanos;
    }

    /** For a step of a replay, each of which waits for the one before. Rests would hold it to 160 windows a second. */
    void startAfresh() {
        aheadNanos = 0;
    }

    /** Call at the end of each pass. */
    long restNanos(long nowNanos) {
        aheadNanos = Math.clamp(aheadNanos + CYCLE_NANOS - (nowNanos - lastPassNanos), 0, ONSET_PASSES * CYCLE_NANOS);
        lastPassNanos = nowNanos;
        long rest = aheadNanos / ONSET_PASSES;
        return rest < SHORTEST_NANOS ? 0 : rest;
    }
}
