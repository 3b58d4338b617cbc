package dev.braid.simulator.cluster;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.node.NodeCore;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Hardware;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shipped members on virtual machines, and a client's way to reach them. */
public final class SimulatedCluster {
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CLIENT_DELAY = Duration.ofNanos(200_000);
    private static final List<Duration> RESENDS = List.of(Duration.ofMillis(200), Duration.ofMillis(400));
    private static final long BRIEF_MILLIS = 500;
    private static final int MOST_THREADS = 3;

    private record BriefCut(List<NodeId> nodes, long sinceMillis) {}

    /** One start of a node. */
    public record Running(
            NodeId id,
            Loop loop,
            NodeCore member,
            WindowSubscriptions subscriptions,
            WatchedMetrics metrics,
            SimulatedClientLoops clientLoops) {}

    public final World world;
    public final Census census = new Census();

    /** The nodes whose disk or clock may fail. No two share a trio or the catalog: the promises allow one such failure. */
    public final List<NodeId> unlucky = new ArrayList<>();

    /** As the newest catalog has it. */
    public Topology topology;

    /** What each node is told of its heap when it starts, for each core. */
    public long heapBytes = 384L << 20;

    /** The same of its cores. With three or more, its trios get shards. */
    public int cores = 1;

    private final ClusterFile file;
    private final Planner planner;
    private final Map<String, Site> sitesByMachine = new HashMap<>();
    private final Map<NodeId, Running> latest = new HashMap<>();
    private final List<NodeId> shutOut = new ArrayList<>();
    private final List<NodeId> shutOutAlone = new ArrayList<>();
    private final List<BriefCut> briefCuts = new ArrayList<>();
    private final Map<Long, List<?>> contents = new HashMap<>();
    private final Map<Long, NavigableMap<Long, Query>> epochs = new HashMap<>();
    private final Map<Long, Query> firstSeen = new HashMap<>();
    private @Nullable Catalog newest;
    private final List<BiConsumer<Catalog, Catalog>> listeners = new ArrayList<>();
    private Function<NodeId, ExpiredWindows> histories = _ -> ExpiredWindows.NONE;

    public SimulatedCluster(World world, ClusterFile file, Planner planner, long farthestMillis) {
        this.world = world;
        this.file = file;
        this.planner = planner;
        topology = file.topology();
        for (Node node : topology.nodes()) install(node, file);
        DrawnGeography.connect(world, this::siteOf, farthestMillis);
    }

    /** Starts the site's new nodes, as an operator would: with a cluster file that has them, and before the catalog does. */
    public void startMachines(Site site) {
        var grown = ClusterFile.of(
                topology.with(site),
                file.secrets().getFirst(),
                file.scripts().getFirst().text());
        for (Node node : site.nodes())
            if (!sitesByMachine.containsKey(node.id().name()))
                install(node, grown).start();
    }

    /** Gives the nodes that start from now on a raw history. */
    public void useHistories(Function<NodeId, ExpiredWindows> given) {
        histories = given;
    }

    /** Tells of each change of the catalog, with the versions before and after it, when the first node learns of it. */
    public void onChange(BiConsumer<Catalog, Catalog> listener) {
        listeners.add(listener);
    }

    private Machine install(Node node, ClusterFile itsFile) {
        sitesByMachine.put(node.id().name(), itsFile.topology().site(node.site()));
        Machine machine = world.add(node.id().name(), node.peer(), bare -> {
            // Members have different numbers of cores, and another after each restart.
            machine(node.id()).threads = 1 + Math.floorMod(node.id().code() + world.millis(), MOST_THREADS);
            machine(node.id()).hardware = new Hardware(
                    bare.host().hardware().machine(),
                    cores,
                    cores,
                    bare.host().hardware().isTrial());
            var metrics = new WatchedMetrics(census);
            var platform = new Platform(bare.loop(), bare.network(), bare.disk(), metrics, bare.host());
            NodeCore member = NodeCore.start(platform, itsFile, node.id(), planner);
            member.replicas().readHistoryFrom(histories.apply(node.id()));
            latest.put(
                    node.id(),
                    new Running(
                            node.id(),
                            platform.loop(),
                            member,
                            new WindowSubscriptions(platform.loop()),
                            metrics,
                            new SimulatedClientLoops(
                                    platform.loop(), member.ingest(), machine(node.id()).threads - 1)));
            member.control().watch(this::learn);
        });
        machine.heapBytes = () -> cores * heapBytes;
        return machine;
    }

