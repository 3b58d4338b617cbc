package dev.braid.replica.flow;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of the catalog as a node's streams see it: who produces what. */
public final class Dataflow {

    private final Catalog catalog;
    private final NodeId self;
    private final Map<Long, Query> queries = new LinkedHashMap<>();

    private final Map<String, TrioInput> feeds = new HashMap<>();

    // Every late stream asks for these several times a second.
    private final Map<Long, List<Query>> epochs = new HashMap<>();
    private final Map<Partition, SequencedMap<Partition, Query>> variants = new HashMap<>();
    private final Map<String, Double> kilometres = new HashMap<>();

    private final Set<NodeId> shunned;

    public Dataflow(Catalog catalog, NodeId self) {
        this.catalog = catalog;
        this.self = self;
        shunned = catalog.shunnedBy(self);
        for (Query query : catalog.queries()) queries.put(query.id(), query);
        for (SharedJob job : catalog.sharedJobs())
            queries.put(
                    job.id(),
                    job.query()
                            .withSitesOf(job.members().stream()
                                    .flatMap(id -> Stream.ofNullable(queries.get(id)))
                                    .map(Query::widest)
                                    .toList()));
        for (TrioInput feed : catalog.inputs()) feeds.putIfAbsent(feed.trio(), feed);
    }

    public Catalog catalog() {
        return catalog;
    }

    /** The version of the {@link Quarantine} that this node is in, or 0. */
    long quarantinedIn() {
        return catalog.quarantineOf(self) instanceof Quarantine quarantine ? quarantine.version() : 0;
    }

    public boolean isInQuarantine() {
        return quarantinedIn() != 0;
    }

    /** The shortest wait of a query, or of a job's members, before it leaves a site out, or 0 if none does. */
    public long leaveOutAfterMillis(long id) {
        return (catalog.findJob(id) instanceof SharedJob job ? job.followed() : List.of(id))
                .stream()
                        .flatMap(member -> Stream.ofNullable(query(member)))
                        .mapToLong(member -> member.plan().options().leaveOutAfterMillis())
                        .filter(millis -> millis > 0)
                        .min()
                        .orElse(0);
    }

    /** Those in no other quarantine. A trio's frames owe nothing to other nodes', so a site that returns feeds the rest at once. */
    List<NodeId> allowedAmong(List<NodeId> senders, Partition partition) {
        if (shunned.isEmpty()
                || (!partition.zone().equals(Zones.RESULTS)
                        && query(partition.query()) instanceof Query query
                        && isSiteStage(query, partition.stage()))) return senders;
        return senders.stream().filter(sender -> !shunned.contains(sender)).toList();
    }

    /** The versions, and then the shared jobs' queries, which have every trio that a member may count. */
    public Collection<Query> queries() {
        return queries.values();
    }

    public @Nullable Query query(long id) {
        return queries.get(id);
    }

    /** The variants that a placed partition must give, oldest first, each with its query as it sees that: over the epochs that need it. */
    public SequencedMap<Partition, Query> variants(Partition partition) {
        return variants.computeIfAbsent(partition.placed(), this::findVariants);
    }

    private SequencedMap<Partition, Query> findVariants(Partition partition) {
        var variants = new LinkedHashMap<Partition, Query>();
        for (Query epoch : epochs.computeIfAbsent(partition.query(), this::epochsOf))
            if (hasZoneOf(epoch, partition))
                variants.merge(
                        partition.inVariant(
                                Zones.variant(catalog.topology(), epoch, partition.stage(), partition.zone())),
                        epoch,
                        (one, other) ->
                                other.spanning(one.firstWindow(), Math.max(one.endWindow(), other.endWindow())));
        return Collections.unmodifiableSequencedMap(variants);
    }

    private boolean hasZoneOf(Query epoch, Partition partition) {
        return epoch.leftOutSites().isEmpty()
                || epoch.plan().stages().get(partition.stage()).scope() != Stage.Scope.REGION
                || Zones.of(catalog.topology(), epoch, partition.stage()).contains(partition.zone());
    }

