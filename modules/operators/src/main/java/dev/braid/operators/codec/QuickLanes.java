package dev.braid.operators.codec;

import dev.braid.operators.vector.Vector;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/** The upper bytes that all values have in common, then each value's other bytes. */
final class QuickLanes implements LaneCoder {
    @Override
    public void write(long[] values, int count, WireWriter out) {
        long varying = Vector.varyingBits(values, count);
        int width = (71 - Long.numberOfLeadingZeros(varying)) / 8;
        long least = width == Long.BYTES ? 0 : values[0] & (-1L << (8 * width));
        out.signedVarint(least).u8(width);
        if (width > 0) out.packed(values, count, least, width);
    }

    @Override
    public void read(WireReader in, int count, long[] values) {
        long least = in.signedVarint();
        int width = in.bounded(Long.BYTES);
        if (width == 0) Arrays.fill(values, 0, count, least);
        else in.packed(values, 0, count, least, width);
    }
}
