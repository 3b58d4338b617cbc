package dev.braid.overlay.congestion;

import dev.braid.overlay.packet.AckDelay;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.packet.PathHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A packet that awaits its acknowledgement. */
public final class SentPacket {
    public final long sequence;
    public final long sentAt;
    public final int bytes;

    /** When the receiver answers at the latest, if the packet took no time. */
    public final long answerAt;
    /** Whether its answer waits for the peer's next round. */
    public final boolean routine;
    /** Another path carries the original, and only that one's loss calls for resending. */
    public boolean copy;

    public List<PacketChunk> chunks;
    /** Whether its controller has taken its timeout for a drop. */
    boolean presumedDropped;
    /** The controller that paced it, if any. */
    @Nullable
    public RateController controller;

    public SentPacket(PathHeader header, long sentAt, int bytes, List<PacketChunk> chunks, boolean copy) {
        this.sequence = header.sequence();
        this.answerAt = sentAt + header.answer().holdNanos;
        routine = header.answer() == AckDelay.NEXT_ROUND;
        this.sentAt = sentAt;
        this.bytes = bytes;

        this.chunks = chunks;
        this.copy = copy;
    }
}
