package dev.braid.ingest.closing;

import dev.braid.wire.Windows;

/**
 * The times of the next batch that a source owes a window.
 *
 * @param madeFromAt where it begins, and so the earliest that it can have been sent
 * @param dueAt when it should have come
 * @param waitFromAt when every wait for it starts
 * @param soundSinceAt from when a node must have been sound, to vouch that it has not lost the batch
 */
record Owed(long madeFromAt, long dueAt, long waitFromAt, long soundSinceAt) {
    /** @param offsetMillis this node's time less the site's */
    static Owed by(Source source, long window, long offsetMillis, long nowAt) {
        long endedAt = Windows.endMillis(window) + offsetMillis;
        long beganAt = Math.min(source.progress(window) + offsetMillis, endedAt);
        long dueAt = source.covers(window) ? endedAt : beganAt + source.spans.expectedMillis();
        // Whatever was lost before this has been sent again since.
        long horizonAt = nowAt - source.stream.failoverGraceMillis();
        long madeFromAt = Math.max(beganAt, horizonAt);
        long cameAt = source.hasAPast ? horizonAt : Math.min(source.spans.firstUntil() + offsetMillis, madeFromAt);
        return new Owed(
                madeFromAt,
                dueAt,
                Math.max(endedAt, dueAt - source.stream.graceMillis() / 2),
                source.declaration.millis() > 0 ? madeFromAt : Math.max(horizonAt, cameAt));
    }
}
