package dev.braid.operators.history;

import dev.braid.operators.node.Node;
import dev.braid.operators.node.Shape;
import dev.braid.operators.vector.Chunk;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** Emits the input's rows of windows W - {@code oldest} to W - {@code newest}. */
public final class RecentRowsNode extends Node {
    private final int oldest;
    private final int newest;
    private final WindowBuffer buffer;

    public RecentRowsNode(Shape shape, int oldest, int newest) {
        this.oldest = oldest;
        this.newest = newest;
        buffer = new WindowBuffer(shape.blankColumns());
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
    public void save(WireWriter out) {
        buffer.save(out);
    }

    @Override
    public void load(WireReader in) {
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
