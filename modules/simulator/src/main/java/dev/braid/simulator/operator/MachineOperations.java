package dev.braid.simulator.operator;

import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drains, adds, replaces and removes nodes, and adds sites. */
final class MachineOperations {
    private static final Duration LONGEST_DRAIN = Duration.ofSeconds(12);

    private final SimulatedAdmin client;
    private final SimulatedCluster cluster;
    private int lastNodeNumber = 10;
    private boolean replacing;
    private boolean growing;

    MachineOperations(SimulatedAdmin client) {
        this.client = client;
        cluster = client.cluster;
    }

    List<Runnable> all() {
        return List.of(this::drain, this::replaceNode, this::addSite);
    }

    boolean isIdle() {
        return !replacing && !growing;
    }

    private void drain() {
        String node = "POST nodes/" + client.dice.one(cluster.topology.nodes()).id();
        client.request("drain node", node + "/drain", "");
        client.within(LONGEST_DRAIN, () -> client.request("undrain node", node + "/undrain", ""));
    }

    /** Adds a node, gives it another's seats, and removes that one. It gives up a copy, so the victim is an unlucky node. */
    private void replaceNode() {
        NodeId old = client.dice.one(cluster.unlucky);
        if (replacing || !cluster.topology.contains(old)) return;
        replacing = true;
        Site site = cluster.topology.siteOf(old);
        Node heir = DrawnGeography.node(site.name(), ++lastNodeNumber);
        cluster.startMachines(site.withNodes(
                Stream.concat(site.nodes().stream(), Stream.of(heir)).toList()));
        Runnable swap = () -> client.insist(
                "replace node",
                "POST nodes/" + old + "/replace",
                "{\"with\": \"" + heir.id() + "\"}",
                () -> cluster.topology.trios().stream()
                        .noneMatch(trio -> trio.members().contains(old)),
                () -> remove(old));
        client.insist("add node", "POST nodes", json(heir), () -> cluster.topology.contains(heir.id()), swap);
    }

    private void remove(NodeId node) {
        replacing = cluster.topology.contains(node);
        if (!replacing) return;
        client.request("drain node", "POST nodes/" + node + "/drain", "");
        client.request("remove node", "DELETE nodes/" + node, "");
        client.within(Duration.ofSeconds(4), () -> remove(node));
    }

    private void addSite() {
        if (growing) return;
        growing = true;
        Site site = DrawnGeography.newSite(cluster.topology, client.random);
        cluster.startMachines(site);
        client.insist(
                "add site",
                "POST sites",
                json(site),
                () -> cluster.topology.findSite(site.name()) != null,
                () -> growing = false);
    }

    static String json(Site site) {
        Location location = Objects.requireNonNull(site.location());
        return "{\"name\": \"%s\", \"region\": \"%s\", \"location\": [%s, %s], \"streams\": [\"%s\"], \"consoles\": %s, \"nodes\": [%s]}"
                .formatted(
                        site.name(),
                        site.region(),
                        location.latitude(),
                        location.longitude(),
                        String.join("\", \"", site.streams()),
                        site.consoles(),
                        site.nodes().stream().map(MachineOperations::json).collect(Collectors.joining(", ")));
    }

    static String json(Node node) {
        return "{\"name\": \"%s\", \"site\": \"%s\", \"peer\": \"%s\", \"http\": \"%s\"}"
                .formatted(node.id(), node.site(), node.peer(), node.http());
    }
}
