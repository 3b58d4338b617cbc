package dev.braid.replica;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.StreamKey;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.MemoryBudget;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.stage.InputBudget;
import dev.braid.replica.stage.SiteStage;
import dev.braid.replica.stage.StageReplica;
import dev.braid.replica.stage.Surroundings;
import dev.braid.replica.store.WindowStore;
import dev.braid.replica.talk.Inquiry;
import dev.braid.replica.talk.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the replicas that the catalog puts on this node, and the site stages that consumers ask of it. */
public final class ReplicaHost implements Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaHost.class);

    private record Failure(Partition partition, String query, String reason, long sinceMillis) {}

    private final Platform platform;
    private final NodeId self;
    private final Ingest ingest;
    private final Function<QueryPlan, CompiledQuery> compiler;
    private final Surroundings around;
    private final Map<Long, QueryCode> code = new HashMap<>();
    private final Map<Partition, StageReplica> replicas = new LinkedHashMap<>();
    /** How far the replicas that have left this node had come. A version must not end below what they gave. */
    private final Map<Partition, Long> retired = new LinkedHashMap<>();

    private final Map<Partition, SiteStage> siteStages = new LinkedHashMap<>();
    private final Map<String, SealedLog> watchedLogs = new HashMap<>();
    private final Map<Long, Failure> failures = new TreeMap<>();
    private Set<String> directories = Set.of("");
    private @Nullable Dataflow dataflow;

    public ReplicaHost(
            Platform platform,
            NodeId self,
            Messenger messenger,
            FrameStreams streams,
            Ingest ingest,
            Function<QueryPlan, CompiledQuery> compiler,
            long heapBytes) {
        this.platform = platform;
        this.self = self;
        this.ingest = ingest;
        this.compiler = compiler;
        var inquiry = new Inquiry(platform.loop(), messenger, Messenger.Channel.REPLICA);
        var memory = new MemoryBudget(heapBytes, this::fail);
        around = new Surroundings(platform, self, messenger, streams, inquiry, new InputBudget(), memory);
        messenger.listen(Messenger.Channel.REPLICA, this::receive);
        streams.serve(this::open);
        platform.metrics().gauge("braid_replicas", "Stage replicas on this node", replicas::size);
        platform.metrics().gauge("braid_query_memory_bytes", "What all queries hold on this node", memory::heldBytes);
    }

    public void catalog(Catalog catalog) {
        dataflow = new Dataflow(catalog, self);
        failures.keySet().removeIf(query -> !running(query));
        code.keySet().removeIf(query -> !running(query));
        follow(dataflow);
        retired.keySet().removeIf(partition -> !running(partition.query()));
    }

    @Override
    public List<Report> reports() {
        var reports = new ArrayList<Report>();
        for (StageReplica replica : replicas.values()) reports.add(replica.report());
        for (Failure failure : failures.values()) reports.add(idle(failure.partition(), 0, failure.reason()));
        retired.forEach((partition, next) -> reports.add(idle(partition, next, null)));
        return reports;
    }

    @Override
    public List<Warning> warnings() {
        var warnings = new ArrayList<Warning>();
        for (Failure failure : failures.values())
            warnings.add(new Warning(
                    "query-stopped",
                    "the query " + failure.query() + " stopped on " + self + ": " + failure.reason(),
                    failure.sinceMillis(),
                    "that query gives no more windows",
                    "remove the cause, then replace the query"));
        for (StageReplica replica : replicas.values()) replica.addWarnings(warnings);
        return warnings;
    }

    private void follow(Dataflow flow) {
        var assigned = new LinkedHashMap<Partition, Query>();
        if (flow.catalog().topology().contains(self))
            for (Replica replica : flow.catalog().replicas()) {
                Query query = replica.node().equals(self) ? usable(replica.partition()) : null;
                if (query != null) assigned.put(replica.partition(), query);
            }
        for (Partition partition : List.copyOf(replicas.keySet()))
            if (!assigned.containsKey(partition)) retire(partition);
        var kept = new HashSet<String>();
        assigned.forEach((partition, query) -> {
            kept.add(StageReplica.directory(query, partition));
            StageReplica replica = replicas.get(partition);
            if (replica != null) replica.update(flow);
            else
                replicas.put(
                        partition,
                        new StageReplica(around, flow, partition, codeOf(query), reason -> fail(partition, reason)));
        });
        if (!kept.containsAll(directories)) WindowStore.deleteAllBut(platform.disk(), StageReplica.DIRECTORY, kept);
        directories = kept;
        for (Map.Entry<Partition, SiteStage> entry : new LinkedHashMap<>(siteStages).entrySet()) {
            Query query = usable(entry.getKey());
            if (query != null
                    && entry.getValue()
                            .log()
                            .equals(ingest.sealedLog(entry.getKey().zone()))) {
                entry.getValue().update(query);
            } else {
                siteStages.remove(entry.getKey());
                entry.getValue().close();
            }
        }
        prepareSiteStages(flow.catalog());
    }

    private void retire(Partition partition) {
        StageReplica replica = Objects.requireNonNull(replicas.remove(partition));
        retired.merge(partition, replica.report().nextWindow(), Math::max);
        replica.close();
    }

    private static Report idle(Partition partition, long nextWindow, @Nullable String failure) {
        return new Report(partition, nextWindow, false, new TreeMap<>(), 0, 0, 0, 0, 0, failure);
    }

    private void prepareSiteStages(Catalog catalog) {
        for (Trio trio : catalog.topology().trios()) {
            if (!trio.members().contains(self)) continue;
            for (Query query : catalog.queries())
                for (int stage = 0; stage < query.plan().stages().size(); stage++) {
                    var partition = new Partition(query.id(), stage, trio.name(), 0, 1);
                    if (!siteStages.containsKey(partition)) startSiteStage(partition);
                }
        }
    }

    private FrameStreams.@Nullable Source open(StreamKey key, FrameStreams.Outlet outlet) {
        StreamName name = StreamName.parse(key);
        if (name == null) return null;
        StageReplica replica = replicas.get(name.partition());
        if (replica != null) return replica.open(name, outlet);
        SiteStage stage = siteStages.get(name.partition());
        if (stage == null) stage = startSiteStage(name.partition());
        return stage == null ? null : stage.open(name, outlet);
    }

    private @Nullable SiteStage startSiteStage(Partition partition) {
        Query query = usable(partition);
        if (query == null || dataflow == null || !dataflow.isSitePartition(query, partition)) return null;
        SealedLog log = ingest.sealedLog(partition.zone());
        if (log == null) return null;
        if (!log.equals(watchedLogs.put(partition.zone(), log))) log.watch(this::sealed);
        Topology topology = dataflow.catalog().topology();
        Site site = topology.site(topology.trio(partition.zone()).site());
        var stage =
                new SiteStage(around, query, partition, site, log, codeOf(query), reason -> fail(partition, reason));
        siteStages.put(partition, stage);
        return stage;
    }

    private void sealed() {
        for (SiteStage stage : List.copyOf(siteStages.values())) stage.pump();
    }

    private void receive(NodeId from, byte[] bytes) {
        Message message = Message.decode(bytes);
        if (message instanceof Message.Status status && !around.inquiry().receive(from, status)) return;
        StageReplica replica = replicas.get(message.partition());
        if (replica != null) replica.receive(from, message);
    }

    /** Stops all of a query's work here. The placer hears of it in the reports, and stops the query everywhere. */
    private void fail(Partition partition, String reason) {
        Query query = usable(partition);
        if (query == null) return;
        LOG.error("The query {} stops: {}", query.name(), reason);
        failures.put(
                query.id(),
                new Failure(partition, query.name(), reason, platform.loop().wallMillis()));
        follow(Objects.requireNonNull(dataflow));
    }

    /** The partition's query, unless it is unknown, over, or has failed here. */
    private @Nullable Query usable(Partition partition) {
        boolean usable = running(partition.query()) && !failures.containsKey(partition.query());
        return usable ? Objects.requireNonNull(dataflow).query(partition.query()) : null;
    }

    private boolean running(long query) {
        return dataflow != null && dataflow.isPlaced(query);
    }

    private QueryCode codeOf(Query query) {
        return code.computeIfAbsent(query.id(), _ -> new QueryCode(query.plan(), compiler));
    }
}
