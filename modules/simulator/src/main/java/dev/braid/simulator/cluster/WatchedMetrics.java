package dev.braid.simulator.cluster;

import dev.braid.platform.Metrics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;

/** Takes from a node's metrics what shows that it noticed a fault, and its gauges. */
public final class WatchedMetrics implements Metrics {
    private static final Set<String> COUNTED = Set.of(
            "braid_ingest_damaged_records_total",
            "braid_ingest_fetched_records_total",
            "braid_ingest_given_up_total",
            "braid_overlay_rejected_datagrams_total",
            "braid_replica_rebuilds_total",
            "braid_site_windows_shared_total",
            "braid_site_stages_set_apart_total",
            "braid_replica_starts_total");

    private final Census census;
    private final Map<String, DoubleSupplier> gauges = new HashMap<>();

    WatchedMetrics(Census census) {
        this.census = census;
    }

    boolean isPlacer() {
        return read("braid_placer") > 0;
    }

    /** A gauge that has no labels, or 0 if the node has none of that name. */
    public double read(String name) {
        return gauges.getOrDefault(name, () -> 0).getAsDouble();
    }

    @Override
    public Counter counter(String name, String help, String... labels) {
        if (name.equals("braid_placer_faults_total"))
            return _ -> {
                throw new Violation("placer-fault", "the placer met an exception, which its log has");
            };
        if (name.equals("braid_guesses_total"))
            return amount -> census.add("guess", labels[1] + " " + labels[3], amount);
        if (!COUNTED.contains(name)) return NONE.counter(name, help);
        // Only these labels have a few values that say what happened. The others name queries and trios.
        String what = labels.length == 2 && List.of("reason", "from", "way").contains(labels[0])
                ? name + " " + labels[1]
                : name;
        return amount -> census.add("metric", what, amount);
    }

    @Override
    public void gauge(String name, String help, DoubleSupplier value, String... labels) {
        if (labels.length == 0) gauges.put(name, value);
    }

    @Override
    public Timing timing(String name, String help, String... labels) {
        return NONE.timing(name, help);
    }
}
