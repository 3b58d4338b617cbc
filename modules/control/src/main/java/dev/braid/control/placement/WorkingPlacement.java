package dev.braid.control.placement;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.catalog.StageZone;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A working copy of the placement, as it will be once the moves under way have finished. */
public final class WorkingPlacement {
    private final PlacementInput facts;
    private final Delays delays;
    private final Slots slots;
    private final Loads loads;
    private final long sitesLeft;
    private final Set<ReplicaId> leavers = new HashSet<>();
    /** The serving slices of the zones that have several. */
    private final Map<StageZone, List<KeyRange>> ranges = new HashMap<>();

    /** Every slice that has had nodes here, those that are being split or merged too. */
    private final Map<StageZone, Set<Partition>> placedSlices = new HashMap<>();

    private final Map<Partition, List<NodeId>> nodes = new HashMap<>();
    private final Map<Long, DelayModel> paths = new HashMap<>();
    private final Map<StageZone, BusyInput> busyInputs = new HashMap<>();

    public WorkingPlacement(PlacementInput facts) {
        this.facts = facts;
        ClusterState state = facts.state();
        delays = new Delays(state.topology(), facts.delays());
        slots = new Slots(
                delays,
                closingSites(state),
                site -> site.nodes().stream()
                        .allMatch(node -> facts.condition(node.id()).mustLeave()));
        sitesLeft = state.topology().sites().stream()
                .filter(site -> site.nodes().stream()
                        .map(node -> facts.condition(node.id()))
                        .anyMatch(node -> !node.mustLeave() && !node.cutOff()))
                .count();
        loads = new Loads(facts);
        for (Move move : state.moves()) leavers.addAll(move.leavers());
        for (Replica replica : state.catalog().replicas()) {
            if (replica.serving() && replica.partition().slices() > 1)
                ranges.computeIfAbsent(StageZone.of(replica.partition()), this::servingRanges);
            Query query = state.findQuery(replica.partition().query());
            if (query == null) continue;

            if (!leavers.contains(ReplicaId.of(replica))) add(query, replica.partition(), List.of(replica.node()));
        }
    }

    /** The sites whose every node is being drained, which the final replicas must do without. */
    private static Set<String> closingSites(ClusterState state) {
        return state.topology().sites().stream()
                .filter(site ->
                        site.nodes().stream().allMatch(node -> state.draining().contains(node.id())))
                .map(Site::name)
                .collect(Collectors.toSet());
    }

    /**
     * The nodes chosen for a slot, with a drained or limping one for a twin if there is no other and the first is at a site that
     * {@linkplain Dataflow#guards can't finish a window alone}.
     */
    List<NodeId> withLastResort(Slot slot, List<NodeId> present, List<NodeId> chosen) {
        if (chosen.size() != 1 || slot.copies() < 2) return chosen;
        Site first = topology().siteOf(chosen.getFirst());
        if (!Dataflow.guards(topology(), slot.query(), first.name())) return chosen;
        return topology().nodes().stream()
                .filter(node -> !node.site().equals(first.name()))
                .map(Node::id)
                .filter(node -> facts.condition(node).lastResort()
                        && slot.sites().get(siteOf(node))
                        && !isLeaving(slot.partition(), node))
                .min(Comparator.comparing((NodeId node) -> !present.contains(node))
                        .thenComparingDouble(node -> loads.costMillis(node, slot.query(), slot.partition(), 0)))
                .map(node -> List.of(chosen.getFirst(), node))
                .orElse(chosen);
    }

    /** Adds replicas to a draft for each shared job, and each stage of these versions, that has none. */
    public static void placeAll(Draft draft, PlacementInput facts, List<Query> queries) {
        var layout = new WorkingPlacement(facts.of(draft.toState()));
        Stream<Query> jobs = draft.sharedJobs.stream()
                .filter(job -> !draft.hasReplicas(job.id()))
                .map(SharedJob::query);
        draft.replicas.addAll(layout.place(Stream.concat(jobs, queries.stream()).toList()));
    }

