package dev.braid.replica.table;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas.Custody;
import dev.braid.replica.Replicas.MissingShare;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.WorkMeter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables that this node's trios feed, for as long as some query reads them or may be mended to, or until they are dropped. A suspended site
 * keeps its own up to date as well, so that they are whole when it is resumed.
 */
public final class TableHost {
    private record Reader(Query query, Table table) {}

    private final Platform platform;
    private final NodeId self;
    private final FrameStreams streams;
    private final WorkMeter meter;
    private final MemoryBudget memory;
    private final Function<String, @Nullable SealedLog> logOfTrio;
    private final Runnable lost;
    private final Map<TableName, TrioTable> tables = new LinkedHashMap<>();
    private final Map<String, SealedLog> logs = new HashMap<>();
    /** Of the shares that can begin again, which a table with a primary key can't. */
    private final Map<TableName, String> shareKeys = new LinkedHashMap<>();

    private List<KeyedTable> keyedTables = List.of();
    private boolean swept;

    /** {@code lost} runs when some table has a new {@link #failure}. */
    public TableHost(
            Platform platform,
            NodeId self,
            FrameStreams streams,
            WorkMeter meter,
            MemoryBudget memory,
            Function<String, @Nullable SealedLog> logOfTrio,
            Runnable lost) {
        this.platform = platform;
        this.self = self;
        this.streams = streams;
        this.meter = meter;
        this.memory = memory;
        this.logOfTrio = logOfTrio;
        this.lost = lost;
    }

