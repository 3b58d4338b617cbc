package dev.braid.control.post;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Edition;
import dev.braid.control.state.Fields;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Brings agreed editions to every node. A new one is pushed down a tree, and a node that missed it fetches it from the
 * next sender whose header shows a newer version.
 */
public final class Spreader {
    private static final int FAN_OUT = 8;
    private static final long FETCH_GAP_NANOS = Seconds.nanos(0.5);

    private final Loop loop;
    private final Post post;
    private final Shelf shelf;
    private long fetchedNanos;

    public Spreader(Loop loop, Post post, Shelf shelf) {
        this.loop = loop;
        this.post = post;
        this.shelf = shelf;
        fetchedNanos = loop.nanos() - FETCH_GAP_NANOS;
        post.on(Kind.FETCH, this::supply);
        post.on(Kind.UPDATE, this::update);
        post.onAny(this::compare);
    }

    /** Takes changes that were just agreed, and pushes them to the nodes that are thought to listen. */
    public void publish(byte[] changes, Predicate<NodeId> listens) {
        Edition edition = Edition.apply(shelf.incoming(), changes);
        if (edition == null) return;
        shelf.offer(edition);
        ClusterState state = edition.state();
        List<NodeId> members = state.catalog().members();
        for (NodeId member : members) if (!member.equals(post.self())) push(changes, List.of(member));
        var sites = new ArrayList<>(state.topology().sites());
        sites.sort(Comparator.comparing(Site::region));
        var others = new ArrayList<NodeId>();
        for (Site site : sites)
            for (Node node : site.nodes())
                if (!members.contains(node.id()) && listens.test(node.id())) others.add(node.id());
        push(changes, others);
    }

    /** Each of a few nodes gets a run of its neighbours in the list to pass the changes on to. */
    private void push(byte[] changes, List<NodeId> targets) {
        int share = Math.ceilDiv(targets.size(), FAN_OUT);
        for (int first = 0; first < targets.size(); first += share) {
            List<NodeId> rest = targets.subList(first + 1, Math.min(targets.size(), first + share));
            post.send(targets.get(first), post.start(Kind.UPDATE).bytes(changes).list(rest, Fields::writeNode));
        }
    }

    private void update(Post.Letter letter) {
        byte[] changes = letter.body().bytes();
        List<NodeId> targets = letter.body().list(Fields::readNode);
        Edition known = shelf.incoming();
        Edition edition = Edition.apply(known, changes);
        if (edition != null && (known == null || known.clusterId() == edition.clusterId())) shelf.offer(edition);
        push(changes, targets);
    }

    private void supply(Post.Letter letter) {
        long theirs = letter.body().varint();
        Edition edition = shelf.incoming();
        if (edition != null && edition.version() > theirs) push(edition.changesSince(theirs), List.of(letter.from()));
    }

    private void compare(Post.Letter letter) {
        if (letter.version() > shelf.incomingVersion() && loop.nanos() - fetchedNanos >= FETCH_GAP_NANOS) {
            fetchedNanos = loop.nanos();
            post.send(letter.from(), post.start(Kind.FETCH).varint(shelf.incomingVersion()));
        } else if (letter.version() < shelf.version() && letter.kind() != Kind.FETCH && letter.kind() != Kind.UPDATE)
            post.greet(letter.from());
    }
}
