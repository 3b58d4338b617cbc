package dev.braid.simulator.cluster;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** How often things happened in some runs. A storm that never does a thing proves nothing about it. */
public final class Census {
    public static final String FAULT = "fault";
    public static final String CONFIRMED = "confirmed";

    private final SortedMap<String, Long> counts = new TreeMap<>();

    public void add(String group, String what) {
        add(group, what, 1);
    }

    public void add(String group, String what, long times) {
        if (times > 0) counts.merge(group + ": " + what, times, Long::sum);
    }

    public synchronized void addAll(Census other) {
        other.counts.forEach((name, times) -> counts.merge(name, times, Long::sum));
    }

    /** @param name as in {@link #happened} */
    public long count(String name) {
        return counts.getOrDefault(name, 0L);
    }

    public long total(String group) {
        return counts.entrySet().stream()
                .filter(count -> count.getKey().startsWith(group + ": "))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Each as "group: what". */
    public Set<String> happened() {
        return counts.keySet();
    }

    @Override
    public String toString() {
        var text = new StringBuilder();
        counts.forEach((name, times) -> text.append("%12d  %s%n".formatted(times, name)));
        return text.toString();
    }
}
