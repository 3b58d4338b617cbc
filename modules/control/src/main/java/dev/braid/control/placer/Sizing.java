package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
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
import dev.braid.operators.plan.KeyRange;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which slices to split or merge, one key range at a time, so that each could take twice its load with nothing moved. A slice's
 * <i>heat</i> is its work or size as a share of what leaves that room. One that is hot is split when its turn comes, and neighbours that
 * have long been cool are merged, but never below what an operator has asked for.
 */
public final class Sizing {
    static final int MOST_SLICES = 64;
    /** A window waits for each stage in turn, so twice this much is already as long as the longest path. */
    private static final double HOT_NANOS = 1e8;

    /** With this much work, a stage is spread over the cores of a large node, while that is still cheap and no window is late. */
    private static final double WARM_WORK = 0.5;

    /** The others are for the site stages and the other queries, whose windows end at the same moment. */
    private static final int CORES_PER_SLICE = 2;

    /** Queries may have half of a heap, and a window's tables and the site stages need theirs beside twice this. */
    private static final double HOT_SHARE_OF_HEAP = 1.0 / 6;

    private static final double HOT_PERCENT_OF_LIMIT = 40;
    /** Merged slices must stay well below hot. */
    private static final double MERGED_HEAT = 0.4;
    /** A replica that needs over a second for each second's window never catches up. */
    private static final long HOPELESS_WORK_NANOS = Seconds.nanos(1);

    private static final long OVERLOADED_WORK_NANOS = HOPELESS_WORK_NANOS / 2;
    /** A slice that has given up has no size to measure. It had reached three times its share, and was growing. */
    private static final double OUTGROWN_HEAT = 4;

    private static final int LARGEST_SPLIT_FACTOR = 8;
    private static final long PROBATION_NANOS = Seconds.nanos(600);

    /** In the order of need. */
    enum Motive {

        /** Hot for its state. Waiting for calm or for idle nodes would only let it outgrow its heap. */
        FULL,
        /** It has no time left to catch up in, so it would stay behind even when the trouble around it has passed. */
        OVERLOADED,
        ORDERED,
        HOT,
        COOL
    }

    /** A range of a zone's keys that should run as so many slices. With one, it is a merge. */
    record Resize(Query query, Partition keys, int parts, Motive motive, double heat, String reason) {}

    private record Effort(Replicas.Report report, long heapBytes, int cores, boolean awaitsLateInput) {
        SliceHeat.Sample sample() {
            double shareOfHeap = (double) report.stateBytes() / (double) heapBytes;
            return new SliceHeat.Sample(
                    (double) report.workNanosPerWindow() / HOT_NANOS,
                    Math.max(shareOfHeap / HOT_SHARE_OF_HEAP, report.limitPercent() / HOT_PERCENT_OF_LIMIT),
                    report.inputBytesPerWindow());
        }

        String describe() {
            return "it takes " + Seconds.toMillis(report.workNanosPerWindow()) + " ms a window and "
                    + (report.stateBytes() >> 20) + " MiB"
                    + (report.limitPercent() > HOT_PERCENT_OF_LIMIT
                            ? ", and is at " + report.limitPercent() + "% of a limit"
                            : "");
        }
    }

    private final Loop loop;
    private final ClusterView view;
    private final Map<Long, Long> createdNanos = new HashMap<>();
    private Map<Partition, SliceHeat> heats = Map.of();
    private Map<ReplicaId, Replicas.Report> outgrown = Map.of();
    private final Map<ReplicaId, Long> crowdedOut = new LinkedHashMap<>();
    private List<Resize> wanted = List.of();
    private long knownBeforeId;

    Sizing(Loop loop, ClusterView view, ClusterState state) {
        this.loop = loop;
        this.view = view;
        knownBeforeId = state.nextQueryId();
    }

    /** The most needed first. No two have keys in common. */
    List<Resize> wanted() {
        return wanted;
    }

    /** The replicas that have given up for their size. */
    Set<ReplicaId> outgrown() {
        return outgrown.keySet();
    }

    /** Whether a replica that a move splits is among them. Its twin holds as much, so there will be nobody to catch up with. */
    boolean hasLostItsDonors(Move move, ClusterState state) {
        return outgrown.keySet().stream()
                .anyMatch(copy -> move.splits(copy.partition())
                        && state.replicasOf(copy.partition()).stream()
                                .map(ReplicaId::of)
                                .anyMatch(copy::equals));
    }

    /** Those of them that serve, are paused for memory and will not be split, with what they held. */
    Map<ReplicaId, Long> crowdedOut() {
        return crowdedOut;
    }

