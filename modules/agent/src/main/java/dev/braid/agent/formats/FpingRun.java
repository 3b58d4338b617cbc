package dev.braid.agent.formats;

import dev.braid.frame.Net;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What its reports have told of one fping. It is known by its first target, since only the line after a header is surely its own. */
final class FpingRun {
    /** A ping at an interval's edge may count on either side of it. */
    static final int MOST_WOBBLE = 2;

    /** A target, and which of its mentions in fping's list. */
    record Entry(Net target, int mention) {}

    record Line(Entry entry, FpingSummary pings) {}

    /**
     * The first line of its totals.
     *
     * @param fresh the pings since the last report
     * @param isSure whether it was just what that line would be
     * @param mayHaveLagged whether it may have waited out timeouts while the other targets were answered
     */
    record End(int sent, int fresh, boolean isSure, boolean mayHaveLagged) {}

    final Net first;
    final FpingIntervals intervals;
    final FpingRepeats repeats = new FpingRepeats();
    final Set<Net> targets = new HashSet<>();

    /** How often each target was in the last report. It is empty until the first is known to be complete. */
    Map<Net, Integer> mentions = Map.of();

    /** Those of every report. Any others are of quiet runs that wrote between two reports. */
    Set<Entry> entries = Set.of();

    /** Two headers came together before either list was known, so this one may be of both. */
    boolean mayBeSeveral;

    /** Then one of its targets may be missing from a report. */
    boolean hasLostLines;

    /** The first target's, in all reports and in the last. */
    long pings;

    int lastPings;
    private int mostPings;

    long remarkedPings;

    @Nullable
    End end;

    FpingRun(Net first, FpingIntervals intervals) {
        this.first = first;
        this.intervals = intervals;
    }

    boolean mayList(Net target) {
        return entries.isEmpty() || entries.contains(new Entry(target, 1));
    }

    void reports(int sent) {
        pings += sent;
        lastPings = sent;
        mostPings = Math.max(mostPings, sent);
    }

    /** The totals come within an interval of the last report. */
    long mostUnreportedPings(int mostOfTarget) {
        int most = Math.max(mostPings, mostOfTarget);
        return most + most / 10 + MOST_WOBBLE + intervals.doubtfulPings();
    }
}
