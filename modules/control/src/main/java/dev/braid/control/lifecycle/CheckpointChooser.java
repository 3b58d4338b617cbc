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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Picks, from what replicas report, the checkpoints of one version from which a later one can take its tables. */
final class CheckpointChooser {
    /** A second copy is worth starting this much earlier. */
    private static final long SECOND_COPY_WINDOWS = 90;

    private final ClusterView view;
    private final ClusterState state;
    private final Query version;
    private final Set<String> regions;

    /** The regions are those that the later version reads. Another's checkpoints are noted too, for the time when it is back. */
    CheckpointChooser(ClusterView view, ClusterState state, Query version, Set<String> regions) {
        this.view = view;
        this.state = state;
        this.version = version;
        this.regions = regions;
    }

    /** Together they have the table's rows, as of windows up to {@code newest}. Empty if some that are needed can't be had. */
    List<TableOrigin.Checkpoint> of(StageTable table, long newest) {
        var chosen = new ArrayList<TableOrigin.Checkpoint>();
        for (String zone : Zones.of(state.topology(), version, table.stage())) {
            boolean needed = !table.regional() || regions.contains(zone);
            List<TableOrigin.Checkpoint> slices = ofZone(table, zone, newest, needed);
            if (!table.regional() && !slices.isEmpty()) return slices;
            if (table.regional() && needed && slices.isEmpty()) return List.of();
            chosen.addAll(slices);
        }
        return chosen;
    }

    private List<TableOrigin.Checkpoint> ofZone(StageTable table, String zone, long newest, boolean needed) {
        var holders = new TreeMap<Integer, TreeMap<Long, List<NodeId>>>();
        int slices = 0;
        for (Replica replica : state.catalog().placement().ofZone(version.id(), table.stage(), zone)) {
            NodeReport node = needed ? view.report(replica.node()) : view.lastReport(replica.node());
            if (!replica.serving() || node == null) continue;
            slices = replica.partition().slices();
            node.replicas().stream()
                    .filter(report -> report.partition().equals(replica.partition()))
                    .limit(1)
                    .flatMap(report -> report.checkpoints().stream())
                    .filter(window -> window >= wholeFrom(table) && window <= newest)
                    .forEach(window -> holders.computeIfAbsent(
                                    replica.partition().slice(), _ -> new TreeMap<>())
                            .computeIfAbsent(window, _ -> new ArrayList<>())
                            .add(replica.node()));
        }
        var chosen = new ArrayList<TableOrigin.Checkpoint>();
        for (int slice = 0; slice < slices && holders.size() == slices; slice++) {
            Map.Entry<Long, List<NodeId>> best = Collections.max(
                    Objects.requireNonNull(holders.get(slice)).entrySet(),
                    Comparator.comparingLong(
                            held -> held.getKey() + (held.getValue().size() > 1 ? SECOND_COPY_WINDOWS : 0)));
            var partition = new Partition(version.id(), table.stage(), zone, slice, slices);
            chosen.add(new TableOrigin.Checkpoint(partition, best.getKey(), List.copyOf(best.getValue())));
        }
        return chosen;
    }

    /** Until a version has passed the checkpoints that it began with, its table is a mixture of several windows. */
    private long wholeFrom(StageTable table) {
        if (version.tableOrigin() instanceof TableOrigin origin
                && origin.find(table) instanceof TableOrigin.Table inherited) return inherited.endWindow();
        return version.inputFromWindow();
    }
}
