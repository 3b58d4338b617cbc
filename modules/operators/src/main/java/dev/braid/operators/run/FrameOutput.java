package dev.braid.operators.run;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import org.jspecify.annotations.Nullable;

/** Writes a node's rows as one frame in each window. */
final class FrameOutput {
    private final FrameWriter writer;
    private final @Nullable ResultLimitNode limit;

    /** The limit is the one that these rows have passed, if they are a result's. */
    FrameOutput(Node rows, @Nullable ResultLimitNode limit, Coding coding) {
        this.limit = limit;
        writer = new FrameWriter(coding);
        rows.feed(writer);
    }

    /** Notes rows that a producer has already cut off. */
    void leaveOut(long rows) {
        if (limit != null) limit.count(rows);
    }

    byte[] take() {
        byte[] frame = writer.take();
        return limit == null || limit.moreRows() == 0 ? frame : FrameWriter.withMoreRows(frame, limit.moreRows());
    }

    long bytes() {
        return writer.bytes();
    }
}
