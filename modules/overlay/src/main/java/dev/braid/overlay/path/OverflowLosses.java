package dev.braid.overlay.path;

import dev.braid.overlay.time.Nanos;

/** Losses that a jam explains. It stops explaining them when no packet of their size has got through for a while. */
final class OverflowLosses {
    private static final long LASTS_NANOS = 5 * Nanos.SECOND;

    private boolean given;
    private int largestBytes;
    private long since;

    /** Returns whether the excuse still holds. */
    boolean cover(int bytes, long now) {
        if (!given) since = now;
        given = true;
        largestBytes = Math.max(largestBytes, bytes);
        return !wornOut(now);
    }

    void arrived(int bytes) {
        if (bytes < largestBytes) return;
        given = false;
        largestBytes = 0;
    }

    boolean wornOut(long now) {
        return given && now - since >= LASTS_NANOS;
    }

    int largestBytes() {
        return largestBytes;
    }
}
