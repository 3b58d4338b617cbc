package dev.braid.catalog;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One agreed version of the cluster. Immutable.
 *
 * @param members the nodes that agree on versions
 * @param replicas where every stage runs, but for site stages, which any member of the trio runs when asked
 * @param keepWindows how long batches and results are kept
 * @param safeBeforeWindow no running query needs batches from before this window, except of the trios whose feeds are held
 * @param revokedTokens each matches a token's id or its name
 * @param spansMachines false in a trial, in which each node counts as a machine.
 * @param keptFromWindow earlier batches and results may have expired under a shorter retention than today's
 */
public record Catalog(
        long version,
        Topology topology,
        List<NodeId> members,
        List<StreamDefinition> streams,
        List<Query> queries,
        List<TrioInput> inputs,
        List<Replica> replicas,
        long keepWindows,
        long safeBeforeWindow,
        List<String> revokedTokens,
        List<SharedJob> sharedJobs,
        List<KeyedTable> keyedTables,
        boolean spansMachines,
        long keptFromWindow,
        List<PastAbsence> pastAbsences,
        List<Quarantine> quarantines) {
    public static final long DEFAULT_KEEP_WINDOWS = ClusterFile.DEFAULT_KEEP_WINDOWS;

    public Catalog {
        replicas = Placement.of(replicas);
    }

    /** A version in which no node is in quarantine. */
    public Catalog(
            long version,
            Topology topology,
            List<NodeId> members,
            List<StreamDefinition> streams,
            List<Query> queries,
            List<TrioInput> inputs,
            List<Replica> replicas,
            long keepWindows,
            long safeBeforeWindow,
            List<String> revokedTokens,
            List<SharedJob> sharedJobs,
            List<KeyedTable> keyedTables,
            boolean spansMachines,
            long keptFromWindow,
            List<PastAbsence> pastAbsences) {
        this(
                version,
                topology,
                members,
                streams,
                queries,
                inputs,
                replicas,
                keepWindows,
                safeBeforeWindow,
                revokedTokens,
                sharedJobs,
                keyedTables,
                spansMachines,
                keptFromWindow,
                pastAbsences,
                List.of());
    }

    /** A version in which no token is revoked, and no queries share. */
    public Catalog(
            long version,
            Topology topology,
            List<NodeId> members,
            List<StreamDefinition> streams,
            List<Query> queries,
            List<TrioInput> inputs,
            List<Replica> replicas,
            long keepWindows,
            long safeBeforeWindow) {
        this(
                version,
                topology,
                members,
                streams,
                queries,
                inputs,
                replicas,
                keepWindows,
                safeBeforeWindow,
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                List.of());
    }

    /** A first version, in which every trio feeds every window from {@code firstWindow} on. */
    public static Catalog first(
            Topology topology,
            List<StreamDefinition> streams,
            List<Query> queries,
            List<Replica> replicas,
            long firstWindow) {
        List<TrioInput> inputs = topology.trios().stream()
                .map(trio -> new TrioInput(trio.name(), firstWindow, Long.MAX_VALUE))
                .toList();
        return new Catalog(
                1, topology, List.of(), streams, queries, inputs, replicas, DEFAULT_KEEP_WINDOWS, firstWindow);
    }

    /** The first window that a store owes under the cluster's retention time. A later one that it lacks, as for want of room, is a gap. */
    public long retainedFrom(long presentWindow, long oldestStored) {
        return Math.max(presentWindow - keepWindows, Math.min(oldestStored, keptFromWindow));
    }

    /** These trios all keep their batches from the catalog's own safe window on, and some perhaps from this earlier one. */
    public long safeBeforeWindow(Collection<String> trios) {
        long safe = safeBeforeWindow;
        for (TrioInput feed : inputs)
            if (feed.isHeld() && trios.contains(feed.trio())) safe = Math.min(safe, feed.heldFromWindow());
        return safe;
    }

    /** The first window from which every trio that a plan can read is sure to have all its batches, and every query that it reads all its results. */
    public long inputKeptFrom(QueryPlan plan) {
        List<String> trios = Zones.trios(topology, plan);
        LongStream batches = inputs.stream()
                .filter(feed -> trios.contains(feed.trio()) && feed.mayHaveExpired(topology, plan, safeBeforeWindow))
                .mapToLong(feed -> Math.min(safeBeforeWindow, feed.heldFromWindow()));
        LongStream results =
                plan.queriesRead().stream().mapToLong(input -> Math.min(safeBeforeWindow, resultsNeededFrom(input)));
        return LongStream.concat(batches, results).max().orElse(safeBeforeWindow);
    }

    /** The oldest window from which all that a plan reads is in raw history, with a margin for its start. {@link Query#OPEN} if some stream has none. */
    public long oldestHistory(long presentWindow, QueryPlan plan) {
        long oldest = firstInput();
        for (Stage stage : plan.stages()) {
            if (!(stage.stream() instanceof String name)) continue;
            if (!(findStream(name) instanceof StreamDefinition stream)) return Query.OPEN;
            oldest = Math.max(oldest, stream.historyFrom(presentWindow + Math.min(600, stream.retentionWindows() / 2)));
        }
        return oldest;
    }

    /** The same, but 0 if raw history has every row since the cluster formed. A table may begin before that, for a query that waits. */
    public long historyWholeFrom(long presentWindow, QueryPlan plan) {
        long oldest = oldestHistory(presentWindow, plan);
        return oldest == firstInput() ? 0 : oldest;
    }

    /** Whether a trio takes batches. A new one waits until its nodes run, and the queries are ready to count it. */
    public boolean isOpened(String trio) {
        return inputs.stream().anyMatch(feed -> feed.trio().equals(trio));
    }

    /** Whether an operator has said that a suspended site is gone for good. */
    public boolean isRetired(String site) {
        return retiredSites().contains(site);
    }

    Set<String> retiredSites() {
        var sites = new HashSet<String>();
        for (TrioInput feed : inputs)
            if (feed.removed()) sites.add(topology.trio(feed.trio()).site());
        return sites;
    }

    public @Nullable Quarantine quarantineOf(NodeId node) {
        for (Quarantine quarantine : quarantines) if (quarantine.nodes().contains(node)) return quarantine;
        return null;
    }

    /** The nodes that are in a quarantine, and not in the same as this one. */
    public Set<NodeId> shunnedBy(NodeId node) {
        long own = quarantineOf(node) instanceof Quarantine its ? its.version() : 0;
        return quarantines.stream()
                .filter(quarantine -> quarantine.version() != own)
                .flatMap(quarantine -> quarantine.nodes().stream())
                .collect(Collectors.toSet());
    }

    /** The window in which the cluster formed. */
    public long firstInput() {
        return inputs.stream().mapToLong(TrioInput::firstWindow).min().orElse(0);
    }

    /** The windows of a query, through all its versions, that did without a site that has since returned. */
    public List<LeftOutSpan> pastAbsencesOf(Query version) {
        return pastAbsences.stream()
                .filter(absence -> absence.queries().contains(version.lineage().firstVersion()))
                .map(PastAbsence::span)
                .toList();
    }

    /** The replicas, indexed. */
    public Placement placement() {
        return (Placement) replicas;
    }

    public @Nullable StreamDefinition findStream(String name) {
        for (StreamDefinition stream : streams) if (stream.name().equals(name)) return stream;
        return null;
    }

    /** Case doesn't matter. */
    public @Nullable KeyedTable findTable(String name) {
        for (KeyedTable table : keyedTables) if (table.name().equalsIgnoreCase(name)) return table;
        return null;
    }

    /** The job that runs a version's stages, if it doesn't run them itself. */
    public @Nullable SharedJob jobServing(long query) {
        for (SharedJob job : sharedJobs) if (job.served().contains(query)) return job;
        return null;
    }

    public @Nullable SharedJob findJob(long id) {
        for (SharedJob job : sharedJobs) if (job.id() == id) return job;
        return null;
    }

    /** The query whose replicas run one of a version's stages: its shared job's, or itself. */
    public Query runnerOf(Query query, int stage) {
        return stage < query.finalStage() && jobServing(query.id()) instanceof SharedJob job ? job.query() : query;
    }

    /** A version's own replicas, and those of the job that serves it. */
    public List<Replica> replicasFor(Query query) {
        long runner = runnerOf(query, 0).id();
        return replicas.stream()
                .filter(replica -> replica.partition().query() == query.id()
                        || replica.partition().query() == runner)
                .toList();
    }

    /** Whether a version's tables are kept: it runs, or it has stopped and may yet be mended. */
    public boolean keepsTables(Query query) {
        if (query.isOpen() || !placement().ofQuery(query.id()).isEmpty()) return true;
        return query.stoppedBecause() != null
                && !StopReasons.isStateLost(query.stoppedBecause())
                && queries.stream()
                        .noneMatch(
                                later -> later.id() > query.id() && later.name().equals(query.name()));
    }

    /**
     * The oldest window of a query's results that others may need, or {@link Query#OPEN} if none reads them. They stay for as long as the batches
     * that their readers wait for.
     */
    public long resultsNeededFrom(String name) {
        Stream<Query> readers =
                queries.stream().filter(reader -> reader.plan().queriesRead().contains(name) && keepsTables(reader));
        if (inputs.stream().noneMatch(TrioInput::isHeld))
            return readers.findAny().isPresent() ? safeBeforeWindow : Query.OPEN;
        return readers.mapToLong(reader -> Inputs.of(this, reader).neededFrom())
                .min()
                .orElse(Query.OPEN);
    }

    /** The same for every query that has readers. */
    public Map<String, Long> resultsNeededFrom() {
        return queries.stream()
                .flatMap(query -> query.plan().queriesRead().stream())
                .distinct()
                .collect(Collectors.toMap(name -> name, this::resultsNeededFrom));
    }

    /** The checkpoints that are part of some baseline. They outlive the replicas that wrote them. */
    public List<Baseline.Checkpoint> keptCheckpoints() {
        return queries.stream()
                .filter(query -> query.hasUnboundedHistory() && keepsTables(query))
                .flatMap(query -> query.tables().stream())
                .flatMap(use -> use.checkpoints().stream())
                .distinct()
                .toList();
    }

    /** The versions, and then the shared jobs' queries. */
    public List<Query> queriesAndJobs() {
        return Stream.concat(queries.stream(), sharedJobs.stream().map(SharedJob::query))
                .toList();
    }
}
