package dev.braid.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Finding;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.OverlaySample;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.ReceiptTimes;
import dev.braid.lab.record.RowsDigest;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.record.WatchRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from the records of a perfect run, and plants one flaw at a time. */
class CheckTest {
    private static final long START = 1_800_000_000L;
    private static final int WINDOWS = 8;
    private static final int VICTIM = 5;
    private static final List<WatchRecord.Answer> RIGHT = new ArrayList<>();
    private static Plan plan;

    @TempDir
    static Path scratch;

    private final List<WatchRecord.Answer> answers = new ArrayList<>(RIGHT);
    private final Map<Integer, List<Long>> lateWindows = new HashMap<>();
    private final List<Integer> withoutReceipt = new ArrayList<>();
    private final List<WatchRecord.Alarm> alarms = new ArrayList<>();
    private final List<WatchRecord.Silence> silences = new ArrayList<>();
    private final SortedMap<Long, Integer> lag = new TreeMap<>();
    private final List<Map<String, Long>> heaps = new ArrayList<>();
    private final List<OverlaySample> overlay = new ArrayList<>();
    private final List<ClusterRecord.Departure> departures = new ArrayList<>();
    private int[] steps = {1, 1, 1, 1, 1, 1, 1, 1};
    private final int[] delays = {300, 300, 300, 300, 300, 300, 300, 300};
    private final int[] flags = new int[WINDOWS];

    private static Plan planWith(List<String> settings) throws IOException {
        String yaml = """
                {seed: 7, warm_up: 1, duration: 7, cluster: {sites: 2}, probes: {count: 4, rows_per_second: 2000,
                 churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}},
                 data: {prefixes: 200}, consoles: {count: 1, sites: 1}, queries: {lanternet: [anomalies, region_health]}}
                """;
        return PlanBuilder.of(ScenarioFile.parse(yaml, settings), Hosts.thisMachine(), 7000, true);
    }

    @BeforeAll
    static void askTheOracle() throws IOException, SQLException {
        plan = planWith(List.of());
        Clock clock = Clock.of(plan.scenario(), START);
        var input = new Input(plan, clock, List.of(new CheckTest().load()));
        try (var oracle = new Oracle(plan, clock, input, List.of(), scratch)) {
            for (long window = START; window < START + WINDOWS; window++) {
                oracle.advanceTo(window);
                for (CheckedQuery query : CheckedQuery.standing(plan.scenario())) {
                    var rows = oracle.answer(query, List.of());
                    RIGHT.add(new WatchRecord.Answer(
                            query.name(), window, RowsDigest.of(rows), rows.size(), 0, List.of()));
                }
            }
        }
    }

    @Test
    void aPerfectRunHolds() throws IOException {
        RunReport report = check();
        assertThat(report.verdict()).isEqualTo(RunReport.Verdict.HELD);
        assertThat(report.comparedAnswers()).isEqualTo(2 * WINDOWS);
        assertThat(report.mainDelays().p99Ms()).isEqualTo(300);
        assertThat(report.usage().rowsPerSecond()).isEqualTo(2000);
    }

    @Test
    void aPhaseHasOnlyItsOwnFigures() throws IOException {
        delays[WINDOWS - 1] = 900;
        var check = new Check(plan, records());
        check.addPhase("calm", new Period(0, 5));
        check.addPhase("slow", new Period(5, 7));
        RunReport report = check.run(List.of(new Period(0, 1), new Period(5, 7)), scratch);
        assertThat(report.comparedAnswers()).isEqualTo(6);
        assertThat(report.phases()).extracting(Phase::maxMs).containsExactly(300L, 900L);
        assertThat(report.phases())
                .extracting(phase -> Math.round(phase.receiptP99Ms()))
                .containsExactly(2L, 90L);
    }

    @Test
    void catchesAPhaseOutsideItsLimits() throws IOException {
        delays[WINDOWS - 2] = 400;
        delays[WINDOWS - 1] = 900;
        assertThat(brokenBy("at_most: {max_ms: 900, next_worst_ms: 400, p99_rise_ms: 600}"))
                .isEmpty();
        assertThat(brokenBy("at_most: {p99_rise_ms: 599}")).containsExactly(Promise.LIMITS);
        assertThat(brokenBy("at_least: {next_worst_ms: 401}")).containsExactly(Promise.LIMITS);
        assertThat(brokenBy("at_most: {misspelt: 1}")).containsExactly(Promise.EVIDENCE);
        assertThat(brokenBy("at_most: {route_changes: 4}")).as("with no sample").containsExactly(Promise.EVIDENCE);
    }

