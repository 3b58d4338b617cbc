package dev.braid.operators.codec;

import dev.braid.operators.vector.Chunk;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/**
 * Writes only the rows in which a lane differs from an earlier one of its block, if those are few. Most of many keys have
 * one row, whose sum, least and greatest value are all the same.
 */
final class RelativeLanes implements LaneCoder {
    /** How many of the latest varied lanes can be referred to. */
    private static final int REMEMBERED = 12;

    private static final int SAMPLES = 32;

    private final DenseLanes dense = new DenseLanes();
    private final long[][] earlier = new long[REMEMBERED][0];
    private final int[] counts = new int[REMEMBERED];
    private final long[] gaps = new long[Chunk.ROWS];
    private final long[] exceptions = new long[Chunk.ROWS];
    private int lanes;

    @Override
    public void startBlock() {
        lanes = 0;
    }

    @Override
    public void write(long[] values, int count, WireWriter out) {
        int base = mostAlike(values, count);
        out.u8(base + 1);
        if (base < 0) dense.write(values, count, out);
        else writeExceptions(values, earlier[base], count, out);
        remember(values, count);
    }

    @Override
    public void read(WireReader in, int count, long[] values) {
        int base = in.bounded(Math.min(lanes, REMEMBERED)) - 1;
        if (base < 0) dense.read(in, count, values);
        else if (counts[base] != count) throw new MalformedException("a lane refers to one of another length");
        else readExceptions(in, earlier[base], count, values);
        remember(values, count);
    }

    private void writeExceptions(long[] values, long[] base, int count, WireWriter out) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            gaps[found] = i;
            found += nonZero(values[i] ^ base[i]);
        }
        out.varint(found);
        if (found == 0) return;
        for (int i = 0; i < found; i++) exceptions[i] = values[(int) gaps[i]];
        for (int i = found - 1; i > 0; i--) gaps[i] -= gaps[i - 1] + 1;
        dense.write(gaps, found, out);
        dense.write(exceptions, found, out);
    }

    private void readExceptions(WireReader in, long[] base, int count, long[] values) {
        System.arraycopy(base, 0, values, 0, count);
        int found = in.bounded(count);
        if (found == 0) return;
        dense.read(in, found, gaps);
        dense.read(in, found, exceptions);
        for (int i = 0, next = 0; i < found; i++) {
            if (gaps[i] < 0 || gaps[i] >= count - next) throw new MalformedException("a value lies past the last row");
            next += (int) gaps[i];
            values[next++] = exceptions[i];
        }
    }

    /** The earlier lane that agrees with a sample of this one most, or -1. Agreeing on small values saves nothing. */
    private int mostAlike(long[] values, int count) {
        int best = -1;
        int most = SAMPLES / 3;
        for (int lane = 0; lane < Math.min(lanes, REMEMBERED) && count >= SAMPLES; lane++) {
            int agreeing = 0;
            int worthwhile = 0;
            for (int sample = 0; sample < SAMPLES && counts[lane] == count; sample++) {
                int row = sample * count / SAMPLES;
                int agrees = 1 - nonZero(values[row] ^ earlier[lane][row]);
                agreeing += agrees;
                worthwhile += agrees & nonZero(values[row] >>> 8);
            }
            int score = agreeing == SAMPLES && !isConstant(values, count) ? SAMPLES : worthwhile;
            if (score <= most) continue;
            best = lane;
            most = score;
        }
        return best;
    }

    private void remember(long[] values, int count) {
        if (count < SAMPLES || isConstant(values, count)) return;
        int lane = lanes++ % REMEMBERED;
        if (earlier[lane].length == 0) earlier[lane] = new long[Chunk.ROWS];
        System.arraycopy(values, 0, earlier[lane], 0, count);
        counts[lane] = count;
    }

    private static int nonZero(long value) {
        return (int) ((value | -value) >>> 63);
    }

    private static boolean isConstant(long[] values, int count) {
        return Arrays.equals(values, 0, count - 1, values, 1, count);
    }
}
