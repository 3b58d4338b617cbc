package dev.braid.operators.history;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.CanonicalFrames;
import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Sink;
import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The partial rows of some panes, which are packed but for the one that rows last came to. Parts of a pane may come in any order. */
public final class PaneSet {
    /** Stands where another frame has its version. */
    private static final int FORMAT = 0x20 | Formats.ENCODING;

    private static final int SLACK_BYTES = 16 << 10;

    private final Shape shape;
    /** A key may be in several of a pane's frames. */
    private final TreeMap<Long, List<byte[]>> packed = new TreeMap<>();

    private @Nullable GroupNode open;
    private long openPane;
    private long packedBytes;

    PaneSet(Shape shape) {
        this.shape = shape;
    }

    /** Panes as they are stored and sent: a frame for each that has rows. */
    public static byte[] encode(SortedMap<Long, byte[]> frames) {
        var out = new WireWriter().u8(FORMAT);
        frames.forEach((pane, frame) -> {
            if (FrameReader.hasRows(frame)) out.signedVarint(pane).bytes(frame);
        });
        return out.toBytes();
    }

    public static SortedMap<Long, byte[]> decode(byte[] panes) {
        var in = new WireReader(panes);
        int format = in.u8();
        if (format != FORMAT) throw new MalformedException("unknown format of panes " + format);
        var frames = new TreeMap<Long, byte[]>();
        while (in.remaining() > 0) frames.put(in.signedVarint(), in.bytes());
        return frames;
    }

    void add(long pane, Chunk rows) {
        if (pane != openPane) pack();
        if (open == null) open = GroupNode.merging(shape);
        openPane = pane;
        open.push(rows);
    }

    /** Merges a pane's frames whenever they have trebled, so that many trios' shares take little more room than their sum. */
    void add(long pane, byte[] frame) {
        List<byte[]> frames = packed.computeIfAbsent(pane, _ -> new ArrayList<>());
        frames.add(frame);
        packedBytes += frame.length;
        if (bytesOf(frames) > 3L * frames.getFirst().length + SLACK_BYTES) merge(frames);
    }

    /** Pushes a pane's rows, each key once. */
    void send(long pane, Sink sink) {
        if (pane == openPane) pack();
        if (packed.get(pane) instanceof List<byte[]> frames) shape.newReader().read(merge(frames), sink);
    }

    /** A pane's rows as they are now, for any thread to read. */
    Consumer<Sink> frozen(long pane) {
        var frames = new ArrayList<>(packed.getOrDefault(pane, List.of()));
        if (open != null && pane == openPane) {
            var writer = new FrameWriter(Coding.QUICK);
            open.sendAgain(writer);
            frames.add(writer.take());
        }
        return sink -> frames.forEach(frame -> shape.newReader().read(frame, sink));
    }

    /** One frame for each pane. A pane that came as one frame keeps it, and the others are canonical. */
    SortedMap<Long, byte[]> frames() {
        pack();
        var all = new TreeMap<Long, byte[]>();
        packed.forEach((pane, frames) -> all.put(pane, merge(frames)));
        return all;
    }

    void dropBefore(long pane) {
        if (openPane < pane) open = null;
        for (List<byte[]> frames : packed.headMap(pane).values()) packedBytes -= bytesOf(frames);
        packed.headMap(pane).clear();
    }

    long bytes() {
        return packedBytes + (open == null ? 0 : open.workingBytes());
    }

    private void pack() {
        if (open == null) return;
        var writer = new FrameWriter(Coding.DENSE);
        open.sorted().feed(writer);
        open.finish();
        open = null;
        add(openPane, writer.take());
    }

    private byte[] merge(List<byte[]> frames) {
        if (frames.size() == 1) return frames.getFirst();
        byte[] merged = CanonicalFrames.canonical(
                shape, sink -> frames.forEach(frame -> shape.newReader().read(frame, sink)));
        packedBytes += merged.length - bytesOf(frames);
        frames.clear();
        frames.add(merged);
        return merged;
    }

    private static long bytesOf(List<byte[]> frames) {
        return frames.stream().mapToLong(frame -> frame.length).sum();
    }
}
