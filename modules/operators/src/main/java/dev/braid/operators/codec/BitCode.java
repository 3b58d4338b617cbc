package dev.braid.operators.codec;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Writes unsigned numbers in one of two codes that need no table. <i>Patched</i> gives all one width, and lists the upper
 * bits of the few that are wider. <i>Gamma</i> is for a long tail: how much wider each is, in unary, and apart from that
 * their bits. So no number's place depends on a look-up for the one before.
 */
final class BitCode {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A word read at any bit has this many good ones. */
    private static final int WIDEST = 56;

    /** Added to the width. */
    private static final int GAMMA = 0x80;

    private static final int SAMPLES = 48;

    /** A power of two, so that a mask keeps any place within the buffer. */
    private static final int BUFFER_BYTES = Chunk.ROWS * Long.BYTES;

    private final byte[] buffer = new byte[BUFFER_BYTES + 2 * Long.BYTES];
    private final int[] lengthCounts = new int[Long.SIZE + 1];

    void write(long[] numbers, int count, WireWriter out) {
        int longest = length(Vector.anyBits(numbers, count));
        int choice = choose(numbers, count, longest);
        int width = choice & ~GAMMA;
        out.u8(choice);
        if (choice >= GAMMA) {
            int bytes = packExcesses(numbers, count, width);
            out.varint(bytes).raw(buffer, 0, bytes);
            bytes = packDigits(numbers, count, width);
            out.varint(bytes).raw(buffer, 0, bytes);
            return;
        }
        if (width == Long.SIZE) out.packed(numbers, count, 0, Long.BYTES);
        else if (width > 0) out.raw(buffer, 0, pack(numbers, count, width));
        if (longest > width) writePatches(numbers, count, width, out);
        out.u8(0);
    }

    void read(WireReader in, int count, long[] numbers) {
        int choice = in.u8();
        int width = choice & ~GAMMA;
        if (width > WIDEST && choice != Long.SIZE) throw new MalformedException("a lane is " + width + " bits wide");
        if (choice >= GAMMA) {
            int bytes = load(in, in.bounded(BUFFER_BYTES));
            unpackEnds(bytes, count, numbers);
            bytes = load(in, in.bounded(BUFFER_BYTES));
            if (unpackDigits(numbers, count, width) != bytes)
                throw new MalformedException("a lane's bits don't match its length");
            return;
        }
        if (width == Long.SIZE) in.packed(numbers, 0, count, 0, Long.BYTES);
        else if (width == 0) Arrays.fill(numbers, 0, count, 0);
        else {
            load(in, (count * width + 7) / 8);
            unpack(numbers, count, width);
        }
        for (int row = -1, gap; (gap = in.bounded(count - 1 - row)) > 0; ) numbers[row += gap] |= in.varint() << width;
    }

    /** The code and width that take the fewest bits for a sample. Gamma is slower, and must save a quarter of a bit. */
    private int choose(long[] numbers, int count, int longest) {
        int[] counts = lengthCounts;
        Arrays.fill(counts, 0, longest + 1, 0);
        int samples = 0;
        for (int i = 0, stride = count / SAMPLES | 1; i < count; i += stride, samples++) counts[length(numbers[i])]++;
        int best = longest > WIDEST ? Long.SIZE : longest;
        int fewest = best * samples;
        for (int width = longest, wider = 0, excess = 0; width >= 0; width--) {
            int patched = width * samples + wider * 15 + excess;
            int gamma = (width + 1) * samples + 2 * excess - wider + samples / 4;
            if (width <= WIDEST && patched < fewest) {
                fewest = patched;
                best = width;
            }
            if (longest < WIDEST && gamma < fewest) {
                fewest = gamma;
                best = GAMMA + width;
            }
            wider += counts[width];
            excess += wider;
        }
        return best;
    }

