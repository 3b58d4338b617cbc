package dev.braid.ingest.closing;

import dev.braid.wire.Windows;

/**
 * The time for which a source may stay behind by its own doing. A slow clock or a narrow uplink renews its lease with every batch, and
 * would otherwise hold windows for ever. So would one that sends less than once a second. It may be behind for three leases, or half a minute if that
 * is more, and further behind than its lease for two leases. Time at the present earns that back. A source that has never been there has one lease, or only its grace if it would make every window late.
 */
final class Budget {
    private static final long BEHIND_MILLIS = 30_000, BEHIND_LEASES = 3, LEASES = 2, REFILL_MILLIS = 60_000;
    private static final long UNMEASURED = Integer.MAX_VALUE;

    /** A source that waits for each receipt may need as long again to send the next batch. */
    private static final long HELD_FACTOR = 2;

    /** A backlog costs nothing while it shrinks by a tenth of the time that passes. */
    private static final long GAIN_FACTOR = 10;

    /** The least that its batches have lagged behind the present. Its clock is no slower than that. */
    long leastLagMillis = UNMEASURED;

    private final Source source;
    private final Availability availability;
    private long behindMillis, farBehindMillis, mostBehindMillis, mostFarBehindMillis;
    private boolean mayHaveBeenHeldUp;
    private long firstLagMillis;
    private long spentAt, advancedAt = ReadThrough.NEVER, excusedUntilAt = ReadThrough.NEVER;

    /** Only a lag below the best since the worst is a gain, or an uneven one would gain half of the time. */
    private long lagMillis, worstLagMillis, bestLagMillis, spentSinceWorstMillis;

    Budget(Source source, Availability availability) {
        this.source = source;
        this.availability = availability;
    }

    boolean isSpent() {
        return behindMillis > mostBehindMillis || farBehindMillis > mostFarBehindMillis;
    }

    /** That of its last batch in order. */
    long lagMillis() {
        return lagMillis;
    }

    long spentAt() {
        return spentAt;
    }

    /** Its clock may have gone wrong since it was last near the present. */
    void forgetLag() {
        leastLagMillis = UNMEASURED;
    }

    /** Its newest batch has come so long after its end. */
    void measure(long millis) {
        if (leastLagMillis == UNMEASURED) {
            mayHaveBeenHeldUp = availability.wasTroubledWithin(millis / 2);
            firstLagMillis = millis;
        }
        leastLagMillis = Math.min(leastLagMillis, millis);
    }

