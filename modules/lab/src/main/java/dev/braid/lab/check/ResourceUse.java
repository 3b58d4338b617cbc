package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What a run used after its warm-up. */
final class ResourceUse {
    private static final double MIB = 1 << 20;

    private ResourceUse() {}

    static RunReport.Usage of(RunFacts evidence) throws IOException {
        long from = evidence.clock.firstMeasuredWindow();
        long until = Math.max(from + 1, evidence.lastWindow() + 1);
        var cpuMillis = new TreeMap<Long, Long>();
        var regionMbit = new TreeMap<String, Double>();
        var metered = new HashSet<String>();
        long resident = 0;
        for (ClusterRecord cluster : evidence.records.clusters()) {
            cluster.use()
                    .subMap(from, until)
                    .forEach((second, use) -> cpuMillis.merge(second - from, use.cpuMillis(), Long::sum));
            metered.add(cluster.host());
            for (ClusterRecord.Use use : cluster.use().values()) resident = Math.max(resident, use.residentMib());
            for (ClusterRecord.Traffic traffic :
                    cluster.traffic().subMap(from, until).values()) {
                if (traffic.dropped() > 0) evidence.seen.add("dropped_packets");
                traffic.bytes()
                        .forEach((pair, bytes) -> regionMbit.merge(pair, 8e-6 * bytes / (until - from), Double::sum));
            }
        }
        var rows = new TreeMap<Long, Long>();
        for (long window = from; window < until; window++)
            rows.put(window - from, evidence.input.measurementsBetween(1000 * window, Clock.endOf(window)));
        Histogram receipts = evidence.receipts.between(0, Long.MAX_VALUE);
        return new RunReport.Usage(
                total(rows.values()) / (until - from),
                receipts.getValueAtPercentile(50) / 1000.0,
                receipts.getValueAtPercentile(99) / 1000.0,
                evidence.plan.nodes().stream()
                        .filter(node -> metered.contains(node.host()))
                        .count(),
                total(cpuMillis.values()) / 1000.0 / (until - from),
                resident,
                regionMbit.values().stream().mapToDouble(Double::doubleValue).sum(),
                regionMbit,
                rows,
                cpuMillis,
                heaps(evidence));
    }

    /** Each node's live heap in MiB at each measurement, none of which may be far above its first. */
    private static Map<String, List<Double>> heaps(RunFacts evidence) {
        var heaps = new TreeMap<String, List<Double>>();
        for (ClusterRecord cluster : evidence.records.clusters())
            for (Map<String, Long> measured : cluster.liveHeaps())
                measured.forEach((node, bytes) ->
                        heaps.computeIfAbsent(node, _ -> new ArrayList<>()).add(Math.round(10 * bytes / MIB) / 10.0));
        heaps.forEach((node, sizes) -> {
            if (Collections.max(sizes)
                    > sizes.getFirst() * (1 + evidence.scenario.expect().heapGrowthPct() / 100))
                evidence.findings.add(Promise.HEAP, node + " went through " + sizes + " MiB");
        });
        return heaps;
    }

    static long total(Collection<Long> values) {
        return values.stream().mapToLong(Long::longValue).sum();
    }
}
