package dev.braid.operators;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Runs a site stage. It keeps nothing between windows, so they may come in any order. One thread at a time. */
public interface SiteRunner {
    /** The frame for the rows of these batches that fall in the window, whatever the batches' order. */
    byte[] run(long window, List<Batch> batches);

    /** A frame, and for some numbers of slices the parts that {@link CompiledQuery#slice} would make of it. */
    record Divided(byte[] frame, Map<Integer, List<byte[]>> parts) {}

    /** The same, with the parts too if the runner can make them more cheaply than from the frame. */
    default Divided run(long window, List<Batch> batches, List<Integer> sliceCounts) {
        return new Divided(run(window, batches), Map.of());
    }

    /** For tables: a frame for each window that has late rows, in order, as it would have been with those rows alone. */
    default List<byte[]> runLate(List<LateRows> arrivals) {
        throw new UnsupportedOperationException("this stage feeds no table");
    }

    /** See {@link StageRunner#meter}. A runner that holds next to nothing may ignore it. */
    default void meter(LongConsumer meter) {}
}
