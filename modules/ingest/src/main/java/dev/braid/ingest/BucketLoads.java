package dev.braid.ingest;

import dev.braid.cluster.Buckets;
import dev.braid.frame.Batch;
import dev.braid.platform.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Estimates what each bucket's batches cost a member, from those that it takes. The placer moves buckets by that. */
final class BucketLoads {
    private static final long PERIOD_NANOS = 10_000_000_000L;

    /** A core takes about 40,000 small batches a second, or 10 million rows in large ones. */
    private static final long BATCH_NANOS = 25_000, ROW_NANOS = 100;

    /** A hundredth of a core moves no bucket, and isn't worth a place in every report. */
    private static final long LEAST_NANOS = PERIOD_NANOS / 100;

    /** A prime, since sources take turns. */
    private static final int SAMPLED_ONE_IN = 13;

    private final Loop loop;
    private final long[] nanos;
    private long sinceNanos;
    private long batches;
    private List<Integer> microsPerSecond = List.of();

    BucketLoads(Loop loop, int buckets) {
        this.loop = loop;
        nanos = new long[buckets];
        sinceNanos = loop.nanos();
    }

    void add(int bucket, Batch batch) {
        nanos[bucket] += nanosFor(batch);
    }

    /** The same for a site whose sources nobody else hashes. */
    void sample(Buckets buckets, Batch batch) {
        if (++batches % SAMPLED_ONE_IN == 0)
            nanos[buckets.bucketOf(batch.source())] += SAMPLED_ONE_IN * nanosFor(batch);
    }

    private static long nanosFor(Batch batch) {
        return BATCH_NANOS + ROW_NANOS * batch.rowCount();
    }

    static List<Integer> sum(List<List<Integer>> ofShards) {
        List<List<Integer>> busy =
                ofShards.stream().filter(loads -> !loads.isEmpty()).toList();
        return IntStream.range(0, busy.isEmpty() ? 0 : busy.getFirst().size())
                .mapToObj(bucket ->
                        busy.stream().mapToInt(loads -> loads.get(bucket)).sum())
                .toList();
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
