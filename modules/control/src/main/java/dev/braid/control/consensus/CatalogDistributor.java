package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Fields;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Brings agreed versions to every node. A new one is pushed down a tree, and a node that missed it fetches it from the
 * next sender whose header shows a newer version.
 */
public final class CatalogDistributor {
    private static final int FAN_OUT = 8;
    private static final long FETCH_GAP_NANOS = Seconds.nanos(0.5);

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final Transfers transfers;
    private long fetchedNanos;

    public CatalogDistributor(Loop loop, ControlChannel channel, CatalogStore store) {
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        transfers = new Transfers(loop);
        fetchedNanos = loop.nanos() - FETCH_GAP_NANOS;
        channel.on(MessageKind.FETCH, this::supply);
        channel.on(MessageKind.UPDATE, this::update);
        channel.onAny(this::compare);
    }

    /** Takes changes that were just agreed, and pushes them to the nodes that are thought to listen. */
    public void publish(byte[] changes, Predicate<NodeId> listens) {
        EncodedCatalog encoded = EncodedCatalog.apply(store.incoming(), changes);
        if (encoded == null) return;
        store.offer(encoded);
        ClusterState state = encoded.state();
        List<NodeId> members = state.catalog().members();
        for (NodeId member : members) if (!member.equals(channel.self())) push(changes, List.of(member));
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
            channel.send(
                    targets.get(first),
                    channel.start(MessageKind.UPDATE).bytes(changes).list(rest, Fields::writeNode));
        }
    }

    private void update(ControlChannel.Message received) {
        byte[] changes = received.body().bytes();
        List<NodeId> targets = received.body().list(Fields::readNode);
        EncodedCatalog known = store.incoming();
        EncodedCatalog encoded = EncodedCatalog.apply(known, changes);
        if (encoded != null && (known == null || known.clusterId() == encoded.clusterId())) store.offer(encoded);
        push(changes, targets);
    }

    private void supply(ControlChannel.Message received) {
        long theirs = received.body().varint();
        EncodedCatalog encoded = store.incoming();
        if (encoded == null || encoded.version() <= theirs || transfers.isUnderWay(received.from(), theirs)) return;
        byte[] changes = encoded.changesSince(theirs);
        transfers.began(received.from(), theirs, changes.length);
        push(changes, List.of(received.from()));
    }

    private void compare(ControlChannel.Message received) {
        if (received.version() > store.incomingVersion() && loop.nanos() - fetchedNanos >= FETCH_GAP_NANOS) {
            fetchedNanos = loop.nanos();
            channel.send(received.from(), channel.start(MessageKind.FETCH).varint(store.incomingVersion()));
        } else if (received.version() < store.version()
                && received.kind() != MessageKind.FETCH
                && received.kind() != MessageKind.UPDATE) channel.greet(received.from());
    }
}
