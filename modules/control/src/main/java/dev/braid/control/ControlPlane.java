package dev.braid.control;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.consensus.Bootstrap;
import dev.braid.control.consensus.CatalogAcceptor;
import dev.braid.control.consensus.CatalogDistributor;
import dev.braid.control.consensus.CatalogProposer;
import dev.braid.control.consensus.Dismissal;
import dev.braid.control.consensus.Members;
import dev.braid.control.consensus.PlacerElection;
import dev.braid.control.consensus.QuorumRead;
import dev.braid.control.consensus.Rivals;
import dev.braid.control.consensus.StartupCheck;
import dev.braid.control.health.ClockCheck;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.ReportBuilder;
import dev.braid.control.health.Reporter;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placer.Placer;
import dev.braid.control.upgrade.Succession;
import dev.braid.control.witness.Ceilings;
import dev.braid.control.witness.Pledger;
import dev.braid.control.witness.Predecessors;
import dev.braid.control.witness.Witness;
import dev.braid.ingest.Ingest;
import dev.braid.operators.plan.Planner;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.Routes;
import dev.braid.platform.Beat;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.platform.Releases;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.results.HistoryGaps;
import dev.braid.results.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Control on one node. Every node keeps the catalog and reports its health; the members also vote, and one places. */
public final class ControlPlane implements Control {
    private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);
    private static final long MEMBER_TICK_NANOS = Seconds.nanos(1);
    private static final long FORMING_TICK_NANOS = Seconds.nanos(0.5);
    private static final long STRANGER_WARNING_MILLIS = 60_000;

    private final Loop loop;
    private final NodeId self;
    private final ClusterFile file;
    private final CatalogStore store;
    private final StartupCheck startupCheck;
    private final QuorumRead quorumRead;
    private final ClockCheck clockCheck;
    private final CatalogAcceptor catalogAcceptor;
    private final PlacerElection election;
    private final Bootstrap bootstrap;
    private final Pledger pledger;
    private final Witness witness;
    private final Predecessors predecessors;
    private final Succession succession;
    private final ReportBuilder reportBuilder;
    private final Reporter reporter;
    private final ClusterView view;
    private final Placer placer;
    private final ControlParts parts;
    private final List<Runnable> tickers = new ArrayList<>();
    private final Dismissal dismissal;
    private final List<Consumer<Catalog>> listeners = new ArrayList<>();
    private @Nullable List<NodeId> founders;
    private @Nullable Catalog catalog;
    private @Nullable Warning stranger;

    public ControlPlane(
            Platform platform,
            NodeId self,
            ClusterFile file,
            Planner planner,
            Messenger messenger,
            Routes routes,
            Ingest ingest,
            Replicas replicas,
            Results results,
            Ceilings ceilings) {
        loop = platform.loop();
        this.self = self;
        this.file = file;
        store = new CatalogStore(platform);
        dismissal = new Dismissal(loop, self, store);
        var channel = new ControlChannel(loop, self, messenger, store, this::isVouchedFor);
        startupCheck = new StartupCheck(loop, channel, store, dismissal::holds);
        var distributor = new CatalogDistributor(loop, channel, store);
        catalogAcceptor = new CatalogAcceptor(platform, channel, store, this::founders);
        var proposer = new CatalogProposer(
                loop, channel, store, catalogAcceptor, changes -> distributor.publish(changes, this::mayListen));
        election = new PlacerElection(loop, channel, store, catalogAcceptor, proposer);
        view = new ClusterView(loop, channel, store, election::silenceOf);
        bootstrap = new Bootstrap(
                loop,
                channel,
                store,
                catalogAcceptor,
                proposer,
                election,
                file,
                planner,
                platform.host().hardware().isTrial());
        pledger = new Pledger(loop, channel, ceilings);
        witness = new Witness(loop, channel);
        Releases releases = platform.host().releases();
        predecessors = new Predecessors(loop, self, releases.inherited());
        succession = new Succession(loop, channel, store, releases, () -> handOver(ceilings), this::reportSoon);
        reportBuilder = new ReportBuilder(
                platform, self, routes, ingest, replicas, results, witness, predecessors, succession, this::warnings);
        reporter = new Reporter(loop, channel, reportBuilder);
        placer = new Placer(loop, self, store, view, catalogAcceptor, proposer, election, planner, platform.metrics());
        quorumRead = new QuorumRead(loop, channel, store, catalogAcceptor, this::isCurrent);
        parts = new ControlParts(
                loop,
                channel,
                store,
                distributor,
                catalogAcceptor,
                quorumRead,
                view,
                reporter,
                placer,
                planner,
                routes,
                ingest,
                replicas,
                results,
                dismissal,
                new Rivals(loop, store),
                releases,
                this::warnings);
        channel.onStranger(this::metStranger);
        store.watch(this::announce);
        if (store.encoded() != null) announce();
        platform.metrics()
                .gauge("braid_catalog_version", "The newest version of the catalog on this node", store::version);
        platform.metrics()
                .gauge("braid_placer", "1 on the node that acts as the placer", () -> placer.isInCharge() ? 1 : 0);
        platform.metrics()
                .gauge(
                        "braid_moves",
                        "Replica moves under way",
                        () -> store.encoded() == null
                                ? 0
                                : store.state().moves().size());
        clockCheck = new ClockCheck(loop, channel, store);
        loop.defer(this::tick);
    }

    @Override
    public @Nullable Catalog catalog() {
        return catalog;
    }

    @Override
    public boolean isCurrent() {
        return !dismissal.holds() && startupCheck.hasPassed();
    }

    @Override
    public void confirmCatalog(Consumer<Boolean> reply) {
        quorumRead.confirm(reply);
    }

    @Override
    public void readClock(LongConsumer reply) {
        clockCheck.read(reply);
    }

    @Override
    public boolean isIngestReady() {
        return reportBuilder.isIngestReady();
    }

    @Override
    public void watch(Consumer<Catalog> listener) {
        listeners.add(listener);
        if (catalog != null) listener.accept(catalog);
    }

    @Override
    public List<Warning> warnings() {
        if (store.encoded() == null)
            return succession.warnings().isEmpty() ? List.of(bootstrap.warning()) : succession.warnings();
        var warnings = new ArrayList<>(succession.warnings());
        warnings.addAll(placer.faults().warnings());
        warnings.addAll(parts.rivals().warnings());
        if (dismissal.holds())
            warnings.add(new Warning(
                    "not-in-catalog",
                    dismissal.problem(),
                    0,
                    "It does no work",
                    "Run `braid nodes add " + self + "`, or stop it"));
        else if (!isCurrent())
            warnings.add(new Warning(
                    "catalog-unconfirmed",
                    "This node has not yet heard from another whether its catalog is current",
                    0,
                    "It refuses tokens, since they may have been revoked",
                    "Start the other nodes of its site, or check its peer port"));
        long ignoredMillis = loop.clock().ignoredMillis();
        if (ignoredMillis != 0)
            warnings.add(
                    new Warning(
                            "clock-not-followed",
                            "The clock of " + self + "'s machine has leapt " + Math.abs(ignoredMillis / 1000) + " s "
                                    + (ignoredMillis > 0 ? "ahead" : "back")
                                    + ", and the node keeps the time that it had",
                            0,
                            "Nothing expires or is sealed early. Senders whose clocks have leapt too are refused or late",
                            "Check its time service. If the new time is right, create the file clock-is-right in its data directory"));
        List<NodeId> awaited = catalogAcceptor.awaited();
        if (!awaited.isEmpty())
            warnings.add(new Warning(
                    "catalog-member-waiting",
                    self + " may have forgotten votes, and can't vote again until it has heard from "
                            + awaited.stream().map(NodeId::name).collect(Collectors.joining(" or ")),
                    0,
                    "Changes and repairs wait, unless most of the catalog's members can vote without it",
                    "Start that node; an empty disk will do. If it is gone for good, run `braid catalog recover`"));
        if (recentStranger() instanceof Warning met) warnings.add(met);
        return warnings;
    }

    /** Why this node should answer no request, if its catalog may not be that of the cluster that is meant. */
    public @Nullable String whyItIsNoMember() {
        if (dismissal.holds()) return dismissal.problem();
        return recentStranger() instanceof Warning met && !isCurrent() ? met.problem() : null;
    }

    /** What requests are served from. */
    public ControlParts parts() {
        return parts;
    }

    /** Runs the task at each of control's ticks, about every second. */
    public void onTick(Runnable task) {
        tickers.add(task);
    }

    /** Call only once there is a catalog. */
    @Override
    public void reportHistory(
            Supplier<List<Warning>> warnings, Predicate<String> isCopyingRows, Supplier<@Nullable HistoryGaps> gaps) {
        reportBuilder.addHistory(warnings, isCopyingRows, gaps);
    }

    @Override
    public long clusterId() {
        return Objects.requireNonNull(store.encoded()).clusterId();
    }

    public void unlistedBy(NodeId node, long cluster, long version) {
        if (store.encoded() == null) bootstrap.unlistedBy(node);
        else if (cluster == clusterId()) dismissal.unlistedIn(version);
        else metStranger(node);
    }

    /** Whether the catalog has decided on this node's protocol, and so on the end of earlier ones. */
    public boolean hasSwitched() {
        return store.state().switchover().protocol()
                == parts.releases().formats().protocol();
    }

    public void heardOfSwitch(String release, int protocol) {
        succession.heardOf(release, protocol);
    }

    private void handOver(Ceilings ceilings) {
        parts.ingest().handOver(logs -> {
            var merged = new TreeSet<>(logs);
            if (catalogAcceptor.remembersAll()) merged.add(CatalogAcceptor.PART);
            if (catalog != null)
                merged.addAll(predecessors.lines(store.state(), ceilings, parts.replicas(), parts.results()));
            parts.releases().handOver(merged);
        });
    }

    private void reportSoon() {
        reporter.reportSoon();
    }

    private boolean isVouchedFor() {
        return startupCheck.isVouchedFor();
    }

    private List<NodeId> founders() {
        if (founders == null) founders = Members.founding(file.topology());
        return founders;
    }

    private boolean mayListen(NodeId node) {
        return view.isUp(node) || view.health(node) == Health.UNKNOWN;
    }

    private void tick() {
        tickers.forEach(Runnable::run);
        catalogAcceptor.tick();
        election.tick();
        if (store.encoded() == null) bootstrap.tick();
        pledger.tick();
        // Nodes that were removed together must not take each other for the cluster.
        if (!dismissal.holds()) reporter.tick();
        placer.tick();
        loop.schedule(nanosToNextTick(), this::tick);
    }

    /** A member judges the silence of distant nodes. On their beat, it would always look just before their word was due. */
    private long nanosToNextTick() {
        if (store.encoded() == null) return FORMING_TICK_NANOS;
        return catalogAcceptor.isMember() ? MEMBER_TICK_NANOS : Beat.nanosToNext(loop);
    }

    private void announce() {
        ClusterState state = store.state();
        if (!state.topology().contains(self)) return;
        LOG.info("Catalog version {}, with the placer on {}", state.catalog().version(), state.placer());
        catalog = state.catalog();
        pledger.follow(state);
        witness.follow(state);
        for (Consumer<Catalog> listener : List.copyOf(listeners)) listener.accept(state.catalog());
        reporter.follow(state);
    }

    private @Nullable Warning recentStranger() {
        return stranger != null && loop.wallMillis() - stranger.sinceMillis() < STRANGER_WARNING_MILLIS
                ? stranger
                : null;
    }

    public void metStranger(NodeId node) {
        if (recentStranger() != null) return;
        stranger = new Warning(
                "other-cluster",
                self + " and " + node + " have the catalogs of different clusters",
                loop.wallMillis(),
                "They exchange nothing",
                "One was started on another cluster's data directory: stop it, and give it its own or an empty one");
        LOG.error("{}", stranger.problem());
    }
}
