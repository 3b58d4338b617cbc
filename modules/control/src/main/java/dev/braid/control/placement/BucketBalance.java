package dev.braid.control.placement;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses buckets to move from a site's heavier shards to its lightest. A bucket weighs its load and a little more, so one rule fills a
 * new one, empties a retired trio and relieves a hot one, and an idle site stays as it is.
 */
public final class BucketBalance {
    public record Choice(String from, String to, List<Integer> buckets) {}

    /** In µs a second. All of a site's buckets then weigh an eighth of a core, and less load than that moves little. */
    private static final long IDLE_WEIGHT = 1000;

    /** A shard that weighs this share of another takes nothing from it. */
    private static final double CLOSE_ENOUGH = 0.75;

    /** A sample that misses its weight by less leaves two shards close enough. */
    private static final double SAMPLE_TOLERANCE = 0.1;

    /** The loop of a trio's first shard also passes every batch and receipt on. */
    private static final int RELAYED_FOR_ONE_FILED = 8;

    private final Buckets buckets;
    private final long[] loads;
    private final List<String> retired;
    private final long mean;
    private final boolean hasEmptyShard;

    /** @param loads what each bucket costs its trio, in µs a second */
    public BucketBalance(Site site, long[] loads) {
        buckets = site.buckets();
        this.loads = loads;
        retired = site.trios().stream().filter(Trio::retired).map(Trio::name).toList();
        hasEmptyShard = site.shards().stream().anyMatch(shard -> !isRetired(shard) && weightOfBuckets(shard) == 0);
        mean = site.shards().stream().mapToLong(this::weight).sum()
                / site.shards().stream().filter(shard -> !isRetired(shard)).count();
    }

    public boolean isRetired(String shard) {
        return retired.contains(Shard.trioOf(shard));
    }

    /** The next move among some of the shards, at a window. Null if none would help. Within a trio, sources keep their nodes. */
    public @Nullable Choice next(List<String> among, long window) {
        String lightest = among.stream()
                .filter(shard -> !isRetired(shard))
                .min(Comparator.comparingLong(this::weight))
                .orElse(null);
        if (lightest == null) return null;
        boolean isPremature = hasEmptyShard && weightOfBuckets(lightest) > 0 && hasGivenLately(lightest, window);
        return among.stream()
                .filter(shard -> isRetired(shard) || !isPremature)
                .sorted(Comparator.comparing(this::isRetired)
                        .thenComparing(shard -> Shard.trioOf(shard).equals(Shard.trioOf(lightest)))
                        .thenComparingLong(this::weight)
                        .reversed())
                .map(shard -> new Choice(shard, lightest, surplus(shard, weight(lightest), window)))
                .filter(choice -> !choice.buckets.isEmpty())
                .findFirst()
                .orElse(null);
    }

    /** Buckets that went to such a shard while an empty one is still starting would have to rest there before they could move on. */
    private boolean hasGivenLately(String shard, long window) {
        return buckets.moves().stream()
                .anyMatch(move -> move.oldShard().equals(shard) && window - move.window() < Buckets.REST_WINDOWS);
    }

    private List<Integer> surplus(String shard, long lightest, long window) {
        List<Integer> movable = buckets.ownedBy(shard)
                .filter(bucket -> buckets.mayMove(bucket, window))
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(this::weight).reversed())
                .toList();
        if (isRetired(shard)) {
            List<Integer> share = fitting(movable, mean - lightest);
            return share.isEmpty() ? movable : share;
        }
        long own = weight(shard);
        if (lightest >= CLOSE_ENOUGH * own) return List.of();
        long room = Math.min(own - mean, mean - lightest);
        if (lightest == 0 && crossSection(movable, room) instanceof List<Integer> sample) return sample;
        List<Integer> toTheMean = fitting(movable, room);
        return toTheMean.isEmpty() ? fitting(movable, (own - lightest) / 2) : toTheMean;
    }

    /**
     * Heavy and light buckets alike, so that a new shard gets its share of the sources too, and stays even when their loads change. Null if
     * a few buckets are so heavy that such a sample misses the weight.
     */
    private @Nullable List<Integer> crossSection(List<Integer> heaviestFirst, long room) {
        int size = heaviestFirst.size();
        int count = Math.clamp(Math.round((double) size * room / Math.max(1, weight(heaviestFirst))), 0, size);
        List<Integer> sample = IntStream.range(0, count)
                .mapToObj(i -> heaviestFirst.get((2 * i + 1) * size / (2 * count)))
                .toList();
        return Math.abs(weight(sample) - room) < SAMPLE_TOLERANCE * room ? sample : null;
    }

    /** The first of some buckets that fit into a weight together. */
    private List<Integer> fitting(List<Integer> heaviestFirst, long room) {
        var chosen = new ArrayList<Integer>();
        for (int bucket : heaviestFirst) {
            if (weight(bucket) > room) continue;
            chosen.add(bucket);
            room -= weight(bucket);
        }
        return chosen;
    }

    private long weight(String shard) {
        if (buckets.addedTo(shard).isEmpty()) return weightOfBuckets(shard);
        return weightOfBuckets(shard)
                + buckets.shardsOf(shard).stream()
                                .mapToLong(this::weightOfBuckets)
                                .sum()
                        / RELAYED_FOR_ONE_FILED;
    }

    private long weightOfBuckets(String shard) {
        return buckets.ownedBy(shard).mapToLong(this::weight).sum();
    }

    private long weight(List<Integer> some) {
        return some.stream().mapToLong(this::weight).sum();
    }

    private long weight(int bucket) {
        return IDLE_WEIGHT + loads[bucket];
    }
}
