package dev.braid.operators.codec;

import dev.braid.operators.vector.Chunk;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Writes unsigned numbers as a Huffman code for their length in bits, then the bits below the top one. Zero bits that
 * they all end in are left out. So a few large numbers, such as the gaps between clusters of keys, cost only themselves.
 */
final class LengthCode {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** A power of two above the longest. */
    private static final int LENGTHS = 2 * Long.SIZE;

    /** No symbol is treated as rarer than one in 64, which keeps every code within this. */
    private static final int MOST_CODE_BITS = 10;

    /** A word read at any bit has 57 good bits, so this many always fit beside a code. */
    private static final int NEAR_BITS = 56 - MOST_CODE_BITS;

    private final int[] counts = new int[LENGTHS];
    private final int[] interleavedCounts = new int[4 * LENGTHS];
    private final int[] codeBits = new int[LENGTHS];
    private final int[] sizes = new int[LENGTHS];
    private final int[] codes = new int[LENGTHS];
    private final int[] joinedTo = new int[LENGTHS];

    /** Each tree's weight, above a byte for the symbol that names it. */
    private final int[] trees = new int[LENGTHS];

    private final long[] addends = new long[LENGTHS];
    /** By the next bits, a byte each for: the number's whole size, its code's, and its length. */
    private final int[] table = new int[1 << MOST_CODE_BITS];

    private final byte[] buffer = new byte[Chunk.ROWS * (MOST_CODE_BITS + Long.SIZE) / 8 + 2 * Long.BYTES];

    void write(long[] values, int count, WireWriter out) {
        long all = 0;
        for (int i = 0; i < count; i++) all |= values[i];
        int shift = Long.numberOfTrailingZeros(all) & 63;
        int longest = length(all >>> shift);
        countLengths(values, count, shift, longest);
        int shortest = 0;
        while (counts[shortest] == 0) shortest++;
        chooseCodeBits(count, shortest, longest);
        assignCodes(shortest, longest);
        out.u8(shift).u8(shortest).u8(longest);
        for (int length = shortest; length <= longest; length += 2)
            out.u8(codeBits[length] | (length < longest ? codeBits[length + 1] << 4 : 0));
        int bytes = encode(values, count, shift, shortest, longest);
        out.varint(bytes).raw(buffer, 0, bytes);
    }

    void read(WireReader in, int count, long[] values) {
        int shift = in.bounded(63);
        int shortest = in.bounded(Long.SIZE);
        int longest = in.bounded(Long.SIZE);
        for (int length = shortest; length <= longest; length += 2) {
            int pair = in.u8();
            codeBits[length] = pair & 15;
            if (length < longest) codeBits[length + 1] = pair >> 4;
        }
        int tableBits = assignCodes(shortest, longest);
        Arrays.fill(table, 0, 1 << tableBits, 0);
        for (int length = shortest; length <= longest; length++)
            for (int at = codes[length]; codeBits[length] > 0 && at < 1 << tableBits; at += 1 << codeBits[length])
                table[at] = length << 16 | codeBits[length] << 8 | (codeBits[length] + Math.max(0, length - 1));
        int bytes = in.bounded(buffer.length);
        System.arraycopy(in.array(), in.skip(bytes), buffer, 0, bytes);
        if ((decode(values, count, shift, (1 << tableBits) - 1) + 7) / 8 != bytes)
            throw new MalformedException("a lane's bits don't match its length");
    }

    /** Most values have one length, and with one counter for it each would wait for the one before. */
    private void countLengths(long[] values, int count, int shift, int longest) {
        int[] tallies = interleavedCounts;
        Arrays.fill(tallies, 0, 4 * (longest + 1), 0);
        for (int i = 0; i < count; i++) tallies[(4 * length(values[i] >>> shift) + (i & 3)) & (tallies.length - 1)]++;
        for (int length = 0, at = 0; length <= longest; length++, at += 4)
            counts[length] = tallies[at] + tallies[at + 1] + tallies[at + 2] + tallies[at + 3];
    }

    private int encode(long[] values, int count, int shift, int shortest, int longest) {
        // Adding this to a value that has made room for its code takes off its top bit and puts the code in.
        for (int length = shortest; length <= longest; length++) {
            addends[length] = codes[length] - (topBit(length) << codeBits[length]);
            sizes[length] = codeBits[length] + Math.max(0, length - 1);
        }
        return longest <= NEAR_BITS + 1 ? encodeShort(values, count, shift) : encodeAny(values, count, shift);
    }

