package dev.braid.control.agreement;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.control.post.Kind;
import dev.braid.control.post.Post;
import dev.braid.control.post.Seconds;
import dev.braid.control.post.Shelf;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Edition;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cluster of a node that has no catalog or, if this node is first in line and there is none, forms it. */
public final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);
    private static final long HEAD_START_NANOS = Seconds.nanos(10);
    private static final long LOG_GAP_NANOS = Seconds.nanos(15);
    private static final long TELL_GAP_NANOS = Seconds.nanos(5);

    /** Room for clocks that differ, so that no node turns ready before the first window. */
    private static final int EARLY_WINDOWS = 2;

    private final Loop loop;
    private final Post post;
    private final Shelf shelf;
    private final Voter voter;
    private final Proposer proposer;
    private final Succession succession;
    private final ClusterFile file;
    private final Planner planner;
    private final RollCall rollCall;
    private final long startMillis;
    private long aheadHeardNanos;
    private long loggedNanos;
    private long toldNanos;
    private boolean planning;
    private @Nullable Blueprint blueprint;
    private @Nullable String sqlMistake;
    private String obstacle = "this node has not heard from the others yet";

    public Founder(
            Loop loop,
            Post post,
            Shelf shelf,
            Voter voter,
            Proposer proposer,
            Succession succession,
            ClusterFile file,
            Planner planner) {
        this.loop = loop;
        this.post = post;
        this.shelf = shelf;
        this.voter = voter;
        this.proposer = proposer;
        this.succession = succession;
        this.file = file;
        this.planner = planner;
        rollCall = new RollCall(loop, post, file.topology(), voter::members);
        startMillis = loop.wallMillis();
        aheadHeardNanos = loop.nanos();
        loggedNanos = loop.nanos();
        toldNanos = loop.nanos();
        post.on(Kind.FORMATION_PROBLEM, letter -> obstacle = letter.body().text());
    }

    public Warning warning() {
        return new Warning(
                "not-formed",
                "This node knows no catalog: " + obstacle,
                startMillis,
                "It takes no batches and serves no results",
                "To form a cluster, start every node with one cluster file. To join one, run `braid nodes add`");
    }

    /** Call until the shelf has an edition. */
    public void tick() {
        lookAround();
        if (loop.nanos() - loggedNanos >= LOG_GAP_NANOS) {
            loggedNanos = loop.nanos();
            LOG.warn("{}", warning().problem());
        }
        if (!isFirstInLine()) return;
        rollCall.call();
        if (!planning && voter.canVote()) plan();
        form();
    }

    private void lookAround() {
        List<Node> mates = file.topology().siteOf(post.self()).nodes();
        List<Site> sites = file.topology().sites();
        post.greet(pick(mates).id());
        // Strangers far away are asked only now and then, since each costs the overlay a route.
        if (loop.random().nextInt(mates.size() > 1 ? 8 : 2) == 0)
            post.greet(
                    loop.random().nextBoolean()
                            ? pick(voter.members())
                            : pick(pick(sites).nodes()).id());
    }

    private <T> T pick(List<T> items) {
        return items.get(loop.random().nextInt(items.size()));
    }

    private boolean isFirstInLine() {
        int rank = voter.members().indexOf(post.self());
        for (int ahead = 0; ahead < rank; ahead++)
            if (succession.hears(voter.members().get(ahead))) aheadHeardNanos = loop.nanos();
        return rank == 0 || (rank > 0 && loop.nanos() - aheadHeardNanos >= HEAD_START_NANOS);
    }

    private record Planned(
            @Nullable Blueprint blueprint, @Nullable String mistake) {}

    private void plan() {
        planning = true;
        loop.offload(
                Loop.Priority.PROTECTED_QUERY,
                () -> {
                    try {
                        return new Planned(Blueprint.plan(file, planner, post.self()), null);
                    } catch (MalformedException mistake) {
                        return new Planned(null, mistake.getMessage());
                    }
                },
                planned -> {
                    blueprint = planned.blueprint();
                    sqlMistake = planned.mistake();
                    if (sqlMistake != null) LOG.error("The cluster can't form: {}", sqlMistake);
                    form();
                });
    }

    private void form() {
        if (shelf.incoming() != null) return;
        String waiting = rollCall.obstacle();
        if (sqlMistake != null) waiting = sqlMistake + "; fix it and restart " + post.self();
        if (waiting == null && !voter.canVote())
            waiting = "too few of the catalog's members " + voter.members() + " have answered";
        obstacle = waiting == null ? "the first version is being planned and agreed" : waiting;
        if (waiting != null) tellEveryone();
        if (waiting != null || blueprint == null || !proposer.isIdle()) return;
        long firstWindow = Windows.of(rollCall.clusterMillis()) - EARLY_WINDOWS;
        ClusterState first = blueprint.build(voter.members(), post.self(), firstWindow);
        proposer.propose(Edition.first(loop.random().nextLong() | 1, first), _ -> {});
    }

    private void tellEveryone() {
        if (loop.nanos() - toldNanos < TELL_GAP_NANOS) return;
        toldNanos = loop.nanos();
        for (Node node : file.topology().nodes())
            post.send(node.id(), post.start(Kind.FORMATION_PROBLEM).text(obstacle));
    }
}
