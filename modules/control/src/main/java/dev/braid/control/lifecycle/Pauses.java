package dev.braid.control.lifecycle;

import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import java.util.HashMap;
import java.util.Map;

/**
 * Notes in the catalog why a query is paused, so that its consoles can be told. Nodes pause and resume work by themselves.
 * A pause keeps input from expiring, so one that lasts becomes a stop, early enough for the query to be mended with no gap.
 */
public final class Pauses {
    private static final int LONGEST_PAUSE_WINDOWS = 3600;

    /** A want of CPU usually passes by itself, as after a restart. A short retention would leave nobody the time for a mend. */
    private static final int LEAST_CPU_PAUSE_WINDOWS = 600;

    /** A rerun holds up the text that mends it. */
    private static final int LONGEST_RERUN_PAUSE_WINDOWS = 30;

    /** A paused stage is tried again now and then, and its node reports nothing meanwhile. */
    private static final long TRIAL_NANOS = Seconds.nanos(30);

    private record Pause(String reason, boolean isForCpu) {}

    private final Loop loop;
    private final ClusterView view;
    private final Map<Long, Long> reportedNanos = new HashMap<>();

    /** For each paused query. Only the lag that it gains counts against it, not what an outage left it with. */
    private final Map<Long, Long> leastBehind = new HashMap<>();

    public Pauses(Loop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    public void review(ClusterState state, Draft draft) {
        Map<Long, Pause> reasons = reported(state);
        reportedNanos.values().removeIf(nanos -> loop.nanos() - nanos > TRIAL_NANOS);
        for (long query : reasons.keySet()) reportedNanos.put(query, loop.nanos());
        leastBehind.keySet().retainAll(reportedNanos.keySet());
        for (Query query : state.catalog().queries()) {
            Pause pause = reasons.get(query.id());
            String reason = pause == null ? null : pause.reason();
            if (reason == null && query.pausedBecause() == null) continue;
            long behind = query.stoppedBecause() == null ? windowsBehind(state, query) : 0;
            boolean paused = behind > Lag.ON_TIME_WINDOWS && reportedNanos.containsKey(query.id());
            if (!paused) leastBehind.remove(query.id());
            long lost = paused ? behind - leastBehind.merge(query.id(), behind, Math::min) : 0;
            if (paused != (query.pausedBecause() != null))
                draft.changeVersion(query.id(), version -> version.pausedBecause(paused ? reason : null));
            else if (pause != null
                    && query.priority() != Priority.PROTECTED
                    && lost > longestPause(state, query, pause))
                Stops.note(state, draft, query.id(), "it was paused for too long, since " + reason);
        }
    }

    private long longestPause(ClusterState state, Query query, Pause pause) {
        long longest = query.isRerun() ? LONGEST_RERUN_PAUSE_WINDOWS : LONGEST_PAUSE_WINDOWS;
        return Lag.replaysHistory(view, state, query)
                ? longest
                : Math.min(
                        longest,
                        Math.max(state.catalog().keepWindows() / 4, pause.isForCpu() ? LEAST_CPU_PAUSE_WINDOWS : 0));
    }

    private Map<Long, Pause> reported(ClusterState state) {
        var reasons = new HashMap<Long, Pause>();
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report)
                for (Replicas.Report replica : report.replicas())
                    if (replica.failure() instanceof Failure failure && failure.isPause())
                        reasons.putIfAbsent(
                                replica.partition().query(),
                                new Pause(
                                        "on " + node.id() + ", " + failure.reason(),
                                        failure.kind() == Failure.Kind.SHORT_OF_CPU));
        for (SharedJob job : state.catalog().sharedJobs())
            if (reasons.get(job.id()) instanceof Pause pause)
                for (long member : job.served()) reasons.putIfAbsent(member, pause);
        return reasons;
    }

    private long windowsBehind(ClusterState state, Query query) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMapToLong(site -> Lag.resultsBehind(view, site, query).stream())
                .min()
                .orElse(0);
    }
}
