package dev.braid.lab.record;

import java.util.List;
import java.util.Map;

/** What one node said of its overlay in an epoch second: its metrics, less their common prefix, and its flows. */
public record OverlaySample(long second, String node, Map<String, Long> metrics, List<Flow> flows) {
    /** A line of {@code braid routes --node}. Each path is its relays. */
    public record Flow(String to, List<List<String>> paths, String reason, long changes) {
        public boolean detoured() {
            return paths.stream().anyMatch(relays -> !relays.isEmpty());
        }
    }

    public long metric(String name) {
        return metrics.getOrDefault(name, 0L);
    }
}
