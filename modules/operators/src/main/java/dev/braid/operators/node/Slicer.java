package dev.braid.operators.node;

import dev.braid.frame.Net;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.SliceBy;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import java.util.stream.IntStream;

/** Divides a frame by the hash of some columns. The hash is part of the encoding: all producers must agree on it. */
public final class Slicer {
    /** Few routes are shorter than these blocks, and no block has much of a routing table. */
    private static final int V4_BLOCK_BITS = 16;

    private static final int V6_BLOCK_BITS = 32;

    /** Stands for the hash of a row that is in every range. */
    private static final long EVERYWHERE = -1;

    private Slicer() {}

    /** Passes on the rows of one range. */
    public static Sink keeping(SliceKey key, KeyRange range, Sink sink) {
        var selector = new Selector();
        var rows = new int[Chunk.ROWS];
        return chunk -> selector.send(chunk, rows, listRows(hashes(chunk, key), range, rows), sink);
    }

    /** Passes on the rows that no two slices have. */
    static Sink withoutCommonRows(SliceKey key, Sink sink) {
        if (key.by() != SliceBy.COVERAGE) return sink;
        var selector = new Selector();
        return chunk -> {
            long[] hashes = hashes(chunk, key);
            int[] rows = IntStream.range(0, chunk.size())
                    .filter(row -> hashes[row] != EVERYWHERE)
                    .toArray();
            selector.send(chunk, rows, rows.length, sink);
        };
    }

    /** Lists a range's rows, with no branch to mispredict, and returns how many there are. */
    static int listRows(long[] hashes, KeyRange range, int[] rows) {
        long start = range.start();
        long last = range.end() - 1;
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            long hash = hashes[row];
            rows[count] = row;
            count += (int) ((hash | ~((hash - start) | (last - hash))) >>> 63);
        }
        return count;
    }

    static long[] hashes(Chunk rows, SliceKey key) {
        var hashes = new long[rows.size()];
        for (int column : key.columns())
            if (key.by() == SliceBy.VALUES) addColumn(rows.column(column), hashes);
            else hashBlocks(rows.column(column), hashes);
        for (int row = 0; row < hashes.length; row++) hashes[row] >>>= Integer.SIZE;
        if (key.by() == SliceBy.COVERAGE) {
            long[] shapes = rows.column(key.columns().getFirst()).lane(Vector.SHAPE);
            for (int row = 0; row < hashes.length; row++)
                if ((shapes[row] & (Net.V6 - 1)) < blockBits(shapes[row])) hashes[row] = EVERYWHERE;
        }
        return hashes;
    }

    /** A null hashes as the zero that stands in for it. */
    private static void addColumn(Vector column, long[] hashes) {
        if (column.isText())
            for (int row = 0; row < hashes.length; row++)
                hashes[row] = mix(hashes[row] + column.texts()[row].hashCode());
        for (int lane = 0; lane < column.laneCount(); lane++) {
            long[] values = column.lane(lane);
            for (int row = 0; row < hashes.length; row++) hashes[row] = mix(hashes[row] + values[row]);
        }
    }

    private static void hashBlocks(Vector nets, long[] hashes) {
        long[] shapes = nets.lane(Vector.SHAPE);
        long[] highs = nets.lane(Vector.HIGH);
        for (int row = 0; row < hashes.length; row++) hashes[row] = mix(highs[row] & Net.mask(blockBits(shapes[row])));
    }

    private static int blockBits(long shape) {
        return shape < Net.V6 ? V4_BLOCK_BITS : V6_BLOCK_BITS;
    }

    /** The finaliser of MurmurHash3. */
    private static long mix(long value) {
        value = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
        value = (value ^ (value >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return value ^ (value >>> 33);
    }
}
