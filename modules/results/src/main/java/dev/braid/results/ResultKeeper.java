package dev.braid.results;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.ResultInput;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.site.ResultLog;
import dev.braid.replica.store.WindowStore;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Receives, stores and serves every query's windows on a node of a console site. Elsewhere it does nothing. */
public final class ResultKeeper implements Results, ResultLog.Keeper {
    static final String DIRECTORY = "results";

    private static final long CHASE_NANOS = 400_000_000;
    private static final long MAINTENANCE_NANOS = 10_000_000_000L;

    /** Just after a window turns overdue, so that one look a second is enough while all is well. */
    private static final long LOOK_AT_MILLIS = 820;

    private record Kept(VersionResults version, VersionChain chain) {}

    private final ResultsContext context;
    private final Function<QueryPlan, CompiledQuery> compiler;
    private final Map<Long, Kept> kept = new TreeMap<>();
    private final Map<String, VersionChain> feeds = new TreeMap<>();
    private Set<String> directories = Set.of("");
    private Set<Long> firstVersions = Set.of();
    private LongUnaryOperator savedBefore = _ -> Long.MAX_VALUE;
    private boolean known;
    private boolean serving;
    private boolean watching;

    public ResultKeeper(
            Platform platform,
            NodeId self,
            Messenger messenger,
            FrameStreams streams,
            Gate gate,
            Function<QueryPlan, CompiledQuery> compiler) {
        this.compiler = compiler;
        context = new ResultsContext(platform, self, messenger, streams, gate, new InputFeeds(feeds::get));
        messenger.listen(Messenger.Channel.RESULTS, this::receive);
    }

    public void catalog(Catalog catalog) {
        known = true;
        serving = catalog.topology().contains(context.self)
                && catalog.topology().siteOf(context.self).consoles();
        var queries = new TreeMap<Long, Query>();
        if (serving) {
            context.update(catalog);
            for (Query query : catalog.queries()) queries.put(query.id(), query);
        }
        var touched = new LinkedHashSet<>(feeds.values());
        for (Kept old : List.copyOf(kept.values())) {
            touched.add(old.chain());
            if (!serving) old.chain().stopServing();
            if (!queries.containsKey(old.version().query().id())) forget(old);
        }
        // Listeners run only once every version is in its chain, or one that has just ended would look dropped.
        Map<String, Long> neededFrom = serving ? catalog.resultsNeededFrom() : Map.of();
        for (Query query : queries.values()) {
            VersionResults version = versionOf(query);
            version.keepForReaders(neededFrom.getOrDefault(query.name(), Query.OPEN));
            version.learn(query);
        }
        holdForHistory();
        for (Kept each : kept.values()) each.version().follow();
        if (serving) context.streams.follow(context.dataflow());
        feeds.values().removeIf(VersionChain::isEmpty);
        Set<String> wanted =
                queries.values().stream().map(ResultStore::directory).collect(Collectors.toSet());
        if (!wanted.containsAll(directories)) WindowStore.deleteAllBut(context.platform.disk(), DIRECTORY, wanted);
        directories = wanted;
        touched.forEach(VersionChain::changed);
        if (serving && !watching) {
            watching = true;
            firstVersions = Set.copyOf(queries.keySet());
            chase();
            context.loop.schedule(context.loop.random().nextLong(MAINTENANCE_NANOS), this::maintain);
        }
    }

    @Override
    public @Nullable ResultSeries feed(String query) {
        return feeds.get(query);
    }

    @Override
    public ResultLog open(Query reader, ResultInput input) {
        return new DeliveredLog(context, reader, input);
    }

    @Override
    public boolean ready() {
        return hasLocated(version -> firstVersions.contains(version.id()));
    }

    @Override
    public boolean ready(String query) {
        return hasLocated(version -> version.name().equals(query));
    }

    private boolean hasLocated(Predicate<Query> wanted) {
        for (Kept each : kept.values())
            if (wanted.test(each.version().query()) && !each.version().located()) return false;
        return known;
    }