    private static void writePatches(long[] numbers, int count, int width, WireWriter out) {
        for (int row = nextWider(numbers, 0, count, width), before = -1;
                row < count;
                before = row, row = nextWider(numbers, row + 1, count, width))
            out.varint(row - before).varint(numbers[row] >>> width);
    }

    private static int nextWider(long[] numbers, int from, int count, int width) {
        for (int i = from; i < count; i++) if (numbers[i] >>> width != 0) return i;
        return count;
    }

    private int pack(long[] numbers, int count, int width) {
        byte[] bytes = buffer;
        long mask = (1L << width) - 1;
        long pending = 0;
        for (int i = 0, position = 0; i < count; i++, position += width)
            pending = put(bytes, pending, position, numbers[i] & mask, width);
        return (count * width + 7) / 8;
    }

    private void unpack(long[] numbers, int count, int width) {
        byte[] bytes = buffer;
        long mask = (1L << width) - 1;
        for (int i = 0, position = 0; i < count; i++, position += width) numbers[i] = bitsAt(bytes, position) & mask;
    }

    /** For each number, as many zeros as it has bits beyond the width, and a one. */
    private int packExcesses(long[] numbers, int count, int width) {
        byte[] bytes = buffer;
        long pending = 0;
        int position = 0;
        for (int i = 0; i < count; i++) {
            int excess = length(numbers[i] >>> width);
            pending = put(bytes, pending, position, 1L << excess, excess + 1);
            position += excess + 1;
        }
        return (position + 7) / 8;
    }

    /** A number that is wider than the width needs no top bit. */
    private int packDigits(long[] numbers, int count, int width) {
        byte[] bytes = buffer;
        long top = 1L << width;
        long pending = 0;
        int position = 0;
        for (int i = 0; i < count; i++) {
            int bits = length(numbers[i] | top) - 1;
            pending = put(bytes, pending, position, numbers[i] & ((1L << bits) - 1), bits);
            position += bits;
        }
        return (position + 7) / 8;
    }

    /** Lists where the ones are among the unary digits in the buffer. */
    private void unpackEnds(int size, int count, long[] ends) {
        byte[] bytes = buffer;
        WORD.set(bytes, size, 0L);
        int found = 0;
        for (int at = 0; at < size; at += Long.BYTES) found += Long.bitCount((long) WORD.get(bytes, at));
        if (found != count) throw new MalformedException("a lane has " + found + " numbers, and not " + count);
        for (int at = 0, i = 0; at < size; at += Long.BYTES)
            for (long word = (long) WORD.get(bytes, at); word != 0; word &= word - 1)
                ends[i++] = 8L * at + Long.numberOfTrailingZeros(word);
    }

    /** Turns those places into the numbers, and returns how many bytes that took, or -1 if one is too wide. */
    private int unpackDigits(long[] numbers, int count, int width) {
        byte[] bytes = buffer;
        int position = 0;
        int room = 0;
        for (int i = 0, start = 0; i < count; i++) {
            int end = (int) numbers[i];
            int isWider = (start - end) >>> 31;
            int bits = width + end - start - isWider;
            numbers[i] = (bitsAt(bytes, position) & ((1L << bits) - 1)) | (long) isWider << bits;
            room |= WIDEST - bits;
            position += bits;
            start = end + 1;
        }
        return room < 0 ? -1 : (position + 7) / 8;
    }

    private int load(WireReader in, int size) {
        System.arraycopy(in.array(), in.skip(size), buffer, 0, size);
        return size;
    }

    /** Stores bits after those pending in the byte at a position, and returns those pending in the last byte. */
    private static long put(byte[] bytes, long pending, int position, long value, int bits) {
        long word = pending | value << (position & 7);
        WORD.set(bytes, (position >>> 3) & (BUFFER_BYTES - 1), word);
        return word >>> (((position & 7) + bits) & ~7);
    }

    private static long bitsAt(byte[] bytes, int position) {
        return (long) WORD.get(bytes, (position >>> 3) & (BUFFER_BYTES - 1)) >>> (position & 7);
    }

    private static int length(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