    @Test
    void countsAFlowsChangesInItsWorstMinuteThoughItsCounterRestarts() throws IOException {
        Map.of(-5, 7, 0, 7, 10, 8, 80, 10, 90, 1, 100, 3, 150, 4).forEach((second, changes) -> {
            var flow = new OverlaySample.Flow("nyc-1", List.of(List.of("ams-2")), "", changes);
            var metrics =
                    Map.of("region_subscribers{region=\"north_america\"}", 6L, "refused_bytes_total", 100L + second);
            overlay.add(new OverlaySample(START + 1 + second, "ams-1", metrics, List.of(flow)));
        });
        var check = new Check(plan, records());
        check.addPhase("all", new Period(0, 200));
        assertThat(check.run(new Period(0, 1), scratch).phases().getFirst().overlay())
                .isEqualTo(new OverlayFigures(5, 1, 6, 1, 0, 150, 0, 0));
    }

    @Test
    void nodesAreAskedForTheirRoutesOnlyIfALimitNeedsThem() throws IOException {
        assertThat(asksNodes("at_most: {p99_ms: 850}")).isFalse();
        assertThat(asksNodes("at_most: {route_changes: 4}")).isTrue();
        assertThat(asksNodes("at_least: {relays: 6}")).isTrue();
    }

    private boolean asksNodes(String limits) throws IOException {
        return OverlayFigures.areLimitedBy(planWith(List.of("phases={all: {from: 0, until: 5, " + limits + "}}"))
                .scenario());
    }

    private List<Promise> brokenBy(String limits) throws IOException {
        var phases = "phases={calm: {from: 0, until: 5}, slow: {from: 5, until: 7, " + limits + "}}";
        return new Check(planWith(List.of(phases)), records())
                .run(new Period(0, 1), scratch).broken().stream()
                        .map(Finding::promise)
                        .toList();
    }

    @Test
    void catchesAWrongWindow() throws IOException {
        answers.add(changed(answers.remove(2 * VICTIM), 1, List.of()));
        assertBreaks(Promise.EXACT);
    }

    @Test
    void catchesConsolesThatDisagreeOutsideTheSample() throws IOException {
        answers.add(changed(answers.get(2 * VICTIM), 1, List.of()));
        RunReport report = new Check(plan, records()).run(new Period(1, 2), scratch);
        assertThat(report.broken()).extracting(Finding::promise).containsExactly(Promise.EXACT);
    }

    @Test
    void catchesRowsThatCountedThoughTheirReceiptSaidLate() throws IOException {
        lateWindows.put(4 * VICTIM + 1, List.of(START + VICTIM));
        assertBreaks(Promise.EXACT, Promise.NO_LATE_ROWS);
    }

    @Test
    void catchesASiteLeftOutUnasked() throws IOException {
        answers.add(changed(answers.remove(2 * VICTIM), 0, List.of("nyc")));
        assertBreaks(Promise.EXACT, Promise.SITES);
    }

    @Test
    void catchesAGap() throws IOException {
        steps = new int[] {1, 1, 1, 2, 1, 1, 1};
        assertBreaks(Promise.NO_GAP, Promise.ON_TIME);
    }

    @Test
    void catchesAStreamThatEndsEarly() throws IOException {
        steps = new int[] {1, 1, 1};
        assertBreaks(Promise.NO_GAP, Promise.ON_TIME);
    }

    @Test
    void catchesARepeat() throws IOException {
        steps[WINDOWS - 1] = 0;
        assertThat(check().count(Promise.NO_REPEAT)).isEqualTo(2);
    }

    @Test
    void catchesLateBeforeTheDeadline() throws IOException {
        flags[VICTIM] = WatchRecord.LATE;
        assertBreaks(Promise.NO_FALSE_ALARM);
    }

    @Test
    void catchesStaleBeforeTheDeadline() throws IOException {
        alarms.add(new WatchRecord.Alarm(Clock.endOf(START + VICTIM) + 1999, START + VICTIM));
        assertBreaks(Promise.NO_FALSE_ALARM);
    }

    @Test
    void catchesAnOverdueWindowThatLacksEitherFlag() throws IOException {
        delays[WINDOWS - 1] = 3000;
        for (int only : new int[] {WatchRecord.LATE, WatchRecord.WHILE_STALE}) {
            flags[WINDOWS - 1] = only;
            assertBreaks(Promise.PROMPT_FLAGS, Promise.ON_TIME);
        }
        flags[WINDOWS - 1] = WatchRecord.LATE | WatchRecord.WHILE_STALE;
        assertBreaks(Promise.PROMPT_FLAGS, Promise.ON_TIME);
        alarms.add(new WatchRecord.Alarm(Clock.endOf(START + WINDOWS - 1) + 2001, START + WINDOWS - 1));
        assertBreaks(Promise.ON_TIME);
    }

