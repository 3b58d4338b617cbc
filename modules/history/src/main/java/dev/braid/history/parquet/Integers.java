package dev.braid.history.parquet;

import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/** Parquet's encodings of whole numbers. */
final class Integers {
    private static final int MINIBLOCK = 32;
    private static final int MINIBLOCKS = 4;
    private static final int BLOCK = MINIBLOCK * MINIBLOCKS;

    /** Runs are padded, so an array of values must be this much longer than its count. */
    static final int SLACK = MINIBLOCK;

    private Integers() {}

    /** DELTA_BINARY_PACKED. */
    static void writeDeltas(long[] values, int count, WireWriter out) {
        out.varint(BLOCK).varint(MINIBLOCKS).varint(count).signedVarint(count == 0 ? 0 : values[0]);
        var deltas = new long[BLOCK];
        var widths = new int[MINIBLOCKS];
        for (int start = 1; start < count; start += BLOCK) {
            int size = Math.min(BLOCK, count - start);
            long least = Long.MAX_VALUE;
            for (int i = 0; i < size; i++) {
                deltas[i] = values[start + i] - values[start + i - 1];
                least = Math.min(least, deltas[i]);
            }
            Arrays.fill(deltas, size, BLOCK, least);
            out.signedVarint(least);
            for (int mini = 0; mini < MINIBLOCKS; mini++) {
                long bits = 0;
                for (int i = mini * MINIBLOCK; i < (mini + 1) * MINIBLOCK; i++) {
                    deltas[i] -= least;
                    bits |= deltas[i];
                }
                widths[mini] = widthOf(bits);
                out.u8(widths[mini]);
            }
            for (int mini = 0; mini * MINIBLOCK < size; mini++)
                pack(deltas, mini * MINIBLOCK, MINIBLOCK, widths[mini], out);
        }
    }

    /** One bit-packed run of the hybrid that Parquet calls RLE. */
    static void writePacked(long[] values, int count, int width, WireWriter out) {
        int padded = Math.ceilDiv(count, MINIBLOCK) * MINIBLOCK;
        Arrays.fill(values, count, padded, 0);
        pack(values, 0, padded, width, out.varint(2L * (padded / 8) + 1));
    }

    /** One repeated run of that hybrid, for a width of up to 8. */
    static void writeRepeated(int value, int count, WireWriter out) {
        out.varint((long) count << 1).u8(value);
    }

    /** Reads what {@link #writeDeltas} wrote. The array may be longer. */
    static long[] readDeltas(WireReader in) {
        if (in.varint() != BLOCK || in.varint() != MINIBLOCKS) throw new MalformedException("unknown blocks of deltas");
        int count = in.bounded(Integer.MAX_VALUE - BLOCK);
        var values = new long[count + BLOCK];
        values[0] = in.signedVarint();
        for (int start = 1; start < count; start += BLOCK) {
            int size = Math.min(BLOCK, count - start);
            long least = in.signedVarint();
            byte[] widths = in.raw(MINIBLOCKS);
            for (int mini = 0; mini * MINIBLOCK < size; mini++)
                unpack(in, values, start + mini * MINIBLOCK, MINIBLOCK, widths[mini]);
            for (int i = start; i < start + size; i++) values[i] += least + values[i - 1];
        }
        return values;
    }

    /** Reads what {@link #writePacked} or {@link #writeRepeated} wrote. */
    static long[] readRun(WireReader in, int width) {
        int header = in.bounded(Integer.MAX_VALUE / 8);
        boolean isPacked = header % 2 == 1;
        var values = new long[header / 2 * (isPacked ? 8 : 1)];
        if (isPacked) unpack(in, values, 0, values.length, width);
        else Arrays.fill(values, in.u8());
        return values;
    }

    private static void unpack(WireReader in, long[] values, int from, int count, int width) {
        long word = 0;
        int left = 0;
        for (int i = from; i < from + count; i++) {
            long value = 0;
            for (int filled = 0; filled < width; ) {
                if (left == 0) {
                    word = Integer.toUnsignedLong(in.i32());
                    left = Integer.SIZE;
                }
                int taken = Math.min(left, width - filled);
                value |= (word & ((1L << taken) - 1)) << filled;
                word >>>= taken;
                left -= taken;
                filled += taken;
            }
            values[i] = value;
        }
    }

    static int widthOf(long greatest) {
        return Long.SIZE - Long.numberOfLeadingZeros(greatest);
    }

    /** The count is a multiple of 32, so the bits end with a long or with half of one. */
    private static void pack(long[] values, int from, int count, int width, WireWriter out) {
        long word = 0;
        int filled = 0;
        for (int i = from; i < from + count; i++) {
            word |= values[i] << filled;
            filled += width;
            if (filled < Long.SIZE) continue;
            out.i64(word);
            filled -= Long.SIZE;
            word = values[i] >>> 1 >>> (width - filled - 1);
        }
        if (filled > 0) out.i32((int) word);
    }
}
