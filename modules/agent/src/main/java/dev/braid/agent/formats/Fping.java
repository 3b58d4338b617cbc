package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The lines of fping's output, in which runs may follow one another or overlap. An interval report gives no rows: it doesn't say which
 * pings it is of, and its lines are just like a run's totals.
 */
public final class Fping implements Format {
    private static final String TIME = "(?:[\\d.]++(?:e[+-]\\d++)?)";
    private static final Pattern LINE = Pattern.compile("(?:\\[([^]]+)] +)?(\\S+)(?: +\\((\\S+)\\))? +: +(.*)");
    private static final Pattern PING =
            Pattern.compile("\\[(\\d{1,15})], (?:timed out|\\d+ bytes, (-?" + TIME + ") ms).*");
    private static final Pattern SO_FAR = Pattern.compile("\\((\\S+) avg, (\\d{1,3})% loss\\)");
    private static final Pattern SUMMARY =
            Pattern.compile("xmt/rcv/%\\w+ = (\\d{1,7})/(\\d{1,7})/\\d+%(?:, outage\\(ms\\) = -?\\d+)?"
                    + "(?:, min/avg/max = (-?#)/(-?#)/(-?#))?".replace("#", TIME));
    private static final Pattern EVERY_TIME = Pattern.compile("(?:#|-)(?: ++(?:#|-))*+".replace("#", TIME));

    /** It begins a report, and may land within the line of another fping. */
    private static final Pattern HEADER = Pattern.compile("\\[\\d\\d:\\d\\d:\\d\\d]$");

    private static final Pattern FRACTIONAL = Pattern.compile("\\d{10}\\.\\d{1,9}");
    private static final Pattern CTIME = Pattern.compile("\\w{3} (\\w{3}) +(\\d+) ([\\d:]+) (\\d{4})");

    /** Names the address that replied, if it isn't the target. It goes to standard error, and so lands anywhere. */
    private static final Pattern OTHER_ADDRESS = Pattern.compile("\\[<- [^]]*]");

    /** Not worth a word: ICMP errors, whose pings time out too, duplicates, and the totals of -s and -x. */
    private static final Pattern ROUTINE = Pattern.compile("|ICMP.*|.* for ICMP\\S* .*sent to .*|.* : duplicate for .*"
            + "|[\\d.e+-]+ (?:targets|alive|unreachable|unknown|timeouts|ICMP|other|ms|sec)\\b.*"
            + "|(?:Not e|E)nough hosts reachable.*|received packet too short.*");

    /** Each version of fping has new remarks, so any words are one, unless they tell of a ping that can't be read. */
    private static final Pattern WORDS = Pattern.compile("\\p{L}{2}:? +\\p{L}{2}");

    private static final Pattern TELLS_OF_A_PING = Pattern.compile("\\[\\d+],|\\d bytes,|xmt/|% loss|min/avg"
            + "|^\\S+(?: \\(\\S+\\))? is (?:alive|unreachable)|^\\{|^(?:CHART|DIMENSION|BEGIN|SET) ");

    private static final String NOT_FPING = "this is not the output of fping with -c, -C or -l, and without -J or -N";

    private static final String REPORTS =
            "fping's interval reports, from -Q or SIGQUIT, don't say which pings they are of."
                    + " Run fping -l -A -D without them, or give the agent --targets FILE";

    /** Ends a live input too, whose further lines would be of no use. */
    private static final class OnlyReports extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final TextValues values;

    public Fping(TextValues values) {
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        var reading = new Reading(sink);
        try {
            Records.allLines(text, sink, reading::line);
        } catch (OnlyReports _) {
            throw new MalformedException(REPORTS);
        }
        if (reading.anyRemark && !reading.anyPing) sink.bad(new MalformedException("it has no ping; " + NOT_FPING));
    }

    private final class Reading {
        private final Sink sink;
        private final FpingLines lines;

        /** Those whose totals have come since the last blank line, or null if a ping's line has come since. */
        private @Nullable Set<Net> totalled;

        private @Nullable Long millis;
        private boolean anyPing;
        private boolean anyOwnLine;
        private boolean anyRemark;
        private boolean anyHeader;

        /** The input began within the run whose totals these are. */
        private boolean beganWithTotals;

        Reading(Sink sink) {
            this.sink = sink;
            lines = new FpingLines(sink);
        }

