package dev.braid.operators.history;

import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.vector.Chunk;
import java.util.function.Consumer;

/** Emits the input's rows of windows W - {@code oldest} to W - {@code newest}. */
public final class RecentRowsNode extends OperatorNode {
    private final int oldest;
    private final int newest;
    private final WindowBuffer buffer;

    public RecentRowsNode(Shape shape, int oldest, int newest) {
        this.oldest = oldest;
        this.newest = newest;
        buffer = new WindowBuffer(shape);
    }

    @Override
    public void push(Chunk chunk) {
        buffer.push(chunk);
    }

    @Override
    public void finish() {
        buffer.close();
        for (byte[] frame : buffer.oldest(buffer.size() - newest)) buffer.read(frame, this::emit);
    }

    @Override
    public void advance() {
        if (buffer.size() > oldest) buffer.removeOldest();
    }

    @Override
    public void rewind() {
        buffer.removeNewest();
    }

    @Override
    public Consumer<StateWriter> freeze() {
        return buffer.freeze();
    }

    @Override
    public void load(StateReader in) {
        buffer.load(in, oldest);
    }

    @Override
    public long stateBytes() {
        return buffer.bytes();
    }

    @Override
    public long workingBytes() {
        return buffer.openBytes();
    }
}
