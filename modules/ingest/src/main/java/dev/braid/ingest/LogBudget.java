package dev.braid.ingest;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** The size that a node's logs may have together. Each says once a second what it takes, from its own loop. */
final class LogBudget {
    /** @param freedBefore how many bytes go with the windows before each */
    record Use(SortedMap<Long, Long> freedBefore, long bytes, long bytesPerWindow) {}

    final long limitBytes;

    private final Map<String, Use> byLog = new ConcurrentSkipListMap<>();

    LogBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void note(String log, Use use) {
        byLog.put(log, use);
    }

    void forget(String log) {
        byLog.remove(log);
    }

    long bytes() {
        return bytesOf(_ -> true);
    }

    long bytesOf(Predicate<String> logs) {
        return byLog.entrySet().stream()
                .filter(log -> logs.test(log.getKey()))
                .mapToLong(log -> log.getValue().bytes)
                .sum();
    }

    long bytesPerWindow() {
        return byLog.values().stream().mapToLong(Use::bytesPerWindow).sum();
    }

    /** The first window from which the logs fit in a size, or 0 if they do whole. */
    long fitsFrom(long bytes) {
        var freedBefore = new TreeMap<Long, Long>();
        for (Use use : byLog.values())
            use.freedBefore.forEach((window, freed) -> freedBefore.merge(window, freed, Long::sum));
        long kept = 0;
        for (var newest : freedBefore.descendingMap().entrySet()) {
            kept += newest.getValue();
            if (kept > bytes) return newest.getKey();
        }
        return 0;
    }
}
