package dev.braid.lab.net;

import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Scenario;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when each packet arrives, if it does. It has no sockets and no clock. Nodes go by their index in the plan. */
final class Wan {
    static final long DROPPED = Long.MIN_VALUE;
    private static final int HEADER_BYTES = 28;
    private static final int USUAL_SECONDS = 10;
    private static final double FARTHEST_RADIANS = 2.9;

    private final Scenario.Network network;
    private final List<Plan.Node> nodes;
    private final Map<String, Plan.Site> sites = new HashMap<>();
    private final RandomGenerator random;
    private final Map<String, long[]> bytesByRegions = new TreeMap<>();
    private final Queue<Map<String, Long>> recentTraffic = new ArrayDeque<>();
    private final Map<Lane, Impairment> impairments = new HashMap<>();
    private final @Nullable Path[] paths;
    private List<Condition> conditions;

    /** The paths that share one impairment's queue and bursts. */
    private record Lane(Condition condition, String direction) {}

    private static final class Path {
        long delayNanos;
        long jitterNanos;
        long lastArrival = Long.MIN_VALUE;
        long[] bytes = new long[1];
        final List<Impairment> impairments = new ArrayList<>();
    }

    Wan(Plan plan) {
        network = plan.scenario().network();
        nodes = plan.nodes();
        plan.sites().forEach(site -> sites.put(site.name(), site));
        random = new SplittableRandom(plan.scenario().seed());
        paths = new Path[nodes.size() * nodes.size()];
        conditions = network.conditions();
    }

    /** Replaces the faults in force. The scenario's lasting conditions stay. */
    void faults(List<Condition> faults) {
        conditions =
                Stream.concat(network.conditions().stream(), faults.stream()).toList();
        impairments.keySet().removeIf(lane -> !conditions.contains(lane.condition()));
        Arrays.fill(paths, null);
    }

    /** The sites with a condition on some path between their own nodes. */
    Set<String> impairedSites() {
        var impaired = new HashSet<String>();
        for (Condition condition : conditions)
            for (Plan.Node from : nodes)
                for (Plan.Node to : nodes)
                    if (from.site().equals(to.site()) && !from.equals(to) && joins(condition.between(), from, to))
                        impaired.add(from.site());
        return impaired;
    }

    long arrivalNanos(int from, int to, int payloadBytes, long nowNanos) {
        Path path = paths[from * nodes.size() + to];
        if (path == null) paths[from * nodes.size() + to] = path = resolve(nodes.get(from), nodes.get(to));
        int bytes = payloadBytes + HEADER_BYTES;
        path.bytes[0] += bytes;
        long leaves = nowNanos;
        for (Impairment impairment : path.impairments) {
            leaves = impairment.pass(bytes, leaves);
            if (leaves == DROPPED) return DROPPED;
        }
        long jitter = path.jitterNanos == 0 ? 0 : random.nextLong(path.jitterNanos);
        // Jitter comes from queues along one route, which keep packets in order.
        path.lastArrival = Math.max(path.lastArrival, leaves + path.delayNanos + jitter);
        return path.lastArrival;
    }

    /** The bytes offered between regions since the last call, which must come each second. */
    Map<String, Long> takeTraffic() {
        var traffic = new TreeMap<String, Long>();
        bytesByRegions.forEach((regions, bytes) -> {
            traffic.put(regions, bytes[0]);
            bytes[0] = 0;
        });
        recentTraffic.add(traffic);
        if (recentTraffic.size() > USUAL_SECONDS) recentTraffic.remove();
        return traffic;
    }

    private double usualMbit(String regions) {
        return recentTraffic.stream()
                .mapToDouble(second -> 8e-6 * second.getOrDefault(regions, 0L))
                .average()
                .orElse(0);
    }

    private Path resolve(Plan.Node from, Plan.Node to) {
        var path = new Path();
        boolean farApart = !from.site().equals(to.site());
        boolean betweenRegions = !from.region().equals(to.region());
        String regions = from.region() + ">" + to.region();
        if (betweenRegions) path.bytes = bytesByRegions.computeIfAbsent(regions, _ -> new long[1]);
        double delayMs = farApart ? delayMs(site(from), site(to)) : 0;
        double jitterMs = farApart ? network.jitterMs() : 0;
        for (Condition condition : conditions) {
            boolean forward = joins(condition.between(), from, to);
            if (!forward && (condition.oneWay() || !joins(condition.between(), to, from))) continue;
            if (condition.perRegionPair() && !betweenRegions) continue;
            var lane = new Lane(condition, condition.perRegionPair() ? regions : String.valueOf(forward));
            path.impairments.add(
                    impairments.computeIfAbsent(lane, _ -> new Impairment(condition, usualMbit(regions), random)));
            delayMs += condition.delayMs();
            jitterMs += condition.jitterMs();
        }
        path.delayNanos = Math.round(1e6 * delayMs);
        path.jitterNanos = Math.round(1e6 * jitterMs);
        return path;
    }

    /** Facing a place, {@code *} means all the others; facing itself, every other site. */
    private static boolean joins(List<String> between, Plan.Node from, Plan.Node to) {
        String near = between.get(0);
        String far = between.get(1);
        if (near.equals("*") && far.equals("*")) return !from.site().equals(to.site());
        if (near.equals("*")) return to.isIn(far) && !from.isIn(far);
        return from.isIn(near) && (far.equals("*") ? !to.isIn(near) : to.isIn(far));
    }

    private Plan.Site site(Plan.Node node) {
        return Objects.requireNonNull(sites.get(node.site()));
    }

    private double delayMs(Plan.Site a, Plan.Site b) {
        double latitudeA = Math.toRadians(a.latitude());
        double latitudeB = Math.toRadians(b.latitude());
        double cosine = Math.sin(latitudeA) * Math.sin(latitudeB)
                + Math.cos(latitudeA) * Math.cos(latitudeB) * Math.cos(Math.toRadians(a.longitude() - b.longitude()));
        double share = Math.min(1, Math.acos(Math.clamp(cosine, -1, 1)) / FARTHEST_RADIANS);
        return network.leastDelayMs() + share * (network.mostDelayMs() - network.leastDelayMs());
    }
}
