package dev.braid.replica;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.Table;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.StreamKey;
import dev.braid.platform.Beat;
import dev.braid.platform.Heap;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.FencedStreams;
import dev.braid.replica.flow.LogWithHistory;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.SharedStreams;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.output.FrameCache;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.protocol.StatusPoller;
import dev.braid.replica.resources.LoadShedder;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.StrainMeter;
import dev.braid.replica.resources.WorkMeter;
import dev.braid.replica.run.Combiners;
import dev.braid.replica.run.InputBudget;
import dev.braid.replica.run.KeptInputs;
import dev.braid.replica.run.StageContext;
import dev.braid.replica.site.MissedReads;
import dev.braid.replica.site.ResultLog;
import dev.braid.replica.site.ResultStages;
import dev.braid.replica.site.SiteStages;
import dev.braid.replica.stage.Preparations;
import dev.braid.replica.stage.StageReplica;
import dev.braid.replica.store.Checkpoints;
import dev.braid.replica.store.KeptCheckpoints;
import dev.braid.replica.store.WindowStore;
import dev.braid.replica.table.TableHost;
import dev.braid.replica.table.TableName;
import dev.braid.replica.table.WholeFetch;
import dev.braid.replica.transfer.SnapshotFetches;
import dev.braid.replica.transfer.SnapshotShelf;
import dev.braid.wire.Rope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the replicas that the catalog puts on this node, and the site stages that consumers ask of it. */
public final class ReplicaHost implements Replicas {
    private static final double FULL_LOAD = 0.85;

    /** A busy machine still takes a cheap script, since other programs may be what keeps it busy. */
    private static final double LEAST_SPARE = 0.1;

    /** A member runs two site stages in three, and the later stages together cost about as much again. */
    private static final double QUERY_PER_SITE_STAGE = 1.5;

    /** A stand-in for a stage with history may have to replay that. The others are cheap. */
    private static final int MOST_STAND_INS = 8, MOST_CHEAP_STAND_INS = 256;

    private static final double MOST_LOAD_TO_STAND_IN = 0.6;

    /** A trio's log as the queries with one allowed lateness read it. */
    private record LogView(String trio, long lateness) {}

    private final Platform platform;
    private final NodeId self;
    private final Ingest ingest;
    private final Function<QueryPlan, CompiledQuery> compiler;
    private final StageContext context;
    private final Map<Long, QueryCode> code = new HashMap<>();
    private final Map<Partition, StageReplica> replicas = new LinkedHashMap<>();
    /** How far the replicas that have left this node had come. A version must not end below what they gave. */
    private final Map<Partition, Long> retired = new LinkedHashMap<>();

    private final Set<Partition> standIns = new LinkedHashSet<>();
    private final Map<LogView, SiteStages> trios = new LinkedHashMap<>();
    private final FencedStreams streams;
    private final TableHost tables;
    private final Combiners combiners;
    private final Preparations preparations;
    private final ResultStages resultStages;
    private final SharedStreams shared =
            new SharedStreams(this::openReplica, (partition, next) -> retired.merge(partition, next, Math::max));
    private final KeptCheckpoints keptCheckpoints;
    private final Failures failures;
    private final LoadShedder shedder;
    private final Suspects suspects;
    private Set<String> directories = new HashSet<>(List.of(""));
    private ExpiredWindows history = ExpiredWindows.NONE;
    private final ExpiredWindows expired = (read, reply, lacking) -> history.read(read, reply, lacking);
    private @Nullable Dataflow dataflow;
    private final Map<Long, String> doomed = new HashMap<>();
    private List<QueryCode> runningCode = List.of();
    private boolean beating;
    private final StrainMeter strainMeter = new StrainMeter();

