package dev.braid.client;

/**
 * What a source's timeouts have shown of its way to the site. A sender can't see how much of a body has left its socket, so
 * a timeout is taken for congestion: fewer bytes are then in flight, and a large request gets longer. A source that has
 * caught up starts afresh.
 */
final class Uplink {
    /** Leaves a probe's usual batches and their hedges alone. */
    private static final long LEAST_WINDOW_BYTES = 16 << 10;

    /** The window holds what the link carries in this time. */
    private static final long WINDOW_MILLIS = 2000;

    private static final long CAUGHT_UP_MILLIS = 400;

    /** 32 kbit/s, so that a small request is never waited for longer than usual. */
    private static final double MOST_MILLIS_PER_BYTE = 1 / 4.0;

    private long windowBytes = Long.MAX_VALUE;
    private double millisPerByte;

    boolean isLimited() {
        return windowBytes != Long.MAX_VALUE;
    }

    boolean hasRoomFor(long bytesInFlight) {
        return bytesInFlight <= windowBytes;
    }

    /** How long a request may take, from its first byte to its receipt. */
    int patienceMillis(int bytes) {
        return (int) Math.max(Nodes.TIMEOUT_MILLIS, 2 * millisPerByte * bytes);
    }

    void timedOut(int bytes, long patienceMillis) {
        windowBytes = LEAST_WINDOW_BYTES;
        millisPerByte = Math.clamp((double) patienceMillis / Math.max(1, bytes), millisPerByte, MOST_MILLIS_PER_BYTE);
    }

    /** @param bytesInFlight when the request began, its own included */
    void saved(int bytes, long bytesInFlight, long tookMillis, boolean othersWait) {
        if (!othersWait && tookMillis < CAUGHT_UP_MILLIS) {
            windowBytes = Long.MAX_VALUE;
            millisPerByte = 0;
        }
        if (!isLimited()) return;
        millisPerByte = Math.min(millisPerByte, (double) tookMillis / Math.max(1, bytes));
        long carried = bytesInFlight * WINDOW_MILLIS / Math.max(1, tookMillis);
        windowBytes = Math.max(carried, tookMillis < WINDOW_MILLIS ? windowBytes : LEAST_WINDOW_BYTES);
    }
}
