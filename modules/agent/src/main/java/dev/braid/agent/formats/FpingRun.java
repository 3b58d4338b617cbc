package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of the pings that {@link FpingLines} hasn't had. fping may tell of one twice: in an interval's report and in
 * the final summary. Only the first counts, and the final summary checks the count.
 */
final class FpingRun implements FpingReports.Listener {
    final FpingReports reports = new FpingReports(this);

    private final Format.Sink sink;
    private final Supplier<@Nullable Long> millis;
    private final FpingLines ownLines;
    private final BooleanSupplier isCumulative;

    /** It outlasts the run for a target with no final summary, which another fping may yet print. */
    private final Map<Net, FpingTally> counted = new HashMap<>();

    private final Set<Net> totalled = new HashSet<>();
    private FpingIntervals intervals;
    private long remarkedPings;

    FpingRun(Format.Sink sink, Supplier<@Nullable Long> millis, FpingLines ownLines, BooleanSupplier isCumulative) {
        intervals = new FpingIntervals(isCumulative);
        this.sink = sink;
        this.millis = millis;
        this.ownLines = ownLines;
        this.isCumulative = isCumulative;
    }

    /** After a final summary, it begins the next run. */
    void header(int secondOfDay) throws IOException {
        reports.close();
        if (!totalled.isEmpty()) {
            check();
            counted.keySet().removeAll(totalled);
            reports.runEnds(totalled);
            totalled.clear();
            intervals = new FpingIntervals(isCumulative);
            remarkedPings = 0;
        }
        ownLines.header();
        reports.header(secondOfDay);
    }

    @Override
    public void firstLine(FpingSummary line) throws IOException {
        if (!ownLines.takesReport(line)) count(line);
    }

    @Override
    public boolean couldBeTotal(FpingSummary line) {
        return counted.get(line.target()) instanceof FpingTally tally && tally.couldBePartOf(line);
    }

    @Override
    public void settled(FpingSummary line) {
        if (counted.get(line.target()) instanceof FpingTally tally) tally.remove(line);
    }

    @Override
    public void report(int secondOfDay, Map<FpingReports.Entry, FpingSummary> lines) throws IOException {
        if (lines.values().stream().anyMatch(ownLines::takesReport)) return;
        for (FpingSummary line : intervals.next(secondOfDay, lines)) count(line);
        remarkOnDoubts();
    }

    /** The lines that still wait, for a final summary to settle. */
    private List<FpingSummary> unsettled() throws IOException {
        var lines = new ArrayList<>(intervals.end());
        lines.addAll(intervals.release());
        remarkOnDoubts();
        return lines;
    }

    private void remarkOnDoubts() {
        long doubtful = intervals.doubtfulPings() - remarkedPings;
        remarkedPings += doubtful;
        if (doubtful > 0)
            sink.remark("fping reported between two intervals, as on SIGQUIT, so " + doubtful
                    + " pings that it may have repeated are left out");
    }

    /** What the final summary has beyond what was counted is the last interval, which fping doesn't print. */
    @Override
    public void finalLine(FpingSummary total) throws IOException {
        if (ownLines.takesTotal(total)) return;
        if (!(counted.get(total.target()) instanceof FpingTally before)) {
            rows(total);
            return;
        }
        List<FpingSummary> held = unsettled();
        int heldPings = held.stream()
                .filter(line -> line.target().equals(total.target()))
                .mapToInt(FpingSummary::sent)
                .sum();
        // If they don't fit, they were running totals, and the final summary has their pings.
        if (before.pings() + heldPings <= total.sent()) for (FpingSummary line : held) count(line);
        int fresh = Math.max(0, total.sent() - before.pings());
        int freshReplies = Math.clamp((long) total.received() - before.replies, 0, fresh);
        List<String> times =
                before.replies > 0 ? Collections.nCopies(3, total.times().get(1)) : total.times();
        accountFor(total, before);
        rows(new FpingSummary(total.target(), fresh, freshReplies, times));
    }

    /** The final summary of {@code -C}, which also has the pings of any intervals that were held back. */
    void everyTime(Net target, List<String> times) throws IOException {
        FpingSummary total = FpingSummary.ofEach(target, times);
        if (ownLines.takesTotal(total)) return;
        int old = 0;
        if (counted.get(target) instanceof FpingTally before) {
            unsettled();
            old = Math.min(before.pings(), total.sent());
            accountFor(total, before);
        }
        for (String time : times.subList(old, times.size())) rows(FpingSummary.ofEach(target, List.of(time)));
    }

    /** Nothing more can be read just now, so the rows that wait for more evidence may have to go without it. */
    void inputRunsDry() throws IOException {
        for (FpingSummary line : intervals.assume()) count(line);
    }

    void inputEnds() throws IOException {
        reports.close();
        for (FpingSummary line : intervals.end()) count(line);
        inputRunsDry();
        check();
        if (reports.isInDoubt())
            sink.bad(new MalformedException("lines that repeat a report were taken for fping's totals;"
                    + " if its targets are listed twice, their pings are missing"));
    }

    /** Complains unless the rows are known to be right. */
    private void check() {
        long surplus = counted.entrySet().stream()
                .filter(each -> totalled.contains(each.getKey()))
                .mapToLong(each -> each.getValue().pings())
                .sum();
        if (surplus > 0)
            sink.bad(
                    new MalformedException(
                            "fping's total shows that " + surplus
                                    + " rows have repeated earlier pings; give -Q only the seconds, and send fping no signal but SIGINT"));
        if (!totalled.isEmpty()) return;
        if (intervals.release().stream().anyMatch(line -> line.sent() > 0))
            sink.bad(new MalformedException("the input ends before it shows whether its intervals are cumulative"));
        if (intervals.doubtfulPings() > 0)
            sink.bad(new MalformedException(
                    "up to " + intervals.doubtfulPings() + " pings around fping's extra reports are missing"));
    }

    private void count(FpingSummary line) throws IOException {
        counted.computeIfAbsent(line.target(), _ -> new FpingTally()).add(line);
        rows(line);
    }

    private void accountFor(FpingSummary total, FpingTally before) {
        totalled.add(total.target());
        before.remove(total);
    }

    private void rows(FpingSummary pings) throws IOException {
        Measurements.fromSummary(millis.get(), pings.target(), pings.sent(), pings.received(), pings.times(), sink);
    }
}
