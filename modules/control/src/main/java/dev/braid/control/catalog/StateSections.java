package dev.braid.control.catalog;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.PastAbsence;
import dev.braid.catalog.Placement;
import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Timeline;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Cuts a state into sections, so that a change costs only those that it touches: a move rewrites a few hundred bytes, not every site and plan. */
public final class StateSections {
    static final String MEMBERS = "members";
    private static final long WINDOWS_IN_A_SECTION = 3600;

    private static final TypeFactory TYPES = TypeFactory.defaultInstance();

    /** A plan never changes, so it is stored apart from the rest of its version, which has this in its place. */
    private static final QueryPlan NO_PLAN = new QueryPlan(0, new Schema(List.of()), List.of());

    private record Job(long id, List<Long> members, List<Long> served) {}

    /** Versions mostly change their sites together, so one entry has the timeline of them all. */
    private record SharedTimeline(Timeline timeline, List<Long> queries) {}

    private record Hold(long window, List<Long> queries) {}

    private record Binding(Digest query, int place) {}

    private record Reads(Digest query, SortedMap<String, Planner.Results> results) {}

    private final Sections sections;
    private final @Nullable Topology earlier;
    private final Map<Long, Timeline> timelines = new HashMap<>();
    private final Map<Long, Long> holds = new HashMap<>();
    private final List<Placement.Group> replicas = new ArrayList<>();

    private StateSections(Sections sections, @Nullable Topology earlier) {
        this.earlier = earlier;
        this.sections = sections;
    }

    static Map<String, Object> cut(ClusterState state) {
        Catalog catalog = state.catalog();
        var parts = new TreeMap<String, Object>();
        List<Site> sites = catalog.topology().allSites();
        parts.put("sites", sites.stream().map(Site::name).toList());
        for (Site site : sites) parts.put("site/" + site.name(), site);
        parts.put(MEMBERS, catalog.members());
        parts.put("streams", catalog.streams());
        parts.put("queries", catalog.queries().stream().map(Query::id).toList());
        parts.put("inputs", catalog.inputs());
        parts.put("keep", catalog.keepWindows());
        parts.put("kept-from", catalog.keptFromWindow());
        parts.put("safe", catalog.safeBeforeWindow());
        parts.put("revoked", catalog.revokedTokens());
        parts.put(
                "jobs",
                catalog.sharedJobs().stream()
                        .map(job -> new Job(job.id(), job.members(), job.served()))
                        .toList());
        parts.put("tables", catalog.keyedTables());
        parts.put("spans-machines", catalog.spansMachines());
        parts.put("quarantines", catalog.quarantines());
        parts.put("placer", state.placer());
        parts.put("next-id", state.nextQueryId());
        parts.put("definitions", state.definitions().all());
        parts.put(
                "bindings",
                state.definitions().bindings().entrySet().stream()
                        .map(bound -> new Binding(bound.getKey(), bound.getValue()))
                        .toList());
        parts.put(
                "reads",
                state.definitions().reads().entrySet().stream()
                        .map(bound -> new Reads(bound.getKey(), bound.getValue()))
                        .toList());
        parts.put("draining", state.draining());
        parts.put("suspended", state.suspendedSites());
        parts.put("moves", state.moves());
        parts.put("handovers", state.handovers());
        parts.put("scores", state.failureScores());
        parts.put("expired", state.expiredBeforeWindow());
        parts.put("arrivals-from", state.arrivalsFromWindow());
        parts.put("switchover", state.switchover());
        if (!state.recoveries().isEmpty()) parts.put("recoveries", state.recoveries());
        parts.put("slice-orders", state.sliceOrders());
        parts.put("requests", state.servedRequests());
        parts.put("silences", state.silences());
        parts.put("forced", state.forcedSites());
        parts.put("failures", state.failures());
        parts.put("scripts", state.scripts());
        parts.put("timelines", grouped(catalog, Query::timeline, Timeline.NONE, SharedTimeline::new));
        parts.put("holds", grouped(catalog, Query::holdWindow, Query.OPEN, Hold::new));
        Map<String, List<PastAbsence>> hours = catalog.pastAbsences().stream()
                .collect(Collectors.groupingBy(
                        absence -> "absences/" + absence.span().endWindow() / WINDOWS_IN_A_SECTION,
                        LinkedHashMap::new,
                        Collectors.toList()));
        parts.put("absences", List.copyOf(hours.keySet()));
        parts.putAll(hours);
        for (Query query : catalog.queriesAndJobs()) {
            String plan = PlanIdentity.nameOf(query.plan());
            parts.put("plan-of/" + query.id(), plan);
            parts.putIfAbsent("plan/" + plan, query.plan());
            parts.put(
                    "query/" + query.id(),
                    query.withoutTimeline().holdingAt(Query.OPEN).with(NO_PLAN));
            parts.put("replicas/" + query.id(), catalog.placement().ofQuery(query.id()));
        }
        return parts;
    }

