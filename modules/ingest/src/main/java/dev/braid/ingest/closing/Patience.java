package dev.braid.ingest.closing;

import dev.braid.frame.StreamDefinition;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;

/** The three graces: how much longer a window waits for the sources that haven't covered it. */
final class Patience {
    /** This many sources of one member falling silent together point to the member, even if its peers still hear it. */
    private static final int FEWEST_TO_BLAME_A_MEMBER = 3;

    private static final long NO_OUTAGE = Long.MAX_VALUE;

    private final Roster roster;
    private final HealthClock health;
    private long outageSinceAt = NO_OUTAGE;

    Patience(Roster roster, HealthClock health) {
        this.roster = roster;
        this.health = health;
    }

    /**
     * The least time that must still pass before all of them may be given up on.
     *
     * @param dueAt when the grace began, for a window that ended at {@code endedAt}
     */
    long remainingMillis(List<Source> uncovered, long endedAt, long dueAt) {
        long remaining = 0;
        for (Source source : uncovered)
            remaining = Math.max(remaining, Math.max(graceLeft(source, dueAt), excuseLeft(source, endedAt)));
        return remaining;
    }

    /**
     * Notes an outage as it happens: by the end of the grace most sources may be back, while others still wait for a
     * request that was lost in it. It lasts until most have caught up, since until then the delay may be in this site's
     * own queues.
     */
    void survey(long nowMillis) {
        int overdue = 0;
        int behind = 0;
        for (Source source : roster.awaited()) {
            long overdueMillis = source.overdueMillis(nowMillis);
            long slack = source.stream.graceMillis() / 2;
            if (overdueMillis > slack && health.healthyMillisSince(health.nowMillis() - overdueMillis) > slack)
                overdue++;
            if (isBehindWithExcuse(source, nowMillis)) behind++;
        }
        boolean outage = isHalf(behind);
        outageSinceAt = outage ? Math.min(outageSinceAt, health.nowMillis()) : NO_OUTAGE;
        if (!outage && !isHalf(overdue)) return;
        roster.blame().noteTrouble();
        for (Source source : roster.awaited()) {
            if (source.overdueMillis(nowMillis) > 0) source.excuse.grant(Blame.NOBODY, health.nowMillis());
            if (outage && isBehindWithExcuse(source, nowMillis)) source.excuse.renew(Blame.NOBODY, health.nowMillis());
        }
    }

    /**
     * Looks for a cause of the silence other than the sources themselves, once their grace is over. Sources that covered
     * the window just before an outage began count too.
     *
     * @return whether to go on waiting
     */
    boolean suspectsOutage(long window, long endedAt, long nowMillis) {
        var silent = new ArrayList<Source>();
        int overdue = 0;
        int[] sources = new int[Roster.UNKNOWN + 1];
        int[] silentSources = new int[sources.length];
        int[] leavers = new int[sources.length];
        int[] silentLeavers = new int[sources.length];
        for (Source source : roster.awaited()) {
            long grace = source.stream.graceMillis();
            boolean isSilent = !source.covers(window) || source.overdueMillis(nowMillis) > grace;
            sources[source.taker]++;
            leavers[source.formerTaker]++;
            if (isSilent) {
                silent.add(source);
                silentSources[source.taker]++;
                silentLeavers[source.formerTaker]++;
            }
            // A brief loss that most sources have got over may still keep a request waiting for TCP's next try.
            boolean wasHeldUp = source.heldUpUntilAt > endedAt && health.healthyMillisSince(endedAt) < 2 * grace;
            if (isSilent || wasHeldUp || source.overdueMillis(nowMillis) > grace / 4) overdue++;
        }
        boolean wait = isHalf(overdue) && !isHalf(silent.size());
        for (Source source : silent) {
            int taker = source.taker;
            boolean withItsMember = taker != Roster.UNKNOWN
                    && sources[taker] >= FEWEST_TO_BLAME_A_MEMBER
                    && silentSources[taker] == sources[taker];
            // Sources that prefer one node try it again and again, and hang there once it accepts but can't answer.
            int former = source.formerTaker;
            boolean wentBack = roster.blame().isOut(former, source)
                    && silentLeavers[former] >= FEWEST_TO_BLAME_A_MEMBER
                    && 2 * silentLeavers[former] >= leavers[former];
            boolean suspect = isHalf(silent.size())
                    || withItsMember
                    || wentBack
                    || roster.blame().wasStarting(former, source, endedAt);
            if (!suspect || source.excuse.remainingMillis(source.stream, endedAt) > 0) continue;
            source.excuse.renew(Blame.NOBODY, health.nowMillis());
            wait = true;
        }
        return wait;
    }

    boolean isHalf(int sources) {
        return sources > 0 && 2 * sources >= roster.awaitedCount();
    }

    /** A source that has sent all up to its last batch is never current again, and yet owes nothing. */
    private boolean isBehindWithExcuse(Source source, long nowMillis) {
        return source.excuse.isGranted() && !source.isCurrent(nowMillis) && !roster.hasFinished(source);
    }

    /** A member that is never healthy has excused its sources, so its clock need not run. */
    private long graceLeft(Source source, long dueAt) {
        long from = Math.max(dueAt, source.awaitedAt);
        long longest = Math.max(source.stream.graceMillis(), source.stream.failoverGraceMillis());
        return Math.min(
                source.stream.graceMillis() - health.healthyMillisSince(from), from + longest - health.nowMillis());
    }

    private long excuseLeft(Source source, long endedAt) {
        if (source.excuse.keepsPace() && outageSinceAt == NO_OUTAGE) return 0;
        StreamDefinition stream = source.stream;
        long longest = Math.max(stream.failoverGraceMillis(), stream.outageGraceMillis()) + Windows.LENGTH_MILLIS;
        return Math.min(
                source.excuse.remainingMillis(stream, health.nowMillis()),
                longest - health.healthyMillisSince(Math.min(endedAt, outageSinceAt)));
    }
}