    /** Call once a second. Also stops a query that no slicing can help, if it is new or is over a limit. */
    void review(ClusterState state, Draft draft) {
        noteNewQueries(state);
        outgrown = findOutgrown(state);
        crowdedOut.clear();
        Map<Partition, Effort> efforts = efforts(state);
        noteHeats(state, efforts);
        var resizes = new LinkedHashMap<Partition, Resize>();
        efforts.forEach((slice, effort) -> {
            if (forLoad(state, draft, slice, effort) instanceof Resize resize) resizes.put(slice, resize);
        });
        for (Partition slice : heats.keySet())
            if (forOrder(state, slice) instanceof Resize resize) resizes.merge(slice, resize, Sizing::moreNeeded);
        outgrown.forEach((copy, report) -> {
            if (forOutgrown(state, draft, copy, report) instanceof Resize resize) resizes.put(resize.keys(), resize);
        });
        Set<StageZone> splitting = resizes.keySet().stream().map(StageZone::of).collect(Collectors.toSet());
        for (Partition slice : heats.keySet())
            if (!splitting.contains(StageZone.of(slice)) && forMerge(state, slice) instanceof Resize resize)
                resizes.put(resize.keys(), resize);
        wanted = resizes.values().stream()
                .sorted(Comparator.comparing(Resize::motive).thenComparingDouble(resize -> -resize.heat()))
                .toList();
    }

    private static Resize moreNeeded(Resize load, Resize ordered) {
        Resize larger = load.parts() > ordered.parts() ? load : ordered;
        Motive motive = Collections.min(List.of(load.motive(), ordered.motive()));
        return new Resize(larger.query(), larger.keys(), larger.parts(), motive, load.heat(), larger.reason());
    }

    private void noteHeats(ClusterState state, Map<Partition, Effort> efforts) {
        var serving = new LinkedHashMap<Partition, SliceHeat>();
        for (Replica replica : state.catalog().replicas())
            if (replica.serving())
                serving.computeIfAbsent(
                        replica.partition(), slice -> heats.containsKey(slice) ? heats.get(slice) : newHeat(slice));
        heats = serving;
        efforts.forEach((slice, effort) -> {
            SliceHeat heat = heatOf(slice);
            long inputBytes = slicesWithin(state, slice.with(heat.parentKeys()))
                    .mapToLong(sibling -> efforts.get(sibling) instanceof Effort its
                            ? its.report().inputBytesPerWindow()
                            : 0)
                    .sum();
            heat.add(effort.sample(), inputBytes);
        });
    }

    private SliceHeat newHeat(Partition slice) {
        for (KeyRange wider : slice.range().ancestors())
            if (heats.get(slice.with(wider)) instanceof SliceHeat parent) return new SliceHeat(wider, parent.latest());
        var heat = new SliceHeat(slice.range(), null);
        if (slice.slices() > 1)
            heat.assume(heats.keySet().stream()
                    .filter(old -> Draft.sameZone(old, slice) && old.overlaps(slice))
                    .map(old -> heatOf(old).peak())
                    .reduce(Double::sum)
                    .orElse(Double.POSITIVE_INFINITY));
        return heat;
    }

    private SliceHeat heatOf(Partition slice) {
        return Objects.requireNonNull(heats.get(slice));
    }

    /** The serving slices that have some of these keys. */
    private static Stream<Partition> slicesWithin(ClusterState state, Partition keys) {
        return state.catalog().placement().ofZone(keys.query(), keys.stage(), keys.zone()).stream()
                .filter(replica -> replica.serving() && replica.partition().overlaps(keys))
                .map(Replica::partition)
                .distinct();
    }

    private @Nullable Resize forLoad(ClusterState state, Draft draft, Partition slice, Effort effort) {
        Query query = state.findQuery(slice.query());
        if (query == null || !query.isOpen()) return null;
        SliceHeat history = heatOf(slice);
        SliceHeat.Sample now = history.latest();
        double heat = history.lasting();
        int spread = heat > WARM_WORK && now.work() >= now.size() ? partsForCores(effort.cores(), slice) : 1;
        if (heat <= 1 && spread == 1) return null;
        Motive motive = motiveOf(now, heat);
        // Its producers are then the bottleneck, and more slices would only give them more to do.
        if (motive == Motive.HOT && (effort.awaitsLateInput() || readsLateTrio(state, query, slice))) return null;
        int parts = history.mayGainBySplit() ? Math.max(spread, partsFor(heat, slice, mostSlices(state))) : 1;
        if (parts > 1 && query.plan().stages().get(slice.stage()).splittable())
            return new Resize(query, slice, parts, motive, heat, effort.describe());
        if (effort.report().workNanosPerWindow() > HOPELESS_WORK_NANOS && isOnProbation(query))
            Stops.note(
                    state,
                    draft,
                    query.id(),
                    state.describe(slice) + " can't keep up or be split further: " + effort.describe());
        return null;
    }

    private static Motive motiveOf(SliceHeat.Sample now, double heat) {
        if (now.size() > now.work()) return Motive.FULL;
        return heat * HOT_NANOS >= OVERLOADED_WORK_NANOS ? Motive.OVERLOADED : Motive.HOT;
    }

