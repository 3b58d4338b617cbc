package dev.braid.operators.vector;

import java.util.BitSet;
import java.util.function.ObjIntConsumer;

/** Gathers numbers one by one, and hands them on a chunk's worth at a time, with their count. */
public final class IdBatch {
    private final ObjIntConsumer<int[]> taker;
    private final int[] ids = new int[Chunk.ROWS];
    private int count;

    public IdBatch(ObjIntConsumer<int[]> taker) {
        this.taker = taker;
    }

    public void add(int id) {
        ids[count++] = id;
        if (count == ids.length) flush();
    }

    public void flush() {
        int gathered = count;
        count = 0;
        if (gathered > 0) taker.accept(ids, gathered);
    }

    public void handAll(BitSet chosen) {
        for (int id = chosen.nextSetBit(0); id >= 0; id = chosen.nextSetBit(id + 1)) add(id);
        flush();
    }
}
