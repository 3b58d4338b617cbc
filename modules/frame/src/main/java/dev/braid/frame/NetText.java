package dev.braid.frame;

import dev.braid.wire.MalformedException;
import dev.braid.wire.Words;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Addresses and prefixes as text. The JDK's parser is no use here: it reads {@code 1.2.3} as an address, turns mapped
 * IPv6 into IPv4, doesn't print RFC 5952, and makes several objects for each row.
 */
public final class NetText {
    /** Room for any address or prefix. */
    public static final int MOST_BYTES = 48;

    /** The least part of an IPv4 address that has so many digits. */
    private static final int[] LEAST_PARTS = {256, 0, 10, 100, 256, 256, 256, 256, 256};

    private static final byte[] HEX_DIGITS = hexDigits();

    /** The digits of each number up to 255 and a dot, the first in the lowest byte. */
    private static final int[] DOTTED_PARTS =
            IntStream.range(0, 256).map(NetText::dotted).toArray();

    private NetText() {}

    /** Throws {@link MalformedException} for anything but an IPv4 or IPv6 address. */
    public static Net address(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return address(bytes, 0, bytes.length);
    }

    /** Throws {@link MalformedException} for anything but {@code address/length} with no bits set past the length. */
    public static Net prefix(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return prefix(bytes, 0, bytes.length);
    }

    /** What a query or a filter means by an address or a prefix. */
    public static Net meaning(String text) {
        return (text.contains("/") ? prefix(text) : address(text)).unmapped();
    }

    public static String formatPrefix(Net net) {
        var text = new byte[MOST_BYTES];
        return new String(text, 0, writePrefix(net, text), StandardCharsets.US_ASCII);
    }

    /** Dotted decimal, or the canonical form of RFC 5952. */
    public static String formatAddress(Net net) {
        var text = new byte[MOST_BYTES];
        return new String(text, 0, writeAddress(net, text), StandardCharsets.US_ASCII);
    }

    /** Writes that text into an array of {@link #MOST_BYTES}, and returns its length. */
    public static int writeAddress(Net net, byte[] text) {
        if (net.isV6()) return writeV6(net.high(), net.low(), text);
        int at = 0;
        for (int shift = 56; shift >= 32; shift -= 8)
            at = writeDecimal((int) (net.high() >>> shift) & 255, text, at) + 1;
        return at - 1;
    }

    public static int writePrefix(Net net, byte[] text) {
        int at = writeAddress(net, text);
        text[at] = '/';
        return writeDecimal(net.length(), text, at + 1);
    }

    /** Returns where the digits end, and puts a dot there. */
    private static int writeDecimal(int part, byte[] text, int at) {
        int word = DOTTED_PARTS[part];
        for (int i = 0; i < Integer.BYTES; i++) text[at + i] = (byte) (word >>> (8 * i));
        return at + 3 - Integer.numberOfLeadingZeros(word) / 8;
    }

    private static int writeV6(long high, long low, byte[] text) {
        int zeros = 0;
        for (int i = 0; i < 8; i++) zeros |= (group(high, low, i) == 0 ? 1 : 0) << i;
        // Each step shortens every run of zero groups by one, so the longest are the last to go.
        int gapStart = 8;
        int gapEnd = 8;
        for (int length = 2; (zeros &= zeros >>> 1) != 0; length++) {
            gapStart = Integer.numberOfTrailingZeros(zeros);
            gapEnd = gapStart + length;
        }
        int at = writeGroups(high, low, 0, gapStart, text, 0);
        if (gapStart == 8) return at;
        text[at] = text[at + 1] = ':';
        return writeGroups(high, low, gapEnd, 8, text, at + 2);
    }

    /** Here and for a prefix, no digit may follow the text. */
    public static Net address(byte[] text, int start, int end) {
        long v4 = parseV4(text, start, end);
        if (v4 >= 0) return new Net(v4 << 32, 0, 32);
        Net v6 = parseV6(text, start, end);
        if (v6 == null) throw malformed(text, start, end, "is not an IP address");
        return v6;
    }

