package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bytes of a head that has been decoded, less the digits of its length and its mark, which are all that a probe changes. */
final class KnownHead {
    /** What differs between requests with one head. */
    record Blanks(long length, @Nullable String mark) {}

    private static final int MOST_BYTES = 2048;
    private static final int MOST_DIGITS = 9;
    private static final Pattern BLANK =
            Pattern.compile("(?i)\r\n(?:content-length: ?([0-9]{1,9})|braid-mark: ?([!-~]+))(?=\r\n)");
    private static final Pattern FRAMING = Pattern.compile("(?i)content-length|transfer-encoding");
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final Request request;

    /** With a blank between each and the next. */
    private final List<byte[]> parts;

    private final int lengthBlank;

    private KnownHead(Request request, List<byte[]> parts, int lengthBlank) {
        this.request = request;
        this.parts = parts;
        this.lengthBlank = lengthBlank;
    }

    /** Null unless one plain header, and nothing else, says where the body ends. */
    static @Nullable KnownHead of(Request request, ByteBuf head, long declaredBytes) {
        if (head.readableBytes() > MOST_BYTES) return null;
        byte[] bytes = ByteBufUtil.getBytes(head);
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        if (FRAMING.matcher(text).results().count() != 1) return null;
        var parts = new ArrayList<byte[]>();
        int lengthBlank = -1, from = 0;
        for (Matcher blank = BLANK.matcher(text); blank.find(); from = blank.end()) {
            boolean isLength = blank.group(1) != null;
            if (isLength && Long.parseLong(blank.group(1)) == declaredBytes) lengthBlank = parts.size();
            else if (isLength || !blank.group(2).equals(request.header("braid-mark"))) return null;
            parts.add(Arrays.copyOfRange(bytes, from, blank.start(isLength ? 1 : 2)));
        }
        parts.add(Arrays.copyOfRange(bytes, from, bytes.length));
        return lengthBlank < 0 || parts.size() > 3 ? null : new KnownHead(request, parts, lengthBlank);
    }

    /** If the input begins with this head, takes it. */
    @Nullable
    Blanks read(ByteBuf input) {
        int at = input.readerIndex(), markAt = 0, markBytes = 0;
        long length = 0;
        for (int blank = 0; holds(input, at, parts.get(blank)); blank++) {
            int first = at += parts.get(blank).length;
            if (blank == parts.size() - 1) {
                input.readerIndex(at);
                return new Blanks(
                        length, markBytes == 0 ? null : input.toString(markAt, markBytes, StandardCharsets.ISO_8859_1));
            }
            if (blank == lengthBlank) {
                at = skip(input, first, MOST_DIGITS, '0', '9');
                for (int i = first; i < at; i++) length = 10 * length + input.getByte(i) - '0';
            } else {
                at = skip(input, first, MOST_BYTES, '!', '~');
                markAt = first;
                markBytes = at - first;
            }
            if (at == first) break;
        }
        return null;
    }

    /** Where a run of so many characters at most, within a range, ends. */
    private static int skip(ByteBuf input, int at, int most, char lowest, char highest) {
        int end = Math.min(input.writerIndex(), at + most);
        while (at < end && input.getByte(at) >= lowest && input.getByte(at) <= highest) at++;
        return at;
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
