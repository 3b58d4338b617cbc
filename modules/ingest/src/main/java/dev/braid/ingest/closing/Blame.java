package dev.braid.ingest.closing;

import dev.braid.wire.Windows;
import java.util.List;

/**
 * Which members have lately failed their sources, and which sources that excuses. A set of members has one bit for each, as
 * the {@link Roster} numbers them.
 */
public final class Blame {
    static final int NOBODY = 0, THIS_MEMBER = 1 << Roster.SELF, EVERYBODY = 7;

    private final HealthClock health;
    private final List<Source> awaited;
    private final long[] backAt = new long[2];
    private final long[] startedAt = {Excuse.NONE, Excuse.NONE};
    private long lastTroubleAt;
    private int outOfTouch = EVERYBODY & ~THIS_MEMBER;

    Blame(HealthClock health, List<Source> awaited) {
        this.health = health;
        this.awaited = awaited;
    }

    /** A peer has reported that it failed the sources that relied on it. */
    public void stumbled(int slot) {
        excuse(1 << slot);
    }

    /** A peer has started, and so will accept connections before it can answer them. */
    void started(int slot) {
        startedAt[slot] = health.nowMillis();
    }

    /** Some members have failed the sources that relied on them, and any that were looking for another. */
    void excuse(int members) {
        noteTrouble();
        for (Source source : awaited) {
            if (source.hasUsed(members)) source.excuse.grant(members, lastTroubleAt);
            source.excuse.extend(members, source.stream, lastTroubleAt);
        }
    }

    /** For all that this member knows, the whole site has been unable to save. */
    void shutOutAll() {
        noteTrouble();
        for (Source source : awaited) source.excuse.renew(NOBODY, lastTroubleAt);
    }

    /** Batches still come, through the third member, from a peer whose next failure would go unseen here. */
    void excuseIfOutOfTouch(Source source) {
        if (source.reliesOn(outOfTouch)) source.excuse.grant(outOfTouch, health.nowMillis());
    }

    /** Trouble here may have held up a source's first batch, and then it has a backlog too. */
    void excuseIfTroubled(Source source) {
        if (outOfTouch != NOBODY || wasTroubledLately(source)) source.excuse.renew(NOBODY, health.nowMillis());
    }

    void inTouch(int slot, boolean now) {
        outOfTouch = now ? outOfTouch & ~(1 << slot) : outOfTouch | 1 << slot;
        if (now) backAt[slot] = health.nowMillis();
        else excuse(1 << slot);
    }

    void noteTrouble() {
        lastTroubleAt = health.nowMillis();
    }

    boolean wasTroubledLately(Source source) {
        return health.healthyMillisSince(lastTroubleAt) < source.stream.failoverGraceMillis();
    }

    /** Whether a member is a peer that is out of touch, or has only just come back. */
    boolean isOut(int member, Source source) {
        return wasOutAfter(member, health.nowMillis() - source.stream.failoverGraceMillis());
    }

    /** Whether a member is a peer that was starting in a window, or in the one before: its first requests are slow. */
    boolean wasStarting(int member, Source source, long endedAt) {
        return wasOutAfter(member, endedAt - 2 * Windows.LENGTH_MILLIS)
                && endedAt - startedAt[member] < source.stream.failoverGraceMillis();
    }

    private boolean wasOutAfter(int member, long at) {
        return member < Roster.SELF && ((outOfTouch & 1 << member) != 0 || backAt[member] > at);
    }
}