    public void follow(Dataflow flow, Function<Query, QueryCode> code, Function<QueryPlan, CompiledQuery> compiler) {
        Catalog catalog = flow.catalog();
        keyedTables = catalog.keyedTables();
        var wanted = new HashMap<TableName, List<Reader>>();
        shareKeys.clear();
        for (Trio trio : catalog.topology().trios()) {
            SealedLog log = trio.members().contains(self) ? logOfTrio.apply(trio.name()) : null;
            if (log == null) continue;
            if (!log.equals(logs.put(trio.name(), log))) attach(log);
            Site site = catalog.topology().site(trio.site());
            List<NodeId> mates = trio.members().stream()
                    .filter(member -> !member.equals(self))
                    .toList();
            for (KeyedTable keyed : trio.keepsTables() ? catalog.keyedTables() : List.<KeyedTable>of())
                keep(keyed, site, log, compiler, wanted).follow(mates, catalog.keepWindows());

            for (Query query : catalog.queries())
                for (TableBranch table :
                        catalog.keepsTables(query) ? code.apply(query).sharedTables() : List.<TableBranch>of()) {
                    QueryCode whole = code.apply(query).ofWholeTable(table);
                    Stage stage = whole.query().plan().stages().get(table.siteStage());
                    // A site that doesn't ingest the stream keeps an empty share, which it needs if it ever does.
                    if (!stage.reach().includes(site.region(), site.name())) continue;
                    // A table with a primary key stays after its drop for the last windows of a version that has ended.
                    if (trio.keepsTables() != (stage.keyedTable() != null)) continue;
                    TableUse use = code.apply(query).useOf(table).withSharesOf(catalog.inputs());
                    Table read = use.table();
                    var name = TableName.of(use, table.branch(), trio.name());
                    if (!read.isKeyed()) shareKeys.put(name, read.shareKey());
                    long lateness = table.latenessOfShares(query.plan());
                    long first = Math.max(name.firstWindow(), flow.firstSeal(trio.name()) - lateness);
                    var source = new TableSource(table, whole, query.logStreamOf(table.siteStage()), site, first);
                    TrioTable kept = tableFor(name, source, log);
                    kept.follow(mates, catalog.keepWindows());
                    if (catalog.findStream(source.stream()) instanceof StreamDefinition stream)
                        kept.followHistory(stream, query.lineage().createdWindow());
                    wanted.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Reader(query, read));
                }
        }
        keepOnly(wanted.keySet());
        wanted.forEach((name, readers) -> Objects.requireNonNull(tables.get(name))
                .readBehind(readers.stream()
                        .filter(reader -> !reader.table().isOfPanes())
                        .map(reader -> reader.query().plan().latenessWindows())
                        .filter(lateness -> lateness > 0)
                        .distinct()
                        .toList()));
    }

    /** Its own plan stands for a query, since it may have no reader. */
    private TrioTable keep(
            KeyedTable keyed,
            Site site,
            SealedLog log,
            Function<QueryPlan, CompiledQuery> compiler,
            Map<TableName, List<Reader>> wanted) {
        var name = TableName.of(keyed.table(), 0, Topology.TABLES);
        wanted.put(name, new ArrayList<>());
        if (tables.get(name) instanceof TrioTable kept && kept.trioLog.equals(log)) return kept;

        QueryPlan plan = keyed.definition().plan();
        long first = name.firstWindow();
        Query owner = Query.standingFor(keyed.name(), plan).with(Priority.PROTECTED);
        return tableFor(
                name,
                new TableSource(
                        TableBranch.of(plan).getFirst(), new QueryCode(owner, compiler), keyed.stream(), site, first),
                log);
    }

    /** Why a version can't go on, if a trio that it counts has lost a table that it reads. */
    public @Nullable String failure(QueryCode code) {
        Query query = code.query();
        for (TableBranch table : code.sharedTables())
            for (String trio : code.tableOf(table).isKeyed() ? List.of(Topology.TABLES) : query.trios())
                if (tables.get(TableName.of(code.useOf(table), table.branch(), trio)) instanceof TrioTable kept
                        && kept.failure() != null) return kept.failure();
        return null;
    }

    public List<MissingShare> missingShares() {
        var missing = new ArrayList<MissingShare>();
        shareKeys.forEach((name, key) -> {
            TrioTable kept = Objects.requireNonNull(tables.get(name));
            if (kept.isMissing())
                missing.add(new MissingShare(name.trio(), key, name.firstWindow(), kept.lostBefore()));
        });
        return missing;
    }

    public Custody custodyOf(Table table) {
        TrioTable kept = tables.get(TableName.of(table, 0, Topology.TABLES));
        if (kept == null || kept.awaitsCopy()) return Custody.NOT_YET;
        return kept.failure() == null ? Custody.KEPT : Custody.LOST;
    }

    /** A table with a primary key may have no reader to tell of its loss. */
    public void addWarnings(List<Warning> warnings) {
        for (KeyedTable keyed : keyedTables)
            if (tables.get(TableName.of(keyed.table(), 0, Topology.TABLES)) instanceof TrioTable kept
                    && kept.failure() != null)
                warnings.add(new Warning(
                        "table-lost",
                        self + " has lost the table " + keyed.name(),
                        kept.failedAtMillis(),
                        "If all members of the table trio have, it can't be read or changed",
                        "Then drop it, and restore it from a backup or create it again"));
    }

    public boolean isCopying() {
        return tables.values().stream().anyMatch(TrioTable::awaitsCopy);
    }

    public FrameStreams.@Nullable Source open(StreamKey key, FrameStreams.Outlet outlet) {
        for (Map.Entry<TableName, TrioTable> table : tables.entrySet()) {
            if (table.getKey().asOf(key) instanceof AsOf asOf)
                return table.getValue().open(asOf, outlet);
        }
        return null;
    }

    private TrioTable tableFor(TableName name, TableSource source, SealedLog log) {
        TrioTable table = tables.get(name);
        if (table != null && table.trioLog.equals(log)) return table;
        if (table != null) table.close();
        table = new TrioTable(platform, streams, meter, memory, name, source, log, _ -> lost.run());
        tables.put(name, table);
        return table;
    }

    private void attach(SealedLog log) {
        log.watch(() -> {
            for (TrioTable table : List.copyOf(tables.values())) if (table.trioLog.equals(log)) table.proceed();
        });
        log.retain(wish -> {
            long from = wish;
            for (TrioTable table : tables.values())
                if (table.trioLog.equals(log)) from = Math.min(from, table.logNeededFrom(wish));
            return from;
        });
    }

    private void keepOnly(Set<TableName> wanted) {
        if (swept && wanted.size() == tables.size()) return;
        swept = true;
        for (TableName name : new ArrayList<>(tables.keySet()))
            if (!wanted.contains(name))
                Objects.requireNonNull(tables.remove(name)).close();
        for (String file : platform.disk().list(TableCheckpoints.DIRECTORY))
            if (wanted.stream().noneMatch(name -> file.startsWith(TableCheckpoints.directory(name) + "/")))
                platform.disk().delete(file);
    }
}