    public ReplicaHost(
            Platform platform,
            NodeId self,
            Messenger messenger,
            FrameStreams unfenced,
            Ingest ingest,
            Function<QueryPlan, CompiledQuery> compiler) {
        this.platform = platform;
        streams = new FencedStreams(unfenced);
        this.self = self;
        this.ingest = ingest;
        this.compiler = compiler;
        failures = new Failures(platform.loop(), self);
        var poller = new StatusPoller(platform.loop(), messenger, Messenger.Channel.REPLICA);
        var memory = new MemoryBudget(
                platform.loop(),
                (partition, bytes, reason) ->
                        giveUp(partition, new Failure(Failure.Kind.SHORT_OF_MEMORY, reason), bytes));
        shedder = new LoadShedder(platform.loop());
        suspects = new Suspects(platform.loop(), platform.disk());
        context = new StageContext(
                platform,
                self,
                messenger,
                streams,
                poller,
                new SnapshotShelf(platform.loop(), messenger),
                new SnapshotFetches(platform.loop(), messenger),
                new WorkMeter(platform.loop(), memory::enforce),
                new InputBudget(platform.loop().heap()),
                memory,
                new FrameCache.Budget(platform.loop()),
                new KeptInputs(platform));
        combiners = new Combiners(context);
        preparations = new Preparations(context, replicas::containsKey, this::giveUp);
        resultStages = new ResultStages(context);
        keptCheckpoints = new KeptCheckpoints(
                platform,
                self,
                context.fetches(),
                partition -> replicas.get(partition) instanceof StageReplica replica ? replica.checkpoints() : null);
        tables = new TableHost(
                platform,
                self,
                streams,
                context.meter(),
                memory,
                this::logOf,
                () -> platform.loop().defer(this::stopReadersOfLostTables));
        messenger.listen(Messenger.Channel.REPLICA, this::receive);
        streams.serve(this::open);
        platform.metrics().gauge("braid_replicas", "Stage replicas on this node", replicas::size);
        platform.metrics().gauge("braid_query_memory_bytes", "What all queries hold on this node", memory::heldBytes);
        platform.metrics()
                .gauge(
                        "braid_retained_frame_bytes",
                        "The frames that stages keep in memory for new replicas",
                        context.frames()::heldBytes);
        platform.metrics()
                .gauge(
                        "braid_queries_paused",
                        "Queries of which this node has paused some work",
                        failures::pausedQueries);
    }

    /** Call before the first catalog. */
    public void readResultsFrom(ResultLog.Keeper keeper) {
        resultStages.readFrom(keeper);
    }

    public void catalog(Catalog catalog) {
        Dataflow before = dataflow;
        dataflow = new Dataflow(catalog, self);
        if (before != null) failures.follow(before, dataflow);
        Dataflow flow = dataflow;
        streams.follow(flow);
        code.keySet().removeIf(id -> !(flow.query(id) instanceof Query query && catalog.keepsTables(query)));
        runningCode = flow.queries().stream()
                .filter(query -> running(query.id()))
                .map(this::codeOf)
                .toList();
        shedder.forgetAllBut(runningCode);
        followShedder();
        failDoomed();
        heedSuspects();
        tables.follow(flow, this::codeOf, compiler);
        shared.follow(flow);
        follow(flow);
        if (!beating) scheduleBeat();
        stopReadersOfLostTables();
        retired.keySet().removeIf(partition -> !running(partition.query()) || flow.queryOf(partition) == null);
    }

    @Override
    public List<Report> reports() {
        var reports = new ArrayList<Report>();
        for (StageReplica replica : replicas.values()) reports.add(replica.report());
        long nowMillis = platform.loop().wallMillis();
        reports.sort(Comparator.comparing(report -> distanceFrom(nowMillis, report.partition())));
        failures.addReports(retired, this::checkpointWindows, reports);

        return reports;
    }

    /** The placer goes by a partition's first report. So variants whose epochs are still to come follow the present one, and past ones come last. */
    private int distanceFrom(long nowMillis, Partition variant) {
        Query epoch = Objects.requireNonNull(Objects.requireNonNull(dataflow).queryOf(variant));
        long present = epoch.plan().windowAt(nowMillis);
        return epoch.endWindow() <= present ? 2 : epoch.firstWindow() > present ? 1 : 0;
    }

    @Override
    public Runnable fetchTable(
            Table table,
            long window,
            Runnable progress,
            Consumer<String> noRoom,
            Consumer<@Nullable List<byte[]>> reply) {
        Dataflow flow = Objects.requireNonNull(dataflow);
        List<NodeId> members = flow.nearestFirst(
                flow.catalog().topology().trio(Topology.TABLES).members());
        return new WholeFetch(
                platform.loop().heap(),
                streams,
                TableName.of(table, 0, Topology.TABLES),
                window,
                members,
                progress,
                noRoom,
                reply)::close;
    }

