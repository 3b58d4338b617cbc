package dev.braid.runner;

import java.util.Map;
import java.util.TreeMap;

/** Some windows, as the spans that they make up. */
final class WindowSet {
    private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

    void add(long first, long last) {
        Map.Entry<Long, Long> near;
        while ((near = lastByFirst.floorEntry(last + 1)) != null && near.getValue() >= first - 1) {
            first = Math.min(first, near.getKey());
            last = Math.max(last, near.getValue());
            lastByFirst.remove(near.getKey());
        }
        lastByFirst.put(first, last);
    }

    boolean containsAll(long first, long last) {
        Map.Entry<Long, Long> span = lastByFirst.floorEntry(first);
        return first > last || (span != null && span.getValue() >= last);
    }

    /** Whether, from one window to another, it has one that the other set lacks. */
    boolean exceeds(WindowSet other, long first, long last) {
        for (Map.Entry<Long, Long> span :
                lastByFirst.headMap(last, true).reversed().entrySet()) {
            if (span.getValue() < first) break;
            if (!other.containsAll(Math.max(first, span.getKey()), Math.min(last, span.getValue()))) return true;
        }
        return false;
    }
}
