package dev.braid.overlay.stream;

import dev.braid.overlay.coding.Layout;
import dev.braid.overlay.coding.ReedSolomon;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;

/** A frame that a source has offered, shared by all its subscribers. */
record OfferedFrame(long window, byte[] bytes, Digest digest, Layout layout) {
    static OfferedFrame of(long window, byte[] bytes) {
        if (bytes.length > Layout.MAX_FRAME_BYTES)
            throw new IllegalArgumentException("a frame of " + bytes.length + " bytes is too large");
        return new OfferedFrame(window, bytes, Digest.of(bytes), Layout.of(bytes.length));
    }

    boolean small() {
        return bytes.length <= PacketChunk.SMALL_BYTES;
    }

    void writeSymbol(WireWriter out, int block, int index) {
        int sources = layout.sources(block);
        int size = layout.symbolBytes();
        if (index >= sources) {
            out.raw(ReedSolomon.repair(bytes, layout.offset(block, 0), sources, size, index));
            return;
        }
        int start = layout.offset(block, index);
        int length = Math.min(size, bytes.length - start);
        out.raw(bytes, start, length);
        for (int i = length; i < size; i++) out.u8(0);
    }
}
