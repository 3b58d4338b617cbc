package dev.braid.control.catalog;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An operator's word that a stage of a query is to have at least so many slices. It outlasts the query's versions.
 *
 * @param zone a region's name, or null for all the stage's zones
 */
public record SliceOrder(String query, int stage, @Nullable String zone, int slices) {
    public static final int MOST = 64;

    /** With a key for every other row, merging so many takes about as long as a slice may. */
    private static final double ROWS_PER_SLICE = 500_000;

    public static int most(Topology topology) {
        return Math.clamp(topology.nodes().size() / 2, 1, MOST);
    }

    /** For so many rows a second, shared evenly among a query's trios. Regions have many keys in common, so a global stage is like the largest. */
    public static List<SliceOrder> forPeak(Topology topology, Query query, double rowsPerSecond) {
        List<Trio> trios = query.trios().stream().map(topology::trio).toList();
        var rows = new TreeMap<String, Double>();
        for (Trio trio : trios)
            rows.merge(topology.site(trio.site()).region(), rowsPerSecond / trios.size(), Double::sum);
        rows.put("", rows.values().stream().reduce(0.0, Math::max));
        var orders = new ArrayList<SliceOrder>();
        List<Stage> stages = query.plan().stages();
        for (int stage = 0; stage < stages.size(); stage++)
            for (String zone : stages.get(stage).splittable() ? Zones.of(topology, query, stage) : List.<String>of()) {
                int slices = Math.clamp(Math.round(rows.getOrDefault(zone, 0.0) / ROWS_PER_SLICE), 1, most(topology));
                if (slices > 1) orders.add(new SliceOrder(query.name(), stage, zone.isEmpty() ? null : zone, slices));
            }
        return orders;
    }

    /** The load that the orders for a region's stages prepare for, in rows a second at each of its trios. */
    public static double rowsPerTrio(ClusterState state, String region) {
        int slices = state.sliceOrders().stream()
                .filter(order -> region.equals(order.zone()))
                .mapToInt(SliceOrder::slices)
                .reduce(0, Math::max);
        long trios = state.topology().trios().stream()
                .filter(trio -> state.topology().site(trio.site()).region().equals(region))
                .count();
        return slices * ROWS_PER_SLICE / (double) Math.max(1, trios);
    }

    public boolean covers(int otherStage, String otherZone) {
        return stage == otherStage && (zone == null || zone.equals(otherZone));
    }
}
