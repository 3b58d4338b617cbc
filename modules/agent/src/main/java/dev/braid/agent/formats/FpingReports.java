package dev.braid.agent.formats;

import dev.braid.frame.Net;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Sorts one run's summary lines into reports and the final summary. A report follows a header, and has a line for each
 * entry of fping's list, in which a target may be twice. The final summary has the same lines, and no header.
 */
final class FpingReports {
    /** A target, and which of its mentions in fping's list. */
    record Entry(Net target, int mention) {}

    interface Listener {
        /** The entry's first line, whose pings are all new. */
        void firstLine(FpingSummary line) throws IOException;

        /** A whole report. Its entries that the last one lacked have been given to {@link #firstLine}. */
        void report(int secondOfDay, Map<Entry, FpingSummary> lines) throws IOException;

        void finalLine(FpingSummary line) throws IOException;

        /** Whether it could include all that its target has had in reports. */
        boolean couldBeTotal(FpingSummary line);

        /** A first line's run has turned out to be over, so no later summary has its pings. */
        void settled(FpingSummary line);
    }

    private enum State {
        /** No header is open, so a line is the final summary's. */
        OUTSIDE,
        /** The list isn't known yet. */
        IN_FIRST_REPORT,
        IN_LATER_REPORT
    }

    private final Listener listener;
    private final FpingRepeats repeats;

    /** The list of each target's last report, which tells one fping's lines from another's. */
    private final Map<Net, Set<Entry>> lists = new HashMap<>();

    private final Map<Net, Integer> mentions = new HashMap<>();
    private final List<FpingSummary> sinceHeader = new ArrayList<>();

    /** Where the first of those lines' target comes again, so that the totals could begin there. */
    private final List<Integer> restarts = new ArrayList<>();

    private Map<Entry, FpingSummary> open = new LinkedHashMap<>();
    private Set<Entry> listed = Set.of();
    private State state = State.OUTSIDE;
    private int secondOfDay;
    private int awaited;

    FpingReports(Listener listener) {
        this.listener = listener;
        repeats = new FpingRepeats(listener);
    }

    void runEnds(Set<Net> targets) {
        listed = Set.of();
        lists.keySet().removeAll(targets);
    }

    /** A line of another kind has come. */
    void interrupt() throws IOException {
        close();
        if (!repeats.isAmbiguous()) repeats.wereTotals();
    }

    boolean isInDoubt() {
        return repeats.isInDoubt();
    }

    /** Comes after {@link #close}. */
    void header(int secondOfDay) {
        this.secondOfDay = secondOfDay;
        state = listed.isEmpty() ? State.IN_FIRST_REPORT : State.IN_LATER_REPORT;
        awaited = listed.size();
    }

    void line(FpingSummary line) throws IOException {
        if (isAnotherRunsTotal(line)) close();
        boolean again = mentions.containsKey(line.target());
        switch (state) {
            case OUTSIDE -> listener.finalLine(line);
            case IN_FIRST_REPORT -> {
                // From the first target that comes again, only what follows can tell whose the lines are.
                if (!again && sinceHeader.size() == open.size()) add(line);
                if (again && line.target().equals(sinceHeader.getFirst().target())) restarts.add(sinceHeader.size());
                sinceHeader.add(line);
                if (startOfTotals() < sinceHeader.size()) close();
            }
            case IN_LATER_REPORT -> {
                if (!again || listed.contains(entryFor(line))) add(line);
                else {
                    close();
                    listener.finalLine(line);
                }
            }
        }
    }

    /** As from an fping beside the one that is reporting, with which it has no target in common. */
    private boolean isAnotherRunsTotal(FpingSummary line) {
        return !open.isEmpty()
                && lists.get(line.target()) instanceof Set<Entry> own
                && Collections.disjoint(own, open.keySet())
                && listener.couldBeTotal(line);
    }

    /** No more lines belong to the last header. */
    void close() throws IOException {
        if (state == State.OUTSIDE) return;
        int reportLines = startOfTotals();
        List<FpingSummary> finalLines = List.copyOf(sinceHeader.subList(reportLines, sinceHeader.size()));
        List<FpingSummary> sure = state == State.IN_FIRST_REPORT
                ? repeats.sift(sinceHeader.subList(0, reportLines), finalLines.isEmpty() ? restarts : List.of())
                : List.of();
        for (int i = open.size(); i < sure.size(); i++) add(sure.get(i));
        if (sure.size() == reportLines) {
            if (state == State.IN_FIRST_REPORT || awaited > 0) listener.report(secondOfDay, open);
            listed = Set.copyOf(open.keySet());
            for (Entry entry : listed) lists.put(entry.target(), listed);
        }
        open = new LinkedHashMap<>();
        mentions.clear();
        sinceHeader.clear();
        restarts.clear();
        state = State.OUTSIDE;
        for (FpingSummary line : finalLines) listener.finalLine(line);
    }

    private void add(FpingSummary line) throws IOException {
        Entry entry = entryFor(line);
        mentions.put(entry.target(), entry.mention());
        open.put(entry, line);
        if (!listed.contains(entry)) listener.firstLine(line);
        else if (--awaited == 0) listener.report(secondOfDay, open);
    }

    private Entry entryFor(FpingSummary line) {
        return new Entry(line.target(), mentions.getOrDefault(line.target(), 0) + 1);
    }

    /**
     * Where the first report's lines begin to come again as totals, or else their end. A second mention is pinged later than the first,
     * and so never has more pings. Totals that have none more are left to {@link FpingRepeats}.
     */
    private int startOfTotals() {
        int end = sinceHeader.size();
        for (int start : restarts)
            if (end <= 2 * start
                    && sinceHeader.getLast().sent()
                            > sinceHeader.get(end - 1 - start).sent()
                    && IntStream.range(start, end)
                            .allMatch(i -> sinceHeader.get(i).couldInclude(sinceHeader.get(i - start)))) return start;
        return end;
    }
}
