package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.catalog.StageZone;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.Stops;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says how many slices each zone of a stage should have. Its <i>heat</i> is its work or its state as a share of what one
 * slice should carry. A zone that is hot, or is about to be, is split; one that has long been cool is merged, but never
 * below what an operator has asked for; and one whose replica has given up for its size is split at once.
 */
public final class Sizing {
    static final int MOST_SLICES = 64;
    /** A window waits for each stage in turn, so this much is already as long as the longest path. */
    private static final double HOT_NANOS = 1.5e8;

    private static final double HOT_SHARE_OF_HEAP = 0.25;
    /** With this much work a slice soon falls behind, beside ingest and its own upkeep. */
    private static final double OVERLOADED_NANOS = 5e8;
    /** Merged slices must stay well below hot. */
    private static final double MERGED_HEAT = 0.4;
    /** A replica that needs over a second for each second's window never catches up. */
    private static final long HOPELESS_WORK_NANOS = Seconds.nanos(1);
    /** An urgent split stalls the query, so one should be enough. */
    private static final int URGENT_SPLIT_FACTOR = 4;

    private static final int OVERLOADED_FOR_SECONDS = 5;
    private static final int LARGEST_SPLIT_FACTOR = 16;
    private static final int COOL_FOR_SECONDS = 300;
    private static final long PROBATION_NANOS = Seconds.nanos(600);

    /** In the order of need. */
    enum Motive {
        OUTGROWN,
        OVERLOADED,
        ORDERED,
        /** Hot for its state. Waiting for calm or for idle nodes would only let it outgrow its heap. */
        FULL,
        HOT,
        COOL
    }

    /** A zone, named by its first slice, that should run as so many slices. */
    record Resize(Query query, Partition zone, int slices, Motive motive, double heat, String reason) {}

    private record Effort(long workNanos, long inputBytes, long stateBytes, long heapBytes, boolean awaitsLateInput) {
        /** The hotter of two slices, with the input of both. */
        Effort beside(Effort other) {
            Effort hotter = heat() >= other.heat() ? this : other;
            return new Effort(
                    hotter.workNanos,
                    inputBytes + other.inputBytes,
                    hotter.stateBytes,
                    hotter.heapBytes,
                    hotter.awaitsLateInput);
        }

        double heat() {
            return Math.max(workHeat(), stateHeat());
        }

        double workHeat() {
            return (double) workNanos / HOT_NANOS;
        }

        double stateHeat() {
            return (double) stateBytes / (double) heapBytes / HOT_SHARE_OF_HEAP;
        }

        String describe() {
            return "it takes " + Seconds.toMillis(workNanos) + " ms a window and " + (stateBytes >> 20) + " MiB";
        }
    }

    private final Loop loop;
    private final ClusterView view;
    private final Map<Long, Long> createdNanos = new HashMap<>();
    private final Map<StageZone, HeatTrend> trends = new HashMap<>();
    private final Map<StageZone, SplitGain> gains = new HashMap<>();
    private Map<ReplicaId, Replicas.Report> outgrown = Map.of();
    private final Map<ReplicaId, Long> crowdedOut = new LinkedHashMap<>();
    private List<Resize> wanted = List.of();
    private long knownBeforeId;
    private long splitInVersion;

    Sizing(Loop loop, ClusterView view, ClusterState state) {
        this.loop = loop;
        this.view = view;
        knownBeforeId = state.nextQueryId();
    }

    /** The most needed first, and one for a zone at most. */
    List<Resize> wanted() {
        return wanted;
    }

    /** The replicas that have given up for their size. */
    Set<ReplicaId> outgrown() {
        return outgrown.keySet();
    }

    /** Those of them that serve, are paused for memory and will not be split, with what they held. */
    Map<ReplicaId, Long> crowdedOut() {
        return crowdedOut;
    }

    /** A node that has not heard of this version may still hold what it frees. */
    void noteUrgentSplit(long version) {
        splitInVersion = version;
        outgrown = Map.of();
        crowdedOut.clear();
        wanted = List.of();
    }

