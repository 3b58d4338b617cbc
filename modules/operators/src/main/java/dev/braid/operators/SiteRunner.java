package dev.braid.operators;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.operators.plan.KeyRange;
import java.util.List;
import java.util.function.LongConsumer;

/** Runs a site stage. It keeps nothing between windows, so they may come in any order. One thread at a time. */
public interface SiteRunner {
    /** The frame for the rows of these batches that fall in the window, whatever the batches' order. */
    byte[] run(long window, List<Batch> batches);

    /** What {@link CompiledQuery#slice} would make of that frame, with no more encoded than those ranges. */
    List<byte[]> run(long window, List<Batch> batches, List<KeyRange> ranges);

    /** For tables: a frame for each window that has late rows, in order, as it would have been with those rows alone. */
    default List<byte[]> runLate(List<LateRows> arrivals) {
        throw new UnsupportedOperationException("this stage feeds no table");
    }

    /** See {@link StageRunner#meter}. A runner that holds next to nothing may ignore it. */
    default void meter(LongConsumer meter) {}
}
