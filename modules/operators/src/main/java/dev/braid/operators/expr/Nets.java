package dev.braid.operators.expr;

import dev.braid.frame.Net;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Vector;

/** Functions on addresses and prefixes. */
record Nets(Op op) implements Kernel {
    private static final long[] HIGH_MASKS = masks(0);
    private static final long[] LOW_MASKS = masks(Long.SIZE);
    private static final int LENGTH = Net.V6 - 1;

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        long[] shapes = args[0].lane(Vector.SHAPE);
        long[] result = out.values();
        switch (op) {
            case PREFIX -> prefix(args[0], args[1], args[2], out, count);
            case CONTAINS -> {
                for (int i = 0; i < count; i++)
                    result[i] = Boxes.net(args[0], i).contains(Boxes.net(args[1], i)) ? 1 : 0;
            }
            case FAMILY -> {
                for (int i = 0; i < count; i++) result[i] = shapes[i] < Net.V6 ? 4 : 6;
            }
            default -> {
                for (int i = 0; i < count; i++) result[i] = shapes[i] & LENGTH;
            }
        }
    }

    /** The families come mixed, so a branch on them would often be mispredicted. */
    private static void prefix(Vector nets, Vector v4Bits, Vector v6Bits, Vector out, int count) {
        long[] shapes = out.lane(Vector.SHAPE);
        shorten(nets.lane(Vector.SHAPE), v4Bits.values(), v6Bits.values(), shapes, count);
        for (int lane = Vector.HIGH; lane <= Vector.LOW; lane++) {
            long[] masks = lane == Vector.HIGH ? HIGH_MASKS : LOW_MASKS;
            if (v4Bits.isConstant() && v6Bits.isConstant())
                keep(nets.lane(lane), shapes, mask(masks, v4Bits), mask(masks, v6Bits), out.lane(lane), count);
            else keep(nets.lane(lane), shapes, masks, out.lane(lane), count);
        }
    }

    private static long mask(long[] masks, Vector bits) {
        return masks[Math.clamp(bits.values()[0], 0, LENGTH)];
    }

    private static void shorten(long[] shapes, long[] v4Bits, long[] v6Bits, long[] result, int count) {
        for (int i = 0; i < count; i++) {
            long family = shapes[i] & Net.V6;
            long bits = v4Bits[i] ^ ((v4Bits[i] ^ v6Bits[i]) & (-family >> 63));
            long excess = (shapes[i] & LENGTH) - (bits & ~(bits >> 63));
            result[i] = shapes[i] - (excess & ~(excess >> 63));
        }
    }

    /** With no table to look in, this compiles to vector instructions. */
    private static void keep(long[] bits, long[] shapes, long v4Mask, long v6Mask, long[] result, int count) {
        for (int i = 0; i < count; i++)
            result[i] = bits[i] & (v4Mask ^ ((v4Mask ^ v6Mask) & (-(shapes[i] & Net.V6) >> 63)));
    }

    private static void keep(long[] bits, long[] shapes, long[] masks, long[] result, int count) {
        for (int i = 0; i < count; i++) result[i] = bits[i] & masks[(int) shapes[i] & LENGTH];
    }

    private static long[] masks(int skippedBits) {
        var masks = new long[Net.V6];
        for (int length = 0; length < masks.length; length++) masks[length] = Net.mask(length - skippedBits);
        return masks;
    }
}
