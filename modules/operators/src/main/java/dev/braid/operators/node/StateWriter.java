package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.vector.Sink;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one node's part of a snapshot, keeping only the rows of one slice. */
public final class StateWriter {
    private final WireWriter out;
    private final int @Nullable [] sliceKeys;
    private final int slice;
    private final int slices;
    private final Runnable pause;

    /** With no {@code sliceKeys}, every row is written. */
    public StateWriter(WireWriter out, int @Nullable [] sliceKeys, int slice, int slices, Runnable pause) {
        this.pause = pause;
        this.out = out;
        this.sliceKeys = sliceKeys;
        this.slice = slice;
        this.slices = slices;
    }

    public void count(int frames) {
        out.varint(frames);
    }

    /** Sorted rows take less room. */
    public void sorted(Shape shape, Consumer<Sink> rows) {
        out.bytes(CanonicalFrames.canonical(shape, sink -> rows.accept(filtered(sink))));
    }

    public void unsorted(Consumer<Sink> rows) {
        var writer = new FrameWriter(Coding.DENSE);
        rows.accept(filtered(writer));
        out.bytes(writer.take());
    }

    private Sink filtered(Sink sink) {
        Sink share = sliceKeys == null || slices == 1 ? sink : Slicer.keeping(sliceKeys, slice, slices, sink);
        return chunk -> {
            pause.run();
            share.push(chunk);
        };
    }
}
