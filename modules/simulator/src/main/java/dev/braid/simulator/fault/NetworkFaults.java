package dev.braid.simulator.fault;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import dev.braid.world.VirtualNetwork;
import dev.braid.world.VirtualPath;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What can happen between machines. */
final class NetworkFaults {
    private final SimulatedCluster cluster;
    private final VirtualNetwork network;
    private final RandomGenerator random;
    private final Dice dice;

    /** A region, a site or a node. */
    private record Place(String name, List<NodeId> nodes, Set<String> names) implements Predicate<Machine> {
        Place(String name, List<NodeId> nodes) {
            this(name, nodes, nodes.stream().map(NodeId::name).collect(Collectors.toSet()));
        }

        @Override
        public boolean test(Machine machine) {
            return names.contains(machine.name());
        }
    }

    NetworkFaults(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        network = cluster.world.network();
        dice = new Dice(random);
    }

    List<Supplier<@Nullable Fault>> kinds() {
        return List.of(
                () -> cut(place(), place()),
                () -> isolate(place()),
                () -> cutFromSenders(dice.one(cluster.topology.nodes()).id()),
                () -> cutOneTransport(place()),
                this::lose,
                this::garble,
                this::slow,
                this::cap,
                this::dropLargePackets,
                this::replay);
    }

    private Place place() {
        Site site = dice.one(cluster.topology.sites());
        Node node = dice.one(site.nodes());
        return switch (random.nextInt(3)) {
            case 0 ->
                new Place(
                        site.region(),
                        cluster.topology.sites().stream()
                                .filter(other -> other.region().equals(site.region()))
                                .flatMap(other -> other.nodes().stream())
                                .map(Node::id)
                                .toList());
            case 1 -> new Place(site.name(), site.nodes().stream().map(Node::id).toList());
            default -> new Place(node.id().name(), List.of(node.id()));
        };
    }

    Fault cut(NodeId from, NodeId to) {
        return cut(new Place(from.name(), List.of(from)), new Place(to.name(), List.of(to)));
    }

    private Fault cut(Place from, Place to) {
        return random.nextBoolean()
                ? new Fault("cut", from.name() + " and " + to.name(), network.cut(from, to))
                : new Fault("one-way cut", from.name() + " to " + to.name(), network.cutOneWay(from, to));
    }

    /** Cuts one node off, in one of the ways that any place can be. */
    Fault isolate(NodeId node) {
        return isolate(new Place(node.name(), List.of(node)));
    }

    private Fault isolate(Place place) {
        return switch (random.nextInt(4)) {
            case 0 -> new Fault("deafen", place.name(), network.cutOneWay(place.negate(), place));
            case 1 -> new Fault("mute", place.name(), network.cutOneWay(place, place.negate()));
            case 2 -> new Fault("isolate", place.name(), network.cut(place, place.negate()));
            default -> {
                Runnable heal = network.cut(place, place.negate());
                Runnable letClientsBack = cluster.shutClientsOut(place.nodes());
                yield new Fault("isolate from clients too", place.name(), () -> {
                    heal.run();
                    letClientsBack.run();
                });
            }
        };
    }

    /** A firewall's rule takes datagrams or TCP, and leaves the other. */
    private Fault cutOneTransport(Place place) {
        boolean ofDatagrams = random.nextBoolean();
        BiFunction<Predicate<Machine>, Predicate<Machine>, Runnable> cut =
                ofDatagrams ? network::cutDatagrams : network::cutConnections;
        List<Runnable> heals = dice.some(List.of(place, place.negate()), random.nextInt(1, 3)).stream()
                .map(from -> cut.apply(from, from.negate()))
                .toList();
        return new Fault(
                ofDatagrams ? "cut of datagrams alone" : "cut of TCP alone",
                place.name(),
                () -> heals.forEach(Runnable::run));
    }

    Fault cutFromSenders(NodeId node) {
        return new Fault("cut from clients alone", node.name(), cluster.cutFromClientsAlone(node));
    }

    private Fault lose() {
        double loss = random.nextDouble(0.01, 0.3);
        double burst = dice.one(List.of(1.0, 8.0));
        return onPaths(
                burst > 1 ? "loss in bursts" : "loss",
                Math.round(100 * loss) + "% ",
                path -> {
                    path.loss = loss;
                    path.lossBurst = burst;
                },
                path -> path.loss = 0);
    }

    private Fault garble() {
        return onPaths(
                "repeat, reorder and corrupt",
                "",
                path -> path.duplication = path.reordering = path.corruption = 0.1,
                path -> path.duplication = path.reordering = path.corruption = 0);
    }

    private Fault slow() {
        long extraNanos = random.nextLong(300_000_000);
        return onPaths(
                "delay",
                extraNanos / 1_000_000 + " ms ",
                path -> path.delayNanos += extraNanos,
                path -> path.delayNanos -= extraNanos);
    }

    private Fault cap() {
        var bottleneck =
                new CappedLink(random.nextDouble(0.05, 1), Duration.ofMillis(random.nextInt(3) == 0 ? 2000 : 200));
        return onPaths("cap", "", path -> path.bottleneck = bottleneck, path -> path.bottleneck = null);
    }

    private Fault dropLargePackets() {
        return onPaths(
                "drop large packets",
                "",
                path -> path.largestBytes = 600,
                path -> path.largestBytes = Integer.MAX_VALUE);
    }

    /** Datagrams come again much later, perhaps after their receiver has restarted. */
    private Fault replay() {
        network.tap((path, datagram) -> {
            if (random.nextInt(10) == 0)
                cluster.world.after(
                        Duration.ofMillis(random.nextLong(12_000)), () -> network.inject(path.to, datagram));
        });
        return new Fault("replay datagrams", "everywhere", () -> network.tap(null));
    }

    private Fault onPaths(String kind, String amount, Consumer<VirtualPath> change, Consumer<VirtualPath> undo) {
        Place from = place();
        Predicate<Machine> to = from.negate();
        network.change(from, to, change);
        return new Fault(kind, amount + "out of " + from.name(), () -> network.change(from, to, undo));
    }
}
