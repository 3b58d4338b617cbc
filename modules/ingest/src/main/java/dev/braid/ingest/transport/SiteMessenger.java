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
 * overlay's cost. Everything else goes by the overlay, and so does all traffic to a mate while its connection is down.
 *
 * <p>A node that misses an answer says by the overlay how much its kernel has taken, and so does its mate. If that arrives and they don't, the path is at fault, so
 * the connection ends and what it held goes by the overlay, which can detour. Each message still arrives at most once. A
 * mate that is only busy or frozen reads both together, and gets nothing twice.
 *
 * <p>A machine that was swapped for another still has the secret and the name. The overlay pairs only with the process at the
 * catalog's address, so a connection is admitted only once its dialler has named it there.
 */
public final class SiteMessenger implements Messenger {
    private static final long TICK_NANOS = 50_000_000;
    private static final int STALL_TICKS = 2, DEAD_TICKS = 60;

    /** How long a connection has to deliver something, once the overlay has said that it should. */
    private static final long OVERTAKEN_NANOS = 20_000_000;

    private static final long REDIAL_NANOS = 1_000_000_000;
    private static final long FIRST_BACKOFF_NANOS = 250_000_000, LONGEST_BACKOFF_NANOS = 16_000_000_000L;
    private static final int MOST_HANDSHAKES = 64;
    private static final int REMEMBERED_ENDED_STREAMS = 16;

    /** The first bytes of notices about a connection. No message of ingest's own begins with them. */
    private static final int RESENT = 0xff, STALLED = 0xfe, ENDED = 0xfd, SUSPECTED = 0xfc, DIALLED = 0xfb;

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

        /** The connection that it last said it had dialled. */
        long dialled;