    /** The query as a variant sees it, or null if no epoch needs that. */
    public @Nullable Query queryOf(Partition variant) {
        return variants(variant).get(variant);
    }

    /** A job has those of all its members. It goes on after they have ended, until the last one leaves it. */
    private List<Query> epochsOf(long id) {
        if (!(query(id) instanceof Query query)) return List.of();
        if (!(catalog.findJob(id) instanceof SharedJob job)) return query.epochs();
        var all = new ArrayList<Query>();
        for (long memberId : job.followed())
            if (query(memberId) instanceof Query member)
                for (Query epoch : member.epochs())
                    all.add(query.withSitesOf(List.of(epoch))
                            .spanning(
                                    epoch.firstWindow() == member.firstWindow()
                                            ? query.firstWindow()
                                            : Math.max(query.firstWindow(), epoch.firstWindow()),
                                    epoch.endWindow() == member.endWindow() ? Query.OPEN : epoch.endWindow()));
        all.sort(Comparator.comparingLong(Query::firstWindow));
        return all.isEmpty() ? List.of(query) : all;
    }

    /** Whether a query has replicas. One that has ended keeps them until the consoles have all its windows. */
    public boolean isPlaced(long query) {
        return !catalog.placement().ofQuery(query).isEmpty() && queries.containsKey(query);
    }

    /** Whether a shared job does a partition's work in its place. */
    public boolean isShared(Partition partition) {
        return query(partition.query()) instanceof Query query
                && catalog.runnerOf(query, partition.stage()).id() != query.id();
    }

    /** Whether the catalog puts a replica of it on this node. */
    public boolean isHere(Partition partition) {
        return replicasBeside(partition).stream()
                .anyMatch(replica ->
                        replica.partition().equals(partition) && replica.node().equals(self));
    }

    /** Whether consumers read this node's replica of it. */
    public boolean servesHere(Partition partition) {
        for (Replica replica : replicasBeside(partition))
            if (replica.serving()
                    && replica.partition().equals(partition)
                    && replica.node().equals(self)) return true;
        return false;
    }

    /** Whether consumers would call this node if its replicas fell silent. */
    public boolean wouldStandInFor(Partition partition) {
        List<NodeId> twins = replicasBeside(partition).stream()
                .filter(replica -> replica.serving() && replica.partition().equals(partition))
                .map(Replica::node)
                .toList();
        return query(partition.query()) instanceof Query query
                && !isHere(partition)
                && StandInNodes.of(catalog.topology(), query, partition.stage(), twins, twins)
                        .contains(self);
    }

    public boolean isServed(Partition partition) {
        for (Replica replica : replicasBeside(partition))
            if (replica.serving() && replica.partition().equals(partition)) return true;
        return false;
    }

    public boolean isSitePartition(Query query, Partition partition) {
        int stage = partition.stage();
        return stage >= 0
                && stage < query.plan().stages().size()
                && isSiteStage(query, stage)
                && Zones.of(catalog.topology(), query.widest(), stage).contains(partition.zone());
    }

    /** Names a version's files. A catalog restored from a backup may use an id again, but hardly with the same start. */
    public static String fileName(Query query) {
        return query.id() + "-" + query.firstWindow();
    }

    /**
     * Whether a site is kept from finishing windows for its consoles alone. Its final replicas then read only replicas at
     * other sites, or, if they read site stages, its console nodes read only final replicas at other sites. So if it is cut
     * off and suspended, the rest of the cluster knows of every window that it has shown, and can show the same.
     * With only two sites to run at, that would leave one node that must not fail.
     */
    public static boolean guards(Topology topology, Query query, String site) {
        if (site.equals(query.lastSite())) return false;
        int needed = query.hasThirdSite() ? 1 : 2;
        var others = new HashSet<String>();
        for (String trio : query.trios()) {
            String other = topology.trio(trio).site();
            if (!other.equals(site) && others.add(other) && others.size() == needed) return true;
        }
        return false;
    }

