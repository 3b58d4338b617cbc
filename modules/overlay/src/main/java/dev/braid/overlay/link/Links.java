package dev.braid.overlay.link;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Identity;
import dev.braid.overlay.congestion.NodeConditions;
import dev.braid.overlay.congestion.Pacer;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.Keyring;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.path.Detours;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Network;
import dev.braid.platform.Platform;
import dev.braid.platform.StallClock;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's socket, and its links to the peers that it is talking to. */
public final class Links {
    public static final long TICK_NANOS = 500 * Nanos.MILLI;
    static final PacketChunk.Type[] TYPES = PacketChunk.Type.values();
    private static final long PAUSE_NANOS = 3 * Nanos.SECOND;
    private static final long BACKLOG_NANOS = 100 * Nanos.MILLI;
    private static final int TICKS_PER_SWEEP = 40;
    private static final int UDP_AND_IP_BYTES = 28;

    /** Reads one chunk, whose type has been read already. */
    public interface Reader {
        void read(Link from, WireReader in);
    }

    /** Decides whether to pass on an authentic datagram between two other nodes. */
    public interface Gate {
        boolean admits(Header header, int bytes);
    }

    final Loop loop;
    final int protocol;
    final String release;
    final Geography geography;
    final Detours detours;
    final NodeConditions conditions;
    public final Pacer pacer;
    final HeldAnswers heldAnswers;
    final WireWriter body = new WireWriter(2 * Network.MAX_DATAGRAM_BYTES);
    final Membership membership = new Membership(this);
    private final Network network;
    private final Keyring keyring;
    private final int self;
    private final Loopback loopback;
    private final Int2ObjectLinkedOpenHashMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();

    private final Map<PacketChunk.Type, Reader> readers = new EnumMap<>(PacketChunk.Type.class);
    private final List<Consumer<NodeId>> restartListeners = new ArrayList<>();
    private final Metrics.Counter sentBytes;
    private final Metrics.Counter sentDatagrams;
    private final Metrics.Counter regionBytes;
    private final Metrics.Counter malformed;
    private final Metrics.Counter strangers;
    private final Metrics.Counter forged;
    private final Metrics.Counter replayed;
    private final IncompatiblePeers incompatible;

    private long ticks;
    private final StallClock stalls;

    public Links(Platform platform, Geography geography, Keyring keyring, Detours detours) {
        loop = platform.loop();
        protocol = platform.host().releases().formats().protocol();
        release = platform.host().releases().version();
        network = platform.network();
        this.geography = geography;
        this.keyring = keyring;
        this.detours = detours;
        self = geography.self().id().code();
        stalls = new StallClock(loop, PAUSE_NANOS);
        pacer = new Pacer(loop, platform.metrics());
        conditions = pacer.conditions;
        heldAnswers = new HeldAnswers(loop, conditions);
        loopback = new Loopback(this);

        Metrics metrics = platform.metrics();
        sentBytes = metrics.counter("braid_overlay_sent_bytes_total", "Bytes in this node's own datagrams");
        sentDatagrams = metrics.counter("braid_overlay_sent_datagrams_total", "This node's own datagrams");
        regionBytes = metrics.counter(
                "braid_overlay_region_bytes_total", "Bytes sent or relayed to other regions, with UDP and IP headers");
        malformed = rejected(metrics, "malformed");
        strangers = rejected(metrics, "unknown_node");
        forged = rejected(metrics, "wrong_secret");
        replayed = rejected(metrics, "replayed");
        incompatible = new IncompatiblePeers(loop, geography.self().id(), protocol, rejected(metrics, "wrong_version"));
        metrics.gauge("braid_overlay_peers", "Nodes to which this one keeps a link", peers::size);
    }

    private static Metrics.Counter rejected(Metrics metrics, String reason) {
        return metrics.counter(
                "braid_overlay_rejected_datagrams_total", "Datagrams that were dropped", "reason", reason);
    }

    public void listen(Gate relay) {
        network.listen((buffer, offset, length) -> {
            try {
                receive(buffer, offset, length, relay);
            } catch (MalformedException e) {
                malformed.add(1);
            }
        });
    }

    public void read(PacketChunk.Type type, Reader reader) {
        readers.put(type, reader);
    }

    /** The listener hears when a link starts afresh or is forgotten: the peer knows nothing of what went before. */
    public void onRestart(Consumer<NodeId> listener) {
        restartListeners.add(listener);
    }

    /** Null for a node that is not in the topology. */
    public @Nullable Link to(NodeId id) {
        return id.code() == self ? loopback : peer(id.code());
    }

    /** Opens the link if need be. */
    public @Nullable Peer peer(int code) {
        Peer peer = peers.get(code);
        if (peer != null || code == self) return peer;
        Node node = geography.topology().findNode(code);
        if (node == null) return null;
        peer = new Peer(this, node);
        peers.put(code, peer);
        return peer;
    }

    public @Nullable Peer existing(int code) {
        return peers.get(code);
    }

    public IncompatiblePeers incompatible() {
        return incompatible;
    }

    public void onIdentity(Identity listener) {
        membership.listen(listener);
    }