    private void learn(Catalog catalog) {
        // Plans are left out, since they don't compare by value.
        List<?> content = List.of(
                catalog.topology().trios(),
                catalog.members(),
                catalog.queries().stream()
                        .map(query -> List.of(query.id(), query.name(), query.firstWindow(), query.endWindow()))
                        .toList(),
                catalog.inputs(),
                List.copyOf(catalog.replicas()),
                catalog.keepWindows(),
                catalog.safeBeforeWindow());
        if (!contents.computeIfAbsent(catalog.version(), _ -> content).equals(content))
            throw new Violation("catalogs-differ", "two nodes have different versions " + catalog.version());
        if (newest != null && catalog.version() <= newest.version()) return;
        Catalog before = newest;
        newest = catalog;
        for (Query query : catalog.queries()) {
            firstSeen.putIfAbsent(query.id(), query);
            NavigableMap<Long, Query> known = epochs.computeIfAbsent(query.id(), _ -> new TreeMap<>());
            known.tailMap(query.timeline().computedFrom()).clear();
            for (Query epoch : query.spanning(query.firstWindow(), Query.OPEN).epochs())
                known.put(epoch.firstWindow(), epoch);
        }
        topology = catalog.topology();
        if (before != null) listeners.forEach(listener -> listener.accept(before, catalog));
    }

    /** A version divided wherever its sites have changed, though the catalog may have folded that away. The last ends at its reach. */
    public List<Query> epochsOf(Query version) {
        NavigableMap<Long, Query> known = Objects.requireNonNull(epochs.get(version.id()));
        return known.headMap(version.reach()).values().stream()
                .map(epoch -> version.withSitesOf(List.of(epoch))
                        .spanning(
                                epoch.firstWindow(),
                                Math.min(
                                        version.reach(),
                                        Objects.requireNonNullElse(known.higherKey(epoch.firstWindow()), Query.OPEN))))
                .toList();
    }

    /** A version with the baselines that it began with, though it may have left the catalog. */
    public Query asCreated(long version) {
        return Objects.requireNonNull(firstSeen.get(version));
    }

    public Machine machine(NodeId node) {
        return world.machine(node.name());
    }

    public Site siteOf(Machine machine) {
        return Objects.requireNonNull(sitesByMachine.get(machine.name()));
    }

    public List<NodeId> ingestNodes(Site site) {
        return topology.site(site.name()).trios().stream()
                .flatMap(trio -> (trio.guests().isEmpty() ? trio.members() : trio.listed()).stream())
                .toList();
    }

    /** Such a cluster is too costly to run often, so each of its storms has every fault and operation. */
    public boolean isLarge() {
        return topology.nodes().size() > 100;
    }

    /** Null while the node is down, and once it has been removed. */
    @Nullable
    public Running running(NodeId node) {
        return machine(node).isUp() && topology.contains(node) ? latest.get(node) : null;
    }

    /** Those of its last start. */
    public SimulatedClientLoops clientLoops(NodeId node) {
        return Objects.requireNonNull(latest.get(node)).clientLoops();
    }

    private @Nullable NodeCore member(NodeId node) {
        Running running = running(node);
        return running == null ? null : running.member();
    }

    public boolean ready(NodeId node) {
        NodeCore member = member(node);
        return member != null && member.ready();
    }

