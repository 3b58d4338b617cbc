package dev.braid.operators.run;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.ResultLimit;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.Slicer;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.RowStore;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a node's rows as one frame in each window. */
final class FrameOutput {
    private final FrameWriter writer;
    private final Coding coding;
    private final @Nullable ResultLimit limit;
    private @Nullable RowStore kept;
    private int lastKept;

    /** The limit is the one that these rows have passed, if they are a result's. */
    FrameOutput(OperatorNode rows, @Nullable ResultLimit limit, Coding coding) {
        this.limit = limit;
        writer = new FrameWriter(coding);
        this.coding = coding;
        rows.feed(chunk -> {
            if (kept == null) writer.push(chunk);
            else kept.append(chunk);
        });
    }

    /** Notes rows that a producer has already cut off. */
    void leaveOut(List<Long> moreRows) {
        if (limit != null) limit.leaveOut(moreRows);
    }

    boolean isEmpty() {
        return writer.isEmpty();
    }

    byte[] take() {
        byte[] frame = writer.take();
        return limit == null ? frame : FrameWriter.withMoreRows(frame, limit.moreRows());
    }

    /** Keeps the next window's rows for {@link #divideKept}, and writes none of them to its frame. */
    void keepRows(Shape shape) {
        kept = new RowStore(shape.blankColumns()).reserve(lastKept + lastKept / 8);
    }

    /** What {@link Slicer} would make of a frame with the kept rows. */
    List<Supplier<byte[]>> divideKept(SliceKey key, List<KeyRange> ranges) {
        Chunk rows = Objects.requireNonNull(kept).rows();
        kept = null;
        lastKept = rows.size();
        return Slicer.encoders(rows, key, ranges, coding);
    }

    long bytes() {
        return writer.bytes() + (kept == null ? 0 : kept.weight());
    }
}
