package dev.braid.operators.node;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.ChunkBuffer;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes rows as they come, into a frame for each of some key ranges. Groups and slices get full blocks, however they were cut. */
public final class FrameParts implements Sink {
    private final class Part implements Sink {
        final KeyRange range;
        final FrameWriter writer = shape.newWriter(coding);

        @Nullable
        ChunkBuffer waiting;

        Part(KeyRange range) {
            this.range = range;
        }

        @Override
        public void push(Chunk chunk) {
            boolean isAsCut = range.slices() == 1 && (shape.aggregation() == null || coding == Coding.QUICK);
            if (isAsCut || (chunk.size() == Chunk.ROWS && (waiting == null || waiting.size() == 0))) {
                writer.push(chunk);
                return;
            }
            if (waiting == null) waiting = new ChunkBuffer(shape.blankColumns());
            int fitting = Math.min(chunk.size(), Chunk.ROWS - waiting.size());
            if (waiting.append(chunk, 0, fitting).size() < Chunk.ROWS) return;
            writer.push(waiting.rows());
            waiting.clear().append(chunk, fitting, chunk.size() - fitting);
        }

        byte[] take() {
            if (waiting != null && waiting.size() > 0) {
                writer.push(waiting.rows());
                // Long texts and tallies aren't worth keeping room for.
                waiting = waiting.bytes() > KEPT_BYTES ? null : waiting.clear();
            }
            return writer.take();
        }
    }

    private static final long KEPT_BYTES = 256 << 10;

    private final Shape shape;
    private final SliceKey key;
    private final Coding coding;
    private final List<KeyRange> ranges;
    private final List<Part> parts;
    private final Selector selector = new Selector();
    private int[] rows = {};

    public FrameParts(Shape shape, SliceKey key, List<KeyRange> ranges, Coding coding) {
        this.shape = shape;
        this.key = key;
        this.coding = coding;
        this.ranges = ranges;
        parts = ranges.stream().map(Part::new).toList();
    }

    /** The same for a frame's rows. */
    public static List<byte[]> of(Shape shape, SliceKey key, byte[] frame, List<KeyRange> ranges, Coding coding) {
        var parts = new FrameParts(shape, key, ranges, coding);
        shape.newReader().read(frame, parts);
        return parts.take();
    }

    public List<KeyRange> ranges() {
        return ranges;
    }

    @Override
    public void push(Chunk chunk) {
        long[] hashes = null;
        for (Part part : parts) {
            if (part.range.slices() == 1) {
                part.push(chunk);
                continue;
            }
            if (hashes == null) hashes = Slicer.hashes(chunk, key);
            if (rows.length < chunk.size()) rows = new int[chunk.size()];
            int count = Slicer.listRows(hashes, part.range, rows);
            if (count > 0) part.push(count == chunk.size() ? chunk : selector.select(chunk, rows, count));
        }
    }

    /** Each range's rows so far. What follows goes into new frames. */
    public List<byte[]> take() {
        return parts.stream().map(Part::take).toList();
    }

    public long bytes() {
        long bytes = 0;
        for (Part part : parts) bytes += part.writer.bytes() + (part.waiting == null ? 0 : part.waiting.bytes());
        return bytes;
    }
}
