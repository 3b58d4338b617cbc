package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The lines of fping's output, in which runs may follow one another or overlap. */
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
    private static final Pattern HEADER = Pattern.compile("\\[(\\d\\d):(\\d\\d):(\\d\\d)]");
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

    private final TextValues values;
    private final BooleanSupplier isCumulative;
    private final FpingMemory memory;

    /** @param isCumulative whether the command of a running fping asks for cumulative reports */
    public Fping(TextValues values, BooleanSupplier isCumulative, FpingMemory memory) {
        this.memory = memory;
        this.isCumulative = isCumulative;
        this.values = values;
    }

    @Override
    public void read(BufferedReader text, Sink sink) throws IOException {
        var reading = new Reading(sink);
        try {
            Records.allLines(text, sink, line -> {
                if (line.isEmpty()) reading.blankLine();
                else reading.line(line);
                if (sink.isLive() && !text.ready()) reading.reports.inputRunsDry();
            });
            reading.finish();
        } catch (FpingIntervals.Cumulative e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }

    private final class Reading {
        private final Sink sink;
        private final FpingLines lines;
        private final FpingLedger ledger;
        private final FpingReports reports;
        private @Nullable Long millis;
        private boolean anyReport;
        private boolean anyRemark;
        private boolean afterStatistics;

        Reading(Sink sink) {
            this.sink = sink;
            lines = new FpingLines(sink, () -> millis);
            ledger = new FpingLedger(sink, () -> millis, memory.hadOpenRun);
            reports = new FpingReports(ledger, lines, () -> sink.isLive() && isCumulative.getAsBoolean());
        }

        void blankLine() throws IOException {
            // Those of -s end in one, too.
            if (afterStatistics) return;
            if (lines.awaitsTotals()) reports.close();
            lines.blankLine();
        }

        void line(String written) throws IOException {
            try {
                parse(written);
            } catch (MalformedException e) {
                // A header may have landed within the line of another fping.
                Matcher header = HEADER.matcher(written);
                if (header.find()) header(header);
                lines.unreadableLine();
                ledger.unreadableLine();
                throw e;
            }
        }

        private void parse(String written) throws IOException {
            String line = OTHER_ADDRESS.matcher(written).replaceAll("").strip();
            Matcher header = HEADER.matcher(line);
            Matcher parts = LINE.matcher(line);
            afterStatistics = line.endsWith("(elapsed real time)");
            if (header.matches()) header(header);
            else if (parts.matches() && read(parts)) anyReport = true;
            else if (!ROUTINE.matcher(line).matches()) remark(line);
        }

        private void header(Matcher time) throws IOException {
            memory.reportBegins();
            reports.header(3600 * number(time, 1) + 60 * number(time, 2) + number(time, 3));
        }

        void finish() throws IOException {
            if (reports.inputEnds()) memory.everyRunHasEnded();
            lines.endSummaries();
            if (anyRemark && !anyReport) sink.bad(new MalformedException("it has no ping; " + NOT_FPING));
        }

        private void remark(String line) {
            if (!WORDS.matcher(line).find() || TELLS_OF_A_PING.matcher(line).find())
                throw new MalformedException(NOT_FPING);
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
                reports.interrupt(target);
                lines.ping(target, ping(ping, parts.group(1)));
            } else if (summary.matches()) reports.line(summary(target(parts), summary));
            else if (EVERY_TIME.matcher(report).matches())
                reports.everyTime(target(parts), List.of(report.split(" +")));
            else return false;
            return true;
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
                throw new MalformedException(e.getMessage() + "; run fping with -A to get addresses");
            }
        }
    }

    private static FpingSummary summary(Net target, Matcher summary) {
        int sent = number(summary, 1);
        int received = Math.min(sent, number(summary, 2));
        if (received > 0 && summary.group(3) == null) throw new MalformedException("the summary is cut short");
        List<String> times = Arrays.asList(summary.group(3), summary.group(4), summary.group(5));
        return new FpingSummary(target, sent, received, times);
    }

    private static int number(Matcher matcher, int group) {
        return Integer.parseInt(matcher.group(group));
    }
}
