package dev.braid.control.lifecycle;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Zones;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;

/** A member of a shared job that takes a site back goes over to the variants of the members that waited for it, and would wait behind their backlog. */
final class JobBacklogs {
    private JobBacklogs() {}

    /** The sites that a query could count again, if that would make it late. It is asked only about those that are not {@code absent}. */
    static List<String> sitesBehind(ClusterView view, ClusterState state, Query query, List<String> absent) {
        List<String> back = query.leftOutSites().stream()
                .filter(site ->
                        !absent.contains(site) && !state.suspendedSites().contains(site))
                .toList();
        if (back.isEmpty() || !(state.catalog().jobServing(query.id()) instanceof SharedJob job)) return List.of();
        if (job.served().stream()
                .allMatch(id -> !(state.findQuery(id) instanceof Query member)
                        || !member.isOpen()
                        || member.leftOutSites().containsAll(back))) return List.of();
        Query before = job.query().leavingOut(query.leftOutSites());
        Query after = before.leavingOut(query.leftOutSites().stream()
                .filter(site -> !back.contains(site))
                .toList());
        var leastBehind = new HashMap<Partition, Long>();
        for (var said : view.progress().replicasOf(job.id())) {
            Partition variant = said.what().partition();
            if (view.isUp(said.node())
                    && said.what().nextWindow() > 0
                    && state.replicasOf(variant.placed()).stream()
                            .anyMatch(replica -> replica.node().equals(said.node()))
                    && isReadBy(state, after, variant)
                    && !isReadBy(state, before, variant))
                leastBehind.merge(
                        variant,
                        view.windowsBehind(
                                new ReplicaId(variant.placed(), said.node()),
                                said.what().nextWindow()),
                        Math::min);
        }
        return !leastBehind.isEmpty() && Collections.max(leastBehind.values()) > Lag.ON_TIME_WINDOWS ? back : List.of();
    }

    private static boolean isReadBy(ClusterState state, Query epoch, Partition variant) {
        return Zones.variant(state.topology(), epoch, variant.stage(), variant.zone()) == variant.variant();
    }
}