    /** Places the partitions of some queries that have no replicas yet. */
    public List<Replica> place(List<Query> queries) {
        var placed = new ArrayList<Slot>();
        for (Query query : queries) {
            inheritSlices(query);
            inheritSlicesOfTables(query);
            sliceAsOrdered(query);
            List<Slot> empty = slotsOf(query).stream()
                    .filter(slot -> nodesOf(slot.partition()).isEmpty())
                    .toList();
            // The second pass sees where the later stages went.
            for (int pass = 0; pass < 2; pass++) empty.forEach(this::choose);
            placed.addAll(empty);
        }
        // Slices are heavy, and keep off the nodes that later queries' final replicas have filled.
        placed.stream().filter(slot -> slot.partition().slices() > 1).forEach(this::choose);
        // A shared job was placed before its final stages. Each change lowers the count of weak points, so this ends.
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Slot slot : placed) {
                List<NodeId> present = takeOut(slot);
                List<NodeId> chosen = NodeChooser.offWeakPoints(this, slot, present);
                add(slot.query(), slot.partition(), chosen);
                changed |= !chosen.equals(present);
            }
        }
        var replicas = new ArrayList<Replica>();
        for (Slot slot : placed)
            for (NodeId node : nodesIn(slot)) replicas.add(new Replica(slot.partition(), node, true));
        return replicas;
    }

    private void choose(Slot slot) {
        List<NodeId> present = takeOut(slot);
        List<NodeId> chosen =
                new NodeChooser(this, slot, present).choose(List.of()).nodes();
        add(slot.query(), slot.partition(), withLastResort(slot, present, chosen));
    }

    /** The delay from a window's sealing to the worst console, by the network alone. */
    public double worstDelayMillis(Query query) {
        Partition last = query.finalPartition();
        double[] first = new double[slots.consoles().length];
        Arrays.fill(first, Double.MAX_VALUE);
        for (NodeId node : nodesOf(last)) {
            double[] through = pathsOf(query).through(last, siteOf(node));
            for (int c = 0; c < first.length; c++) first[c] = Math.min(first[c], through[c]);
        }
        return Arrays.stream(first).max().orElse(0);
    }

    /** A version that changes the sites does the same work as the one before it. A new text with the same stages is taken to, since it needs its whole past at once. */
    private void inheritSlices(Query query) {
        Catalog catalog = facts.state().catalog();
        for (Query earlier : catalog.queriesAndJobs()) {
            if (earlier.id() == query.id()
                    || !(earlier.sql().equals(query.sql()) || isReplacedByItsLike(earlier, query))) continue;
            long runner = catalog.runnerOf(earlier, 0).id();
            Map.copyOf(ranges).forEach((zone, its) -> {
                if (zone.query() == runner) inherit(new StageZone(query.id(), zone.stage(), zone.zone()), its);
            });
        }
    }

    private void sliceAsOrdered(Query query) {
        for (int stage = 0; stage < query.finalStage(); stage++)
            if (!facts.state().sliceOrders().isEmpty()
                    && query.plan().stages().get(stage).splittable())
                for (String zone : Zones.of(topology(), query, stage))
                    inherit(
                            new StageZone(query.id(), stage, zone),
                            KeyRange.ALL.split(
                                    facts.state().leastSlices(new Partition(query.id(), stage, zone, 0, 1))));
    }

    private static boolean isReplacedByItsLike(Query earlier, Query later) {
        Function<Query, List<Object>> shape = version -> version.plan().stages().stream()
                .<Object>map(stage -> List.of(stage.scope(), stage.splittable()))
                .toList();
        return earlier.name().equals(later.name()) && shape.apply(earlier).equals(shape.apply(later));
    }

    /** A table takes as much room under a new version as under those that read it already. A stopped version's checkpoints tell its slices. */
    private void inheritSlicesOfTables(Query query) {
        Catalog catalog = facts.state().catalog();
        for (TableUse use : query.tables()) {
            use.checkpoints().stream()
                    .map(Baseline.Checkpoint::partition)
                    .collect(Collectors.groupingBy(
                            StageZone::of,
                            LinkedHashMap::new,
                            Collectors.mapping(Partition::range, Collectors.toList())))
                    .forEach((zone, its) -> sliceAtLeastLike(zone, KeyRange.completed(its), query, use.stage()));

            for (Query earlier : catalog.queries())
                for (TableUse same : earlier.tables())
                    if (earlier.id() < query.id() && same.table().equals(use.table())) {
                        sliceAtLeastLike(
                                new StageZone(earlier.id(), same.stage(), ""),
                                KeyRange.ALL.split(Math.max(1, same.slices())),
                                query,
                                use.stage());
                        catalog.placement().ofQuery(earlier.id()).stream()
                                .map(replica -> StageZone.of(replica.partition()))
                                .filter(zone -> zone.stage() == same.stage())
                                .distinct()
                                .forEach(zone -> sliceAtLeastLike(zone, servingRanges(zone), query, use.stage()));
                    }
        }
    }

    private void sliceAtLeastLike(StageZone former, List<KeyRange> its, Query query, int stage) {
        if (its.size() < 2) return;
        boolean regional = query.plan().stages().get(stage).scope() == Stage.Scope.REGION;
        for (String zone : Zones.of(topology(), query, stage))
            if (!regional || former.zone().isEmpty() || former.zone().equals(zone))
                inherit(new StageZone(query.id(), stage, zone), its);
    }

    private void inherit(StageZone zone, List<KeyRange> slices) {
        if (servingRanges(zone).isEmpty()) ranges.merge(zone, slices, (a, b) -> a.size() >= b.size() ? a : b);
    }

    private List<KeyRange> servingRanges(StageZone zone) {
        return facts.state().catalog().placement().ranges(zone.query(), zone.stage(), zone.zone());
    }

    /** The partitions of a zone, as it serves or is to be placed. */
    List<Partition> slicesOf(long query, int stage, String zone) {
        return ranges.getOrDefault(new StageZone(query, stage, zone), List.of(KeyRange.ALL)).stream()
                .map(range -> new Partition(query, stage, zone, range.slice(), range.slices()))
                .toList();
    }

    List<Slot> slotsOf(Query query) {
        var found = new ArrayList<Slot>();
        for (int stage = 0; stage < query.plan().stages().size(); stage++) {
            Stage spec = query.plan().stages().get(stage);
            if (spec.scope() == Stage.Scope.SITE || runnerOf(query, stage) != query.id()) continue;
            if (stage == query.finalStage() && facts.state().catalog().findJob(query.id()) != null) continue;
            for (String zone : Zones.of(topology(), query.overAllEpochs(), stage))
                for (Partition slice : spec.splittable()
                        ? slicesOf(query.id(), stage, zone)
                        : List.of(new Partition(query.id(), stage, zone, 0, 1))) found.addAll(slotsOf(query, slice));
        }
        return found;
    }

    List<Slot> slotsOf(Query query, Partition partition) {
        return slots.of(query, partition);
    }

    List<NodeId> nodesOf(Partition partition) {
        return nodes.getOrDefault(partition, List.of());
    }

    /** A node is listed once for each. */
    List<NodeId> nodesOfOtherSlices(Partition slice) {
        if (slice.slices() == 1) return List.of();
        return placedSlices.getOrDefault(StageZone.of(slice), Set.of()).stream()
                .filter(other -> !other.overlaps(slice))
                .flatMap(other -> nodesOf(other).stream())
                .toList();
    }

    /** For a final stage, how many final replicas each node has of the other queries that its shared job serves. */
    Map<NodeId, Integer> finalsOfTheSameJob(Slot slot) {
        var counts = new HashMap<NodeId, Integer>();
        if (slot.stage().scope() == Stage.Scope.FINAL
                && facts.state().catalog().jobServing(slot.query().id()) instanceof SharedJob job)
            for (long member : job.served())
                if (member != slot.query().id())
                    for (NodeId node : nodesOf(slot.partition().of(member))) counts.merge(node, 1, Integer::sum);
        return counts;
    }

    List<NodeId> nodesIn(Slot slot) {
        return nodesOf(slot.partition()).stream()
                .filter(node -> slot.sites().get(siteOf(node)))
                .toList();
    }

    /** For each placed slice of a zone, the sites of its replicas. */
    List<int[]> sitesOf(Query query, int stage, String zone) {
        var sites = new ArrayList<int[]>();
        for (Partition slice : slicesOf(runnerOf(query, stage), stage, zone)) {
            List<NodeId> twins = nodesOf(slice);
            if (!twins.isEmpty())
                sites.add(twins.stream().mapToInt(this::siteOf).toArray());
        }
        return sites;
    }

    /** For a final stage the nodes of its producers, for those producers the final stage's, and otherwise none. */
    Set<NodeId> acrossTheLastHop(Slot slot) {
        Query query = slot.query();
        Partition last = query.finalPartition();
        if (slot.partition().equals(last))
            return nodesWhere(facts.state().catalog().runnerOf(query, 0)::feedsFinalStage);
        return query.feedsFinalStage(slot.partition())
                ? new HashSet<>(nodesOf(last.of(runnerOf(query, last.stage()))))
                : Set.of();
    }

    /** The twins of each partition but the slot's own that feeds its query's final stage. */
    List<List<NodeId>> producersOfTheFinal(Slot slot) {
        Query runner = slot.stage().scope() == Stage.Scope.FINAL
                ? facts.state().catalog().runnerOf(slot.query(), 0)
                : slot.query();
        return nodes.entrySet().stream()
                .filter(placed -> runner.feedsFinalStage(placed.getKey())
                        && !placed.getValue().isEmpty())
                .map(placed -> List.copyOf(placed.getValue()))
                .toList();
    }

    /** A query's own, or those of a shared job's members. */
    List<Partition> finalPartitions(Query query) {
        Partition last = query.finalPartition();
        return facts.state().catalog().findJob(query.id()) instanceof SharedJob job
                ? (job.served().isEmpty() ? job.members() : job.served())
                        .stream().map(last::of).toList()
                : List.of(last);
    }

    /** Whose replicas run a stage. A shared job has no final stage, so one member's stands for them all. */
    private long runnerOf(Query query, int stage) {
        Catalog catalog = facts.state().catalog();
        if (stage == query.finalStage() && catalog.findJob(query.id()) instanceof SharedJob job)
            return (job.served().isEmpty() ? job.members() : job.served()).getFirst();
        return catalog.runnerOf(query, stage).id();
    }

    /** For a producer of the final stage, the nodes of other zones' producers. One crash there could stall two finals. */
    Set<NodeId> otherInputsOfTheFinal(Slot slot) {
        if (!slot.query().feedsFinalStage(slot.partition())) return Set.of();
        return nodesWhere(
                partition -> slot.query().feedsFinalStage(partition) && !Draft.sameZone(partition, slot.partition()));
    }

    /**
     * For a producer of the final stage, where its twins must not be. Each key is a site that the query doesn't read, and
     * should outlive. Its value is the site of the only final replica that would have all its other inputs without it. That
     * replica reads no twin at its own site, so it would starve too if this producer's were at those two.
     */
    Map<String, String> starvingPairs(Slot slot) {
        Query query = slot.query();
        var pairs = new HashMap<String, String>();
        if (!query.feedsFinalStage(slot.partition()) || Dataflow.finalStageReadsSites(query.plan())) return pairs;
        Set<String> finals = siteNames(acrossTheLastHop(slot));
        var otherTwins = new HashSet<Set<String>>();
        nodes.forEach((partition, twins) -> {
            if (query.feedsFinalStage(partition)) otherTwins.add(siteNames(twins));
        });
        Set<String> read = facts.state().triosOf(query).stream().map(Trio::site).collect(Collectors.toSet());
        for (Site site : topology().sites()) {
            String lost = site.name();
            if (read.contains(lost)) continue;
            List<String> whole = finals.stream()
                    .filter(end -> !end.equals(lost)
                            && !(otherTwins.contains(Set.of(lost, end)) && Dataflow.guards(topology(), query, end)))
                    .toList();
            if (whole.size() == 1 && Dataflow.guards(topology(), query, whole.getFirst()))
                pairs.put(lost, whole.getFirst());
        }
        return pairs;
    }

    private Set<String> siteNames(Collection<NodeId> some) {
        return some.stream().map(node -> topology().node(node).site()).collect(Collectors.toSet());
    }

    private Set<NodeId> nodesWhere(Predicate<Partition> wanted) {
        var found = new HashSet<NodeId>();
        nodes.forEach((partition, twins) -> {
            if (wanted.test(partition)) found.addAll(twins);
        });
        return found;
    }

    List<NodeId> takeOut(Slot slot) {
        List<NodeId> present = nodesIn(slot);
        for (NodeId node : present) {
            Objects.requireNonNull(nodes.get(slot.partition())).remove(node);
            loads.remove(node, slot.query(), slot.partition());
        }
        return present;
    }

    void add(Query query, Partition partition, List<NodeId> added) {
        nodes.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(added);
        if (partition.slices() > 1)
            placedSlices
                    .computeIfAbsent(StageZone.of(partition), _ -> new LinkedHashSet<>())
                    .add(partition);
        for (NodeId node : added) loads.add(node, query, partition);
        DelayModel known = paths.get(query.id());
        if (known != null) known.forget();
    }

    DelayModel pathsOf(Query query) {
        return paths.computeIfAbsent(query.id(), _ -> new DelayModel(this, query, slots.consoles()));
    }

    BusyInput busyInputOf(Slot slot) {
        return busyInputs.computeIfAbsent(StageZone.of(slot.partition()), _ -> BusyInput.of(topology(), slot));
    }

    /** Twins share a site if it is their {@linkplain BusyInput#home home}, or if no other is left and a final replica there may read them. */
    boolean mayHoldTwins(Slot slot, Site one, Site other) {
        return !one.name().equals(other.name())
                || one.name().equals(busyInputOf(slot).home())
                || (hasOneSite() && !Dataflow.guards(topology(), slot.query(), one.name()));
    }

    boolean shareAMachine(NodeId one, NodeId other) {
        return facts.hosts().containsKey(one)
                && facts.host(one).machine() == facts.host(other).machine();
    }

    boolean hasOneSite() {
        return sitesLeft <= 1;
    }

    /** Whether a node's replica serves until a move under way ends, so that it can't join another. */
    boolean isLeaving(Partition partition, NodeId node) {
        return leavers.contains(new ReplicaId(partition, node));
    }

    boolean isUsable(NodeId node) {
        return facts.condition(node).usable();
    }

    Topology topology() {
        return facts.state().topology();
    }

    Delays delays() {
        return delays;
    }

    Loads loads() {
        return loads;
    }

    private int siteOf(NodeId node) {
        return delays.indexOf(topology().node(node).site());
    }
}
