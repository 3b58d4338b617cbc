package dev.braid.overlay.message;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.link.Peer;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;

/** The messenger. */
public final class Messages implements Messenger {
    private static final long GIVE_UP_NANOS = 5 * Nanos.SECOND;
    private static final Channel[] CHANNELS = Channel.values();
    private static final Priority[] PRIORITIES = Priority.values();

    /** Each priority counts its own messages, so that a slow transfer doesn't make the peer remember the quick ones. */
    private static final class Correspondence {
        final Outgoing[] outgoing = new Outgoing[PRIORITIES.length];
        final Incoming[] incoming = new Incoming[PRIORITIES.length];

        Correspondence(Heap heap) {
            Arrays.setAll(outgoing, _ -> new Outgoing(heap));
            Arrays.setAll(incoming, _ -> new Incoming());
        }
    }

    private final Loop loop;
    private final Links links;
    private final Geography geography;
    private final Int2ObjectLinkedOpenHashMap<Correspondence> peers = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<Channel, Handler> handlers = new EnumMap<>(Channel.class);
    private final Metrics.Counter refused;
    private final Metrics.Counter oversized;
    private final Metrics.Counter abandoned;
    private final Metrics.Counter malformed;

    public Messages(Platform platform, Links links, Geography geography) {
        loop = platform.loop();
        this.links = links;
        this.geography = geography;
        refused = dropped(platform.metrics(), "queue_full");
        oversized = dropped(platform.metrics(), "too_large");
        abandoned = dropped(platform.metrics(), "peer_lost");
        malformed = dropped(platform.metrics(), "malformed");
        links.read(PacketChunk.Type.MESSAGE, this::read);
        links.onRestart(this::restarted);
    }

    private static Metrics.Counter dropped(Metrics metrics, String reason) {
        return metrics.counter("braid_overlay_dropped_messages_total", "Messages that were dropped", "reason", reason);
    }

    @Override
    public void listen(Channel channel, Handler handler) {
        handlers.put(channel, handler);
    }

    @Override
    public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
        return queue(to, channel, priority, message, () -> {});
    }

    @Override
    public void send(NodeId to, Channel channel, Priority priority, byte[] message, Runnable released) {
        if (!queue(to, channel, priority, message, () -> loop.defer(released))) released.run();
    }

    private boolean queue(NodeId to, Channel channel, Priority priority, byte[] message, Runnable released) {
        if (message.length > MAX_MESSAGE_BYTES) {
            oversized.add(1);
            return false;
        }
        if (to.code() == geography.self().id().code()) {
            loop.defer(() -> deliver(to, channel, message));
            released.run();
            return true;
        }
        Peer peer = links.peer(to.code());
        if (peer == null) return false;
        Outgoing queue = with(to).outgoing[priority.ordinal()];
        if (!queue.hasRoom(message.length)) {
            refused.add(1);
            return false;
        }
        queue.add(channel, priority, message, loop.nanos()).post(peer, released);
        return true;
    }

    @Override
    public long roundTripNanos(NodeId id) {
        Peer peer = links.existing(id.code());
        if (peer != null) return peer.roundTripNanos();
        Node node = geography.topology().findNode(id.code());
        return node == null ? Nanos.SECOND : geography.guessNanos(geography.self(), node);
    }

    @Override
    public boolean jammed(NodeId id) {
        Peer peer = links.peer(id.code());
        return peer != null && peer.jammed();
    }

    @Override
    public boolean narrow(NodeId id) {
        Peer peer = links.peer(id.code());
        return peer != null && peer.narrow();
    }

    /** Gives up on old messages for peers that no path reaches. */
    public void tick() {
        long now = loop.nanos();
        for (var entry : peers.int2ObjectEntrySet()) {
            Peer peer = links.existing(entry.getIntKey());
            if (peer != null && peer.unreachableNanos() > 0)
                drop(entry.getValue(), outgoing -> now - outgoing.queuedAt > GIVE_UP_NANOS);
        }
    }

    private void read(Link from, WireReader in) {
        Incoming incoming = with(from.id()).incoming[in.oneOf(PRIORITIES).ordinal()];
        Channel channel = in.oneOf(CHANNELS);
        byte[] message = incoming.read(in);
        if (message != null) deliver(from.id(), channel, message);
    }

    private void deliver(NodeId from, Channel channel, byte[] message) {
        Handler handler = handlers.get(channel);
        try {
            if (handler != null) handler.receive(from, message);
        } catch (MalformedException e) {
            malformed.add(1);
        }
    }

    /** A message that had left may have been delivered in the old session, and must not be again in the new one. */
    private void restarted(NodeId id) {
        boolean forgotten = links.existing(id.code()) == null;
        Correspondence old = forgotten ? peers.remove(id.code()) : peers.get(id.code());
        if (old == null) return;
        drop(old, outgoing -> forgotten || outgoing.started());
        Arrays.setAll(old.incoming, _ -> new Incoming());
    }

    private void drop(Correspondence correspondence, Predicate<OutgoingMessage> doomed) {
        for (Outgoing queue : correspondence.outgoing) if (!queue.isEmpty()) abandoned.add(queue.drop(doomed));
    }

    private Correspondence with(NodeId id) {
        Correspondence correspondence = peers.get(id.code());
        if (correspondence == null) {
            correspondence = new Correspondence(loop.heap());
            peers.put(id.code(), correspondence);
        }
        return correspondence;
    }
}
