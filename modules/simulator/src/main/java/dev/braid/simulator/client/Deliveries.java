package dev.braid.simulator.client;

import dev.braid.results.ResultWindow;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Windows;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the consoles got. Every copy of a window must be the same. */
public final class Deliveries {
    /** A window's first copy at one console site. */
    private record Arrival(String query, long window, String site) {}

    private final SortedMap<String, SortedMap<Long, ResultWindow>> byQuery = new TreeMap<>();
    private final Map<Arrival, Long> delays = new LinkedHashMap<>();

    public void add(String query, String site, ResultWindow window, long nowMillis) {
        ResultWindow first =
                byQuery.computeIfAbsent(query, _ -> new TreeMap<>()).putIfAbsent(window.window(), window);
        if (first != null && !describe(first).equals(describe(window)))
            throw new Violation(
                    "consoles-disagree",
                    query + " window " + window.window() + " was " + describe(first) + ", and at " + site + " "
                            + describe(window));
        delays.putIfAbsent(
                new Arrival(query, window.window(), site),
                nowMillis - Windows.endMillis(window.window() + window.latenessWindows()));
    }

    public SortedMap<Long, ResultWindow> of(String query) {
        return byQuery.getOrDefault(query, new TreeMap<>());
    }

    public Set<String> queries() {
        return byQuery.keySet();
    }

    /** The windows from this one on that reached some console site after their deadline. */
    public List<String> lateFrom(long window) {
        return delays.entrySet().stream()
                .filter(delay -> delay.getKey().window() >= window && delay.getValue() > Windows.DEADLINE_MILLIS)
                .map(delay -> delay.getKey() + " after " + delay.getValue() + " ms")
                .toList();
    }

    /** The delay of each window's first copy at each console site, in ascending order. */
    public long[] delaysMillis() {
        return delays.values().stream().mapToLong(Long::longValue).sorted().toArray();
    }

    private static String describe(ResultWindow window) {
        return new String(window.rowsJson(), StandardCharsets.UTF_8) + " missing " + window.missingSources()
                + " without " + window.leftOutSites() + (window.partial() ? ", partial" : "");
    }
}
