package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Caller;
import dev.braid.ingest.link.Calls;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** The read-through times of the site's ingest nodes outside this trio, any of which may be holding a source's request. */
public final class Forwarders {
    private static final long TIMEOUT_NANOS = PeerWatch.FAILURE_MILLIS * 1_000_000;

    private final Caller calls;
    private final String shard;
    private final ReadThrough readThrough;
    private final Map<NodeId, Long> throughAt = new HashMap<>();
    private final Set<NodeId> asked = new HashSet<>();
    private List<NodeId> all = List.of();

    public Forwarders(Caller calls, String shard, ReadThrough readThrough) {
        this.calls = calls;
        this.shard = shard;
        this.readThrough = readThrough;
    }

    public void configure(List<NodeId> outsiders) {
        all = outsiders;
        throughAt.keySet().retainAll(outsiders);
    }

    /** Asks each that has answered the last time. They give ages, since two nodes' clocks have nothing in common. */
    void ask(Runnable answered) {
        long askedAt = readThrough.nowAt();
        for (NodeId node : all)
            if (asked.add(node))
                calls.call(
                        new Calls.Target(node, shard, Messenger.Priority.LIVE, TIMEOUT_NANOS),
                        Calls.Request.READ_THROUGH,
                        new WireWriter(),
                        in -> {
                            asked.remove(node);
                            throughAt.put(node, askedAt - in.varint());
                            answered.run();
                        },
                        () -> asked.remove(node));
    }

    /** How much less each has read than this member. */
    LongStream unreadMillis() {
        return all.stream().mapToLong(node -> readThrough.at() - throughAt.getOrDefault(node, ReadThrough.NEVER));
    }
}
