package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of one run of fping. It may tell of one ping three times: in a line of its own, in an interval's report
 * and in the final summary. Only the first of these counts, and the final summary checks the count.
 */
final class FpingRun implements FpingReports.Listener {
    /** The pings of one target that have become rows, and that no final summary has accounted for yet. */
    private static final class Counted {
        int pings;
        int replies;
        boolean byIntervals;
        boolean hasTotal;
    }

    final FpingReports reports = new FpingReports(this);

    private final Format.Sink sink;
    private final Supplier<@Nullable Long> millis;
    private final FpingIntervals intervals;
    private final Map<Net, Counted> counted = new HashMap<>();
    private boolean byLines;
    private boolean ended;
    private long remarkedPings;

    FpingRun(Format.Sink sink, Supplier<@Nullable Long> millis, BooleanSupplier isCumulative) {
        intervals = new FpingIntervals(isCumulative);
        this.sink = sink;
        this.millis = millis;
    }

    /** Whether its final summary has begun. */
    boolean hasEnded() {
        return ended;
    }

    /** @param time null for a ping that was lost */
    void ping(Net target, @Nullable String time) throws IOException {
        row(target, time);
        byLines = true;
        countedOf(target).pings++;
    }

    @Override
    public void firstLine(FpingSummary line) throws IOException {
        if (!byLines) count(line);
    }

    @Override
    public void report(int secondOfDay, Map<FpingReports.Entry, FpingSummary> lines) throws IOException {
        if (byLines) return;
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

    /**
     * What the final summary has beyond what was counted is the last interval, which fping doesn't print, or the lost pings,
     * which have no lines of their own before version 5.
     */
    @Override
    public void finalLine(FpingSummary total) throws IOException {
        Counted before = countedOf(total.target());
        List<FpingSummary> held = unsettled();
        int heldPings = held.stream()
                .filter(line -> line.target().equals(total.target()))
                .mapToInt(FpingSummary::sent)
                .sum();
        // If they don't fit, they were running totals, and the final summary has their pings.
        if (before.pings + heldPings <= total.sent()) for (FpingSummary line : held) count(line);
        int fresh = total.sent() - accountFor(before, total.sent());
        int oldReplies = Math.min(before.replies, total.received());
        before.replies -= oldReplies;
        int freshReplies = byLines ? 0 : Math.min(total.received() - oldReplies, fresh);
        List<String> times =
                before.byIntervals ? Collections.nCopies(3, total.times().get(1)) : total.times();
        Measurements.fromSummary(millis.get(), total.target(), fresh, freshReplies, times, sink);
    }

    /** The final summary of {@code -C}, which also has the pings of any intervals that were held back. */
    void everyTime(Net target, String[] times) throws IOException {
        unsettled();
        for (int i = accountFor(countedOf(target), times.length); i < times.length; i++)
            row(target, byLines || times[i].equals("-") ? null : times[i]);
    }

    /** Nothing more can be read just now, so the rows that wait for more evidence may have to go without it. */
    void inputRunsDry() throws IOException {
        for (FpingSummary line : intervals.assume()) count(line);
    }

    void inputEnds() throws IOException {
        for (FpingSummary line : intervals.end()) count(line);
        inputRunsDry();
    }

    /** Complains unless the rows are known to be right. */
    void check() {
        long surplus = counted.values().stream()
                .filter(each -> each.byIntervals && each.hasTotal)
                .mapToLong(each -> each.pings)
                .sum();
        if (surplus > 0)
            sink.bad(new MalformedException("fping's total shows that " + surplus
                    + " rows have repeated earlier pings; give -Q only the seconds, and send fping no SIGQUIT"));
        if (ended) return;
        if (intervals.release().stream().anyMatch(line -> line.sent() > 0))
            sink.bad(new MalformedException("the input ends before it shows whether its intervals are cumulative"));
        if (intervals.doubtfulPings() > 0)
            sink.bad(new MalformedException(
                    "up to " + intervals.doubtfulPings() + " pings around fping's extra reports are missing"));
    }

    private void count(FpingSummary line) throws IOException {
        Counted before = countedOf(line.target());
        before.byIntervals = true;
        before.pings += line.sent();
        before.replies += line.received();
        Measurements.fromSummary(millis.get(), line.target(), line.sent(), line.received(), line.times(), sink);
    }

    /** Takes a final summary of so many pings, and returns how many of them are rows already. */
    private int accountFor(Counted before, int sent) {
        ended = true;
        before.hasTotal = true;
        int old = Math.min(before.pings, sent);
        before.pings -= old;
        return old;
    }

    private void row(Net target, @Nullable String time) throws IOException {
        sink.row(Measurements.row(millis.get(), target, time == null ? null : TextValues.plainNumber(time)));
    }

    private Counted countedOf(Net target) {
        return counted.computeIfAbsent(target, _ -> new Counted());
    }
}
