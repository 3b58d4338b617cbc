package dev.braid.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Appends values to a growing array. Fixed-width values are little-endian. */
public final class WireWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int DOUBLING_BYTES = 4 << 20, SPARE_BYTES = 64 << 10;

    private byte[] buffer;
    private int size;

    public WireWriter() {
        this(128);
    }

    public WireWriter(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    public WireWriter u8(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public WireWriter bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public WireWriter i32(int value) {
        reserve(4);
        INT.set(buffer, size, value);
        size += 4;
        return this;
    }

    public WireWriter i64(long value) {
        reserve(8);
        LONG.set(buffer, size, value);
        size += 8;
        return this;
    }

    /** Seven bits a byte; a negative value takes ten bytes. */
    public WireWriter varint(long value) {
        reserve(10);
        for (; (value & ~0x7fL) != 0; value >>>= 7) buffer[size++] = (byte) (value | 0x80);
        buffer[size++] = (byte) value;
        return this;
    }

    public WireWriter signedVarint(long value) {
        return varint((value << 1) ^ (value >> 63));
    }

    /** The low {@code width} bytes of each value's distance from {@code base}. */
    public WireWriter packed(long[] values, int count, long base, int width) {
        reserve(count * width + 8);
        for (int i = 0; i < count; i++) LONG.set(buffer, size + i * width, values[i] - base);
        size += count * width;
        return this;
    }

    /** The first {@code length} of the 16 bytes of two longs. */
    public WireWriter pair(long first, long second, int length) {
        reserve(16);
        LONG.set(buffer, size, first);
        LONG.set(buffer, size + 8, second);
        size += length;
        return this;
    }

    public WireWriter raw(byte[] bytes) {
        return raw(bytes, 0, bytes.length);
    }

    public WireWriter raw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** The length, then the bytes. */
    public WireWriter bytes(byte[] bytes) {
        return varint(bytes.length).raw(bytes);
    }

    public WireWriter text(String text) {
        return bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public WireWriter digest(Digest digest) {
        return i64(digest.high()).i64(digest.low());
    }

    public <T> WireWriter list(Collection<T> items, BiConsumer<WireWriter, T> writeItem) {
        varint(items.size());
        for (T item : items) writeItem.accept(this, item);
        return this;
    }

    public int size() {
        return size;
    }

    /** The backing array, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** These bytes and then some others, which are copied only once. */
    public byte[] toBytes(byte[] rest, int length) {
        byte[] joined = Arrays.copyOf(buffer, size + length);
        System.arraycopy(rest, 0, joined, size, length);
        return joined;
    }

    public WireWriter clear() {
        size = 0;
        return this;
    }

    private void reserve(int bytes) {
        if (buffer.length - size < bytes) grow(bytes);
    }

    /** A large write leaves room for the few bytes that follow it, and a large buffer no longer doubles. */
    private void grow(int bytes) {
        int needed = Math.addExact(size, bytes);
        int step = Math.min(size, Math.max(DOUBLING_BYTES, size / 4));
        buffer = Arrays.copyOf(buffer, Math.max(needed + Math.min(needed / 8, SPARE_BYTES), size + step));
    }
}
