package dev.braid.overlay.link;

/** Spaces packets out at a rate, in groups that leave together. */
final class Pacer {
    private final long groupNanos;
    private long freeAt;
    private long groupAt;

    Pacer(long groupNanos, long now) {
        this.groupNanos = groupNanos;
        freeAt = groupAt = now;
    }

    /** When the next packet may leave. */
    long readyAt(long now) {
        return now == groupAt && freeAt - now < groupNanos ? now : freeAt;
    }

    /** Makes up for a timer that rang late, so that a busy machine doesn't stretch every burst. */
    void spendSince(long dueAt, int bytes, double bytesPerSecond, long now) {
        groupAt = now;
        freeAt = Nanos.later(freeAt, dueAt) + (long) (bytes * (Nanos.SECOND / bytesPerSecond));
    }

    void holdUntil(long moment) {
        freeAt = Nanos.later(freeAt, moment);
    }

    /** Whether the last group was as large as the rate allowed. */
    boolean heldBack() {
        return freeAt - groupAt >= groupNanos;
    }

    void spend(int bytes, double bytesPerSecond, long now) {
        spendSince(now, bytes, bytesPerSecond, now);
    }
}
