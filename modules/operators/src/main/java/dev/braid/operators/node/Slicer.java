package dev.braid.operators.node;

import dev.braid.frame.Net;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.plan.SliceBy;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Table;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Divides a frame by the hash of some columns. The hash is part of the encoding: all producers must agree on it. */
public final class Slicer {
    /** Few routes are shorter than these blocks, and no block has much of a routing table. */
    private static final int V4_BLOCK_BITS = 16;

    private static final int V6_BLOCK_BITS = 32;
    private static final int EVERY_SLICE = -1;

    private Slicer() {}

    public static List<byte[]> slice(Shape shape, SliceKey key, byte[] frame, int slices, Coding coding) {
        var table = new Table(shape.blankColumns());
        shape.newReader().read(frame, chunk -> {
            table.append(chunk);
            Limits.checkTable(table.weight(), "what one stage divides among slices");
        });
        return slice(table.rows(), key, slices, coding);
    }

    /** The same for a frame's rows, in its order. */
    public static List<byte[]> slice(Chunk all, SliceKey key, int slices, Coding coding) {
        int[] sliceOf = sliceOfEachRow(all, key, slices);
        var sizes = new int[slices];
        int common = 0;
        for (int slice : sliceOf)
            if (slice == EVERY_SLICE) common++;
            else sizes[slice]++;
        var rows = new int[slices][];
        for (int slice = 0; slice < slices; slice++) {
            sizes[slice] += common;
            rows[slice] = new int[sizes[slice]];
        }
        for (int row = sliceOf.length - 1; row >= 0; row--)
            if (sliceOf[row] != EVERY_SLICE) rows[sliceOf[row]][--sizes[sliceOf[row]]] = row;
            else for (int slice = 0; slice < slices; slice++) rows[slice][--sizes[slice]] = row;
        var writer = new FrameWriter(coding);
        var selector = new Selector();
        var frames = new ArrayList<byte[]>();
        for (int[] share : rows) {
            selector.send(all, share, share.length, writer);
            frames.add(writer.take());
        }
        return frames;
    }

    /** Passes on the rows of one slice. */
    public static Sink keeping(SliceKey key, int slice, int slices, Sink sink) {
        return passing(key, slices, its -> its == slice || its == EVERY_SLICE, sink);
    }

    /** Passes on the rows that no two slices have. */
    static Sink withoutCommonRows(SliceKey key, Sink sink) {
        return key.by() == SliceBy.COVERAGE ? passing(key, 1, its -> its != EVERY_SLICE, sink) : sink;
    }

    private static Sink passing(SliceKey key, int slices, IntPredicate wanted, Sink sink) {
        var selector = new Selector();
        return chunk -> {
            int[] rows = sliceOfEachRow(chunk, key, slices);
            int count = 0;
            for (int row = 0; row < rows.length; row++) if (wanted.test(rows[row])) rows[count++] = row;
            selector.send(chunk, rows, count, sink);
        };
    }

    /** A slice is a range of the hash, so it shares keys only with its neighbours in any other slicing. */
    private static int[] sliceOfEachRow(Chunk rows, SliceKey key, int slices) {
        var hashes = new long[rows.size()];
        for (int column : key.columns())
            if (key.by() == SliceBy.VALUES) addColumn(rows.column(column), hashes);
            else hashBlocks(rows.column(column), hashes);
        var sliceOf = new int[rows.size()];
        for (int row = 0; row < sliceOf.length; row++) sliceOf[row] = (int) (((hashes[row] >>> 32) * slices) >>> 32);
        if (key.by() == SliceBy.COVERAGE) {
            long[] shapes = rows.column(key.columns().getFirst()).lane(Vector.SHAPE);
            for (int row = 0; row < sliceOf.length; row++)
                if ((shapes[row] & (Net.V6 - 1)) < blockBits(shapes[row])) sliceOf[row] = EVERY_SLICE;
        }
        return sliceOf;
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
