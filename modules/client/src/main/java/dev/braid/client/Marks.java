package dev.braid.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The last mark that each trio has given. With them, a trio whose disks have gone back learns that it has lost batches. */
final class Marks {
    private static final Pattern MARK = Pattern.compile("[!-9;-~]+:[!-~]+");

    private final Map<String, String> byTrio = new ConcurrentHashMap<>();

    void take(String mark) {
        if (mark.contains(":")) byTrio.put(trioOf(mark), mark);
    }

    /** Takes an earlier run's {@link #header}, which a power loss may have torn. */
    void recall(String header) {
        for (String mark : header.split(",", -1))
            if (MARK.matcher(mark).matches()) byTrio.putIfAbsent(trioOf(mark), mark);
    }

    String header() {
        return String.join(",", byTrio.values());
    }

    private static String trioOf(String mark) {
        return mark.substring(0, mark.indexOf(':'));
    }
}
