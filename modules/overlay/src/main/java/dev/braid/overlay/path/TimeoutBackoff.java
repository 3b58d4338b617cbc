package dev.braid.overlay.path;

import dev.braid.overlay.time.Nanos;

/**
 * How late a peer's answers have been lately, on any path. An answer that comes after its timeout shows a busy machine
 * and no broken path, and more packets would only make it busier. So all paths wait that much longer for a while.
 */
final class TimeoutBackoff {
    private static final long MAX_NANOS = 2 * Nanos.SECOND;
    private static final long NOTICEABLE_NANOS = 20 * Nanos.MILLI;
    private static final long FADE_NANOS = 8 * Nanos.SECOND;

    private long peakNanos;
    private long peakAt;

    void answeredLate(long byNanos, long now) {
        if (byNanos < nanos(now)) return;
        peakNanos = Math.min(byNanos, MAX_NANOS);
        peakAt = now;
    }

    long nanos(long now) {
        return peakNanos == 0 ? 0 : (long) (peakNanos * Math.max(0, 1 - (double) (now - peakAt) / FADE_NANOS));
    }

    boolean noticeable(long now) {
        return nanos(now) > NOTICEABLE_NANOS;
    }
}
