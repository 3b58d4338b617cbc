package dev.braid.client;

import java.util.LinkedHashMap;
import java.util.regex.Pattern;

/** The last mark that each trio has given. With them, a trio whose disks have gone back learns that it has lost batches. */
final class Marks {
    private static final Pattern MARK = Pattern.compile("[!-9;-~]+:[!-~]+");

    /** A node refuses a request whose headers pass 8 KiB, and then no receipt could bring a shorter mark. */
    private static final int MOST_CHARS = 4096;

    /** The newest comes last. */
    private final LinkedHashMap<String, String> byTrio = new LinkedHashMap<>();

    synchronized void take(String mark) {
        if (mark.contains(":")) byTrio.putLast(trioOf(mark), mark);
    }

    /** Takes an earlier run's {@link #header}, which a power loss may have torn. */
    synchronized void recall(String header) {
        for (String mark : header.split(",", -1))
            if (MARK.matcher(mark).matches()) byTrio.putIfAbsent(trioOf(mark), mark);
    }

    /** The newest that fit. */
    synchronized String header() {
        String header = "";
        for (String mark : byTrio.sequencedValues().reversed())
            if (mark.length() + 1 + header.length() <= MOST_CHARS)
                header = header.isEmpty() ? mark : mark + "," + header;
        return header;
    }

    private static String trioOf(String mark) {
        return mark.substring(0, mark.indexOf(':'));
    }
}
