package dev.braid.overlay;

import dev.braid.cluster.NodeId;

/**
 * Private, authenticated messages between nodes, this one included. The overlay splits, coalesces, paces, repairs and
 * detours them. A message arrives whole and at most once, in any order. It is lost if either end restarts or no path
 * works for some seconds, so protocols must ask again.
 */
public interface Messenger {
    /** Release 0.3 takes half as much, but may have stored a batch of up to 57 MB. */
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** Whom a message is for. Sent by ordinal: add at the end. */
    enum Channel {
        INGEST,
        REPLICA,
        RESULTS,
        CONTROL,
        HISTORY,
        /** Ingest's further loops. */
        SHARDS,
        CLOCK
    }

    /** What a message yields to. */
    enum Priority {
        CONTROL,
        LIVE,
        /** Uses only the bandwidth that is left over. */
        CATCH_UP,
        /** As control, between nodes that both send some every second. A loss is mended about a second later. */
        ROUTINE,
        /** Somebody waits for it, so it takes all the room that live frames leave. */
        AFTER_FRAMES
    }

    /** Gets a channel's messages. If it throws {@code MalformedException}, the message is counted and dropped. */
    interface Handler {
        void receive(NodeId from, byte[] message);
    }

    void listen(Channel channel, Handler handler);

    /** Queues a message, which the caller must not change afterwards. False if it is too large, or the peer's queue is full. */
    boolean send(NodeId to, Channel channel, Priority priority, byte[] message);

    /** The same, and tells when the message no longer takes memory: it has arrived, or was refused or given up. */
    default void send(NodeId to, Channel channel, Priority priority, byte[] message, Runnable released) {
        send(to, channel, priority, message);
        released.run();
    }

    /** The measured round trip, or a guess for a peer that has not answered yet. */
    long roundTripNanos(NodeId peer);

    /** Says that some message to or from a peer is overdue, for a messenger that doesn't watch over each one. */
    default void suspect(NodeId peer) {}

    /** Whether a peer's machine has ended its connection, and no word has come since. Its process is then most likely gone. */
    default boolean hasHungUp(NodeId peer) {
        return false;
    }

    /** Whether the way to a peer is so full that questions about a delay would add to it. */
    default boolean jammed(NodeId peer) {
        return false;
    }

    /** Whether nothing has come from any other site for a while. */
    default boolean isIsolated() {
        return false;
    }

    /** Whether the way to a peer has lately been shown to have little room. */
    default boolean narrow(NodeId peer) {
        return false;
    }
}
