package dev.braid.agent.formats;

import dev.braid.agent.formats.FpingRun.Entry;
import dev.braid.agent.formats.FpingRun.Line;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Finds the new pings in each of a run's reports. A report that can't include the one before it is all new. One that can
 * may repeat it in two ways: with {@code -Q N,cumulative}, which is refused, and after an extra report on SIGQUIT, when
 * only the pings beyond that one count. See journal/agent-vouching.md.
 */
final class FpingIntervals {
    /** An ordinary count grows while the first timeouts run out, may wobble up once, and must then fall. */
    private static final int MOST_GROWTHS = 2;

    /** One steady ping in each interval reads just like a total between two pings, and can't wait for ever. */
    private static final int MOST_STANDSTILLS = 10;

    private static final int MOST_HELD_LINES = 100_000;

    /** Ends the input, whose further lines would be of no use either. */
    static final class Cumulative extends IOException {
        private static final long serialVersionUID = 1;

        Cumulative(long overcounted) {
            super("the intervals are cumulative, so they don't tell each one's times; give -Q only the seconds"
                    + (overcounted == 0 ? "" : ". " + overcounted + " rows have repeated earlier pings"));
        }
    }

    private enum Reading {
        /** Every report so far could be a running total. */
        OPEN,
        /** So they could, but they stood still for so long that they are taken as ordinary until a count rises and stays. */
        ASSUMED_ORDINARY,
        ORDINARY
    }

    private record Report(FpingClock.Gaps gaps, Map<Entry, FpingSummary> lines) {}

    private final BooleanSupplier isCumulative;
    private final FpingClock clock = new FpingClock();

    /** They wait until the clock can tell whether the first follows an extra report. */
    private final Queue<Report> untimed = new ArrayDeque<>();

    private final List<Line> held = new ArrayList<>();
    private final Map<Entry, Integer> growths = new HashMap<>();
    private final Map<Entry, Integer> firstCounts = new HashMap<>();
    private Map<Entry, FpingSummary> last = Map.of();
    private Reading reading = Reading.OPEN;
    private int mostGrowths;
    private int standstills;
    private long assumedPings;
    private long doubtfulPings;

    /** Some entry has had two pings in one interval, so a running total would hardly stand still. */
    private boolean leaps;

    /** The last report had too few pings for a whole interval. That tells of an extra one until the period is known. */
    private boolean lastWasShort;

    /** @param isCumulative whether fping's command says so */
    FpingIntervals(BooleanSupplier isCumulative) {
        this.isCumulative = isCumulative;
    }

    /** Takes a report, and returns the lines whose pings are now known to be new. It leaves out entries' first lines. */
    List<Line> next(int secondOfDay, Map<Entry, FpingSummary> lines) throws Cumulative {
        untimed.add(new Report(clock.next(secondOfDay), lines));
        return judgeWhile(report -> !clock.isLearning() || !couldRepeat(stepsTo(report)));
    }

    /** The same for the reports that wait for the clock, when no more will come. */
    List<Line> end() throws Cumulative {
        return judgeWhile(_ -> true);
    }

    private List<Line> judgeWhile(Predicate<Report> isDue) throws Cumulative {
        var fresh = new ArrayList<Line>();
        while (!untimed.isEmpty() && isDue.test(untimed.element())) fresh.addAll(judge(untimed.remove()));
        return fresh;
    }

    private List<Line> judge(Report report) throws Cumulative {
        List<Step> steps = stepsTo(report);
        report.lines()
                .forEach((entry, line) -> leaps |=
                        line.sent() > 1 + (last.get(entry) instanceof FpingSummary before ? before.sent() : 0));
        boolean grew = any(steps, (before, now) -> now.sent() > before.sent());
        boolean inDoubt = couldRepeat(steps) && followsExtraReport(report, steps, grew);
        lastWasShort = any(steps, (before, now) -> now.sent() < before.sent() - FpingRun.MOST_WOBBLE);
        last = report.lines();

        if (any(steps, (before, now) -> !now.couldInclude(before))) reading = Reading.ORDINARY;
        for (Step step : steps) {
            held.add(new Line(step.entry(), inDoubt ? step.now().beyond(step.before()) : step.now()));
            if (inDoubt) doubtfulPings += step.before().sent();
        }
        if (reading == Reading.ORDINARY || !couldRepeat(steps)) return release();
        return whileTotalsArePossible(steps, grew);
    }

    private boolean followsExtraReport(Report report, List<Step> steps, boolean grew) {
        if (clock.showsExtraReport(report.gaps())) return true;
        // The clock can't show one that came in the second in which fping started.
        if (report.gaps().followFirstReport())
            return any(
                    steps, (before, now) -> before.received() > 0 && before.sent() < now.sent() - FpingRun.MOST_WOBBLE);
        return !clock.knowsPeriod() && lastWasShort && grew;
    }

    boolean knowsPeriod() {
        return clock.knowsPeriod();
    }

    private List<Step> stepsTo(Report report) {
        var steps = new ArrayList<Step>();
        report.lines().forEach((entry, line) -> {
            if (last.get(entry) instanceof FpingSummary before) steps.add(new Step(entry, before, line));
        });
        return steps;
    }

    private static boolean couldRepeat(List<Step> steps) {
        return any(steps, (before, _) -> before.sent() > 0) && !any(steps, (before, now) -> !now.couldInclude(before));
    }

    /** The pings that were left out because they may have been counted already. */
    long doubtfulPings() {
        return doubtfulPings;
    }

    /** Gives up the lines that wait for a later report. */
    List<Line> release() {
        List<Line> released = List.copyOf(held);
        held.clear();
        return released;
    }

    private record Step(Entry entry, FpingSummary before, FpingSummary now) {}

    private static boolean any(List<Step> steps, BiPredicate<FpingSummary, FpingSummary> test) {
        return steps.stream().anyMatch(step -> test.test(step.before(), step.now()));
    }

    private List<Line> whileTotalsArePossible(List<Step> steps, boolean grew) throws Cumulative {
        if (reading == Reading.OPEN && isCumulative.getAsBoolean()) throw new Cumulative(assumedPings);
        if (reading == Reading.ASSUMED_ORDINARY && mostGrowths > 0) throw new Cumulative(assumedPings);
        int growthsBefore = mostGrowths;
        for (Step step : steps)
            if (growsLikeATotal(step))
                mostGrowths = Math.max(mostGrowths, growths.merge(step.entry(), 1, Integer::sum));
        if (mostGrowths > MOST_GROWTHS) throw new Cumulative(assumedPings);
        standstills = mostGrowths > growthsBefore ? 0 : standstills + 1;
        if (standstills > MOST_STANDSTILLS) {
            reading = Reading.ASSUMED_ORDINARY;
            growths.clear();
            mostGrowths = 0;
        }
        if (held.size() > MOST_HELD_LINES) return assume();
        return grew || !leaps ? List.of() : releaseAssumed();
    }

    /** A total gains about its first count in each interval. While timeouts are awaited, an ordinary count can creep up by chance. */
    private boolean growsLikeATotal(Step step) {
        int before = step.before().sent();
        return before > 0 && 3 * (step.now().sent() - before) > firstCounts.computeIfAbsent(step.entry(), _ -> before);
    }

    /** Gives up the reports that have long stood still. That is a guess, so it is for when no more input is at hand. */
    List<Line> assume() {
        return standstills > MOST_STANDSTILLS ? releaseAssumed() : List.of();
    }

    private List<Line> releaseAssumed() {
        assumedPings += held.stream().mapToLong(line -> line.pings().sent()).sum();
        return release();
    }
}
