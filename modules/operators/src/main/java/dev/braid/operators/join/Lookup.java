package dev.braid.operators.join;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Vector;

/** The right side of a join: rows that can be found by key. */
public interface Lookup {
    /** Whether it has all of this window's rows. */
    boolean ready();

    KeyTable keys();

    /** The first row with this key, or -1. */
    int first(int key);

    /** The next row with the same key, or -1. */
    default int next(int row) {
        return -1;
    }

    /** Up to a chunk's worth of rows, good until the next fetch. */
    Chunk fetch(int[] rows, int count);

    /** For each row of the latest fetch, 0 if it should be treated as absent, and otherwise 1. */
    default long[] present() {
        return Vector.ONES;
    }
}
