package dev.braid.ingest.link;

import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * Bounds a peer's wall clock. A message can only be late, so the peer's stamps give a lower bound on how far its
 * monotonic clock is ahead of ours, and our stamps, which it reports back, an upper one. Queueing can leave the bounds
 * apart, but can't make them wrong. Each stamp also has the wall clock, so a step in that shows at once.
 */
final class PeerClock {
    private static final long NONE = Long.MIN_VALUE;

    /** Two oscillators drift apart by less than a millisecond in this time, so an old bound loosens at that rate. */
    private static final long DRIFT_PERIOD_MILLIS = 1000;

    /** Both ends round their stamps to milliseconds. */
    private static final long ROUNDING_MILLIS = 2;

    private final Loop loop;
    private long leastLeadMillis = NONE;
    private long leastLeadAt;

    // The peer's wall clock minus our monotonic one lies between these.
    private long lowMillis = NONE;
    private long highMillis;

    PeerClock(Loop loop) {
        this.loop = loop;
    }

    /** A session has ended, and the next may be with a process whose monotonic clock has another origin. */
    void forgetOrigin() {
        leastLeadMillis = NONE;
    }

    void writeStamp(WireWriter out) {
        long now = monotonicMillis();
        out.signedVarint(now).varint(loop.wallMillis()).bool(leastLeadMillis != NONE);
        if (leastLeadMillis != NONE) out.signedVarint(leastLead(now));
    }

    /** Returns whether it is the session's first stamp, which the peer needs an answer to. */
    boolean readStamp(WireReader in) {
        long now = monotonicMillis();
        long theirs = in.signedVarint();
        long wallOriginMillis = in.varint() - theirs;
        long mostLeadMillis = in.bool() ? -in.signedVarint() : Long.MAX_VALUE;
        boolean first = leastLeadMillis == NONE;
        // Bounds cross only if a monotonic clock has stood still, as in a suspended machine.
        if (first || theirs - now >= leastLead(now) || leastLead(now) - ROUNDING_MILLIS > mostLeadMillis) {
            leastLeadMillis = theirs - now;
            leastLeadAt = now;
        }
        if (mostLeadMillis != Long.MAX_VALUE && leastLead(now) - ROUNDING_MILLIS <= mostLeadMillis) {
            lowMillis = wallOriginMillis + Math.min(leastLead(now), mostLeadMillis);
            highMillis = wallOriginMillis + Math.max(leastLead(now), mostLeadMillis);
        }
        return first;
    }

    boolean isKnown() {
        return lowMillis != NONE;
    }

    /** The time closest to this one that the peer's clock may show. */
    long nearestTo(long wallMillis, long monotonicMillis) {
        return isKnown()
                ? Math.clamp(wallMillis, monotonicMillis + lowMillis, monotonicMillis + highMillis)
                : wallMillis;
    }

    private long leastLead(long now) {
        return leastLeadMillis - (now - leastLeadAt) / DRIFT_PERIOD_MILLIS;
    }

    private long monotonicMillis() {
        return Math.floorDiv(loop.nanos(), 1_000_000);
    }
}
