package dev.braid.overlay.packet;

import dev.braid.overlay.time.Nanos;

/** How long the receiver of a packet may hold its acknowledgement, in the hope of a packet to ride on. */
public enum AckDelay {
    NOW(0),
    SOON(25 * Nanos.MILLI),
    /** For a packet whose loss would hold nothing up. */
    LEISURELY(140 * Nanos.MILLI),
    /** For one that is also part of an exchange that recurs each second. The next round carries the answer. */
    NEXT_ROUND(1200 * Nanos.MILLI);

    public final long holdNanos;

    AckDelay(long holdNanos) {
        this.holdNanos = holdNanos;
    }
}
