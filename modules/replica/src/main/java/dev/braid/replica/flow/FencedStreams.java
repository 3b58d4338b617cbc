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
 * Keeps frames from nodes that have missed a change of a query's sites, or the end of a shared job's member, and takes none across a quarantine.
 *
 * <p>A version ends safely because every stage stops at its limit, so that a node with an old catalog gets no input past it. But stages go on
 * from one epoch to the next, and a job's go on for its other members. So a subscriber shows a fencing token, which says what it knows of
 * these, and gets only the windows before any that it may have wrong.
 */
public final class FencedStreams implements FrameStreams {
    /** Stands on both sides of a token, before the stream's name. */
    private static final String MARK = "~";

    /**
     * @param changedIn the catalog's version at the newest change of sites
     * @param limits a digest of the limits of a job's members, or 0 if they have none
     * @param quarantinedIn the quarantine that the node believes itself in, or 0. If that was lifted, it would still serve those who remain in it.
     */
    private record Token(long changedIn, long limits, long quarantinedIn) {
        static final Token NONE = new Token(0, 0, 0);

        static Token of(StreamKey key) {
            String[] words = key.name().substring(0, tokenLength(key)).split("[" + MARK + ".]", -1);
            try {
                return words.length == 5
                        ? new Token(Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3]))
                        : NONE;
            } catch (NumberFormatException _) {
                return NONE;
            }
        }

        StreamKey before(StreamKey key) {
            return equals(NONE)
                    ? key
                    : new StreamKey(MARK + changedIn + "." + limits + "." + quarantinedIn + MARK + key.name());
        }
    }

    private final FrameStreams streams;
    private final LimitedOutlets limited = new LimitedOutlets();
    private final Set<Fenced> subscriptions = new LinkedHashSet<>();
    private final Map<Long, Token> tokens = new HashMap<>();
    private @Nullable Dataflow dataflow;

    public FencedStreams(FrameStreams streams) {
        this.streams = streams;
    }

    static int tokenLength(StreamKey key) {
        return key.name().startsWith(MARK) ? key.name().indexOf(MARK, 1) + 1 : 0;
    }

    /** Call with a new catalog: before any replica hears of it, but after whatever gives windows to consoles has. */
    public void follow(Dataflow changed) {
        dataflow = changed;
        tokens.clear();
        for (Query query : changed.catalog().queries())
            tokens.put(query.id(), new Token(query.timeline().version(), 0, changed.quarantinedIn()));
        for (SharedJob job : changed.catalog().sharedJobs()) tokens.put(job.id(), token(job, changed));
        for (Fenced subscription : List.copyOf(subscriptions)) subscription.renew();
        limited.release();
    }

    @Override
    public void serve(Publisher publisher) {
        streams.serve((key, outlet) -> {
            var plain = new StreamKey(key.name().substring(tokenLength(key)));
            if (!(StreamName.parse(plain) instanceof StreamName name)) return publisher.open(plain, outlet);
            Token shown = Token.of(key);
            return limited.open(to -> publisher.open(plain, to), outlet, () -> limit(name.partition(), shown));
        });
    }

    @Override
    public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
        if (!(StreamName.parse(key) instanceof StreamName name)) return streams.subscribe(key, from, senders, sink);
        var subscription = new Fenced(name.partition(), key, from, senders, sink);
        subscriptions.add(subscription);
        return subscription;
    }

    @Override
    public void strain(Strain strain) {
        streams.strain(strain);
    }

    private long limit(Partition partition, Token shown) {
        if (!(tokens.get(partition.query()) instanceof Token own)) return 0;
        if (shown.equals(own)) return Query.OPEN;
        if (shown.quarantinedIn != 0 && shown.quarantinedIn != own.quarantinedIn) return 0;
        Dataflow flow = Objects.requireNonNull(dataflow);
        List<Long> ids = flow.catalog().findJob(partition.query()) instanceof SharedJob job
                ? job.members()
                : List.of(partition.query());
        long limit = Query.OPEN;
        for (long id : ids) {
            Query version = flow.query(id);
            if (version != null)
                limit = Math.min(
                        limit,
                        Horizons.atStage(
                                version, partition.stage(), version.timeline().knownBefore(shown.changedIn)));
            if (shown.limits != own.limits)
                limit = Math.min(limit, version == null ? 0 : Horizons.limit(version, partition.stage()));
        }
        return limit;
    }

    private static Token token(SharedJob job, Dataflow flow) {
        List<Long> limits = job.members().stream()
                .map(id -> flow.query(id) instanceof Query member ? Horizons.limit(member) : 0L)
                .toList();
        return new Token(
                job.members().stream()
                        .mapToLong(id -> flow.query(id) instanceof Query member
                                ? member.timeline().version()
                                : 0)
                        .reduce(0, Math::max),
                limits.stream().allMatch(limit -> limit == Query.OPEN)
                        ? 0
                        : Digest.of(new WireWriter()
                                        .list(limits, WireWriter::varint)
                                        .toBytes())
                                .high(),
                flow.quarantinedIn());
    }

    /** A subscription that is made again, from where it stands, whenever its token changes. */
    private final class Fenced implements Subscription, Sink {
        private final Partition partition;
        private final StreamKey key;
        private final Sink sink;
        private Token token;
        private Subscription current;
        private List<NodeId> senders;
        private List<NodeId> allowed;
        private long next;
        private long allowedBefore;
        private long neededFrom;
        private boolean isProtected;

        /** The allowed senders can't give the next window, but one in quarantine may. */
        private boolean isGoneAtAllowed;

        Fenced(Partition partition, StreamKey key, long from, List<NodeId> senders, Sink sink) {
            this.partition = partition;
            this.key = key;
            this.senders = senders;
            this.sink = sink;
            next = from;
            token = tokens.getOrDefault(partition.query(), Token.NONE);
            allowed = allowedSenders();
            current = streams.subscribe(token.before(key), next, allowed, this);
        }

        private List<NodeId> allowedSenders() {
            return dataflow == null ? senders : dataflow.allowedAmong(senders, partition);
        }

        void renew() {
            if (!allowed.equals(allowedSenders())) senders(senders);
            Token newer = tokens.getOrDefault(partition.query(), token);
            if (newer.equals(token)) return;
            token = newer;
            subscribeAgain();
        }

        private void subscribeAgain() {
            isGoneAtAllowed = false;
            current.close();
            current = streams.subscribe(token.before(key), next, allowed, this);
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
            allowed = allowedSenders();
            if (isGoneAtAllowed && allowed.equals(senders)) subscribeAgain();
            else current.senders(allowed);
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
        public void assembling(long bytes) {
            sink.assembling(bytes);
        }

        @Override
        public void mismatch(long window, NodeId one, NodeId other) {
            sink.mismatch(window, one, other);
        }

        @Override
        public void gone(long window) {
            if (allowed.equals(senders)) sink.gone(window);
            else isGoneAtAllowed = true;
        }
    }
}