    @Override
    public void readHistoryFrom(ExpiredWindows given) {
        history = given;
    }

    @Override
    public Custody custodyOf(Table table) {
        return tables.custodyOf(table);
    }

    @Override
    public boolean isCopyingTables() {
        return tables.isCopying();
    }

    @Override
    public List<MissingShare> missingShares() {
        return tables.missingShares();
    }

    @Override
    public List<Kept> keptCheckpoints() {
        return keptCheckpoints.onDisk();
    }

    @Override
    public List<Warning> warnings() {
        var warnings = new ArrayList<Warning>();
        failures.addWarnings(warnings);
        tables.addWarnings(warnings);
        if (dataflow != null) MissingJars.addWarnings(self, dataflow.catalog(), warnings);
        for (StageReplica replica : replicas.values()) replica.addWarnings(warnings);
        return warnings;
    }

    @Override
    public FrameStreams.Strain strain() {
        return strainMeter.strain();
    }

    /** A new stage is taken to cost what the median one does here, since most of that is reading the site's rows. */
    @Override
    public int roomForSiteStages() {
        long[] nanos = trios.values().stream()
                .flatMapToLong(SiteStages::nanosPerWindow)
                .sorted()
                .toArray();
        if (nanos.length == 0) return Integer.MAX_VALUE;
        double spareCores = Math.max(LEAST_SPARE, FULL_LOAD - platform.loop().load())
                * platform.loop().cores();
        return (int) (spareCores * 1e9 / (QUERY_PER_SITE_STAGE * (double) nanos[nanos.length / 2]));
    }

    @Override
    public void fail(long query, String reason) {
        doomed.put(query, reason);
        failDoomed();
        if (dataflow != null) follow(dataflow);
    }

    private void failDoomed() {
        for (QueryCode running : runningCode) {
            Query query = running.query();
            if (doomed.get(query.id()) instanceof String reason && failures.of(query.finalPartition()) == null)
                failures.add(query, query.finalPartition(), Failure.broken(reason), 0);
        }
    }

    @Override
    public List<Query> suspectsOfFullHeap() {
        Heap heap = platform.loop().heap();
        // What is counted has filled it, and that is no one query's doing.
        return heap.countedBytes() > heap.bytes() / 3 * 2
                ? List.of()
                : context.meter().atWork();
    }

    private boolean heedSuspects() {
        return !suspects.isEmpty()
                && failures.heed(
                        suspects, runningCode.stream().map(QueryCode::query).toList());
    }

    private void followShedder() {
        failures.shed(shedder.paused().stream().map(QueryCode::query).toList());
    }

