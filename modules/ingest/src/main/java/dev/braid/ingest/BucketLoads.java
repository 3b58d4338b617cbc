package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.platform.Loop;
import java.util.Arrays;
import java.util.List;

/** Estimates what each bucket's batches cost a member, from those that it takes. The placer moves buckets by that. */
final class BucketLoads {
    private static final long PERIOD_NANOS = 10_000_000_000L;

    /** A core takes about 40,000 small batches a second, or 10 million rows in large ones. */
    private static final long BATCH_NANOS = 25_000, ROW_NANOS = 100;

    /** A hundredth of a core moves no bucket, and isn't worth a place in every report. */
    private static final long LEAST_NANOS = PERIOD_NANOS / 100;

    private final Loop loop;
    private final long[] nanos;
    private long sinceNanos;
    private List<Integer> microsPerSecond = List.of();

    BucketLoads(Loop loop, int buckets) {
        this.loop = loop;
        nanos = new long[buckets];
        sinceNanos = loop.nanos();
    }

    void add(int bucket, Batch batch) {
        nanos[bucket] += BATCH_NANOS + ROW_NANOS * batch.rowCount();
    }

    /** For each bucket over the last whole period, or empty if all together cost next to nothing. */
    List<Integer> microsPerSecond() {
        return microsPerSecond;
    }

    void tick() {
        long elapsedNanos = loop.nanos() - sinceNanos;
        if (elapsedNanos < PERIOD_NANOS) return;
        microsPerSecond = Arrays.stream(nanos).sum() < LEAST_NANOS
                ? List.of()
                : Arrays.stream(nanos)
                        .mapToObj(spent -> (int) (spent * 1_000_000 / elapsedNanos))
                        .toList();
        Arrays.fill(nanos, 0);
        sinceNanos += elapsedNanos;
    }
}
