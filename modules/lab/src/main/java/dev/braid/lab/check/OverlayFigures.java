package dev.braid.lab.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.OverlaySample;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes said of their overlay over some seconds, as {@code scenarios/README.md} defines it. */
public record OverlayFigures(
        long routeChanges,
        int detouredFlows,
        long detouredStreams,
        int relays,
        double busiestRelayPct,
        long refusedBytes,
        long refusedClaims,
        double repairedPct) {
    private static final int MINUTE_SECONDS = 60;

    /** Asking every node each second is work for the nodes and the lab, so a run asks only if it must. */
    public static boolean areLimitedBy(Scenario scenario) {
        JsonNode figures = LabFiles.MAPPER.valueToTree(new OverlayFigures(0, 0, 0, 0, 0, 0, 0, 0));
        return scenario.phases().values().stream()
                .flatMap(phase -> Stream.concat(phase.atMost().keySet().stream(), phase.atLeast().keySet().stream()))
                .anyMatch(figures::has);
    }

    /** Null if no node was asked. */
    static @Nullable OverlayFigures of(RunFacts evidence, Period span) {
        long zero = evidence.clock.firstMeasuredWindow();
        // A sample is taken late in its second, so the one before the span is where its counters start.
        Collection<List<OverlaySample>> nodes = evidence.records.clusters().stream()
                .flatMap(cluster -> cluster.overlay().stream())
                .filter(sample -> sample.second() - zero >= span.from() - 1 && sample.second() - zero < span.until())
                .sorted(Comparator.comparing(OverlaySample::second))
                .collect(Collectors.groupingBy(OverlaySample::node))
                .values();
        if (nodes.isEmpty()) return null;
        var detoured = new HashSet<List<String>>();
        var relays = new HashSet<String>();
        var streamsBySecond = new HashMap<Long, Long>();
        for (List<OverlaySample> samples : nodes)
            for (OverlaySample sample : samples) {
                streamsBySecond.merge(sample.second(), detouredStreams(sample, evidence), Long::sum);
                for (OverlaySample.Flow flow : sample.flows()) {
                    if (!flow.detoured()) continue;
                    detoured.add(List.of(sample.node(), flow.to()));
                    flow.paths().forEach(relays::addAll);
                }
            }
        long mostRelayed = nodes.stream()
                .mapToLong(samples -> growth(List.of(samples), "relayed_bytes_total"))
                .max()
                .orElse(0);
        long repaired = growth(nodes, "frames_total{repaired=\"true\"}");
        return new OverlayFigures(
                nodes.stream()
                        .mapToLong(OverlayFigures::mostChangesInAMinute)
                        .max()
                        .orElse(0),
                detoured.size(),
                streamsBySecond.values().stream().max(Comparator.naturalOrder()).orElse(0L),
                relays.size(),
                percent(mostRelayed, growth(nodes, "relayed_bytes_total")),
                growth(nodes, "refused_bytes_total"),
                growth(nodes, "refused_claims_total"),
                percent(repaired, repaired + growth(nodes, "frames_total{repaired=\"false\"}")));
    }

    /** A node counts its streams by region, so only the regions to which all its flows take detours count. */
    private static long detouredStreams(OverlaySample sample, RunFacts evidence) {
        var allDetoured = new HashMap<String, Boolean>();
        for (OverlaySample.Flow flow : sample.flows())
            allDetoured.merge(evidence.node(flow.to()).region(), flow.detoured(), Boolean::logicalAnd);
        return allDetoured.entrySet().stream()
                .filter(Map.Entry::getValue)
                .mapToLong(region -> sample.metric("region_subscribers{region=\"" + region.getKey() + "\"}"))
                .sum();
    }

    private static long mostChangesInAMinute(List<OverlaySample> samples) {
        var counted = new HashMap<String, Long>();
        var changesByFlow = new HashMap<String, TreeMap<Long, Long>>();
        long most = 0;
        for (OverlaySample sample : samples)
            for (OverlaySample.Flow flow : sample.flows()) {
                Long before = counted.put(flow.to(), flow.changes());
                if (before == null) continue;
                var changes = changesByFlow.computeIfAbsent(flow.to(), _ -> new TreeMap<>());
                changes.merge(sample.second(), growth(before, flow.changes()), Long::sum);
                // Two samples 59 s apart have less than a minute between them, however late the second one was.
                most = Math.max(
                        most,
                        ResourceUse.total(changes.tailMap(sample.second() - MINUTE_SECONDS + 1, false)
                                .values()));
            }
        return most;
    }

    private static long growth(Collection<List<OverlaySample>> nodes, String metric) {
        long total = 0;
        for (List<OverlaySample> samples : nodes)
            for (int i = 1; i < samples.size(); i++)
                total +=
                        growth(samples.get(i - 1).metric(metric), samples.get(i).metric(metric));
        return total;
    }

    /** A counter that has fallen has started again. */
    private static long growth(long before, long after) {
        return after < before ? after : after - before;
    }

    String describe() {
        return "%d route changes a minute, %d flows and %d streams on detours, %d relays (the busiest had %.0f%%), %,d bytes and %d claims refused, %.1f%% of frames repaired"
                .formatted(
                        routeChanges,
                        detouredFlows,
                        detouredStreams,
                        relays,
                        busiestRelayPct,
                        refusedBytes,
                        refusedClaims,
                        repairedPct);
    }

    private static double percent(long part, long whole) {
        return whole == 0 ? 0 : 100.0 * part / whole;
    }
}
