package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Calls;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The read-through times of the nodes outside the trio that pass batches on to this member. */
public final class Forwarders {
    /** A node that takes longer to answer has stalled, which counts as a failure in a member too. */
    private static final long TIMEOUT_NANOS = PeerWatch.FAILURE_MILLIS * 1_000_000;

    static final class Forwarder {
        long throughAt = ReadThrough.NEVER;
        long failedAt = ReadThrough.NEVER;
        private boolean asking;
    }

    private final Calls calls;
    private final String trio;
    private final ReadThrough readThrough;
    private final Map<NodeId, Forwarder> known = new HashMap<>();
    private List<NodeId> outsiders = List.of();

    public Forwarders(Calls calls, String trio, ReadThrough readThrough) {
        this.calls = calls;
        this.trio = trio;
        this.readThrough = readThrough;
    }

    /** Names the site's ingest nodes that are not in this trio. */
    public void configure(List<NodeId> outsiders) {
        this.outsiders = outsiders;
    }

    List<NodeId> all() {
        return outsiders;
    }

    /** A forwarder's answer. It gives ages, since the two nodes' clocks have nothing in common. */
    public static WireWriter answer(long nowAt, long throughAt, long failedAt) {
        return new WireWriter().varint(nowAt - throughAt).varint(nowAt - failedAt);
    }

    /** Returns what a node last said, and asks it again. */
    Forwarder ask(NodeId node) {
        Forwarder forwarder = known.computeIfAbsent(node, _ -> new Forwarder());
        if (forwarder.asking) return forwarder;
        forwarder.asking = true;
        long askedAt = readThrough.nowAt();
        calls.call(
                new Calls.Target(node, trio, Messenger.Priority.LIVE, TIMEOUT_NANOS),
                Calls.Request.READ_THROUGH,
                new WireWriter(),
                in -> {
                    forwarder.asking = false;
                    forwarder.throughAt = askedAt - in.varint();
                    forwarder.failedAt = Math.max(forwarder.failedAt, readThrough.nowAt() - in.varint());
                },
                () -> {
                    forwarder.asking = false;
                    forwarder.failedAt = readThrough.nowAt();
                });
        return forwarder;
    }
}
