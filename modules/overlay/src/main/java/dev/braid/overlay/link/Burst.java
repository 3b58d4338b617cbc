package dev.braid.overlay.link;

/** When this second's bulk for one peer was queued, and how much it is. */
final class Burst {
    private static final long GAP_NANOS = 700 * Nanos.MILLI;

    /** @param heldBack whether more is waiting, from earlier seconds */
    record Size(long bytes, boolean heldBack) {}

    private final RecentPeak mostWaiting;
    private final RecentPeak liveBytes;
    private final RecentPeak promotedBytes;
    private long window = Long.MIN_VALUE;
    private long windowBytes;
    private long beganAt;
    private long promotedAt;
    private long promotedTogether;

    Burst(long now) {
        mostWaiting = new RecentPeak(Nanos.SECOND, now);
        liveBytes = new RecentPeak(2 * Nanos.SECOND, now);
        promotedBytes = new RecentPeak(2 * Nanos.SECOND, now);
        beganAt = promotedAt = now - Nanos.AGES;
    }

    void queued(Chunk chunk, long now) {
        if (chunk.window() < window) return;
        windowBytes = (chunk.window() == window ? windowBytes : 0) + chunk.size();
        liveBytes.add(windowBytes, now);
        if (chunk.window() != window) begin(now);
        window = chunk.window();
    }

    /** Catch-up has joined this second's bulk. */
    void promoted(long bytes, long now) {
        promotedTogether = (now - promotedAt < GAP_NANOS ? promotedTogether : 0) + bytes;
        promotedAt = now;
        promotedBytes.add(promotedTogether, now);
        begin(now);
    }

    private void begin(long now) {
        if (now - beganAt > GAP_NANOS) beganAt = now;
    }

    long beganAt() {
        return beganAt;
    }

    /** The most bulk that has waited at once lately. In a jam, a backlog must not raise the rate into the queue that caused it. */
    Size size(Chunk first, long waitingBytes, int stripes, boolean jammed, long now) {
        mostWaiting.add(waitingBytes, now);
        promotedBytes.add(0, now);
        long oneSecond = Math.max(0, liveBytes.value()) + promotedBytes.value();
        boolean known = window != Long.MIN_VALUE || promotedBytes.value() > 0;
        if (!jammed || !known) return new Size(mostWaiting.value() / stripes, false);
        return new Size(Math.min(mostWaiting.value(), oneSecond) / stripes, first.window() < window);
    }
}
