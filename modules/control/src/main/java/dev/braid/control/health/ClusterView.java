package dev.braid.control.health;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.catalog.SiteSilence;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.messaging.SiteWatch;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.overlay.Routes;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the placer has heard of every node. It is empty on other nodes, and starts afresh with each term. */
public final class ClusterView {
    private static final long CONTRADICTION_NANOS = Seconds.nanos(2);
    private static final long LATE_NANOS = Seconds.nanos(1.5);
    private static final long UNREACHABLE_NANOS = Seconds.nanos(3);
    /** A trio that is further ahead of the rest has wrong clocks, which must not put off every change. */
    private static final long LONGEST_DELAY_MILLIS = 30_000;

    private static final int KEPT_DIGESTS = 32;
    private static final int KEPT_ORIGINS = 3;

    private static final class Seen {
        long mentionedNanos;
        long aliveNanos;

        /** When another member of its trios last had a session with it. */
        OptionalLong sessionNanos = OptionalLong.empty();

        long upSinceNanos;
        long reportNanos;

        /** What its clock would have said when this node's monotonic clock read zero, by its last few reports. */
        final ArrayDeque<Long> originsMillis = new ArrayDeque<>();

        double load;
        boolean heard;
        /** Its whole site has left questions unanswered for as long as some query waits. */
        boolean isMissed;

        Health said = Health.UNKNOWN;

        @Nullable
        NodeReport report;

        NodeReport.@Nullable Details details;
    }

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final Map<NodeId, Seen> nodes = new LinkedHashMap<>();
    private final Map<ReplicaId, NavigableMap<Long, Digest>> digests = new HashMap<>();
    private LinkHistory links = new LinkHistory();
    private final Map<String, SiteWatch> watches = new HashMap<>();
    private final ToLongFunction<String> silenceBeforeTerm;
    private Runnable doubtListener = () -> {};
    private Runnable listener = () -> {};
    private Runnable lossListener = () -> {};
    private long patienceNanos = Long.MAX_VALUE;
    private boolean watching;
    private @Nullable NodeId formerPlacer;
    private boolean wasPaused;
    private long sinceNanos;
    private long periodNanos;
    private OptionalLong originMillis = OptionalLong.empty();
    /** Empty if a report has come since it was reckoned. */
    private OptionalLong foremostOriginMillis = OptionalLong.empty();

    /** Null if a report has come since it was gathered. */
    private @Nullable Progress progress;

    private boolean timeIsAgreed;
    private int polls;

    /** @param silenceBeforeTerm for how many nanoseconds the election that this node has won has missed a site, or 0 */
    public ClusterView(
            Loop loop, ControlChannel channel, CatalogStore store, ToLongFunction<String> silenceBeforeTerm) {
        this.silenceBeforeTerm = silenceBeforeTerm;
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        channel.on(MessageKind.GROUP_REPORT, received -> {
            if (store.encoded() == null || !store.state().placer().equals(channel.self())) return;
            watch();
            for (Liveness liveness : received.body().list(Liveness::read)) note(liveness, received.from());
            if (!timeIsAgreed) reckonTime();
            listener.run();
        });
        store.watch(this::follow);
    }

    public void onReport(Runnable listener) {
        this.listener = listener;
    }

    /** Calls back when a site that queries would leave out has gone quiet. */
    public void onDoubt(Runnable listener) {
        doubtListener = listener;
    }

    /** Calls back when a whole site is missed sooner than its nodes would be. */
    public void onLoss(Runnable listener) {
        lossListener = listener;
    }

    /** Call every second while this node is the placer. Asks after the groups that are late. */
    public void tick() {
        watch();
        polls++;
        for (Site site : store.state().topology().sites())
            for (List<NodeId> group : ReportGroups.of(site))
                if (group.stream().allMatch(this::isOverdue))
                    channel.send(group.get(polls % group.size()), MessageKind.POLL);
        reckonTime();
        countFormerPlacersSilence();
    }

    /** Some queries wait less long for a site than it takes to miss a node. */
    private void listenFor(String site, long silentNanos) {
        if (patienceNanos >= 2 * periodNanos + UNREACHABLE_NANOS) return;
        watches.computeIfAbsent(site, _ -> new SiteWatch(loop, patienceNanos, () -> askAfter(site), () -> miss(site)))
                .heard(silentNanos);
    }

    private void askAfter(String name) {
        if (!(store.state().topology().findSite(name) instanceof Site site)) return;
        SiteWatch.ask(channel, site, MessageKind.POLL);
        doubtListener.run();
    }

