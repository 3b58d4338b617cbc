package dev.braid.lab.check;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Following;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Finding;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.record.ScheduleLag;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds a run's records against the promises. */
public final class Check {
    static final int MOST_LAG_MILLIS = 400;

    private final RunFacts evidence;
    private final Map<String, Timing> timings = new TreeMap<>();

    public Check(Plan plan, RunRecords records) throws IOException {
        evidence = new RunFacts(plan, records);
    }

    /** Tells of a fault that was injected from outside, to any node. */
    public void addFault(Period seconds) {
        Clock clock = evidence.clock;
        evidence.faults.add(new ClusterRecord.Fault(
                "outside", clock.millisAt((double) seconds.from()), clock.millisAt((double) seconds.until()), "*"));
    }

    /** Asks for the figures of some seconds on their own. */
    public void addPhase(String name, Period seconds) {
        evidence.phases.put(
                name, new Scenario.Phase(seconds.from(), seconds.until(), null, null, null, Map.of(), Map.of()));
    }

    /** The seconds whose windows the scenario wants compared with the oracle's: the last ones. */
    public Period usualSpan() {
        return spanUpTo(evidence.lastWindow());
    }

    /** The usual span, and the last seconds of each query that was changed from outside. */
    public List<Period> lastSpans() {
        return Stream.concat(Stream.of(evidence.lastWindow()), evidence.changedAfter.values().stream())
                .map(this::spanUpTo)
                .toList();
    }

    private Period spanUpTo(long window) {
        long until = window + 1 - evidence.clock.firstMeasuredWindow();
        return new Period(
                Math.max(
                        -evidence.clock.warmUp(),
                        until - evidence.scenario.expect().checkedWindows()),
                until);
    }

    public RunReport run(Period compared, Path scratch) throws IOException {
        return run(List.of(compared), scratch);
    }

    /** Everything but the comparison with the oracle covers the whole run. A check can be run once. */
    public RunReport run(List<Period> compared, Path scratch) throws IOException {
        var results = new AnswerCheck(evidence);
        long comparedAnswers;
        try {
            comparedAnswers = results.run(
                    compared,
                    scratch.resolve("oracle-" + ProcessHandle.current().pid()));
        } catch (SQLException e) {
            throw new IOException("the oracle failed: " + e.getMessage(), e);
        }
        new ReceiptCheck(evidence).run(results);
        Map<String, RunReport.Delays> delays = checkStreams();
        RunReport.Usage usage = ResourceUse.of(evidence);
        long exported = evidence.records.loads().stream()
                .mapToLong(LoadRecord::exportedBatches)
                .sum();
        if (exported == 0) evidence.findings.add(Promise.EVIDENCE, "no batch was exported");
        for (String sight : evidence.scenario.expect().seen())
            if (!evidence.seen.contains(sight)) evidence.findings.add(Promise.EVIDENCE, "the run never saw " + sight);
        return report(comparedAnswers, exported, delays, usage, ReplicaCheck.run(evidence, results));
    }

    /** What each step of a rising load cost, with no answer checked. */
    public List<Ramp.Level> levels() throws IOException {
        return Ramp.levels(
                evidence, Objects.requireNonNull(checkStreams().get(evidence.mainQuery())), ResourceUse.of(evidence));
    }

    private Map<String, RunReport.Delays> checkStreams() {
        var byConsoleAndQuery = evidence.records.watches().stream()
                .flatMap(watch -> watch.subscriptions().stream())
                .collect(Collectors.groupingBy(stream -> stream.console() + " " + stream.query()));
        var streams = new StreamCheck(evidence);
        timings.clear();
        List<CheckedQuery> standing = CheckedQuery.standing(evidence.scenario);
        for (int console = 0; console < evidence.scenario.consoles().count(); console++)
            for (Following planned :
                    Following.of(console, evidence.scenario, standing, evidence.clock, evidence.endMillis)) {
                Following following = planned.upTo(evidence.changedAfter.getOrDefault(planned.query(), Long.MAX_VALUE));
                var copies = byConsoleAndQuery.getOrDefault(console + " " + following.query(), List.of());
                if (copies.isEmpty()) evidence.findings.add(Promise.EVIDENCE, "console " + console + " left no record");
                copies.forEach(copy -> streams.run(copy, following));
                timings.computeIfAbsent(following.query(), _ -> new Timing(evidence))
                        .add(console, following, copies);
            }
        var delays = new TreeMap<String, RunReport.Delays>();
        timings.forEach((query, timing) -> delays.put(query, timing.summary()));
        delays.forEach((query, summary) -> {
            if (summary.onTimePct() < evidence.scenario.expect().onTimePct())
                evidence.findings.add(
                        Promise.ON_TIME,
                        "%s had %.2f%% on time; the worst took %d ms, at %d s"
                                .formatted(query, summary.onTimePct(), summary.maxMs(), summary.worstSecond()));
        });
        return delays;
    }

    private RunReport report(
            long comparedAnswers,
            long exported,
            Map<String, RunReport.Delays> delays,
            RunReport.Usage usage,
            RunReport.@Nullable Replaced replaced) {
        List<Phase> phases = evidence.phases.keySet().stream()
                .map(name -> Phase.of(name, evidence, timings, usage))
                .toList();
        LimitCheck.check(phases, evidence);
        Clock clock = evidence.clock;
        int lag = ScheduleLag.worst(evidence.lag, clock.millisAt(0), evidence.endMillis);
        boolean timed = evidence.scenario.expect().timed();
        boolean starved = timed && lag > MOST_LAG_MILLIS;
        Predicate<Finding> counts = finding -> !finding.promise().dependsOnSpeed() || (timed && !starved);
        List<Finding> broken = evidence.findings.list().stream().filter(counts).toList();
        RunReport.Verdict otherwise = starved ? RunReport.Verdict.INVALID : RunReport.Verdict.HELD;
        return new RunReport(
                broken.isEmpty() ? otherwise : RunReport.Verdict.BROKEN,
                evidence.scenario.seed(),
                clock.firstMeasuredWindow(),
                broken,
                evidence.findings.list().stream().filter(counts.negate()).toList(),
                comparedAnswers,
                exported,
                evidence.seen,
                evidence.faults.stream()
                        .map(fault -> "%s from %.1f to %.1f s"
                                .formatted(
                                        fault.what(),
                                        clock.secondsAt(fault.fromMillis()),
                                        clock.secondsAt(fault.untilMillis())))
                        .toList(),
                lag,
                evidence.mainQuery(),
                delays,
                usage,
                replaced,
                phases);
    }
}
