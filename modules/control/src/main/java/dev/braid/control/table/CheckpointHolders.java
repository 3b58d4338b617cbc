package dev.braid.control.table;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Baseline.Checkpoint;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.replica.Replicas;
import dev.braid.wire.Windows;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes say of the checkpoints that baselines name. */
public final class CheckpointHolders {
    private static final long LEAST_FREE_BYTES = 16 << 20;

    private final ClusterView view;
    private final ClusterState state;

    public CheckpointHolders(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
    }

    /** Whether a new replica of a partition could start without those that it has. That fails only if baselines have been lost. */
    public boolean canStartAfresh(Partition partition) {
        if (!(state.findQuery(partition.query()) instanceof Query version)) return true;
        long inHistory = state.catalog().historyWholeFrom(Windows.of(view.millis()), version.plan());
        long kept = Math.min(state.catalog().safeBeforeWindow(version.trios()), inHistory);
        List<Baseline> baselines = version.tables().stream()
                .filter(use -> use.stage() == partition.stage())
                .map(TableUse::baseline)
                .filter(Objects::nonNull)
                .toList();

        if (version.inputFromWindow() >= kept && baselines.stream().allMatch(Baseline::replayable)) return true;
        long readable = Math.min(state.catalog().inputKeptFrom(version.plan()), inHistory);
        return baselines.stream()
                .allMatch(baseline -> baseline.inputFromWindow() >= readable
                        && baseline.checkpointsFor(List.of(partition.zone())).stream()
                                .allMatch(this::canBeFetched));
    }

    /** A query that could not be restarted, mended or resumed whole without these nodes' checkpoints, if there is one. */
    public @Nullable Query dependentOn(List<NodeId> nodes, Predicate<NodeId> stays) {
        for (Query query : state.catalog().queries())
            if (state.catalog().keepsTables(query)
                    && query.tables().stream()
                            .flatMap(use -> use.checkpoints().stream())
                            .anyMatch(checkpoint -> !Collections.disjoint(checkpoint.holders(), nodes)
                                    && confirmed(checkpoint).stream()
                                            .noneMatch(holder -> stays.test(holder) && !nodes.contains(holder))))
                return query;
        return null;
    }

    /**
     * The silent nodes that may have the only copies of what a version needs in order to count a site again. Going on without those
     * would lose rows for good.
     */
    public List<NodeId> awaitedFor(Query version, String site) {
        var regions = new TreeSet<>(Zones.regions(state.topology(), version.trios()));
        regions.add(state.topology().site(site).region());
        return version.tables().stream()
                .flatMap(use -> use.reserveOf(site, version.leftOutSites()).stream())
                .flatMap(baseline -> baseline.checkpointsFor(regions).stream())
                .filter(checkpoint -> !canBeFetched(checkpoint))
                .flatMap(checkpoint -> checkpoint.holders().stream())
                .filter(holder -> state.topology().contains(holder) && view.report(holder) == null)
                .distinct()
                .toList();
    }

    boolean canBeFetched(Checkpoint checkpoint) {
        return !confirmed(checkpoint).isEmpty();
    }

    /** Whether two nodes have heard that they must keep it, and have it, or no second node could. */
    boolean isSafe(Checkpoint checkpoint) {
        var kept = new Replicas.Kept(checkpoint.partition(), checkpoint.window());
        long keepers = checkpoint.holders().stream()
                .filter(holder -> view.report(holder) instanceof NodeReport report
                        && report.keptCheckpoints().contains(kept))
                .count();
        return keepers >= 2 || (keepers == 1 && confirmed(checkpoint).size() == 1 && spareFor(checkpoint) == null);
    }

    /** With one more holder, which will fetch a copy, if it is on one disk. */
    Checkpoint withSpare(Checkpoint checkpoint) {
        if (confirmed(checkpoint).size() != 1 || !(spareFor(checkpoint) instanceof NodeId spare)) return checkpoint;
        return checkpoint.heldBy(Stream.concat(checkpoint.holders().stream(), Stream.of(spare))
                .distinct()
                .toList());
    }

    /** The holders that are up, and say that they have it. */
    private List<NodeId> confirmed(Checkpoint checkpoint) {
        return checkpoint.holders().stream()
                .filter(holder -> view.report(holder) instanceof NodeReport report
                        && report.holds(checkpoint.partition(), checkpoint.window()))
                .toList();
    }

    /** One that is fetching it already, or else one at another site if possible. A replica's own files are left to it. */
    private @Nullable NodeId spareFor(Checkpoint checkpoint) {
        NodeId holder = confirmed(checkpoint).getFirst();
        String site = state.topology().contains(holder)
                ? state.topology().node(holder).site()
                : "";
        return state.topology().nodes().stream()
                .filter(node -> !node.id().equals(holder)
                        && !runs(node.id(), checkpoint.partition())
                        && freeBytes(node) >= LEAST_FREE_BYTES)
                .max(Comparator.comparing((Node node) -> checkpoint.holders().contains(node.id()))
                        .thenComparing(node -> !view.isOverdue(node.id())
                                && !state.suspendedSites().contains(node.site())
                                && !state.draining().contains(node.id()))
                        .thenComparing(node -> !node.site().equals(site))
                        .thenComparingLong(this::freeBytes))
                .map(Node::id)
                .orElse(null);
    }

    private boolean runs(NodeId node, Partition partition) {
        return state.replicasOf(partition).stream().map(Replica::node).anyMatch(node::equals);
    }

    private long freeBytes(Node node) {
        return view.report(node.id()) instanceof NodeReport report ? report.freeDiskBytes() : 0;
    }
}
