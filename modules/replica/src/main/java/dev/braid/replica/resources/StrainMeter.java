package dev.braid.replica.resources;

import dev.braid.overlay.FrameStreams.Strain;

/**
 * Judges whether a node's live work waits so long for a core that its mates had better do what they can of it. A node that is spared can't
 * tell what it could do, so it tries again after a rest, which doubles with each relapse. See journal/strained-members.md.
 */
public final class StrainMeter {
    private static final double FULL_LOAD = 0.85;

    /** One slow second may be the collector's doing. The second must come within this time, since a swamped node ends no task in some. */
    private static final int SLOW_AGAIN_SECONDS = 2;

    private static final int LEAST_REST_SECONDS = 8, MOST_REST_SECONDS = 128, RELAPSE_SECONDS = 30;

    private final Degree slow = new Degree(200_000_000, 400_000_000);
    private final Degree swamped = new Degree(800_000_000, 1_600_000_000);

    /** Call once a second, with the longest that a live task or a request has taken in it. */
    public void review(double load, long slowestNanos) {
        boolean isFull = load >= FULL_LOAD;
        slow.review(isFull, slowestNanos);
        swamped.review(isFull, slowestNanos);
        swamped.rest();
        if (!isFull) slow.rest();
    }

    public Strain strain() {
        return swamped.restLeft > 0 ? Strain.SWAMPED : slow.restLeft > 0 ? Strain.SLOW : Strain.NONE;
    }

    private static final class Degree {
        /** What a task or a request may take on a machine that is full, and on any. */
        private final long mostWhenFullNanos, mostNanos;

        private int secondsSinceSlow = SLOW_AGAIN_SECONDS;
        private int restSeconds = LEAST_REST_SECONDS;
        private int restLeft;
        private int soundSeconds = RELAPSE_SECONDS;

        Degree(long mostWhenFullNanos, long mostNanos) {
            this.mostWhenFullNanos = mostWhenFullNanos;
            this.mostNanos = mostNanos;
        }

        void review(boolean isFull, long slowestNanos) {
            boolean isSlow = slowestNanos > (isFull ? mostWhenFullNanos : mostNanos);
            if (isSlow && secondsSinceSlow < SLOW_AGAIN_SECONDS) {
                if (restLeft == 0)
                    restSeconds = soundSeconds < RELAPSE_SECONDS
                            ? Math.min(2 * restSeconds, MOST_REST_SECONDS)
                            : LEAST_REST_SECONDS;
                restLeft = restSeconds;
                soundSeconds = 0;
            } else if (restLeft == 0) soundSeconds = Math.min(soundSeconds + 1, RELAPSE_SECONDS);
            secondsSinceSlow = isSlow ? 0 : Math.min(secondsSinceSlow + 1, SLOW_AGAIN_SECONDS);
        }

        void rest() {
            if (restLeft > 0) restLeft--;
        }
    }
}
