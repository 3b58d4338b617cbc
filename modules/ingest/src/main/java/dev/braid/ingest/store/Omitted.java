package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.Arrays;
import java.util.List;

/**
 * What the outline of a {@link Page} knows of the records that it leaves out, in a thirtieth of their memory: enough to
 * tell that a late batch is none of them, and overlaps none. It holds hashes, so only a "no" is certain.
 */
final class Omitted {
    static final Omitted NONE = new Omitted(0, 0, List.of());

    private static final long PAGE_MILLIS = Page.WINDOWS * Windows.LENGTH_MILLIS;
    private static final int TIME_BITS = 13, TIME_MASK = (1 << TIME_BITS) - 1;
    private static final long RIVALRY_MASK = -1L << (2 * TIME_BITS);

    private final long startMillis;
    private final long multiplier;

    /** In order. */
    private final int[] keys;

    /** In order, each a {@link Label#rivalry}, and the start and end of a stretch of the page that its records cover. Nearly all have one. */
    private final long[] covered;

    Omitted(long page, long salt, List<Entry> entries) {
        startMillis = page * PAGE_MILLIS;
        multiplier = salt | 1;
        keys = new int[entries.size()];
        var stretches = new long[keys.length];
        int count = 0;
        for (int i = 0; i < keys.length; i++) {
            Label label = entries.get(i).label();
            keys[i] = hash(label.key());
            if (label.mayHaveRivals() && label.from() < label.until()) stretches[count++] = stretchOf(label);
        }
        Arrays.sort(keys);
        Arrays.sort(stretches, 0, count);
        covered = joined(stretches, count);
    }

    boolean mayHave(Digest key) {
        return Arrays.binarySearch(keys, hash(key)) >= 0;
    }

    /** For a label that touches the page. Two records that overlap, and both touch it, overlap within it. */
    boolean mayOverlap(Label label) {
        if (covered.length == 0) return false;
        long own = stretchOf(label), rivalry = own & RIVALRY_MASK;
        // No stretch is empty, so the search finds where this rivalry's begin.
        for (int at = ~Arrays.binarySearch(covered, rivalry);
                at < covered.length && (covered[at] & RIVALRY_MASK) == rivalry;
                at++)
            if (Math.max(from(covered[at]), from(own)) < Math.min(until(covered[at]), until(own))) return true;
        return false;
    }

    long bytes() {
        return (long) Integer.BYTES * keys.length + (long) Long.BYTES * covered.length;
    }

    private static long[] joined(long[] stretches, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long next = stretches[i], last = kept == 0 ? ~next : stretches[kept - 1];
            if (((last ^ next) & RIVALRY_MASK) != 0 || until(last) < from(next)) stretches[kept++] = next;
            else stretches[kept - 1] += Math.max(0, until(next) - until(last));
        }
        return Arrays.copyOf(stretches, kept);
    }

    private long stretchOf(Label label) {
        return (label.rivalryHash(multiplier) & RIVALRY_MASK)
                | within(label.from()) << TIME_BITS
                | within(label.until());
    }

    private long within(long millis) {
        return Math.clamp(millis - startMillis, 0, PAGE_MILLIS);
    }

    private static long from(long stretch) {
        return stretch >> TIME_BITS & TIME_MASK;
    }

    private static long until(long stretch) {
        return stretch & TIME_MASK;
    }

    private int hash(Digest key) {
        return (int) ((key.low() * multiplier) >> Integer.SIZE);
    }
}
