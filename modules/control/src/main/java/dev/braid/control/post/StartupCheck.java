package dev.braid.control.post;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.state.ClusterState;
import dev.braid.platform.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds out, after a start, whether the catalog on this node's disk is current. An old one would let revoked tokens in.
 *
 * <p>One peer that has passed this check is proof enough, and so are most of the catalog's members. A site that restarts
 * while it is cut off has neither and must still take batches, so after a short wait the word of any peer will do.
 */
public final class StartupCheck {
    private static final long ASK_NANOS = Seconds.nanos(0.25);
    private static final long PATIENCE_NANOS = Seconds.nanos(2);

    private final Loop loop;
    private final Post post;
    private final Shelf shelf;
    private final long startNanos;
    private final Set<NodeId> answered = new HashSet<>();
    private long highestVersion;
    private boolean vouchedFor;
    private boolean passed;

    public StartupCheck(Loop loop, Post post, Shelf shelf) {
        this.loop = loop;
        this.post = post;
        this.shelf = shelf;
        startNanos = loop.nanos();
        post.on(
                Kind.VERSION_REQUEST,
                letter ->
                        post.send(letter.from(), post.start(Kind.VERSION_REPLY).bool(hasPassed())));
        post.on(Kind.VERSION_REPLY, letter -> {
            if (letter.version() == 0) return;
            answered.add(letter.from());
            highestVersion = Math.max(highestVersion, letter.version());
            vouchedFor |= letter.body().bool();
        });
        loop.defer(this::ask);
    }

    public boolean hasPassed() {
        if (passed || shelf.edition() == null || shelf.version() < highestVersion) return passed;
        List<NodeId> members = shelf.state().catalog().members();
        long heard = members.stream()
                .filter(member -> member.equals(post.self()) || answered.contains(member))
                .count();
        passed = vouchedFor
                || heard > members.size() / 2
                || (!answered.isEmpty() && loop.nanos() - startNanos >= PATIENCE_NANOS);
        return passed;
    }

    private void ask() {
        if (hasPassed()) return;
        loop.schedule(ASK_NANOS, this::ask);
        if (shelf.edition() == null || !shelf.state().topology().contains(post.self())) return;
        ClusterState state = shelf.state();
        var peers = new TreeSet<>(Groups.around(post.self(), state.topology()));
        for (Trio trio : state.triosOf(post.self())) peers.addAll(trio.members());
        // Each far peer costs the overlay a route, and usually a neighbour has answered by the second round.
        if (loop.nanos() - startNanos >= ASK_NANOS) peers.addAll(state.catalog().members());
        peers.remove(post.self());
        for (NodeId peer : peers) post.send(peer, Kind.VERSION_REQUEST);
    }
}
