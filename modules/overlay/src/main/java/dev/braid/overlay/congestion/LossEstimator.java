package dev.braid.overlay.congestion;

/** The share of a path's packets that is lost, in all and with nothing to explain it. */
final class LossEstimator {
    private static final int RECENT_PACKETS = 64;
    private static final int LEAST_RANDOM_SAMPLES = 50;
    private static final int TELLING_RANDOM_SAMPLES = 100;
    private static final int MOST_RANDOM_SAMPLES = 400;

    private double share;
    private double randomShare;
    private int randomSamples;

    /** @param explained whether a queue was in sight, so that the packet says nothing about random loss */
    void count(boolean lost, boolean explained) {
        int sample = lost ? 1 : 0;
        share += (sample - share) / RECENT_PACKETS;
        if (explained) return;
        randomSamples = Math.min(randomSamples + 1, MOST_RANDOM_SAMPLES);
        randomShare += (sample - randomShare) / Math.max(LEAST_RANDOM_SAMPLES, randomSamples);
    }

    double share() {
        return share;
    }

    double randomShare() {
        return randomShare;
    }

    boolean known() {
        return randomSamples > TELLING_RANDOM_SAMPLES;
    }
}
