package dev.braid.operators.vector;

/**
 * Packs the lanes of a key into as few words as hold the bits that have been seen to vary. A constant column takes none,
 * and a mix of IPv4 /24s and IPv6 /48s takes 54, so most keys hash and compare as one long.
 */
final class KeyLayout {
    private final long[] bases;
    private final long[] masks;
    private final int[] words;
    private final int[] rotations;
    private final int wordCount;

    /** A layout for the keys that differ from these values only in the masks' bits. */
    KeyLayout(long[] bases, long[] masks) {
        this.bases = bases;
        this.masks = masks;
        words = new int[masks.length];
        rotations = new int[masks.length];
        int word = 0;
        int used = 0;
        for (int lane = 0; lane < masks.length; lane++) {
            int bits = Long.bitCount(masks[lane]);
            if (used + bits > Long.SIZE) {
                word++;
                used = 0;
            }
            words[lane] = word;
            rotations[lane] = (used - Long.numberOfTrailingZeros(masks[lane])) & 63;
            used += bits;
        }
        wordCount = word + 1;
    }

    int wordCount() {
        return wordCount;
    }

    /** This layout if it can hold these keys, and otherwise a wider one. */
    KeyLayout widenedFor(long[][] lanes, int count) {
        long[] wider = null;
        for (int lane = 0; lane < lanes.length; lane++) {
            long span = masks[lane] | differences(lanes[lane], bases[lane], count);
            if (span == masks[lane]) continue;
            if (wider == null) wider = masks.clone();
            wider[lane] = (-1L >>> Long.numberOfLeadingZeros(span)) & (-1L << Long.numberOfTrailingZeros(span));
        }
        return wider == null ? this : new KeyLayout(bases, wider);
    }

    /** Sets the id of each key that this layout can't hold to -1. */
    void rejectMisfits(long[][] lanes, int count, int[] ids) {
        for (int lane = 0; lane < lanes.length; lane++) {
            long[] values = lanes[lane];
            long base = bases[lane];
            long fixed = ~masks[lane];
            if ((differences(values, base, count) & fixed) == 0) continue;
            for (int i = 0; i < count; i++) if (((values[i] ^ base) & fixed) != 0) ids[i] = -1;
        }
    }

    /** Adds one lane's bits to words that started as zero. */
    void pack(int lane, long[] values, int count, long[][] packed) {
        long mask = masks[lane];
        if (mask == 0) return;
        long[] word = packed[words[lane]];
        int rotation = rotations[lane];
        for (int i = 0; i < count; i++) word[i] |= Long.rotateLeft(values[i] & mask, rotation);
    }

    void unpack(int lane, long[][] packed, int count, long[] values) {
        long mask = masks[lane];
        long fixed = bases[lane] & ~mask;
        long[] word = packed[words[lane]];
        int rotation = rotations[lane];
        for (int i = 0; i < count; i++) values[i] = (Long.rotateRight(word[i], rotation) & mask) | fixed;
    }

    boolean holdsOneKey() {
        for (long mask : masks) if (mask != 0) return false;
        return true;
    }

    boolean varies(int lane) {
        return masks[lane] != 0;
    }

    boolean isAlwaysZero(int lane) {
        return (masks[lane] | bases[lane]) == 0;
    }

    private static long differences(long[] values, long base, int count) {
        if (values == Vector.ZEROS) return base;
        long seen = 0;
        for (int i = 0; i < count; i++) seen |= values[i] ^ base;
        return seen;
    }
}
