package dev.braid.overlay.packet;

import dev.braid.overlay.datagram.Keyring;
import dev.braid.wire.WireWriter;

/** Something to be carried to a peer, sharing a packet if there is room. It is sent again until it arrives. */
public abstract class PacketChunk {
    public static final int MAX_BYTES = Keyring.MAX_BODY_BYTES - PathHeader.MAX_BYTES;
    /** Messages and frames up to this size are never paced, so they don't wait behind anyone's bulk. */
    public static final int SMALL_BYTES = 4000;

    /** A chunk's first byte. Sent by ordinal: add at the end. */
    public enum Type {
        PADDING,
        ACK,
        MESSAGE,
        SUBSCRIBE,
        UNSUBSCRIBE,
        SYMBOL,
        DIGEST,
        GONE,
        REPORT,
        REFUSAL,
        CLUSTER,
        PREPARING,
        GUESSED_SYMBOL,
        STRAINED
    }

    /** What an urgent chunk is sent twice for, ahead of any timeout. Each includes those before it. */
    public enum Guard {
        NONE,
        LOSS,
        /** A copy takes a second path even while the first looks well. */
        CUTS
    }

    boolean settled;
    boolean queued;
    /** The lane in which it waits, or last waited. */
    public Lane queuedIn = Lane.URGENT;

    long order;

    /** No less than {@link #write} takes, and no more than {@link #MAX_BYTES}. */
    protected abstract int size();

    public abstract void write(WireWriter out);

    protected abstract Lane lane();

    /** Within the paced lanes, the lowest goes first. */
    protected long rank() {
        return 0;
    }

    /** The window of the frame that it is part of, if any. */
    protected long window() {
        return Long.MIN_VALUE;
    }

    public Guard guard() {
        return Guard.NONE;
    }

    /** Whether it must not wait a few milliseconds for others to fill its packet. */
    protected boolean pressing() {
        return false;
    }

    /** Whether its loss may go unnoticed until the peer's packet of the next second fails to acknowledge it. */
    public boolean routine() {
        return false;
    }

    /** Whether it no longer needs to arrive. */
    protected boolean obsolete() {
        return false;
    }

    /** Asked when this chunk is lost on a path that otherwise works. True if others make up for it. */
    protected boolean forgo() {
        return false;
    }

    protected void delivered() {}

    /** Whether it belongs to a protected query, which a full relay passes on before other bulk. */
    public boolean isProtected() {
        return false;
    }

    public final boolean pending() {
        return !settled && !obsolete();
    }

    public final void lost() {
        if (pending() && !queued && forgo()) settled = true;
    }

    public final void settle() {
        if (settled) return;
        settled = true;
        delivered();
    }
}
