package dev.braid.cluster;

import dev.braid.wire.Windows;
import java.util.Collections;
import java.util.List;

/**
 * Gives some buckets to another shard of their site, for the batches that begin in a window or later.
 *
 * @param window it also names the move, since each of a site's moves has a later one than the last
 * @param buckets in order
 * @param agreed false while the move is only planned, and the two trios may yet cancel it
 */
public record BucketMove(long window, String oldShard, String newShard, List<Integer> buckets, boolean agreed) {
    /** How far ahead a move is planned. Batches may end 10 s ahead, so the trios have the rest to agree. */
    public static final int LEAD_WINDOWS = 18;

    public long startMillis() {
        return Windows.startMillis(window);
    }

    /** Where the old trio's log has the vote on it, which must be kept while the move is only planned. */
    public long voteWindow() {
        return window - 2 * LEAD_WINDOWS;
    }

    public boolean moves(int bucket) {
        return Collections.binarySearch(buckets, bucket) >= 0;
    }

    public boolean involves(String shard) {
        return oldShard.equals(shard) || newShard.equals(shard);
    }

    public boolean involvesAShardOf(String trio) {
        return Shard.trioOf(oldShard).equals(trio) || Shard.trioOf(newShard).equals(trio);
    }
}
