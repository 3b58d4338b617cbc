package dev.braid.operators.node;

import dev.braid.operators.codec.FrameReader;

/** Emits the rows of an edge's frames as they arrive, so that little is left to do after the last. */
public final class InputNode extends OperatorNode {
    public static final int WHOLE = -1;

    /** The section of its edge's bundles that it reads, or {@link #WHOLE}. */
    public final int section;

    private final FrameReader reader;

    public InputNode(Shape shape, int section) {
        this.section = section;
        reader = shape.newReader();
    }

    public void accept(byte[] frame) {
        reader.read(frame, this);
    }
}
