package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Dataflow;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a region stage reads from sites that are busy enough to have shards. Their frames can take longer to send than to compute. See
 * journal/large-machines.md.
 *
 * @param makers the members that compute those frames, and so have them without any traffic
 * @param home the site that may hold both twins, if any may
 */
record BusyInput(Set<NodeId> makers, @Nullable String home) {
    private static final BusyInput NONE = new BusyInput(Set.of(), null);

    static BusyInput of(Topology topology, Slot slot) {
        String region = slot.partition().zone();
        if (slot.stage().scope() != Stage.Scope.REGION
                || topology.sites().stream()
                        .noneMatch(site -> isBusy(site) && site.region().equals(region))) return NONE;
        var makers = new HashSet<NodeId>();
        var sites = new HashSet<String>();
        for (Stage.Edge edge : slot.stage().inputs()) {
            if (edge.lagWindows() > 0
                    || slot.query().plan().stages().get(edge.from()).scope() != Stage.Scope.SITE) continue;
            for (String trio : Zones.feeding(topology, slot.query(), edge, region)) {
                if (trio.equals(Zones.RESULTS)) continue;
                Site site = topology.placeOf(trio);
                sites.add(site.name());
                if (isBusy(site))
                    Dataflow.membersInTurn(topology, new Partition(slot.query().id(), edge.from(), trio, 0, 1)).stream()
                            .limit(2)
                            .forEach(makers::add);
            }
        }
        boolean staysHome = sites.size() == 1 && !makers.isEmpty() && !outlivesItsInput(slot.query(), slot.partition());
        return new BusyInput(makers, staysHome ? sites.iterator().next() : null);
    }

    private static boolean isBusy(Site site) {
        return !site.buckets().added().isEmpty();
    }

    /**
     * Whether a twin is of any use once the only site that it reads is lost. A final replica may read no producer at its own site, and a
     * stage with history may need past frames again.
     */
    private static boolean outlivesItsInput(Query query, Partition partition) {
        return query.feedsFinalStage(partition)
                || query.plan().stages().stream().anyMatch(stage -> stage.historyWindows() != 0);
    }
}
