package dev.braid.overlay.congestion;

import dev.braid.overlay.time.Nanos;
import java.util.Arrays;

/** The longest queues that a bottleneck's packets have met, by the quarter second. */
final class RecentQueues {
    private static final long STEP_NANOS = 250 * Nanos.MILLI;
    private static final int STEPS = 7, STEPS_OF_ONE_BURST = 3;

    /** The newest first. */
    private final long[] peaks = new long[STEPS];

    private long stepAt;

    RecentQueues(long now) {
        stepAt = now;
    }

    void add(long queueNanos, long now) {
        int passed = Math.clamp((now - stepAt) / STEP_NANOS, 0, STEPS);
        System.arraycopy(peaks, 0, peaks, passed, STEPS - passed);
        Arrays.fill(peaks, 0, passed, 0);
        stepAt = now - (now - stepAt) % STEP_NANOS;
        peaks[0] = Math.max(peaks[0], queueNanos);
    }

    /** The longest of about a second before the newest. */
    long ofLastBurst() {
        long longest = 0;
        for (int step = STEPS_OF_ONE_BURST; step < STEPS; step++) longest = Math.max(longest, peaks[step]);
        return longest;
    }
}
