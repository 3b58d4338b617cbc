package dev.braid.overlay.link;

/**
 * The share of this node's packets to other sites that are lost at random. A flow of two packets a second would take
 * minutes to notice 1% by itself.
 */
final class Lossiness {
    private static final int SAMPLES = 1000;

    /** Two losses in a row of samples reach this, and one doesn't. */
    private static final double NOTICEABLE = 1.5 / SAMPLES;

    private double share;

    void count(int lost) {
        share += (lost - share) / SAMPLES;
    }

    boolean noticeable() {
        return share > NOTICEABLE;
    }
}
