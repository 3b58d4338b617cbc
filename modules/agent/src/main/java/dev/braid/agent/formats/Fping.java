package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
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
 * interval's summary and in the final one. Only the first of these counts. One run may follow another.
 */
public final class Fping implements Format {
    private static final Pattern LINE = Pattern.compile("(?:\\[([\\d.]+)] +)?(\\S+)(?: +\\((\\S+)\\))? +: +(.*)");
    private static final Pattern PING = Pattern.compile("\\[\\d+], (?:timed out|\\d+ bytes, ([\\d.]+) ms).*");
    private static final Pattern SUMMARY = Pattern.compile(
            "xmt/rcv/%\\w+ = (\\d{1,7})/(\\d{1,7})/.*?(?:min/avg/max = ([\\d.]+)/([\\d.]+)/([\\d.]+))?");
    private static final Pattern EVERY_TIME = Pattern.compile("(?:[\\d.]++|-)(?: ++(?:[\\d.]++|-))*+");
    private static final Pattern INTERVAL = Pattern.compile("\\[\\d\\d:\\d\\d:\\d\\d]");
    private static final Pattern REMARK = Pattern.compile(
            "ICMP .*|.*: (?:duplicate for|error while sending|Name or service|Temporary failure).*|[\\d.]+ (?:targets|alive|unreachable|unknown|timeouts|ICMP|other|ms|sec)\\b.*");

    /** An ordinary interval's count wobbles, and grows only while the first timeouts run out. */
    private static final int MOST_GROWING_INTERVALS = 5;

    /** What has already become rows, for one target in the present run. */
    private static final class Told {
        int pings;
        int summarisedReplies;
        int lastIntervalsPings;
        int growingIntervals;
        boolean byLines;
        boolean inThisInterval;
    }

    private final TextValues values;

    private final Map<Net, Told> told = new HashMap<>();
    private @Nullable Long millis;
    private boolean inIntervals;

    public Fping(TextValues values) {
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        Records.lines(text, line -> {
            Matcher parts = LINE.matcher(line);
            if (INTERVAL.matcher(line).matches()) {
                inIntervals = true;
                told.values().forEach(target -> target.inThisInterval = false);
            } else if (REMARK.matcher(line).matches()) return;
            else if (parts.matches()) read(parts, sink);
            else throw new MalformedException("this is not the output of fping with -c, -C or -l");
        });
    }

    private void read(Matcher parts, Sink sink) throws IOException {
        if (parts.group(1) != null) millis = values.millis(parts.group(1));
        Net target = target(parts.group(parts.group(3) == null ? 2 : 3));
        String report = parts.group(4);
        Matcher ping = PING.matcher(report);
        Matcher summary = SUMMARY.matcher(report);
        Told before = told.computeIfAbsent(target, _ -> new Told());
        if (ping.matches()) {
            before.byLines = true;
            before.pings++;
            sink.row(Measurements.row(
                    millis, target, ping.group(1) == null ? null : TextValues.plainNumber(ping.group(1))));
        } else if (summary.matches()) readSummary(target, before, summary, sink);
        else if (EVERY_TIME.matcher(report).matches()) readEveryTime(target, before, report.split(" +"), sink);
        else throw new MalformedException("\"" + report + "\" is not a report of fping's");
    }

    private void readSummary(Net target, Told before, Matcher summary, Sink sink) throws IOException {
        int sent = Integer.parseInt(summary.group(1));
        int received = summary.group(3) == null ? 0 : Math.min(sent, Integer.parseInt(summary.group(2)));
        List<String> times = Arrays.asList(summary.group(3), summary.group(4), summary.group(5));
        if (inIntervals && !before.inThisInterval) {
            before.inThisInterval = true;
            if (before.byLines) return;
            checkNotCumulative(before, sent);
            before.pings += sent;
            before.summarisedReplies += received;
            Measurements.fromSummary(millis, target, sent, received, times, sink);
            return;
        }
        // What the final summary has beyond what was told is the last interval, which fping doesn't print,
        // or the lost pings, which have no lines of their own before version 5.
        endRun(target);
        int untold = Math.max(0, sent - before.pings);
        int untoldReplies = before.byLines ? 0 : Math.clamp(received - before.summarisedReplies, 0, untold);
        if (before.pings > 0) times = Collections.nCopies(3, summary.group(4));
        Measurements.fromSummary(millis, target, untold, untoldReplies, times, sink);
    }

    private static void checkNotCumulative(Told before, int sent) {
        before.growingIntervals = sent > before.lastIntervalsPings ? before.growingIntervals + 1 : 0;
        before.lastIntervalsPings = sent;
        if (before.growingIntervals > MOST_GROWING_INTERVALS)
            throw new MalformedException(
                    "the intervals seem to be cumulative, which counts each ping many times; give -Q only the seconds");
    }

    private void endRun(Net target) {
        told.remove(target);
        inIntervals = false;
    }

    private void readEveryTime(Net target, Told before, String[] times, Sink sink) throws IOException {
        for (; before.pings < times.length; before.pings++) {
            String time = times[before.pings];
            sink.row(Measurements.row(
                    millis, target, before.byLines || time.equals("-") ? null : TextValues.plainNumber(time)));
        }
        endRun(target);
    }

    private static Net target(String text) {
        try {
            return NetText.address(text);
        } catch (MalformedException e) {
            throw new MalformedException(e.getMessage() + "; run fping with -A to get addresses");
        }
    }
}
