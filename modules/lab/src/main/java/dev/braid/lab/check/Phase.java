package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Query;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Lag;
import java.io.PrintStream;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The figures of some seconds of a run. Delays are the main query's, but for the slowest query's p99. */
public record Phase(
        String name,
        Span seconds,
        long rowsPerSecond,
        long p50Ms,
        long p99Ms,
        long maxMs,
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
        int labLagMs) {

    static Phase of(String name, Evidence evidence, Map<String, Timing> timings, Report.Usage usage) {
        Span span = Objects.requireNonNull(evidence.phases.get(name));
        long length = Math.max(1, span.until() - span.from());
        long zero = evidence.clock.firstMeasuredWindow();
        var cpuMillis = new TreeMap<String, Long>(Map.of("none", 0L));
        long resident = 0;
        long bytes = 0;
        for (ClusterRecord cluster : evidence.records.clusters())
            for (ClusterRecord.Use use : cluster.use()
                    .subMap(zero + span.from(), zero + span.until())
                    .values()) {
                cpuMillis.merge(cluster.host(), use.cpuMillis(), Long::sum);
                resident = Math.max(resident, use.residentMib());
                bytes += use.regionBytes();
            }
        var busiest = Collections.max(cpuMillis.entrySet(), Map.Entry.comparingByValue());
        var slowest = Collections.max(
                timings.entrySet(),
                Comparator.comparing(query -> query.getValue().during(span).getValueAtPercentile(99)));
        Histogram main = Objects.requireNonNull(
                        timings.get(Query.standing(evidence.scenario).getFirst().name()))
                .during(span);
        Histogram receipts = evidence.receipts.between(span.from(), span.until());
        return new Phase(
                name,
                span,
                Costs.total(usage.rowsBySecond()
                                .subMap(span.from(), span.until())
                                .values())
                        / length,
                main.getValueAtPercentile(50),
                main.getValueAtPercentile(99),
                main.getMaxValue(),
                main.getTotalCount() == 0 ? 0 : main.getPercentileAtOrBelowValue(Clock.DEADLINE_MILLIS),
                slowest.getKey(),
                slowest.getValue().during(span).getValueAtPercentile(99),
                receipts.getValueAtPercentile(50) / 1000.0,
                receipts.getValueAtPercentile(99) / 1000.0,
                Costs.total(cpuMillis.values()) / 1000.0 / length,
                busiest.getKey(),
                busiest.getValue() / 1000.0 / length,
                resident,
                8e-6 * bytes / length,
                Lag.worst(evidence.lag, 1000 * (zero + span.from()), 1000 * (zero + span.until()) - 1));
    }

    static void print(List<Phase> phases, PrintStream out) {
        out.println(
                "Phase            Rows/s    p50    p99  Worst  On time  Receipts, ms   Cores    MiB  Mbit/s    Lag  Busiest host, slowest query's p99");
        for (Phase phase : phases)
            out.printf(
                    "%-12s %,10d %6d %6d %6d %7.2f%% %6.1f %6.1f %7.2f %6d %7.1f %6d  %s %.2f, %s %d%n",
                    phase.name,
                    phase.rowsPerSecond,
                    phase.p50Ms,
                    phase.p99Ms,
                    phase.maxMs,
                    phase.onTimePct,
                    phase.receiptP50Ms,
                    phase.receiptP99Ms,
                    phase.cpuCores,
                    phase.mostResidentMib,
                    phase.regionMbit,
                    phase.labLagMs,
                    phase.busiestHost,
                    phase.busiestCores,
                    phase.slowestQuery,
                    phase.slowestP99Ms);
    }
}
