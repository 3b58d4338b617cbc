package dev.braid.simulator.check;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.replica.stage.StageReplica;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Holds each version of the catalog against the disks: every table with no shares could go on from its baseline, at the first window that
 * no console has had. Few runs go on to need what a wrong change has deleted, so the results alone would seldom show it.
 */
public final class TableCheck {
    private final SimulatedCluster cluster;
    private final Deliveries deliveries;

    public TableCheck(SimulatedCluster cluster, Deliveries deliveries) {
        this.cluster = cluster;
        this.deliveries = deliveries;
    }

    /** An unlucky disk may have failed since the placer last heard of it, so it is taken at its word. */
    public void check(Catalog before, Catalog after) {
        for (Query version : after.queries())
            if (!couldGoOn(version, _ -> true, cluster.unlucky::contains))
                throw new Violation(
                        "table-unsafe",
                        "in version " + after.version() + " of the catalog, no disk could give the tables of "
                                + version.name() + " from window " + firstNotGiven(version) + ": " + version.tables());

        for (Query version : after.queries())
            for (Baseline baseline : baselinesOf(version))
                for (Baseline.Checkpoint checkpoint : checkpointsOf(version, baseline))
                    if (checkpoint.holders().size() < 2)
                        throw new Violation("table-on-one-disk", version.name() + " goes on from " + checkpoint);
    }

    /** Whether every table could go on without these nodes' disks. */
    public boolean survivesWithout(Collection<NodeId> lost) {
        return cluster.catalog().queries().stream()
                .allMatch(version -> couldGoOn(version, node -> !lost.contains(node), _ -> false));
    }

    /** The nodes without whose disk some table could not go on. */
    public List<NodeId> soleDisks() {
        return cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !survivesWithout(List.of(node)))
                .toList();
    }

    private List<Baseline> baselinesOf(Query version) {
        if (version.stoppedBecause() != null || firstNotGiven(version) >= version.endWindow()) return List.of();
        if (!cluster.catalog().keepsTables(version)) return List.of();
        return version.tables().stream()
                .map(TableUse::baseline)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Those of a region that is left out are only kept for later. */
    private List<Baseline.Checkpoint> checkpointsOf(Query version, Baseline baseline) {
        return baseline.checkpointsFor(Zones.regions(cluster.topology, version.trios()));
    }

    private boolean couldGoOn(Query version, Predicate<NodeId> counts, Predicate<NodeId> trusted) {
        List<Baseline> baselines = baselinesOf(version);
        if (baselines.isEmpty()) return true;
        long kept = cluster.catalog().safeBeforeWindow(version.trios());
        if (version.inputFromWindow() >= kept && baselines.stream().allMatch(Baseline::replayable)) return true;

        return baselines.stream()
                .allMatch(baseline ->
                        baseline.inputFromWindow() >= cluster.catalog().inputKeptFrom(version.plan())
                                && baseline.rightFromWindow() <= firstNotGiven(version)
                                && checkpointsOf(version, baseline).stream()
                                        .allMatch(checkpoint -> checkpoint.holders().stream()
                                                .filter(counts)
                                                .anyMatch(node -> trusted.test(node) || has(node, checkpoint))));
    }

    private boolean has(NodeId node, Baseline.Checkpoint checkpoint) {
        Query writer = cluster.asCreated(checkpoint.partition().query());
        String prefix =
                StageReplica.directory(writer, checkpoint.partition()) + "/checkpoint." + checkpoint.window() + ".";
        return cluster.machine(node).disk().names().stream().anyMatch(name -> name.startsWith(prefix));
    }

    private long firstNotGiven(Query version) {
        var given = deliveries.of(version.name());
        return given.isEmpty() ? version.firstWindow() : Math.max(version.firstWindow(), given.lastKey() + 1);
    }
}
