package dev.braid.catalog;

import java.util.stream.LongStream;

/**
 * The late rows that fall between a baseline and a reader that waits longer than its writer did: they arrived too late for the one, and
 * before the other's first input. That reader's site stages add them to their first frames.
 *
 * @param firstWindow the first of those frames. The rows are of earlier windows.
 */
public record MissedArrivals(long firstWindow, long arrivedFrom, long arrivedBefore) {
    /** More would shorten the wait for the table, but a frame's size is limited. */
    private static final int WINDOWS_A_FRAME = 4;

    /** The windows whose arrivals a frame takes. */
    public LongStream takenIn(long window) {
        if (window < firstWindow) return LongStream.empty();
        long from = arrivedFrom + (window - firstWindow) * WINDOWS_A_FRAME;
        return LongStream.range(from, Math.min(from + WINDOWS_A_FRAME, arrivedBefore));
    }

    /** The first window in which the table has them all. */
    public long takenBy() {
        return firstWindow + Math.ceilDiv(arrivedBefore - arrivedFrom, WINDOWS_A_FRAME);
    }
}
