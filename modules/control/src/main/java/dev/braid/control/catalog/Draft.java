package dev.braid.control.catalog;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Partition;
import dev.braid.catalog.PastAbsence;
import dev.braid.catalog.Placement;
import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Timeline;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The next version while it is being edited. */
public final class Draft {
    public final long version;
    public final List<NodeId> members = new ArrayList<>();
    public final List<StreamDefinition> streams = new ArrayList<>();
    public final List<KeyedTable> keyedTables = new ArrayList<>();
    public final List<Query> queries = new ArrayList<>();
    public final List<SharedJob> sharedJobs = new ArrayList<>();
    public final List<PastAbsence> pastAbsences = new ArrayList<>();
    public final List<Quarantine> quarantines = new ArrayList<>();
    public final List<TrioInput> inputs = new ArrayList<>();
    public final List<Replica> replicas = new ArrayList<>();
    public final SortedSet<String> revokedTokens = new TreeSet<>();
    public final SortedSet<NodeId> draining = new TreeSet<>();
    public final SortedSet<String> suspendedSites = new TreeSet<>();
    public final List<Move> moves = new ArrayList<>();
    public final List<Handover> handovers = new ArrayList<>();
    public final List<FailureScore> failureScores = new ArrayList<>();
    public final List<SliceOrder> sliceOrders = new ArrayList<>();
    public final List<ServedRequest> servedRequests = new ArrayList<>();
    public final List<SiteSilence> silences = new ArrayList<>();
    public final SortedSet<String> forcedSites = new TreeSet<>();
    public final SortedMap<Long, PendingStop> failures = new TreeMap<>();
    public final List<PendingScript> scripts = new ArrayList<>();
    public final SortedSet<Long> recoveries = new TreeSet<>();

    /** What its editors had to leave undone. They are reported, and are no part of the version. */
    public final List<Fault> faults = new ArrayList<>();

    public Definitions definitions;
    public Topology topology;
    public NodeId placer;

    public long keepWindows;
    public long keptFromWindow;
    public long safeBeforeWindow;
    public long expiredBeforeWindow;
    public long arrivalsFromWindow;
    public boolean spansMachines;
    public Switchover switchover;
    private long nextQueryId;
    /** The replicas as they were last indexed, which takes longer than to see that they have not changed. */
    private Placement indexed;

    public Draft(ClusterState base) {
        this(base, base.catalog().version() + 1);
    }

    public Draft(ClusterState base, long version) {
        this.version = version;
        resetTo(base);
    }

    private void resetTo(ClusterState base) {
        Catalog catalog = base.catalog();
        topology = catalog.topology();
        fill(members, catalog.members());
        fill(streams, catalog.streams());
        fill(queries, catalog.queries());
        fill(sharedJobs, catalog.sharedJobs());
        fill(inputs, catalog.inputs());
        fill(pastAbsences, catalog.pastAbsences());
        fill(quarantines, catalog.quarantines());
        fill(replicas, catalog.replicas());
        keepWindows = catalog.keepWindows();
        keptFromWindow = catalog.keptFromWindow();
        spansMachines = catalog.spansMachines();
        safeBeforeWindow = catalog.safeBeforeWindow();
        fill(revokedTokens, catalog.revokedTokens());
        placer = base.placer();
        fill(keyedTables, catalog.keyedTables());
        expiredBeforeWindow = base.expiredBeforeWindow();
        arrivalsFromWindow = base.arrivalsFromWindow();
        switchover = base.switchover();
        nextQueryId = base.nextQueryId();
        definitions = base.definitions();
        fill(draining, base.draining());
        fill(suspendedSites, base.suspendedSites());
        fill(moves, base.moves());
        fill(handovers, base.handovers());
        fill(failureScores, base.failureScores());
        fill(sliceOrders, base.sliceOrders());
        fill(servedRequests, base.servedRequests());
        fill(silences, base.silences());
        fill(forcedSites, base.forcedSites());
        failures.clear();
        failures.putAll(base.failures());
        fill(scripts, base.scripts());
        fill(recoveries, base.recoveries());
        indexed = catalog.placement();
    }

    private static <T> void fill(Collection<T> part, Collection<T> content) {
        part.clear();
        part.addAll(content);
    }

    /** Makes an edit whole or not at all, and gives the fault that undid it, if any. */
    public @Nullable Fault attempt(String work, Runnable edit) {
        ClusterState before = toState();
        var met = new ArrayList<Fault>();
        if (Fault.contain(work, edit, met::add)) return null;
        resetTo(before);
        return met.getFirst();
    }

