package dev.braid.operators.node;

import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.vector.Sink;
import java.util.ArrayList;

/** Emits the rows of an edge's frames as they arrive, so that little is left to do after the last. */
public final class InputNode extends OperatorNode {
    public static final int WHOLE = -1;

    /** A consumer that decodes frames itself. */
    public interface FrameSink {
        void accept(byte[] frame);
    }

    /** The section of its edge's bundles that it reads, or {@link #WHOLE}. */
    public final int section;

    private final FrameReader reader;

    public InputNode(Shape shape, int section) {
        this.section = section;
        reader = shape.newReader();
    }

    public void accept(byte[] frame) {
        var others = new ArrayList<Sink>();
        for (Sink consumer : consumers())
            if (consumer instanceof FrameSink sink) sink.accept(frame);
            else others.add(consumer);
        if (others.isEmpty()) return;
        reader.read(frame, chunk -> {
            for (Sink consumer : others) consumer.push(chunk);
            emitted.accept(chunk.size());
        });
    }
}