    /** As many as one node runs at once, for a stage that is still whole. */
    private static int partsForCores(int cores, Partition slice) {
        return slice.slices() > 1
                ? 1
                : Math.clamp(Integer.highestOneBit(cores / CORES_PER_SLICE), 1, LARGEST_SPLIT_FACTOR);
    }

    /** Enough to leave none hot, or fewer if those would be smaller than one of so many slices needs to be. */
    private static int partsFor(double heat, Partition slice, int slices) {
        int parts = 2;
        while (parts < heat && parts < LARGEST_SPLIT_FACTOR) parts *= 2;
        return Math.min(parts, Math.min(Math.ceilDiv(slices, slice.slices()), MOST_SLICES / slice.slices()));
    }

    /** Into the widest range around the slice that has long been cool. */
    private @Nullable Resize forMerge(ClusterState state, Partition slice) {
        if (slice.slices() == 1 || !(state.findQuery(slice.query()) instanceof Query query) || !query.isOpen())
            return null;
        if (heatOf(slice).latest().heatForMerge() > MERGED_HEAT) return null;
        for (KeyRange wider : slice.range().ancestors()) {
            List<Partition> merged = slicesWithin(state, slice.with(wider)).toList();
            double heat =
                    merged.stream().mapToDouble(part -> heatOf(part).peak()).sum();
            if (heat <= MERGED_HEAT
                    && wider.slices() >= state.leastSlices(slice)
                    && merged.stream().allMatch(part -> wider.contains(part.range())))
                return new Resize(
                        query, slice.with(wider), 1, Motive.COOL, heat, "its slices have long had little to do");
        }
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

    private static @Nullable Resize forOrder(ClusterState state, Partition slice) {
        int least = state.leastSlices(slice);
        return least > slice.slices()
                        && state.findQuery(slice.query()) instanceof Query query
                        && query.isOpen()
                        && query.plan().stages().get(slice.stage()).splittable()
                ? new Resize(
                        query,
                        slice,
                        Math.ceilDiv(least, slice.slices()),
                        Motive.ORDERED,
                        0,
                        "an operator asked for " + least + " slices")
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
        int parts = partsFor(OUTGROWN_HEAT, slice, isProtected && fillsItsNode ? MOST_SLICES : mostSlices(state));
        boolean neverFitted = isOnProbation(query) && !inheritsTable(query, slice.stage());
        if (parts > 1 && query.plan().stages().get(slice.stage()).canBeResliced() && !neverFitted)
            return new Resize(query, slice, parts, Motive.FULL, OUTGROWN_HEAT, failure.reason());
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

        var reports = new LinkedHashMap<ReplicaId, Replicas.Report>();
        for (Node node : state.topology().nodes())
            if (view.report(node.id()) instanceof NodeReport report && !isAboutToFreeMemory(state, node.id(), report))
                for (Replicas.Report replica : report.replicas())
                    if (replica.failure() instanceof Failure failure && failure.isOfSize() && !failure.isForABatch())
                        reports.putIfAbsent(new ReplicaId(replica.partition(), node.id()), replica);
        return reports;
    }

    private static boolean isAboutToFreeMemory(ClusterState state, NodeId node, NodeReport report) {
        if (report.version() >= state.catalog().version()) return false;
        List<Partition> placed =
                state.replicasOn(node).stream().map(Replica::partition).toList();
        return report.replicas().stream().anyMatch(held -> held.stateBytes() > 0 && !placed.contains(held.partition()));
    }

    /** Twins that are equally slow are level with each other too, so one that works for half of the time is late by itself. */
    private boolean awaitsLateInput(Replica replica, Replicas.Report report) {
        return report.caughtUp()
                && report.workNanosPerWindow() < OVERLOADED_WORK_NANOS
                && view.windowsBehind(ReplicaId.of(replica), report.nextWindow()) > Lag.ON_TIME_WINDOWS;
    }

    /** A slice is as hot as its cooler twin, since one slow machine is another matter. */
    private Map<Partition, Effort> efforts(ClusterState state) {
        var slices = new LinkedHashMap<Partition, Effort>();
        Map<NodeId, Integer> cores = view.cores(state.topology());
        for (Replica replica : state.catalog().replicas()) {
            NodeReport node = replica.serving() ? view.report(replica.node()) : null;
            Replicas.Report report = node == null ? null : node.replica(replica.partition());
            if (node != null && report != null && (report.workNanosPerWindow() > 0 || report.caughtUp()))
                slices.merge(
                        replica.partition(),
                        new Effort(
                                report,
                                node.heapBytes(),
                                cores.getOrDefault(replica.node(), 1),
                                awaitsLateInput(replica, report)),
                        (a, b) -> a.sample().heat() <= b.sample().heat() ? a : b);
        }
        return slices;
    }
}
