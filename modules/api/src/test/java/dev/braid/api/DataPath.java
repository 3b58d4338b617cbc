package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Baseline.Checkpoint;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.Seating;
import dev.braid.ingest.TrioState;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Routes;
import dev.braid.overlay.link.Link;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.results.ResultSeries;
import dev.braid.results.Results;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A model of everything below control on one node. Replicas catch up after a set time, and gateways hand out each window
 * as it ends, under whichever version their own catalog allows.
 */
final class DataPath implements Routes, Ingest, Replicas, Results {
    private final Rig rig;
    private final NodeId self;
    private final Loop loop;
    private final Map<Partition, Long> startedMillis = new LinkedHashMap<>();
    private final Map<Long, Long> nextWindows = new HashMap<>();
    private Catalog catalog;

    DataPath(Rig rig, NodeId self, Loop loop) {
        this.rig = rig;
        this.self = self;
        this.loop = loop;
    }

    void follow(Catalog newer) {
        if (catalog != null) deliver();
        catalog = newer;
        List<Partition> own = newer.replicas().stream()
                .filter(replica -> replica.node().equals(self))
                .map(Replica::partition)
                .toList();
        startedMillis.keySet().retainAll(own);
        for (Partition partition : own) startedMillis.putIfAbsent(partition, rig.world.millis());
    }

    private long present() {
        return Windows.of(rig.world.millis() - 300);
    }

    private long limit(Query query) {
        return Math.max(query.firstWindow(), Math.min(present(), Math.min(query.holdWindow(), query.endWindow())));
    }

    long offeredBefore(long id) {
        if (catalog != null) for (Query query : catalog.queries()) if (query.id() == id) return limit(query);
        return 0;
    }

    private void deliver() {
        if (!catalog.topology().siteOf(self).consoles()) return;
        for (Query query : catalog.queries()) {
            long from = nextWindows.getOrDefault(query.id(), query.firstWindow());
            long until = Math.min(limit(query), rig.reachableBefore(self, query));
            for (long window = Math.max(from, until - 10); window < until; window++)
                assertThat(rig.handedOut.computeIfAbsent(query.name() + "@" + window, _ -> query.id()))
                        .as("the version of %s in window %s at %s", query.name(), window, self)
                        .isEqualTo(query.id());
            nextWindows.put(query.id(), Math.max(from, until));
        }
    }

    @Override
    public List<Standing> standings() {
        deliver();
        return catalog.queries().stream()
                .filter(query -> nextWindows.containsKey(query.id()))
                .map(query -> new Standing(
                        query.id(),
                        nextWindows.get(query.id()),
                        safeBeforeWindow(),
                        query.holdWindow() != Query.OPEN,
                        null))
                .toList();
    }

    @Override
    public List<Kept> keptCheckpoints() {
        return catalog == null
                ? List.of()
                : catalog.keptCheckpoints().stream()
                        .filter(checkpoint -> checkpoint.holders().contains(self) && hasOrFetches(checkpoint))
                        .map(checkpoint -> new Kept(checkpoint.partition(), checkpoint.window()))
                        .toList();
    }

    /** A spare holder gets its copy only from a node that has one, and runs. */
    private boolean hasOrFetches(Checkpoint checkpoint) {
        Set<NodeId> disks = rig.checkpointDisks.computeIfAbsent(
                new Kept(checkpoint.partition(), checkpoint.window()), _ -> new HashSet<>(checkpoint.holders()));
        if (disks.stream().anyMatch(node -> rig.machine(node).isUp())) disks.add(self);
        return disks.contains(self);
    }

    @Override
    public FrameStreams.Strain strain() {
        return rig.strained.contains(self) ? FrameStreams.Strain.SLOW : FrameStreams.Strain.NONE;
    }

