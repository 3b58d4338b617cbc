package dev.braid.ingest;

import dev.braid.wire.Windows;

/**
 * How long clients may be left unread while a window waits for its last batches. Each reading finds its code cold, so the first
 * comes only shortly before those batches usually have.
 */
final class ClientHolds {
    private static final long SHORTEST_MILLIS = 2, LONGEST_MILLIS = 1000;

    /** The usual time follows a quick window at once, and a slow one by this much. */
    private static final long RISE_MILLIS = 2;

    private long window;

    /** From a window's end until it is judged. */
    private long usualMillis;

    /** @param firstUnjudged the window that waits, or will */
    long mostMillis(long firstUnjudged, long siteMillis) {
        if (firstUnjudged == window + 1)
            usualMillis = Math.clamp(siteMillis - Windows.endMillis(window), 0, usualMillis + RISE_MILLIS);
        window = firstUnjudged;
        long dueForMillis = siteMillis - Windows.endMillis(window);
        long untilLikely = Math.max(SHORTEST_MILLIS, usualMillis * 3 / 4) - dueForMillis;
        return Math.clamp(Math.max(untilLikely, dueForMillis / 6), SHORTEST_MILLIS, LONGEST_MILLIS);
    }
}
