package dev.braid.api;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.placement.PlacementInput;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Says where cores are lacking. A site's ingest can't leave it, and a region's stages don't leave that. */
final class Shortages {
    /** What docs/sizing.md advises. */
    private static final double ADVISED_LOAD = 0.5;

    private final ClusterState state;
    private final ClusterView view;
    private final Map<NodeId, Integer> cores;

    Shortages(ClusterState state, ClusterView view) {
        this.state = state;
        this.view = view;
        cores = view.cores(state.topology());
    }

    List<Warning> warnings() {
        var warnings = new ArrayList<Warning>();
        for (String region : state.topology().regions()) {
            List<Site> sites = state.topology().sites().stream()
                    .filter(site -> site.region().equals(region))
                    .toList();
            int before = warnings.size();
            for (Site site : sites)
                addIfFull(
                        warnings,
                        "The ingest nodes of " + site.name(),
                        site.trios().stream()
                                .flatMap(trio -> trio.members().stream())
                                .distinct()
                                .toList(),
                        this::loadWithoutReplicas,
                        "to them, or as further trios of " + site.name());
            if (warnings.size() == before)
                addIfFull(
                        warnings,
                        "The nodes of " + region,
                        sites.stream()
                                .flatMap(site -> site.nodes().stream())
                                .map(Node::id)
                                .toList(),
                        view::load,
                        "as nodes in no trio, at two or more sites of " + region + ", with `braid nodes add`");
        }
        return warnings;
    }

    private void addIfFull(
            List<Warning> warnings, String who, List<NodeId> nodes, ToDoubleFunction<NodeId> load, String how) {
        List<NodeId> up = nodes.stream().filter(view::isUp).toList();
        int all = up.stream().mapToInt(this::coresOf).sum();
        double used = up.stream()
                .mapToDouble(node -> coresOf(node) * load.applyAsDouble(node))
                .sum();
        if (used > PlacementInput.OVERLOADED * all)
            warnings.add(new Warning(
                    "nodes-full",
                    who + " use " + Math.round(100 * used / all) + "% of their " + all + " cores",
                    0,
                    "Queries are late or paused, the protected ones last",
                    "Add at least " + Math.round(Math.ceil(used / ADVISED_LOAD - all)) + " cores " + how));
    }

    private double loadWithoutReplicas(NodeId node) {
        long nanos = state.replicasOn(node).stream()
                .mapToLong(replica -> view.report(ReplicaId.of(replica)) instanceof Replicas.Report report
                        ? report.workNanosPerWindow()
                        : 0)
                .sum();
        return Math.max(0, view.load(node) - (double) nanos / 1e9 / coresOf(node));
    }

    private int coresOf(NodeId node) {
        return cores.getOrDefault(node, 1);
    }
}
