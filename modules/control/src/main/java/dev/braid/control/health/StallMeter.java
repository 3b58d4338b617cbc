package dev.braid.control.health;

import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;

/** How late this node's timers run. The gaps between samples vary, since a fixed one can fall into step with the stalls and miss them all. */
final class StallMeter {
    private static final long LONGEST_NANOS = Seconds.nanos(2);
    private static final long SHORTEST_GAP_NANOS = Seconds.nanos(0.5);
    private static final long SPREAD_NANOS = Seconds.nanos(1);

    /** Steps of the golden ratio cover the spread evenly. */
    private static final long STEP_NANOS = Seconds.nanos(0.618);

    private final Loop loop;
    private long offsetNanos;
    private long meanNanos;

    StallMeter(Loop loop) {
        this.loop = loop;
        sample();
    }

    long meanNanos() {
        return meanNanos;
    }

    private void sample() {
        offsetNanos = (offsetNanos + STEP_NANOS) % SPREAD_NANOS;
        long gapNanos = SHORTEST_GAP_NANOS + offsetNanos;
        long dueNanos = loop.nanos() + gapNanos;
        loop.schedule(gapNanos, () -> {
            meanNanos += (Math.clamp(loop.nanos() - dueNanos, 0, LONGEST_NANOS) - meanNanos) / 8;
            sample();
        });
    }
}
