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

    /** The least that its coverage has lagged behind the present, which is mostly its clock's error. */
    private long leastLagMillis;

    private boolean lagIsMeasured;

    /** The greatest lag that has been put down to the site, while the source may be a slow clock. */
    private long excusedLagMillis = Long.MIN_VALUE;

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

    long leastLagMillis() {
        return leastLagMillis;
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
        activeAt = availability.nowAt();
    }

    /** Notes how far behind the present a batch ended as it came. Until one has, the source's clock passes for right. */
    void measure(long lagMillis) {
        leastLagMillis = lagIsMeasured ? Math.min(leastLagMillis, lagMillis) : lagMillis;
        lagIsMeasured = true;
    }

    /** The source was known before this member started. Its next batches may be the backlog of an outage. */
    void presumeRightClock() {
        measure(0);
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
        // Uneven receipts make a slow clock seem to gain and lose, so near its least lag only new ground counts.
        boolean mayBeSlowClock = leastLagMillis > graceMillis && lagMillis - leastLagMillis <= graceMillis;
        if (!mayBeSlowClock) excusedLagMillis = Long.MIN_VALUE;
        boolean caughtUp = endsAt > now;
        boolean gained = lagMillis <= worstLagMillis - stepMillis;
        boolean furtherBehind = lagMillis - Math.max(leastLagMillis, excusedLagMillis) > stepMillis;
        // Receipts that take nearly a batch's span let it neither gain nor lose, and nothing then tells it from a slow
        // clock.
        boolean mostlyHeld =
                lastHoldMillis > stepMillis && now - markAt >= graceMillis && 2 * idleMillis <= now - markAt;
        activeAt = now;
        if (caughtUp || gained) {
            countFrom(now);
            countedUntilAt = Math.max(countedUntilAt, endsAt);
            worstLagMillis = lagMillis;
        } else if (furtherBehind && wasHeldBack(lagMillis - markLagMillis, stepMillis)) {
            if (mayBeSlowClock) excusedLagMillis = lagMillis;
            countFrom(now);
        } else if (mostlyHeld && markAt >= restartedAt) countFrom(now);
        if (elsewhere && batchesSinceHold++ < PEERS_TURNS)
            countedUntilAt = Math.max(countedUntilAt, now + lastHoldMillis);
        worstLagMillis = Math.max(worstLagMillis, mayBeSlowClock ? leastLagMillis : lagMillis);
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
     */
    private boolean wasHeldBack(long lostMillis, long stepMillis) {
        long elapsedMillis = availability.nowAt() - markAt;
        boolean wouldHaveKeptUp = idleMillis <= elapsedMillis - lostMillis;
        return wouldHaveKeptUp && (lostMillis >= stepMillis || 2 * idleMillis <= elapsedMillis);
    }

    private void countFrom(long at) {
        idleMillis = 0;
        restartedAt = at;
        countedUntilAt = Math.max(countedUntilAt, at);
    }

    /** What is being handled now may have been waiting here since the read-through time, and elsewhere before that. */
    private void count(long waitedElsewhereMillis) {
        idleMillis = millis(availability.readThrough.at() - waitedElsewhereMillis);
        countedUntilAt = Math.max(countedUntilAt, availability.nowAt());
    }
}
