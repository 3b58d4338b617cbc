package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Twins do the same work, so a replica that works longer than, or lags behind, its twin points to its machine, unless its input explains it. */
final class StragglerDetector {
    private static final long TOIL_NANOS = Seconds.nanos(0.15);
    private static final int TOIL_RATIO = 4;
    private static final int LAG_WINDOWS = 2;

    private record Pace(Replica replica, long behind, long workNanos) {}

    private final ClusterView view;
    private final CatchUpTracker catchUps;

    StragglerDetector(ClusterView view, CatchUpTracker catchUps) {
        this.view = view;
        this.catchUps = catchUps;
    }

    SortedSet<NodeId> nodes(ClusterState state) {
        var paces = new HashMap<Partition, List<Pace>>();
        for (Replica replica : state.catalog().replicas()) {
            Replicas.Report report = view.report(ReplicaId.of(replica));
            if (report == null || !replica.serving() || report.nextWindow() == 0) continue;
            long behind = view.windowsBehind(ReplicaId.of(replica), report.nextWindow());
            paces.computeIfAbsent(replica.partition(), _ -> new ArrayList<>())
                    .add(new Pace(replica, behind, report.workNanosPerWindow()));
        }
        var slow = new TreeSet<NodeId>();
        for (List<Pace> twins : paces.values())
            for (Pace pace : twins)
                if (twins.stream().anyMatch(twin -> toils(pace, twin))
                        || (twins.stream().anyMatch(twin -> lags(pace, twin)) && !isExcused(state, pace)))
                    slow.add(pace.replica().node());
        return slow;
    }

    private static boolean toils(Pace pace, Pace twin) {
        return pace.workNanos() > TOIL_NANOS
                && twin.workNanos() > 0
                && pace.workNanos() > TOIL_RATIO * twin.workNanos();
    }

    private static boolean lags(Pace pace, Pace twin) {
        return twin.behind() <= 1 && pace.behind() >= twin.behind() + LAG_WINDOWS;
    }

    /** One that has little to do and reads another region waits for a cable, which a move would only load more. */
    private boolean isExcused(ClusterState state, Pace pace) {
        Query query = state.findQuery(pace.replica().partition().query());
        return query == null
                || catchUps.isGaining(ReplicaId.of(pace.replica()))
                || (pace.workNanos() <= TOIL_NANOS && readsAnotherRegion(state, query, pace.replica()))
                || isStarved(state, query, pace);
    }

    private static boolean readsAnotherRegion(ClusterState state, Query query, Replica replica) {
        String region = state.topology().siteOf(replica.node()).region();
        return query.plan().stages().get(replica.partition().stage()).inputs().stream()
                .flatMap(edge ->
                        regionsFeeding(state, query, edge, replica.partition().zone()))
                .anyMatch(other -> !other.equals(region));
    }

    private static Stream<String> regionsFeeding(ClusterState state, Query query, Stage.Edge edge, String zone) {
        Topology topology = state.topology();
        List<String> zones = Zones.feeding(topology, query, edge, zone);
        if (zones.contains(Zones.RESULTS)) return topology.regions().stream();
        if (query.plan().stages().get(edge.from()).scope() == Stage.Scope.SITE)
            return zones.stream()
                    .map(trio -> topology.site(topology.trio(trio).site()).region());
        return state.catalog().replicas().stream()
                .filter(producer -> producer.partition().query()
                                == state.catalog().runnerOf(query, edge.from()).id()
                        && producer.partition().stage() == edge.from()
                        && zones.contains(producer.partition().zone()))
                .map(producer -> topology.siteOf(producer.node()).region());
    }

    /** Only final replicas differ in what they may read, so one can lag beside its twins through a producer's fault. */
    private boolean isStarved(ClusterState state, Query query, Pace pace) {
        if (!pace.replica().partition().equals(query.finalPartition())) return false;
        Predicate<Replica> ahead = producer -> Lag.replicaBehind(view, query, ReplicaId.of(producer)).stream()
                .anyMatch(behind -> behind + LAG_WINDOWS <= pace.behind());
        return state.inputsOfFinal(query, pace.replica().node()).stream()
                .anyMatch(twins -> twins.stream().noneMatch(ahead));
    }
}
