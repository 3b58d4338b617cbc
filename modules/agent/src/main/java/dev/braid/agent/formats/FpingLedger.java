package dev.braid.agent.formats;

import dev.braid.agent.formats.FpingRun.Entry;
import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of reports and final summaries, which may tell of the same pings. A summary that can't include its target's
 * last report is another run's. Of any other, only the pings beyond the reports count, and the rest are refused unless it is
 * just what their totals would be. See journal/connectors-0.6.md.
 */
final class FpingLedger {
    private static final String NO_MATCH =
            "a summary doesn't match the reports before it, so the pings that may be in both"
                    + " are left out. An fping was killed, had SIGQUIT, is cumulative or runs beside another, or lines were lost;"
                    + " give each fping -Q its own agent, give -Q only the seconds, and stop it with SIGINT";

    private static final int FIRM_REPORTS = 3;

    /** As with {@code -p 50 -t 5000}. More unreported losses are rather another run's, or from before the input. */
    private static final int MOST_PINGS_IN_A_TIMEOUT = 100;

    /** One entry's pings that no totals have settled. */
    private static final class Account {
        final FpingTally counted = new FpingTally();

        /** A report has followed one with a loss. */
        boolean hasOutlastedTimeout;

        FpingRun run;
        FpingSummary last;
        int reports;

        /** Those in which it kept pace with the run's first target. */
        int pacedReports;

        int mostPings;

        /** A line has been unreadable since the header of its last report. */
        boolean isDamaged;

        Account(FpingRun run, FpingSummary last) {
            this.run = run;
            this.last = last;
        }

        /** Otherwise its lines may be those of quiet runs that wrote between another run's reports. */
        boolean isFirm() {
            return pacedReports >= FIRM_REPORTS && 2 * pacedReports > reports;
        }

        /** Whether a line in another run's report is rather this run's, as when lines are lost or mixed. */
        boolean goesOnIn(FpingRun other, Net target) {
            return run.end == null
                    && (isDamaged
                            || run.mayBeSeveral
                            || (isFirm() && (run.mayList(target) || !other.first.equals(target))));
        }

        boolean matches(FpingSummary total) {
            return counted.couldBePartOf(total) && !fallsShortOf(total);
        }

        boolean fallsShortOf(FpingSummary total) {
            int freshLosses = Math.clamp((long) total.lost() - counted.losses, 0, mostAwaitedTimeouts());
            return total.sent() - counted.pings() - freshLosses > run.mostUnreportedPings(mostPings);
        }

        /** Pings that await their timeout are in no report, so the reports understate the pace by as many. */
        private int mostAwaitedTimeouts() {
            return !hasOutlastedTimeout ? MOST_PINGS_IN_A_TIMEOUT : counted.replies > 0 ? mostPings : 0;
        }

        boolean lastCouldBePartOf(FpingSummary total) {
            var alone = new FpingTally();
            alone.add(last);
            return alone.couldBePartOf(total);
        }
    }

    private final Format.Sink sink;
    private final Supplier<@Nullable Long> millis;
    private final boolean mayResumeRun;

    /** By target and mention. */
    private final Map<Net, NavigableMap<Integer, Account>> accounts = new HashMap<>();

    /** The runs whose totals have begun since the last line of any report. */
    private final Set<FpingRun> totalling = new HashSet<>();

    private boolean isReportDamaged;

    FpingLedger(Format.Sink sink, Supplier<@Nullable Long> millis, boolean mayResumeRun) {
        this.mayResumeRun = mayResumeRun;
        this.sink = sink;
        this.millis = millis;
    }

    void header() {
        isReportDamaged = false;
    }

    void unreadableLine() {
        isReportDamaged = true;
        accounts.values()
                .forEach(mentions -> mentions.values().forEach(account -> {
                    account.isDamaged = true;
                    account.run.hasLostLines = true;
                }));
    }

    /** Takes a line that may be of totals or a report whose start was unreadable. Only what is new either way counts. */
    boolean takesAfterDamage(FpingSummary line) throws IOException {
        if (!(oldest(line.target()) instanceof Account account) || !account.isDamaged || account.run.end != null)
            return false;
        if (account.run.first.equals(line.target())
                ? !keepPace(line.sent(), account.last.sent())
                : account.pacedReports == 0) return false;
        count(account.run, takeHeld(account.run));
        count(new Entry(line.target(), 1), account.counted.couldBePartOf(line) ? freshOf(account, line) : line);
        return true;
    }

    boolean couldBeTotalBeside(FpingRun reporting, FpingSummary line) {
        return oldest(line.target()) instanceof Account account
                && !account.run.equals(reporting)
                && account.counted.couldBePartOf(line);
    }

