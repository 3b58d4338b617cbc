package dev.braid.ingest.closing;

/**
 * How long a source has kept the site waiting since it last made headway, as one member sees it. Headway is gaining on the
 * present, or being kept from that by the site. Time in which a member holds its request is not idle. So a backlog is
 * waited for, and a slow clock, whose lag stays the same, uses up its grace.
 */
final class IdleTime {
    /** A source that takes the members in turn is back at this one after so many batches. */
    private static final int PEERS_TURNS = 2;

    private final Availability availability;
    private long idleMillis;
    private long countedUntilAt;
    private long restartedAt;

    /** When it last showed that it is working on the batch that is owed. */
    private long activeAt;

    /** The lag at the first advance since the count started, and when that was. */
    private long markLagMillis, markAt = ReadThrough.NEVER;

    private long worstLagMillis;

    private long overtakenMillis;
    private int heldRequests;

    /** How long this member last kept it waiting. It can't see how long its peers do, and assumes the same. */
    private long lastHoldMillis;

    private long batchesSinceHold;

    IdleTime(Availability availability) {
        this.availability = availability;
        restart(availability.nowAt());
    }

    /** As of a moment that has been read through. */
    long millis(long throughAt) {
        if (isHeld()) return idleMillis;
        return idleMillis + Math.max(0, throughAt - Math.max(countedUntilAt, availability.doubtedAt()));
    }

    long restartedAt() {
        return restartedAt;
    }

    long activeAt() {
        return isHeld() ? availability.nowAt() : activeAt;
    }

    /** How long its receipts take, or the other sources' if that is longer. */
    long receiptMillis() {
        return Math.max(batchesSinceHold <= PEERS_TURNS ? lastHoldMillis : 0, availability.receiptTime.millis());
    }

    boolean isHeld() {
        return heldRequests > 0;
    }

    /** @param forwardingMillis how long a forwarder keeps the source waiting for this request */
    void hold(long forwardingMillis) {
        count(forwardingMillis);
        heldRequests++;
    }

    void release(long heldMillis) {
        heldRequests--;
        lastHoldMillis = heldMillis;
        batchesSinceHold = 0;
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }

    /** The source is at work on the batch that it owes. It is not silent, but that is no headway. */
    void noteTried() {
        count(0);
        activeAt = availability.nowAt();
    }

    /**
     * The source's gapless coverage has grown.
     *
     * @param lagMillis how far that now ends before the present
     * @param endsAt when the first window that it hasn't covered ends
     * @param elsewhere whether a peer took the batch
     */
    void advance(long lagMillis, long endsAt, long graceMillis, boolean elsewhere) {
        count(0);
        long now = availability.nowAt();
        long stepMillis = graceMillis / 5;
        boolean caughtUp = endsAt > now;
        boolean gained = lagMillis <= worstLagMillis - stepMillis;
        activeAt = now;
        if (caughtUp || gained) {
            countFrom(now);
            countedUntilAt = Math.max(countedUntilAt, endsAt);
            worstLagMillis = lagMillis;
        } else if (wasHeldBack(lagMillis - markLagMillis, stepMillis)) countFrom(now);
        if (elsewhere && batchesSinceHold++ < PEERS_TURNS)
            countedUntilAt = Math.max(countedUntilAt, now + lastHoldMillis);
        worstLagMillis = Math.max(worstLagMillis, lagMillis);
        if (markAt < restartedAt) {
            markAt = now;
            markLagMillis = lagMillis;
        }
    }

    /**
     * A batch has come from just beyond the end of the source's gapless coverage. The source is alive, and TCP has probably
     * yet to send the one before it again. That one may never come, so each gap starts the count again only once.
     */
    void overtaken(long progressMillis) {
        if (progressMillis == overtakenMillis) return;
        overtakenMillis = progressMillis;
        restart(availability.nowAt());
    }

    void restart(long at) {
        countFrom(at);
        activeAt = at;
    }

    /**
     * Whether the site is why the source has not gained. One that waits for each receipt is idle for a moment between its
     * batches, and those moments must not add up to a grace. A slow clock loses no ground, and is idle for most of its time.
     * But so may any source seem at a slow site, where it also waits for connections.
     */
    private boolean wasHeldBack(long lostMillis, long stepMillis) {
        if (markAt < restartedAt) return false;
        long elapsedMillis = availability.nowAt() - markAt;
        boolean wouldHaveKeptUp = idleMillis <= elapsedMillis - lostMillis;
        if (!wouldHaveKeptUp) return false;
        return lostMillis >= stepMillis || 2 * idleMillis < elapsedMillis || receiptMillis() > stepMillis;
    }

    private void countFrom(long at) {
        idleMillis = 0;
        restartedAt = at;
        countedUntilAt = Math.max(countedUntilAt, at);
    }

    /** What is being handled now may have been waiting here since the read-through time, and elsewhere before that. */
    private void count(long waitedElsewhereMillis) {
        idleMillis = millis(availability.throughAt() - waitedElsewhereMillis);
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }
}
