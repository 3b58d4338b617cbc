package dev.braid.agent.formats;

import dev.braid.agent.formats.FpingRun.Entry;
import dev.braid.frame.Net;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts summary lines into reports and final summaries. A report follows a header, and has a line for each entry of fping's
 * list, in which a target may be twice. The totals have the same lines and no header, so they begin with the same target.
 */
final class FpingReports {
    private final FpingLedger ledger;
    private final FpingLines ownLines;
    private final BooleanSupplier isCumulative;

    /** By their first targets. */
    private final Map<Net, FpingRun> runs = new HashMap<>();

    private @Nullable Report open;

    /** Those that have had no line yet. Runs that start together report together. */
    private int headers;

    private int secondOfDay;

    FpingReports(FpingLedger ledger, FpingLines ownLines, BooleanSupplier isCumulative) {
        this.ledger = ledger;
        this.ownLines = ownLines;
        this.isCumulative = isCumulative;
    }

    void header(int secondOfDay) throws IOException {
        headers = open == null ? headers + 1 : 1;
        this.secondOfDay = secondOfDay;
        close();
        ownLines.header();
        ledger.header();
    }

    void line(FpingSummary line) throws IOException {
        if (headers > 0 && (open == null || (isRunning(line.target()) && !open.has(line) && !open.expects(line)))) {
            close();
            headers--;
            open = new Report(runOf(line.target()), secondOfDay);
            open.add(line);
            return;
        }
        boolean mayLackItsStart =
                open == null || ledger.couldBeTotalBeside(open.run, line) || (open.has(line) && !open.expects(line));
        if (mayLackItsStart && ledger.takesAfterDamage(line)) return;
        if (open == null) summary(line, List.of());
        else open.take(line);
    }

    /** The final summary of {@code -C}. */
    void everyTime(Net target, List<String> times) throws IOException {
        interrupt(target);
        FpingSummary line = FpingSummary.ofEach(target, times);
        if (!ledger.takesAfterDamage(line)) summary(line, times);
    }

    /** A line of another kind has come. That of another fping's target may land within a report. */
    void interrupt(Net target) throws IOException {
        if (open != null && open.mentions.containsKey(target)) close();
    }

    /** No more lines belong to the last header. */
    void close() throws IOException {
        if (open != null) open.end();
        open = null;
    }

    void inputRunsDry() throws IOException {
        if (open != null) ledger.assumeOrdinary(open.run);
    }

    /** Returns whether every run had ended. */
    boolean inputEnds() throws IOException {
        close();
        boolean haveEnded = runs.keySet().stream().noneMatch(this::isRunning);
        for (FpingRun run : runs.values()) ledger.abandon(run);
        return haveEnded;
    }

    private boolean isRunning(Net first) {
        return runs.get(first) instanceof FpingRun run && run.end == null;
    }

    private FpingRun runOf(Net first) {
        if (runs.get(first) instanceof FpingRun last) {
            if (last.end == null) return last;
            ledger.forget(last);
        }
        var run = new FpingRun(first, new FpingIntervals(isCumulative));
        runs.put(first, run);
        return run;
    }

    private void summary(FpingSummary line, List<String> everyTime) throws IOException {
        if (!ownLines.takesTotal(line)) ledger.summary(line, everyTime);
        if (runs.get(line.target()) instanceof FpingRun run) ledger.abandon(run);
    }

    /** The lines since a header. A quiet run's line among them passes for one of the report, and so counts once too. */
    private final class Report {
        private final FpingRun run;
        private final int second;
        private final boolean isFirst;
        private final Map<Net, Integer> mentions = new HashMap<>();
        private final List<FpingSummary> lines = new ArrayList<>();

        /** Those that are compared with the reports before and after. */
        private final Map<Entry, FpingSummary> regular = new LinkedHashMap<>();

        /** The newest lines, while they equal the first ones. */
        private final List<FpingSummary> repeat = new ArrayList<>();

        private boolean hasWithheld;

