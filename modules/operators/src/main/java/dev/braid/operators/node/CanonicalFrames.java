package dev.braid.operators.node;

import dev.braid.operators.codec.Bundles;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.vector.Sink;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Makes canonical frames of whole relations. */
public final class CanonicalFrames {
    private CanonicalFrames() {}

    /** The rows that {@code source} pushes, sorted and dense. */
    public static byte[] canonical(Shape shape, Consumer<Sink> source) {
        return canonical(shape, Coding.DENSE, source);
    }

    /** The rows of several frames or bundles, with partial aggregates merged, and with the count of the rows that they leave out. */
    public static byte[] combined(Shape shape, List<byte[]> frames) {
        if (!shape.sections().isEmpty()) {
            List<List<byte[]>> bundles = frames.stream().map(Bundles::split).toList();
            return Bundles.join(IntStream.range(0, shape.sections().size())
                    .mapToObj(i -> combined(
                            shape.sections().get(i),
                            bundles.stream().map(sections -> sections.get(i)).toList()))
                    .toList());
        }
        FrameReader reader = shape.newReader();
        byte[] rows = canonical(
                shape,
                FrameReader.coding(frames.getFirst()),
                sink -> frames.forEach(frame -> reader.read(frame, sink)));
        return FrameWriter.withMoreRows(
                rows,
                frames.stream()
                        .flatMap(frame -> FrameReader.moreRows(frame).stream())
                        .toList());
    }

    private static byte[] canonical(Shape shape, Coding coding, Consumer<Sink> source) {
        OperatorNode sorter =
                shape.aggregation() != null ? GroupNode.merging(shape).sorted() : TopNode.sorting(shape, List.of());
        FrameWriter writer = shape.newWriter(coding);
        sorter.feed(writer);
        source.accept(sorter);
        sorter.finish();
        return writer.take();
    }
}
