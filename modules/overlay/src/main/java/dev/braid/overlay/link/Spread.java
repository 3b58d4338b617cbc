package dev.braid.overlay.link;

import java.util.random.RandomGenerator;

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
    private static final long OUTDATED_NANOS = 3 * Nanos.SECOND;
    private static final double MIN_BYTES_PER_SECOND = 4_000;

    // A backlog in a jam goes faster while the queue stays below the first, and slower above the second.
    private static final long HASTEN_QUEUE_NANOS = 90 * Nanos.MILLI;
    private static final long RELENT_QUEUE_NANOS = 150 * Nanos.MILLI;
    private static final double MAX_HASTE = 8;

    /** On a narrow cable, one packet of each flow at the same moment would fill the queue. */
    private final double phase;

    private long atBurstStart;
    private long burstStart;
    private long peakQueue;
    private long lastPeakQueue;
    private long packetGapNanos = JAMMED_HEAD_START_NANOS;
    private double haste = 1;
    private int calmBursts;
    private boolean narrow;

    Spread(long initialNanos, RandomGenerator random, long now) {
        phase = random.nextDouble();
        atBurstStart = initialNanos;
        burstStart = now - Nanos.SECOND;
        peakQueue = TARGET_QUEUE_NANOS;
    }

    void sawQueue(long queueNanos) {
        peakQueue = Math.max(peakQueue, queueNanos);
    }

    long recentQueueNanos() {
        return Math.max(peakQueue, lastPeakQueue);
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
        long inJam = JAMMED_HEAD_START_NANOS + (long) (phase * (double) packetGapNanos);
        return Math.max(narrow ? spare : 0, jammed ? inJam : 0);
    }

    /** The rate for a packet that leaves now. */
    double bytesPerSecond(Burst.Size size, boolean jammed, long now) {
        if (now - burstStart > BURST_GAP_NANOS) learn(size.heldBack(), jammed, now);
        long nanos = Math.clamp(atBurstStart + Math.max(0, peakQueue - TARGET_QUEUE_NANOS), Nanos.MILLI, MAX_NANOS);
        double rate = Math.max(MIN_BYTES_PER_SECOND, haste * (double) size.bytes() * Nanos.SECOND / (double) nanos);
        packetGapNanos = (long) ((double) Chunk.MAX_BYTES * Nanos.SECOND / rate);
        return rate;
    }

    private void learn(boolean backlog, boolean jammed, long now) {
        double step = peakQueue < HASTEN_QUEUE_NANOS ? 1.15 : peakQueue > RELENT_QUEUE_NANOS ? 0.8 : 1;
        haste = backlog ? Math.clamp(haste * step, 1, MAX_HASTE) : 1;
        if (jammed && now - burstStart > OUTDATED_NANOS) atBurstStart = MAX_NANOS;
        calmBursts = peakQueue < TARGET_QUEUE_NANOS / 2 ? calmBursts + 1 : 0;
        // The longer no queue shows, the likelier it is that the bottleneck has gone.
        long change = (peakQueue - TARGET_QUEUE_NANOS) * Math.max(1, calmBursts / 2);
        atBurstStart = Math.clamp(atBurstStart + change, 0, MAX_NANOS);
        narrow = atBurstStart > 0 && (narrow || peakQueue > TARGET_QUEUE_NANOS);
        burstStart = now;
        lastPeakQueue = peakQueue;
        peakQueue = 0;
    }
}
