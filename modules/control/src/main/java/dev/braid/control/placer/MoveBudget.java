package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Move;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Limits the moves under way. A joiner with history must fetch it, which costs CPU on its node and on those that feed it.
 * So each move takes a share of what it loads, and the less it is needed, the fewer other moves it may share that with.
 */
final class MoveBudget {
    private static final int MOST_MOVES_AT_LEAST = 4;
    private static final int NODES_PER_MOVE = 10;
    private static final int NODES_PER_CATCH_UP = 250;
    private static final int MOST_REPAIRS_ON_A_NODE = 2;

    enum Need {
        /** Results wait for it, so nothing limits it. */
        OUTAGE,
        /** It brings back a lost twin. */
        REDUNDANCY,
        /** It splits a slice that is hot, or as an operator has asked. It takes turns only with its region's other splits. */
        CAPACITY,
        OPTIONAL
    }

    private enum Kind {
        CLUSTER,
        /** A split catches up in several new slices at once. */
        RESLICING,
        ZONE,
        NODE
    }

    private record Resource(Kind kind, String name) {}

    private final ClusterState state;
    private final Map<Resource, Integer> used = new HashMap<>();

    MoveBudget(ClusterState state, List<Move> underWay) {
        this.state = state;
        for (Move move : underWay) take(Need.OUTAGE, move);
    }

    /** Counts the move, unless there is no room for it. */
    boolean take(Need need, Move move) {
        return take(need, move.partition(), move.cause(), Migrations.nodes(move.joiners()));
    }

    boolean take(Need need, Partition partition, Move.Cause cause, List<NodeId> joiners) {
        var resources = new HashSet<>(List.of(new Resource(Kind.CLUSTER, "")));
        if (hasHistory(state, partition)) {
            resources.add(new Resource(Kind.ZONE, partition.zone()));
            if (cause == Move.Cause.RESLICE) resources.add(new Resource(Kind.RESLICING, partition.zone()));
            for (NodeId joiner : joiners) resources.add(new Resource(Kind.NODE, joiner.name()));
        }
        if (resources.stream().anyMatch(resource -> used.getOrDefault(resource, 0) >= limit(need, resource.kind())))
            return false;
        for (Resource resource : resources) used.merge(resource, 1, Integer::sum);
        return true;
    }

    static boolean hasHistory(ClusterState state, Partition partition) {
        Query query = state.findQuery(partition.query());
        return query != null && query.plan().stages().get(partition.stage()).historyWindows() > 0;
    }

    private int limit(Need need, Kind kind) {
        int nodes = state.topology().nodes().size();
        int catchUps = 1 + nodes / NODES_PER_CATCH_UP;
        return switch (need) {
            case OUTAGE -> Integer.MAX_VALUE;
            case REDUNDANCY -> kind == Kind.NODE ? MOST_REPAIRS_ON_A_NODE : Integer.MAX_VALUE;
            case CAPACITY -> kind == Kind.RESLICING ? catchUps : Integer.MAX_VALUE;
            case OPTIONAL ->
                switch (kind) {
                    case CLUSTER -> Math.max(MOST_MOVES_AT_LEAST, nodes / NODES_PER_MOVE);
                    case RESLICING, ZONE -> catchUps;
                    case NODE -> 1;
                };
        };
    }
}