    /** A first version, with no streams or queries yet. */
    public static Draft first(Topology topology, List<NodeId> members, NodeId placer, long firstWindow) {
        Catalog empty = Catalog.first(topology, List.of(), List.of(), List.of(), firstWindow);
        var draft = new Draft(
                new ClusterState(
                        empty,
                        placer,
                        1,
                        Definitions.NONE,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        Collections.emptySortedMap(),
                        List.of(),
                        0,
                        Switchover.NONE,
                        List.of()),
                1);
        draft.members.addAll(members);
        return draft;
    }

    public long nextQueryId() {
        return nextQueryId;
    }

    public void skipQueryIds(long count) {
        nextQueryId += count;
    }

    public long takeQueryId() {
        return nextQueryId++;
    }

    /** A new version of a query, over the sites that count now. */
    public Query newVersion(String name, String sql, QueryPlan plan, long firstWindow, long inputFromWindow) {
        return newVersion(name, sql, plan, firstWindow, inputFromWindow, List.of());
    }

    /** The same, but also without the sites that this query has given up on. */
    public Query newVersion(
            String name, String sql, QueryPlan plan, long firstWindow, long inputFromWindow, List<String> silentSites) {
        var leftOut = new TreeSet<String>();
        for (String trio : Zones.trios(topology, plan))
            leftOut.add(topology.trio(trio).site());
        leftOut.removeIf(site -> !suspendedSites.contains(site) && !silentSites.contains(site));
        var version = new Query(
                takeQueryId(),
                name,
                sql,
                plan,
                firstWindow,
                Query.OPEN,
                null,
                Query.OPEN,
                inputFromWindow,
                triosFor(plan, silentSites),
                List.copyOf(leftOut));
        return version.withThirdSite(hasThirdSiteFor(version));
    }

    /** See {@link Query#hasThirdSite}. A feed must do without other sites. */
    public boolean hasThirdSiteFor(Query version) {
        List<String> read = version.trios().stream()
                .map(trio -> topology.trio(trio).site())
                .distinct()
                .limit(3)
                .toList();
        if (read.size() != 2 || version.isRegionalFeed()) return false;
        return topology.sites().stream()
                .map(Site::name)
                .anyMatch(site -> !read.contains(site)
                        && !suspendedSites.contains(site)
                        && !version.leftOutSites().contains(site));
    }

    /** Gives a version the past of the one before it. Half of the retention time is slack for nodes to copy that. */
    public Query succeeding(Query earlier, Query version) {
        long present = version.firstWindow();
        return version.succeeding(earlier, Math.max(present - keepWindows / 2, expiredBeforeWindow));
    }

    public void changeVersion(long id, UnaryOperator<Query> change) {
        queries.replaceAll(query -> query.id() == id ? change.apply(query) : query);
    }

    /** Adds a stream, view, table or function, unless it stands so already. A later text shadows an earlier one. */
    public void define(Planner.Declaration declaration, Outliner outliner) {
        if (declaration instanceof Planner.DeclaredStream stream) {
            if (streams.stream().map(StreamDefinition::declared).anyMatch(stream.stream()::equals)) return;
            setStream(stream.stream());
        } else if (declaration instanceof Planner.DeclaredName name && definitions.hasAlready(name, outliner)) return;
        definitions = definitions.with(new Definitions.Definition(declaration.name(), declaration.sql()));
    }

