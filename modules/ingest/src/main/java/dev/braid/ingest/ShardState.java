package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import java.util.List;

/**
 * How a member of one shard stands.
 *
 * @param members those that it knew its trio to have
 * @param oldestKept it has let earlier windows go, or 0
 */
record ShardState(
        List<NodeId> members,
        TrioState standing,
        long oldestKept,
        long closedBefore,
        boolean hasLostHistory,
        boolean isBeingHedged) {
    /** Of one that is still opening its log. */
    static final ShardState UNHEARD = new ShardState(
            List.of(),
            new TrioState("", false, false, List.of(), List.of(), 0, 0, null, List.of(), 0),
            0,
            0,
            false,
            false);
}
