package dev.braid.replica;

import dev.braid.ingest.SealedLog;
import dev.braid.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The sources that a frame leaves out. Merging is a union, so a source counts once however many paths its rows took, and also if two trios
 * have awaited it around a move of its bucket.
 *
 * @param missingSources 1 by a hash of each source, or else their number by {@code trio/stream}
 */
public record Coverage(SortedMap<String, Integer> missingSources) {
    public static final Coverage COMPLETE = new Coverage(Collections.emptySortedMap());

    /** Each adds 15 bytes to its window's frames, so a number stands for more, unless another trio may count the same ones. */
    private static final int MOST_NAMED = 1000;

    public static Coverage of(
            String site, String trio, String stream, SealedLog.SealedWindow window, boolean isOnlyTrio) {
        return of(site, trio, stream, window.missingSources(), window.absences().sources(), isOnlyTrio);
    }

    /** The names may be fewer than the count. */
    public static Coverage of(
            String site, String trio, String stream, int count, List<String> names, boolean isOnlyTrio) {
        if (count == 0) return COMPLETE;
        var missing = new TreeMap<String, Integer>();
        if (names.size() != count || (isOnlyTrio && count > MOST_NAMED)) missing.put(trio + "/" + stream, count);
        else for (String name : names) missing.put(hash(site + "/" + stream + "/" + name), 1);
        return new Coverage(missing);
    }

    public Coverage merge(Coverage other) {
        if (other.missingSources.isEmpty()) return this;
        var union = new TreeMap<>(missingSources);
        union.putAll(other.missingSources);
        return new Coverage(union);
    }

    public int totalMissing() {
        int total = 0;
        for (int missing : missingSources.values()) total += missing;
        return total;
    }

    private static String hash(String source) {
        return Long.toUnsignedString(Digest.of(source).high(), Character.MAX_RADIX);
    }
}
