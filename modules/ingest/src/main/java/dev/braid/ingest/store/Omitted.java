package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the outline of a {@link Page} knows of the records that it leaves out, in a twentieth of their memory: enough to
 * tell that a late batch is none of them, and overlaps none.
 */
final class Omitted {
    static final Omitted NONE = new Omitted(List.of());

    private static final int SOURCE_BYTES = 150;

    /** Half of each key, in order. */
    private final long[] keys;

    /** By {@link Label#rivalry}, the starts and ends of the stretches that its records cover: nearly always one. */
    private final Map<Object, long[]> covered = new HashMap<>();

    private long stretches;

    Omitted(List<Label> labels) {
        keys = labels.stream().mapToLong(label -> label.key().low()).sorted().toArray();
        labels.stream()
                .filter(label -> label.mayHaveRivals() && label.from() < label.until())
                .sorted(Comparator.comparingLong(Label::from))
                .forEach(this::cover);
    }

    boolean mayHave(Digest key) {
        return Arrays.binarySearch(keys, key.low()) >= 0;
    }

    boolean overlaps(Label label) {
        long[] bounds = covered.get(label.rivalry());
        for (int at = 0; bounds != null && at < bounds.length; at += 2)
            if (Math.max(bounds[at], label.from()) < Math.min(bounds[at + 1], label.until())) return true;
        return false;
    }

    long bytes() {
        return Long.BYTES * (keys.length + 2 * stretches) + (long) SOURCE_BYTES * covered.size();
    }

    private void cover(Label label) {
        long[] bounds = covered.getOrDefault(label.rivalry(), new long[0]);
        int end = bounds.length;
        if (end > 0 && bounds[end - 1] >= label.from()) {
            bounds[end - 1] = Math.max(bounds[end - 1], label.until());
            return;
        }
        bounds = Arrays.copyOf(bounds, end + 2);
        bounds[end] = label.from();
        bounds[end + 1] = label.until();
        covered.put(label.rivalry(), bounds);
        stretches++;
    }
}