    public static boolean finalStageReadsSites(QueryPlan plan) {
        for (Stage.Edge edge : plan.stages().getLast().inputs())
            if (plan.stages().get(edge.from()).scope() == Stage.Scope.SITE) return true;
        return false;
    }

    /** The first window for which a zone has frames. Earlier ones count as empty, and no late row can reach them. */
    public long firstFrame(Query query, int stage, String zone) {
        long first = query.inputFromWindow();
        // A replica that starts later gets no older rows from a share that has begun again.
        for (TableUse use : query.tables())
            if (use.lostShares().get(zone) instanceof Long window
                    && TableBranch.at(query.plan(), use.stage(), use.operator()).stream()
                            .anyMatch(branch -> branch.siteStage() == stage)) first = Math.max(first, window);
        return query.plan().stages().get(stage).stream() instanceof String stream
                ? Math.max(first, firstRows(zone, stream) - query.plan().latenessWindows(stage))
                : first;
    }

    /** The first window that a trio seals. */
    public long firstSeal(String trio) {
        return feeds.get(trio) instanceof TrioInput feed ? feed.firstWindow() : 0;
    }

    /** The first window in which a trio can have rows of a stream. */
    public long firstRows(String trio, String stream) {
        return feeds.get(trio) instanceof TrioInput feed ? feed.firstWindowOf(stream) : 0;
    }

    /** Every replica of a zone, serving or not, however it is sliced. */
    public List<Replica> replicas(long query, int stage, String zone) {
        return catalog.placement().ofZone(query, stage, zone);
    }

    /** The replicas of a partition's zone, as they run its variant. */
    public List<Replica> replicasBeside(Partition partition) {
        List<Replica> placed = replicas(partition.query(), partition.stage(), partition.zone());
        if (partition.variant() == 0) return placed;
        return placed.stream()
                .map(replica -> new Replica(
                        replica.partition().inVariant(partition.variant()), replica.node(), replica.serving()))
                .toList();
    }

    /** The slices that together give a zone's frames to a stage. Empty while the zone has no serving replica. */
    public List<Producer> producers(Query query, int stage, String zone, int consumerStage) {
        if (zone.equals(Zones.RESULTS)) return List.of(resultsProducer(new Partition(query.id(), stage, zone, 0, 1)));
        if (isSiteStage(query, stage)) return List.of(trioProducer(new Partition(query.id(), stage, zone, 0, 1)));
        boolean last = consumerStage == query.finalStage();
        return placedProducers(query, stage, zone, last && !finalStageReadsSites(query.plan()));
    }

    /** What a console node reads in an epoch. Null once the version has no replicas. */
    public @Nullable Producer finalStage(Query query) {
        int last = query.finalStage();
        List<Producer> slices = placedProducers(query, last, "", finalStageReadsSites(query.plan()));
        return slices.isEmpty() ? null : slices.getFirst();
    }

    private List<Producer> placedProducers(Query reader, int stage, String zone, boolean guarding) {
        Query query = catalog.runnerOf(reader, stage);
        String here = siteOf(self).name();
        boolean elsewhereOnly = guarding && guards(catalog.topology(), reader, here);
        List<Replica> serving = replicas(query.id(), stage, zone).stream()
                .filter(Replica::serving)
                .toList();
        long variant = Zones.variant(catalog.topology(), reader, stage, zone);
        var producers = new ArrayList<Producer>();
        for (KeyRange range : catalog.placement().ranges(query.id(), stage, zone)) {
            var partition = new Partition(query.id(), stage, zone, range.slice(), range.slices());
            List<NodeId> nodes = nearestFirst(serving.stream()
                    .filter(replica -> replica.partition().equals(partition))
                    .map(Replica::node)
                    .toList());
            List<NodeId> senders = nodes.stream()
                    .filter(node -> !elsewhereOnly || !siteOf(node).name().equals(here))
                    .toList();
            List<String> sites =
                    senders.stream().map(node -> siteOf(node).name()).distinct().toList();
            List<NodeId> standIns =
                    StandInNodes.of(catalog.topology(), queries.getOrDefault(query.id(), query), stage, senders, nodes)
                            .stream()
                            .filter(node ->
                                    !elsewhereOnly || !siteOf(node).name().equals(here))
                            .toList();
            producers.add(new Producer(
                    partition.inVariant(variant),
                    senders,
                    nodes.stream().filter(node -> !senders.contains(node)).toList(),
                    standIns,
                    sites,
                    false));
        }
        return producers;
    }

