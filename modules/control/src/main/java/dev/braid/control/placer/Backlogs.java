package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import java.util.HashMap;

/**
 * The frames that a later stage has yet to take are only in their producers' spools. A move that retires both twins drops those, and
 * the trios must then divide every such window again, just when the cluster is overloaded.
 */
final class Backlogs {
    private Backlogs() {}

    static boolean wouldBeDropped(ClusterView view, ClusterState state, Move move) {
        boolean retiresBoth = move.cause() == Move.Cause.RESLICE
                || (move.cause() == Move.Cause.IMPROVEMENT && move.leavers().size() > 1);
        return retiresBoth && existAt(view, state, move.partition());
    }

    /** Whether a later stage is well behind the slices that have these keys. */
    static boolean existAt(ClusterView view, ClusterState state, Partition keys) {
        if (!(state.findQuery(keys.query()) instanceof Query query)) return false;
        var behind = new HashMap<Partition, Long>();
        for (Replica replica : state.catalog().placement().ofQuery(query.id()))
            if (replica.serving())
                Lag.replicaBehind(view, query, ReplicaId.of(replica))
                        .ifPresent(windows -> behind.merge(replica.partition(), windows, Math::min));
        long own = behind.entrySet().stream()
                .filter(slice ->
                        Draft.sameZone(slice.getKey(), keys) && slice.getKey().overlaps(keys))
                .mapToLong(slice -> slice.getValue())
                .min()
                .orElse(Integer.MAX_VALUE);
        return behind.entrySet().stream()
                .anyMatch(
                        later -> later.getKey().stage() > keys.stage() && later.getValue() > own + Lag.ON_TIME_WINDOWS);
    }
}
