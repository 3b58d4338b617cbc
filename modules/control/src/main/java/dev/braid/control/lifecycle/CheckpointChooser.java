package dev.braid.control.lifecycle;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableOrigin;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.operators.plan.StageTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Picks, from what replicas report, the checkpoints of one version from which a later one can take its tables. */
final class CheckpointChooser {
    /** A second copy is worth starting this much earlier. */
    private static final long SECOND_COPY_WINDOWS = 90;

    private final ClusterView view;
    private final ClusterState state;
    private final Query version;
    private final Set<String> regions;
    private final @Nullable Replica only;
    private long secondCopyWindows = SECOND_COPY_WINDOWS;

    /** The regions are those that the later version reads. Another's checkpoints are noted too, for the time when it is back. */
    CheckpointChooser(ClusterView view, ClusterState state, Query version, Set<String> regions) {
        this(view, state, version, regions, null);
    }

    /** For the tables in the stage of {@code only}, it takes that replica's keys from that replica alone. */
    CheckpointChooser(
            ClusterView view, ClusterState state, Query version, Set<String> regions, @Nullable Replica only) {
        this.only = only;
        this.view = view;
        this.state = state;
        this.version = version;
        this.regions = regions;
    }

    /** Takes one that two nodes have, however old. */
    CheckpointChooser preferringCopies() {
        secondCopyWindows = Integer.MAX_VALUE;
        return this;
    }

    boolean reads(String region) {
        return regions.contains(region);
    }

    /** Together they have the table's rows, as of windows up to {@code newest}. Null if some that are needed can't be had, and empty if no site feeds the table. */
    @Nullable
    List<TableOrigin.Checkpoint> of(StageTable table, long newest) {
        if (only != null && only.partition().stage() == table.stage())
            return best(table, only.partition(), List.of(only), newest, true) instanceof TableOrigin.Checkpoint own
                    ? List.of(own)
                    : null;
        var chosen = new ArrayList<TableOrigin.Checkpoint>();
        List<String> zones = Zones.of(state.topology(), version, table.stage());
        for (String zone : zones) {
            boolean needed = !table.regional() || regions.contains(zone);
            List<TableOrigin.Checkpoint> slices = ofZone(table, zone, newest, needed);
            if (!table.regional() && !slices.isEmpty()) return slices;
            if (table.regional() && needed && slices.isEmpty()) return null;
            chosen.addAll(slices);
        }
        return table.regional() || zones.isEmpty() ? chosen : null;
    }

    /** One for each slice, or none. */
    private List<TableOrigin.Checkpoint> ofZone(StageTable table, String zone, long newest, boolean needed) {
        List<Replica> serving = state.catalog().placement().ofZone(version.id(), table.stage(), zone).stream()
                .filter(Replica::serving)
                .toList();
        int slices = serving.isEmpty() ? 0 : serving.getFirst().partition().slices();
        var chosen = new ArrayList<TableOrigin.Checkpoint>();
        for (int slice = 0; slice < slices; slice++) {
            var partition = new Partition(version.id(), table.stage(), zone, slice, slices);
            TableOrigin.Checkpoint best = best(table, partition, serving, newest, needed);
            if (best == null) return List.of();
            chosen.add(best);
        }
        return chosen;
    }

    private TableOrigin.@Nullable Checkpoint best(
            StageTable table, Partition partition, List<Replica> replicas, long newest, boolean needed) {
        var holders = new TreeMap<Long, List<NodeId>>();
        for (Replica replica : replicas) {
            NodeReport node = needed ? view.report(replica.node()) : view.lastReport(replica.node());
            if (!replica.partition().equals(partition) || node == null) continue;
            node.replicas().stream()
                    .filter(report -> report.partition().equals(partition))
                    .limit(1)
                    .flatMap(report -> report.checkpoints().stream())
                    .forEach(window -> holders.computeIfAbsent(window, _ -> new ArrayList<>())
                            .add(replica.node()));
        }
        if (only == null && version.savedTables() instanceof TableOrigin saved)
            for (TableOrigin.Checkpoint copied : saved.checkpoints())
                if (copied.partition().equals(partition))
                    for (NodeId node : new CheckpointHolders(view, state).confirmed(copied)) {
                        List<NodeId> known = holders.computeIfAbsent(copied.window(), _ -> new ArrayList<>());
                        if (!known.contains(node)) known.add(node);
                    }
        return holders.entrySet().stream()
                .filter(held -> held.getKey() >= wholeFrom(table) && held.getKey() <= newest)
                .max(Comparator.comparingLong(
                        held -> held.getKey() + (held.getValue().size() > 1 ? secondCopyWindows : 0)))
                .map(held -> new TableOrigin.Checkpoint(partition, held.getKey(), List.copyOf(held.getValue())))
                .orElse(null);
    }

    /** Until a version has passed the checkpoints that it began with, its table is a mixture of several windows. */
    private long wholeFrom(StageTable table) {
        if (version.tableOrigin() instanceof TableOrigin origin
                && origin.find(table) instanceof TableOrigin.Table inherited) return inherited.endWindow();
        return version.inputFromWindow();
    }
}
