package dev.braid.overlay.link;

import java.util.List;

/** A packet that awaits its acknowledgement. */
final class Packet {
    final long sequence;
    final long sentAt;
    final int bytes;
    final Chunk.Lane lane;

    /** When the receiver answers at the latest, if the packet took no time. */
    final long answerAt;
    /** Another path carries the original, and only that one's loss calls for resending. */
    boolean copy;

    List<Chunk> chunks;
    /** How much was under way when it left. */
    long flightBytes;

    Packet(PathHeader header, long sentAt, int bytes, Chunk.Lane lane, List<Chunk> chunks, boolean copy) {
        this.sequence = header.sequence();
        this.answerAt = sentAt + header.answer().holdNanos;
        this.sentAt = sentAt;
        this.bytes = bytes;
        this.lane = lane;
        this.chunks = chunks;
        this.copy = copy;
    }
}
