package dev.braid.operators;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.operators.plan.KeyRange;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Runs a site stage. It keeps nothing between windows, so they may come in any order. One thread at a time. */
public interface SiteRunner {
    /** The frame for the rows of these batches that fall in the window, whatever the batches' order. */
    byte[] run(long window, List<Batch> batches);

    /** For each range, what {@link CompiledQuery#slice} would make of that frame. They may run on several threads at once, and don't need the runner. */
    List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges);

    /** Whether several runners can share a window's batches, and give the very frame that one would. */
    default boolean isDivisible() {
        return false;
    }

    /** Takes in a share of a window's batches. One of the runners then absorbs the others, and runs with no further batches. */
    default void scan(long window, List<Batch> share) {
        throw new UnsupportedOperationException("this stage can't be divided");
    }

    /** Takes over what another runner of the stage has scanned, which leaves that one ready for any window. */
    default void absorb(SiteRunner other) {
        throw new UnsupportedOperationException("this stage can't be divided");
    }

    /** For tables: one or more {@linkplain dev.braid.operators.codec.LateFrame frames} for each window that has late rows, as it would have been with those rows alone. */
    default List<byte[]> runLate(List<LateRows> arrivals) {
        throw new UnsupportedOperationException("this stage feeds no table");
    }

    /** See {@link StageRunner#meter}. A runner that holds next to nothing may ignore it. */
    default void meter(LongConsumer meter) {}
}
