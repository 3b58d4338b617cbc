package dev.braid.overlay.link;

import dev.braid.cluster.NodeId;

/** The way to one node, which may be this one. A link is forgotten when idle, so look it up for each use. */
public interface Link {
    NodeId id();

    Reach reach();

    /** Queues a chunk. It leaves at the end of this pass of the loop at the earliest. */
    void send(Chunk chunk);

    /** Says that some queued chunks have changed their lane. */
    void sortAgain();

    /** Says that so much queued catch-up has become live, and is part of this second's burst. */
    void promoted(long bytes);

    /** Whether the way has lately been shown to have little room. */
    boolean narrow();

    /** Whether packets wait in a full queue on the way there or back. */
    boolean jammed();

    /** The longest queue that the last second's bulk met. */
    long bulkQueueNanos();

    /** For how long every path has been down, or zero. */
    long unreachableNanos();

    long roundTripNanos();

    /** The share of packets that are lost while no queue is in sight. */
    double randomLoss();
}
