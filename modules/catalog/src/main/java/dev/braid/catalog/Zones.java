package dev.braid.catalog;

import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the stages of a query have partitions, and which of them feed which. The placer and the replicas share it. */
public final class Zones {
    /** The one zone of a stage that reads a query's results. No trio can have this name. */
    public static final String RESULTS = "_results";

    private Zones() {}

    /** The {@link #trios}, and the table trio if the plan reads it. No version counts that one as its own, since none can leave it out. */
    public static List<String> logs(Topology topology, QueryPlan plan) {
        List<String> trios = trios(topology, plan);
        return plan.readsKeyedTable()
                ? Stream.concat(trios.stream(), Stream.of(Topology.TABLES)).toList()
                : trios;
    }

    /** The trios whose rows a new version with this plan can need, sorted. */
    public static List<String> trios(Topology topology, QueryPlan plan) {
        var trios = new ArrayList<String>();
        for (Trio trio : topology.trios()) if (reads(plan, topology.site(trio.site()))) trios.add(trio.name());
        return List.copyOf(trios);
    }

    private static boolean reads(QueryPlan plan, Site site) {
        for (Stage stage : plan.stages()) if (reads(Query.NEXT_ID, stage, site)) return true;
        return false;
    }

    /** A stage's zones, sorted: trios for a site stage, regions for a region stage, and else one empty name. */
    public static List<String> of(Topology topology, Query query, int stage) {
        Stage spec = query.plan().stages().get(stage);
        if (spec.scope() == Stage.Scope.GLOBAL || spec.scope() == Stage.Scope.FINAL) return List.of("");
        if (spec.keyedTable() != null) return List.of(Topology.TABLES);
        if (spec.queryRead() != null) return List.of(RESULTS);
        var zones = new TreeSet<String>();
        for (String trio : query.trios()) {
            Site site = topology.site(topology.trio(trio).site());
            if (isFedBy(query, spec, site)) zones.add(spec.scope() == Stage.Scope.SITE ? trio : site.region());
        }
        return List.copyOf(zones);
    }

    /** A region stage runs only where some producer of the same region feeds it, since it has no rows elsewhere. */
    private static boolean isFedBy(Query query, Stage stage, Site site) {
        if (stage.scope() == Stage.Scope.SITE) return reads(query.id(), stage, site);
        if (!stage.reach().includes(site.region(), site.name())) return false;
        boolean hasRegionalInput = false;
        for (Stage.Edge edge : stage.inputs()) {
            if (!edge.sameRegion()) continue;
            hasRegionalInput = true;
            if (isFedBy(query, query.plan().stages().get(edge.from()), site)) return true;
        }
        return !hasRegionalInput;
    }

    /** The zones of the edge's producer that a consumer in {@code zone} reads, sorted. */
    public static List<String> feeding(Topology topology, Query query, Stage.Edge edge, String zone) {
        List<String> all = of(topology, query, edge.from());
        if (!edge.sameRegion() || zone.isEmpty()) return all;
        boolean fromSites = query.plan().stages().get(edge.from()).scope() == Stage.Scope.SITE;
        var feeding = new ArrayList<String>();
        for (String producer : all) {
            String region =
                    fromSites ? topology.site(topology.trio(producer).site()).region() : producer;
            if (region.isEmpty() || region.equals(zone)) feeding.add(producer);
        }
        return feeding;
    }

    /**
     * A digest of the sites that an epoch leaves out, and whose rows would otherwise reach a stage in a zone, or 0 if there are none. So epochs
     * give a partition the same frames if they give it the same variant. A version with checkpoints has one epoch, and keeps their names.
     */
    public static long variant(Topology topology, Query epoch, int stage, String zone) {
        if (epoch.leftOutSites().isEmpty() || epoch.hasUnboundedHistory()) return 0;
        if (epoch.plan().stages().get(stage).scope() == Stage.Scope.SITE) return 0;
        List<String> lacking = epoch.leftOutSites().stream()
                .filter(name -> topology.findSite(name) instanceof Site site && reaches(epoch, site, stage, zone))
                .toList();
        return lacking.isEmpty() ? 0 : Digest.of(String.join(",", lacking)).high() >>> 1 | 1;
    }

    private static boolean reaches(Query query, Site site, int target, String zone) {
        List<Stage> stages = query.plan().stages();
        var anyZone = new BitSet();
        var thisZone = new BitSet();
        for (int index = 0; index <= target; index++) {
            Stage stage = stages.get(index);
            // A region's stage may run only because it has that site.
            if ((stage.scope() == Stage.Scope.SITE || stage.scope() == Stage.Scope.REGION)
                    && isFedBy(query, stage, site)) {
                anyZone.set(index);
                thisZone.set(index, site.region().equals(zone));
            }
            for (Stage.Edge edge : stage.inputs()) {
                if (anyZone.get(edge.from())) anyZone.set(index);
                boolean staysInRegion = edge.sameRegion() && stage.scope() == Stage.Scope.REGION;
                if ((staysInRegion ? thisZone : anyZone).get(edge.from())) thisZone.set(index);
            }
        }
        return thisZone.get(target);
    }

    /** Whether a version misses a stream that the site has gained, and that a new one with its plan would read. */
    public static boolean misses(Query query, Site site, String stream) {
        return !site.feeds(stream, query.id())
                && query.plan().stages().stream()
                        .anyMatch(stage -> stream.equals(stage.stream()) && reads(Query.NEXT_ID, stage, site));
    }

    public static boolean reads(long queryId, Stage stage, Site site) {
        return stage.stream() instanceof String stream
                && site.feeds(stream, queryId)
                && stage.reach().includes(site.region(), site.name());
    }

    /** The regions of these trios. */
    public static Set<String> regions(Topology topology, List<String> trios) {
        return trios.stream()
                .map(trio -> topology.site(topology.trio(trio).site()).region())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
