package dev.braid.ingest.closing;

import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;

/**
 * Notices when sources fall silent together. They don't die that way, so the fault is on their way to this member or to
 * the site, and the time doesn't count against any of them.
 */
final class OutageDetector {
    /** The longest time between two surveys. */
    private static final long SURVEY_MILLIS = 100;

    private final Roster roster;
    private final Availability availability;
    private long surveyedAt;
    private boolean halfMissing;

    OutageDetector(Roster roster, Availability availability) {
        this.roster = roster;
        this.availability = availability;
    }

    /** Whether half of the trio's sources had yet to reach the window, or were long silent, at the last survey. */
    boolean isHalfMissing() {
        return halfMissing;
    }

    /** Call just after a marker has passed, with the first window that is not judged. */
    void survey(long window, long endedAt) {
        long at = availability.readThrough.at();
        long quiet = at - availability.requestAt();
        int missing = 0, heldUp = 0, silent = 0, own = 0, ownHeldUp = 0, ownShutOut = 0;
        for (Source source : roster.awaited()) {
            long grace = source.stream.graceMillis();
            // A source that is far ahead may be silent because the wait for this window has filled the index.
            boolean isFarAhead = source.newestUntil > Windows.startMillis(window + Page.WINDOWS);
            long overdue = isFarAhead ? 0 : Math.min(source.overdueMillis(at), at - availability.refusedDueAt());
            if (Math.min(overdue, quiet) > grace / 5) heldUp++;
            // While requests still come here, a peer's queue is the likelier cause of a brief silence. A cut that began
            // just
            // after this source had sent has lasted a batch longer than the source is overdue.
            boolean cut = Math.min(overdue, quiet) > grace - grace / 5 || (overdue > 2 * grace / 5 && quiet > grace);
            if (overdue > 2 * grace || cut) silent++;
            if (at > endedAt && source.newestUntil < Windows.endMillis(window) && !source.covers(window)) missing++;
            if (!source.reliesOn(Roster.SELF)) continue;
            own++;
            // Those that stay silent for longer are the other members' to hear, or they have died.
            if (overdue > grace / 5 && overdue <= grace + grace / 5 && quiet > grace / 5) {
                ownHeldUp++;
                if (overdue > grace - grace / 5) ownShutOut++;
            }
        }
        int all = roster.awaitedCount();
        if ((ownHeldUp > 1 && isHalf(ownHeldUp, own)) || isHalf(heldUp, all)) availability.skip(at - SURVEY_MILLIS, at);
        if (isHalf(missing, all)) availability.skip(Math.max(endedAt, surveyedAt), at);
        if ((ownShutOut > 1 && isHalf(ownShutOut, own)) || isHalf(silent, all)) availability.shutOut(at);
        halfMissing = isHalf(missing, all) || isHalf(silent, all);
        surveyedAt = at;
    }

    private static boolean isHalf(int some, int all) {
        return some > 0 && 2 * some >= all;
    }
}
