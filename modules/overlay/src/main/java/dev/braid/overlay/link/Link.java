package dev.braid.overlay.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.PacketChunk;

/** The way to one node, which may be this one. A link is forgotten when idle, so look it up for each use. */
public interface Link {
    NodeId id();

    Nearness reach();

    /** Queues a chunk. It leaves at the end of this pass of the loop at the earliest. */
    void send(PacketChunk chunk);

    /** Queues a chunk that can wait as long as an acknowledgement does, and so leaves with one. */
    default void sendWithAnswer(PacketChunk chunk) {
        send(chunk);
    }

    /** Says that some queued chunks have changed their lane. */
    void sortAgain();

    /** Says that what was just queued is the share of another sender, which has fallen silent. */
    default void tookOver() {}

    /** For how long every path has been down, or zero. */
    long unreachableNanos();

    long roundTripNanos();

    /** Whether the way has lately been shown to have little room. */
    default boolean narrow() {
        return false;
    }

    /** Whether packets wait in a full queue on the way there or back, or for this machine's processor. */
    default boolean jammed() {
        return false;
    }

    /** The share of packets that are lost while no queue is in sight. */
    double randomLoss();
}
