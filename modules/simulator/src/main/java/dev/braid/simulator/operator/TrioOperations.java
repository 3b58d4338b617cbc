package dev.braid.simulator.operator;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.cluster.Trios;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changes the first site's trios, and runs until a move of buckets or seats is near enough for a storm to hit it. */
final class TrioOperations {
    /** A new trio opens once the queries have gathered their history. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final SimulatedAdmin client;
    private final SimulatedCluster cluster;

    TrioOperations(SimulatedAdmin client) {
        this.client = client;
        cluster = client.cluster;
    }

    void add() {
        List<Node> nodes = IntStream.rangeClosed(1, Trios.SIZE)
                .mapToObj(number ->
                        DrawnGeography.node(site().name(), site().nodes().size() + number))
                .toList();
        cluster.startMachines(site().withNodes(
                        Stream.concat(site().nodes().stream(), nodes.stream()).toList()));
        for (Node node : nodes)
            achieve("add node", "POST nodes", MachineOperations.json(node), () -> cluster.topology.contains(node.id()));
        List<List<NodeId>> groups = groups();
        groups.add(nodes.stream().map(Node::id).toList());
        relist("add trio", groups);
    }

    void retire() {
        List<List<NodeId>> groups = groups();
        groups.remove(client.dice.one(groups));
        relist("retire trio", groups);
    }

    void lendASeat() {
        Trio trio = site().trios().getFirst();
        Machine dead = cluster.machine(client.dice.one(trio.members()));
        dead.losePower();
        await(() -> !cluster.topology.trio(trio.name()).guests().isEmpty(), "no node takes the seat of " + dead);
        cluster.census.add("effect", "seat lent");
        cluster.world.runFor(Duration.ofMillis(client.random.nextLong(3000)));
        dead.start();
        // A storm may take a disk, which only a trio with three filled ones must survive.
        await(() -> isWhole(cluster.topology.trio(trio.name())), "the guest gets no history");
        cluster.world.runFor(Duration.ofMillis(client.random.nextLong(20_000)));
    }

    private boolean isWhole(Trio trio) {
        return trio.members().stream()
                .allMatch(member -> cluster.running(member) instanceof SimulatedCluster.Running node
                        && node.member().ingest().trios().stream()
                                .anyMatch(state -> state.trio().equals(trio.name()) && state.whole()));
    }

    private void relist(String operation, List<List<NodeId>> groups) {
        String list = groups.stream()
                .map(group -> group.stream().map(NodeId::name).collect(Collectors.joining("\", \"", "[\"", "\"]")))
                .collect(Collectors.joining(", "));
        String body =
                "{\"ingest\": [" + list + "], " + MachineOperations.json(site()).substring(1);
        achieve(operation, "POST sites", body, () -> site().activeTrios().size() == groups.size());
        await(() -> site().buckets().newestPlan() > 0, "no buckets move");
        // A storm can hit the vote, or else the time of the move.
        if (client.random.nextInt(3) > 0)
            cluster.world.runFor(Duration.ofMillis(client.random.nextLong(BucketMove.LEAD_WINDOWS * 1000L)));
    }

    private void achieve(String operation, String line, String body, BooleanSupplier achieved) {
        client.insist(operation, line, body, achieved, () -> {});
        await(achieved, operation + " has no effect");
    }

    private void await(BooleanSupplier condition, String otherwise) {
        if (!cluster.world.runUntil(condition, PATIENCE))
            throw new Violation("operation-stuck", otherwise + cluster.complaints());
    }

    private List<List<NodeId>> groups() {
        return new ArrayList<>(site().activeTrios().stream().map(Trio::members).toList());
    }

    private Site site() {
        return cluster.topology.sites().getFirst();
    }
}
