package dev.braid.replica.site;

import dev.braid.frame.Batch;
import dev.braid.platform.Loop;
import java.util.List;

/** Says into how many shares a site stage's next window is divided, by what the last ones cost. See journal/shards.md. */
final class Division {
    /** A stage that has stopped dividing forgets by this much a window what merging cost, and so tries again. */
    private static final double FORGETTING = 0.99;

    private final Loop loop;
    private long lastScanNanos;
    private long scanNanos;

    /** What merging one share costs, as a part of the whole scan. */
    private double mergeRatio;

    Division(Loop loop) {
        this.loop = loop;
    }

    /** One of so many runs of batches that have about as many rows each. */
    static List<Batch> share(List<Batch> batches, int index, int shares) {
        long rows = rows(batches);
        int until = index == shares - 1 ? batches.size() : after(batches, rows * (index + 1) / shares);
        return batches.subList(after(batches, rows * index / shares), until);
    }

    static long rows(List<Batch> batches) {
        long rows = 0;
        for (Batch batch : batches) rows += batch.rowCount();
        return rows;
    }

    /** A window takes scan / shares + merge * (shares - 1), which is least at the root of their ratio. */
    int shares() {
        return Math.clamp(Math.round(Math.sqrt(1 / mergeRatio)), 1, loop.threadsFor(scanNanos));
    }

    void measured(int shares, long allScansNanos, long mergeNanos) {
        // One slow window may have run cold code.
        scanNanos = Math.min(allScansNanos, lastScanNanos);
        lastScanNanos = allScansNanos;
        mergeRatio = shares == 1
                ? mergeRatio * FORGETTING
                : (mergeRatio + (double) mergeNanos / (shares - 1) / (double) Math.max(1, allScansNanos)) / 2;
    }

    /** How many batches it takes to have so many rows. */
    private static int after(List<Batch> batches, long rows) {
        int count = 0;
        for (long left = rows; left > 0; count++) left -= batches.get(count).rowCount();
        return count;
    }
}
