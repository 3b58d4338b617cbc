package dev.braid.operators.run;

import dev.braid.operators.codec.FrameReader;

/** Emits the rows of an edge's frames as they arrive, so that little is left to do after the last. */
final class InputNode extends Node {
    static final int WHOLE = -1;

    /** The section of its edge's bundles that it reads, or {@link #WHOLE}. */
    final int section;

    private final FrameReader reader;

    InputNode(Shape shape, int section) {
        this.section = section;
        reader = shape.newReader();
    }

    void accept(byte[] frame) {
        reader.read(frame, this);
    }
}
