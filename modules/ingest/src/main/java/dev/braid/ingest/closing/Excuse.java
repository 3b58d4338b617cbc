package dev.braid.ingest.closing;

import dev.braid.frame.StreamDefinition;

/**
 * Whether the site may be to blame for one source's being behind. If so the source has the failover grace, which begins
 * again whenever it gains on its backlog or another member fails it. Times are on the {@link HealthClock}.
 */
final class Excuse {
    static final long NONE = Long.MIN_VALUE / 2;

    private long troubleAt = NONE;
    private long graceFromAt = NONE;
    private int blamedMembers;
    private boolean heardSince = true;
    private long leastLagMillis;

    private boolean wasEverCurrent;
    private long paceLagMillis;
    private long paceAt;
    private boolean keepsPace;

    boolean isGranted() {
        return troubleAt != NONE;
    }

    /** What is left of the failover grace at some moment. Not positive if there is no excuse. */
    long remainingMillis(StreamDefinition stream, long at) {
        return graceFromAt + stream.failoverGraceMillis() - at;
    }

    /** Whether it stays behind by the same amount: a slow clock, which waiting doesn't mend. */
    boolean keepsPace() {
        return keepsPace;
    }

    /** Does nothing to a source that has been silent since it was last excused. */
    void grant(int members, long at) {
        if (heardSince) renew(members, at);
    }

    /** The source has left the members that failed it, and may have turned to these. */
    void extend(int failedMembers, StreamDefinition stream, long at) {
        if ((failedMembers & blamedMembers) == 0 && remainingMillis(stream, at) > 0) renew(failedMembers, at);
    }

    void renew(int members, long at) {
        troubleAt = graceFromAt = at;
        blamedMembers = members;
        heardSince = false;
        leastLagMillis = Long.MAX_VALUE;
    }

    /** It was awaited before this member started, so its clock was right then. */
    void vouchForClock() {
        wasEverCurrent = true;
    }

    /**
     * Notes a batch. The excuse ends once the source has caught up past the trouble.
     *
     * @param lagMillis how far it is behind, up to its first gap
     * @param ageMillis the age of its newest batch, which alone tells of its clock: lost requests come back at a steady
     *     pace too, as their timeouts run out
     */
    void hear(long lagMillis, long ageMillis, StreamDefinition stream, HealthClock health) {
        heardSince = true;
        long grace = stream.graceMillis();
        wasEverCurrent |= ageMillis <= grace;
        keepsPace = isSteady(ageMillis, stream, health);
        if (!isGranted()) return;
        long now = health.nowMillis();
        if (now - lagMillis > troubleAt && lagMillis <= grace / 2) troubleAt = graceFromAt = NONE;
        else if (lagMillis < leastLagMillis - grace && remainingMillis(stream, now) > 0) {
            leastLagMillis = lagMillis;
            graceFromAt = now;
        }
    }

    /**
     * A source whose clock was once right gets more benefit of the doubt. Slow receipts can hold a source with a backlog to
     * a steady pace too, so most of the time must have been healthy.
     */
    private boolean isSteady(long lagMillis, StreamDefinition stream, HealthClock health) {
        long graceMillis = stream.graceMillis();
        long now = health.nowMillis();
        if (lagMillis <= graceMillis || Math.abs(lagMillis - paceLagMillis) > graceMillis / 4) {
            paceLagMillis = lagMillis;
            paceAt = now;
        }
        long needed = Math.max(2 * graceMillis, wasEverCurrent ? stream.failoverGraceMillis() : 0);
        return now - paceAt > needed && 2 * health.healthyMillisSince(paceAt) > now - paceAt;
    }
}
