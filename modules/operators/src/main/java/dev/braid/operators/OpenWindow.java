package dev.braid.operators;

import dev.braid.frame.Batch;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What some batches of one window come to, for one {@linkplain SiteRunner#isDivisible divisible} site stage or for several.
 * One thread at a time. If a method throws, it may lack any of its rows.
 */
public interface OpenWindow {
    /** Takes in more of the window's batches, each once, in any order. */
    default void scan(long window, List<Batch> batches) {
        throw new UnsupportedOperationException("this stage can't be divided");
    }

    /** Takes over what another for the same stages has scanned, which leaves that one ready for any window. */
    default void absorb(OpenWindow other) {
        throw new UnsupportedOperationException("this stage can't be divided");
    }

    /** Does what all peeks at these rows have in common. Several may then run at once, until it changes. */
    default void sort() {}

    /** Drops what it has scanned, and is then ready for any window. */
    default void clear() {}

    /** See {@link StageRunner#meter}. One that holds next to nothing may ignore it. */
    default void meter(LongConsumer meter) {}
}
