package dev.braid.overlay.link;

/**
 * The time over which a path sends each second's burst.
 *
 * <p>A burst is over before its first acknowledgement returns, so it can only learn from the one before. If all flows
 * on a cable spread theirs over T and the cable needs D for them, the queue peaks at D - T. Every flow sees that same
 * peak, whatever its size, so adding the peak to T settles them all in one step, without knowing of each other.
 */
final class Spread {
    private static final long TARGET_QUEUE_NANOS = 20 * Nanos.MILLI;
    private static final long MAX_NANOS = 810 * Nanos.MILLI;
    private static final long MAX_HEAD_START_NANOS = 200 * Nanos.MILLI;
    private static final long JAMMED_HEAD_START_NANOS = 150 * Nanos.MILLI;
    private static final long BURST_GAP_NANOS = 900 * Nanos.MILLI;
    private static final double MIN_BYTES_PER_SECOND = 20_000;

    private long atBurstStart;
    private long burstStart;
    private long peakQueue;
    private int calmBursts;
    private boolean narrow;

    Spread(long initialNanos, long now) {
        atBurstStart = initialNanos;
        burstStart = now - Nanos.SECOND;
        peakQueue = TARGET_QUEUE_NANOS;
    }

    void sawQueue(long queueNanos) {
        peakQueue = Math.max(peakQueue, queueNanos);
    }

    /** How much of the longest spread is in use, from 0 to 1. */
    double usedShare() {
        return (double) atBurstStart / MAX_NANOS;
    }

    /**
     * How long a burst lets the window's small frames go first. They are ready at about the same moment, and on a narrow
     * cable even one packet of each flow makes a queue. A cable with no time to spare gives none, unless it is
     * jammed: then the small frames are a burst of their own, which keeps it busy meanwhile.
     */
    long headStartNanos(boolean jammed) {
        long spare = Math.min(Math.min(4 * atBurstStart, MAX_HEAD_START_NANOS), MAX_NANOS - atBurstStart);
        return Math.max(narrow ? spare : 0, jammed ? JAMMED_HEAD_START_NANOS : 0);
    }

    /** The rate for a packet that leaves now. */
    double bytesPerSecond(long burstBytes, long now) {
        if (now - burstStart > BURST_GAP_NANOS) {
            calmBursts = peakQueue < TARGET_QUEUE_NANOS / 2 ? calmBursts + 1 : 0;
            // The longer no queue shows, the likelier it is that the bottleneck has gone.
            long change = (peakQueue - TARGET_QUEUE_NANOS) * Math.max(1, calmBursts / 2);
            atBurstStart = Math.clamp(atBurstStart + change, 0, MAX_NANOS);
            narrow = atBurstStart > 0 && (narrow || peakQueue > TARGET_QUEUE_NANOS);
            burstStart = now;
            peakQueue = 0;
        }
        long nanos = Math.clamp(atBurstStart + Math.max(0, peakQueue - TARGET_QUEUE_NANOS), Nanos.MILLI, MAX_NANOS);
        return Math.max(MIN_BYTES_PER_SECOND, (double) burstBytes * Nanos.SECOND / nanos);
    }
}
