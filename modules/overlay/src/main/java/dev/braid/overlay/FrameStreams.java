package dev.braid.overlay;

import dev.braid.cluster.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams of canonical frames, raced from several senders. Every sender has the same bytes for a key and window.
 *
 * <p>A <i>guess</i> is what a frame will probably be. It travels ahead, and if the frame then has its digest, only that is sent.
 * Guesses may differ, and none ever counts as a frame, so whatever holds frames back need not hold guesses.
 */
public interface FrameStreams {
    /** Further guesses at one window are ignored. */
    int MOST_GUESSES = 3;

    /** Makes this node a sender. Call once. */
    void serve(Publisher publisher);

    /**
     * Starts receiving at window {@code from}. Nothing comes until {@link Subscription#allowBefore} permits it. A node
     * may hold several subscriptions to one key, and may be among the senders itself.
     *
     * @param senders best first; two race, and the others stand in for one that is silent or behind
     */
    Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink);

    /** Says how short of CPU this node is. Among the senders of one site, subscribers ask the least strained first. */
    default void strain(Strain strain) {}

    /** Sent by ordinal. */
    enum Strain {
        NONE,
        /** Its frames come a good part of a window after they could. */
        SLOW,
        /** It can't keep up. */
        SWAMPED
    }

    /** Finds what this node can send. */
    interface Publisher {
        /** Called when a key gets its first subscriber. After null, the overlay asks again before long. */
        @Nullable
        Source open(StreamKey key, Outlet outlet);
    }

    /** The sending side of one stream. */
    interface Source {
        /**
         * Some subscriber will take this window, which may lie in the future or far in the past. Answer through the
         * outlet, at once or whenever the frame exists. A window is wanted again if a later subscriber needs it.
         */
        void want(long window);

        /** Nobody wants this window any more. */
        void unwant(long window);

        /** Whether its frames are the parts of one large whole, which yield to those of live windows. */
        default boolean isFetch() {
            return false;
        }

        /** Whether it is at work on a frame that takes long. Subscribers hear of that whenever they ask again. */
        default boolean isPreparing() {
            return false;
        }

        /** The last subscriber has left. */
        void close();
    }

    /** Where a source puts its answers. Those that are not wanted are ignored. */
    interface Outlet {
        void offer(long window, byte[] frame);

        /** Replaces the window's last guess. It is sent only where there is room for it. */
        default void guess(long window, byte[] frame) {}

        /** Whether some subscriber waits for this window as live traffic, not as catch-up. */
        boolean needed(long window);

        /** This sender can never produce the window. */
        void gone(long window);

        /** Withdraws the source. If subscribers remain, the publisher is asked to open it again. */
        void close();
    }

    /** The receiving side. It is never called from within a call on its subscription. */
    interface Sink {
        /** Frames of so many more bytes, or fewer, have begun to arrive and are not yet whole. It must not close the subscription. */
        default void assembling(long bytes) {}

        /** A piece of a frame has come. It must not close the subscription. */
        default void progressed() {}

        /** A sender {@linkplain Source#isPreparing is preparing} a frame. */
        default void beingPrepared() {}

        /** Some sender's guess at the next window, which may be wrong. */
        default void guess(long window, byte[] frame) {}

        /** Each window once, in order. */
        void frame(long window, byte[] frame);

        /** Two senders gave different digests for a window, whose frame may already have been delivered. */
        void mismatch(long window, NodeId one, NodeId other);

        /** Every sender has said that it can never produce the next window. */
        void gone(long window);
    }

    /** A receiver's controls. Its state is a cursor and the frames under way. */
    interface Subscription {
        /** Lets senders send windows below this one. It bounds what is buffered, so keep it a few windows ahead. */
        void allowBefore(long window);

        /** Moves the cursor forward. */
        void skipTo(long window);

        /** Frames below this window travel as catch-up, because a twin of the receiver has passed them. */
        void neededFrom(long window);

        /** Puts the stream's large frames ahead of those of other streams, at their senders and at full relays. */
        void protect(boolean isProtected);

        void senders(List<NodeId> senders);

        void close();
    }
}
