package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.control.post.Seconds;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Move;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Says whose turn it is to move. A replica with history must fetch or replay it, which costs CPU on its own node and on
 * the trios that feed it, so the less a move is needed, the fewer such catch-ups it may run beside.
 */
final class Pacing {
    private static final int MOST_MOVES_AT_LEAST = 4;
    private static final int NODES_PER_MOVE = 10;
    private static final int NODES_PER_CATCH_UP = 250;
    private static final int MOST_REPAIRS_ON_A_NODE = 2;
    private static final long QUIET_NANOS = Seconds.nanos(30);
    private static final long RESLICE_GAP_NANOS = Seconds.nanos(10);
    private static final int MOST_DOUBLINGS = 4;

    /** Trouble is noted once a second, and a move that it ends should end at once. */
    private static final long FRESH_NANOS = Seconds.nanos(5);

    private final Loop loop;
    private final Fitness fitness;
    private final Trouble trouble;
    private long nextResliceNanos;
    private int abandonedReslices;

    Pacing(Loop loop, Fitness fitness, Trouble trouble) {
        this.loop = loop;
        this.fitness = fitness;
        this.trouble = trouble;
        nextResliceNanos = loop.nanos();
    }

    /** The first few of the wanted reslices that could begin now, so that no room is set aside for the others. */
    List<Heat.Reslice> nextReslices(ClusterState state, List<Heat.Reslice> wanted) {
        if (loop.nanos() - nextResliceNanos < 0) return List.of();
        List<Partition> begun = state.moves().stream()
                .filter(move -> move.cause() == Move.Cause.RESLICE)
                .map(Move::partition)
                .collect(Collectors.toCollection(ArrayList::new));
        var next = new ArrayList<Heat.Reslice>();
        for (Heat.Reslice reslice : wanted) {
            Partition zone = reslice.partition();
            if (trouble.quietNanos(zone.zone()) < QUIET_NANOS || !mayJoin(state, zone, begun)) continue;
            begun.add(zone);
            next.add(reslice);
        }
        return next;
    }

    boolean admits(ClusterState state, Draft draft, Move move) {
        boolean mendsLoss = move.cause() == Move.Cause.REPAIR
                && move.leavers().stream().allMatch(leaver -> fitness.isLost(leaver.node()));
        int mostMoves = Math.max(MOST_MOVES_AT_LEAST, state.topology().nodes().size() / NODES_PER_MOVE);
        if (!mendsLoss && draft.moves.size() >= mostMoves) return false;
        if (mendsLoss && !hasLiveTwin(state, move.partition())) return true;
        if (!catchesUp(state, move.partition())) return true;
        int inZone = 0;
        int onJoiners = 0;
        for (Move other : draft.moves) {
            if (!catchesUp(state, other.partition())) continue;
            if (other.partition().zone().equals(move.partition().zone())) inZone++;
            if (!Collections.disjoint(Migrations.nodes(other.joiners()), Migrations.nodes(move.joiners()))) onJoiners++;
        }
        if (mendsLoss && !trouble.isStrained()) return onJoiners < MOST_REPAIRS_ON_A_NODE;
        return onJoiners == 0 && inZone < mostCatchUps(state);
    }

    /** Whether a move that is no repair should be called off, because trouble has come since it began. */
    boolean mustYield(ClusterState state, Move move) {
        return trouble.isStorm()
                || (catchesUp(state, move.partition())
                        && trouble.quietNanos(move.partition().zone()) < FRESH_NANOS);
    }

    /** A reslice that had to be called off may itself have caused the trouble, so each next try waits twice as long. */
    void ended(Move move, boolean finished) {
        if (move.cause() != Move.Cause.RESLICE) return;
        abandonedReslices = finished ? 0 : Math.min(MOST_DOUBLINGS, abandonedReslices + 1);
        nextResliceNanos = loop.nanos() + (finished ? RESLICE_GAP_NANOS : QUIET_NANOS << abandonedReslices);
    }

    /** Slices with no history replay nothing, so more zones may get them at once. */
    private static boolean mayJoin(ClusterState state, Partition zone, List<Partition> begun) {
        if (begun.stream().anyMatch(other -> Draft.sameZone(zone, other))) return false;
        if (!catchesUp(state, zone)) return begun.size() < MOST_MOVES_AT_LEAST * mostCatchUps(state);
        List<Partition> replays =
                begun.stream().filter(other -> catchesUp(state, other)).toList();
        return replays.size() < mostCatchUps(state)
                && replays.stream().noneMatch(other -> other.zone().equals(zone.zone()));
    }

    private boolean hasLiveTwin(ClusterState state, Partition partition) {
        return state.replicasOf(partition).stream()
                .anyMatch(replica -> replica.serving() && !fitness.isLost(replica.node()));
    }

    private static boolean catchesUp(ClusterState state, Partition partition) {
        Query query = state.findQuery(partition.query());
        return query != null && query.plan().stages().get(partition.stage()).historyWindows() > 0;
    }

    private static int mostCatchUps(ClusterState state) {
        return 1 + state.topology().nodes().size() / NODES_PER_CATCH_UP;
    }
}