    /** Call once a second. Also stops a query that no slicing can help, if it is new or is over a limit. */
    void review(ClusterState state, Draft draft) {
        noteNewQueries(state);
        outgrown = findOutgrown(state);
        crowdedOut.clear();
        var resizes = new LinkedHashMap<Partition, Resize>();
        Map<Partition, Effort> efforts = hottestSlices(state);
        trends.keySet()
                .retainAll(state.catalog().replicas().stream()
                        .map(replica -> StageZone.of(replica.partition()))
                        .collect(Collectors.toSet()));
        gains.keySet().retainAll(trends.keySet());
        efforts.forEach((zone, effort) -> {
            if (forLoad(state, draft, zone, effort) instanceof Resize resize) resizes.put(zone, resize);
        });
        for (Replica replica : state.catalog().replicas())
            if (replica.serving() && forOrder(state, firstSlice(replica.partition())) instanceof Resize resize)
                resizes.merge(resize.zone(), resize, Sizing::moreNeeded);
        outgrown.forEach((copy, report) -> {
            if (forOutgrown(state, draft, copy, report) instanceof Resize resize) resizes.put(resize.zone(), resize);
        });
        wanted = resizes.values().stream()
                .sorted(Comparator.comparing(Resize::motive).thenComparingDouble(resize -> -resize.heat()))
                .toList();
    }

    private static Resize moreNeeded(Resize load, Resize ordered) {
        Resize larger = load.slices() > ordered.slices() ? load : ordered;
        Motive motive = Collections.min(List.of(load.motive(), ordered.motive()));
        return new Resize(larger.query(), larger.zone(), larger.slices(), motive, load.heat(), larger.reason());
    }

    private @Nullable Resize forLoad(ClusterState state, Draft draft, Partition zone, Effort effort) {
        Query query = state.findQuery(zone.query());
        if (query == null || !query.isOpen()) return null;
        HeatTrend trend = trends.computeIfAbsent(StageZone.of(zone), _ -> new HeatTrend());
        trend.add(effort.heat(), zone.slices());
        SplitGain gain = gains.computeIfAbsent(StageZone.of(zone), _ -> new SplitGain());
        gain.add(zone.slices(), effort.workNanos(), effort.inputBytes());
        // A new query that never fitted doesn't get to crowd the nodes of those that do.
        boolean overloaded = effort.workNanos() >= OVERLOADED_NANOS
                && trend.least(OVERLOADED_FOR_SECONDS) >= OVERLOADED_NANOS / HOT_NANOS
                && !isOnProbation(query);
        double heat = Math.max(trend.expected(), overloaded ? trend.least(OVERLOADED_FOR_SECONDS) : 0);
        int slices = zone.slices();
        Motive motive = overloaded
                ? Motive.OVERLOADED
                : heat <= 1 ? Motive.COOL : effort.stateHeat() > effort.workHeat() ? Motive.FULL : Motive.HOT;
        // Its producers are then the bottleneck, and more slices would only give them more to do.
        if (motive == Motive.HOT && (effort.awaitsLateInput() || readsLateTrio(state, query, zone))) return null;
        if (heat > 1) {
            int factor = 2;
            while (factor < heat && factor < LARGEST_SPLIT_FACTOR) factor *= 2;
            if (motive == Motive.FULL || effort.stateHeat() > 1 || !gain.isNone())
                slices = Math.max(slices, Math.min(mostSlices(state), slices * factor));
        } else if (2 * trend.most(COOL_FOR_SECONDS) <= MERGED_HEAT) {
            int needed = (int) Math.ceil(slices * trend.most(COOL_FOR_SECONDS) / MERGED_HEAT);
            slices = Math.min(slices, Math.max(needed, state.leastSlices(zone)));
        }
        if (slices != zone.slices() && query.plan().stages().get(zone.stage()).splittable())
            return new Resize(
                    query,
                    zone,
                    slices,
                    motive,
                    heat,
                    effort.describe() + (heat > 1 && effort.heat() <= 1 ? ", and is growing" : ""));
        if (heat > 1 && effort.workNanos() > HOPELESS_WORK_NANOS && isOnProbation(query))
            Stops.note(
                    state,
                    draft,
                    query.id(),
                    state.describe(zone) + " can't keep up or be split further: " + effort.describe());
        return null;
    }

    /** While such a trio works through its backlog, its consumers are busy too, and so don't say that they wait. */
    private boolean readsLateTrio(ClusterState state, Query query, Partition zone) {
        Topology topology = state.topology();
        return topology.trios().stream()
                .filter(trio -> query.trios().contains(trio.name()))
                .filter(trio -> zone.zone().isEmpty()
                        || topology.site(trio.site()).region().equals(zone.zone()))
                .anyMatch(trio -> !Lag.sealsOnTime(view, trio));
    }

    private static @Nullable Resize forOrder(ClusterState state, Partition zone) {
        int least = state.leastSlices(zone);
        return least > zone.slices()
                        && state.findQuery(zone.query()) instanceof Query query
                        && query.isOpen()
                        && query.plan().stages().get(zone.stage()).splittable()
                ? new Resize(query, zone, least, Motive.ORDERED, 0, "an operator asked for " + least + " slices")
                : null;
    }

