package dev.braid.overlay.packet;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What has arrived on one path.
 *
 * @param received bit n stands for the packet n before the newest
 * @param echoStamp the newest packet's stamp, plus the time for which its acknowledgement was held
 * @param oneWayMicros that packet's journey, plus the unknown difference between the two clocks
 * @param stallMillis how late the receiver's loop has been lately, which may be part of that journey
 * @param busy whether its machine has been so busy that packets may have waited where its loop can't see it
 */
public record Ack(
        int path, long newest, long received, int echoStamp, int oneWayMicros, int stallMillis, boolean busy) {
    public static final int MAX_BYTES = 35;

    public static Ack read(WireReader in) {
        int pathAndBusy = in.bounded(Integer.MAX_VALUE);
        return new Ack(
                pathAndBusy >> 1, in.varint(), ~in.varint(), in.i32(), in.i32(), in.u8(), (pathAndBusy & 1) != 0);
    }

    public void write(WireWriter out) {
        out.u8(PacketChunk.Type.ACK.ordinal())
                .varint(2L * path + (busy ? 1 : 0))
                .varint(newest)
                .varint(~received);
        out.i32(echoStamp).i32(oneWayMicros).u8(stallMillis);
    }

    /** Whether this packet is missing between two that came. */
    public boolean lacksOnly(long sequence) {
        return !covers(sequence) && covers(sequence - 1) && covers(sequence + 1);
    }

    public boolean covers(long sequence) {
        return newest - sequence < Long.SIZE && (received >>> (newest - sequence) & 1) != 0;
    }
}
