package dev.braid.operators;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.operators.plan.KeyRange;
import java.util.List;
import java.util.function.Supplier;

/** Runs a site stage. It keeps nothing between windows, so they may come in any order. One thread at a time. */
public interface SiteRunner extends OpenWindow {
    /** The frame for the window's rows in these batches and in those that it has scanned, whatever their order. It then {@linkplain #clear clears}. */
    byte[] run(long window, List<Batch> batches);

    /** For each range, what {@link CompiledQuery#slice} would make of that frame. They may run on several threads at once, and don't need the runner. */
    List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges);

    /** Whether several runners can share a window's batches, and give the very frame that one would. */
    default boolean isDivisible() {
        return false;
    }

    /** Whether its stage may be among those of a {@linkplain Engine#sharedScans shared scan}. It is then divisible too. */
    default boolean canShare() {
        return false;
    }

    /**
     * As {@link #encoders}, for what has been scanned so far, which stays as it is and may then take more. Several runners may
     * peek at a shared scan at once if it is {@linkplain #sort sorted}.
     *
     * @param from this runner, or a shared scan for its stage
     */
    default List<Supplier<byte[]>> peek(OpenWindow from, long window, List<KeyRange> ranges) {
        throw new UnsupportedOperationException("this stage can't be divided");
    }

    /** For tables: one or more {@linkplain dev.braid.operators.codec.LateFrame frames} for each window that has late rows, as it would have been with those rows alone. */
    default List<byte[]> runLate(List<LateRows> arrivals) {
        throw new UnsupportedOperationException("this stage feeds no table");
    }
}