    private void follow(Dataflow flow) {
        var assigned = new LinkedHashMap<Partition, Query>();
        var kept = new HashSet<String>();
        if (flow.catalog().topology().contains(self))
            for (Replica replica : flow.catalog().placement().on(self)) {
                Query query = flow.query(replica.partition().query());
                if (query == null) continue;
                SequencedSet<Partition> variants =
                        flow.variants(replica.partition()).sequencedKeySet();
                for (Partition variant : variants) {
                    // A paused replica goes on from its files.
                    kept.add(StageReplica.directory(query, variant));
                    // Nobody reads a joiner, and the input of an epoch that is over may be out of reach.
                    boolean needless = !replica.serving()
                            && !variant.equals(variants.getLast())
                            && distanceFrom(platform.loop().wallMillis(), variant) == 2;
                    if (usable(variant) != null && !needless) assigned.put(variant, query);
                }
            }
        var named = new LinkedHashMap<Baseline.Checkpoint, String>();
        for (Baseline.Checkpoint checkpoint : flow.catalog().keptCheckpoints())
            if ((checkpoint.holders().contains(self) || flow.wouldStandInFor(checkpoint.partition()))
                    && flow.query(checkpoint.partition().query()) instanceof Query former)
                named.put(checkpoint, StageReplica.directory(former, checkpoint.partition()));
        kept.addAll(named.values());
        keptCheckpoints.follow(named);
        for (Partition partition : List.copyOf(standIns)) {
            Query query = usable(partition);
            StageReplica replica = Objects.requireNonNull(replicas.get(partition));
            if (assigned.containsKey(partition)) replica.stay();
            if (query != null && replica.isCalled() && flow.queryOf(partition) != null) assigned.put(partition, query);
            else standIns.remove(partition);
        }
        context.kept().follow(flow, assigned.keySet());
        preparations.tidy();
        var placedBefore = new HashMap<Partition, StageReplica>();
        replicas.forEach((partition, replica) -> placedBefore.putIfAbsent(partition.placed(), replica));
        for (Partition partition : List.copyOf(replicas.keySet()))
            if (!assigned.containsKey(partition)) retire(partition);
        assigned.forEach((partition, query) -> {
            kept.add(StageReplica.directory(query, partition));
            StageReplica replica = replicas.get(partition);
            if (replica != null) replica.update(flow);
            else if (preparations.take(flow, partition) instanceof StageReplica prepared) {
                replicas.put(partition, prepared);
                prepared.beginPrepared(flow);
            } else if (placedBefore.get(partition.placed()) instanceof StageReplica former
                    && flow.servesHere(partition)) start(flow, query, partition).beginEpochAfter(former);
            else start(flow, query, partition).begin();
        });
        if (!kept.containsAll(directories)) WindowStore.deleteAllBut(platform.disk(), StageReplica.DIRECTORY, kept);
        directories = kept;
        followTrios(flow);
        resultStages.follow(flow, partition -> usable(partition) != null, this::codeOf, this::giveUp);
        combiners.follow(flow, partition -> usable(partition) != null);
    }

    private StageReplica start(Dataflow flow, Query query, Partition partition) {
        keptCheckpoints.leaveTo(partition);
        var replica = new StageReplica(
                context,
                flow,
                partition,
                Objects.requireNonNull(flow.queryOf(partition)),
                codeOf(query),
                preparations,
                failure -> giveUp(partition, failure));
        replicas.put(partition, replica);
        return replica;
    }

    private void scheduleBeat() {
        beating = !runningCode.isEmpty() || strain() != FrameStreams.Strain.NONE;
        if (beating) platform.loop().schedule(Beat.nanosToNext(platform.loop()), this::beat);
    }

    /** One wake-up a second serves all the replicas that are on time. */
    private void beat() {
        context.shelf().tidy();
        preparations.tidy();
        boolean changed = failures.retry(context.memory().freeBytes());
        changed |= heedSuspects();
        WorkMeter.Sample sample = context.meter().takeSample();
        strainMeter.review(platform.loop().load(), Math.max(sample.slowestNanos(), ingest.readLagNanos()));
        streams.strain(strain());
        if (shedder.review(sample, ingest.readLagNanos(), runningCode)) {
            followShedder();
            changed = true;
        }
        for (Partition partition : standIns)
            changed |= !Objects.requireNonNull(replicas.get(partition)).isCalled();
        if (changed) follow(Objects.requireNonNull(dataflow));
        for (StageReplica replica : List.copyOf(replicas.values())) replica.beat();
        scheduleBeat();
    }

    private void standIn(Partition partition, List<NodeId> silent) {
        Query query = usable(partition);
        if (query == null || dataflow == null || !dataflow.isServed(partition) || dataflow.queryOf(partition) == null)
            return;
        boolean hasRoom = codeOf(query).isProtected() || platform.loop().load() <= MOST_LOAD_TO_STAND_IN;
        long alike = standIns.stream()
                .filter(other -> hasHistory(other) == hasHistory(partition))
                .count();
        if (alike >= (hasHistory(partition) ? MOST_STAND_INS : MOST_CHEAP_STAND_INS) || !hasRoom) return;
        standIns.add(partition);
        directories.add(StageReplica.directory(query, partition));
        start(dataflow, query, partition).standInFor(silent);
    }

    private boolean isFinal(Partition partition) {
        return dataflow != null
                && dataflow.query(partition.query()) instanceof Query query
                && partition.stage() == query.finalStage();
    }

    private boolean hasHistory(Partition partition) {
        return usable(partition) instanceof Query query
                && query.plan().stages().get(partition.stage()).historyWindows() != 0;
    }

