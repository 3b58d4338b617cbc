package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.lifecycle.TableSuccession;
import dev.braid.operators.plan.Stage;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says when a replica with unbounded history may leave. Its checkpoints and its spool go with it, and may be all that can give the
 * frames which the consoles have not stored yet, or which later stages look back on.
 */
final class TableCustody {
    private final ClusterView view;
    private final NodeFitness fitness;

    TableCustody(ClusterView view, NodeFitness fitness) {
        this.view = view;
        this.fitness = fitness;
    }

    static boolean hasUnboundedHistory(ClusterState state, Partition partition) {
        Query query = state.findQuery(partition.query());
        return query != null && query.plan().stages().get(partition.stage()).historyWindows() == Stage.UNBOUNDED;
    }

    /** Each replica that stays must be able to do without the leavers. If those are lost, it is enough that their replacements are. */
    boolean mayLeave(ClusterState state, Draft draft, List<ReplicaId> leavers, List<ReplicaId> joiners) {
        if (leavers.isEmpty()) return true;
        Partition left = leavers.getFirst().partition();
        if (!hasUnboundedHistory(state, left) || !(state.findQuery(left.query()) instanceof Query version)) return true;
        var succession = new TableSuccession(view, state, version);
        if (succession.canRunAgain()) return true;

        List<Replica> staying = Stream.concat(
                        draft.replicas.stream()
                                .filter(replica ->
                                        replica.serving() && replica.partition().equals(left))
                                .map(ReplicaId::of),
                        joiners.stream())
                .filter(copy -> !leavers.contains(copy) && !fitness.isLost(copy.node()))
                .map(copy -> copy.serving(true))
                .toList();
        long safe = firstUnsafe(state, draft, version);
        Predicate<Replica> suffices = replica -> succession.couldGoOnWith(replica, safe);
        if (staying.isEmpty()) return false;
        return leavers.stream().allMatch(leaver -> fitness.isLost(leaver.node()))
                ? staying.stream().anyMatch(suffices)
                        && joiners.stream().map(joiner -> joiner.serving(true)).allMatch(suffices)
                : staying.stream().allMatch(suffices);
    }

    /** Whether a joiner is as good as a replica that has restarted: its disk and the kept input can give all that is still needed. */
    boolean couldGoOnAlone(ClusterState state, Draft draft, ReplicaId joiner) {
        if (!(state.findQuery(joiner.partition().query()) instanceof Query version)) return false;
        var succession = new TableSuccession(view, state, version);
        return succession.canRunAgain()
                || succession.couldGoOnWith(joiner.serving(true), firstUnsafe(state, draft, version));
    }

    private long firstUnsafe(ClusterState state, Draft draft, Query version) {
        return Math.min(version.endWindow(), Lag.resultsSafeBefore(view, state.topology(), version, draft.keepWindows));
    }
}
