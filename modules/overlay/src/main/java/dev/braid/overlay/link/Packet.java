package dev.braid.overlay.link;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A packet that awaits its acknowledgement. */
final class Packet {
    final long sequence;
    final long sentAt;
    final int bytes;

    /** When the receiver answers at the latest, if the packet took no time. */
    final long answerAt;
    /** Another path carries the original, and only that one's loss calls for resending. */
    boolean copy;

    List<Chunk> chunks;
    /** The controller that paced it, if any, and how much that had sent by then. */
    @Nullable
    RateController controller;

    long sentBytes;
    long drainedAt;

    Packet(PathHeader header, long sentAt, int bytes, List<Chunk> chunks, boolean copy) {
        this.sequence = header.sequence();
        this.answerAt = sentAt + header.answer().holdNanos;
        this.sentAt = sentAt;
        this.bytes = bytes;

        this.chunks = chunks;
        this.copy = copy;
    }
}