    /** Comes for each line of a report, before its pings count. */
    void reported(FpingRun run, Entry entry, FpingSummary line) {
        totalling.clear();
        if (oldest(entry.target()) instanceof Account other
                && !other.run.equals(run)
                && !other.goesOnIn(run, entry.target())) accounts.remove(entry.target());
        Account account = accounts.computeIfAbsent(entry.target(), _ -> new TreeMap<>())
                .computeIfAbsent(entry.mention(), _ -> new Account(run, line));
        account.run = run;
        account.hasOutlastedTimeout |= account.reports > 0 && account.last.lost() > 0;
        account.last = line;
        account.isDamaged = isReportDamaged;
        run.hasLostLines |= isReportDamaged;
        run.targets.add(entry.target());
        if (entry.equals(new Entry(run.first, 1))) run.reports(line.sent());
        account.reports++;
        if (keepPace(line.sent(), run.lastPings)) account.pacedReports++;
        account.mostPings = Math.max(account.mostPings, line.sent());
        // A first target that waits out long timeouts has fewer pings in its first reports than in an interval.
        if (oldest(run.first) instanceof Account first && first.last.lost() > 0 && first.reports == 1)
            first.mostPings = Math.max(first.mostPings, line.sent());
    }

    void count(Entry entry, FpingSummary pings) throws IOException {
        book(entry, pings);
        rows(pings);
    }

    /** Counts what a whole report shows to be new. */
    void report(FpingRun run, int secondOfDay, Map<Entry, FpingSummary> lines) throws IOException {
        count(run, run.intervals.next(secondOfDay, lines));
    }

    /** Nothing more can be read just now, so the rows that wait for more evidence may have to go without it. */
    void assumeOrdinary(FpingRun run) throws IOException {
        count(run, run.intervals.assume());
    }

    void countRepeats(FpingRun run) throws IOException {
        for (FpingRun.Line line : run.repeats.release()) {
            reported(run, line.entry(), line.pings());
            count(line.entry(), line.pings());
        }
    }

    /** They are booked all the same, so that no later totals send them long after their time. */
    void dropRepeats(FpingRun run) {
        if (run.repeats.isInDoubt())
            refuse("lines that repeat a report exactly may be its totals, or those of targets that are listed twice;"
                    + " list each address once, or let each run outlast its first report");
        for (FpingRun.Line line : run.repeats.release()) {
            reported(run, line.entry(), line.pings());
            book(line.entry(), line.pings());
        }
    }

    /** The reports before this one have turned out to be those of earlier runs. */
    void beginAnewWith(FpingRun run, Map<Entry, FpingSummary> report) {
        dropRepeats(run);
        forget(run);
        report.forEach((entry, line) -> {
            reported(run, entry, line);
            book(entry, line);
        });
    }

    /** Whether a line after one run's report is of another's totals. */
    boolean isTotalBeside(FpingRun reporting, FpingSummary line) {
        return oldest(line.target()) instanceof Account account
                && !account.run.equals(reporting)
                && !(account.isDamaged && keepPace(line.sent(), account.last.sent()))
                && awaits(account, line)
                && (account.counted.couldBePartOf(line) || !keepPace(line.sent(), reporting.lastPings));
    }

    /** @param everyTime that of each ping, if the line has them */
    void summary(FpingSummary line, List<String> everyTime) throws IOException {
        FpingSummary fresh = oldest(line.target()) instanceof Account account && awaits(account, line)
                ? settle(account, line)
                : line;
        if (everyTime.isEmpty()) rows(fresh);
        else for (String time : fresh.newestOf(everyTime)) rows(FpingSummary.ofEach(line.target(), List.of(time)));
    }

    /** No totals will come, unless they have. */
    void abandon(FpingRun run) throws IOException {
        if (run.end != null) return;
        count(run, run.intervals.end());
        assumeOrdinary(run);
        dropRepeats(run);
        forget(run);
        run.end = new FpingRun.End(0, 0, false, false);
        if (run.intervals.release().stream().anyMatch(line -> line.pings().sent() > 0))
            refuse("a run ends before it shows whether its intervals are cumulative");
        if (run.intervals.doubtfulPings() > 0)
            refuse("up to " + run.intervals.doubtfulPings() + " pings around fping's extra reports are missing");
    }

    void forget(FpingRun run) {
        for (Net target : run.targets)
            if (oldest(target) instanceof Account account && account.run.equals(run)) accounts.remove(target);
    }

    /** Totals come together, and begin with the first target. Where lines are lost or mixed, they show by their counts. */
    private boolean awaits(Account account, FpingSummary total) {
        FpingRun run = account.run;
        if (run.end instanceof FpingRun.End end)
            return totalling.contains(run)
                    || run.mayBeSeveral
                    || (account.isFirm() && keepPace(total.sent(), end.sent()));
        return run.first.equals(total.target())
                || (account.isFirm() && keepPace(account.counted.pings(), run.pings) && account.matches(total));
    }

