package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The frames of RFC 6455, from a server's side. Netty's decoder holds a frame until it is whole, outside any budget and
 * unseen. This passes the payload on as it comes, so a message has the limits of any other body.
 */
final class WebSocketFrames {
    static final int CONTINUATION = 0, TEXT = 1, BINARY = 2, CLOSE = 8, PING = 9, PONG = 10;

    /** The longest payload of a control frame, and of any frame with the shortest header. */
    static final int SHORT_BYTES = 125;

    private static final int FINAL = 0x80, RESERVED = 0x70, OPCODE = 0x0f, MASKED = 0x80;
    private static final int LENGTH_IN_2_BYTES = 126, LENGTH_IN_8_BYTES = 127;

    private static final int PIECE_BYTES = 4 << 10;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** What precedes a payload. */
    record Header(int opcode, boolean last, long length) {}

    private final byte[] piece = new byte[PIECE_BYTES];
    private final ByteBuf unmasked = Unpooled.wrappedBuffer(piece);
    private long remainingBytes;
    private int mask;

    /** Null if more bytes are needed. A short frame is read only once it has all come, and a text once its first byte has. */
    @Nullable
    Header header(ByteBuf input) {
        if (input.readableBytes() < 2) return null;
        int at = input.readerIndex();
        int flags = input.getUnsignedByte(at);
        int second = input.getUnsignedByte(at + 1);
        if ((flags & RESERVED) != 0 || (second & MASKED) == 0) throw malformed();
        int code = second & ~MASKED;
        int lengthBytes = code == LENGTH_IN_8_BYTES ? 8 : code == LENGTH_IN_2_BYTES ? 2 : 0;
        int awaitedBytes = code <= SHORT_BYTES ? code : (flags & OPCODE) == TEXT ? 1 : 0;
        if (input.readableBytes() < 2 + lengthBytes + Integer.BYTES + awaitedBytes) return null;
        input.skipBytes(2);
        remainingBytes = lengthBytes == 8 ? input.readLong() : lengthBytes == 2 ? input.readUnsignedShort() : code;
        if (remainingBytes < 0) throw malformed();
        mask = input.readInt();
        var header = new Header(flags & OPCODE, (flags & FINAL) != 0, remainingBytes);
        if (header.opcode >= CLOSE && (code > SHORT_BYTES || !header.last)) throw malformed();
        return header;
    }

    /** The next piece of the payload, which lasts until the next call. A short payload is one piece. */
    ByteBuf payload(ByteBuf input) {
        int length = (int) Math.min(remainingBytes, Math.min(input.readableBytes(), piece.length));
        input.readBytes(piece, 0, length);
        long twice = (long) mask << 32 | Integer.toUnsignedLong(mask);
        for (int at = 0; at < length; at += Long.BYTES) WORDS.set(piece, at, (long) WORDS.get(piece, at) ^ twice);
        mask = Integer.rotateLeft(mask, Byte.SIZE * length);
        remainingBytes -= length;
        return unmasked.setIndex(0, length);
    }

    int firstByte(ByteBuf input) {
        return (input.getByte(input.readerIndex()) ^ (mask >>> 24)) & 0xff;
    }

    boolean isPayloadOver() {
        return remainingBytes == 0;
    }

    static ByteBuf writeHeader(ByteBuf output, int opcode, int length) {
        output.writeByte(FINAL | opcode);
        if (length <= SHORT_BYTES) return output.writeByte(length);
        if (length <= 0xffff) return output.writeByte(LENGTH_IN_2_BYTES).writeShort(length);
        return output.writeByte(LENGTH_IN_8_BYTES).writeLong(length);
    }

    static HttpError malformed() {
        return new HttpError(400, "this is not a well-formed WebSocket frame");
    }
}
