package dev.braid.cluster;

/**
 * A further log of a trio, with its own buckets and seals, which each member runs on a loop of its own. A trio's first shard needs no
 * record: it bears the trio's name, and is always in use. See journal/shards.md.
 *
 * @param firstWindow the first that it seals
 * @param usedFromWindow that of the first agreed move of buckets to it, or {@link #UNUSED}
 */
public record Shard(String trio, int number, long firstWindow, long usedFromWindow) {
    public static final int FIRST = 1, MOST = 16;
    public static final long UNUSED = Long.MAX_VALUE;

    /** Each has the caches and limits of a whole member, which are made to fit in this. */
    public static final long HEAP_BYTES = 384 << 20;

    private static final char SEPARATOR = '/';

    public static String nameOf(String trio, int number) {
        return number == FIRST ? trio : trio + SEPARATOR + number;
    }

    public static String trioOf(String shard) {
        int end = shard.indexOf(SEPARATOR);
        return end < 0 ? shard : shard.substring(0, end);
    }

    public String name() {
        return nameOf(trio, number);
    }

    Shard usedFrom(long window) {
        return new Shard(trio, number, firstWindow, Math.min(usedFromWindow, window));
    }
}