    public @Nullable KeyedTable findTable(String name) {
        return keyedTables.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public void setStream(StreamDefinition stream) {
        int index = streams.stream().map(StreamDefinition::name).toList().indexOf(stream.name());
        if (index < 0) streams.add(stream);
        else streams.set(index, stream);
    }

    /** The trios that a new version of a query would count. */
    public List<String> triosFor(QueryPlan plan) {
        return triosFor(plan, List.of());
    }

    public List<String> triosFor(QueryPlan plan, List<String> silentSites) {
        Set<String> opened = inputs.stream().map(TrioInput::trio).collect(Collectors.toSet());
        return Zones.trios(topology, plan).stream()
                .filter(trio -> opened.contains(trio)
                        && !suspendedSites.contains(topology.trio(trio).site())
                        && !silentSites.contains(topology.trio(trio).site()))
                .toList();
    }

    /** Whether a trio takes batches. That of a new site waits until the queries are ready to count it. */
    public boolean isOpened(String trio) {
        return inputs.stream().anyMatch(feed -> feed.trio().equals(trio));
    }

    public void open(String trio, long firstWindow, Function<Trio, List<Long>> lives) {
        inputs.add(new TrioInput(trio, firstWindow, Long.MAX_VALUE).foundedBy(lives.apply(topology.trio(trio))));
    }

    /** Keeps a plan's input from a window on. That of a held trio reaches back further than the other trios' does. */
    public void keepInput(QueryPlan plan, long fromWindow) {
        // A reader that waits has its results held already, and the other logs can't be told to keep what they have let
        // go.
        boolean isHeld = !plan.queriesRead().isEmpty() && toState().catalog().inputKeptFrom(plan) <= fromWindow;
        List<String> trios = Zones.logs(topology, plan);
        inputs.replaceAll(feed -> feed.isHeld() && trios.contains(feed.trio())
                ? feed.heldFrom(Math.min(feed.heldFromWindow(), fromWindow))
                : feed);
        List<TrioInput> read = inputs.stream()
                .filter(feed -> trios.contains(feed.trio()) && feed.mayHaveExpired(topology, plan, safeBeforeWindow))
                .toList();
        if (!isHeld && (read.isEmpty() || !read.stream().allMatch(TrioInput::isHeld)))
            safeBeforeWindow = Math.min(safeBeforeWindow, fromWindow);
    }

    /** Keeps one trio's input from a window on. */
    public void holdInput(String trio, long fromWindow) {
        if (fromWindow < safeBeforeWindow)
            inputs.replaceAll(feed ->
                    feed.trio().equals(trio) ? feed.heldFrom(Math.min(feed.heldFromWindow(), fromWindow)) : feed);
    }

    public void begin(Move move) {
        moves.add(move);
        for (ReplicaId joiner : move.joiners()) replicas.add(joiner.serving(false));
    }

    public void cancel(Move move) {
        if (moves.remove(move)) for (ReplicaId joiner : move.joiners()) replicas.remove(joiner.serving(false));
    }

    public void finish(Move move) {
        if (!moves.contains(move)) return;
        cancel(move);
        for (Move other : List.copyOf(moves))
            if (other.joiners().stream().anyMatch(joiner -> move.reslices(joiner.partition()))) cancel(other);
        replicas.removeIf(replica -> replica.serving() && move.displaces(replica.partition()));
        for (ReplicaId leaver : move.leavers()) replicas.remove(leaver.serving(true));
        for (ReplicaId joiner : move.joiners()) replicas.add(joiner.serving(true));
    }

    public void removeReplicas(long query) {
        moves.removeIf(move -> move.partition().query() == query);
        replicas.removeIf(replica -> replica.partition().query() == query);
        leaveJob(query);
    }

    public boolean hasReplicas(long query) {
        return replicas.stream().anyMatch(replica -> replica.partition().query() == query);
    }

    /** For a version that a new shared job is about to serve. */
    public void removeStagesBeforeFinal(Query query) {
        Predicate<Partition> early =
                partition -> partition.query() == query.id() && partition.stage() < query.finalStage();
        moves.removeIf(move -> early.test(move.partition()));
        replicas.removeIf(replica -> early.test(replica.partition()));
        leaveJob(query.id());
    }

    /** Gives each shared job the sites that its members count, and takes the replicas of regions that no epoch has any more. */
    public void followEpochs() {
        sharedJobs.replaceAll(job -> new SharedJob(
                job.query()
                        .withSitesOf(queries.stream()
                                .filter(query -> job.followed().contains(query.id()))
                                .map(Query::overAllEpochs)
                                .toList()),
                job.members(),
                job.served()));
        var zones = new HashMap<Long, List<List<String>>>();
        for (Query query : queriesAndJobs()) {
            if (query.leftOutSites().isEmpty() || (query.timeline().equals(Timeline.NONE) && queries.contains(query)))
                continue;
            Query placed = query.overAllEpochs();
            zones.put(
                    query.id(),
                    IntStream.rangeClosed(0, query.finalStage())
                            .mapToObj(stage -> Zones.of(topology, placed, stage))
                            .toList());
        }
        Predicate<Partition> isNeedless = partition -> zones.get(partition.query()) instanceof List<List<String>> its
                && !its.get(partition.stage()).contains(partition.zone());
        moves.removeIf(move -> isNeedless.test(move.partition()));
        replicas.removeIf(replica -> isNeedless.test(replica.partition()));
    }

    /** The jobs and versions that have taken a site back since the base. Its region may have no replicas. */
    public List<Query> withReturningSites(ClusterState base) {
        return Stream.concat(
                        sharedJobs.stream().map(SharedJob::query),
                        queries.stream().filter(query -> query.timeline().version() == version))
                .filter(query -> base.findQuery(query.id()) instanceof Query before
                        && !Set.copyOf(before.overAllEpochs().trios())
                                .containsAll(query.overAllEpochs().trios()))
                .toList();
    }

    private List<Query> queriesAndJobs() {
        return Stream.concat(queries.stream(), sharedJobs.stream().map(SharedJob::query))
                .toList();
    }

    public void removeJob(long id) {
        sharedJobs.removeIf(job -> job.id() == id);
        removeReplicas(id);
    }

    /** Whether a version or a job is there, and runs a stage by replicas of its own. */
    public boolean runs(Query query, int stage) {
        if (sharedJobs.stream().anyMatch(job -> job.query().equals(query))) return true;
        return queries.contains(query) && (stage == query.finalStage() || !isServed(query.id()));
    }

    /** The running versions whose shared job has gone since the base. */
    public List<Query> withoutTheirJob(ClusterState base) {
        return queries.stream()
                .filter(query -> base.catalog().jobServing(query.id()) != null
                        && !isServed(query.id())
                        && hasReplicas(query.id()))
                .toList();
    }

    private boolean isServed(long query) {
        return sharedJobs.stream().anyMatch(job -> job.served().contains(query));
    }

    /** A job goes with the last member that it serves. */
    private void leaveJob(long query) {
        for (SharedJob job : List.copyOf(sharedJobs)) {
            if (!job.served().contains(query)) continue;
            List<Long> rest = job.served().stream().filter(id -> id != query).toList();
            if (rest.isEmpty()) removeJob(job.id());
            else sharedJobs.set(sharedJobs.indexOf(job), job.serving(rest));
        }
    }

    public static boolean sameZone(Partition one, Partition other) {
        return one.query() == other.query()
                && one.stage() == other.stage()
                && one.zone().equals(other.zone());
    }

    public boolean differsFrom(ClusterState base) {
        return !asChanged(base).equals(base);
    }

    /** The base with the edits so far. It keeps the base's number, since no node can have heard of them. */
    public ClusterState asChanged(ClusterState base) {
        return toState(base.catalog().version());
    }

    /** Whether it has gained versions or shared jobs since the base, or lost a job, or taken a site back. Those get replicas as it is proposed. */
    public boolean needsPlacing(ClusterState base) {
        return nextQueryId != base.nextQueryId()
                || !withoutTheirJob(base).isEmpty()
                || !withReturningSites(base).isEmpty();
    }

    public ClusterState toState() {
        return toState(version);
    }

    private ClusterState toState(long version) {
        if (!replicas.equals(indexed)) indexed = Placement.of(replicas);
        var catalog = new Catalog(
                version,
                topology,
                List.copyOf(members),
                List.copyOf(streams),
                List.copyOf(queries),
                List.copyOf(inputs),
                indexed,
                keepWindows,
                safeBeforeWindow,
                List.copyOf(revokedTokens),
                List.copyOf(sharedJobs),
                List.copyOf(keyedTables),
                spansMachines,
                keptFromWindow,
                List.copyOf(pastAbsences),
                List.copyOf(quarantines));
        return new ClusterState(
                catalog,
                placer,
                nextQueryId,
                definitions,
                List.copyOf(draining),
                List.copyOf(suspendedSites),
                List.copyOf(moves),
                List.copyOf(handovers),
                List.copyOf(failureScores),
                expiredBeforeWindow,
                List.copyOf(sliceOrders),
                List.copyOf(servedRequests),
                List.copyOf(silences),
                List.copyOf(forcedSites),
                Collections.unmodifiableSortedMap(new TreeMap<>(failures)),
                List.copyOf(scripts),
                arrivalsFromWindow,
                switchover,
                List.copyOf(recoveries));
    }

    /** The open queries that can need some of these trios. */
    public List<Query> readersOf(List<String> trios) {
        return queries.stream()
                .filter(query -> query.isOpen()
                        && !trios.isEmpty()
                        && !Collections.disjoint(Zones.trios(topology, query.plan()), trios))
                .toList();
    }
}