    private void miss(String name) {
        if (!(store.state().topology().findSite(name) instanceof Site site)) return;
        for (Node node : site.nodes()) if (nodes.get(node.id()) instanceof Seen seen) seen.isMissed = true;
        lossListener.run();
    }

    private void stopListening() {
        watches.values().forEach(SiteWatch::stop);
        watches.clear();
    }

    /** For how long a whole site has left questions unanswered, this term and its election together. It is 0 unless the site is missed, and proves nothing. */
    public long missedNanos(String site) {
        return watches.get(site) instanceof SiteWatch watch ? watch.missedNanos() : 0;
    }

    /** Whether a site has only just been missed, and is still being asked. */
    public boolean mayYetAnswer(String site) {
        return watches.get(site) instanceof SiteWatch watch && watch.isCalled();
    }

    /** Whether none of a site's nodes can be heard, and they have had the time. */
    public boolean isOutOfReach(Site site) {
        return site.nodes().stream()
                .allMatch(node -> health(node.id()) == Health.UNREACHABLE || health(node.id()) == Health.DOWN);
    }

    /**
     * The members have missed it for a while already, and it may have no mate to say so. If others are silent too, all must
     * be judged together, or a cut would pass for a death.
     */
    private void countFormerPlacersSilence() {
        if (formerPlacer == null || !(nodes.get(formerPlacer) instanceof Seen former)) return;
        if (nodes.values().stream().anyMatch(seen -> !seen.equals(former) && seen.said == Health.UNKNOWN)) return;
        if (former.said == Health.UNKNOWN) former.mentionedNanos -= UNREACHABLE_NANOS;
        formerPlacer = null;
    }

    /**
     * Time runs on from what it was, and moves only as far as most of all clocks demand. A node that is away counts with its
     * last clock. Within those bounds, it is no earlier than what every trio has sealed.
     */
    private void reckonTime() {
        ClusterState state = store.state();
        List<Seen> counted = state.topology().nodes().stream()
                .filter(node -> !state.suspendedSites().contains(node.site()) || isUp(node.id()))
                .map(node -> Objects.requireNonNull(nodes.get(node.id())))
                .toList();
        long[] origins = counted.stream()
                .filter(seen -> !seen.originsMillis.isEmpty())
                .mapToLong(seen -> seen.originsMillis.getLast())
                .toArray();
        boolean mostAreKnown = origins.length > counted.size() / 2;
        if (origins.length < Math.min(2, state.catalog().members().size()) || (timeIsAgreed && !mostAreKnown)) return;
        var median = MedianClock.of(LongStream.of(origins), mostAreKnown ? counted.size() : origins.length);
        long least = Math.max(timeIsAgreed ? originMillis.orElseThrow() : Long.MIN_VALUE, sealedOriginMillis());
        originMillis = OptionalLong.of(Math.clamp(least, median.earliest(), median.latest()));
        timeIsAgreed = mostAreKnown;
    }

    private long sealedOriginMillis() {
        var sealedBefore = new HashMap<String, Long>();
        for (NodeId node : nodes.keySet())
            if (report(node) instanceof NodeReport report)
                report.sealedBefore().forEach((trio, window) -> sealedBefore.merge(trio, window, Math::max));
        long window = sealedBefore.values().stream()
                .filter(before -> before > 0)
                .min(Comparator.naturalOrder())
                .orElse(0L);
        return Windows.startMillis(window) - Seconds.toMillis(loop.nanos());
    }

    /** False while it has only one clock to go by. */
    public boolean knowsTheTime() {
        return originMillis.isPresent();
    }

    /** Gives everyone time again, after this node has been paused or out of touch. */
    public void restartPatience() {
        wasPaused = true;
        stopListening();
        sinceNanos = loop.nanos();
        for (Seen seen : nodes.values()) {
            seen.mentionedNanos = sinceNanos;
            seen.isMissed = false;
            if (seen.said == Health.UP) seen.said = Health.UNKNOWN;
        }
    }

    public Health health(NodeId node) {
        Seen seen = nodes.get(node);
        if (seen == null) return Health.UNKNOWN;
        return seen.isMissed || loop.nanos() - seen.mentionedNanos > 2 * periodNanos + UNREACHABLE_NANOS
                ? Health.UNREACHABLE
                : seen.said;
    }

