package dev.braid.ingest.closing;

/**
 * How long one source has kept the site waiting, as one member sees it. It runs from the end of the first window that the
 * source hasn't covered, stands still while the member holds the source's next batch, and starts again when the source
 * gains on the present, or is kept from that by the site. So a source with a backlog is waited for, and a slow clock uses up
 * its grace.
 */
final class IdleTime {
    /** So many failures start the count again. Any more only stop it, or a dead source could be waited for without end. */
    private static final int MOST_RESTARTS = 2;

    private final Availability availability;
    private long idleMillis;
    private long countedUntilAt;
    private long restartedAt;
    private long worstLagMillis;
    /** The greatest lag that has been put down to the site since the source's lag began to waver. */
    private long excusedLagMillis = Long.MIN_VALUE;

    private long idleAtAdvanceMillis;
    private long lagAtStartMillis;
    private long startedAt;
    private long overtakenMillis;
    private int failovers;
    private int shutOutsAtRestart;
    private boolean gained;

    /** Whether the source has never been near the present, and is about as far behind as ever. It may be a slow clock. */
    private boolean wavers;

    /** The latest stretch in which the source is known to have waited for a member. */
    private long waitedFromAt = ReadThrough.NEVER, waitedUntilAt = ReadThrough.NEVER;

    private long heldSinceAt;
    private int heldRequests;

    IdleTime(Availability availability) {
        this.availability = availability;
        restart(availability.nowAt());
    }

    /** As of a moment that has been read through. */
    long millis(long throughAt) {
        followShutOuts();
        return idleMillis + (heldRequests > 0 ? 0 : availability.countedMillis(countedUntilAt, throughAt));
    }

    /** The same, with the moments of {@link Availability#doubt} counted since the source was last heard. */
    long millisDespiteDoubts(long throughAt) {
        followShutOuts();
        return idleMillis + (heldRequests > 0 ? 0 : availability.soundMillis(countedUntilAt, throughAt));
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
        if (heldRequests++ == 0) heldSinceAt = availability.nowAt();
    }

    void release() {
        heldRequests--;
        noteWait(heldSinceAt, availability.nowAt());
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }

    /**
     * The source's gapless coverage has grown.
     *
     * @param lagMillis how far that now ends before the present
     * @param usualLagMillis the least that it has ever done so
     * @param dueAt when the first window that it hasn't covered ends
     */
    void advance(long lagMillis, long usualLagMillis, long dueAt, long graceMillis) {
        count();
        long now = availability.nowAt();
        gained = dueAt > now || lagMillis <= worstLagMillis - jitterMillis(graceMillis);
        // A lag that wavers counts for new ground only, won or lost, or uneven receipts would keep a slow clock
        // awaited.
        wavers = usualLagMillis > graceMillis
                && lagMillis - usualLagMillis <= Math.min(usualLagMillis - graceMillis, graceMillis);
        worstLagMillis = gained ? lagMillis : Math.max(worstLagMillis, wavers ? usualLagMillis : lagMillis);
        if (!wavers) excusedLagMillis = Long.MIN_VALUE;
        boolean isFurtherBehind = lagMillis - Math.max(usualLagMillis, excusedLagMillis) > jitterMillis(graceMillis);
        if (gained) {
            restart(now);
            countedUntilAt = Math.max(now, dueAt);
        } else if (isFurtherBehind && wasHeldBack(lagMillis, graceMillis)) {
            if (wavers) excusedLagMillis = lagMillis;
            countFrom(now);
        } else if (idleMillis - idleAtAdvanceMillis > graceMillis && failovers++ < MOST_RESTARTS) {
            // Only a member's failure lets a source outlast its grace, and the source has now found another.
            countFrom(now);
        }
        idleAtAdvanceMillis = idleMillis;
        if (restartedAt < now) return;
        startedAt = now;
        lagAtStartMillis = lagMillis;
    }

    /**
     * A batch has come from just beyond the end of the source's gapless coverage. The source is alive, and TCP has probably
     * yet to send the one before it again. That one may never come, so each gap starts the count again only once.
     */
    void overtaken(long progressMillis) {
        if (progressMillis == overtakenMillis) return;
        overtakenMillis = progressMillis;
        countFrom(availability.nowAt());
    }

    /** A smaller change in a source's lag is neither a gain nor a loss. */
    static long jitterMillis(long graceMillis) {
        return graceMillis / 5;
    }

    /** The source has waited so long for a peer, which this member couldn't see. Its silence since then is its own. */
    void credit(long millis, long untilAt) {
        idleMillis = millis(Math.min(untilAt, availability.readThrough.at()));
        countedUntilAt = Math.max(countedUntilAt, Math.min(untilAt, availability.nowAt()));
        if (heldRequests > 0) noteWait(heldSinceAt, availability.nowAt());
        long newMillis = noteWait(untilAt - millis, untilAt);
        // A hedged batch waits at two members at once. Counted twice, that would cancel all of a slow clock's idle
        // time.
        idleMillis = Math.max(0, idleMillis - (wavers ? newMillis : millis));
    }

    /** Returns how much of the wait was not known yet. */
    private long noteWait(long fromAt, long untilAt) {
        long knownMillis = Math.min(untilAt, waitedUntilAt) - Math.max(fromAt, waitedFromAt);
        if (untilAt >= waitedFromAt) {
            waitedFromAt = fromAt > waitedUntilAt ? fromAt : Math.min(fromAt, waitedFromAt);
            waitedUntilAt = Math.max(untilAt, waitedUntilAt);
        }
        return untilAt - fromAt - Math.max(0, knownMillis);
    }

    void restart(long at) {
        shutOutsAtRestart = availability.shutOuts();
        failovers = 0;
        countFrom(at);
    }

    /**
     * Whether the site is why the source has not gained since the count started. A source that waits for each receipt is
     * idle for a moment between its batches, and those moments must not add up to a grace. A slow clock loses no ground, and
     * is idle for most of its time.
     */
    private boolean wasHeldBack(long lagMillis, long graceMillis) {
        long elapsedMillis = availability.nowAt() - startedAt;
        long lostMillis = lagMillis - lagAtStartMillis;
        boolean wouldHaveKeptUp = idleMillis <= elapsedMillis - lostMillis;
        return wouldHaveKeptUp && (lostMillis >= jitterMillis(graceMillis) || 2 * idleMillis <= elapsedMillis);
    }

    private void followShutOuts() {
        if (availability.shutOutAt() > restartedAt && availability.shutOuts() - shutOutsAtRestart <= MOST_RESTARTS)
            countFrom(availability.shutOutAt());
    }

    private void countFrom(long at) {
        idleMillis = idleAtAdvanceMillis = 0;
        restartedAt = at;
        countedUntilAt = Math.max(countedUntilAt, at);
    }

    /** What is being handled now may have been waiting here ever since the read-through time. */
    private void count() {
        idleMillis = millis(availability.readThrough.at());
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }
}