    /** A new query is not split, since it never fitted and would only fill more heaps. */
    private @Nullable Resize forOutgrown(ClusterState state, Draft draft, ReplicaId copy, Replicas.Report report) {
        Partition slice = copy.partition();
        Query query = state.findQuery(slice.query());
        if (query == null || !(draft.replicas.contains(copy.serving(true)) || isRepairing(draft, copy))) return null;
        Failure failure = Objects.requireNonNull(report.failure());
        boolean isProtected = query.priority() == Priority.PROTECTED;
        // More slices than the nodes can hold at once take turns, which is slow, but gets a protected query through.
        boolean fillsItsNode =
                view.report(copy.node()) instanceof NodeReport node && report.stateBytes() > node.heapBytes() / 3;
        int slices = Math.min(
                isProtected && fillsItsNode ? MOST_SLICES : mostSlices(state), URGENT_SPLIT_FACTOR * slice.slices());
        boolean neverFitted = isOnProbation(query) && !inheritsTable(query, slice.stage());
        if (slices > slice.slices() && query.plan().stages().get(slice.stage()).canBeResliced() && !neverFitted)
            return new Resize(query, firstSlice(slice), slices, Motive.OUTGROWN, 0, failure.reason());
        boolean splitting = draft.moves.stream().anyMatch(move -> move.splits(slice));
        // A shared job is dissolved instead, so that only the member that doesn't fit is paused.
        boolean isJob = state.catalog().findJob(query.id()) != null;
        if (!splitting && (isJob || (!failure.isPause() && !isProtected)))
            Stops.note(state, draft, query.id(), failure.reason());
        else if (failure.isPause() && !neverFitted && draft.replicas.contains(copy.serving(true)))
            crowdedOut.put(copy, report.stateBytes());
        return null;
    }

    private static boolean inheritsTable(Query query, int stage) {
        return query.tables().stream()
                .anyMatch(use -> use.stage() == stage && use.table().firstWindow() < query.firstWindow());
    }

    /** Any other joiner that doesn't fit says nothing about the replicas that serve, and its move is called off. */
    private static boolean isRepairing(Draft draft, ReplicaId copy) {
        return draft.moves.stream()
                .anyMatch(move ->
                        move.cause() == Move.Cause.REPAIR && move.joiners().contains(copy));
    }

    public static int mostSlices(ClusterState state) {
        return Math.min(MOST_SLICES, state.topology().nodes().size() / 2);
    }

    /** Whether a query is so new that its cost is its own fault, and not a change in the load. */
    private boolean isOnProbation(Query query) {
        return createdNanos.containsKey(query.id());
    }

    private void noteNewQueries(ClusterState state) {
        for (Query query : state.catalog().queries())
            if (query.id() >= knownBeforeId && query.priority() != Priority.PROTECTED && state.beginsAText(query))
                createdNanos.put(query.id(), loop.nanos());
        knownBeforeId = state.nextQueryId();
        createdNanos.values().removeIf(nanos -> loop.nanos() - nanos > PROBATION_NANOS);
    }

    private Map<ReplicaId, Replicas.Report> findOutgrown(ClusterState state) {
        long leastVersion = Math.min(splitInVersion, state.catalog().version());
        var reports = new LinkedHashMap<ReplicaId, Replicas.Report>();
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report && report.version() >= leastVersion)
                for (Replicas.Report replica : report.replicas())
                    if (replica.failure() instanceof Failure failure && failure.isOfSize())
                        reports.putIfAbsent(new ReplicaId(replica.partition(), node.id()), replica);
        return reports;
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
                        new Effort(
                                report.workNanosPerWindow(),
                                report.inputBytesPerWindow(),
                                report.stateBytes(),
                                node.heapBytes(),
                                report.caughtUp()
                                        && view.windowsBehind(ReplicaId.of(replica), report.nextWindow())
                                                > Lag.ON_TIME_WINDOWS),
                        (a, b) -> a.heat() <= b.heat() ? a : b);
        }
        var zones = new LinkedHashMap<Partition, Effort>();
        slices.forEach((slice, effort) -> zones.merge(firstSlice(slice), effort, Effort::beside));
        return zones;
    }

    private static Partition firstSlice(Partition slice) {
        return new Partition(slice.query(), slice.stage(), slice.zone(), 0, slice.slices());
    }
}
