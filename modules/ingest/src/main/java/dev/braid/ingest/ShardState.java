package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.recovery.HighWater;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a member of one shard stands.
 *
 * @param members those that it knew its trio to have
 * @param oldestKept it has let earlier windows go, or 0
 * @param isPrepared it has merged, and lacks at most the catalog's word that the seat is its own
 * @param isRefusing its disk is full or stuck
 * @param lostMate see {@link Seating#lostMates}
 */
record ShardState(
        List<NodeId> members,
        TrioState standing,
        long oldestKept,
        long closedBefore,
        boolean hasLostHistory,
        boolean isPrepared,
        boolean isRefusing,
        boolean isBeingHedged,
        boolean isFilled,
        @Nullable NodeId lostMate,
        HighWater.Level highWater) {
    /** Of one that is still opening its log. */
    static final ShardState UNHEARD = new ShardState(
            List.of(),
            new TrioState("", false, false, List.of(), List.of(), 0, 0, null, List.of(), 0, false),
            0,
            0,
            false,
            false,
            false,
            false,
            false,
            null,
            HighWater.Level.NONE);
}
