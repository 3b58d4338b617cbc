package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.Zones;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas.Kept;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Producer;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/** Real control planes in a virtual world, above stand-ins for the overlay and the data path. */
final class Rig {
    record Answer(int status, JsonNode json) {}

    final World world;
    final Map<Kept, Set<NodeId>> checkpointDisks = new HashMap<>();
    final Map<String, Peer> peers = new TreeMap<>();
    final Map<Long, String> agreed = new HashMap<>();
    final Map<String, Long> bytesReceived = new HashMap<>();
    final SplittableRandom random;

    /** By the prefix of their names, the sites whose rows end at a window. */
    final Map<String, Long> isolatedSince = new TreeMap<>();

    private final Map<Long, Long> produced = new HashMap<>();
    private final Map<Long, Long> offered = new HashMap<>();
    private long offeredMillis;
    ClusterFile file;
    ToDoubleBiFunction<Site, Site> oneWayMillis = Maps::oneWayMillis;
    ToLongFunction<NodeId> catchUpMillis = _ -> 2000;
    long heapBytes = 384L << 20;
    long stateBytes = 1 << 20;
    double loss;
    double jitterMillis = 1;

    /** What a partition costs on a node, in each window. */
    ToLongBiFunction<Partition, NodeId> workNanos = (_, _) -> 5_000_000;

    /** The nodes whose live work waits for a core. */
    final Set<NodeId> strained = new HashSet<>();

    ToLongFunction<Partition> inputBytes = _ -> 1000;
    ToIntFunction<Partition> limitPercent = _ -> 0;

    /** How many windows a replica is behind its input. */
    ToLongFunction<String> sealLagWindows = _ -> 0;

    ToLongBiFunction<Partition, NodeId> lagWindows = (_, _) -> 0;

    /** What every node has to complain of. */
    List<Warning> warnings = List.of();

    /** How much longer than other messages a new version takes to reach a node. */
    ToLongFunction<NodeId> catalogDelayMillis = _ -> 0;

    /** Nodes that hear everything but new versions. */
    final Set<NodeId> deafToCatalogs = new HashSet<>();

    /** Nodes whose disks are full or hang. */
    final Set<NodeId> notStoring = new HashSet<>();

    /** Nodes that their trios have fenced off. */
    final Set<NodeId> fenced = new HashSet<>();

    /** Trios whose members have yet to merge their logs. */
    final Set<String> merging = new HashSet<>();

    long logsFitFromWindow;

    /** Nodes whose frames differ from everyone else's. */
    final Set<NodeId> corrupt = new HashSet<>();

    /** How much longer reports take to reach the placer from other sites than the round trips show. */
    long reportDelayMillis;

    /** Nodes whose replicas report a failure. */
    final Map<NodeId, String> failures = new HashMap<>();

    /** Partitions that are too big for any node. */
    Predicate<Partition> outgrown = _ -> false;

    /** For each query name and window, the version that some gateway has handed out. */
    final Map<String, Long> handedOut = new HashMap<>();

    Rig(long seed, Topology topology, String sql) {
        world = new World(seed);
        random = world.forkRandom();
        file = ClusterFile.of(topology, new byte[32], sql);
        topology.nodes().forEach(this::add);
    }

    /** A running cluster with Lanternet's shapes of query. */
    static Rig formed(long seed, Topology topology) {
        var rig = new Rig(seed, topology, Plans.LANTERNET);
        rig.world.machines().forEach(Machine::start);
        rig.await("formation", 5, () -> rig.everyoneHas(1));
        rig.run(5);
        return rig;
    }

    Machine add(Node node) {
        Machine machine = world.add(
                node.id().name(),
                node.peer(),
                platform -> peers.put(node.id().name(), new Peer(this, node.id(), platform)));
        machine.heapBytes = () -> heapBytes;
        return machine;
    }

    Machine machine(NodeId node) {
        return world.machine(node.name());
    }

    List<Peer> live() {
        return peers.values().stream().filter(peer -> machine(peer.id).isUp()).toList();
    }

    boolean everyoneHas(long version) {
        return live().stream().allMatch(peer -> peer.version() >= version);
    }

    /** The newest version on any running node. */
    Catalog catalog() {
        return live().stream()
                .max(Comparator.comparingLong(Peer::version))
                .orElseThrow()
                .control
                .catalog();
    }

