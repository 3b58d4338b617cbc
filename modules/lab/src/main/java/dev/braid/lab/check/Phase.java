package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.ScheduleLag;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The figures of some seconds of a run. Delays are one query's, but for the slowest query's p99. */
public record Phase(
        String name,
        Period seconds,
        long rowsPerSecond,
        long savedRowsPerSecond,
        String query,
        long p50Ms,
        long p99Ms,
        long p99RiseMs,
        long maxMs,
        long nextWorstMs,
        double onTimePct,
        String slowestQuery,
        long slowestP99Ms,
        double receiptP50Ms,
        double receiptP99Ms,
        double cpuCores,
        String busiestHost,
        double busiestCores,
        long mostResidentMib,
        double regionMbit,
        double trafficRatio,
        long droppedPackets,
        int labLagMs,
        @Nullable OverlayFigures overlay) {

    static Phase of(String name, RunFacts evidence, Map<String, Timing> timings, RunReport.Usage usage) {
        Scenario.Phase wanted = evidence.phase(name);
        Period span = Period.of(wanted);
        Scenario.Phase other = wanted.against() == null
                ? evidence.phases.values().iterator().next()
                : evidence.phase(wanted.against());
        Period against = Period.of(other);
        String query = Objects.requireNonNullElse(wanted.query(), evidence.mainQuery());
        long length = Math.max(1, span.until() - span.from());
        long zero = evidence.clock.firstMeasuredWindow();
        var cpuMillis = new TreeMap<String, Long>(Map.of("none", 0L));
        long resident = 0;
        for (ClusterRecord cluster : evidence.records.clusters())
            for (ClusterRecord.Use use : cluster.use()
                    .subMap(zero + span.from(), zero + span.until())
                    .values()) {
                cpuMillis.merge(cluster.host(), use.cpuMillis(), Long::sum);
                resident = Math.max(resident, use.residentMib());
            }
        var busiest = Collections.max(cpuMillis.entrySet(), Map.Entry.comparingByValue());
        var slowest = Collections.max(
                timings.entrySet(),
                Comparator.comparing(each -> each.getValue().during(span).getValueAtPercentile(99)));
        Timing timing = Objects.requireNonNull(timings.get(query));
        Timing otherTiming = Objects.requireNonNull(
                timings.get(wanted.against() == null || other.query() == null ? query : other.query()));
        Histogram main = timing.during(span);
        double mbit = regionMbit(evidence, span, wanted.cable());
        double otherMbit = regionMbit(evidence, against, wanted.cable());
        Histogram receipts = evidence.receipts.between(span.from(), span.until());
        return new Phase(
                name,
                span,
                ResourceUse.total(usage.rowsBySecond()
                                .subMap(span.from(), span.until())
                                .values())
                        / length,
                evidence.records.loads().stream()
                                .mapToLong(load -> ResourceUse.total(load.savedRowsBySecond()
                                        .subMap(span.from(), span.until())
                                        .values()))
                                .sum()
                        / length,
                query,
                main.getValueAtPercentile(50),
                main.getValueAtPercentile(99),
                main.getValueAtPercentile(99) - otherTiming.during(against).getValueAtPercentile(99),
                main.getMaxValue(),
                timing.nextWorstMillis(span),
                main.getTotalCount() == 0 ? 0 : main.getPercentileAtOrBelowValue(Clock.DEADLINE_MILLIS),
                slowest.getKey(),
                slowest.getValue().during(span).getValueAtPercentile(99),
                receipts.getValueAtPercentile(50) / 1000.0,
                receipts.getValueAtPercentile(99) / 1000.0,
                ResourceUse.total(cpuMillis.values()) / 1000.0 / length,
                busiest.getKey(),
                busiest.getValue() / 1000.0 / length,
                resident,
                mbit,
                otherMbit == 0 ? 0 : mbit / otherMbit,
                traffic(evidence, span)
                        .mapToLong(ClusterRecord.Traffic::dropped)
                        .sum(),
                ScheduleLag.worst(evidence.lag, 1000 * (zero + span.from()), 1000 * (zero + span.until()) - 1),
                OverlayFigures.of(evidence, span));
    }

    /** The emulator counts the bytes, and where there is none the nodes do. */
    private static double regionMbit(RunFacts evidence, Period span, @Nullable String cable) {
        long from = evidence.clock.firstMeasuredWindow() + span.from();
        long until = evidence.clock.firstMeasuredWindow() + span.until();
        long bytes = traffic(evidence, span)
                .mapToLong(second -> cable == null
                        ? ResourceUse.total(second.bytes().values())
                        : second.bytes().getOrDefault(cable, 0L))
                .sum();
        for (ClusterRecord cluster : evidence.records.clusters())
            for (ClusterRecord.Use use : cluster.use().subMap(from, until).values()) bytes += use.regionBytes();
        return 8e-6 * bytes / Math.max(1, until - from);
    }

    private static Stream<ClusterRecord.Traffic> traffic(RunFacts evidence, Period span) {
        return evidence.records.clusters().stream()
                .flatMap(cluster -> cluster.traffic().values().stream())
                .filter(traffic -> span.contains(traffic.second() - evidence.clock.firstMeasuredWindow()));
    }
}