        void line(String written) throws IOException {
            if (written.isEmpty()) {
                lines.blankLine();
                totalled = new HashSet<>();
                beganWithTotals |= anyOwnLine ? !lines.hasSeenAStart : !anyPing && sink.isLive();
                return;
            }
            Matcher header = HEADER.matcher(written);
            if (header.find()) {
                anyHeader = true;
                lines.header();
            }
            String line = OTHER_ADDRESS
                    .matcher(header.replaceFirst(""))
                    .replaceAll("")
                    .strip();
            Matcher parts = LINE.matcher(line);
            if (parts.matches() && read(parts)) anyPing = true;
            else if (!ROUTINE.matcher(line).matches()) remark(line);
        }

        private void remark(String line) {
            if (!WORDS.matcher(line).find() || TELLS_OF_A_PING.matcher(line).find()) {
                lines.unreadableLine();
                throw new MalformedException(NOT_FPING);
            }
            anyRemark = true;
            sink.remark(line);
        }

        /** False if the line is no report of a target. */
        private boolean read(Matcher parts) throws IOException {
            String report = parts.group(4);
            Matcher ping = PING.matcher(report);
            Matcher summary = SUMMARY.matcher(report);
            if (ping.matches()) {
                Net target = target(parts);
                anyOwnLine = true;
                beganWithTotals = false;
                totalled = null;
                lines.ping(parts.group(1) == null ? null : millis, target, ping(ping, parts.group(1)));
            } else if (summary.matches()) summary(target(parts), summary);
            else if (EVERY_TIME.matcher(report).matches()) everyTime(target(parts), List.of(report.split(" +")));
            else return false;
            return true;
        }

        private void summary(Net target, Matcher summary) throws IOException {
            int sent = number(summary, 1);
            int received = Math.min(sent, number(summary, 2));
            if (received > 0 && summary.group(3) == null) throw new MalformedException("the summary is cut short");
            if (anyHeader && !lines.mayHaveEnded(target)) {
                if (!lines.awaitsTotalsOf(target) && !anyOwnLine) throw new OnlyReports();
                throw new MalformedException(REPORTS);
            }
            if (isOfOwnLines(target, sent, received)) return;
            List<String> times = Arrays.asList(summary.group(3), summary.group(4), summary.group(5));
            Measurements.fromSummary(timeOfTotals(target, received), target, sent, received, times, sink);
        }

        private void everyTime(Net target, List<String> times) throws IOException {
            int received = times.size() - Collections.frequency(times, "-");
            if (isOfOwnLines(target, times.size(), received)) return;
            Long when = timeOfTotals(target, received);
            for (String time : times)
                sink.row(Measurements.row(when, target, time.equals("-") ? null : TextValues.plainNumber(time)));
        }

        private boolean isOfOwnLines(Net target, int sent, int received) throws IOException {
            if (lines.awaitsTotalsOf(target)) {
                if (totalled != null) totalled.add(target);
                lines.totals(millis, target, sent, received);
                return true;
            }
            if (totalled != null && totalled.contains(target)) beganWithTotals = false;
            if (beganWithTotals && (anyOwnLine || received > 0) && totalled != null && totalled.add(target))
                throw new MalformedException(
                        "these are the totals of pings whose own lines came before the input began");
            return false;
        }

        /** A quiet run's have no time. Those of a target that couldn't be sent to have their run's. */
        private @Nullable Long timeOfTotals(Net target, int received) {
            boolean isOfLastRun = totalled != null && received == 0 && totalled.add(target);
            return isOfLastRun || !sink.isLive() ? millis : null;
        }

        private FpingSequence.Ping ping(Matcher ping, @Nullable String stamp) {
            Matcher soFar = SO_FAR.matcher(ping.group());
            boolean tells = soFar.find();
            return new FpingSequence.Ping(
                    Long.parseLong(ping.group(1)),
                    ping.group(2),
                    tells ? soFar.group(1) : null,
                    tells ? number(soFar, 2) : -1,
                    stamp != null && millis != null ? millis : System.currentTimeMillis(),
                    stamp != null && FRACTIONAL.matcher(stamp).matches() ? new BigDecimal(stamp) : null);
        }

        /** Also notes the line's time. A link-local address comes with its interface. */
        private Net target(Matcher parts) {
            if (parts.group(1) != null)
                millis = values.millis(CTIME.matcher(parts.group(1)).replaceFirst("$2 $1 $4 $3"));
            try {
                return NetText.address(
                        parts.group(parts.group(3) == null ? 2 : 3).replaceFirst("%.*", ""));
            } catch (MalformedException e) {
                lines.unreadableLine();
                throw new MalformedException(e.getMessage() + "; run fping with -A to get addresses");
            }
        }
    }

    private static int number(Matcher matcher, int group) {
        return Integer.parseInt(matcher.group(group));
    }
}
