package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.vector.Sink;
import java.util.List;
import java.util.function.Consumer;

/** Makes canonical frames of whole relations. */
public final class CanonicalFrames {
    private CanonicalFrames() {}

    /** The rows that {@code source} pushes, sorted and dense. */
    public static byte[] canonical(Shape shape, Consumer<Sink> source) {
        OperatorNode sorter =
                shape.aggregation() != null ? GroupNode.merging(shape).sorted() : TopNode.sorting(shape, List.of());
        var writer = new FrameWriter(Coding.DENSE);
        sorter.feed(writer);
        source.accept(sorter);
        sorter.finish();
        return writer.take();
    }
}