    /** Equal for nodes that share a machine. One that has not reported in this term counts as having its own. */
    public long machineOf(NodeId node) {
        return nodes.get(node) instanceof Seen seen && seen.report != null
                ? seen.report.hardware().machine()
                : ~(long) node.code();
    }

    /** See {@link dev.braid.catalog.TrioInput#founders}. */
    public List<Long> livesOf(Trio trio) {
        return trio.members().stream()
                .map(this::lastReport)
                .filter(Objects::nonNull)
                .map(report -> report.seating().life())
                .toList();
    }

    /** How many cores each node that has reported can count on, and at least one. Nodes that share a machine share its cores. */
    public Map<NodeId, Integer> cores(Topology topology) {
        var sharers = new HashMap<Long, Integer>();
        for (Node node : topology.nodes()) sharers.merge(machineOf(node.id()), 1, Integer::sum);
        var cores = new HashMap<NodeId, Integer>();
        for (Node node : topology.nodes())
            if (lastReport(node.id()) instanceof NodeReport report) {
                int share = report.hardware().machineCores() / sharers.getOrDefault(machineOf(node.id()), 1);
                cores.put(node.id(), Math.max(1, Math.min(report.hardware().cores(), share)));
            }
        return cores;
    }

    /** How many machines the running ones of some nodes are on. */
    public long machinesOf(Collection<NodeId> some) {
        return some.stream()
                .filter(node -> report(node) != null)
                .mapToLong(this::machineOf)
                .distinct()
                .count();
    }

    public boolean isUp(NodeId node) {
        return health(node) == Health.UP;
    }

    /** Whether no word of it has come when one was due: the first sign of a cut. */
    public boolean isOverdue(NodeId node) {
        Seen seen = nodes.get(node);
        return seen == null
                || seen.said == Health.UNKNOWN
                || seen.isMissed
                || loop.nanos() - seen.mentionedNanos > periodNanos + LATE_NANOS;
    }

    /** For a node that has been missed all through this term, an earlier placer's word counts too. */
    public long silentNanos(NodeId node) {
        Seen seen = nodes.get(node);
        if (seen == null) return 0;
        long nanos = loop.nanos() - seen.aliveNanos;
        ClusterState state = store.state();
        if (!seen.heard
                && health(node) != Health.UNKNOWN
                && state.topology().contains(node)
                && state.findSilence(state.topology().node(node).site()) instanceof SiteSilence silence)
            return Math.max(nanos, (millis() - silence.sinceMillis()) * 1_000_000);
        return nanos;
    }

    /** For how long its trios have missed it too. One that has lost only its datagrams still gets their input. */
    public long isolatedNanos(NodeId node) {
        return nodes.get(node) instanceof Seen seen && seen.sessionNanos.isPresent()
                ? Math.min(silentNanos(node), loop.nanos() - seen.sessionNanos.getAsLong())
                : silentNanos(node);
    }

    /** For how long a node has been up with no restart and no absence, as far as this term has seen. */
    public long upNanos(NodeId node) {
        Seen seen = nodes.get(node);
        return seen == null || seen.report == null || !isUp(node)
                ? 0
                : Math.min(loop.nanos() - seen.upSinceNanos, seen.report.upMillis() * 1_000_000 + reportAgeNanos(node));
    }

    /** Whether every node has reported in this term, or been called dead or missed. After a pause, many are called so who merely woke late. */
    public boolean hasHeardOfAll() {
        return watching
                && !wasPaused
                && nodes.keySet().stream()
                        .allMatch(node -> report(node) != null
                                || health(node) == Health.DOWN
                                || health(node) == Health.UNREACHABLE);
    }

    public long watchedNanos() {
        return watching ? loop.nanos() - sinceNanos : 0;
    }

    /** Null unless the node is up and has reported. */
    public @Nullable NodeReport report(NodeId node) {
        return isUp(node) ? lastReport(node) : null;
    }

    public @Nullable NodeReport lastReport(NodeId node) {
        Seen seen = nodes.get(node);
        return seen == null ? null : seen.report;
    }

    public Progress progress() {
        if (progress != null) return progress;
        var gathered = new Progress();
        nodes.forEach((node, seen) -> {
            if (seen.report != null) gathered.add(node, seen.report);
        });
        progress = gathered;
        return gathered;
    }

    /** How busy it has been over its last few reports, from 0 to 1. */
    public double load(NodeId node) {
        Seen seen = nodes.get(node);
        return seen == null ? 0 : seen.load;
    }

