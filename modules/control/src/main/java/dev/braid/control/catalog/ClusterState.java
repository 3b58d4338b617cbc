package dev.braid.control.catalog;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Inputs;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryGraph;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One agreed version: the catalog that every component sees, and what only control needs. Immutable.
 *
 * @param placer the member that places replicas and serves operators
 * @param failureScores the nodes that failed lately, kept here so that a new placer remembers them
 * @param forcedSites the suspended sites for which an operator accepts that consoles may disagree at the cut, and that tables may lack their rows after a late return
 * @param failures by id, why versions and shared jobs have failed that are yet to be stopped
 * @param expiredBeforeWindow earlier input may have gone under a shorter retention than today's, or for want of room
 * @param arrivalsFromWindow nothing says when the late rows of earlier windows came, so no query can wait for them. {@link Query#OPEN} stands for the present.
 * @param recoveries the versions that {@code catalog recover} made, which this one goes on from or has overruled
 */
public record ClusterState(
        Catalog catalog,
        NodeId placer,
        long nextQueryId,
        Definitions definitions,
        List<NodeId> draining,
        List<String> suspendedSites,
        List<Move> moves,
        List<Handover> handovers,
        List<FailureScore> failureScores,
        long expiredBeforeWindow,
        List<SliceOrder> sliceOrders,
        List<ServedRequest> servedRequests,
        List<SiteSilence> silences,
        List<String> forcedSites,
        SortedMap<Long, PendingStop> failures,
        List<PendingScript> scripts,
        long arrivalsFromWindow,
        Switchover switchover,
        List<Long> recoveries) {

    public Topology topology() {
        return catalog.topology();
    }

    /** A version, or the query of a shared job. */
    public @Nullable Query findQuery(long id) {
        for (Query query : catalog.queries()) if (query.id() == id) return query;
        return catalog.findJob(id) instanceof SharedJob job ? job.query() : null;
    }

    /** The version that answers for a name last. */
    public @Nullable Query newest(String name) {
        for (Query query : catalog.queries().reversed()) if (query.name().equals(name)) return query;
        return null;
    }

    /** The newest version of each query that has not been dropped, by name. */
    public List<Query> existingQueries() {
        var newest = new TreeMap<String, Query>();
        for (Query query : catalog.queries()) newest.put(query.name(), query);
        return newest.values().stream()
                .filter(query -> query.isOpen() || query.stoppedBecause() != null)
                .toList();
    }

    /** What a new text may read of each query that exists. */
    public Map<String, Planner.Results> results() {
        return existingQueries().stream()
                .filter(query -> !query.isRegionalFeed())
                .collect(Collectors.toMap(Query::name, query -> Planner.Results.of(query.plan())));
    }

    /** Of the versions that run. */
    public QueryGraph queryGraph() {
        var graph = new QueryGraph();
        for (Query query : running()) graph.add(query.name(), query.plan());
        return graph;
    }

    /** The versions that still have replicas, or should have. */
    public List<Query> running() {
        return catalog.queries().stream().filter(this::runs).toList();
    }

    private boolean runs(Query query) {
        return query.isOpen() || !catalog.placement().ofQuery(query.id()).isEmpty();
    }

    /** The running versions that follow each other without a gap or a stop up to the newest, oldest first. */
    public List<Query> chain(String name) {
        var chain = new ArrayList<Query>();
        for (Query query : catalog.queries().reversed()) {
            if (!query.name().equals(name) || !runs(query)) continue;
            if (query.stoppedBecause() != null) break;
            if (!chain.isEmpty() && chain.getFirst().firstWindow() != query.endWindow()) break;
            chain.addFirst(query);
        }
        return chain;
    }

    /** The same, with each version divided where its sites change. */
    public List<Query> epochs(String name) {
        return chain(name).stream()
                .flatMap(version -> version.epochs().stream())
                .toList();
    }

    /** False for a version that only changes the sites of the one before it, and for a feed that starts after its query. */
    public boolean beginsAText(Query version) {
        String name = Query.parentName(version.name());
        return catalog.queries().stream()
                .noneMatch(earlier -> earlier.id() < version.id()
                        && earlier.name().equals(name)
                        && earlier.sql().equals(version.sql())
                        && earlier.stoppedBecause() == null
                        && earlier.firstWindow() < version.firstWindow()
                        && earlier.endWindow() >= version.firstWindow());
    }

    /** The oldest window that a new version can read, with a margin so that every trio hears of it before that input expires. */
    public long oldestInput(long presentWindow) {
        return oldestInput(presentWindow, 0);
    }

    /** With an allowed lateness it may begin before the cluster did, since late rows can reach those windows. */
    public long oldestInput(long presentWindow, long latenessWindows) {
        long kept = presentWindow - catalog.keepWindows() + Math.min(600, catalog.keepWindows() / 2);
        return Math.max(Math.max(catalog.firstInput() - latenessWindows, expiredBeforeWindow), kept);
    }

    /** Whether an operator has said that tables need not keep input for a site's return. */
    public boolean hasGivenUp(String site) {
        return forcedSites.contains(site) || isRemoved(site);
    }

    /** Whether an operator has said that a suspended site is gone for good. */
    public boolean isRemoved(String site) {
        return catalog.isRetired(site);
    }

    /** All that a version depends on, through every level. */
    public Inputs inputsOf(Query version) {
        return Inputs.of(catalog, version);
    }

    /** Whether some operation waits only for the nodes' next reports. */
    public boolean hasUnfinishedWork() {
        return !moves.isEmpty()
                || !handovers.isEmpty()
                || !failures.isEmpty()
                || topology().trios().stream().anyMatch(trio -> !trio.before().isEmpty());
    }

    public @Nullable Handover findHandover(String name) {
        for (Handover handover : handovers) if (handover.name().equals(name)) return handover;
        return null;
    }

    public @Nullable ServedRequest findRequest(long id) {
        for (ServedRequest request : servedRequests) if (request.id() == id) return request;
        return null;
    }

    public @Nullable SiteSilence findSilence(String site) {
        for (SiteSilence silence : silences) if (silence.site().equals(site)) return silence;
        return null;
    }

    /** A site's trios that take batches. One that has yet to open has no rows, and may never have any, so nothing may wait for it. */
    public List<Trio> openTrios(Site site) {
        return site.trios().stream()
                .filter(trio -> catalog.isOpened(trio.name()))
                .toList();
    }

    public List<Trio> triosOf(NodeId node) {
        return topology().trios().stream()
                .filter(trio -> trio.members().contains(node))
                .toList();
    }

    /** The versions that rely on a replica: its own, or those that its shared job serves. */
    public List<Query> servedBy(Replica replica) {
        long id = replica.partition().query();
        List<Long> ids = catalog.findJob(id) instanceof SharedJob job ? job.served() : List.of(id);
        return catalog.queries().stream()
                .filter(query -> ids.contains(query.id()))
                .toList();
    }

    public List<Replica> replicasOf(Partition partition) {
        return catalog.placement().ofPartition(partition);
    }

    public List<Replica> replicasOn(NodeId node) {
        return catalog.placement().on(node);
    }

    /** For each placed partition that feeds a final replica, the serving replicas that it may read. */
    public Collection<List<Replica>> inputsOfFinal(Query query, NodeId node) {
        String site = topology().node(node).site();
        boolean elsewhereOnly =
                !Dataflow.finalStageReadsSites(query.plan()) && Dataflow.guards(topology(), query, site);
        Predicate<Replica> readable = replica ->
                !elsewhereOnly || !topology().node(replica.node()).site().equals(site);
        return catalog.replicas().stream()
                .filter(replica ->
                        replica.serving() && catalog.runnerOf(query, 0).feedsFinalStage(replica.partition()))
                .collect(Collectors.groupingBy(Replica::partition, Collectors.filtering(readable, Collectors.toList())))
                .values();
    }

    /** Such as {@code anomalies stage 1 in europe, slice 2 of 4}. */
    public String describe(Partition partition) {
        Query query = findQuery(partition.query());
        return (query == null ? "query " + partition.query() : query.name())
                + " stage " + partition.stage()
                + (partition.zone().isEmpty() ? "" : " in " + partition.zone())
                + (partition.slices() == 1 ? "" : ", slice " + (partition.slice() + 1) + " of " + partition.slices());
    }

    /** The regions that a query gives a feed for, sorted. */
    public List<String> feedRegions(Query query) {
        if (query.plan().options().regionalFeeds() == QueryOptions.RegionalFeeds.OFF || query.hasUnboundedHistory())
            return List.of();
        return Zones.trios(topology(), query.plan()).stream()
                .map(trio -> topology().site(topology().trio(trio).site()).region())
                .distinct()
                .sorted()
                .toList();
    }

    /** A version's trios, and the table trio if it reads that. None of its windows can do without any of them. */
    public List<Trio> sourcesOf(Query query) {
        return Stream.concat(
                        triosOf(query).stream(),
                        Stream.ofNullable(
                                query.plan().readsKeyedTable() ? topology().tableTrio() : null))
                .toList();
    }

    public List<Trio> triosOf(Query query) {
        return query.trios().stream().map(topology()::trio).toList();
    }

    /** The fewest slices that operators allow a partition's zone. A shared job obeys the orders for all its members. */
    public int leastSlices(Partition partition) {
        List<Long> ids = catalog.findJob(partition.query()) instanceof SharedJob job
                ? job.members()
                : List.of(partition.query());
        int least = 1;
        for (SliceOrder order : sliceOrders)
            if (order.covers(partition.stage(), partition.zone())
                    && newest(order.query()) instanceof Query query
                    && ids.contains(query.id())) least = Math.max(least, order.slices());
        return least;
    }
}
