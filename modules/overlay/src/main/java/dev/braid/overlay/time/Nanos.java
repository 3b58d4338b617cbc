package dev.braid.overlay.time;

/** Units for the loop's clock. */
public final class Nanos {
    public static final long MICRO = 1_000;
    public static final long MILLI = 1_000_000;
    public static final long SECOND = 1_000_000_000;
    /** Longer than any timeout, and still safe to add and subtract. */
    public static final long AGES = 1_000_000 * SECOND;

    private Nanos() {}

    public static long earlier(long one, long other) {
        return one - other < 0 ? one : other;
    }

    public static long later(long one, long other) {
        return one - other < 0 ? other : one;
    }

    /** The clock as packets carry it: microseconds that wrap round, so only differences mean anything. */
    public static int stamp(long nanos) {
        return (int) (nanos / MICRO);
    }
}