    public long reportAgeNanos(NodeId node) {
        Seen seen = nodes.get(node);
        return seen == null || seen.report == null ? Long.MAX_VALUE : loop.nanos() - seen.reportNanos;
    }

    public Replicas.@Nullable Report report(ReplicaId copy) {
        NodeReport report = report(copy.node());
        return report == null ? null : report.replica(copy.partition());
    }

    /** How many ended windows something that is at this window had left to do when the node last reported. */
    public long windowsBehind(NodeId node, long nextWindow) {
        Seen seen = nodes.get(node);
        if (seen == null) return 0;
        return Math.max(0, Windows.of(millisAt(seen.reportNanos)) - nextWindow);
    }

    /** The same for a replica, whose query may run behind on purpose. */
    public long windowsBehind(ReplicaId copy, long nextWindow) {
        Query query = store.state().findQuery(copy.partition().query());
        return windowsBehind(
                copy.node(), nextWindow + (query == null ? 0 : query.plan().latenessWindows()));
    }

    /** The window whose input a plan's query is gathering now. */
    public long present(QueryPlan plan) {
        return plan.windowAt(millis());
    }

    /** The window that a query will be at after so many more. Its versions may differ in their allowed lateness. */
    public long ahead(List<Query> chain, long windows) {
        return chain.stream()
                .mapToLong(version -> Math.min(version.plan().windowAt(latestMillis()) + windows, version.endWindow()))
                .max()
                .orElse(Windows.of(latestMillis()) + windows);
    }

    public NodeReport.Details details(NodeId node) {
        Seen seen = nodes.get(node);
        return seen == null || seen.details == null || !isUp(node)
                ? new NodeReport.Details(List.of(), List.of(), List.of())
                : seen.details;
    }

    boolean warns(NodeId node, String code) {
        return details(node).warnings().stream()
                .anyMatch(warning -> warning.code().equals(code));
    }

    /** The recent digests of a copy whose partition is being moved. */
    public NavigableMap<Long, Digest> digests(ReplicaId copy, long variant) {
        return digests.getOrDefault(
                new ReplicaId(copy.partition().inVariant(variant), copy.node()), Collections.emptyNavigableMap());
    }

    public LinkHistory links() {
        return links;
    }

    /** The time by the median clock, carried forward monotonically so that a step of this node's own clock changes nothing. */
    public long millis() {
        return originMillis.isPresent() ? originMillis.getAsLong() + Seconds.toMillis(loop.nanos()) : loop.wallMillis();
    }

    /**
     * The latest that the time may be, for proofs that nobody has had a window. Reports that were held up look like slow clocks, and can
     * set {@link #millis} back. So this goes by the trio whose time is foremost.
     */
    public long latestMillis() {
        if (foremostOriginMillis.isEmpty())
            foremostOriginMillis = store.state().topology().trios().stream()
                    .flatMapToLong(this::originOf)
                    .max();
        long now = millis();
        return foremostOriginMillis.isEmpty()
                ? now
                : Math.clamp(
                        foremostOriginMillis.getAsLong() + Seconds.toMillis(loop.nanos()),
                        now,
                        now + LONGEST_DELAY_MILLIS);
    }

    /** By its second fastest clock, since one may be wrong. */
    private LongStream originOf(Trio trio) {
        return trio.members().stream()
                .map(nodes::get)
                .filter(seen -> seen != null && !seen.originsMillis.isEmpty())
                .map(seen -> Collections.max(seen.originsMillis))
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .limit(1)
                .mapToLong(origin -> origin);
    }

    public long millisAt(long nanos) {
        return millis() - Seconds.toMillis(loop.nanos() - nanos);
    }

    /** The least error that its last few reports show, since one that was held up on its way looks like a slow clock. */
    public long clockErrorMillis(NodeId node) {
        Seen seen = nodes.get(node);
        if (seen == null || seen.originsMillis.size() < KEPT_ORIGINS || originMillis.isEmpty()) return 0;
        long median = originMillis.getAsLong();
        return Collections.min(seen.originsMillis, Comparator.comparingLong(origin -> Math.abs(origin - median)))
                - median;
    }

    private void watch() {
        if (watching) return;
        watching = true;
        wasPaused = false;
        sinceNanos = loop.nanos();
        follow();
        ClusterState state = store.state();
        for (Site site : state.topology().sites()) {
            boolean wasAway =
                    site.nodes().stream().allMatch(node -> state.catalog().quarantineOf(node.id()) != null);
            long silentNanos = wasAway ? patienceNanos : silenceBeforeTerm.applyAsLong(site.name());
            if (silentNanos > 0) listenFor(site.name(), silentNanos);
        }
    }

