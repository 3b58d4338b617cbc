package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Sorter;
import dev.braid.wire.Rope;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one node's part of a snapshot, keeping only the rows of one slice. */
public final class StateWriter {
    private final Rope out;
    private final int @Nullable [] sliceKeys;
    private final int slice;
    private final int slices;
    private final Runnable pause;

    /** With no {@code sliceKeys}, every row is written. */
    public StateWriter(Rope out, int @Nullable [] sliceKeys, int slice, int slices, Runnable pause) {
        this.pause = pause;
        this.out = out;
        this.sliceKeys = sliceKeys;
        this.slice = slice;
        this.slices = slices;
    }

    public void count(int frames) {
        out.add(new WireWriter().varint(frames).toBytes());
    }

    /** Sorted rows take less room. */
    public void sorted(Chunk rows) {
        int[] order = Sorter.sort(rows, Order.total(List.of(), rows.width()), rows.size());
        unsorted(sink -> new Selector().send(rows, order, rows.size(), sink));
    }

    public void unsorted(Consumer<Sink> rows) {
        var writer = new FrameWriter(Coding.DENSE);
        var frame = new Rope().add(writer.takePiece());
        rows.accept(filtered(chunk -> {
            writer.push(chunk);
            frame.add(writer.takePiece());
        }));
        out.addWithLength(frame);
    }

    private Sink filtered(Sink sink) {
        Sink share = sliceKeys == null || slices == 1 ? sink : Slicer.keeping(sliceKeys, slice, slices, sink);
        return chunk -> {
            pause.run();
            share.push(chunk);
        };
    }
}