    void run(double seconds) {
        world.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    /** Returns the seconds that it took. */
    double await(String what, double seconds, BooleanSupplier condition) {
        long start = world.millis();
        while (!condition.getAsBoolean() && world.millis() - start < seconds * 1000) run(0.1);
        assertThat(condition.getAsBoolean()).as("%s within %s s", what, seconds).isTrue();
        return (world.millis() - start) / 1000.0;
    }

    /** An operator's request, at the first running node that is not the placer. */
    Answer request(String method, String address, String body) {
        return requestAt(
                live().stream()
                        .filter(peer -> !catalog().members().contains(peer.id))
                        .findFirst()
                        .orElseThrow()
                        .id,
                method,
                address,
                body);
    }

    Answer requestAt(NodeId node, String method, String address, String body) {
        String[] parts = address.split("[?&]");
        var parameters = new TreeMap<String, String>();
        for (int i = 1; i < parts.length; i++) parameters.put(parts[i].split("=")[0], parts[i].split("=")[1]);
        var request = new Api.Request(
                method, List.of(parts[0].split("/")), parameters, body.getBytes(StandardCharsets.UTF_8));
        var responses = new ArrayList<Api.Response>();
        machine(node).run(() -> peers.get(node.name()).api.handle(request, responses::add));
        await("an answer", 40, () -> !responses.isEmpty());
        assertThat(responses).hasSize(1);
        try {
            return new Answer(
                    responses.getFirst().status(),
                    new ObjectMapper().readTree(responses.getFirst().json()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonNode ok(String method, String address, String body) {
        Answer answer = request(method, address, body);
        assertThat(answer.status()).as("%s", answer.json()).isEqualTo(200);
        return answer.json();
    }

    JsonNode get(String address) {
        return ok("GET", address, "");
    }

    NodeId placer() {
        return new NodeId(get("status").path("placer").asText());
    }

    Query query(String name) {
        return catalog().queries().stream()
                .filter(query -> query.name().equals(name))
                .toList()
                .getLast();
    }

    List<NodeId> serving(Partition partition) {
        return catalog().replicas().stream()
                .filter(replica -> replica.serving() && replica.partition().equals(partition))
                .map(Replica::node)
                .toList();
    }

    /** A final replica's inputs, as the data path sees them. */
    List<Producer> inputsOfFinal(Query query, NodeId node) {
        var flow = new Dataflow(catalog(), node);
        var inputs = new ArrayList<Producer>();
        for (Stage.Edge edge : query.plan().stages().getLast().inputs())
            for (String zone : Zones.feeding(catalog().topology(), query, edge, ""))
                inputs.addAll(flow.producers(query, edge.from(), zone, query.finalStage()));
        return inputs;
    }

    boolean hosts(NodeId node) {
        return catalog().replicas().stream().anyMatch(replica -> replica.node().equals(node));
    }

    boolean isCut(NodeId from, NodeId to) {
        return world.network().path(machine(from), machine(to)).cuts > 0;
    }

    /** The first window of a query that a node can't have, because a site that it counts is cut off from it. */
    long reachableBefore(NodeId node, Query version) {
        Query query = version.epochAt(produced.getOrDefault(version.id(), 0L));
        if (world.millis() - offeredMillis >= Math.max(1, peers.size() - 50) / 2) {
            offered.clear();
            offeredMillis = world.millis();
        }
        long before = offered.computeIfAbsent(
                query.id(),
                id -> query.trios().stream()
                        .mapToLong(trio -> offeredBefore(trio, id))
                        .min()
                        .orElseThrow());
        for (var cut : isolatedSince.entrySet())
            if (query.trios().stream().anyMatch(trio -> trio.startsWith(cut.getKey())))
                before = Math.min(before, cut.getValue());
        if (query.endWindow() < version.endWindow()) before = Math.min(before, query.endWindow());
        before = produced.merge(query.id(), before, Math::max);
        for (var cut : isolatedSince.entrySet())
            if (node.name().startsWith(cut.getKey())) before = Math.min(before, cut.getValue());
        return Math.max(version.firstWindow(), before);
    }

    /** Any running member of a trio offers the windows that its own catalog allows. */
    private long offeredBefore(String trio, long query) {
        long before = 0;
        for (int number = 1; number <= 3; number++) {
            Peer member = peers.get(trio + "-" + number);
            if (member != null
                    && machine(member.id).isUp()
                    && !machine(member.id).isPaused()) before = Math.max(before, member.data.offeredBefore(query));
        }
        return before;
    }

    Runnable isolate(String namePrefix) {
        isolatedSince.put(namePrefix, Windows.of(world.millis() - 300));
        Runnable heal = world.network()
                .cut(
                        one -> one.name().startsWith(namePrefix),
                        other -> !other.name().startsWith(namePrefix));
        return () -> {
            heal.run();
            isolatedSince.remove(namePrefix);
        };
    }

    /** No two nodes may ever see different catalogs under one version. */
    void witness(Catalog catalog) {
        String text = catalog.members() + " " + catalog.revokedTokens() + " "
                + catalog.replicas().hashCode()
                + catalog.queries().stream()
                        .map(query -> query.id() + ":" + query.firstWindow() + "-" + query.endWindow())
                        .toList();
        assertThat(agreed.computeIfAbsent(catalog.version(), _ -> text)).isEqualTo(text);
    }

    void carry(Peer from, NodeId to, byte[] message) {
        Peer receiver = peers.get(to.name());
        if (receiver == null || !receiver.topology.contains(from.id) || !from.topology.contains(to)) return;
        if (isCut(from.id, to) || random.nextDouble() < loss) return;
        double millis = oneWayMillis.applyAsDouble(from.topology.siteOf(from.id), from.topology.siteOf(to))
                + random.nextDouble(jitterMillis);
        bytesReceived.merge(to.name(), (long) message.length, Long::sum);
        receiver.loop.schedule((long) (millis * 1e6), () -> receiver.handler.receive(from.id, message));
    }
}
