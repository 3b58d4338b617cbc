package dev.braid.operators;

import dev.braid.operators.plan.LatestTable;
import java.util.function.LongConsumer;

/**
 * Runs one partition of a stage over consecutive windows. One thread at a time. A runner that throws {@link
 * QueryLimitException} is of no more use.
 */
public interface StageRunner {
    /** The window that it is gathering. */
    long window();

    /** Before its first window, takes in some of the rows that a {@link Compactor} kept of the windows before that. */
    void seed(LatestTable table, byte[] rows);

    /** Takes in one producer's frame, in any order. A producer that is left out counts as empty. */
    void accept(int input, byte[] frame);

    /** Says that an input has no more frames for this window, so that work on it can start. It changes no result. */
    default void complete(int input) {}

    /** Gives the window's frame, once every input is in. */
    byte[] finish();

    /** Moves to the next window. Apart from {@link #finish()} so that upkeep can wait until the frame has left. */
    void advance();

    /** The state, right after {@link #advance()}. */
    byte[] snapshot();

    long stateBytes();

    /**
     * From now on it tells the meter about how much heap it takes, at once and whenever that changes much, even in the
     * middle of a call. The meter stops it by throwing.
     */
    void meter(LongConsumer meter);
}
