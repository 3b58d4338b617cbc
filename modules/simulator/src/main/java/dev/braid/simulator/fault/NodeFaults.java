package dev.braid.simulator.fault;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import dev.braid.world.PausableLoop;
import dev.braid.world.VirtualDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can happen to machines. A kind gives null when it has no victim just now. */
final class NodeFaults {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Dice dice;
    private final List<NodeId> unlucky;
    private final Set<NodeId> harmedDisks = new HashSet<>();
    private final Set<NodeId> flippedDisks = new HashSet<>();
    private final Predicate<Collection<NodeId>> tablesSurviveWithout;

    private final Map<NodeId, SortedMap<String, byte[]>> backups = new HashMap<>();

    NodeFaults(SimulatedCluster cluster, Predicate<Collection<NodeId>> tablesSurviveWithout, RandomGenerator random) {
        this.tablesSurviveWithout = tablesSurviveWithout;
        this.cluster = cluster;
        this.random = random;
        dice = new Dice(random);
        unlucky = cluster.unlucky;
    }

    List<Supplier<@Nullable Fault>> kinds() {
        return List.of(
                () -> stop("kill", victims(), Machine::kill),
                () -> stop("power loss", victims(), Machine::losePower),
                () -> stop(
                        "power loss of whole trios",
                        random.nextInt(4) == 0 ? everyNode() : cluster.ingestNodes(dice.one(cluster.topology.sites())),
                        Machine::losePower),
                () -> pause(victims()),
                this::pauseOneLoop,
                () -> harmDisk("empty disk", (_, disk) -> disk.wipe()),
                () -> harmDisk("old disk", (node, disk) -> disk.restore(Objects.requireNonNull(backups.get(node)))),
                () -> harmDisk(
                        "flipped bits",
                        (node, _) ->
                                IntStream.range(0, 3).forEach(_ -> flipBit(node, dice.one(List.of("", "ingest/"))))),
                this::flipBitWhileRunning,
                () -> wrongClock(dice.one(unlucky)),
                () -> fullDisk(dice.one(everyNode())),
                () -> limp(dice.one(everyNode())));
    }

    /** Kills, powers off or pauses one node. */
    Fault strike(NodeId node) {
        return switch (random.nextInt(3)) {
            case 0 -> stop("kill", List.of(node), Machine::kill);
            case 1 -> stop("power loss", List.of(node), Machine::losePower);
            default -> pause(List.of(node));
        };
    }

    Fault killForLong(NodeId node) {
        return stop("dead trio member", List.of(node), Machine::losePower);
    }

    Fault restartBesideADeadMember(NodeId node) {
        Fault fault = stop("restart beside a dead member", List.of(node), Machine::losePower);
        if (unlucky.contains(node) && spendDisk(node))
            cluster.machine(node)
                    .disk()
                    .restore(random.nextBoolean() ? Map.of() : Objects.requireNonNull(backups.get(node)));
        return fault;
    }

    /** The same, or leaves it running with a wrong clock, a full disk or a slow one, or empties its disk. */
    @Nullable
    Fault harm(NodeId node) {
        return switch (random.nextInt(8)) {
            case 0 -> wrongClock(node);
            case 1 -> fullDisk(node);
            case 2 -> limp(node);
            case 3 -> harmDisk("empty disk", node, (_, disk) -> disk.wipe());
            default -> strike(node);
        };
    }

    /** Call only when every earlier loss has been repaired. */
    void chooseUnluckyNodes() {
        var groups = new ArrayList<List<NodeId>>();
        groups.add(cluster.catalog().members());
        // Seats that are on the move may bring two nodes into one trio.
        for (Trio trio : cluster.topology.trios())
            groups.add(Stream.concat(trio.members().stream(), cluster.topology.site(trio.site()).homesOf(trio).stream())
                    .toList());
        unlucky.clear();
        harmedDisks.clear();
        flippedDisks.clear();
        for (NodeId node : dice.some(everyNode(), 20))
            if (groups.stream()
                    .noneMatch(group -> group.contains(node) && unlucky.stream().anyMatch(group::contains)))
                unlucky.add(node);
        for (NodeId node : unlucky) {
            backups.computeIfAbsent(node, _ -> cluster.machine(node).disk().copy());
            cluster.world.after(
                    Duration.ofMillis(random.nextLong(15_000)),
                    () -> backups.put(node, cluster.machine(node).disk().copy()));
        }
    }

    private List<NodeId> everyNode() {
        return cluster.topology.nodes().stream().map(Node::id).toList();
    }