    private void retire(Partition partition) {
        StageReplica replica = Objects.requireNonNull(replicas.remove(partition));
        replica.close();
        retired.merge(partition, replica.report().nextWindow(), Math::max);
    }

    private @Nullable SealedLog logOf(String trio) {
        return ingest.sealedLog(trio) instanceof SealedLog log ? new LogWithHistory(log, trio, 0, expired) : null;
    }

    private void followTrios(Dataflow flow) {
        Topology topology = flow.catalog().topology();
        for (Map.Entry<LogView, SiteStages> trio : new LinkedHashMap<>(trios).entrySet()) {
            boolean member = logOf(trio.getKey().trio()) instanceof SealedLog log
                    && trio.getValue().log().equals(log.delayedBy(trio.getKey().lateness()));
            trio.getValue().keepOnly(partition -> member && usable(partition) != null);
            if (!member) trios.remove(trio.getKey());
        }
        for (Trio trio : topology.trios()) {
            SealedLog log = trio.members().contains(self) ? logOf(trio.name()) : null;
            if (log == null) continue;
            Function<LogView, SiteStages> begin =
                    view -> new SiteStages(context, topology.site(trio.site()), log.delayedBy(view.lateness()));
            for (Query query : flow.queries())
                for (int stage = 0; stage < query.plan().stages().size(); stage++) {
                    var partition = new Partition(query.id(), stage, trio.name(), 0, 1);
                    if (usable(partition) != null && flow.isSitePartition(query, partition))
                        trios.computeIfAbsent(
                                        new LogView(trio.name(), query.plan().latenessWindows(stage)), begin)
                                .add(
                                        query.widest(),
                                        partition,
                                        codeOf(query),
                                        () -> new MissedReads(
                                                query.missedArrivalsOf(partition.stage()),
                                                log,
                                                flow.firstSeal(trio.name())),
                                        failure -> giveUp(partition, failure));
                }
        }
    }

    private FrameStreams.@Nullable Source open(StreamKey key, FrameStreams.Outlet outlet) {
        if (TableName.isTable(key)) return tables.open(key, outlet);
        StreamName name = StreamName.parse(key);
        if (name == null) return null;
        FrameStreams.Source source = openReplica(name, outlet);
        for (SiteStages stages : trios.values()) if (source == null) source = stages.open(name, outlet);
        if (source == null) source = resultStages.open(name, outlet);
        if (source == null) source = openCombiner(name, outlet);
        return source != null ? source : shared.open(name, outlet);
    }

    private FrameStreams.@Nullable Source openCombiner(StreamName name, FrameStreams.Outlet outlet) {
        if (!(usable(name.partition()) instanceof Query query)) return null;
        return combiners.open(
                Objects.requireNonNull(dataflow),
                name,
                codeOf(query),
                outlet,
                reason -> giveUp(query.finalPartition(), Failure.broken(reason)));
    }

    private FrameStreams.@Nullable Source openReplica(StreamName name, FrameStreams.Outlet outlet) {
        StageReplica replica = replicas.get(name.partition());
        return replica == null ? null : replica.open(name, outlet);
    }

    private void receive(NodeId from, byte[] bytes) {
        ReplicaMessage message = ReplicaMessage.decode(bytes);
        if (message instanceof ReplicaMessage.Status status && !context.poller().receive(from, status)) return;
        if (message instanceof ReplicaMessage.Ask ask && resultStages.answer(from, ask)) return;
        StageReplica replica = replicas.get(message.partition());
        if (message instanceof ReplicaMessage.AskPiece ask && ask.name().stored()) serveCheckpoint(from, ask);
        else if (message instanceof ReplicaMessage.OfState answer && !(answer instanceof ReplicaMessage.AskPiece))
            context.fetches().receive(from, answer);
        else if (message instanceof ReplicaMessage.Dispute dispute)
            giveUp(dispute.partition(), Failure.broken(dispute.reason()));
        else if (replica != null) replica.receive(from, message);
        else if (message instanceof ReplicaMessage.StandIn call) standIn(call.partition(), call.silent());
        else if (message instanceof ReplicaMessage.Ask ask
                && combiners.status(ask.partition()) instanceof ReplicaMessage.Status status)
            context.send(from, Messenger.Priority.CONTROL, status);
        else if (message instanceof ReplicaMessage.Ask ask && isOfOwnTrio(ask.partition())) answerIdle(from, ask);
        else if (message instanceof ReplicaMessage.Ask ask
                && failures.of(ask.partition().placed()) instanceof Failure failure
                && (failure.isPause() || isFinal(ask.partition()))
                && (checkpointWindows(ask.partition()).isEmpty() || !hasReplica(from, ask.partition()))) {
            // Silence would have a stand-in called, which would only bring the same work to another node, or take
            // consoles past a dispute. But this answer would have a table's twin take it for lost.
            answerIdle(from, ask);
        }
    }