    @Override
    public long safeBeforeWindow() {
        long safe = serving ? Long.MAX_VALUE : 0;
        for (Kept each : kept.values()) {
            // A query that runs behind would otherwise hide the holes in the others' newest windows.
            long lateness = each.version().query().plan().latenessWindows();
            safe = Math.min(safe - lateness, each.version().safeBefore()) + lateness;
        }
        return safe;
    }

    @Override
    public List<Standing> standings() {
        var standings = new ArrayList<Standing>();
        for (Kept each : kept.values()) {
            VersionResults version = each.version();
            boolean held = version.query().holdWindow() != Query.OPEN;
            standings.add(new Standing(
                    version.query().id(),
                    version.next(),
                    version.safeBefore(),
                    held,
                    version.failure(),
                    version.unnotedGap()));
        }
        return standings;
    }

    @Override
    public void retain(LongUnaryOperator savedBefore) {
        this.savedBefore = savedBefore;
        holdForHistory();
    }

    @Override
    public boolean awaitsHistory(long version) {
        return kept.get(version) instanceof Kept each && each.version().awaitsHistory();
    }

    @Override
    public List<Warning> warnings() {
        var warnings = new ArrayList<Warning>();
        for (Kept each : kept.values()) each.version().addWarnings(warnings);
        return warnings;
    }

    @Override
    public List<LateSpell> lateSpells() {
        return context.spells.ofPastWeek(context.loop.wallMillis());
    }

    private VersionResults versionOf(Query query) {
        Kept present = kept.get(query.id());
        if (present != null) return present.version();
        VersionChain chain = feeds.get(query.name());
        if (chain == null || !chain.continuesWith(query)) {
            chain = new VersionChain();
            chain.watch(() -> context.inputs.changed(query.name()));
        }
        var version =
                new VersionResults(context, query, new QueryCode(query, compiler), chain::changed, chain::accountsFor);
        chain.add(version);
        feeds.put(query.name(), chain);
        kept.put(query.id(), new Kept(version, chain));
        return version;
    }

    private void forget(Kept old) {
        kept.remove(old.version().query().id());
        old.chain().remove(old.version());
        old.version().close();
    }

    private void chase() {
        boolean overdue = false;
        for (Kept each : kept.values()) overdue |= each.version().chase();
        long untilLook = 1 + Math.floorMod(LOOK_AT_MILLIS - context.loop.wallMillis() - 1, Windows.LENGTH_MILLIS);
        context.loop.schedule(overdue ? CHASE_NANOS : untilLook * 1_000_000, this::chase);
    }

    private void holdForHistory() {
        var saved = new HashMap<String, Long>();
        for (Kept each : List.copyOf(kept.values()).reversed()) {
            Query query = each.version().query();
            each.version()
                    .holdFrom(saved.computeIfAbsent(
                            query.name(),
                            _ -> query.plan().options().retentionWindows() > 0
                                    ? savedBefore.applyAsLong(query.id())
                                    : Long.MAX_VALUE));
        }
    }

    private void maintain() {
        holdForHistory();
        for (Kept each : kept.values()) each.version().maintain();
        context.spells.save();
        context.meter.takeSample();
        context.loop.schedule(MAINTENANCE_NANOS, this::maintain);
    }

    /** Whether either end is. A node that had missed a reader's end could run that on copied windows. */
    private boolean isQuarantined(NodeId peer) {
        Catalog catalog = context.dataflow().catalog();
        return catalog.quarantineOf(peer) != null || catalog.quarantineOf(context.self) != null;
    }

    private void receive(NodeId from, byte[] bytes) {
        if (PeerMessage.isOne(bytes)) {
            PeerMessage message = PeerMessage.decode(bytes);
            Kept about = kept.get(message.query());
            if (about != null && !(message instanceof PeerMessage.Fetch && isQuarantined(from)))
                about.version().receive(from, message);
        } else if (ReplicaMessage.decode(bytes) instanceof ReplicaMessage.Status status) {
            context.poller.receive(from, status);
        }
    }
}
