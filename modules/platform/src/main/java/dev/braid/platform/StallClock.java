package dev.braid.platform;

/**
 * Tells a component that runs regularly when this node has stood still, as in a freeze or a long collection. A peer's
 * silence during a stall proves nothing, since its messages may be waiting in the socket.
 */
public final class StallClock {
    private static final long LONG_AGO_NANOS = 1_000_000_000_000_000L;

    private final Loop loop;
    private final long stallNanos;
    private long tickedNanos;
    private long wokeNanos;

    /** A gap between ticks that is longer than {@code stallNanos} is a stall. */
    public StallClock(Loop loop, long stallNanos) {
        this.loop = loop;
        this.stallNanos = stallNanos;
        tickedNanos = loop.nanos();
        wokeNanos = tickedNanos - LONG_AGO_NANOS;
    }

    /** The owner calls this first whenever it runs. It gives the length of the stall that has just ended, or 0. */
    public long tick() {
        long now = loop.nanos();
        long gap = now - tickedNanos;
        tickedNanos = now;
        if (gap <= stallNanos) return 0;
        wokeNanos = now;
        return gap;
    }

    public long sinceTickNanos() {
        return loop.nanos() - tickedNanos;
    }

    /** Whether a stall has ended that no tick has reported yet. */
    public boolean isWaking() {
        return sinceTickNanos() > stallNanos;
    }

    /** How long ago the last stall ended. */
    public long awakeNanos() {
        return isWaking() ? 0 : loop.nanos() - wokeNanos;
    }
}