    /** The source's gapless coverage has grown from one time to another, by a batch of some span. */
    void advance(long from, long until, long spanMillis, long nowMillis) {
        long now = availability.nowAt(), grace = source.stream.graceMillis();
        long elapsedMillis = Math.min(now - advancedAt, REFILL_MILLIS);
        long leaseMillis = source.lease.millis(Windows.of(from));
        boolean wasSpent = isSpent();
        advancedAt = now;
        lagMillis = nowMillis - until;
        // One that began in an outage has yet to show that its clock is right, and is doing so while it gains.
        boolean isCatchingUp = mayHaveBeenHeldUp && lagMillis < bestLagMillis && behindMillis <= leaseMillis;
        if (!wasSpent || isCatchingUp) spentAt = now;
        if (leastLagMillis <= grace) mostBehindMillis = Math.max(BEHIND_MILLIS, BEHIND_LEASES * source.lease.millis());
        else if (leastLagMillis <= Windows.DEADLINE_MILLIS) mostBehindMillis = source.lease.millis();
        // What it has made up was a backlog, and no slow clock.
        else mostBehindMillis = Math.clamp(firstLagMillis - leastLagMillis, grace, source.lease.millis());
        mostFarBehindMillis = LEASES * source.lease.millis();
        // A source that declares a shorter time must not have spent what the longer one allowed.
        if (!wasSpent) farBehindMillis = Math.min(farBehindMillis, mostFarBehindMillis);

        long waitedMillis = nowMillis - source.lease.startMillis(Windows.of(from), from);
        // A lease may start before the batch is due, but the source is not behind until a grace after that.
        long overdueMillis = Math.min(waitedMillis, nowMillis - source.lease.dueMillis(Windows.of(from), from));
        if (overdueMillis <= grace) {
            spend(
                    -elapsedMillis * BEHIND_MILLIS / REFILL_MILLIS,
                    Math.floorDiv(-elapsedMillis * mostFarBehindMillis, REFILL_MILLIS));
            markLag();
            return;
        }
        waitedMillis -= availability.lagMillis();
        overdueMillis -= availability.lagMillis();
        if (lagMillis > worstLagMillis) markLag();
        // One that was given up on between two batches has held a window for its lease, however it divides that time.
        // A run that follows a crash leaves a gap, and owes nothing for it.
        boolean resumes =
                Windows.of(from) == source.lapsedInWindow && until - from <= spanMillis && elapsedMillis > leaseMillis;
        boolean hasPaused = !source.awaited && source.wasGivenUpOn && (spanMillis > leaseMillis || resumes);
        // It would not be awaited after any other silence of its own that outlasted its lease.
        boolean wasExcused = !hasPaused && elapsedMillis > leaseMillis + source.lease.spanMillis();
        long mostMillis = hasPaused ? Math.min(elapsedMillis, leaseMillis) : elapsedMillis;
        // The lag of a backlog's first batch shrinks the budget, until the source is back at the present.
        boolean pays = source.awaited || !isSpent() || (hasPaused && !wasSpent);
        long ownMillis =
                pays && !wasExcused && isOwnDoing(elapsedMillis) ? Math.clamp(overdueMillis - grace, 0, mostMillis) : 0;
        if (lagMillis < worstLagMillis) spentSinceWorstMillis += ownMillis;
        long repaidMillis = Math.clamp(GAIN_FACTOR * (bestLagMillis - lagMillis), 0, spentSinceWorstMillis);
        spentSinceWorstMillis -= repaidMillis;
        bestLagMillis = Math.min(bestLagMillis, lagMillis);
        // After a cut, TCP sends each request again as long after it was made as the one before, which looks like a
        // slow clock.
        if (source.lease.mayHaveBeenKeptOut(from, nowMillis)) leaseMillis = source.lease.longMillis();
        // A backlog that holds no window must not cost its source the lease that it returns to.
        long farMillis = source.awaited ? Math.clamp(waitedMillis - leaseMillis, 0, ownMillis) : 0;
        spend(ownMillis - repaidMillis, farMillis - repaidMillis);
        if (behindMillis == 0) markLag();
    }

    /** Some member has just answered a request that it held for so long. That may pay for the next batch. */
    void excuse(long heldMillis, long nowMillis) {
        long now = availability.nowAt(), grace = source.stream.graceMillis();
        long creditMillis = Math.min(heldMillis, now - excusedUntilAt);
        excusedUntilAt = now;
        leastLagMillis = Math.min(leastLagMillis, nowMillis - heldMillis - source.newestUntil);
        // No receipt explains a lag that it has always had.
        if (leastLagMillis <= Windows.DEADLINE_MILLIS || lagMillis > leastLagMillis + grace / 2)
            creditMillis *= HELD_FACTOR;
        else if (!mayHaveBeenHeldUp) return;
        // Otherwise a window with many slow clocks would have to find all of them spent at one moment.
        if (isSpent() && now - spentAt > grace) return;
        behindMillis -= creditMillis;
        farBehindMillis -= creditMillis;
    }

    private boolean isOwnDoing(long elapsedMillis) {
        long grace = source.stream.graceMillis();
        boolean mayBeFailingOver = leastLagMillis <= Windows.DEADLINE_MILLIS
                && availability.nowAt() - availability.peerFailedAt < source.stream.failoverGraceMillis();
        return !mayBeFailingOver
                && !availability.wasTroubledWithin(elapsedMillis)
                && availability.queueMillis() <= grace / 2;
    }

    private void markLag() {
        worstLagMillis = bestLagMillis = lagMillis;
        spentSinceWorstMillis = 0;
    }

    private void spend(long millis, long farMillis) {
        behindMillis = Math.max(0, behindMillis + millis);
        farBehindMillis = Math.max(0, farBehindMillis + farMillis);
    }
}
