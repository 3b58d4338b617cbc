package dev.braid.control.placer;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.PlacementInput.Cpu;
import dev.braid.overlay.FrameStreams.Strain;
import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes whose live work waits for a core, whether their own load or their host has taken it. See journal/strained-members.md. */
final class StrainedNodes {
    /** Below this, a node is slow for some other reason, or its mates have spared it enough. */
    private static final int BUSY_PERCENT = 70;

    /** Until then the compilers and the backlog fill the cores. */
    private static final long COLD_MILLIS = 60_000;

    /** A node that was relieved looks roomy, and would get the work back. */
    private static final long WARY_NANOS = Seconds.nanos(120);

    /** More than one node in so many, or than two, share a cause that moves would only feed. */
    private static final int NODES_PER_STRAINED = 8, MOST_AT_LEAST = 2;

    private final Loop loop;
    private final ClusterView view;
    private final Map<NodeId, Long> strainedNanos = new HashMap<>();
    private List<NodeId> strained = List.of();

    StrainedNodes(Loop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    void tick(Topology topology) {
        strained = topology.nodes().stream()
                .map(Node::id)
                .filter(node -> view.report(node) instanceof NodeReport report
                        && report.strain() != Strain.NONE
                        && report.loadPercent() >= BUSY_PERCENT
                        && report.upMillis() >= COLD_MILLIS)
                .toList();
        if (strained.size() > Math.max(MOST_AT_LEAST, topology.nodes().size() / NODES_PER_STRAINED))
            strained = List.of();
        for (NodeId node : strained) strainedNanos.put(node, loop.nanos());
        strainedNanos.values().removeIf(nanos -> loop.nanos() - nanos > WARY_NANOS);
    }

    Cpu cpuOf(NodeId node) {
        return strained.contains(node) ? Cpu.SHORT : strainedNanos.containsKey(node) ? Cpu.LATELY_SHORT : Cpu.ENOUGH;
    }
}
