package dev.braid.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link WireWriter} wrote. Any other input throws {@link MalformedException}, without a large allocation. */
public final class WireReader {
    private final byte[] buffer;
    private final int end;
    private int position;

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public WireReader(byte[] bytes, int offset, int length) {
        buffer = bytes;
        position = offset;
        end = offset + length;
    }

    public int u8() {
        return buffer[skip(1)] & 0xff;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int i32() {
        return (int) WireWriter.INT.get(buffer, skip(4));
    }

    public long i64() {
        return (long) WireWriter.LONG.get(buffer, skip(8));
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            byte next = buffer[skip(1)];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) return value;
        }
        throw new MalformedException("a number is longer than ten bytes");
    }

    public long signedVarint() {
        long value = varint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Fills a range of {@code values} from what {@link WireWriter#packed} wrote. */
    public void packed(long[] values, int first, int count, long base, int width) {
        int start = skip((int) Math.min(Integer.MAX_VALUE, (long) count * width));
        long mask = -1L >>> (64 - 8 * width);
        byte[] bytes = buffer;
        if (width == 1) for (int i = 0; i < count; i++) values[first + i] = base + (bytes[start + i] & 0xff);
        else
            for (int i = first, at = start; i < first + count; i++, at += width)
                values[i] = base + (Words.at(bytes, at) & mask);
    }

    /** A varint from 0 to {@code most}. */
    public int bounded(int most) {
        long value = varint();
        if (value < 0 || value > most) throw new MalformedException(value + " is not from 0 to " + most);
        return (int) value;
    }

    /** A constant written as its ordinal. */
    public <E> E oneOf(E[] constants) {
        return constants[bounded(constants.length - 1)];
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public byte[] bytes() {
        return raw(bounded(remaining()));
    }

    public String text() {
        int length = bounded(remaining());
        return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
    }

    public Digest digest() {
        return new Digest(i64(), i64());
    }

    /** Every item must take at least one byte. */
    public <T> List<T> list(Function<WireReader, T> readItem) {
        int count = bounded(remaining());
        var items = new ArrayList<T>();
        for (int i = 0; i < count; i++) items.add(readItem.apply(this));
        return items;
    }

    /** Passes over some bytes, and returns where they start in {@link #array()}. */
    public int skip(int length) {
        if (length < 0 || length > end - position) throw new MalformedException("the data ends too early");
        position += length;
        return position - length;
    }

    public byte[] array() {
        return buffer;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }
}
