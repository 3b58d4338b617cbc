package dev.braid.control.health;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.upgrade.Succession;
import dev.braid.control.witness.Predecessors;
import dev.braid.control.witness.Testimony;
import dev.braid.control.witness.Witness;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.Seating;
import dev.braid.ingest.TrioState;
import dev.braid.overlay.Routes;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.results.HistoryGaps;
import dev.braid.results.Results;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes this node's report from its components. */
public final class ReportBuilder {
    private static final int MOST_WARNINGS = 6;
    private static final int MOST_DETOURS = 12;

    /** A node measures links at a fixed rate, however many sites there are. It repeats its older findings only now and then. */
    private static final long RECENT_LINK_MILLIS = 25_000, DETAILS_PER_ALL_LINKS = 8;

    /** So that one long pause is soon forgotten. */
    private final Platform platform;

    private final NodeId self;
    private final Routes routes;
    private final Ingest ingest;
    private final Replicas replicas;
    private final Results results;
    private final Witness witness;
    private final Predecessors predecessors;
    private final Succession succession;
    private final Supplier<List<Warning>> ownWarnings;
    private final long heapBytes;
    private final long startNanos;
    private final StallMeter stalls;
    private final Set<Partition> compared = new HashSet<>();
    private final Set<Long> running = new HashSet<>();

    private List<String> lentSeats = List.of();
    private Supplier<@Nullable HistoryGaps> historyGaps = () -> HistoryGaps.NO_HISTORY;
    private Supplier<List<Warning>> historyWarnings = List::of;
    private Predicate<String> isCopyingRows = _ -> false;
    private long version;
    private long detailsSinceAllLinks;
    private boolean awaited;
    private boolean isReseating;
    private Seating reportedSeating = Seating.NONE;

    public ReportBuilder(
            Platform platform,
            NodeId self,
            Routes routes,
            Ingest ingest,
            Replicas replicas,
            Results results,
            Witness witness,
            Predecessors predecessors,
            Succession succession,
            Supplier<List<Warning>> ownWarnings) {
        heapBytes = platform.loop().heap().bytes();
        this.platform = platform;
        this.self = self;
        this.routes = routes;
        this.ingest = ingest;
        this.replicas = replicas;
        this.results = results;
        this.witness = witness;
        this.predecessors = predecessors;
        this.succession = succession;
        this.ownWarnings = ownWarnings;
        startNanos = platform.loop().nanos();
        stalls = new StallMeter(platform.loop());
    }

    public void addHistory(
            Supplier<List<Warning>> warnings, Predicate<String> copying, Supplier<@Nullable HistoryGaps> gaps) {
        historyGaps = gaps;
        historyWarnings = warnings;
        isCopyingRows = copying;
    }

    /** A new placer has heard nothing yet. */
    void repeatAllLinks() {
        detailsSinceAllLinks = 0;
    }

    /** Call once the components have been given this version. */
    void follow(ClusterState state) {
        version = state.catalog().version();
        lentSeats = state.triosOf(self).stream()
                .filter(trio -> trio.keepsTables()
                        || (state.suspendedSites().contains(trio.site())
                                && !trio.site()
                                        .equals(state.topology().siteOf(self).name())))
                .map(Trio::name)
                .toList();
        compared.clear();
        for (Move move : state.moves()) for (ReplicaId joiner : move.joiners()) compared.add(joiner.partition());
        running.clear();
        for (Query query : state.running()) running.add(query.id());
        isReseating = state.triosOf(self).stream().anyMatch(trio -> trio.heir() != null);
        awaited = state.catalog().quarantineOf(self) != null
                || state.handovers().stream()
                        .anyMatch(handover -> (handover.urgent() && handover.goesOn())
                                || state.topology().siteOf(self).consoles());
        for (Replica replica : state.replicasOn(self))
            awaited |=
                    compared.contains(replica.partition()) || !state.handovers().isEmpty();
    }

    /** Whether the placer is waiting to hear from this node. */
    boolean isAwaited() {
        return awaited || isReseating;
    }

    /** Whether a seat of one of its trios is moving. */
    boolean isReseating() {
        return isReseating;
    }

    boolean hasNewsOfSeats() {
        return !ingest.seating().equals(reportedSeating);
    }

    /** A retired site's trio may never merge again, and must not keep its neighbour from being ready. Nor must the table trio at a site that is cut off. */
    public boolean isIngestReady() {
        return ingest.ready()
                || (!lentSeats.isEmpty()
                        && ingest.trios().stream().allMatch(trio -> trio.ready() || lentSeats.contains(trio.trio())));
    }

