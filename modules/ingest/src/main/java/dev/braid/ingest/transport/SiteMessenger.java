package dev.braid.ingest.transport;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Connections;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Carries ingest's live messages to site mates over TCP, where the kernel splits, paces and repairs them at a fraction of the
 * overlay's cost. Everything else goes by the overlay, and so does all traffic to a mate while its connection is down. When
 * one stalls, what it held is sent again by the overlay, which can detour, and still arrives at most once.
 */
public final class SiteMessenger implements Messenger {
    private static final long TICK_NANOS = 60_000_000;
    private static final long FIRST_BACKOFF_NANOS = 250_000_000, LONGEST_BACKOFF_NANOS = 16_000_000_000L;
    private static final int MOST_HANDSHAKES = 64;
    private static final int REMEMBERED_ENDED_STREAMS = 16;

    /** Begins a message that is sent again. No message of ingest's own begins with it. */
    private static final int RESENT = 0xff;

    private final Loop loop;
    private final Connections connections;
    private final NodeId self;
    private final Messenger overlay;
    private final Map<Integer, Mate> mates = new LinkedHashMap<>();
    private final SequencedSet<SecureConnection> handshakes = new LinkedHashSet<>();
    private final SecureConnection.Buffers buffers = new SecureConnection.Buffers();
    private final WireWriter record = new WireWriter();
    private final Events events = new Events();
    private final Metrics.Counter sentBytes;
    private final Metrics.Counter breaks;
    private final Metrics.Counter malformed;
    private List<byte[]> secrets;
    private Handler handler = (_, _) -> {};
    private boolean flushing;
    private boolean ticking;

    private final class Mate {
        final Node node;

        /** How many messages each of its last connections delivered. */
        final LinkedHashMap<Long, Long> ended = new LinkedHashMap<>();

        @Nullable
        MessageStream stream;

        long dialAtNanos = loop.nanos();
        long openedNanos;
        long backoffNanos = FIRST_BACKOFF_NANOS;

        Mate(Node node) {
            this.node = node;
        }
    }

    public SiteMessenger(Platform platform, NodeId self, Topology topology, List<byte[]> secrets, Messenger overlay) {
        loop = platform.loop();
        connections = platform.network().connections();
        this.self = self;
        this.secrets = secrets;
        this.overlay = overlay;
        Metrics metrics = platform.metrics();
        sentBytes = metrics.counter("braid_site_sent_bytes_total", "Bytes of messages sent to site mates over TCP");
        breaks = metrics.counter(
                "braid_site_broken_connections_total", "Connections to site mates that stalled or closed");
        malformed =
                metrics.counter("braid_site_malformed_messages_total", "Messages from site mates that were dropped");
        topology(topology);
        connections.accept(accepted -> {
            SecureConnection connection = newConnection();
            connection.begin(accepted);
            return connection;
        });
    }

    public void topology(Topology topology) {
        List<Node> site = topology.contains(self) ? topology.siteOf(self).nodes() : List.of();
        for (Mate mate : List.copyOf(mates.values())) {
            if (site.contains(mate.node)) continue;
            disconnect(mate);
            mates.remove(mate.node.id().code());
        }
        for (Node node : site)
            if (!node.id().equals(self)) mates.computeIfAbsent(node.id().code(), _ -> new Mate(node));
    }

    /** Ends every connection, since a secret that opened it may be gone. */
    public void secrets(List<byte[]> newSecrets) {
        secrets = newSecrets;
        List.copyOf(handshakes).forEach(SecureConnection::close);
        mates.values().forEach(this::disconnect);
    }

    @Override
    public void listen(Channel channel, Handler listener) {
        if (channel != Channel.INGEST) throw new IllegalArgumentException("only ingest takes the short path");
        handler = listener;
        overlay.listen(channel, this::receiveFromOverlay);
    }

