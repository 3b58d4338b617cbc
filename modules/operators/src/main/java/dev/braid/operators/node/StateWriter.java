package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.vector.Sink;
import dev.braid.wire.Rope;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one node's part of a snapshot, keeping only the rows of one slice. */
public final class StateWriter {
    private final Rope out;
    private final @Nullable SliceKey sliceKey;
    private final int slice;
    private final int slices;
    private final Runnable pause;

    /** With no {@code sliceKey}, every row is written. */
    public StateWriter(Rope out, @Nullable SliceKey sliceKey, int slice, int slices, Runnable pause) {
        this.pause = pause;
        this.out = out;
        this.sliceKey = sliceKey;
        this.slice = slice;
        this.slices = slices;
    }

    public void count(int frames) {
        out.add(new WireWriter().varint(frames).toBytes());
    }

    public void rows(Consumer<Sink> rows) {
        var writer = new FrameWriter(Coding.DENSE);
        var frame = new Rope().add(writer.takePiece());
        rows.accept(filtered(chunk -> {
            writer.push(chunk);
            frame.add(writer.takePiece());
        }));
        out.addWithLength(frame);
    }

    private Sink filtered(Sink sink) {
        Sink share =
                sliceKey == null || slices == 1 ? sink : Slicer.keeping(sliceKey, new KeyRange(slice, slices), sink);
        return chunk -> {
            pause.run();
            share.push(chunk);
        };
    }
}
