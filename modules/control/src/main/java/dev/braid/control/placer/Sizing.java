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
import dev.braid.control.catalog.SliceOrder;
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
 * Says which slices to split or merge, one key range at a time, so that each could take twice its load with nothing moved. A slice that
 * stays {@linkplain SliceHeat hot} is split while that makes it cheaper and its region has cores for the parts. Neighbours that have
 * long been cool are merged, but never below what was declared. See journal/crowded-regions.md.
 */
final class Sizing {
    private static final int MOST_PARTS = 8;

    /** A window waits for each stage in turn, so twice this much is already as long as the longest path. */
    private static final double HOT_NANOS = 1e8;

    /** Queries may have half of a heap, and a window's tables and the site stages need theirs beside twice this. */
    private static final double HOT_SHARE_OF_HEAP = 1.0 / 6;

    private static final double HOT_PERCENT_OF_LIMIT = 40;

    /** With half a second's work a slice has no time left to catch up in, and with a whole one it never does. */
    private static final double OVERLOADED_WORK = 5, HOPELESS_WORK = 10;

    /** A slice that has given up has no size to measure. It had reached three times its share, and was growing. */
    private static final double OUTGROWN_HEAT = 4;

    private static final long PROBATION_NANOS = Seconds.nanos(600);

    /**
     * A range of a zone's keys that should run as so many slices. With one, it is a merge.
     *
     * @param urgent whether it can't wait for calm, or for nodes with room
     */
    record Resize(Query query, Partition keys, int parts, boolean urgent, double heat, String reason) {}

    private record Effort(Replicas.Report report, long heapBytes, boolean awaitsLateInput) {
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

    /** For each serving slice, and each range that it could have been split from. */
    private final Map<Partition, SliceHeat> heats = new HashMap<>();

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

    boolean isUrgent(Move move) {
        return wanted.stream().anyMatch(resize -> resize.urgent() && move.splits(resize.keys()));
    }

    /** Those of them that serve, are paused for memory and will not be split, with what they held. */
    Map<ReplicaId, Long> crowdedOut() {
        return crowdedOut;
    }

    /** Also stops a query that no slicing can help, if it is new or is over a limit. */
    void review(ClusterState state, Draft draft) {
        noteNewQueries(state);
        outgrown = findOutgrown(state);
        crowdedOut.clear();
        Map<Partition, Effort> efforts = efforts(state);
        noteHeats(state, efforts);
        var resizes = new LinkedHashMap<Partition, Resize>();
        efforts.forEach((slice, effort) -> {
            if (state.findQuery(slice.query()) instanceof Query query
                    && query.isOpen()
                    && resize(state, draft, query, slice, efforts) instanceof Resize resize)
                resizes.put(resize.keys(), resize);
        });
        outgrown.forEach((copy, report) -> {
            if (forOutgrown(state, draft, copy, report) instanceof Resize resize) resizes.put(resize.keys(), resize);
        });
        Set<StageZone> splitting = resizes.values().stream()
                .filter(resize -> resize.parts() > 1)
                .map(resize -> StageZone.of(resize.keys()))
                .collect(Collectors.toSet());
        wanted = resizes.values().stream()
                .filter(resize -> resize.parts() > 1 || !splitting.contains(StageZone.of(resize.keys())))
                .sorted(Comparator.comparing((Resize resize) -> !resize.urgent())
                        .thenComparingDouble(resize -> -resize.heat()))
                .toList();
    }

    private void noteHeats(ClusterState state, Map<Partition, Effort> efforts) {
        var sums = new HashMap<Partition, SliceHeat.Sample>();
        efforts.forEach((slice, effort) ->
                withAncestors(slice).forEach(keys -> sums.merge(keys, effort.sample(), SliceHeat.Sample::plus)));
        heats.keySet()
                .retainAll(state.catalog().replicas().stream()
                        .flatMap(replica -> withAncestors(replica.partition()))
                        .collect(Collectors.toSet()));
        long now = loop.nanos();
        sums.forEach((keys, sum) ->
                heats.computeIfAbsent(keys, _ -> new SliceHeat(now)).add(now, sum, efforts.containsKey(keys)));
    }

    private static Stream<Partition> withAncestors(Partition slice) {
        return Stream.concat(slice.range().ancestors().stream().map(slice::with), Stream.of(slice));
    }

    private SliceHeat heatOf(Partition keys) {
        return Objects.requireNonNull(heats.get(keys));
    }

