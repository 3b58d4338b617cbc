package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one member of a trio stands. It is safe to stop a member when the other two are whole and storing.
 *
 * @param ready it has merged the live windows since it started
 * @param whole it has merged all the kept windows too, and any that it has missed since
 * @param notStoring the members that can't take a copy as far as it knows, itself included
 * @param fenced the peer that a standing fence shuts out, if any
 * @param fitsFromWindow the log is about to outgrow its size unless earlier windows go, or 0
 * @param decision what became of a move of buckets that the catalog has only planned
 * @param bucketLoads the µs a second that each bucket costs this member, or empty if they cost next to nothing
 * @param ableShards the shards up to this number have buckets, or are fit to be given some
 * @param awaitsALease its first open window waits for sources that are within their own time, and not for an outage to end
 */
public record TrioState(
        String trio,
        boolean ready,
        boolean whole,
        List<NodeId> notStoring,
        List<NodeId> fenced,
        long sealedBefore,
        long fitsFromWindow,
        @Nullable Decision decision,
        List<Integer> bucketLoads,
        int ableShards,
        boolean awaitsALease) {
    /** @param move the window of the move */
    public record Decision(long move, boolean agreed) {}
}