    private void follow() {
        ClusterState state = store.state();
        progress = null;
        if (!state.placer().equals(channel.self())) {
            formerPlacer = state.placer();
            watching = false;
            originMillis = OptionalLong.empty();
            timeIsAgreed = false;
            nodes.clear();
            stopListening();
            digests.clear();
            links = new LinkHistory();
        }
        if (!watching) return;
        periodNanos = ReportGroups.periodNanos(state.topology());
        long patience = ReportGroups.patienceNanos(state.catalog());
        if (patience != patienceNanos) stopListening();
        patienceNanos = patience;
        nodes.keySet().removeIf(node -> !state.topology().contains(node));
        for (Node node : state.topology().nodes()) {
            if (nodes.containsKey(node.id())) continue;
            var seen = new Seen();
            seen.mentionedNanos = loop.nanos();
            seen.aliveNanos = loop.nanos();
            nodes.put(node.id(), seen);
        }
        var moving = new HashSet<Partition>();
        for (Move move : state.moves()) for (ReplicaId joiner : move.joiners()) moving.add(joiner.partition());
        digests.keySet().removeIf(copy -> !moving.contains(copy.partition().placed()));
    }

    private void note(Liveness liveness, NodeId reporter) {
        Seen seen = nodes.get(liveness.node());
        if (seen == null) return;
        long now = loop.nanos();
        long thenNanos = now
                - liveness.ageMillis() * 1_000_000
                - (reporter.equals(channel.self()) ? 0 : channel.roundTripNanos(reporter) / 2);
        boolean wasUp = isUp(liveness.node());
        seen.mentionedNanos = now;
        seen.isMissed = false;
        listenFor(store.state().topology().node(liveness.node()).site(), 0);
        if (!liveness.alive()) {
            // Another part of a divided group may hear it, or it may report for itself.
            long patience = seen.report != null && liveness.ageMillis() > 10_000
                    ? periodNanos + LATE_NANOS
                    : CONTRADICTION_NANOS;
            if (seen.said == Health.UP && now - seen.aliveNanos < patience) return;
            if (seen.said != Health.DOWN) seen.aliveNanos = thenNanos;
            seen.said = Health.DOWN;
            return;
        }
        if (!wasUp) seen.upSinceNanos = now;
        seen.said = Health.UP;
        seen.heard = true;
        seen.aliveNanos = now;
        if (liveness.report().length == 0 || (seen.report != null && thenNanos - seen.reportNanos < 0)) return;
        NodeReport report = ReportCodec.read(liveness.report());
        report.peersAwayMillis().forEach((peer, millis) -> noteSession(peer, millis + liveness.ageMillis()));
        absorb(liveness.node(), seen, report, thenNanos);
    }

    private void noteSession(NodeId node, long awayMillis) {
        long nanos = loop.nanos() - awayMillis * 1_000_000;
        if (nodes.get(node) instanceof Seen seen && nanos - seen.sessionNanos.orElse(nanos) >= 0)
            seen.sessionNanos = OptionalLong.of(nanos);
    }

    private void absorb(NodeId node, Seen seen, NodeReport report, long thenNanos) {
        seen.load += (report.loadPercent() / 100.0 - seen.load) / (seen.report == null ? 1 : 4);
        seen.report = report;
        progress = null;
        seen.reportNanos = thenNanos;
        foremostOriginMillis = OptionalLong.empty();
        seen.originsMillis.addLast(report.wallMillis() - Seconds.toMillis(thenNanos));
        if (seen.originsMillis.size() > KEPT_ORIGINS) seen.originsMillis.removeFirst();
        for (Replicas.Report replica : report.replicas()) {
            if (replica.digests().isEmpty()) continue;
            NavigableMap<Long, Digest> known =
                    digests.computeIfAbsent(new ReplicaId(replica.partition(), node), _ -> new TreeMap<>());
            known.putAll(replica.digests());
            while (known.size() > KEPT_DIGESTS) known.pollFirstEntry();
        }
        NodeReport.Details details = report.details();
        if (details == null) return;
        seen.details = new NodeReport.Details(details.warnings(), List.of(), details.detours());
        Topology topology = store.state().topology();
        for (Routes.Link link : details.links()) {
            Site to = topology.findSite(link.toSite());
            if (to != null) links.record(node, topology.siteOf(node), to, link, thenNanos);
        }
    }
}
