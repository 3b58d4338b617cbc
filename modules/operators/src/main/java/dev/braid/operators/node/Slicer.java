package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Table;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** Divides a frame by the hash of some columns. The hash is part of the encoding: all producers must agree on it. */
public final class Slicer {
    private Slicer() {}

    public static List<byte[]> slice(Shape shape, int[] keys, byte[] frame, int slices, Coding coding) {
        var table = new Table(shape.blankColumns());
        shape.newReader().read(frame, chunk -> {
            table.append(chunk);
            Limits.checkTable(table.weight(), "what one stage divides among slices");
        });
        return slice(table.rows(), keys, slices, coding);
    }

    /** The same for a frame's rows, in its order. */
    public static List<byte[]> slice(Chunk all, int[] keys, int slices, Coding coding) {
        int[] sliceOf = sliceOfEachRow(all, keys, slices);
        var sizes = new int[slices];
        for (int slice : sliceOf) sizes[slice]++;
        var rows = new int[slices][];
        for (int slice = 0; slice < slices; slice++) rows[slice] = new int[sizes[slice]];
        for (int row = sliceOf.length - 1; row >= 0; row--) rows[sliceOf[row]][--sizes[sliceOf[row]]] = row;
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
    public static Sink keeping(int[] keys, int slice, int slices, Sink sink) {
        var selector = new Selector();
        return chunk -> {
            int[] rows = sliceOfEachRow(chunk, keys, slices);
            int count = 0;
            for (int row = 0; row < rows.length; row++) if (rows[row] == slice) rows[count++] = row;
            selector.send(chunk, rows, count, sink);
        };
    }

    /** A slice is a range of the hash, so it shares keys only with its neighbours in any other slicing. */
    private static int[] sliceOfEachRow(Chunk rows, int[] keys, int slices) {
        var hashes = new long[rows.size()];
        for (int key : keys) addColumn(rows.column(key), hashes);
        var sliceOf = new int[rows.size()];
        for (int row = 0; row < sliceOf.length; row++) sliceOf[row] = (int) (((hashes[row] >>> 32) * slices) >>> 32);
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

    /** The finaliser of MurmurHash3. */
    private static long mix(long value) {
        value = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
        value = (value ^ (value >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return value ^ (value >>> 33);
    }
}