    /** The masks change nothing, but spare range checks. */
    private int encodeShort(long[] values, int count, int shift) {
        int[] codeSizes = codeBits, wholeSizes = sizes;
        long[] added = addends;
        byte[] bytes = buffer;
        long pending = 0;
        int position = 0;
        for (int i = 0; i < count; i++) {
            long value = values[i] >>> shift;
            int length = length(value);
            int held = position & 7;
            int size = wholeSizes[length & (wholeSizes.length - 1)];
            long word = pending
                    | ((value << codeSizes[length & (codeSizes.length - 1)]) + added[length & (added.length - 1)])
                            << held;
            WORD.set(bytes, position >>> 3, word);
            pending = word >>> ((held + size) & ~7);
            position += size;
        }
        return (position + 7) / 8;
    }

    private int encodeAny(long[] values, int count, int shift) {
        long pending = 0;
        int position = 0;
        for (int i = 0; i < count; i++) {
            long value = values[i] >>> shift;
            int length = length(value);
            int bits = sizes[length];
            long word = (value << codeBits[length]) + addends[length];
            if (length > NEAR_BITS + 1) {
                int near = codeBits[length] + NEAR_BITS;
                pending = put(pending, position, word & lowBits(near), near);
                position += near;
                word = (value ^ topBit(length)) >>> NEAR_BITS;
                bits -= near;
            }
            pending = put(pending, position, word, bits);
            position += bits;
        }
        return (position + 7) / 8;
    }

    /** Stores bits after those pending in the byte at a position, and returns those pending in the last byte. */
    private long put(long pending, int position, long value, int bits) {
        long word = pending | value << (position & 7);
        WORD.set(buffer, position >>> 3, word);
        return word >>> (((position & 7) + bits) & ~7);
    }

    private int decode(long[] values, int count, int shift, int tableMask) {
        int position = 0;
        long ahead = bitsAt(0);
        for (int i = 0; i < count; i++) {
            // The next code is taken from this word, so that its look-up need not wait for another read.
            int entry = table[(int) ahead & tableMask];
            long word = bitsAt(position);
            int size = entry & 0xff;
            int code = (entry >> 8) & 0xff;
            long bits = word >>> code;
            ahead = word >>> size;
            if (size > NEAR_BITS) {
                bits = (bitsAt(position + code) & lowBits(NEAR_BITS))
                        | bitsAt(position + code + NEAR_BITS) << NEAR_BITS;
                ahead = bitsAt(position + size);
            }
            position += size;
            values[i] = ((bits & lowBits(size - code)) | topBit(entry >> 16)) << shift;
        }
        return position;
    }

    private long bitsAt(int position) {
        return (long) WORD.get(buffer, position >>> 3) >>> (position & 7);
    }

    /** Huffman's method: join the two lightest trees until one is left. Ties go to the lowest symbol. */
    private void chooseCodeBits(int count, int shortest, int longest) {
        int used = 0;
        for (int length = shortest; length <= longest; length++)
            if (counts[length] > 0)
                trees[used++] = Math.max(counts[length], Math.ceilDiv(count, 64)) << Byte.SIZE | length;
        Arrays.fill(codeBits, 0);
        if (used == 1) codeBits[trees[0] & 0xff] = 1;
        Arrays.sort(trees, 0, used);
        for (int first = 0; first + 1 < used; first++) {
            int joined = trees[first + 1] + (trees[first] & ~0xff);
            joinedTo[first] = joined & 0xff;
            int at = first + 1;
            for (; at + 1 < used && trees[at + 1] < joined; at++) trees[at] = trees[at + 1];
            trees[at] = joined;
        }
        // Undoing the joins, last first, splits a leaf in two each time.
        for (int first = used - 2; first >= 0; first--) codeBits[trees[first] & 0xff] = ++codeBits[joinedTo[first]];
    }

    /** Gives out canonical codes, lowest bit first, and returns the longest's size. */
    private int assignCodes(int shortest, int longest) {
        var next = new int[MOST_CODE_BITS + 2];
        int most = 0;
        for (int length = shortest; length <= longest; length++) {
            int bits = codeBits[length];
            if (bits > MOST_CODE_BITS) throw new MalformedException("a code has " + bits + " bits");
            if (bits > 0) next[bits + 1]++;
            most = Math.max(most, bits);
        }
        for (int bits = 2; bits <= most; bits++) next[bits] = (next[bits - 1] + next[bits]) << 1;
        for (int length = shortest; length <= longest; length++) {
            int bits = codeBits[length];
            if (bits > 0) codes[length] = Integer.reverse(next[bits]++) >>> (Integer.SIZE - bits);
        }
        return most;
    }

    private static int length(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    private static long topBit(int length) {
        return (long) (-length >>> 31) << (length - 1);
    }

    private static long lowBits(int count) {
        return (1L << count) - 1;
    }
}