    private @Nullable Resize resize(
            ClusterState state, Draft draft, Query query, Partition slice, Map<Partition, Effort> efforts) {
        Effort effort = Objects.requireNonNull(efforts.get(slice));
        boolean splittable = query.plan().stages().get(slice.stage()).splittable();
        int least = splittable ? state.leastSlices(slice) : 1;
        SliceHeat.Sample load = heatOf(slice).lasting();
        boolean isHot = load.heat() > 1 && heatOf(slice).hasSettled();
        int parts = isHot && splittable ? usefulParts(state, slice, load) : 1;
        int ordered = Math.ceilDiv(least, slice.slices());
        if (ordered > 1 && ordered >= parts)
            return new Resize(query, slice, ordered, true, load.heat(), "an operator asked for " + least + " slices");
        if (parts > 1) {
            boolean urgent = ordered > 1 || load.size() > load.work() || load.work() >= OVERLOADED_WORK;
            // If its input is late, its producers are the bottleneck, and more slices would only give them more to do.
            return urgent || !(effort.awaitsLateInput() || readsLateTrio(state, query, slice))
                    ? new Resize(query, slice, parts, urgent, load.heat(), effort.describe())
                    : null;
        }
        if (isHot && load.work() > HOPELESS_WORK && isOnProbation(query))
            Stops.note(
                    state,
                    draft,
                    query.id(),
                    state.describe(slice) + " can't keep up or be split further: " + effort.describe());
        return slice.range().ancestors().stream()
                .map(slice::with)
                .filter(keys -> keys.slices() >= least
                        && heatOf(keys).hasLongBeenCool()
                        && isMadeOf(efforts.keySet(), keys, state))
                .findFirst()
                .map(keys -> new Resize(query, keys, 1, false, 0, "its slices have long had little to do"))
                .orElse(null);
    }

    private static boolean isMadeOf(Set<Partition> slices, Partition keys, ClusterState state) {
        return state.catalog().placement().ranges(keys.query(), keys.stage(), keys.zone()).stream()
                .filter(keys.range()::overlaps)
                .allMatch(range -> keys.range().contains(range) && slices.contains(keys.with(range)));
    }

    /** More heaps can be found anywhere. But a region's stage stays at home, and two replicas on each of its cores are all that help. */
    private int usefulParts(ClusterState state, Partition slice, SliceHeat.Sample load) {
        for (KeyRange wider : slice.range().ancestors().reversed())
            if (heatOf(slice.with(wider)).hasBeenOneSlice()) {
                if (!heatOf(slice.with(wider)).gainedBySplit(heatOf(slice))) return 1;
                break;
            }
        int cores = view.cores(state.topology()).entrySet().stream()
                .filter(node -> slice.zone().isEmpty()
                        || state.topology().siteOf(node.getKey()).region().equals(slice.zone()))
                .mapToInt(Map.Entry::getValue)
                .sum();
        int forWork = Math.min(
                partsFor(load.work(), slice, SliceOrder.most(state.topology())),
                Integer.highestOneBit(Math.min(cores, SliceOrder.most(state.topology())) / slice.slices()));
        return Math.max(forWork, partsFor(load.size(), slice, SliceOrder.most(state.topology())));
    }

    /** Enough to leave none hot, or fewer if those would be smaller than one of so many slices needs to be. */
    private static int partsFor(double heat, Partition slice, int slices) {
        int parts = 1;
        while (parts < heat && parts < MOST_PARTS) parts *= 2;
        return Math.min(parts, Math.min(Math.ceilDiv(slices, slice.slices()), SliceOrder.MOST / slice.slices()));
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
        int parts = partsFor(
                OUTGROWN_HEAT,
                slice,
                isProtected && fillsItsNode ? SliceOrder.MOST : SliceOrder.most(state.topology()));
        boolean neverFitted = isOnProbation(query) && !inheritsTable(query, slice.stage());
        if (parts > 1 && query.plan().stages().get(slice.stage()).canBeResliced() && !neverFitted)
            return new Resize(query, slice, parts, true, OUTGROWN_HEAT, failure.reason());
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
        return report.replicas().stream()
                .anyMatch(held -> held.stateBytes() > 0
                        && !placed.contains(held.partition().placed()));
    }

    /** A slice is as hot as its cooler twin, since one slow machine is another matter. */
    private Map<Partition, Effort> efforts(ClusterState state) {
        var slices = new LinkedHashMap<Partition, Effort>();
        for (Replica replica : state.catalog().replicas()) {
            NodeReport node = replica.serving() ? view.report(replica.node()) : null;
            Replicas.Report report = node == null ? null : node.replica(replica.partition());
            if (node != null && report != null && (report.workNanosPerWindow() > 0 || report.caughtUp()))
                slices.merge(
                        replica.partition(),
                        new Effort(
                                report,
                                node.heapBytes(),
                                report.caughtUp()
                                        && view.windowsBehind(ReplicaId.of(replica), report.nextWindow())
                                                > Lag.ON_TIME_WINDOWS),
                        (a, b) -> a.sample().heat() <= b.sample().heat() ? a : b);
        }
        return slices;
    }
}
