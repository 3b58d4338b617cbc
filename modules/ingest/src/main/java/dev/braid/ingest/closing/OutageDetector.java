package dev.braid.ingest.closing;

import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Notices when sources fall silent together. They don't die that way, so the fault is on their way to this member or to
 * the site, and the time doesn't count against any of them.
 */
public final class OutageDetector {
    /** The longest time between two surveys. */
    private static final long SURVEY_MILLIS = 100;

    private final Roster roster;
    private final Availability availability;
    private final BooleanSupplier indexIsFull;
    private long surveyedAt;
    private boolean halfMissing;
    private boolean halfOfRunningSilent;

    public OutageDetector(Roster roster, BooleanSupplier indexIsFull) {
        this.roster = roster;
        this.indexIsFull = indexIsFull;
        availability = roster.availability;
    }

    /** Whether half of the trio's sources had yet to reach the window, or were long silent, at the last survey. */
    boolean isHalfMissing() {
        return halfMissing;
    }

    /** Call just after a marker has passed, with the first window that is not judged. */
    void survey(long window, long endedAt) {
        long at = availability.readThrough.at();
        long quiet = at - availability.requestAt();
        long heardAt = ReadThrough.NEVER, reachedMillis = Long.MAX_VALUE, longestPeriodMillis = 0;
        long allSentAt = at;
        for (Source source : roster.awaited()) {
            heardAt = Math.max(heardAt, source.heardAt);
            longestPeriodMillis = Math.max(longestPeriodMillis, source.periodMillis);
            if (source.stopsUntil != Source.UNENDING) continue;
            reachedMillis = Math.min(reachedMillis, source.newestUntil);
            if (!source.isGone()) allSentAt = Math.min(allSentAt, source.sentAt);
        }
        // Sources that are far ahead may then be silent because the wait for this window keeps their batches out.
        long admittedUntil = indexIsFull.getAsBoolean() ? Windows.startMillis(window + Page.WINDOWS) : Long.MAX_VALUE;
        int all = 0, missing = 0, behind = 0, heldUp = 0, silent = 0, own = 0, ownHeldUp = 0, ownShutOut = 0;
        int unseen = 0, longSilent = 0, running = 0;
        long unseenSinceAt = at;
        for (Source source : roster.awaited()) {
            long grace = source.stream.graceMillis();
            boolean runs = source.stopsUntil == Source.UNENDING;
            // A source that left before all the others fell silent says nothing about why they did. One with a backlog
            // has been sending for longer than its batches show.
            boolean leftFirst = source.stopsUntil <= reachedMillis || (!runs && source.heardAt + grace < allSentAt);
            if (leftFirst && source.covers(window)) continue;
            // Nor does one that has died by itself, or deaths would add up to an outage during a long wait.
            if (!halfMissing && !halfOfRunningSilent) source.checkIfGone(at, longestPeriodMillis);
            if (source.isGone()) continue;
            all++;
            if (runs) running++;
            long overdue = source.newestUntil > admittedUntil
                    ? 0
                    : Math.min(source.overdueMillis(at), at - availability.refusedDueAt());
            long expectedAt = source.seenAt() + source.periodMillis;
            if (runs && at - expectedAt > source.stream.failoverGraceMillis() / 2) {
                unseen++;
                unseenSinceAt = Math.min(unseenSinceAt, expectedAt);
            }
            // Requests came for long after it had fallen silent, so it says nothing about a brief cut now.
            if (overdue - quiet > 2 * grace) longSilent++;
            else if (Math.min(overdue, quiet) > grace / 5) heldUp++;
            // While requests still come here, a peer's queue is the likelier cause of a brief silence. A cut that began
            // just after this source had sent has lasted a batch longer than the source is overdue.
            boolean cut = Math.min(overdue, quiet) > grace - grace / 5 || (overdue > 2 * grace / 5 && quiet > grace);
            if (overdue > 2 * grace || cut) silent++;
            if (at > endedAt && source.newestUntil < Windows.endMillis(window) && !source.covers(window)) {
                missing++;
                if (at > endedAt + source.periodMillis + grace) behind++;
            }
            if (!source.reliesOn(Roster.SELF)) continue;
            own++;
            // Those that stay silent for longer are the other members' to hear, or they have died.
            if (overdue > grace / 5 && overdue <= grace + grace / 5 && quiet > grace / 5) {
                ownHeldUp++;
                if (overdue > grace - grace / 5) ownShutOut++;
            }
        }
        if (ownHeldUp > 1 && isHalf(ownHeldUp, own)) availability.doubt(at - SURVEY_MILLIS, at);
        // A cut shows only when batches are overdue, but may have begun just after the last one came.
        if (isHalf(heldUp, all - longSilent)) availability.doubt(Math.min(heardAt, at - SURVEY_MILLIS), at);
        if (isHalf(missing, all)) availability.doubt(Math.max(endedAt, surveyedAt), at);
        if (isHalf(behind, all)) availability.skip(Math.max(endedAt, surveyedAt), at);
        if ((ownShutOut > 1 && isHalf(ownShutOut, own)) || isHalf(silent, all)) availability.shutOut(at);
        // Refusals hide an outage from the tests above.
        if (isHalf(unseen, all)) availability.wasBlind(unseenSinceAt, at);
        halfMissing = isHalf(missing, all) || isHalf(silent, all);
        // Sources that have finished may outnumber these now, and have lapsed when the windows reach the silence.
        halfOfRunningSilent = isHalf(silent, running);
        surveyedAt = at;
    }

    /** The sources that have just become overdue, if they are enough to pass for an outage soon. */
    List<Source> fallingSilent() {
        long at = availability.readThrough.at();
        var overdue = new ArrayList<Source>();
        int allOverdue = 0, own = 0, ownOverdue = 0;
        for (Source source : roster.awaited()) {
            if (source.reliesOn(Roster.SELF)) own++;
            if (source.overdueMillis(at) <= 0) continue;
            allOverdue++;
            if (source.reliesOn(Roster.SELF)) ownOverdue++;
            if (source.overdueMillis(at) <= 2 * source.stream.graceMillis()) overdue.add(source);
        }
        return isHalf(allOverdue, roster.awaitedCount()) || isHalf(ownOverdue, own) ? overdue : List.of();
    }

    private static boolean isHalf(int some, int all) {
        return some > 0 && 2 * some >= all;
    }
}
