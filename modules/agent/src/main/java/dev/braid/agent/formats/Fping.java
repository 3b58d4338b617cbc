package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The output of fping: a row for each ping. fping may tell of one ping three times, in a line of its own, in an
 * interval's summary and in the final one. Only the first of these counts. A target may be listed more than once, and one
 * run may follow another.
 */
public final class Fping implements Format {
    private static final String TIME = "(?:[\\d.]++(?:e[+-]\\d++)?)";
    private static final Pattern LINE = Pattern.compile("(?:\\[([^]]+)] +)?(\\S+)(?: +\\((\\S+)\\))? +: +(.*)");
    private static final Pattern PING = Pattern.compile("\\[\\d+], (?:timed out|\\d+ bytes, (-?" + TIME + ") ms).*");
    private static final Pattern SUMMARY =
            Pattern.compile("xmt/rcv/%\\w+ = (\\d{1,7})/(\\d{1,7})/\\d+%(?:, outage\\(ms\\) = -?\\d+)?"
                    + "(?:, min/avg/max = (-?#)/(-?#)/(-?#))?".replace("#", TIME));
    private static final Pattern EVERY_TIME = Pattern.compile("(?:#|-)(?: ++(?:#|-))*+".replace("#", TIME));
    private static final Pattern INTERVAL = Pattern.compile("\\[\\d\\d:\\d\\d:\\d\\d]");
    private static final Pattern CTIME = Pattern.compile("\\w{3} (\\w{3}) +(\\d+) ([\\d:]+) (\\d{4})");

    /** Names the address that replied, if it isn't the target. It goes to standard error, and so lands anywhere. */
    private static final Pattern OTHER_ADDRESS = Pattern.compile("\\[<- [^]]*]");

    /** Lines that add no ping: ICMP errors, whose pings time out too, duplicates, and the totals of -s and -x. */
    private static final Pattern NO_PING = Pattern.compile("|ICMP .*|.* for ICMP Echo sent to .*|.* : duplicate for .*"
            + "|[\\d.e+-]+ (?:targets|alive|unreachable|unknown|timeouts|ICMP|other|ms|sec)\\b.*"
            + "|(?:Not e|E)nough hosts reachable.*|received packet too short.*");

    /** Such as a name that doesn't resolve, or a failure to send. */
    private static final Pattern COMPLAINT = Pattern.compile("(?:fping error|[^\\s{]*[^\\s:]|\\S+ \\(\\S+\\)): .*");

    /** The pings of one target that have become rows, and that no final summary has accounted for yet. */
    private static final class Counted {
        int pings;
        int replies;
        boolean byLines;
        boolean byIntervals;
    }

    record Summary(Net target, int sent, int received, List<String> times) {}

    private final TextValues values;
    private final Map<Net, Counted> counted = new HashMap<>();

    /** The summaries since the last interval's header, or null outside an interval. */
    private @Nullable List<Summary> interval;

    private List<Summary> previousInterval = List.of();
    private FpingIntervals intervals = new FpingIntervals();
    private boolean runHasEnded;
    private @Nullable Long millis;

    public Fping(TextValues values) {
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.lines(text, sink, written -> {
            String line = OTHER_ADDRESS.matcher(written).replaceAll("").strip();
            Matcher parts = LINE.matcher(line);
            if (INTERVAL.matcher(line).matches()) {
                startRun();
                previousInterval = interval == null ? List.of() : interval;
                interval = new ArrayList<>();
            } else if (NO_PING.matcher(line).matches()) return;
            else if (parts.matches()) read(parts, sink);
            else if (COMPLAINT.matcher(line).matches()) sink.remark(line);
            else
                throw new MalformedException("this is not the output of fping with -c, -C or -l, and without -J or -N");
        });
        if (intervals.holdsAny())
            sink.bad(new MalformedException("the input ends before it shows whether its intervals are cumulative"));
    }

    private void read(Matcher parts, Sink sink) throws IOException {
        if (parts.group(1) != null)
            millis = values.millis(CTIME.matcher(parts.group(1)).replaceFirst("$2 $1 $4 $3"));
        Net target = target(parts.group(parts.group(3) == null ? 2 : 3));
        String report = parts.group(4);
        Matcher ping = PING.matcher(report);
        Matcher summary = SUMMARY.matcher(report);
        if (ping.matches()) readPing(target, ping.group(1), sink);
        else if (summary.matches()) {
            int sent = Integer.parseInt(summary.group(1));
            int received = Math.min(sent, Integer.parseInt(summary.group(2)));
            if (received > 0 && summary.group(3) == null) throw new MalformedException("the summary is cut short");
            List<String> times = Arrays.asList(summary.group(3), summary.group(4), summary.group(5));
            readSummary(new Summary(target, sent, received, times), sink);
        } else if (EVERY_TIME.matcher(report).matches()) readEveryTime(target, report.split(" +"), sink);
        else throw new MalformedException("\"" + report + "\" is not a report of fping's");
    }

