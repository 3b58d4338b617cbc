package dev.braid.operators.join;

import dev.braid.frame.Net;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Vector;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Knows roughly which prefixes occur in one column of a growing key table. Most of an address's enclosing prefixes are in
 * no table, and one bit says so for far less than a look-up.
 */
final class PrefixFilter {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final int LEAST_BITS_PER_KEY = 16;

    private final int column;
    private final BitSet shapes = new BitSet();
    private long[] bits = {};
    private @Nullable KeyTable table;
    private int keysSeen;

    PrefixFilter(int column) {
        this.column = column;
    }

    /** Catches up with the table, and returns the {@link Net#shape()}s that it has. */
    BitSet update(KeyTable keys) {
        int words = 1 + keys.size() / (Long.SIZE / LEAST_BITS_PER_KEY);
        if (!keys.equals(table) || words > bits.length) {
            table = keys;
            keysSeen = 0;
            shapes.clear();
            bits = new long[2 * Integer.highestOneBit(words)];
        }
        while (keysSeen < keys.size()) {
            int count = Math.min(Chunk.ROWS, keys.size() - keysSeen);
            add(keys.fetchRange(keysSeen, count).column(column), count);
            keysSeen += count;
        }
        return shapes;
    }

    /**
     * Lists those of some rows of the shape's family that are eligible and long enough, and whose prefix of that shape
     * may be in the table. Returns how many there are.
     */
    int candidates(Vector nets, int shape, int[] rows, int count, long[] eligible, int[] passed) {
        long[] netShapes = nets.lane(Vector.SHAPE);
        long[] highs = nets.lane(Vector.HIGH);
        long[] lows = nets.lane(Vector.LOW);
        long highMask = Net.mask(shape & (Net.V6 - 1));
        long lowMask = Net.mask((shape & (Net.V6 - 1)) - Long.SIZE);
        int found = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int hash = hash(shape, highs[row] & highMask, lows[row] & lowMask);
            long present = bits[(hash >>> 6) & (bits.length - 1)] >>> hash;
            passed[found] = row;
            found += (int) (present & eligible[row] & (~(netShapes[row] - shape) >>> 63));
        }
        return found;
    }

    private void add(Vector prefixes, int count) {
        for (int i = 0; i < count; i++) {
            int shape = (int) prefixes.lane(Vector.SHAPE)[i];
            int hash = hash(shape, prefixes.lane(Vector.HIGH)[i], prefixes.lane(Vector.LOW)[i]);
            shapes.set(shape);
            bits[(hash >>> 6) & (bits.length - 1)] |= 1L << hash;
        }
    }

    /** A prefix's bits are at the top of its words, and a product's low bits would not depend on them. */
    private static int hash(int shape, long high, long low) {
        return (int) ((Long.reverseBytes(high ^ Long.rotateLeft(low, 29)) * GOLDEN) >>> 32) + 1021 * shape;
    }
}
