package dev.braid.simulator.check;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableOrigin;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.stage.StageReplica;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds each version of the catalog against the disks: every checkpointed table could go on from the first window that no console has had.
 * Few runs go on to need what a wrong change has deleted, so the results alone would seldom show it.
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
        for (Query version : after.queries()) {
            for (Partition partition : partitionsOf(version))
                if (!couldGoOn(version, partition, _ -> true, cluster.unlucky::contains))
                    throw new Violation(
                            "table-unsafe",
                            "in version " + after.version() + " of the catalog, no disk could give " + partition
                                    + " of " + version.name() + " from window " + firstNotGiven(version));
            if (version.tableOrigin() instanceof TableOrigin origin
                    && before.queries().stream().noneMatch(known -> known.id() == version.id()))
                for (TableOrigin.Checkpoint checkpoint : origin.checkpoints())
                    if (isRead(checkpoint, version)
                            && checkpoint.holders().size() < 2
                            && before.placement()
                                            .ofPartition(checkpoint.partition())
                                            .size()
                                    != 1)
                        throw new Violation("table-on-one-disk", version.name() + " goes on from " + checkpoint);
        }
    }

    /** Whether every table could go on without these nodes' disks. */
    public boolean survivesWithout(Collection<NodeId> lost) {
        return cluster.catalog().queries().stream()
                .allMatch(version -> partitionsOf(version).stream()
                        .allMatch(
                                partition -> couldGoOn(version, partition, node -> !lost.contains(node), _ -> false)));
    }

    /** The nodes without whose disk some table could not go on. */
    public List<NodeId> soleDisks() {
        return cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !survivesWithout(List.of(node)))
                .toList();
    }

    private List<Partition> partitionsOf(Query version) {
        if (version.stoppedBecause() != null || firstNotGiven(version) >= version.endWindow()) return List.of();
        return cluster.catalog().placement().ofQuery(version.id()).stream()
                .filter(Replica::serving)
                .map(Replica::partition)
                .filter(partition ->
                        version.plan().stages().get(partition.stage()).historyWindows() == Stage.UNBOUNDED)
                .distinct()
                .toList();
    }

    private boolean couldGoOn(Query version, Partition partition, Predicate<NodeId> counts, Predicate<NodeId> trusted) {
        Catalog catalog = cluster.catalog();
        if (version.inputFromWindow() >= catalog.safeBeforeWindow()
                && originOf(version)
                        .allMatch(checkpoint -> checkpoint.holders().stream()
                                .filter(counts)
                                .anyMatch(node -> trusted.test(node) || hasInherited(node, checkpoint)))) return true;
        long newest = firstNotGiven(version) - Horizons.lookBack(version.plan());
        return catalog.placement().ofPartition(partition).stream()
                .filter(Replica::serving)
                .map(Replica::node)
                .filter(counts)
                .anyMatch(node -> trusted.test(node)
                        || has(
                                node,
                                version,
                                partition,
                                window -> window <= newest && window >= catalog.safeBeforeWindow()));
    }

    private Stream<TableOrigin.Checkpoint> originOf(Query version) {
        return Stream.ofNullable(version.tableOrigin())
                .flatMap(origin -> origin.checkpoints().stream())
                .filter(checkpoint -> isRead(checkpoint, version));
    }

    /** That of a region which is left out is only noted for later. */
    private boolean isRead(TableOrigin.Checkpoint checkpoint, Query version) {
        String zone = checkpoint.partition().zone();
        return zone.isEmpty()
                || version.trios().stream()
                        .anyMatch(trio -> cluster.topology
                                .site(cluster.topology.trio(trio).site())
                                .region()
                                .equals(zone));
    }

    private boolean hasInherited(NodeId node, TableOrigin.Checkpoint checkpoint) {
        return cluster.catalog().queries().stream()
                .anyMatch(former -> former.id() == checkpoint.partition().query()
                        && has(node, former, checkpoint.partition(), window -> window == checkpoint.window()));
    }

    private boolean has(NodeId node, Query version, Partition partition, LongPredicate wanted) {
        String prefix = StageReplica.directory(version, partition) + "/checkpoint.";
        return cluster.machine(node).disk().names().stream()
                .filter(name -> name.startsWith(prefix))
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length(), name.lastIndexOf('.'))))
                .anyMatch(wanted);
    }

    private long firstNotGiven(Query version) {
        var given = deliveries.of(version.name());
        return given.isEmpty() ? version.firstWindow() : Math.max(version.firstWindow(), given.lastKey() + 1);
    }
}
