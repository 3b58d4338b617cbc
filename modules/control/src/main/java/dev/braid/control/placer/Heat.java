package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.control.post.Seconds;
import dev.braid.control.report.ClusterView;
import dev.braid.control.report.NodeReport;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the zones whose work no longer suits their number of slices. */
final class Heat {
    /** A window waits for each stage in turn, so this much is already as long as the longest path. */
    private static final double HOT_NANOS = 1.5e8;

    private static final double HOT_SHARE_OF_HEAP = 0.25;

    /** Two merged slices must stay far from hot. */
    private static final double COLD = 0.15;

    /** A replica that needs over a second for each second's window never catches up. */
    private static final long HOPELESS_WORK_NANOS = Seconds.nanos(1);

    private static final long HOT_FOR_NANOS = Seconds.nanos(30);
    private static final long COLD_FOR_NANOS = Seconds.nanos(900);
    private static final long PROBATION_NANOS = Seconds.nanos(600);
    static final int MOST_SLICES = 64;

    /** A zone, named by one of its partitions, that should run as so many slices. */
    record Reslice(Query query, Partition partition, int slices, double heat, String reason) {}

    private record Spell(boolean hot, long sinceNanos) {}

    private record Effort(long workNanos, long stateBytes, long heapBytes) {
        /** Enough to cool it in one go, since each split replays the history. */
        int splitFactor() {
            return heat() > 4 ? 8 : heat() > 2 ? 4 : 2;
        }

        double heat() {
            return Math.max(
                    (double) workNanos / HOT_NANOS, (double) stateBytes / (double) heapBytes / HOT_SHARE_OF_HEAP);
        }
    }

    private final Loop loop;
    private final ClusterView view;
    private final Handovers handovers;
    private final Map<Long, Long> createdNanos = new HashMap<>();
    private Map<Partition, Spell> spells = new HashMap<>();
    private long knownBeforeId;
    private List<Reslice> wanted = List.of();

    Heat(Loop loop, ClusterView view, Handovers handovers, ClusterState state) {
        this.loop = loop;
        this.view = view;
        this.handovers = handovers;
        knownBeforeId = state.nextQueryId();
    }

    /** The hottest first. */
    List<Reslice> wanted() {
        return wanted;
    }

    /** Also stops a new query that can't keep up however it is sliced. An established one is left to catch up. */
    void measure(ClusterState state, Draft draft) {
        noteNewQueries(state);
        var next = new HashMap<Partition, Spell>();
        var reslices = new ArrayList<Reslice>();
        int mostSlices = mostSlices(state);
        hottestSlices(state).forEach((zone, effort) -> {
            Query query = state.findQuery(zone.query());
            boolean hot = effort.heat() > 1;
            if (query == null || !query.isOpen() || (!hot && (effort.heat() > COLD || zone.slices() == 1))) return;
            Spell spell = spells.get(zone);
            if (spell == null || spell.hot() != hot) spell = new Spell(hot, loop.nanos());
            next.put(zone, spell);
            if (loop.nanos() - spell.sinceNanos() < (hot ? HOT_FOR_NANOS : COLD_FOR_NANOS)) return;
            String reason = "it takes " + Seconds.toMillis(effort.workNanos()) + " ms a window and "
                    + (effort.stateBytes() >> 20) + " MiB";
            int slices = hot ? Math.min(mostSlices, zone.slices() * effort.splitFactor()) : zone.slices() / 2;
            if (query.plan().stages().get(zone.stage()).splittable() && (!hot || slices > zone.slices()))
                reslices.add(new Reslice(query, zone, slices, effort.heat(), reason));
            else if (effort.workNanos() > HOPELESS_WORK_NANOS && isOnProbation(query.id()))
                handovers.stop(
                        state,
                        draft,
                        query.id(),
                        state.describe(zone) + " can't keep up or be split further: " + reason);
        });
        spells = next;
        reslices.sort(Comparator.comparingDouble(Reslice::heat).reversed());
        wanted = reslices;
    }

    static int mostSlices(ClusterState state) {
        return Math.min(MOST_SLICES, state.topology().nodes().size() / 2);
    }

    /** Whether a query is so new that its cost is its own fault, and not a change in the load. */
    boolean isOnProbation(long query) {
        return createdNanos.containsKey(query);
    }

    private void noteNewQueries(ClusterState state) {
        for (Query query : state.catalog().queries())
            if (query.id() >= knownBeforeId
                    && query.priority() != Priority.PROTECTED
                    && query.inputFromWindow() == query.firstWindow()) createdNanos.put(query.id(), loop.nanos());
        knownBeforeId = state.nextQueryId();
        createdNanos.values().removeIf(nanos -> loop.nanos() - nanos > PROBATION_NANOS);
    }

    /** By each zone's first slice. A slice is as hot as its cooler twin, since one slow machine is another matter. */
    private Map<Partition, Effort> hottestSlices(ClusterState state) {
        var slices = new LinkedHashMap<Partition, Effort>();
        for (Replica replica : state.catalog().replicas()) {
            NodeReport node = replica.serving() ? view.report(replica.node()) : null;
            Replicas.Report report = node == null ? null : node.replica(replica.partition());
            if (node != null && report != null && (report.workNanosPerWindow() > 0 || report.caughtUp()))
                slices.merge(
                        replica.partition(),
                        new Effort(report.workNanosPerWindow(), report.stateBytes(), node.heapBytes()),
                        (a, b) -> a.heat() <= b.heat() ? a : b);
        }
        var zones = new LinkedHashMap<Partition, Effort>();
        slices.forEach((slice, effort) -> zones.merge(
                new Partition(slice.query(), slice.stage(), slice.zone(), 0, slice.slices()),
                effort,
                (a, b) -> a.heat() >= b.heat() ? a : b));
        return zones;
    }
}
