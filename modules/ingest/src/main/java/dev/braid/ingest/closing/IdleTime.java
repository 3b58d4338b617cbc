package dev.braid.ingest.closing;

/**
 * How long one source has kept the site waiting, as one member sees it. It runs from the end of the first window that the
 * source hasn't covered, stands still while the member holds the source's next batch, and starts again when the source
 * gains on the present. So a source with a backlog is waited for, and a slow clock uses up its grace.
 */
final class IdleTime {
    private final Availability availability;
    private long idleMillis;
    private long countedUntilAt;
    private long restartedAt;
    private long worstLagMillis;
    private boolean gained;
    private int heldRequests;

    IdleTime(Availability availability) {
        this.availability = availability;
        restartedAt = countedUntilAt = availability.nowAt();
    }

    /** As of a moment that has been read through. */
    long millis(long throughAt) {
        if (availability.shutOutAt() > restartedAt) restart(availability.shutOutAt());
        return idleMillis + (heldRequests > 0 ? 0 : availability.countedMillis(countedUntilAt, throughAt));
    }

    long restartedAt() {
        return restartedAt;
    }

    /** Whether its latest advance left the source behind, and no nearer to the present. */
    boolean isLagging() {
        return !gained;
    }

    boolean isHeld() {
        return heldRequests > 0;
    }

    void hold() {
        count();
        heldRequests++;
    }

    void release() {
        heldRequests--;
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }

    /**
     * The source's gapless coverage has grown.
     *
     * @param lagMillis how far that now ends before the present
     * @param dueAt when the first window that it hasn't covered ends
     * @param leastGainMillis what jitter can't pass for
     */
    void advance(long lagMillis, long dueAt, long leastGainMillis) {
        count();
        gained = dueAt > availability.nowAt() || lagMillis <= worstLagMillis - leastGainMillis;
        if (gained) {
            restart(availability.nowAt());
            countedUntilAt = Math.max(restartedAt, dueAt);
            worstLagMillis = lagMillis;
        } else worstLagMillis = Math.max(worstLagMillis, lagMillis);
    }

    /** A peer has held the source's request for so long, which this member couldn't see. */
    void credit(long millis) {
        count();
        idleMillis = Math.max(0, idleMillis - millis);
    }

    void restart(long at) {
        idleMillis = 0;
        restartedAt = at;
        countedUntilAt = Math.max(countedUntilAt, at);
    }

    /** What is being handled now may have been waiting here ever since the read-through time. */
    private void count() {
        idleMillis = millis(availability.readThrough.at());
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }
}
