package dev.braid.overlay.link;

import dev.braid.overlay.time.Nanos;

/** Makes the frames of many streams to one peer share packets. The first few of a window's burst never wait. */
final class Coalescer {
    private static final long GAP_NANOS = 8 * Nanos.MILLI;
    private static final int FREE_PACKETS = 4;

    private long paidUntil;

    Coalescer(long now) {
        paidUntil = now;
    }

    /** When the next packet that is not full may leave. */
    long readyAt() {
        return paidUntil - (FREE_PACKETS - 1) * GAP_NANOS;
    }

    void sent(long now) {
        paidUntil = Nanos.later(paidUntil, now) + GAP_NANOS;
    }
}
