package dev.braid.simulator.operator;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.ingest.Ingest;
import dev.braid.simulator.check.TextCheck;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * What a few runs go through before their first storm. The placer needs half a calm minute to notice a hot stage or a
 * limping machine, and the storm then breaks just as it acts.
 */
public enum Prelude {
    NONE,
    HOT_STAGE,
    LIMPING_MACHINE,
    ROLLING_RESTART,
    /** Probes fall silent beside single faults, and the waits are timed. */
    ORDINARY_DAY,
    /** A site gains a trio, or retires one. The storm breaks as its buckets and seats move. */
    TRIO_ADDED,
    TRIO_RETIRED,
    /** A member is dead until a spare or a neighbour has its seat. The storm breaks as the seat comes back. */
    SEAT_LENT,
    /** The first input expires under a short retention, which is then raised again. */
    EXPIRY;

    /** So many windows before the end of a prelude are still kept. */
    public static final int UNEXPIRED_WINDOWS = 30;

    private static final long TOIL_NANOS = 350_000_000;
    private static final Duration NOTICING = Duration.ofSeconds(90);
    private static final Duration RESTART = Duration.ofSeconds(20);

    public static Prelude draw(RandomGenerator random) {
        return switch (random.nextInt(40)) {
            case 0, 1, 2 -> HOT_STAGE;
            case 3, 4 -> LIMPING_MACHINE;
            case 5 -> ROLLING_RESTART;
            case 6, 7, 8, 9 -> EXPIRY;
            case 10, 11, 12, 13 -> ORDINARY_DAY;
            case 14, 15, 16 -> TRIO_ADDED;
            case 17, 18, 19 -> TRIO_RETIRED;
            case 20, 21 -> SEAT_LENT;
            default -> NONE;
        };
    }

    /** Returns what ends any slowness that it leaves in force. */
    public Runnable play(SimulatedCluster cluster, Deliveries deliveries, TextCheck texts) {
        var client = new SimulatedAdmin(cluster, texts);
        return switch (this) {
            case NONE, ORDINARY_DAY -> () -> {};
            case HOT_STAGE -> heat(cluster, client.dice);
            case LIMPING_MACHINE -> limp(cluster, client.dice);
            case TRIO_ADDED -> {
                new TrioOperations(client).add();
                yield () -> {};
            }
            case TRIO_RETIRED -> {
                new TrioOperations(client).retire();
                yield () -> {};
            }
            case SEAT_LENT -> {
                new TrioOperations(client).lendASeat();
                yield () -> {};
            }
            case EXPIRY -> {
                expire(client);
                yield () -> {};
            }
            case ROLLING_RESTART -> {
                restartAll(client, deliveries);
                yield () -> {};
            }
        };
    }

    private static void expire(SimulatedAdmin client) {
        SimulatedCluster cluster = client.cluster;
        long from = Windows.of(cluster.world.millis()) + 5;
        keep(client, ClusterFile.LEAST_KEEP_WINDOWS);
        BooleanSupplier expired = () -> cluster.topology.trios().stream()
                .allMatch(trio -> trio.members().stream().allMatch(node -> oldestKept(cluster, trio, node) > from));
        if (!cluster.world.runUntil(expired, NOTICING.multipliedBy(2)))
            throw new Violation("no-expiry", "input outlives its retention" + cluster.complaints());
        keep(client, ClusterFile.DEFAULT_KEEP_WINDOWS);
        cluster.census.add("effect", "input expired");
    }

    private static long oldestKept(SimulatedCluster cluster, Trio trio, NodeId node) {
        Ingest ingest = Objects.requireNonNull(cluster.running(node)).member().ingest();
        return Objects.requireNonNull(ingest.sealedLog(trio.name())).oldestKept();
    }

    private static void keep(SimulatedAdmin client, long windows) {
        BooleanSupplier set = () -> client.cluster.catalog().keepWindows() == windows;
        client.insist("set retention", "PUT retention", "{\"retention_s\": " + windows + "}", set, () -> {});
        if (!client.cluster.world.runUntil(set, NOTICING))
            throw new Violation("operation-stuck", "the retention stays as it was");
        client.cluster.world.runFor(Duration.ofSeconds(5));
    }

    /** The stage is split, unless the placer happens to move it to a cool machine first. */
    private static Runnable heat(SimulatedCluster cluster, Dice dice) {
        Catalog catalog = cluster.catalog();
        Partition hot = dice.one(catalog.replicas().stream()
                .map(Replica::partition)
                .filter(partition -> catalog.queries().stream()
                        .anyMatch(query -> query.id() == partition.query()
                                && query.plan().stages().get(partition.stage()).splittable()))
                .toList());
        List<NodeId> hosts = catalog.replicas().stream()
                .filter(replica -> replica.partition().equals(hot))
                .map(Replica::node)
                .toList();
        return toilUntil(
                cluster,
                hosts,
                replica -> replica.partition().slices() > 1
                        || (replica.partition().equals(hot) && !hosts.contains(replica.node())),
                "hot stage");
    }

    private static Runnable limp(SimulatedCluster cluster, Dice dice) {
        NodeId limper = dice.one(cluster.catalog().replicas()).node();
        Set<Partition> duties = cluster.catalog().replicas().stream()
                .filter(replica -> replica.node().equals(limper))
                .map(Replica::partition)
                .collect(Collectors.toSet());
        return toilUntil(
                cluster,
                List.of(limper),
                replica -> !replica.serving() && duties.contains(replica.partition()),
                "limping machine");
    }

    private static Runnable toilUntil(
            SimulatedCluster cluster, List<NodeId> nodes, Predicate<Replica> remedy, String what) {
        nodes.forEach(node -> cluster.machine(node).extraWorkNanos += TOIL_NANOS);
        var remedied = new boolean[1];
        cluster.onChange(
                (_, catalog) -> remedied[0] |= catalog.replicas().stream().anyMatch(remedy));
        if (!cluster.world.runUntil(() -> remedied[0], NOTICING))
            throw new Violation("no-remedy", "the placer does nothing about a " + what + " on " + nodes);
        cluster.census.add("remedied", what);
        return () -> nodes.forEach(node -> cluster.machine(node).extraWorkNanos -= TOIL_NANOS);
    }

    private static void restartAll(SimulatedAdmin client, Deliveries deliveries) {
        SimulatedCluster cluster = client.cluster;
        var finished = new boolean[1];
        long from = Windows.of(cluster.world.millis());
        new RollingRestart(client, () -> true, () -> finished[0] = true).start();
        if (!cluster.world.runUntil(
                () -> finished[0], RESTART.multipliedBy(cluster.topology.nodes().size())))
            throw new Violation("operation-stuck", "a rolling restart does not finish" + cluster.complaints());
        cluster.world.runFor(Duration.ofSeconds(3));
        List<String> late = deliveries.lateFrom(from);
        if (!late.isEmpty()) throw new Violation("late-in-rolling-restart", late.toString());
        cluster.census.add("effect", "every node restarted with no late window");
    }
}