    public NodeReport report(boolean detailed) {
        var sealedBefore = new TreeMap<String, Long>();
        var keptFrom = new TreeMap<String, Long>();
        boolean hasTables = !replicas.isCopyingTables();
        var settledTrios = new ArrayList<String>();
        var fenced = new ArrayList<NodeId>();
        var notStoring = new ArrayList<NodeId>();
        var buckets = new TreeMap<String, NodeReport.BucketNews>();
        long logFitsFrom = 0;
        for (TrioState trio : ingest.trios()) {
            // A member that is still merging knows less than its trio has sealed.
            sealedBefore.put(trio.trio(), trio.ready() ? trio.sealedBefore() : 0);
            if (hasTables && trio.ready() && trio.whole() && !isCopyingRows.test(trio.trio()))
                settledTrios.add(trio.trio());
            if (trio.ready() && ingest.sealedLog(trio.trio()) instanceof SealedLog log)
                keptFrom.put(trio.trio(), log.oldestKept());
            fenced.addAll(trio.fenced());
            // One that is merging stores nothing, which says nothing of its members' other trios.
            if (trio.ready()) notStoring.addAll(trio.notStoring());
            logFitsFrom = Math.max(logFitsFrom, trio.fitsFromWindow());
            NodeReport.BucketNews news = newsOf(trio);
            if (!news.equals(NodeReport.BucketNews.NONE)) buckets.put(trio.trio(), news);
        }
        boolean settled = hasTables && settledTrios.size() == sealedBefore.size();
        var reports = new ArrayList<Replicas.Report>();
        for (Replicas.Report report : replicas.reports())
            reports.add(compared.contains(report.partition().placed()) ? report : withoutDigests(report));
        var standings = new ArrayList<Results.Standing>();
        long endedSafeBefore = Long.MAX_VALUE;
        for (Results.Standing standing : results.standings()) {
            boolean runs = running.contains(standing.query());
            if (runs || results.awaitsHistory(standing.query())) standings.add(standing);
            if (!runs) endedSafeBefore = Math.min(endedSafeBefore, standing.safeBeforeWindow());
        }
        if (endedSafeBefore < Long.MAX_VALUE)
            standings.add(new Results.Standing(NodeReport.ENDED_VERSIONS, 0, endedSafeBefore, false, null));
        reportedSeating = ingest.seating();
        return new NodeReport(
                version,
                platform.loop().wallMillis(),
                (int) Math.round(100 * platform.loop().load()),
                replicas.strain(),
                isIngestReady() && results.ready(),
                settled,
                fenced,
                logFitsFrom,
                platform.disk().freeBytes(),
                results.safeBeforeWindow(),
                sealedBefore,
                reports,
                replicas.keptCheckpoints(),
                historyGaps.get(),
                standings,
                detailed ? details() : null,
                Seconds.toMillis(stalls.meanNanos()),
                heapBytes,
                Seconds.toMillis(platform.loop().nanos() - startNanos),
                testimonies(reports),
                replicas.roomForSiteStages(),
                notStoring,
                keptFrom,
                ingest.marks(),
                settled ? List.of() : settledTrios,
                platform.host().releases().version(),
                succession.readiness(),
                buckets,
                platform.host().hardware(),
                ingest.logSpace(),
                ingest.peersAwayMillis(),
                reportedSeating,
                replicas.missingShares(),
                ingest.trios().stream()
                        .filter(TrioState::awaitsALease)
                        .map(TrioState::trio)
                        .toList());
    }

    private List<Testimony> testimonies(List<Replicas.Report> reports) {
        var testimonies = new ArrayList<>(witness.testimonies());
        if (predecessors.isRemembered()) testimonies.add(predecessors.testimony(reports));
        return testimonies;
    }

    private NodeReport.BucketNews newsOf(TrioState trio) {
        return new NodeReport.BucketNews(
                trio.decision(),
                trio.bucketLoads(),
                trio.ableShards(),
                platform.host().heavyMicrosPerSecond());
    }

    private NodeReport.Details details() {
        var warnings = new ArrayList<>(ownWarnings.get());
        warnings.addAll(ingest.warnings());
        warnings.addAll(replicas.warnings());
        warnings.addAll(results.warnings());
        warnings.addAll(routes.warnings());
        warnings.addAll(historyWarnings.get());
        warnings.replaceAll(warning -> new Warning(
                warning.code(),
                naming(warning.problem()),
                warning.sinceMillis(),
                naming(warning.affects()),
                naming(warning.advice())));
        var detours = new ArrayList<Routes.Flow>();
        for (Routes.Flow flow : routes.flows())
            if (detours.size() < MOST_DETOURS && flow.paths().stream().anyMatch(path -> !path.isEmpty()))
                detours.add(flow);
        boolean allLinks = detailsSinceAllLinks++ % DETAILS_PER_ALL_LINKS == 0;
        List<Routes.Link> links = routes.links().stream()
                .filter(link -> allLinks || link.ageMillis() < RECENT_LINK_MILLIS)
                .toList();
        return new NodeReport.Details(warnings.subList(0, Math.min(warnings.size(), MOST_WARNINGS)), links, detours);
    }

    /** Warnings are read elsewhere, among those of other nodes. */
    private String naming(String text) {
        return text.replace("This node", self.name()).replace("this node", self.name());
    }

    private static Replicas.Report withoutDigests(Replicas.Report report) {
        return new Replicas.Report(
                report.partition(),
                report.nextWindow(),
                report.caughtUp(),
                Collections.emptySortedMap(),
                report.workNanosPerWindow(),
                report.inputBytesPerWindow(),
                report.outputBytesPerWindow(),
                report.stateBytes(),
                report.limitPercent(),
                report.safeBeforeWindow(),
                report.checkpoints(),
                report.failure());
    }
}