    public static Net prefix(byte[] text, int start, int end) {
        int slash = end - 1;
        while (slash >= start && text[slash] != '/') slash--;
        if (slash < start || slash == end - 1 || end - slash > 4)
            throw malformed(text, start, end, "is not a prefix, such as 192.0.2.0/24");
        Net address = address(text, start, slash);
        int length = 0;
        for (int i = slash + 1; i < end; i++)
            length = text[i] >= '0' && text[i] <= '9' ? 10 * length + text[i] - '0' : 1000;
        if (length > address.length()) throw malformed(text, start, end, "has no valid length");
        Net prefix = address.truncate(length);
        if (prefix.high() != address.high() || prefix.low() != address.low())
            throw malformed(text, start, end, "has bits set past its length; the prefix is " + formatPrefix(prefix));
        return prefix;
    }

    /** The 32 bits, or -1. A leading zero is refused, since some programs read it as octal. */
    private static long parseV4(byte[] text, int start, int end) {
        long bits = 0;
        int at = start - 1;
        for (int parts = 0; parts < 4; parts++) {
            if (parts > 0 && (at >= end || text[at] != '.')) return -1;
            long word = Words.at(text, at + 1);
            int digits = Ascii.digits(word);
            long part = Ascii.number(word, digits);
            if (part > 255 || part < LEAST_PARTS[digits]) return -1;
            bits = bits << 8 | part;
            at += 1 + digits;
        }
        return at == end ? bits : -1;
    }

    private static @Nullable Net parseV6(byte[] text, int start, int end) {
        var groups = new int[8];
        int count = 0;
        boolean startsWithGap = end - start >= 2 && text[start] == ':' && text[start + 1] == ':';
        int gap = startsWithGap ? 0 : -1;
        int i = startsWithGap ? start + 2 : start;
        while (i < end) {
            int groupStart = i;
            int value = 0;
            for (int digit; i < end && (digit = HEX_DIGITS[text[i] & 0xff]) >= 0; i++) value = value << 4 | digit;
            if (i < end && text[i] == '.') {
                long v4 = parseV4(text, groupStart, end);
                if (v4 < 0 || count > 6) return null;
                groups[count++] = (int) (v4 >>> 16);
                groups[count++] = (int) (v4 & 0xffff);
                break;
            }
            if (i == groupStart || i - groupStart > 4 || count == 8) return null;
            groups[count++] = value;
            if (i == end) break;
            if (text[i++] != ':' || i == end) return null;
            if (text[i] == ':') {
                if (gap >= 0) return null;
                gap = count;
                i++;
            }
        }
        return (gap < 0) == (count == 8) ? fromGroups(groups, count, gap) : null;
    }

    private static Net fromGroups(int[] groups, int count, int gap) {
        long high = 0;
        long low = 0;
        for (int g = 0; g < count; g++) {
            int place = g < gap ? g : g + 8 - count;
            if (place < 4) high |= (long) groups[g] << (48 - 16 * place);
            else low |= (long) groups[g] << (112 - 16 * place);
        }
        return new Net(high, low, Net.V6 + 128);
    }

    private static int group(long high, long low, int index) {
        return (int) ((index < 4 ? high : low) >>> (48 - 16 * (index & 3))) & 0xffff;
    }

    private static int writeGroups(long high, long low, int from, int to, byte[] text, int start) {
        int at = start;
        for (int i = from; i < to; i++) {
            if (i > from) text[at++] = ':';
            int group = group(high, low, i);
            for (int shift = (31 - Integer.numberOfLeadingZeros(group | 1)) & ~3; shift >= 0; shift -= 4)
                text[at++] = (byte) "0123456789abcdef".charAt((group >>> shift) & 15);
        }
        return at;
    }

    private static int dotted(int part) {
        return ByteBuffer.wrap(Arrays.copyOf((part + ".").getBytes(StandardCharsets.US_ASCII), Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
    }

    /** Each byte's value, or -1. */
    private static byte[] hexDigits() {
        var digits = new byte[256];
        for (int i = 0; i < digits.length; i++)
            digits[i] = (byte) (HexFormat.isHexDigit(i) ? HexFormat.fromHexDigit(i) : -1);
        return digits;
    }

    private static MalformedException malformed(byte[] text, int start, int end, String problem) {
        return new MalformedException(
                "\"" + new String(text, start, Math.min(end - start, 60), StandardCharsets.UTF_8) + "\" " + problem);
    }
}
