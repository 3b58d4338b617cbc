package dev.braid.control.consensus;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cluster of a node that has no catalog or, if this node is first in line and there is none, forms it. */
public final class Bootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
    private static final long HEAD_START_NANOS = Seconds.nanos(10);
    private static final long LOG_GAP_NANOS = Seconds.nanos(15);
    private static final long TELL_GAP_NANOS = Seconds.nanos(5);

    /** Room for clocks that differ, so that no node turns ready before the first window. */
    private static final int EARLY_WINDOWS = 2;

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final CatalogAcceptor catalogAcceptor;
    private final CatalogProposer proposer;
    private final PlacerElection election;
    private final ClusterFile file;
    private final Planner planner;
    private final BootstrapPoll poll;
    private final long startMillis;
    private long aheadHeardNanos;
    private long loggedNanos;
    private long toldNanos;
    private final boolean isTrial;
    private boolean planning;
    private boolean isInDoubt;
    private @Nullable InitialCatalog initial;
    private @Nullable String sqlMistake;
    private String obstacle = "this node has not heard from the others yet";

    public Bootstrap(
            Loop loop,
            ControlChannel channel,
            CatalogStore store,
            CatalogAcceptor catalogAcceptor,
            CatalogProposer proposer,
            PlacerElection election,
            ClusterFile file,
            Planner planner,
            boolean isTrial) {
        this.isTrial = isTrial;
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        this.catalogAcceptor = catalogAcceptor;
        this.proposer = proposer;
        this.election = election;
        this.file = file;
        this.planner = planner;
        poll = new BootstrapPoll(loop, channel, file.topology(), catalogAcceptor::members);
        startMillis = loop.wallMillis();
        aheadHeardNanos = loop.nanos();
        loggedNanos = loop.nanos();
        toldNanos = loop.nanos();
        channel.on(
                MessageKind.FORMATION_PROBLEM,
                received -> obstacle = received.body().text());
        channel.onDoubted(node -> {
            poll.doubt(node);
            isInDoubt = true;
        });
    }

    public Warning warning() {
        return new Warning(
                "not-formed",
                "This node knows no catalog: " + Objects.requireNonNullElse(poll.runningCluster(), obstacle),
                startMillis,
                "It takes no batches and serves no results",
                "To form a cluster, start every node with one cluster file. To join one, run `braid nodes add`");
    }

    /** The node knows a catalog that lacks this one. */
    public void unlistedBy(NodeId node) {
        poll.unlistedBy(node);
    }

    /** Call until the store has a version. */
    public void tick() {
        lookAround();
        if (loop.nanos() - loggedNanos >= LOG_GAP_NANOS) {
            loggedNanos = loop.nanos();
            LOG.warn("{}", warning().problem());
        }
        if (!isFirstInLine()) return;
        poll.call();
        if (!planning && catalogAcceptor.canVote()) plan();
        form();
    }

    private void lookAround() {
        List<Node> mates = file.topology().siteOf(channel.self()).nodes();
        List<Site> sites = file.topology().sites();
        if (isInDoubt) {
            ReportGroups.matesOf(channel.self(), file.topology()).forEach(channel::greet);
            catalogAcceptor.members().forEach(channel::greet);
            isInDoubt = false;
        }
        channel.greet(pick(mates).id());
        // Strangers far away are asked only now and then, since each costs the overlay a route.
        if (loop.random().nextInt(mates.size() > 1 ? 8 : 2) == 0)
            channel.greet(
                    loop.random().nextBoolean()
                            ? pick(catalogAcceptor.members())
                            : pick(pick(sites).nodes()).id());
    }

    private <T> T pick(List<T> items) {
        return items.get(loop.random().nextInt(items.size()));
    }

    private boolean isFirstInLine() {
        int rank = catalogAcceptor.members().indexOf(channel.self());
        for (int ahead = 0; ahead < rank; ahead++)
            if (election.hears(catalogAcceptor.members().get(ahead))) aheadHeardNanos = loop.nanos();
        return rank == 0 || (rank > 0 && loop.nanos() - aheadHeardNanos >= HEAD_START_NANOS);
    }

    private record Planned(
            @Nullable InitialCatalog initial, @Nullable String mistake) {}

    private void plan() {
        planning = true;
        long nowMillis = loop.wallMillis();
        loop.offload(
                Loop.Priority.PROTECTED_QUERY,
                () -> {
                    try {
                        return new Planned(InitialCatalog.plan(file, planner, channel.self(), nowMillis), null);
                    } catch (MalformedException mistake) {
                        return new Planned(null, mistake.getMessage());
                    }
                },
                planned -> {
                    initial = planned.initial();
                    sqlMistake = planned.mistake();
                    if (sqlMistake != null) LOG.error("The cluster can't form: {}", sqlMistake);
                    form();
                });
    }

    private void form() {
        if (store.incoming() != null) return;
        String waiting = poll.obstacle();
        if (sqlMistake != null) waiting = sqlMistake + "; fix it and restart " + channel.self();
        if (waiting == null && !catalogAcceptor.canVote())
            waiting = "too few of the catalog's members " + catalogAcceptor.members() + " have answered";
        obstacle = waiting == null ? "the first version is being planned and agreed" : waiting;
        if (waiting != null) tellEveryone();
        if (waiting != null || initial == null || !proposer.isIdle()) return;
        long firstWindow = Windows.of(poll.clusterMillis()) - EARLY_WINDOWS;
        ClusterState first = initial.build(catalogAcceptor.members(), channel.self(), firstWindow, isTrial);
        proposer.propose(EncodedCatalog.first(loop.random().nextLong() | 1, first), _ -> {});
    }

    private void tellEveryone() {
        if (loop.nanos() - toldNanos < TELL_GAP_NANOS) return;
        toldNanos = loop.nanos();
        for (Node node : file.topology().nodes())
            channel.send(node.id(), channel.start(MessageKind.FORMATION_PROBLEM).text(obstacle));
    }
}