    /** An entry for each value that some versions have, apart from the usual one. */
    private static <V, E> List<E> grouped(
            Catalog catalog, Function<Query, V> value, V usual, BiFunction<V, List<Long>, E> entry) {
        Map<V, List<Long>> ids = catalog.queries().stream()
                .collect(Collectors.groupingBy(
                        value, LinkedHashMap::new, Collectors.mapping(Query::id, Collectors.toList())));
        ids.remove(usual);
        return ids.entrySet().stream()
                .map(group -> entry.apply(group.getKey(), group.getValue()))
                .toList();
    }

    /** @param earlier is kept if no site has changed, since those who follow the catalog redo much for a new topology */
    public static ClusterState join(long version, Sections sections, @Nullable Topology earlier) {
        return new StateSections(sections, earlier).state(version);
    }

    private Topology topology() {
        List<Site> sites = list("sites", String.class).stream()
                .map(name -> one("site/" + name, Site.class))
                .toList();
        return earlier != null && earlier.allSites().equals(sites) ? earlier : new Topology(sites);
    }

    private ClusterState state(long version) {
        var bindings = new TreeMap<Digest, Integer>();
        for (Binding binding : list("bindings", Binding.class)) bindings.put(binding.query(), binding.place());
        var reads = new TreeMap<Digest, SortedMap<String, Planner.Results>>();
        for (Reads bound : list("reads", Reads.class)) reads.put(bound.query(), bound.results());
        return new ClusterState(
                catalog(version),
                one("placer", NodeId.class),
                one("next-id", Long.class),
                new Definitions(list("definitions", Definitions.Definition.class), bindings, reads),
                list("draining", NodeId.class),
                list("suspended", String.class),
                list("moves", Move.class),
                list("handovers", Handover.class),
                list("scores", FailureScore.class),
                one("expired", Long.class),
                list("slice-orders", SliceOrder.class),
                list("requests", ServedRequest.class),
                list("silences", SiteSilence.class),
                list("forced", String.class),
                sections.read(
                        "failures", decoder(TYPES.constructMapType(TreeMap.class, Long.class, PendingStop.class))),
                list("scripts", PendingScript.class),
                one("arrivals-from", Long.class),
                sections.has("switchover") ? one("switchover", Switchover.class) : Switchover.NONE,
                list("recoveries", Long.class));
    }

    private Catalog catalog(long version) {
        for (SharedTimeline shared : list("timelines", SharedTimeline.class))
            for (long id : shared.queries()) timelines.put(id, shared.timeline());
        for (Hold hold : list("holds", Hold.class)) for (long id : hold.queries()) holds.put(id, hold.window());
        List<Query> queries =
                list("queries", Long.class).stream().map(this::query).toList();
        List<SharedJob> jobs = list("jobs", Job.class).stream()
                .map(job -> new SharedJob(query(job.id()), job.members(), job.served()))
                .toList();
        return new Catalog(
                version,
                topology(),
                list(MEMBERS, NodeId.class),
                list("streams", StreamDefinition.class),
                queries,
                list("inputs", TrioInput.class),
                new Placement(replicas),
                one("keep", Long.class),
                one("safe", Long.class),
                list("revoked", String.class),
                jobs,
                list("tables", KeyedTable.class),
                sections.has("spans-machines") && one("spans-machines", Boolean.class),
                one("kept-from", Long.class),
                list("absences", String.class).stream()
                        .flatMap(hour -> list(hour, PastAbsence.class).stream())
                        .toList(),
                list("quarantines", Quarantine.class));
    }

    /** Also notes its replicas. */
    private Query query(long id) {
        replicas.add(sections.read("replicas/" + id, listDecoder(Replica.class).andThen(Placement.Group::new)));
        String name = one("plan-of/" + id, String.class);
        QueryPlan plan = one("plan/" + name, QueryPlan.class);
        Function<byte[], Query> bare = decoder(TYPES.constructType(Query.class));
        Query query = sections.read("query/" + id, bare.andThen(stored -> stored.with(plan)))
                .with(timelines.getOrDefault(id, Timeline.NONE));
        return holds.get(id) instanceof Long window ? query.holdingAt(window) : query;
    }

    private <T> T one(String name, Class<T> type) {
        return sections.read(name, decoder(TYPES.constructType(type)));
    }

    /** Empty if the catalog is older than the section. */
    private <T> List<T> list(String name, Class<T> type) {
        return sections.has(name) ? sections.read(name, listDecoder(type)) : List.of();
    }

    private static <T> Function<byte[], List<T>> listDecoder(Class<T> type) {
        Function<byte[], List<T>> modifiable = decoder(TYPES.constructCollectionType(List.class, type));
        return modifiable.andThen(List::copyOf);
    }

    @SuppressWarnings("unchecked") // The callers name the same type twice.
    private static <T> Function<byte[], T> decoder(JavaType type) {
        return bytes -> (T) Smile.read(bytes, type);
    }
}