    /** By distance from this node, which comes first itself. */
    public List<NodeId> nearestFirst(List<NodeId> nodes) {
        return nodes.stream()
                .sorted(Comparator.comparingDouble(this::kilometresTo))
                .toList();
    }

    private double kilometresTo(NodeId node) {
        if (node.equals(self)) return -1;
        Site site = siteOf(node);
        return kilometres.computeIfAbsent(site.name(), _ -> siteOf(self).kilometresTo(site));
    }

    /**
     * Every consumer picks the same two members, so the third computes nothing, and stages take turns at who that is.
     * Members borrowed from other sites come last.
     */
    public static List<NodeId> membersInTurn(Topology topology, Partition partition) {
        Trio trio = topology.trio(partition.zone());
        var members = new ArrayList<>(trio.members());
        Collections.rotate(members, (int) (partition.query() + partition.stage()));
        members.sort(
                Comparator.comparing(member -> !topology.siteOf(member).name().equals(trio.site())));
        return members;
    }

    public Producer trioProducer(Partition partition) {
        List<NodeId> members = membersInTurn(catalog.topology(), partition);
        String site = catalog.topology().trio(partition.zone()).site();
        return new Producer(partition.with(KeyRange.ALL), members, List.of(), List.of(), List.of(site), true);
    }

    /**
     * The nodes of the two nearest console sites, and one of each other. Two of this site race if it has consoles, and otherwise two sites do. No node reads its
     * own results if another has them, so one that alone misses a reader's end gets no input past it.
     */
    public static List<NodeId> resultSenders(Catalog catalog, long reader, NodeId self) {
        Site here = catalog.topology().siteOf(self);
        List<List<NodeId>> sites = catalog.topology().sites().stream()
                .filter(site -> site.consoles() && !catalog.isRetired(site.name()))
                .sorted(Comparator.comparing((Site site) -> !site.equals(here)).thenComparingDouble(here::kilometresTo))
                .map(site -> {
                    var nodes =
                            new ArrayList<>(site.nodes().stream().map(Node::id).toList());
                    Collections.rotate(nodes, (int) reader);
                    nodes.remove(self);
                    return List.copyOf(nodes);
                })
                .filter(nodes -> !nodes.isEmpty())
                .toList();
        var senders = new LinkedHashSet<NodeId>();
        if (here.consoles() && !sites.isEmpty())
            sites.getFirst().stream().limit(2).forEach(senders::add);
        sites.stream().limit(2).forEach(nodes -> senders.add(nodes.getFirst()));
        sites.stream().limit(2).forEach(senders::addAll);
        sites.forEach(nodes -> senders.add(nodes.getFirst()));
        return senders.isEmpty() ? List.of(self) : List.copyOf(senders);
    }

    private Producer resultsProducer(Partition partition) {
        List<NodeId> nodes = resultSenders(catalog, partition.query(), self);
        return new Producer(
                partition,
                nodes,
                List.of(),
                List.of(),
                List.of(siteOf(nodes.getFirst()).name()),
                false);
    }

    private static boolean isSiteStage(Query query, int stage) {
        return query.plan().stages().get(stage).scope() == Stage.Scope.SITE;
    }

    private Site siteOf(NodeId node) {
        return catalog.topology().siteOf(node);
    }
}
