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

    /** A table's rows are packed too, and cost nothing while they don't change. This is about 14 million routes. */
    private static final long KEPT_TABLE_BYTES = 1024L << 20;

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

    private static final ScopedValue<Gauge> GAUGE = ScopedValue.newInstance();

    /** The most that some work has used of any limit, in whole percent, and of which. It notes nothing below a quarter. */
    public record Strain(String what, int percent) {
        public static final Strain NONE = new Strain("", 0);
    }

    /** Notes the {@link Strain} of the work that it runs. One thread at a time. */
    public static final class Gauge {
        private Strain worst = Strain.NONE;

        public <T> T run(Supplier<T> work) {
            return ScopedValue.where(GAUGE, this).call(work::get);
        }

        /** That since the last call. */
        public Strain take() {
            Strain taken = worst;
            worst = Strain.NONE;
            return taken;
        }
    }

    private Limits() {}

    /** Runs work that only its meter may stop for its size. What a result holds is the same either way. */
    public static <T> T lifted(Supplier<T> work) {
        return ScopedValue.where(LIFTED, true).call(work::get);
    }

    public static void checkTable(long weight, String what) {
        if (exceeds(weight, TABLE_BYTES, what))
            throw tooBig(what, TABLE_BYTES, "Filter earlier, or use fewer keys or columns.");
    }

    /** Whether a table would be within its limit even if it weighed twice this estimate. */
    public static boolean isFarBelowTable(long weight) {
        return 2 * weight <= TABLE_BYTES;
    }

    public static void checkKeptTable(long weight) {
        if (exceeds(weight, KEPT_TABLE_BYTES, "a table"))
            throw tooBig("a table", KEPT_TABLE_BYTES, "Filter earlier, or use fewer keys or columns.");
    }

    public static void checkHistory(long weight) {
        String what = "the past windows that the query keeps";
        if (exceeds(weight, HISTORY_BYTES, what))
            throw tooBig(what, HISTORY_BYTES, "Look less far back, or use fewer keys.");
    }

    public static void checkJoin(long pairs) {
        if (exceeds(pairs, JOIN_PAIRS, "the pairs of a join"))
            throw new TooBigException("a join pairs over " + JOIN_PAIRS
                    + " rows in one window. Join on more columns, or aggregate first.");
    }

    public static void checkFrame(long bytes) {
        String what = "what one stage sends in a window";
        if (exceeds(bytes, FRAME_BYTES, what)) throw tooBig(what, FRAME_BYTES, "Filter or aggregate earlier.");
    }

    private static boolean exceeds(long used, long limit, String what) {
        if (used < limit / 4 || LIFTED.isBound()) return false;
        int percent = (int) Math.min(100, used * 100 / limit);
        if (GAUGE.isBound() && percent > GAUGE.get().worst.percent()) GAUGE.get().worst = new Strain(what, percent);
        return used > limit;
    }

    private static TooBigException tooBig(String what, long limit, String advice) {
        return new TooBigException(what + " would take over " + (limit >> 20) + " MiB. " + advice);
    }
}