    /** Returns the line's pings that are surely new. */
    private FpingSummary settle(Account account, FpingSummary line) throws IOException {
        FpingRun run = account.run;
        if (run.end instanceof FpingRun.End end) return settleAfter(end, account, line);
        if (!run.first.equals(line.target())) {
            count(run, takeHeld(run));
            return beyond(account, line);
        }
        boolean mayHaveEnded = run.mentions.isEmpty() && run.repeats.hasHadAny();
        if (mayHaveEnded
                ? !(run.repeats.couldBeMentions() && line.sent() > account.last.sent() && account.matches(line))
                : !account.lastCouldBePartOf(line)) {
            abandon(run);
            return line;
        }
        countRepeats(run);
        List<FpingRun.Line> held = takeHeld(run);
        int heldPings = held.stream()
                .filter(each -> each.entry().equals(new Entry(run.first, 1)))
                .mapToInt(each -> each.pings().sent())
                .sum();
        boolean hasRoom = account.counted.pings() + heldPings <= line.sent();
        if (hasRoom) count(run, held);
        boolean isSure = hasRoom && account.matches(line);
        int fresh = line.sent() - account.counted.pings();
        dropRepeats(run);
        run.end = new FpingRun.End(line.sent(), fresh, isSure, line.lost() > 0 || line.sent() == 0);
        totalling.add(run);
        if (!isSure)
            refuse(NO_MATCH
                    + (fresh < 0 ? ". If it is their total, " + -fresh + " rows have repeated earlier pings" : ""));
        return beyond(account, line);
    }

    /** Tells the rest of a run's totals from the lines of quiet runs. */
    private FpingSummary settleAfter(FpingRun.End end, Account account, FpingSummary line) {
        boolean hasPace = keepPace(line.sent(), end.sent());
        boolean isListed = account.isFirm()
                || account.run.mayList(line.target())
                || (account.run.hasLostLines && account.pacedReports > 0);
        boolean isOwn = isListed && account.lastCouldBePartOf(line);
        if (end.isSure() && isListed) {
            boolean hadPace = account.pacedReports > 0;
            boolean hasGrown = line.sent() > account.last.sent();
            if (hasPace && hadPace) {
                if (!account.matches(line)) refuse(NO_MATCH);
            } else {
                // With a timeout beyond the period, a target that loses pings falls behind.
                boolean isRepeated = line.hasSpread() || (end.mayHaveLagged() && line.received() > 0);
                isOwn = account.matches(line)
                        && (hasGrown || line.received() > 0 || line.sent() == 0 || end.fresh() <= 1);
                int fresh = line.sent() - account.counted.pings();
                boolean hasGrownAlike =
                        Math.abs(fresh - end.fresh()) <= (hasGrown ? FpingRun.MOST_WOBBLE + end.fresh() / 2 : 0);
                boolean mayDiffer = line.sent() > end.sent() ? end.mayHaveLagged() : !hasGrown && isRepeated;
                if (isOwn
                        && !hasPace
                        && !mayDiffer
                        && !hasGrownAlike
                        && account.reports == 1
                        && account.counted.pings() > 0) refuse(NO_MATCH);
            }
        }
        if (isOwn) return beyond(account, line);
        accounts.remove(line.target());
        return line;
    }

    /** One fping pings all its targets equally often. */
    private static boolean keepPace(long pings, long others) {
        return Math.abs(pings - others) <= FpingRun.MOST_WOBBLE;
    }

    private static List<FpingRun.Line> takeHeld(FpingRun run) throws IOException {
        var held = new ArrayList<>(run.intervals.end());
        held.addAll(run.intervals.release());
        return held;
    }

    /** Closes the account. */
    private FpingSummary beyond(Account account, FpingSummary total) {
        if (accounts.get(total.target()) instanceof NavigableMap<Integer, Account> mentions) {
            mentions.pollFirstEntry();
            if (mentions.isEmpty()) accounts.remove(total.target());
        }
        return freshOf(account, total);
    }

    private FpingSummary freshOf(Account account, FpingSummary total) {
        FpingTally counted = account.counted;
        // The pings from before the input began may have been sent by the agent's last run.
        boolean mayBeOld = account.fallsShortOf(total) && (mayResumeRun || account.run.intervals.knowsPeriod());
        int fresh = mayBeOld ? 0 : Math.max(0, total.sent() - counted.pings());
        int replies = Math.clamp((long) total.received() - counted.replies, 0, fresh);
        List<String> times = counted.replies > 0 && replies > 0
                ? Collections.nCopies(3, total.times().get(1))
                : total.times();
        return new FpingSummary(total.target(), fresh, replies, times);
    }

    private @Nullable Account oldest(Net target) {
        return accounts.get(target) instanceof NavigableMap<Integer, Account> mentions
                ? mentions.get(mentions.firstKey())
                : null;
    }

    private void count(FpingRun run, List<FpingRun.Line> lines) throws IOException {
        for (FpingRun.Line line : lines) count(line.entry(), line.pings());
        long doubtful = run.intervals.doubtfulPings() - run.remarkedPings;
        run.remarkedPings += doubtful;
        if (doubtful > 0)
            sink.remark("fping reported between two intervals, as on SIGQUIT, so " + doubtful
                    + " pings that it may have repeated are left out");
    }

    private void book(Entry entry, FpingSummary pings) {
        if (accounts.getOrDefault(entry.target(), Collections.emptyNavigableMap())
                        .get(entry.mention())
                instanceof Account account) account.counted.add(pings);
    }

    private void refuse(String cause) {
        sink.bad(new MalformedException(cause));
    }

    private void rows(FpingSummary pings) throws IOException {
        Measurements.fromSummary(millis.get(), pings.target(), pings.sent(), pings.received(), pings.times(), sink);
    }
}