    /** Any few nodes, members of the catalog, or every copy of a stage: if one is moving, of that. */
    private List<NodeId> victims() {
        Catalog catalog = cluster.catalog();
        return switch (random.nextInt(4)) {
            case 0 -> dice.some(catalog.members(), random.nextInt(1, 3));
            case 1 -> {
                List<Replica> arriving = catalog.replicas().stream()
                        .filter(replica -> !replica.serving())
                        .toList();
                Partition partition = dice.one(arriving.isEmpty() ? catalog.replicas() : arriving)
                        .partition();
                yield catalog.replicas().stream()
                        .filter(replica -> replica.partition().equals(partition))
                        .map(Replica::node)
                        .toList();
            }
            default -> dice.some(everyNode(), random.nextInt(1, 3));
        };
    }

    private Fault stop(String how, List<NodeId> nodes, Consumer<Machine> stop) {
        List<Machine> machines = nodes.stream().map(cluster::machine).toList();
        countVictims(nodes);
        machines.forEach(stop);
        return new Fault(how, nodes.toString(), () -> machines.forEach(Machine::start));
    }

    private @Nullable Fault pauseOneLoop() {
        NodeId node = dice.one(everyNode());
        if (cluster.running(node) == null) return null;
        List<PausableLoop> ofShards = cluster.machine(node).furtherLoops(),
                ofClients = cluster.clientLoops(node).loops();
        if (!ofShards.isEmpty() && random.nextInt(3) > 0)
            return new Fault(
                    "pause of a shard's loop",
                    node.toString(),
                    dice.one(ofShards).pause());
        return ofClients.isEmpty()
                ? null
                : new Fault(
                        "pause of a client loop",
                        node.toString(),
                        dice.one(ofClients).pause());
    }

    private Fault pause(List<NodeId> nodes) {
        List<Machine> machines = nodes.stream().map(cluster::machine).toList();
        countVictims(nodes);
        machines.forEach(Machine::pause);
        return new Fault("pause", nodes.toString(), () -> machines.forEach(Machine::resume));
    }

    private void countVictims(List<NodeId> nodes) {
        Catalog catalog = cluster.catalog();
        if (!Collections.disjoint(nodes, cluster.placers())) cluster.census.add("victim", "the placer");
        if (!Collections.disjoint(nodes, catalog.members())) cluster.census.add("victim", "a catalog member");
        if (catalog.replicas().stream().anyMatch(replica -> !replica.serving() && nodes.contains(replica.node())))
            cluster.census.add("victim", "a replica that is catching up");
    }

    private @Nullable Fault harmDisk(String how, BiConsumer<NodeId, VirtualDisk> harm) {
        NodeId node = dice.one(unlucky);
        return spendDisk(node) ? harmDisk(how, node, harm) : null;
    }

    /** A table must outlive any one disk. A further one may fail too, unless it is the last that could give some table. */
    private boolean spendDisk(NodeId node) {
        var doubtful = new HashSet<>(flippedDisks);
        doubtful.add(node);
        if (!Set.of(node).containsAll(harmedDisks) && !tablesSurviveWithout.test(doubtful)) return false;
        harmedDisks.add(node);
        return true;
    }

    /** Its files are still listed, but may be of no use. */
    private void flipBit(NodeId node, String prefix) {
        flippedDisks.add(node);
        cluster.machine(node).disk().flipBit(prefix);
    }

    private Fault harmDisk(String how, NodeId node, BiConsumer<NodeId, VirtualDisk> harm) {
        Fault fault = stop(how, List.of(node), Machine::losePower);
        harm.accept(node, cluster.machine(node).disk());
        return fault;
    }

    private @Nullable Fault flipBitWhileRunning() {
        NodeId node = dice.one(unlucky);
        if (!spendDisk(node)) return null;
        flipBit(node, "");
        return new Fault("flipped bit while running", node.name(), () -> {});
    }

    private Fault wrongClock(NodeId node) {
        Machine machine = cluster.machine(node);
        long stepMillis = random.nextLong(-1000, 1000) * dice.one(List.of(1L, 30L, 200_000L));
        machine.stepClock(stepMillis);
        machine.driftClock(random.nextDouble(-50_000, 50_000));
        return new Fault("clock step and drift", machine + " by " + stepMillis + " ms", machine::mendClock);
    }

    private @Nullable Fault fullDisk(NodeId node) {
        Machine machine = cluster.machine(node);
        long capacity = machine.disk().capacityBytes;
        if (capacity < Integer.MAX_VALUE) return null;
        machine.disk().capacityBytes = machine.disk().usedBytes() + random.nextInt(20_000);
        return new Fault("full disk", machine.name(), () -> machine.disk().capacityBytes = capacity);
    }

    private Fault limp(NodeId node) {
        Machine machine = cluster.machine(node);
        long extraNanos = random.nextLong(5_000_000, 300_000_000);
        machine.disk().syncNanos += extraNanos;
        machine.workNanos += extraNanos;
        return new Fault("slow machine", machine + " by " + extraNanos / 1_000_000 + " ms", () -> {
            machine.disk().syncNanos -= extraNanos;
            machine.workNanos -= extraNanos;
        });
    }
}
