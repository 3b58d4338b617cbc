package dev.braid.operators.run;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.FrameParts;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.ResultLimit;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.SliceKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a node's rows in each window, as a frame for each key range that is wanted. At first that is the whole. */
final class FrameOutput {
    private final Shape shape;
    private final Coding coding;
    private final @Nullable ResultLimit limit;
    private FrameParts parts;

    /** The limit is the one that these rows have passed, if they are a result's. */
    FrameOutput(OperatorNode rows, Shape shape, @Nullable ResultLimit limit, Coding coding) {
        this.shape = shape;
        this.limit = limit;
        this.coding = coding;
        parts = new FrameParts(shape, SliceKey.values(List.of()), List.of(KeyRange.ALL), coding);
        rows.feed(chunk -> parts.push(chunk));
    }

    /** Before a window's first row. */
    void divide(SliceKey key, List<KeyRange> ranges) {
        parts = new FrameParts(shape, key, ranges, coding);
    }

    /** Notes rows that a producer has already cut off. */
    void leaveOut(List<Long> moreRows) {
        if (limit != null) limit.leaveOut(moreRows);
    }

    List<byte[]> take() {
        var frames = new ArrayList<>(parts.take());
        int whole = parts.ranges().indexOf(KeyRange.ALL);
        if (limit != null && whole >= 0)
            frames.set(whole, FrameWriter.withMoreRows(frames.get(whole), limit.moreRows()));
        return frames;
    }

    long bytes() {
        return parts.bytes();
    }
}
