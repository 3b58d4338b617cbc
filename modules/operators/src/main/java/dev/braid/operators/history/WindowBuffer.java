package dev.braid.operators.history;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Sink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** A relation's latest windows, packed, oldest first, and the one being gathered. */
final class WindowBuffer implements Sink {
    private record Packed(byte[] frame, long weight) {}

    private static final int HEAP_REGION_BYTES = 1 << 20;

    private final ArrayDeque<Packed> windows = new ArrayDeque<>();
    private final FrameWriter writer = new FrameWriter(Coding.QUICK);
    private final Shape shape;
    private final FrameReader reader;
    private long openWeight;
    private long weight;
    private long bytes;

    WindowBuffer(Shape shape) {
        this.shape = shape;
        reader = shape.newReader();
    }

    @Override
    public void push(Chunk chunk) {
        writer.push(chunk);
        charge(Math.max(chunk.size(), chunk.weight(0, chunk.size())));
    }

    /** Counts something that is held elsewhere, for as long as the window being gathered is kept. */
    void charge(long heldBytes) {
        openWeight += heldBytes;
        Limits.checkHistory(weight + openWeight);
    }

    /** Ends the window being gathered. */
    void close() {
        byte[] frame = writer.take();
        windows.addLast(new Packed(frame, openWeight));
        weight += openWeight;
        bytes += heapBytes(frame);
        openWeight = 0;
    }

    int size() {
        return windows.size();
    }

    long bytes() {
        return bytes;
    }

    /** What the window being gathered takes. */
    long openBytes() {
        return writer.bytes();
    }

    /** The oldest windows' frames, for {@link #read}. */
    List<byte[]> oldest(int count) {
        var frames = new ArrayList<byte[]>();
        for (Iterator<Packed> it = windows.iterator(); frames.size() < count; )
            frames.add(it.next().frame());
        return frames;
    }

    byte[] removeOldest() {
        return release(windows.removeFirst());
    }

    byte[] removeNewest() {
        return release(windows.removeLast());
    }

    private byte[] release(Packed window) {
        weight -= window.weight();
        bytes -= heapBytes(window.frame());
        return window.frame();
    }

    void read(byte[] frame, Sink sink) {
        reader.read(frame, sink);
    }

    /** Each window's rows, oldest first, for any threads to read. */
    List<Consumer<Sink>> frozenWindows() {

        return oldest(size()).stream()
                .<Consumer<Sink>>map(frame -> sink -> shape.newReader().read(frame, sink))
                .toList();
    }

    Consumer<StateWriter> freeze() {
        List<Consumer<Sink>> frozen = frozenWindows();
        return out -> {
            out.count(frozen.size());
            frozen.forEach(out::rows);
        };
    }

    void load(StateReader in, int mostWindows) {
        for (int count = in.count(mostWindows); count > 0; count--) {
            in.rows(reader, this);
            close();
        }
    }

    /** The collector gives whole regions to an array that fills half of one. */
    private static long heapBytes(byte[] frame) {
        if (frame.length < HEAP_REGION_BYTES / 2) return frame.length;
        return (long) HEAP_REGION_BYTES * Math.ceilDiv(frame.length, HEAP_REGION_BYTES);
    }
}
