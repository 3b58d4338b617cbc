package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Asks every node for its version and its vote on the next, to find the newest catalog that is left. A reply that shows a
 * newer version makes this node fetch it, as any message does.
 */
public final class VersionPoll {
    private record Reply(long version, Acceptor<byte[]> vote) {}

    private final ControlChannel channel;
    private final CatalogStore store;
    private final long nonce;
    private final Map<NodeId, Reply> replies = new HashMap<>();

    VersionPoll(ControlChannel channel, CatalogStore store, long nonce) {
        this.channel = channel;
        this.store = store;
        this.nonce = nonce;
    }

    /** Call every second. It asks those who haven't answered, and those whose version this node still lacks. */
    public void ask() {
        for (Node node : store.state().topology().nodes())
            if (!(replies.get(node.id()) instanceof Reply reply) || reply.version() > store.version())
                channel.send(
                        node.id(),
                        channel.start(MessageKind.MERGE_REQUEST).i64(nonce).bool(false));
    }

    public List<NodeId> unheard() {
        return store.state().topology().nodes().stream()
                .map(Node::id)
                .filter(node -> !replies.containsKey(node))
                .toList();
    }

    public boolean hasTheNewest() {
        return store.incomingVersion() == store.version()
                && replies.values().stream().allMatch(reply -> reply.version() <= store.version());
    }

    /** With the highest vote on its successor, which a lost placer may have acknowledged and not yet published. */
    public EncodedCatalog newest() {
        EncodedCatalog known = Objects.requireNonNull(store.encoded());
        byte[] vote = replies.values().stream()
                .filter(reply -> reply.version() == known.version())
                .map(Reply::vote)
                .reduce(Acceptor.blank(), Acceptor::merge)
                .value();
        return vote == null ? known : Objects.requireNonNullElse(EncodedCatalog.apply(known, vote), known);
    }

    void hear(NodeId from, long echoedNonce, long version, Acceptor<byte[]> vote) {
        if (echoedNonce == nonce) replies.put(from, new Reply(version, vote));
    }
}
