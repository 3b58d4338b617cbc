package dev.braid.operators.codec;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/** Reduces a lane to small numbers, in the way that suits a sample of it, and leaves their bits to {@link BitCode}. */
final class BitLanes implements LaneCoder {
    private static final int STEP_SAMPLES = 16;

    /** Sent by ordinal. */
    private enum Form {
        CONSTANT,
        /** Distances from the least. */
        OFFSETS,
        /** Distances from the value before, in the bits that vary. */
        STEPS
    }

    private static final Form[] FORMS = Form.values();

    private final BitCode code = new BitCode();
    private long[] numbers = {};

    @Override
    public void write(long[] values, int count, WireWriter out) {
        long varying = Vector.varyingBits(values, count);
        if (varying == 0) {
            out.u8(Form.CONSTANT.ordinal()).signedVarint(values[0]);
            return;
        }
        if (numbers.length < count) numbers = new long[Math.min(Chunk.ROWS, 2 * count)];
        if (stepsAreSmaller(values, count)) {
            out.u8(Form.STEPS.ordinal()).signedVarint(values[0]).varint(varying);
            takeSteps(values, count, varying, numbers);
        } else {
            long least = least(values, count);
            int shift = Long.numberOfTrailingZeros(varying);
            out.u8(Form.OFFSETS.ordinal()).signedVarint(least).u8(shift);
            if ((least | shift) == 0) {
                code.write(values, count, out);
                return;
            }
            takeOffsets(values, count, least, shift, numbers);
        }
        code.write(numbers, count, out);
    }

    @Override
    public void read(WireReader in, int count, long[] values) {
        Form form = in.oneOf(FORMS);
        long base = in.signedVarint();
        switch (form) {
            case CONSTANT -> Arrays.fill(values, 0, count, base);
            case OFFSETS -> {
                int shift = in.bounded(Long.SIZE - 1);
                code.read(in, count, values);
                if ((base | shift) != 0) addOffsets(values, count, base, shift);
            }
            case STEPS -> {
                long varying = in.varint();
                code.read(in, count, values);
                addSteps(values, count, base, varying);
            }
        }
    }

    private static boolean stepsAreSmaller(long[] values, int count) {
        if (count <= STEP_SAMPLES) return false;
        int descents = 0;
        long least = Long.MAX_VALUE;
        for (int sample = 1; sample <= STEP_SAMPLES; sample++) {
            int row = sample * (count - 1) / STEP_SAMPLES;
            descents += (int) Order.less(values[row], values[row - 1]);
            least = Math.min(least, values[row]);
        }
        int saved = 0;
        for (int sample = 1; sample <= STEP_SAMPLES && descents <= 1; sample++) {
            int row = sample * (count - 1) / STEP_SAMPLES;
            saved += Long.numberOfLeadingZeros(values[row] - values[row - 1])
                    - Long.numberOfLeadingZeros(values[row] - least);
        }
        return saved > STEP_SAMPLES;
    }

    /** The subtraction gets the loop vector instructions. If it overflows, the offsets are only larger. */
    private static long least(long[] values, int count) {
        long first = values[0];
        long below = 0;
        for (int i = 0; i < count; i++) below = Math.min(below, values[i] - first);
        return first + below;
    }

    private static void takeOffsets(long[] values, int count, long least, int shift, long[] offsets) {
        for (int i = 0; i < count; i++) offsets[i] = (values[i] - least) >>> shift;
    }

    private static void addOffsets(long[] values, int count, long least, int shift) {
        for (int i = 0; i < count; i++) values[i] = (values[i] << shift) + least;
    }

    /** A step down wraps around. */
    private static void takeSteps(long[] values, int count, long varying, long[] steps) {
        long wrap = Long.compress(varying, varying);
        long before = Long.compress(values[0], varying);
        for (int i = 0; i < count; i++) {
            long packed = Long.compress(values[i], varying);
            steps[i] = (packed - before) & wrap;
            before = packed;
        }
    }

    private static void addSteps(long[] values, int count, long first, long varying) {
        long packed = Long.compress(first, varying);
        long fixed = first & ~varying;
        for (int i = 0; i < count; i++) {
            packed += values[i];
            values[i] = Long.expand(packed, varying) | fixed;
        }
    }
}
