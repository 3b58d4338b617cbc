package dev.braid.overlay;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.overlay.datagram.Keyring;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.link.Peer;
import dev.braid.overlay.message.Messages;
import dev.braid.overlay.routing.RelayPicker;
import dev.braid.overlay.routing.RouteWarnings;
import dev.braid.overlay.routing.Survey;
import dev.braid.overlay.stream.Publications;
import dev.braid.overlay.stream.Subscriptions;
import dev.braid.platform.Beat;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** One node's part of the overlay. It starts listening when it is made. */
public final class Overlay implements Messenger, FrameStreams, Routes {
    /** A node that waits for a window asks after it more often than that. */
    private static final long ISOLATION_NANOS = 3_000_000_000L;

    private final Loop loop;
    private final Geography geography;
    private final Keyring keyring;
    private final RelayPicker picker;
    private final Links links;
    private final Survey survey;
    private final Messages messages;
    private final Publications publications;
    private final Subscriptions subscriptions;

    /** A node that relays as much as its CPU can spare. */
    public Overlay(Platform platform, NodeId self, Topology topology, List<byte[]> secrets) {
        this(platform, self, topology, secrets, Long.MAX_VALUE);
    }

    /**
     * @param secrets the first seals datagrams, and any opens them
     * @param relayBytesPerSecond the most that this node passes on for others
     */
    public Overlay(Platform platform, NodeId self, Topology topology, List<byte[]> secrets, long relayBytesPerSecond) {
        loop = platform.loop();
        geography = new Geography(self, topology);
        keyring = new Keyring(secrets);
        picker = new RelayPicker(loop, geography);
        links = new Links(platform, geography, keyring, picker);
        survey = new Survey(platform, links, geography, picker, relayBytesPerSecond);
        messages = new Messages(platform, links, geography);
        publications = new Publications(platform, links, geography);
        subscriptions = new Subscriptions(platform, links, geography);
        links.listen(survey.relay());
        scheduleTick();
    }

    public void topology(Topology topology) {
        boolean isSame = topology.sites().equals(geography.topology().sites());
        // The next catalog has this very object, which is quick to compare.
        geography.topology(topology);
        if (isSame) return;
        links.topologyChanged();
        picker.topologyChanged();
        survey.topologyChanged();
    }

    /** Until the next topology, which a node that missed all its peers' moves could otherwise never fetch. */
    public void reachAt(Node moved, String address) {
        Topology known = geography.topology();
        Site site = known.site(moved.site());
        var there = new Node(moved.id(), moved.site(), address, moved.http());
        topology(known.with(site.withNodes(site.nodes().stream()
                .map(node -> node.equals(moved) ? there : node)
                .toList())));
    }

    /** Names the catalog that the topology comes from. From then on, nodes of other clusters get no session, and nor do {@linkplain Identity#metRival rivals}. */
    public void catalog(long cluster, long version, List<Long> recoveries) {
        links.catalog(cluster, version, recoveries);
    }

    /** The cluster has decided on this node's protocol. From now on, nodes with an earlier one are told to switch. */
    public void announceSwitch() {
        links.announceSwitch();
    }

    /** From now on these nodes get no frames from this one. */
    public void shun(Set<NodeId> nodes) {
        publications.shun(nodes);
    }

    public void onIdentity(Identity listener) {
        links.onIdentity(listener);
    }

    public void secrets(List<byte[]> secrets) {
        keyring.secrets(secrets);
    }

    private void scheduleTick() {
        long delayNanos = Beat.nanosToNextHalf(loop);
        long dueAt = loop.nanos() + delayNanos;
        loop.schedule(delayNanos, () -> tick(loop.nanos() - dueAt));
    }

    private void tick(long lateNanos) {
        scheduleTick();
        messages.tick();
        publications.tick();
        subscriptions.tick();
        survey.tick();
        links.tick(lateNanos);
    }

    @Override
    public void listen(Channel channel, Handler handler) {
        messages.listen(channel, handler);
    }

    @Override
    public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
        return messages.send(to, channel, priority, message);
    }

    @Override
    public void send(NodeId to, Channel channel, Priority priority, byte[] message, Runnable released) {
        messages.send(to, channel, priority, message, released);
    }

    @Override
    public boolean jammed(NodeId peer) {
        return messages.jammed(peer);
    }

    @Override
    public boolean isIsolated() {
        return links.peers().stream()
                .noneMatch(peer ->
                        !peer.node().site().equals(geography.self().site()) && peer.wasHeardWithin(ISOLATION_NANOS));
    }

    @Override
    public boolean narrow(NodeId peer) {
        return messages.narrow(peer);
    }

    @Override
    public long roundTripNanos(NodeId peer) {
        return messages.roundTripNanos(peer);
    }

    @Override
    public void serve(Publisher publisher) {
        publications.serve(publisher);
    }

    @Override
    public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
        return subscriptions.subscribe(key, from, senders, sink);
    }

    @Override
    public void strain(Strain strain) {
        publications.strain(strain);
    }

    @Override
    public List<Link> links() {
        return survey.links();
    }

    @Override
    public List<Flow> flows() {
        return links.peers().stream().map(Peer::flow).filter(Objects::nonNull).toList();
    }

    @Override
    public List<Warning> warnings() {
        return RouteWarnings.of(links, geography, loop.wallMillis());
    }
}