        Report(FpingRun run, int second) {
            this.run = run;
            this.second = second;
            isFirst = run.mentions.isEmpty();
            run.mayBeSeveral |= isFirst && headers > 0;
        }

        boolean has(FpingSummary line) {
            return mentions.containsKey(line.target());
        }

        boolean expects(FpingSummary line) {
            return mentions.getOrDefault(line.target(), 0) < run.mentions.getOrDefault(line.target(), 0);
        }

        void take(FpingSummary line) throws IOException {
            if (!repeat.isEmpty()) goOnRepeating(line);
            else if (ledger.isTotalBeside(run, line)) summary(line, List.of());
            else if (expects(line)) add(line);
            else if (line.target().equals(run.first)) takeFirstTarget(line);
            else add(line);
        }

        /** A second mention is pinged just after the first, so their counts differ by one at most. */
        private void takeFirstTarget(FpingSummary line) throws IOException {
            FpingSummary first = lines.getFirst();
            if (!isFirst) totals(List.of(line));
            else if (line.equals(first)) goOnRepeating(line);
            else if (!hasWithheld && Math.abs(first.sent() - line.sent()) <= 1 && !line.couldInclude(first)) {
                wereMentions();
                add(line);
            } else totals(List.of(line));
        }

        private void goOnRepeating(FpingSummary line) throws IOException {
            FpingSummary earlier = lines.get(repeat.size());
            // If two mentions that differ both come again, these are the totals.
            if (line.equals(earlier) && (repeat.isEmpty() || !line.target().equals(run.first))) {
                repeat.add(line);
                if (repeat.size() == lines.size()) endRepeat();
            } else if (line.couldInclude(earlier)) {
                repeat.add(line);
                totals(takeRepeat());
            } else {
                endRepeat();
                take(line);
            }
        }

        /** Totals repeat only a part if a quiet run has written before them. Mere chance must then be unlikely. */
        private void endRepeat() throws IOException {
            List<FpingSummary> repeated = takeRepeat();
            if (repeated.isEmpty()) return;
            hasWithheld |= repeated.size() == lines.size() || repeated.stream().anyMatch(FpingSummary::hasSpread);
            if (!hasWithheld) {
                wereMentions();
                for (FpingSummary line : repeated) add(line);
                return;
            }
            run.repeats.withhold(repeated.stream()
                    .map(line -> new FpingRun.Line(nextEntry(line), line))
                    .toList());
            if (run.repeats.isOverfull()) ledger.dropRepeats(run);
        }

        private List<FpingSummary> takeRepeat() {
            List<FpingSummary> repeated = List.copyOf(repeat);
            repeat.clear();
            return repeated;
        }

        private void wereMentions() throws IOException {
            hasWithheld = false;
            ledger.countRepeats(run);
        }

        private void totals(List<FpingSummary> totals) throws IOException {
            close();
            for (FpingSummary line : totals) summary(line, List.of());
        }

        void add(FpingSummary line) throws IOException {
            Entry entry = nextEntry(line);
            lines.add(line);
            if (ownLines.takesReport(line)) return;
            ledger.reported(run, entry, line);
            boolean isKnown = run.entries.contains(entry);
            if (isKnown || run.entries.isEmpty()) regular.put(entry, line);
            if (!isKnown) ledger.count(entry, line);
            else if (isWhole()) ledger.report(run, second, regular);
        }

        private Entry nextEntry(FpingSummary line) {
            return new Entry(line.target(), mentions.merge(line.target(), 1, Integer::sum));
        }

        private boolean isWhole() {
            return regular.size() == run.entries.size();
        }

        void end() throws IOException {
            endRepeat();
            if (hasWithheld) return;
            if (isFirst && run.repeats.hasHadAny() && mentions.getOrDefault(run.first, 0) == 1)
                ledger.beginAnewWith(run, regular);
            if (!isWhole()) ledger.report(run, second, regular);
            run.mentions = mentions;
            run.entries = Set.copyOf(regular.keySet());
        }
    }
}
