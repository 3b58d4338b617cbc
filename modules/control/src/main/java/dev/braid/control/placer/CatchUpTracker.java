package dev.braid.control.placer;

import dev.braid.catalog.Replica;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import java.util.HashMap;
import java.util.Map;

/** Knows which replicas are behind but gaining. Over a narrow cable that takes minutes, and starting over would only add to it. */
final class CatchUpTracker {
    /** More than the timing of reports can feign. */
    static final int CLEAR_WINDOWS = 3;

    private static final long LATELY_NANOS = Seconds.nanos(30);

    /** The most that a replica has been behind since its last clear gain. */
    private record Mark(long behind, long gainedNanos) {}

    private final Loop loop;
    private final ClusterView view;
    private Map<ReplicaId, Mark> marks = Map.of();

    CatchUpTracker(Loop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    void tick(ClusterState state) {
        var newMarks = new HashMap<ReplicaId, Mark>();
        for (Replica replica : state.catalog().replicas()) {
            ReplicaId copy = ReplicaId.of(replica);
            Replicas.Report report = view.report(copy);
            if (report == null || report.nextWindow() == 0) continue;
            long behind = view.windowsBehind(copy, report.nextWindow());
            Mark mark = marks.getOrDefault(copy, new Mark(behind, loop.nanos() - LATELY_NANOS));
            newMarks.put(
                    copy,
                    behind + CLEAR_WINDOWS <= mark.behind()
                            ? new Mark(behind, loop.nanos())
                            : new Mark(Math.max(behind, mark.behind()), mark.gainedNanos()));
        }
        marks = newMarks;
    }

    boolean isGaining(ReplicaId copy) {
        Mark mark = marks.get(copy);
        return mark != null && loop.nanos() - mark.gainedNanos() < LATELY_NANOS;
    }
}
