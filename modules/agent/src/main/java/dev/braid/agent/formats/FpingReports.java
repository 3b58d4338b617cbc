package dev.braid.agent.formats;

import dev.braid.frame.Net;
import java.io.IOException;
import java.util.ArrayList;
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
    }

    private enum State {
        /** No header is open, so a line is the final summary's. */
        OUTSIDE,
        /** The list isn't known yet. */
        IN_FIRST_REPORT,
        IN_LATER_REPORT
    }

    private final Listener listener;
    private final Map<Net, Integer> mentions = new HashMap<>();
    private final List<FpingSummary> sinceHeader = new ArrayList<>();
    private Map<Entry, FpingSummary> open = new LinkedHashMap<>();
    private Set<Entry> listed = Set.of();
    private State state = State.OUTSIDE;
    private int secondOfDay;
    private int awaited;

    FpingReports(Listener listener) {
        this.listener = listener;
    }

    /** Comes after {@link #close}. */
    void header(int secondOfDay) {
        this.secondOfDay = secondOfDay;
        state = listed.isEmpty() ? State.IN_FIRST_REPORT : State.IN_LATER_REPORT;
        awaited = listed.size();
    }

    void line(FpingSummary line) throws IOException {
        boolean again = mentions.containsKey(line.target());
        switch (state) {
            case OUTSIDE -> listener.finalLine(line);
            case IN_FIRST_REPORT -> {
                // From the first target that comes again, only what follows can tell whose the lines are.
                if (!again && sinceHeader.size() == open.size()) add(line);
                sinceHeader.add(line);
                if (endsInFinalSummary(false)) close(false);
            }
            case IN_LATER_REPORT -> {
                if (!again || listed.contains(entryFor(line))) add(line);
                else {
                    close(false);
                    listener.finalLine(line);
                }
            }
        }
    }

    /** No more lines belong to the last header. */
    void close(boolean inputEnded) throws IOException {
        if (state == State.OUTSIDE) return;
        int reportLines = endsInFinalSummary(inputEnded) ? sinceHeader.size() / 2 : sinceHeader.size();
        for (int i = open.size(); i < reportLines; i++) add(sinceHeader.get(i));
        if (state == State.IN_FIRST_REPORT || awaited > 0) listener.report(secondOfDay, open);
        List<FpingSummary> finalLines = List.copyOf(sinceHeader.subList(reportLines, sinceHeader.size()));
        listed = open.keySet();
        open = new LinkedHashMap<>();
        mentions.clear();
        sinceHeader.clear();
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
     * Whether the first report's lines have come a second time, as totals. A second mention is pinged later than the first,
     * and so never has more pings. Totals have none more only if fping was stopped, and then the input ends.
     */
    private boolean endsInFinalSummary(boolean inputEnded) {
        int half = sinceHeader.size() / 2;
        if (half == 0 || sinceHeader.size() % 2 == 1) return false;
        if (!IntStream.range(0, half).allMatch(i -> sinceHeader.get(half + i).couldInclude(sinceHeader.get(i))))
            return false;
        return inputEnded
                || IntStream.range(0, half)
                        .anyMatch(i -> sinceHeader.get(half + i).sent()
                                > sinceHeader.get(i).sent());
    }
}
