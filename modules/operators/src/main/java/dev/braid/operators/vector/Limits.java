package dev.braid.operators.vector;

import dev.braid.operators.TooBigException;
import java.util.function.Supplier;

/**
 * What one operator may use. The measures depend on the rows alone, never on their order or on a machine, so that every
 * replica stops at the same window.
 */
public final class Limits {
    private static final long TABLE_BYTES = 128L << 20;

    /** Past windows are packed, to about a fifth of their weight. */
    private static final long HISTORY_BYTES = 512L << 20;

    /** About a second of work. */
    private static final long JOIN_PAIRS = 100_000_000;

    /** A frame crosses the network, twice, every second. */
    private static final long FRAME_BYTES = 16L << 20;

    /** A result goes to every console every second. */
    public static final int RESULT_ROWS = 10_000;

    public static final long RESULT_BYTES = 4L << 20;

    /** With the texts that only its order uses, a result must still fit in a frame. */
    public static final long SORTED_RESULT_BYTES = 12L << 20;

    private static final ScopedValue<Boolean> LIFTED = ScopedValue.newInstance();

    private Limits() {}

    /** Runs work that only its meter may stop for its size. What a result holds is the same either way. */
    public static <T> T lifted(Supplier<T> work) {
        return ScopedValue.where(LIFTED, true).call(work::get);
    }

    public static void checkTable(long weight, String what) {
        if (weight > TABLE_BYTES && !LIFTED.isBound())
            throw tooBig(what, TABLE_BYTES, "Filter earlier, or use fewer keys or columns.");
    }

    public static void checkHistory(long weight) {
        if (weight > HISTORY_BYTES && !LIFTED.isBound())
            throw tooBig(
                    "the past windows that the query keeps", HISTORY_BYTES, "Look less far back, or use fewer keys.");
    }

    public static void checkJoin(long pairs) {
        if (pairs > JOIN_PAIRS && !LIFTED.isBound())
            throw new TooBigException("a join pairs over " + JOIN_PAIRS
                    + " rows in one window. Join on more columns, or aggregate first.");
    }

    public static void checkFrame(long bytes) {
        if (bytes > FRAME_BYTES && !LIFTED.isBound())
            throw tooBig("what one stage sends in a window", FRAME_BYTES, "Filter or aggregate earlier.");
    }

    private static TooBigException tooBig(String what, long limit, String advice) {
        return new TooBigException(what + " would take over " + (limit >> 20) + " MiB. " + advice);
    }
}
