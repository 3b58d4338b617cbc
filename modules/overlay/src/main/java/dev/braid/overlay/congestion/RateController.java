package dev.braid.overlay.congestion;

/** Estimates how fast a node may send one class of traffic through one {@link Bottleneck}, which makes all the calls. */
interface RateController {
    /**
     * When the next packet may leave, its rate aside. Called whenever traffic of this class is the first in line.
     *
     * @param waitingBytes all that waits in this class
     * @param window the newest window that has frames among them
     */
    long opensAt(long waitingBytes, long window, long now);

    /** Returns the rate at which the packet that has just left counts, in bytes a second. */
    double sent(SentPacket packet);

    /**
     * The packet arrived, after so long in a queue.
     *
     * @param hiddenNanos further delay that has not drained for seconds, which is a queue or else a longer route
     */
    void delivered(SentPacket packet, long queueNanos, long hiddenNanos, long now);

    /** A full queue of about this length dropped the packet. */
    void dropped(SentPacket packet, long queueNanos, long now);
}
