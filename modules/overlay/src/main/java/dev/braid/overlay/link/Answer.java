package dev.braid.overlay.link;

/** How long the receiver of a packet may hold its acknowledgement, in the hope of a packet to ride on. */
enum Answer {
    NOW(0),
    SOON(25 * Nanos.MILLI),
    /** For a packet whose loss would hold nothing up. The members of a trio speak more often than this. */
    LEISURELY(140 * Nanos.MILLI);

    final long holdNanos;

    Answer(long holdNanos) {
        this.holdNanos = holdNanos;
    }
}
