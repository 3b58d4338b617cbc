package dev.braid.ingest.store;

import dev.braid.cluster.Shard;
import java.util.Arrays;

/**
 * Scales a shard's limits on memory down if the trio has more shards than its smallest heap has room for, as after a restart with less.
 * The peers' heaps count too, since they store whatever this member takes.
 */
public final class HeapShare {
    private static final int OWN = 2;

    private final long[] heapBytes = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
    private long smallestBytes = Long.MAX_VALUE;
    private int shards = 1;
    private int shardsWithRoom = 1;

    public void configure(long ownHeapBytes, int trioShards) {
        shards = trioShards;
        noteHeap(OWN, ownHeapBytes);
    }

    public void noteHeap(int slot, long bytes) {
        heapBytes[slot] = bytes;
        smallestBytes = Arrays.stream(heapBytes).min().orElseThrow();
        shardsWithRoom = Math.clamp(smallestBytes / Shard.HEAP_BYTES, 1, shards);
    }

    /** This shard's part of a fraction of the smallest heap. */
    public long partOfHeap(int divisor) {
        return smallestBytes / divisor / shards;
    }

    /** This shard's part of a limit that is made for a whole member. */
    public long of(long limit) {
        return shardsWithRoom == shards ? limit : limit * shardsWithRoom / shards;
    }
}
