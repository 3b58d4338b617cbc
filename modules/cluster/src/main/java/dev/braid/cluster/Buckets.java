package dev.braid.cluster;

import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which {@link Shard} of a site's trios keeps a batch. A source hashes to a bucket for good, and a bucket has one shard for each
 * stretch of time.
 *
 * @param founders the trios that the site began with. They take the buckets in turn, so a source begins at its hash modulo their number.
 * @param owners each bucket's shard before the moves
 * @param moves oldest first. Only the last can be one that is not agreed yet.
 * @param newestPlan the window of the last move that was ever planned, or 0
 * @param added the shards besides each trio's first, in the order of their numbers
 */
public record Buckets(
        List<String> founders, List<String> owners, List<BucketMove> moves, long newestPlan, List<Shard> added) {
    /** A bucket stays for longer than a batch can span, so no batch reaches across two of its moves. */
    public static final int REST_WINDOWS = 301;

    private static final int LEAST_COUNT = 120;

    public static Buckets dealtTo(List<String> founders) {
        int count = founders.isEmpty() ? 0 : founders.size() * Math.ceilDiv(LEAST_COUNT, founders.size());
        List<String> owners = IntStream.range(0, count)
                .mapToObj(bucket -> founders.get(bucket % founders.size()))
                .toList();
        return new Buckets(founders, owners, List.of(), 0, List.of());
    }

    public int count() {
        return owners.size();
    }

    public List<Shard> addedTo(String trio) {
        return added.stream().filter(shard -> shard.trio().equals(trio)).toList();
    }

    /** The names of all of a trio's shards. */
    public List<String> shardsOf(String trio) {
        return Stream.concat(Stream.of(trio), addedTo(trio).stream().map(Shard::name))
                .toList();
    }

    /** With as many new shards as a trio lacks of a number. They have no buckets yet. */
    public Buckets withShards(String trio, int count, long firstWindow) {
        var shards = new ArrayList<>(added);
        for (int number = shardsOf(trio).size() + 1; number <= count; number++)
            shards.add(new Shard(trio, number, firstWindow, Shard.UNUSED));
        return new Buckets(founders, owners, moves, newestPlan, List.copyOf(shards));
    }

    public Buckets withoutShards() {
        return new Buckets(founders, owners, moves, newestPlan, List.of());
    }

    /** The first window in which a shard may have rows, or {@link Shard#UNUSED}. The site may have agreed to a move that is only planned here. */
    public long mayHaveRowsFrom(Shard shard) {
        return planned() instanceof BucketMove plan && plan.newShard().equals(shard.name())
                ? Math.min(shard.usedFromWindow(), plan.window())
                : shard.usedFromWindow();
    }

    /** Whether one shard has always had every bucket, so that nobody need hash a source. */
    public boolean isUndivided() {
        return founders.size() == 1 && newestPlan == 0;
    }

    public int bucketOf(String source) {
        return Math.floorMod(Digest.of(source).low(), count());
    }

    /** The trio that a bucket began at. */
    public String founderOf(int bucket) {
        return founders.get(bucket % founders.size());
    }

    /** The shard for a batch that begins at this time. */
    public String ownerAt(int bucket, long millis) {
        return lastMoveBy(bucket, millis) instanceof BucketMove move ? move.newShard() : owners.get(bucket);
    }

    /** The shard that has a bucket once all agreed moves have happened. */
    public String finalOwner(int bucket) {
        return ownerAt(bucket, Long.MAX_VALUE);
    }

    /** The buckets that a shard has once all agreed moves have happened. */
    public IntStream ownedBy(String trio) {
        return IntStream.range(0, count()).filter(bucket -> finalOwner(bucket).equals(trio));
    }

    /** A bucket's last agreed move up to a time. */
    public @Nullable BucketMove lastMoveBy(int bucket, long millis) {
        for (int i = moves.size() - 1; i >= 0; i--) {
            BucketMove move = moves.get(i);
            if (move.agreed() && move.startMillis() <= millis && move.moves(bucket)) return move;
        }
        return null;
    }

    /** A bucket's first move after a time, agreed or not. */
    public @Nullable BucketMove firstMoveAfter(int bucket, long millis) {
        for (BucketMove move : moves) if (move.startMillis() > millis && move.moves(bucket)) return move;
        return null;
    }

    public boolean mayMove(int bucket, long window) {
        return !(lastMoveBy(bucket, Long.MAX_VALUE) instanceof BucketMove last)
                || window >= last.window() + REST_WINDOWS;
    }

    /** The move that is neither agreed nor cancelled. */
    public @Nullable BucketMove planned() {
        return moves.isEmpty() || moves.getLast().agreed() ? null : moves.getLast();
    }

    public Buckets planning(long window, String oldShard, String newShard, List<Integer> buckets) {
        boolean fits = buckets.stream()
                .allMatch(
                        bucket -> mayMove(bucket, window) && finalOwner(bucket).equals(oldShard));
        if (planned() != null || window <= newestPlan || !fits)
            throw new IllegalStateException("a move from " + oldShard + " at " + window + " can't follow " + moves);
        var move = new BucketMove(
                window, oldShard, newShard, buckets.stream().sorted().toList(), false);
        return new Buckets(
                founders, owners, Stream.concat(moves.stream(), Stream.of(move)).toList(), window, added);
    }

    /** With the planned move agreed, or else cancelled. */
    public Buckets deciding(boolean agreed) {
        var decided = new ArrayList<>(moves);
        BucketMove plan = decided.removeLast();
        if (agreed) decided.add(new BucketMove(plan.window(), plan.oldShard(), plan.newShard(), plan.buckets(), true));
        List<Shard> shards = added.stream()
                .map(shard -> agreed && shard.name().equals(plan.newShard()) ? shard.usedFrom(plan.window()) : shard)
                .toList();
        return new Buckets(founders, owners, List.copyOf(decided), newestPlan, shards);
    }

    /** As if the oldest move had always held, for when no earlier batch is taken any more. */
    public Buckets forgettingOldestMove() {
        var later = new ArrayList<>(owners);
        for (int bucket : moves.getFirst().buckets())
            later.set(bucket, moves.getFirst().newShard());
        return new Buckets(
                founders, List.copyOf(later), List.copyOf(moves.subList(1, moves.size())), newestPlan, added);
    }
}