    @Override
    public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
        Mate mate = mates.get(to.code());
        if (mate != null) dialIfDue(mate);
        MessageStream stream = mate == null ? null : mate.stream;
        // A long transfer would hold up the receipts behind it.
        if (stream == null || priority != Priority.LIVE || message.length > MessageStream.MOST_MESSAGE_BYTES)
            return overlay.send(to, channel, priority, message);
        if (!stream.add(message)) return false;
        sentBytes.add(message.length);
        if (!flushing) loop.defer(this::flush);
        flushing = true;
        return true;
    }

    @Override
    public long roundTripNanos(NodeId peer) {
        return overlay.roundTripNanos(peer);
    }

    @Override
    public boolean jammed(NodeId peer) {
        return overlay.jammed(peer);
    }

    /** Only the node with the lower code dials, so a pair has one connection. */
    private void dialIfDue(Mate mate) {
        if (mate.stream != null || self.code() > mate.node.id().code() || loop.nanos() - mate.dialAtNanos < 0) return;
        mate.dialAtNanos = loop.nanos() + mate.backoffNanos;
        mate.backoffNanos = Math.min(2 * mate.backoffNanos, LONGEST_BACKOFF_NANOS);
        SecureConnection connection = newConnection();
        connection.begin(connections.connect(mate.node.peer(), connection));
    }

    private SecureConnection newConnection() {
        if (handshakes.size() == MOST_HANDSHAKES) handshakes.getFirst().close();
        var connection = new SecureConnection(loop, self.code(), secrets, buffers, events);
        handshakes.add(connection);
        return connection;
    }

    private void disconnect(Mate mate) {
        if (mate.stream != null) mate.stream.connection.close();
    }

    private void flush() {
        flushing = false;
        for (Mate mate : mates.values()) if (mate.stream != null) mate.stream.flush(record);
        tickSoon();
    }

    private void tickSoon() {
        if (!ticking) loop.schedule(TICK_NANOS, this::tick);
        ticking = true;
    }

    private void tick() {
        ticking = false;
        for (Mate mate : mates.values()) {
            if (mate.stream != null && !mate.stream.tick(record)) disconnect(mate);
            if (mate.stream != null && !mate.stream.isIdle()) tickSoon();
        }
    }

    private void receiveFromOverlay(NodeId from, byte[] message) {
        Mate mate = mates.get(from.code());
        if (mate != null) dialIfDue(mate);
        var in = new WireReader(message);
        if (in.u8() != RESENT) {
            handler.receive(from, message);
            return;
        }
        if (mate == null) return;
        long id = in.i64();
        if (mate.stream != null && mate.stream.connection.id() == id) disconnect(mate);
        if (in.varint() >= mate.ended.getOrDefault(id, Long.MAX_VALUE)) handler.receive(from, in.raw(in.remaining()));
    }

    private void deliver(Mate mate, byte[] message) {
        try {
            handler.receive(mate.node.id(), message);
        } catch (MalformedException e) {
            malformed.add(1);
        }
    }

    private final class Events implements SecureConnection.Owner {
        @Override
        public void opened(SecureConnection connection) {
            handshakes.remove(connection);
            Mate mate = mates.get(connection.peer());
            if (mate == null) {
                connection.close();
                return;
            }
            disconnect(mate);
            mate.stream = new MessageStream(connection);
            mate.openedNanos = loop.nanos();
        }

        @Override
        public void received(SecureConnection connection, WireReader in) {
            Mate mate = mates.get(connection.peer());
            if (mate == null || mate.stream == null) return;
            mate.stream.receive(in, message -> deliver(mate, message));
            tickSoon();
        }

        @Override
        public void closed(SecureConnection connection) {
            Mate mate = handshakes.remove(connection) ? null : mates.get(connection.peer());
            MessageStream stream = mate == null ? null : mate.stream;
            if (mate == null || stream == null) return;
            breaks.add(1);
            mate.stream = null;
            // A path that keeps stalling is left to the overlay for longer and longer.
            if (loop.nanos() - mate.openedNanos > mate.backoffNanos) mate.backoffNanos = FIRST_BACKOFF_NANOS;
            mate.dialAtNanos = loop.nanos() + mate.backoffNanos;
            mate.ended.put(connection.id(), stream.received());
            if (mate.ended.size() > REMEMBERED_ENDED_STREAMS) mate.ended.pollFirstEntry();
            long number = stream.acknowledged();
            for (byte[] message : stream.end()) {
                WireWriter out = new WireWriter(message.length + 20).u8(RESENT).i64(connection.id());
                overlay.send(
                        mate.node.id(),
                        Channel.INGEST,
                        Priority.LIVE,
                        out.varint(number++).raw(message).toBytes());
            }
        }
    }
}
