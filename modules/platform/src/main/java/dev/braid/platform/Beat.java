package dev.braid.platform;

/**
 * The moment in each second at which a node does its upkeep. Waking costs more than most chores, so they share one, and
 * what they send shares packets. See journal/wakings.md.
 */
public final class Beat {
    /** After the last window has passed, and between probes' batches. */
    private static final long AT_MILLIS = 400;

    private static final long SECOND_MILLIS = 1000;
    /** The wall clock reads whole milliseconds, so deadlines are rounded up to this many nanoseconds to make them equal. */
    private static final long GRID_NANOS = 1 << 24;

    private Beat() {}

    /** The delay for a timer that is to run at the next beat. A step of the wall clock can't make it much over a second. */
    public static long nanosToNext(Loop loop) {
        return nanosToNext(loop, SECOND_MILLIS);
    }

    /** The same, or to half way between two beats if that comes first. */
    public static long nanosToNextHalf(Loop loop) {
        return nanosToNext(loop, SECOND_MILLIS / 2);
    }

    private static long nanosToNext(Loop loop, long periodMillis) {
        long nanos = (1 + Math.floorMod(AT_MILLIS - loop.wallMillis() - 1, periodMillis)) * 1_000_000;
        return nanos + Math.floorMod(-(loop.nanos() + nanos), GRID_NANOS);
    }
}
