package dev.braid.overlay.link;

/**
 * What all of a node's flows to other sites have met lately. A flow of two packets a second would take minutes to notice
 * 1% of loss by itself, and meets a queue at only one moment of the second.
 */
final class Weather {
    private static final int LOSS_SAMPLES = 1000;

    /** Two losses in a run of samples reach this, and one doesn't. */
    private static final double NOTICEABLE_LOSS = 1.5 / LOSS_SAMPLES;

    private static final long MAX_ALLOWANCE_NANOS = 300 * Nanos.MILLI;

    private double loss;
    final Jam jam;

    Weather(long now) {
        jam = new Jam(now);
    }

    void arrived() {
        loss -= loss / LOSS_SAMPLES;
    }

    void lostAtRandom(long now) {
        if (!jammed(now)) loss += (1 - loss) / LOSS_SAMPLES;
    }

    void sawQueue(long nanos, long now) {
        jam.sawQueue(nanos, now);
        if (jammed(now)) loss = 0;
    }

    boolean lossy() {
        return loss > NOTICEABLE_LOSS;
    }

    /** Whether some cable is so full that anything sent for safety's sake does harm. */
    boolean jammed(long now) {
        return jam.holds(now);
    }

    /** How much longer an answer may take because of queues that its own path has not met yet. */
    long allowanceNanos(long now) {
        return Math.min(jam.longestQueueNanos(now), MAX_ALLOWANCE_NANOS);
    }
}
