package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shared job's frames from nodes that have missed the end of one of its members.
 *
 * <p>A version ends safely because every stage stops at its limit, so that a node with an old catalog gets no input past
 * it. A job's stages go on for the other members. So a subscriber to a job's stream shows a fencing token, which is a
 * digest of the members' limits as it knows them. With another token than the sender's, it gets only the windows below
 * all those limits.
 */
public final class FencedStreams implements FrameStreams {
    /** Stands on both sides of a token, before the stream's name. A job whose members have no limits has no token. */
    private static final String MARK = "~";

    private final FrameStreams streams;
    private final LimitedOutlets limited = new LimitedOutlets();
    private final Set<Fenced> subscriptions = new LinkedHashSet<>();
    private final Map<Long, String> tokens = new HashMap<>();
    private @Nullable Dataflow dataflow;

    public FencedStreams(FrameStreams streams) {
        this.streams = streams;
    }

    /** Call with a new catalog, before any replica hears of it. */
    public void follow(Dataflow changed) {
        dataflow = changed;
        tokens.clear();
        for (SharedJob job : changed.catalog().sharedJobs()) tokens.put(job.id(), token(job, changed));
        for (Fenced subscription : List.copyOf(subscriptions)) subscription.renew();
        limited.release();
    }

    @Override
    public void serve(Publisher publisher) {
        streams.serve((key, outlet) -> {
            int split = key.name().startsWith(MARK) ? key.name().indexOf(MARK, 1) + 1 : 0;
            String token = key.name().substring(0, split);
            var plain = new StreamKey(key.name().substring(split));
            Partition partition = partitionOfJob(plain);
            if (partition == null) return publisher.open(plain, outlet);
            return limited.open(to -> publisher.open(plain, to), outlet, () -> limit(partition, token));
        });
    }

    @Override
    public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
        Partition partition = partitionOfJob(key);
        if (partition == null) return streams.subscribe(key, from, senders, sink);
        var subscription = new Fenced(partition.query(), key, from, senders, sink);
        subscriptions.add(subscription);
        return subscription;
    }

    private @Nullable Partition partitionOfJob(StreamKey key) {
        return StreamName.parse(key) instanceof StreamName name
                        && tokens.containsKey(name.partition().query())
                ? name.partition()
                : null;
    }

    private long limit(Partition partition, String token) {
        if (token.equals(tokens.get(partition.query()))) return Query.OPEN;
        Dataflow flow = Objects.requireNonNull(dataflow);
        if (!(flow.catalog().findJob(partition.query()) instanceof SharedJob job)) return 0;
        return job.members().stream()
                .mapToLong(id -> flow.query(id) instanceof Query member ? Horizons.limit(member, partition.stage()) : 0)
                .min()
                .orElse(0);
    }

    private static String token(SharedJob job, Dataflow flow) {
        List<Long> limits = job.members().stream()
                .map(id -> flow.query(id) instanceof Query member ? Horizons.limit(member) : 0L)
                .toList();
        if (limits.stream().allMatch(limit -> limit == Query.OPEN)) return "";
        return MARK
                + Digest.of(new WireWriter().list(limits, WireWriter::varint).toBytes())
                + MARK;
    }

    /** A subscription that is made again, from where it stands, whenever its job's token changes. */
    private final class Fenced implements Subscription, Sink {
        private final long job;
        private final StreamKey key;
        private final Sink sink;
        private String token;
        private Subscription current;
        private List<NodeId> senders;
        private long next;
        private long allowedBefore;
        private long neededFrom;
        private boolean isProtected;

        Fenced(long job, StreamKey key, long from, List<NodeId> senders, Sink sink) {
            this.job = job;
            this.key = key;
            this.senders = senders;
            this.sink = sink;
            next = from;
            token = tokens.getOrDefault(job, "");
            current = streams.subscribe(new StreamKey(token + key.name()), next, senders, this);
        }

        void renew() {
            String newer = tokens.getOrDefault(job, token);
            if (newer.equals(token)) return;
            token = newer;
            current.close();
            current = streams.subscribe(new StreamKey(token + key.name()), next, senders, this);
            current.neededFrom(neededFrom);

            current.protect(isProtected);
            if (allowedBefore > next) current.allowBefore(allowedBefore);
        }

        @Override
        public void allowBefore(long window) {
            allowedBefore = Math.max(allowedBefore, window);
            current.allowBefore(window);
        }

        @Override
        public void skipTo(long window) {
            next = Math.max(next, window);
            current.skipTo(window);
        }

        @Override
        public void neededFrom(long window) {
            neededFrom = window;
            current.neededFrom(window);
        }

        @Override
        public void protect(boolean changed) {
            isProtected = changed;
            current.protect(changed);
        }

        @Override
        public void senders(List<NodeId> changed) {
            senders = changed;
            current.senders(changed);
        }

        @Override
        public void close() {
            subscriptions.remove(this);
            current.close();
        }

        @Override
        public void frame(long window, byte[] frame) {
            next = window + 1;
            sink.frame(window, frame);
        }

        @Override
        public void guess(long window, byte[] frame) {
            sink.guess(window, frame);
        }

        @Override
        public void mismatch(long window, NodeId one, NodeId other) {
            sink.mismatch(window, one, other);
        }

        @Override
        public void gone(long window) {
            sink.gone(window);
        }
    }
}
