package dev.braid.control.placement;

import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.Draft;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.share.Candidate;
import dev.braid.operators.share.SharedPlan;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sorts queries into those that can share their stages. */
public final class Families {
    /** A job's site stage is one task, and a job that fails takes all its members off schedule. */
    private static final int MOST_MEMBERS = 64;

    /** A further member adds only its aggregates to a job's scan. Measured in journal/shared-stages.md. */
    private static final double COST_OF_A_FURTHER_MEMBER = 0.25;

    /** Queries that one job could serve, oldest first. */
    public record Family(List<Query> queries, List<Candidate> candidates) {
        public List<Long> ids() {
            return queries.stream().map(Query::id).toList();
        }

        /** False while a site has gained a stream that a new job would read, and its members don't yet. */
        public boolean readsAsANewJobWould(Topology topology) {
            Query first = queries.getFirst();
            List<Object> wanted =
                    zones(topology, newJob(Query.NEXT_ID, first.plan(), 0).query());
            return queries.stream().allMatch(query -> zones(topology, query).equals(wanted));
        }

        private static List<Object> zones(Topology topology, Query query) {
            return IntStream.range(0, query.finalStage())
                    .<Object>mapToObj(stage -> Zones.of(topology, query, stage))
                    .toList();
        }

        /** It plans the job, so it is not for the loop. Null if that would be too large. */
        public @Nullable QueryPlan fuse() {
            return SharedPlan.of(candidates, CatalogSize.MOST_JOB_BYTES);
        }

        /** Its text names the family, so that a later job of the same family begins with as many slices. */
        public SharedJob newJob(long id, QueryPlan fused, long firstWindow) {
            Query first = queries.getFirst();
            var query = new Query(
                    id,
                    "shared-" + id,
                    Digest.of(String.valueOf(candidates.getFirst().family()).getBytes(StandardCharsets.UTF_8))
                            .toString(),
                    fused,
                    firstWindow,
                    Query.OPEN,
                    null,
                    Query.OPEN,
                    queries.stream().mapToLong(Query::inputFromWindow).min().orElseThrow(),
                    first.trios(),
                    first.leftOutSites());
            return new SharedJob(query.with(first.priority()).withThirdSite(first.hasThirdSite()), ids(), List.of());
        }
    }

    private record Member(Query query, Candidate candidate) {}

    private Families() {}

    /** Members read the same sites and have the same priority. Queries that can't share are left out. */
    public static List<Family> of(List<Query> queries) {
        return of(queries, _ -> 0);
    }

    /** Has new versions that begin together share from their first window, before they are placed. */
    public static void shareFromTheStart(Draft draft, List<Query> added) {
        if (added.size() < 2) return;
        for (Family family : of(added, Query::firstWindow)) {
            if (family.queries().size() < 2
                    || !(family.fuse() instanceof QueryPlan fused)
                    || !CatalogSize.hasRoomForJob(draft, fused)) continue;
            SharedJob job = family.newJob(
                    draft.takeQueryId(), fused, family.queries().getFirst().firstWindow());
            draft.sharedJobs.add(job.serving(job.members()));
        }
    }

    /** What queries that begin together would cost a site, counted in site stages that share nothing. */
    public static ToDoubleFunction<Site> costInSiteStages(List<Query> added) {
        Set<Long> further = of(added, Query::firstWindow).stream()
                .flatMap(family -> family.ids().stream().skip(1))
                .collect(Collectors.toSet());
        return site -> added.stream()
                .mapToDouble(query -> (further.contains(query.id()) ? COST_OF_A_FURTHER_MEMBER : 1)
                        * (double) query.plan().stages().stream()
                                .filter(stage -> Zones.reads(Query.NEXT_ID, stage, site))
                                .count())
                .sum();
    }

    private static List<Family> of(List<Query> queries, Function<Query, Object> alsoEqual) {
        var families = new LinkedHashMap<List<Object>, List<Member>>();
        for (Query query : queries)
            if (candidate(query) instanceof Candidate candidate && candidate.family() instanceof String family)
                families.computeIfAbsent(
                                List.of(
                                        family,
                                        query.trios(),
                                        query.priority(),
                                        query.hasThirdSite(),
                                        alsoEqual.apply(query)),
                                _ -> new ArrayList<>())
                        .add(new Member(query, candidate));
        return families.values().stream()
                .flatMap(members -> members.stream().gather(Gatherers.windowFixed(MOST_MEMBERS)))
                .map(members -> new Family(
                        members.stream().map(Member::query).toList(),
                        members.stream().map(Member::candidate).toList()))
                .toList();
    }

    private static @Nullable Candidate candidate(Query query) {
        try {
            return new Candidate(query.plan(), query.inputFromWindow());
        } catch (MalformedException _) {
            // Its own replicas will say that they can't read the plan.
            return null;
        }
    }
}