        long dialAtNanos = loop.nanos();
        long openedNanos;
        boolean hasHungUp;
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
            SecureConnection connection = newConnection(false);
            connection.begin(accepted);
            return connection;
        });
    }

    public void topology(Topology topology) {
        List<Node> site = topology.contains(self) ? topology.siteOf(self).nodes() : List.of();
        for (Mate mate : List.copyOf(mates.values())) {
            if (site.contains(mate.node)) continue;
            // One of them may lead to its former address.
            List.copyOf(handshakes).forEach(SecureConnection::close);
            disconnect(mate);
            mates.remove(mate.node.id().code());
        }
        for (Node node : site)
            if (!node.id().equals(self)) mates.computeIfAbsent(node.id().code(), _ -> new Mate(node));
    }

    /** Ends the connection to a node that has turned out to be another cluster's. */
    public void partFrom(NodeId stranger) {
        Mate mate = mates.get(stranger.code());
        if (mate == null) return;
        for (SecureConnection opening : List.copyOf(handshakes)) if (opening.peer() == stranger.code()) opening.close();
        disconnect(mate);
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
    public void suspect(NodeId peer) {
        if (mates.get(peer.code()) instanceof Mate mate && mate.stream != null) tellSent(mate, mate.stream, SUSPECTED);
    }

    private void tellSent(Mate mate, MessageStream stream, int kind) {
        stream.awaitAll();
        tickUnlessIdle(stream);
        tell(mate, notice(kind, stream.connection.id()).varint(stream.connection.writtenBytes()));
    }

    @Override
    public long roundTripNanos(NodeId peer) {
        return overlay.roundTripNanos(peer);
    }

    @Override
    public boolean hasHungUp(NodeId peer) {
        return mates.get(peer.code()) instanceof Mate mate && mate.hasHungUp;
    }

    @Override
    public boolean jammed(NodeId peer) {
        return overlay.jammed(peer);
    }

    /** Only the node with the lower code dials, so a pair has one connection. */
    private void dialIfDue(Mate mate) {
        if (mate.stream != null || self.code() > mate.node.id().code() || loop.nanos() - mate.dialAtNanos < 0) return;
        mate.dialAtNanos = loop.nanos() + REDIAL_NANOS;
        SecureConnection connection = newConnection(true);
        connection.begin(connections.connect(mate.node.peer(), connection));
    }

    private SecureConnection newConnection(boolean dials) {
        if (handshakes.size() == MOST_HANDSHAKES) handshakes.getFirst().close();
        var connection = new SecureConnection(loop, self.code(), dials, secrets, buffers, events);
        handshakes.add(connection);
        return connection;
    }

    private void disconnect(Mate mate) {
        if (mate.stream != null) mate.stream.connection.close();
    }

    private void flush() {
        flushing = false;
        for (Mate mate : mates.values()) {
            MessageStream stream = mate.stream;
            if (stream == null) continue;
            stream.flush(record);
            tickUnlessIdle(stream);
        }
    }

    private void tickUnlessIdle(MessageStream stream) {
        if (ticking || stream.isIdle()) return;
        loop.schedule(TICK_NANOS, this::tick);
        ticking = true;
    }

    private void tick() {
        ticking = false;
        for (Mate mate : mates.values()) {
            MessageStream stream = mate.stream;
            if (stream == null) continue;
            int owedTicks = stream.tick(record);
            if (owedTicks == DEAD_TICKS) disconnect(mate);
            else if (owedTicks >= STALL_TICKS && Integer.bitCount(owedTicks) == 1)
                tell(mate, notice(STALLED, stream.connection.id()).varint(stream.connection.writtenBytes()));
            tickUnlessIdle(stream);
        }
    }

    private void receiveFromOverlay(NodeId from, byte[] message) {
        Mate mate = mates.get(from.code());
        if (mate != null) {
            mate.hasHungUp = false;
            dialIfDue(mate);
        }
        var in = new WireReader(message);
        int kind = in.u8();
        if (kind < DIALLED) {
            handler.receive(from, message);
            return;
        }
        if (mate == null) return;
        long id = in.i64();
        if (kind == DIALLED) {
            mate.dialled = id;
            List.copyOf(handshakes).forEach(this::admitIfNamed);
            return;
        }
        MessageStream stream = mate.stream != null && mate.stream.connection.id() == id ? mate.stream : null;
        for (SecureConnection opening : List.copyOf(handshakes)) if (opening.id() == id) opening.close();
        if (kind == STALLED || kind == SUSPECTED) {
            if (stream == null) tell(mate, notice(ENDED, id));
            else endIfOvertaken(stream, in.varint());
            if (stream != null && kind == SUSPECTED) tellSent(mate, stream, STALLED);
            return;
        }
        if (stream != null) stream.connection.close();
        if (kind == RESENT && in.varint() >= mate.ended.getOrDefault(id, Long.MAX_VALUE))
            handler.receive(from, in.raw(in.remaining()));
    }

    private void admitIfNamed(SecureConnection connection) {
        Mate mate = mates.get(connection.peer());
        if (mate != null && connection.awaitsAdmission() && connection.id() == mate.dialled) connection.admit();
    }

    private void endIfOvertaken(MessageStream stream, long writtenBytes) {
        long readBytes = stream.connection.readBytes();
        Runnable acknowledge = () -> {
            stream.acknowledgeSoon();
            tickUnlessIdle(stream);
        };
        if (readBytes >= writtenBytes) acknowledge.run();
        else
            // A timer can come due within one long pass, before the connection has been looked at again.
            loop.schedule(
                    OVERTAKEN_NANOS,
                    () -> loop.schedule(0, () -> {
                        if (stream.connection.readBytes() == readBytes) stream.connection.close();
                        else acknowledge.run();
                    }));
    }

    private static WireWriter notice(int kind, long connection) {
        return new WireWriter(32).u8(kind).i64(connection);
    }

    private void tell(Mate mate, WireWriter notice) {
        overlay.send(mate.node.id(), Channel.INGEST, Priority.LIVE, notice.toBytes());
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
        public void answered(SecureConnection connection) {
            Mate mate = mates.get(connection.peer());
            if (mate != null) tell(mate, notice(DIALLED, connection.id()));
        }

        @Override
        public void proved(SecureConnection connection) {
            admitIfNamed(connection);
        }

        @Override
        public void opened(SecureConnection connection) {
            handshakes.remove(connection);
            Mate mate = mates.get(connection.peer());
            if (mate == null) {
                connection.close();
                return;
            }
            disconnect(mate);
            mate.stream = new MessageStream(connection, loop.heap());
            mate.openedNanos = loop.nanos();
        }

        @Override
        public void received(SecureConnection connection, WireReader in) {
            Mate mate = mates.get(connection.peer());
            if (mate == null || mate.stream == null) return;
            MessageStream stream = mate.stream;
            stream.receive(in, message -> deliver(mate, message));
            tickUnlessIdle(stream);
        }

        @Override
        public void closed(SecureConnection connection) {
            Mate mate = mates.get(connection.peer());
            MessageStream stream = handshakes.remove(connection) || mate == null ? null : mate.stream;
            if (mate == null) return;
            // The other end may have opened and sent, even if this one never did.
            mate.ended.putIfAbsent(connection.id(), stream == null ? 0 : stream.received());
            if (mate.ended.size() > REMEMBERED_ENDED_STREAMS) mate.ended.pollFirstEntry();
            if (stream == null) return;
            breaks.add(1);
            mate.hasHungUp = connection.wasEndedByPeer();
            mate.stream = null;
            // A path that keeps stalling is left to the overlay for longer and longer.
            if (loop.nanos() - mate.openedNanos > LONGEST_BACKOFF_NANOS) mate.backoffNanos = FIRST_BACKOFF_NANOS;
            mate.dialAtNanos = loop.nanos() + mate.backoffNanos;
            mate.backoffNanos = Math.min(2 * mate.backoffNanos, LONGEST_BACKOFF_NANOS);
            tell(mate, notice(ENDED, connection.id()));

            long number = stream.acknowledged();
            for (byte[] message : stream.end())
                tell(mate, notice(RESENT, connection.id()).varint(number++).raw(message));
        }
    }
}
