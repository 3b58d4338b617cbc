package dev.braid.operators.codec;

import dev.braid.operators.vector.Order;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/** Reduces a lane to small numbers in whichever way suits it, and leaves their bits to {@link LengthCode}. */
final class DenseLanes implements LaneCoder {
    /** A lane is sparse if at most one value in this many is above the least. */
    private static final int SPARSE = 8;

    /** Stored by ordinal. */
    private enum Form {
        CONSTANT,
        /** Only the values above the least, and the gaps between them. */
        SPARSE,
        /** Distances from the least. */
        OFFSETS,
        /** Distances from the value before, wrapping around. */
        STEPS
    }

    private static final Form[] FORMS = Form.values();

    private final LengthCode code = new LengthCode();
    private long[] offsets = {};
    private long[] steps = {};

    @Override
    public void write(long[] values, int count, WireWriter out) {
        if (isConstant(values, count)) out.u8(Form.CONSTANT.ordinal()).signedVarint(values[0]);
        else writeVaried(values, count, out);
    }

    private static boolean isConstant(long[] values, int count) {
        return Arrays.equals(values, 0, count - 1, values, 1, count);
    }

    private void writeVaried(long[] values, int count, WireWriter out) {
        long least = least(values, count);
        if (offsets.length < count) {
            offsets = new long[count];
            steps = new long[count];
        }
        int above = subtract(values, least, offsets, count);
        if (above * SPARSE <= count) writeSparse(values, count, least, above, out);
        else if (seldomDescends(values, count) && stepsAreSmaller(values, count))
            code.write(steps, count, out.u8(Form.STEPS.ordinal()).signedVarint(values[0]));
        else code.write(offsets, count, out.u8(Form.OFFSETS.ordinal()).signedVarint(least));
    }

    @Override
    public void read(WireReader in, int count, long[] values) {
        Form form = in.oneOf(FORMS);
        long base = in.signedVarint();
        switch (form) {
            case CONSTANT -> Arrays.fill(values, 0, count, base);
            case SPARSE -> readSparse(in, count, base, values);
            case OFFSETS -> {
                code.read(in, count, values);
                for (int i = 0; i < count; i++) values[i] += base;
            }
            case STEPS -> {
                code.read(in, count, values);
                for (int i = 0; i < count; i++) values[i] = base += values[i];
            }
        }
    }

    private static long least(long[] values, int count) {
        long least = values[0];
        // This branch is seldom taken, and takes a third of the time of Math.min.
        for (int i = 0; i < count; i++) if (values[i] < least) least = values[i];
        return least;
    }

    /** Returns how many of the offsets aren't zero. */
    private static int subtract(long[] values, long least, long[] offsets, int count) {
        long above = 0;
        for (int i = 0; i < count; i++) {
            long offset = values[i] - least;
            offsets[i] = offset;
            above += (offset | -offset) >>> 63;
        }
        return (int) above;
    }

    /** Leaves each value's predecessor in {@link #steps}. Loops over two arrays in step take vector instructions. */
    private boolean seldomDescends(long[] values, int count) {
        long[] before = steps;
        before[0] = values[0];
        System.arraycopy(values, 0, before, 1, count - 1);
        long descents = 0;
        for (int i = 0; i < count; i++) descents += Order.less(values[i], before[i]);
        return descents * 4 < count;
    }

    private boolean stepsAreSmaller(long[] values, int count) {
        for (int i = 0; i < count; i++) steps[i] = values[i] - steps[i];
        long saved = 0;
        for (int i = 0; i < count; i++)
            saved += Long.numberOfLeadingZeros(steps[i]) - Long.numberOfLeadingZeros(offsets[i]);
        return saved > 0;
    }

    private void writeSparse(long[] values, int count, long least, int above, WireWriter out) {
        var gaps = new long[above];
        var exceptions = new long[above];
        for (int i = 0, found = 0, next = 0; i < count; i++)
            if (values[i] != least) {
                gaps[found] = (long) i - next;
                exceptions[found++] = values[i];
                next = i + 1;
            }
        out.u8(Form.SPARSE.ordinal()).signedVarint(least).varint(above);
        write(gaps, above, out);
        write(exceptions, above, out);
    }

    private void readSparse(WireReader in, int count, long least, long[] values) {
        int above = in.bounded(count / SPARSE);
        if (above == 0) throw new MalformedException("a sparse lane has no values");
        var gaps = new long[above];
        var exceptions = new long[above];
        read(in, above, gaps);
        read(in, above, exceptions);
        Arrays.fill(values, 0, count, least);
        for (int i = 0, next = 0; i < above; i++) {
            if (gaps[i] < 0 || gaps[i] >= count - next) throw new MalformedException("a value lies past the last row");
            next += (int) gaps[i];
            values[next++] = exceptions[i];
        }
    }
}
