package dev.braid.overlay.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Warning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The members that were lately heard speaking a protocol version that this node does not. */
public final class IncompatiblePeers {
    private static final Logger LOG = LoggerFactory.getLogger(IncompatiblePeers.class);
    private static final long FORGET_NANOS = 60 * Nanos.SECOND;

    private record Heard(Warning warning, long at) {}

    private final Loop loop;
    private final NodeId self;
    private final int protocol;
    private final Metrics.Counter rejected;
    private final Map<NodeId, Heard> peers = new LinkedHashMap<>();

    IncompatiblePeers(Loop loop, NodeId self, int protocol, Metrics.Counter rejected) {
        this.protocol = protocol;
        this.loop = loop;
        this.self = self;
        this.rejected = rejected;
    }

    /** Call only for a datagram whose seal is valid. */
    void heard(NodeId peer, int version) {
        rejected.add(1);
        Heard before = peers.get(peer);
        Warning warning = before != null ? before.warning : warning(peer, version);
        if (before == null) LOG.warn("{}: {}", warning.problem(), warning.advice());
        peers.put(peer, new Heard(warning, loop.nanos()));
    }

    /** The peer has started a session in a version that both speak. */
    void forget(NodeId peer) {
        peers.remove(peer);
    }

    public boolean contains(NodeId peer) {
        return peers.containsKey(peer);
    }

    public List<Warning> warnings() {
        peers.values().removeIf(heard -> loop.nanos() - heard.at > FORGET_NANOS);
        return peers.values().stream().map(Heard::warning).toList();
    }

    private Warning warning(NodeId peer, int version) {
        boolean older = version < protocol;
        return new Warning(
                "incompatible-version",
                "%s runs %s release of Braid (protocol version %d), which %s (version %d) refuses"
                        .formatted(peer, older ? "an older" : "a newer", version, self, protocol),
                loop.wallMillis(),
                "the two nodes exchange nothing",
                "after `braid upgrade`, %s switches by itself once the new release is staged on it, and its log says what it lacks. Otherwise the two were installed differently"
                        .formatted(older ? peer : self));
    }
}