    @Test
    void catchesASilentConnection() throws IOException {
        silences.add(new WatchRecord.Silence(1000 * (START + 3), 1000 * (START + 5)));
        assertBreaks(Promise.PROMPT_FLAGS);
    }

    @Test
    void catchesABatchWithNoReceipt() throws IOException {
        withoutReceipt.add(4 * VICTIM + 1);
        assertBreaks(Promise.RECEIPT);
    }

    @Test
    void catchesAReplicaReplacedWhileAnotherRegionsSiteIsLeftOut() throws IOException {
        long millis = 1000 * (START + VICTIM);
        departures.add(new ClusterRecord.Departure("anomalies stage 2", "europe", "ams-1", millis, millis + 999));
        departures.add(new ClusterRecord.Departure("anomalies stage 2", "north_america", "nyc-1", millis, millis));
        assertThat(check().replaced()).isEqualTo(new RunReport.Replaced(2, 0));
        answers.replaceAll(answer -> answer.window() == START + VICTIM ? changed(answer, 0, List.of("nyc")) : answer);
        RunReport report = check();
        assertThat(report.replaced()).isEqualTo(new RunReport.Replaced(2, 1));
        assertThat(report.broken()).extracting(Finding::promise).contains(Promise.REPLICAS_STAY);
    }

    @Test
    void catchesAGrowingHeap() throws IOException {
        heaps.addAll(List.of(Map.of("ams-1", 100L << 20), Map.of("ams-1", 126L << 20)));
        assertBreaks(Promise.HEAP);
    }

    @Test
    void aStarvedRunIsInvalidUnlessAnAnswerIsWrong() throws IOException {
        lag.put(START + 3, 900);
        assertThat(check().verdict()).isEqualTo(RunReport.Verdict.INVALID);
        catchesAWrongWindow();
    }

    @Test
    void nothingHoldsWithARecordMissing() throws IOException {
        assertThatThrownBy(() ->
                        new Check(plan, new RunRecords(List.of(), records().watches(), List.of())))
                .hasMessageContaining("load record of 127.0.0.1 is missing");
        RunReport report =
                new Check(plan, new RunRecords(List.of(load()), List.of(), List.of())).run(new Period(0, 1), scratch);
        assertThat(report.broken()).extracting(Finding::promise).contains(Promise.EVIDENCE);
    }

    private void assertBreaks(Promise... promises) throws IOException {
        RunReport report = check();
        assertThat(report.broken()).extracting(Finding::promise).containsExactly(promises);
        assertThat(report.verdict()).isEqualTo(RunReport.Verdict.BROKEN);
    }

    private RunReport check() throws IOException {
        records().write(scratch);
        var check = new Check(plan, RunRecords.read(List.of(scratch)));
        return check.run(check.usualSpan(), scratch);
    }

    private RunRecords records() {
        var connections = List.of(new WatchRecord.Connection("ams-1", 1000 * START));
        var streams = CheckedQuery.standing(plan.scenario()).stream()
                .map(query -> new WatchRecord.Subscription(
                        0, query.name(), START, steps, delays, flags, connections, alarms, silences))
                .toList();
        return new RunRecords(
                List.of(load()),
                List.of(new WatchRecord(Hosts.LOOPBACK, START, answers, streams, lag, List.of(), new TreeMap<>())),
                List.of(new ClusterRecord(
                        Hosts.LOOPBACK,
                        List.of(),
                        new TreeMap<>(),
                        heaps,
                        new TreeMap<>(),
                        overlay,
                        departures,
                        List.of())));
    }

    private LoadRecord load() {
        var sent = PlannedSource.allOf(plan).stream()
                .map(source -> source.index() == 0
                        ? new LoadRecord.Sent(
                                0, 4 * WINDOWS + 1, true, 1000 * START, lateWindows, Map.of(), withoutReceipt)
                        : new LoadRecord.Sent(
                                source.index(), 4 * WINDOWS + 1, true, 1000 * START, Map.of(), Map.of(), List.of()))
                .toList();
        var receipts = new ReceiptTimes();
        receipts.add(0, 2000);
        receipts.add(5, 90_000);
        return new LoadRecord(
                Hosts.LOOPBACK,
                START,
                1000 * (START + WINDOWS),
                sent,
                receipts.encode(),
                new TreeMap<>(),
                1,
                1,
                lag,
                List.of());
    }

    private static WatchRecord.Answer changed(WatchRecord.Answer right, long digestChange, List<String> leftOut) {
        return new WatchRecord.Answer(
                right.query(), right.window(), right.digest() + digestChange, right.rows(), 0, leftOut);
    }
}