    public void catalog(long cluster, long version, List<Long> recoveries) {
        membership.catalog(cluster, version, recoveries);
    }

    public void announceSwitch() {
        membership.hasSwitched = true;
    }

    public List<Peer> peers() {
        return new ArrayList<>(peers.values());
    }

    public long presentWindow() {
        return Windows.of(loop.wallMillis());
    }

    public boolean isSelf(NodeId node) {
        return node.equals(geography.self().id());
    }

    /** Whether this machine, or some cable from it, is so full that anything sent for safety's sake does harm. */
    public boolean jammed() {
        return conditions.congestion.present(loop.nanos()) || conditions.starved();
    }

    /** How long ago this node last stood still for some seconds. */
    public long awakeNanos() {
        return stalls.awakeNanos();
    }

    /** After a pause the socket holds seconds of probes and copies. To answer or relay them all would fill a narrow cable. */
    boolean readsBacklog() {
        return awakeNanos() < BACKLOG_NANOS;
    }

    public void tick(long lateNanos) {
        long now = loop.nanos();
        conditions.timerRan(lateNanos, now);
        conditions.sampleLoad(loop.load(), now);
        stalls.tick();
        for (Peer peer : peers()) if (!peer.tick(now)) forget(peer);
        membership.tick();
        if (++ticks % TICKS_PER_SWEEP != 0) return;
        keyring.forgetKeys();
        pacer.forgetUnused(now);
    }

    /** Forgets the peers that have left or moved. */
    public void topologyChanged() {
        for (Peer peer : peers())
            if (!peer.node().equals(geography.topology().findNode(peer.id().code()))) forget(peer);
    }

    private void forget(Peer peer) {
        peer.close();
        peers.remove(peer.id().code());
        restarted(peer);
    }

    private void receive(byte[] buffer, int offset, int length, Gate relay) {
        var in = new WireReader(buffer, offset, length);
        Header header = Header.read(in);
        if (header.from() == self || (header.to() != self && !header.route().passes(self)))
            throw new MalformedException("the datagram's route doesn't lead here");
        if (!header.route().isDirect() && readsBacklog()) return;
        boolean inquiry = header.kind() == Header.Kind.INQUIRY && header.to() == self;
        if (!inquiry
                && !peers.containsKey(header.from())
                && geography.topology().findNode(header.from()) == null) {
            strangers.add(1);
            return;
        }
        Keyring.Bytes opened = keyring.open(header, buffer, offset, in.position() - offset, length);
        if (opened == null) forged.add(1);
        else if (header.to() == self && header.version() != protocol) receiveOtherProtocol(header, opened);
        else if (inquiry) membership.receive(header, new WireReader(opened.array(), 0, opened.length()));
        else if (header.to() != self) {

            if (relay.admits(header, length)) sendTo(header.hopAfter(self), buffer, offset, length);
        } else {
            Peer peer = Objects.requireNonNull(peer(header.from()));
            if (!peer.receive(header, new WireReader(opened.array(), 0, opened.length()))) replayed.add(1);
        }
    }

    private void receiveOtherProtocol(Header header, Keyring.Bytes opened) {
        if (header.version() == Header.SWITCH_NOTICE)
            membership.receiveNotice(new WireReader(opened.array(), 0, opened.length()));
        else if (geography.topology().findNode(header.from()) instanceof Node sender) {
            incompatible.heard(sender.id(), header.version());
            if (header.version() < protocol) membership.tellToSwitch(sender);
        }
    }

    /** A full relay holds this node to a share of its capacity. */
    public void refusedBy(NodeId relay, long share, boolean exhausted) {
        long now = loop.nanos();
        pacer.share(relay.code()).grant(share, exhausted, now);
        for (Peer peer : peers()) peer.refusedBy(relay.code(), exhausted, now);
    }

    void dispatch(Link from, PacketChunk.Type type, WireReader in) {
        Objects.requireNonNull(readers.get(type)).read(from, in);
    }

    void restarted(Peer peer) {
        for (Consumer<NodeId> listener : restartListeners) listener.accept(peer.id());
    }

    int transmit(Header header, WireWriter content) {
        Keyring.Bytes sealed = keyring.seal(header, content);
        sendTo(header.hopAfter(self), sealed.array(), 0, sealed.length());
        sentBytes.add(sealed.length());
        sentDatagrams.add(1);
        return sealed.length();
    }

    /** For a node that the topology doesn't have at this address. */
    void transmitTo(String address, Header header, WireWriter content) {
        Keyring.Bytes sealed = keyring.seal(header, content);
        network.send(address, sealed.array(), 0, sealed.length());
    }

    private void sendTo(int code, byte[] buffer, int offset, int length) {
        Peer peer = peers.get(code);
        Node node = peer != null ? peer.node() : geography.topology().findNode(code);
        if (node == null) return;
        network.send(node.peer(), buffer, offset, length);
        if ((peer != null ? peer.reach() : geography.reach(node)) == Nearness.WORLD)
            regionBytes.add(length + UDP_AND_IP_BYTES);
    }
}