    @Override
    public List<Report> reports() {
        var reports = new ArrayList<Report>();
        startedMillis.forEach((partition, started) -> {
            Query query = catalog.queries().stream()
                    .filter(other -> other.id() == partition.query())
                    .findFirst()
                    .orElseThrow();
            boolean running = rig.world.millis() - started >= rig.catchUpMillis.applyAsLong(self);
            long next = running
                    ? Math.min(limit(query), rig.reachableBefore(self, query))
                            - rig.lagWindows.applyAsLong(partition, self)
                    : 0;
            boolean caughtUp = running && rig.lagWindows.applyAsLong(partition, self) == 0;
            var digests = new TreeMap<Long, Digest>();
            for (long window = next - 3; caughtUp && window < next; window++)
                digests.put(window, new Digest(window, rig.corrupt.contains(self) ? 1 : 0));
            reports.add(new Report(
                    partition,
                    next,
                    caughtUp,
                    digests,
                    rig.workNanos.applyAsLong(partition, self),
                    rig.inputBytes.applyAsLong(partition),
                    100,
                    rig.failures.containsKey(self) ? 0 : rig.stateBytes / partition.slices(),
                    rig.limitPercent.applyAsInt(partition),
                    Math.max(0, next - 30),
                    caughtUp ? List.of(next / 60 * 60 - 60, next / 60 * 60) : List.of(),
                    rig.outgrown.test(partition)
                            ? new Failure(Failure.Kind.OVER_LIMIT, "too big")
                            : rig.failures.containsKey(self) ? Failure.broken(rig.failures.get(self)) : null));
        });
        return reports;
    }

    @Override
    public List<Link> links() {
        Site home = catalog.topology().siteOf(self);
        List<Site> sites = catalog.topology().sites();
        var links = new ArrayList<Link>();
        for (int i = home.nodes().stream().map(Node::id).toList().indexOf(self);
                i < sites.size();
                i += home.nodes().size()) {
            Site to = sites.get(i);
            double millis = 2 * (rig.oneWayMillis.applyAsDouble(home, to) + rig.random.nextDouble(rig.jitterMillis));
            if (!to.equals(home))
                links.add(new Link(
                        to.name(),
                        !rig.isCut(self, to.nodes().getFirst().id()),
                        (long) (1000 * millis),
                        rig.random.nextDouble() * rig.loss,
                        500));
        }
        return links;
    }

    @Override
    public SealedLog sealedLog(String trio) {
        return null;
    }

    @Override
    public List<TrioState> trios() {
        return catalog.topology().trios().stream()
                .filter(trio -> trio.members().contains(self))
                .map(trio -> new TrioState(
                        trio.name(),
                        !rig.merging.contains(trio.name()),
                        true,
                        trio.members().stream().filter(rig.notStoring::contains).toList(),
                        trio.members().stream().filter(rig.fenced::contains).toList(),
                        present() - rig.sealLagWindows.applyAsLong(trio.name()),
                        rig.logsFitFromWindow,
                        null,
                        List.of(),
                        1,
                        false))
                .toList();
    }

    @Override
    public Seating seating() {
        var moves = new TreeMap<String, Seating.Step>();
        var fenced = new TreeMap<String, NodeId>();
        for (TrioState trio : trios()) {
            if (trio.ready() && self.equals(catalog.topology().trio(trio.trio()).heir()))
                moves.put(trio.trio(), Seating.Step.PREPARED);
            for (NodeId node : trio.fenced()) fenced.put(trio.trio(), node);
        }
        return new Seating(0, moves, fenced, new TreeMap<>(), List.of(), 0);
    }

    @Override
    public void release(String site, Consumer<Integer> reply) {
        reply.accept(rig.notStoring.size() > 1 && rig.notStoring.contains(self) ? 0 : 7);
    }

    @Override
    public long safeBeforeWindow() {
        return present();
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public List<Warning> warnings() {
        return rig.warnings;
    }

    @Override
    public List<Flow> flows() {
        return List.of();
    }

    @Override
    public ResultSeries feed(String query) {
        return null;
    }

    @Override
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void export(
            String site, String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        throw new UnsupportedOperationException();
    }
}