    /** The running nodes that take themselves for the placer: usually one. */
    public List<NodeId> placers() {
        return catalog().members().stream()
                .filter(node -> running(node) instanceof Running running
                        && running.metrics().isPlacer())
                .toList();
    }

    /** The newest version that any node has had. */
    public Catalog catalog() {
        return Objects.requireNonNull(newest);
    }

    /** Keeps clients from some nodes, and returns what lets them back. */
    public Runnable shutClientsOut(List<NodeId> nodes) {
        shutOut.addAll(nodes);
        long since = world.millis();
        return () -> {
            nodes.forEach(shutOut::remove);
            if (world.millis() - since < BRIEF_MILLIS) briefCuts.add(new BriefCut(nodes, since));
        };
    }

    /** The same for a node whose other links hold. */
    public Runnable cutFromClientsAlone(NodeId node) {
        Runnable letClientsBack = shutClientsOut(List.of(node));
        shutOutAlone.add(node);
        return () -> {
            shutOutAlone.remove(node);
            letClientsBack.run();
        };
    }

    public boolean isCutFromClientsAlone(NodeId node) {
        return shutOutAlone.contains(node);
    }

    /**
     * Whether, as a window ended, clients briefly lost their way to a whole trio, whose own links held. No node can tell
     * that from a silent source.
     */
    public boolean clientsAloneWereCut(Site site, long window) {
        return briefCuts.stream()
                .anyMatch(cut -> Math.abs(cut.sinceMillis() - Windows.endMillis(window)) < BRIEF_MILLIS
                        && topology.site(site.name()).trios().stream()
                                .anyMatch(trio -> cut.nodes().containsAll(trio.members())));
    }

    /** A request as HTTP would carry it: refused at once by a dead node, and timing out at a silent one. */
    public <T> void call(NodeId node, BiConsumer<NodeCore, Consumer<T>> request, Consumer<T> reply, Runnable failed) {
        NodeCore member = member(node);
        if (member == null) {
            world.after(CLIENT_DELAY, failed);
            return;
        }
        long deadline = world.nanos() + CLIENT_TIMEOUT.toNanos();
        Loop.Timer timeout = world.after(CLIENT_TIMEOUT, failed);
        Consumer<T> answered = answer -> cross(node, RESENDS, () -> {
            if (world.nanos() >= deadline) return;
            timeout.cancel();
            world.after(CLIENT_DELAY, () -> reply.accept(answer));
        });
        cross(node, RESENDS, () -> {
            Running running = running(node);
            // A node that has restarted meanwhile knows nothing of the connection.
            if (running != null && running.member().equals(member))
                running.loop().schedule(0, () -> {
                    machine(node).charge(machine(node).costs.requestNanos());
                    request.accept(member, answered);
                });
        });
    }

    /** Carries something between a client and a node. As TCP does, it tries again shortly if the way is cut. */
    private void cross(NodeId node, List<Duration> resends, Runnable arrived) {
        if (!shutOut.contains(node)) arrived.run();
        else if (!resends.isEmpty())
            world.after(resends.getFirst(), () -> cross(node, resends.subList(1, resends.size()), arrived));
    }

    /** What the nodes say is wrong, for a failure's message. */
    public String complaints() {
        var text = new StringBuilder();
        for (Node node : topology.nodes()) {
            NodeCore member = member(node.id());
            if (member == null) continue;
            if (!member.ready()) text.append("\n  ").append(node.id()).append(" is not ready");
            for (Warning warning : member.control().warnings())
                text.append("\n  ").append(node.id()).append(": ").append(warning.problem());
        }
        return text.substring(0, Math.min(text.length(), 3000));
    }

    /** The trio that has a source's bucket at some time. */
    public Trio trioOf(Site site, String source, long millis) {
        Buckets buckets = topology.site(site.name()).buckets();
        return topology.trio(Shard.trioOf(buckets.ownerAt(buckets.bucketOf(source), millis)));
    }
}
