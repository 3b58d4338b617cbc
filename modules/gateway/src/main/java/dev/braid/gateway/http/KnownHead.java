package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bytes of a head that has been decoded, less the digits of its length, which are all that a probe changes. */
final class KnownHead {
    static final long NO_MATCH = -1;

    private static final int MOST_BYTES = 2048;
    private static final int MOST_DIGITS = 9;
    private static final Pattern LENGTH = Pattern.compile("(?i)\r\ncontent-length: ?([0-9]{1,9})\r\n");
    private static final Pattern FRAMING = Pattern.compile("(?i)content-length|transfer-encoding");
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final Request request;
    private final byte[] beforeLength;
    private final byte[] afterLength;

    private KnownHead(Request request, byte[] beforeLength, byte[] afterLength) {
        this.request = request;
        this.beforeLength = beforeLength;
        this.afterLength = afterLength;
    }

    /** Null unless one plain header, and nothing else, says where the body ends. */
    static @Nullable KnownHead of(Request request, ByteBuf head, long declaredBytes) {
        if (head.readableBytes() > MOST_BYTES) return null;
        byte[] bytes = ByteBufUtil.getBytes(head);
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        Matcher length = LENGTH.matcher(text);
        if (!length.find() || FRAMING.matcher(text).results().count() != 1) return null;
        if (Long.parseLong(length.group(1)) != declaredBytes) return null;
        return new KnownHead(
                request, Arrays.copyOf(bytes, length.start(1)), Arrays.copyOfRange(bytes, length.end(1), bytes.length));
    }

    /** If the input begins with this head, takes it, and returns the length of its body. */
    long read(ByteBuf input) {
        int at = input.readerIndex();
        if (!holds(input, at, beforeLength)) return NO_MATCH;
        at += beforeLength.length;
        int first = at;
        long length = 0;
        for (int end = Math.min(input.writerIndex(), first + MOST_DIGITS); at < end; at++) {
            int digit = input.getByte(at) - '0';
            if (digit < 0 || digit > 9) break;
            length = 10 * length + digit;
        }
        if (at == first || !holds(input, at, afterLength)) return NO_MATCH;
        input.readerIndex(at + afterLength.length);
        return length;
    }

    /** A head holds a token, so the time that this takes must not tell where they differ. */
    private static boolean holds(ByteBuf input, int at, byte[] bytes) {
        if (input.writerIndex() - at < bytes.length) return false;
        long difference = 0;
        int i = 0;
        for (; i + Long.BYTES <= bytes.length; i += Long.BYTES)
            difference |= input.getLongLE(at + i) ^ (long) WORDS.get(bytes, i);
        for (; i < bytes.length; i++) difference |= input.getByte(at + i) ^ bytes[i];
        return difference == 0;
    }
}
