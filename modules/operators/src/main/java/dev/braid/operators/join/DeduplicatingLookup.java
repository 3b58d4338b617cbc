package dev.braid.operators.join;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;

/**
 * A join's view of state that others use too. A row that many left rows match is worked out once for the chunk, and
 * the result is copied out of buffers that another join may overwrite.
 */
public final class DeduplicatingLookup extends LookupView {
    private static final int SLOT_BITS = 12;

    private final Selector selector = new Selector();
    private final int[] distinct = new int[Chunk.ROWS];
    private final int[] places = new int[Chunk.ROWS];
    private final long[] present = new long[Chunk.ROWS];

    /** A row's place in {@link #distinct} plus one, or 0. */
    private final short[] slots = new short[1 << SLOT_BITS];

    public DeduplicatingLookup(Lookup source) {
        super(source);
    }

    @Override
    public Chunk fetch(int[] rows, int count) {
        Arrays.fill(slots, (short) 0);
        int found = 0;
        for (int i = 0; i < count; i++) {
            int slot = (rows[i] * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
            while (slots[slot] != 0 && distinct[slots[slot] - 1] != rows[i]) slot = (slot + 1) & (slots.length - 1);
            if (slots[slot] == 0) {
                distinct[found++] = rows[i];
                slots[slot] = (short) found;
            }
            places[i] = slots[slot] - 1;
        }
        Chunk fetched = source.fetch(distinct, found);
        Vector.gather(source.present(), places, count, present);
        return selector.select(fetched, places, count);
    }

    @Override
    public long[] present() {
        return present;
    }
}
