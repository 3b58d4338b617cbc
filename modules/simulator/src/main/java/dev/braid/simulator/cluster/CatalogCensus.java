package dev.braid.simulator.cluster;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts what took effect in the catalog, whoever asked for it. */
public record CatalogCensus(Census census) {
    public void count(Catalog before, Catalog after) {
        Set<Long> known = before.queries().stream().map(Query::id).collect(Collectors.toSet());
        for (Query query : after.queries()) if (!known.contains(query.id())) note(newVersion(before, query));
        for (Query query : before.queries())
            if (query.isOpen()
                    && after.queries().stream()
                            .noneMatch(later -> later.isOpen() && later.name().equals(query.name())))
                note("query dropped");
        for (Query query : before.queries())
            for (Query later : after.queries())
                if (later.id() == query.id() && !later.leftOutSites().equals(query.leftOutSites()))
                    note(
                            later.leftOutSites().containsAll(query.leftOutSites())
                                    ? "epoch leaves a site out"
                                    : "epoch counts a site again");
        countReplicas(before, after);
        countMachines(before.topology(), after.topology());
        if (!Set.copyOf(before.members()).equals(Set.copyOf(after.members()))) note("catalog member replaced");
        if (!before.revokedTokens().equals(after.revokedTokens())) note("revoked tokens changed");
    }

    private static String newVersion(Catalog before, Query query) {
        Query old = before.queries().stream()
                .filter(version -> version.name().equals(query.name()))
                .max(Comparator.comparingLong(Query::id))
                .orElse(null);
        if (query.isRegionalFeed() && (old == null || !old.isOpen())) return "regional feed started";
        if (old == null) return "query created";
        if (!old.isOpen()) return "query restored";
        if (!old.sql().equals(query.sql())) return "query replaced";
        if (!old.leftOutSites().containsAll(query.leftOutSites()))
            return query.plan().options().leavesSitesOut()
                    ? "impatient query leaves a site out"
                    : "query leaves a suspended site out";
        return query.leftOutSites().containsAll(old.leftOutSites())
                ? "query counts a new site"
                : "query counts a resumed site";
    }

    private void countReplicas(Catalog before, Catalog after) {
        Set<Replica> earlier = Set.copyOf(before.replicas());
        Set<Partition> served = earlier.stream()
                .filter(Replica::serving)
                .map(Replica::partition)
                .collect(Collectors.toSet());
        for (Replica replica : after.replicas()) {
            if (!replica.serving() || earlier.contains(replica)) continue;
            if (served.contains(replica.partition())) note("replica moved");
            else if (replica.partition().slices() > 1) note("replica of a split stage serves");
        }
    }

    private void countMachines(Topology before, Topology after) {
        for (Site site : after.sites()) {
            Site old = before.findSite(site.name());
            if (old == null) note("site added");
            else if (site.nodes().size() > old.nodes().size()) note("node added");
            else if (site.nodes().size() < old.nodes().size()) note("node removed");
            if (old != null && !old.trios().equals(site.trios())) note("trio member replaced");
            if (old != null
                    && site.buckets().added().size() > old.buckets().added().size()) note("shards added");
            if (old != null
                    && old.buckets().planned() instanceof BucketMove plan
                    && !plan.equals(site.buckets().planned()))
                note(
                        site.buckets().finalOwner(plan.buckets().getFirst()).equals(plan.newShard())
                                ? "buckets moved"
                                : "move of buckets cancelled");
        }
    }

    private void note(String what) {
        census.add("catalog", what);
    }
}