    private void readPing(Net target, @Nullable String time, Sink sink) throws IOException {
        startRun();
        sink.row(Measurements.row(millis, target, time == null ? null : TextValues.plainNumber(time)));
        Counted before = countedOf(target);
        before.byLines = true;
        before.pings++;
    }

    private void readSummary(Summary summary, Sink sink) throws IOException {
        Counted before = countedOf(summary.target());
        if (interval instanceof List<Summary> open && !startsFinalSummary(open, summary)) {
            open.add(summary);
            if (!before.byLines) readInterval(open.size() - 1, summary, sink);
            return;
        }
        for (Summary released : intervals.end(summary, before.pings)) count(released, sink);
        // What the final summary has beyond what was counted is the last interval, which fping doesn't print,
        // or the lost pings, which have no lines of their own before version 5.
        int fresh = summary.sent() - accountFor(before, summary.sent());
        int oldReplies = Math.min(before.replies, summary.received());
        before.replies -= oldReplies;
        int freshReplies = before.byLines ? 0 : Math.min(summary.received() - oldReplies, fresh);
        List<String> times =
                before.byIntervals ? Collections.nCopies(3, summary.times().get(1)) : summary.times();
        Measurements.fromSummary(millis, summary.target(), fresh, freshReplies, times, sink);
    }

    /**
     * The final summary follows the last interval with no header, so it shows only by starting over at the first target.
     * In a run's first interval that target may just be listed twice. Its second entry then has no more pings than its
     * first, and other times.
     */
    private boolean startsFinalSummary(List<Summary> open, Summary next) {
        if (open.isEmpty() || !open.getFirst().target().equals(next.target())) return false;
        if (!previousInterval.isEmpty()) return open.size() >= previousInterval.size();
        return next.sent() > open.getFirst().sent() || (next.received() > 0 && next.equals(open.getFirst()));
    }

    private void readInterval(int position, Summary summary, Sink sink) throws IOException {
        if (position >= previousInterval.size()) count(summary, sink);
        else
            for (Summary known : intervals.next(previousInterval.get(position), summary, position == 0))
                count(known, sink);
        if (intervals.isCumulative())
            throw new MalformedException(
                    "the intervals are cumulative, so they don't tell each one's times; give -Q only the seconds");
    }

    private void count(Summary ofInterval, Sink sink) throws IOException {
        Counted before = countedOf(ofInterval.target());
        before.byIntervals = true;
        before.pings += ofInterval.sent();
        before.replies += ofInterval.received();
        Measurements.fromSummary(
                millis, ofInterval.target(), ofInterval.sent(), ofInterval.received(), ofInterval.times(), sink);
    }

    private void readEveryTime(Net target, String[] times, Sink sink) throws IOException {
        // This line has the pings of the intervals that were held back.
        intervals = new FpingIntervals();
        Counted before = countedOf(target);
        for (int i = accountFor(before, times.length); i < times.length; i++)
            sink.row(Measurements.row(
                    millis, target, before.byLines || times[i].equals("-") ? null : TextValues.plainNumber(times[i])));
    }

    /** Takes a final summary of so many pings, and returns how many of them are rows already. */
    private int accountFor(Counted before, int sent) {
        runHasEnded = true;
        interval = null;
        int old = Math.min(before.pings, sent);
        before.pings -= old;
        return old;
    }

    private void startRun() {
        if (!runHasEnded) return;
        runHasEnded = false;
        intervals = new FpingIntervals();
        counted.clear();
    }

    private Counted countedOf(Net target) {
        return counted.computeIfAbsent(target, _ -> new Counted());
    }

    /** A link-local address comes with its interface. */
    private static Net target(String text) {
        try {
            return NetText.address(text.replaceFirst("%.*", ""));
        } catch (MalformedException e) {
            throw new MalformedException(e.getMessage() + "; run fping with -A to get addresses");
        }
    }
}
