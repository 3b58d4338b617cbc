package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes whose crash alone would hold a query's windows up. A final replica reads no producer at its own site, so
 * it depends on the node of that producer's twin as much as on its own. A weak point is a node that all of them depend on.
 */
final class WeakPoints {
    /** Consoles race two final replicas and soon ask a third. They ask the rest too late for the deadline. */
    private static final int FINALS_ASKED_IN_TIME = 3;

    private final WorkingPlacement layout;
    private final Query query;
    private final boolean isFinal;
    private final List<List<NodeId>> otherProducers = new ArrayList<>();

    /** The final replicas outside the slot, and for a shared job how many of its queries have just those. */
    private final Map<List<NodeId>, Integer> otherFinals = new HashMap<>();

    private final Map<String, Boolean> guarded = new HashMap<>();

    /** The slot's present replicas must already have been taken out. */
    WeakPoints(WorkingPlacement layout, Slot slot) {
        this.layout = layout;
        query = slot.query();
        isFinal = slot.stage().scope() == Stage.Scope.FINAL;
        if (Dataflow.finalStageReadsSites(query.plan()) || !(isFinal || query.feedsFinalStage(slot.partition())))
            return;
        otherProducers.addAll(layout.producersOfTheFinal(slot));
        for (Partition last : layout.finalPartitions(query))
            otherFinals.merge(List.copyOf(layout.nodesOf(last)), 1, Integer::sum);
    }

    /**
     * How many replicas would be needed on weak points, with the slot's on these nodes. It may take several moves to rid a
     * node of its weakness, and by this count each of them is a gain.
     */
    int with(List<NodeId> chosen) {
        List<List<NodeId>> producers = isFinal
                ? otherProducers
                : Stream.concat(otherProducers.stream(), Stream.of(chosen)).toList();
        int count = 0;
        for (var finals : otherFinals.entrySet()) {
            var ends = new ArrayList<>(finals.getKey());
            if (isFinal) ends.addAll(chosen);
            count += finals.getValue() * count(ends, producers);
        }
        return count;
    }

    private int count(List<NodeId> finals, List<List<NodeId>> producers) {
        if (finals.size() < 2) return 0;
        var dependants = new HashMap<NodeId, List<NodeId>>();
        for (List<NodeId> twins : producers)
            for (NodeId end : finals)
                if (onlySender(twins, end) instanceof NodeId sender)
                    dependants.computeIfAbsent(sender, _ -> new ArrayList<>()).add(end);
        int count = 0;
        for (var entry : dependants.entrySet()) {
            Set<NodeId> starved = new HashSet<>(entry.getValue());
            int lost = finals.contains(entry.getKey()) ? 1 : 0;
            if (layout.isUsable(entry.getKey())
                    && (starved.size() + lost == finals.size() || starved.size() >= FINALS_ASKED_IN_TIME))
                count += entry.getValue().size() + lost;
        }
        return count;
    }

    private @Nullable NodeId onlySender(List<NodeId> twins, NodeId end) {
        if (twins.size() != 2) return null;
        String site = siteOf(end);
        boolean first = siteOf(twins.getFirst()).equals(site);
        if (first == siteOf(twins.getLast()).equals(site)
                || !guarded.computeIfAbsent(site, _ -> Dataflow.guards(layout.topology(), query, site))) return null;
        return first ? twins.getLast() : twins.getFirst();
    }

    private String siteOf(NodeId node) {
        return layout.topology().node(node).site();
    }
}