    private boolean isOfOwnTrio(Partition partition) {
        return trios.keySet().stream().anyMatch(view -> view.trio().equals(partition.zone()))
                && usable(partition) instanceof Query query
                && Objects.requireNonNull(dataflow).isSitePartition(query, partition);
    }

    /** Says only that this node is there. */
    private void answerIdle(NodeId to, ReplicaMessage.Ask ask) {
        var status = new ReplicaMessage.Status(
                ask.partition(), 0, false, ReplicaMessage.Status.NO_SNAPSHOT, false, HoldUps.NONE);
        context.messenger().send(to, ask.replyOn(), Messenger.Priority.CONTROL, status.encode());
    }

    private boolean hasReplica(NodeId node, Partition partition) {
        return Objects.requireNonNull(dataflow).replicasBeside(partition).stream()
                .map(Replica::node)
                .anyMatch(node::equals);
    }

    /** A node that has not heard of the checkpoint's version stays silent, since it may yet turn out to have it. */
    private void serveCheckpoint(NodeId to, ReplicaMessage.AskPiece ask) {
        if (dataflow == null || dataflow.query(ask.partition().query()) == null) return;
        context.shelf().serve(to, ask, entry -> {
            if (checkpointsOf(ask.partition()) instanceof Checkpoints files
                    && files.read(ask.name().window()) instanceof byte[] state)
                entry.fill(ask.name().window(), new Rope().add(state));
            else {
                entry.refuse();
                keptCheckpoints.lost(new Kept(ask.partition(), ask.name().window()));
            }
        });
    }

    private List<Long> checkpointWindows(Partition partition) {
        return checkpointsOf(partition) instanceof Checkpoints files ? List.copyOf(files.windows()) : List.of();
    }

    private @Nullable Checkpoints checkpointsOf(Partition partition) {
        if (replicas.get(partition) instanceof StageReplica replica) return replica.checkpoints();
        return dataflow != null
                        && dataflow.query(partition.query()) instanceof Query query
                        && query.hasUnboundedHistory()
                ? new Checkpoints(platform, StageReplica.directory(query, partition))
                : null;
    }

    private void stopReadersOfLostTables() {
        for (Query query : Objects.requireNonNull(dataflow).catalog().queries())
            if (running(query.id()) && tables.failure(codeOf(query)) instanceof String reason)
                giveUp(query.finalPartition(), Failure.broken(reason));
    }

    private void giveUp(Partition partition, Failure failure) {
        giveUp(partition, failure, context.memory().heldBy(partition));
    }

    private void giveUp(Partition partition, Failure failure, long heldBytes) {
        if (preparations.fail(partition) || !(usable(partition) instanceof Query query)) return;
        failures.add(query, partition.placed(), failure, heldBytes);
        follow(Objects.requireNonNull(dataflow));
    }

    /** The partition's query, unless that is unknown or over, or a shared job runs it, or this node has given the partition up. */
    private @Nullable Query usable(Partition partition) {
        boolean usable = running(partition.query()) && failures.of(partition.placed()) == null;
        return usable && !Objects.requireNonNull(dataflow).isShared(partition)
                ? dataflow.query(partition.query())
                : null;
    }

    private boolean running(long query) {
        return dataflow != null && dataflow.isPlaced(query);
    }

    private QueryCode codeOf(Query query) {
        QueryCode shared = code.computeIfAbsent(query.id(), _ -> new QueryCode(query, compiler));
        shared.follow(query);
        return shared;
    }
}
