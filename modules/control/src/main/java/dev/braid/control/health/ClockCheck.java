package dev.braid.control.health;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Gives the time by this node's clock, unless most of the nearest nodes agree on another. It needs neither a placer nor a seat in a trio.
 * Clocks are compared by their origins: what each would have said when this node's monotonic clock read zero.
 */
public final class ClockCheck {
    private static final int WITNESSES = 4;
    private static final long TOLERANCE_MILLIS = 250;
    private static final long VALID_NANOS = Seconds.nanos(30);
    private static final long ASK_NANOS = Seconds.nanos(0.25);

    /** Counted in rounds, so that a node which has stood still asks again before it gives up. */
    private static final int MOST_ROUNDS = 8;

    /** The bounds of a clock's origin, which lie a round trip apart. */
    private record Origin(long earliest, long latest) {
        boolean fits(long origin) {
            return origin >= earliest - TOLERANCE_MILLIS && origin <= latest + TOLERANCE_MILLIS;
        }
    }

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final List<LongConsumer> waiting = new ArrayList<>();
    private final Map<NodeId, Origin> heard = new LinkedHashMap<>();
    private List<NodeId> witnesses = List.of();
    private long polls;
    private long validUntilNanos;
    private long checkedOrigin;
    private long errorMillis;

    public ClockCheck(Loop loop, ControlChannel channel, CatalogStore store) {
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        validUntilNanos = loop.nanos();
        channel.on(
                MessageKind.TIME_REQUEST,
                received -> channel.send(
                        received.from(),
                        channel.start(MessageKind.TIME_REPLY)
                                .i64(received.body().i64())
                                .i64(loop.wallMillis())));
        channel.on(MessageKind.TIME_REPLY, this::hear);
    }

    /** The reply comes within seconds, and at once if the clock has run evenly since it was last checked. */
    public void read(LongConsumer reply) {
        if (store.encoded() == null || !store.state().topology().contains(channel.self()))
            reply.accept(loop.wallMillis());
        else if (loop.nanos() - validUntilNanos < 0 && Math.abs(ownOrigin() - checkedOrigin) <= TOLERANCE_MILLIS)
            reply.accept(loop.wallMillis() - errorMillis);
        else {
            waiting.add(reply);
            if (waiting.size() > 1) return;
            heard.clear();
            witnesses = nearest(store.state().topology());
            ask(++polls, 0);
        }
    }

    private List<NodeId> nearest(Topology topology) {
        Site home = topology.siteOf(channel.self());
        return Stream.concat(Stream.of(home), topology.nearestTo(home).stream())
                .flatMap(site -> site.nodes().stream().map(Node::id))
                .filter(node -> !node.equals(channel.self()))
                .distinct()
                .limit(WITNESSES)
                .toList();
    }

    private void ask(long poll, int round) {
        if (poll != polls || waiting.isEmpty()) return;
        if (round == MOST_ROUNDS || witnesses.size() < 2) {
            conclude();
            return;
        }
        loop.schedule(ASK_NANOS, () -> ask(poll, round + 1));
        for (NodeId witness : witnesses)
            channel.send(witness, channel.start(MessageKind.TIME_REQUEST).i64(loop.nanos()));
    }

    private void hear(ControlChannel.Message received) {
        long askedNanos = received.body().i64();
        long millis = received.body().i64();
        if (waiting.isEmpty() || !witnesses.contains(received.from())) return;
        heard.put(
                received.from(),
                new Origin(millis - Seconds.toMillis(loop.nanos()), millis - Seconds.toMillis(askedNanos)));
        long agreeing = heard.values().stream()
                .filter(origin -> origin.fits(ownOrigin()))
                .count();
        if (heard.size() == witnesses.size() || 2 * agreeing >= witnesses.size()) conclude();
    }

    private long ownOrigin() {
        return loop.wallMillis() - Seconds.toMillis(loop.nanos());
    }

    private void conclude() {
        checkedOrigin = ownOrigin();
        heard.put(channel.self(), new Origin(checkedOrigin, checkedOrigin));
        var median = new Origin(
                MedianClock.of(heard.values().stream().mapToLong(Origin::earliest), heard.size())
                        .earliest(),
                MedianClock.of(heard.values().stream().mapToLong(Origin::latest), heard.size())
                        .latest());
        // A time that is a little early would leave out the newest window. One that is a little late only waits.
        errorMillis = median.fits(checkedOrigin) ? 0 : checkedOrigin - median.latest();
        validUntilNanos = loop.nanos() + VALID_NANOS;
        List<LongConsumer> replies = List.copyOf(waiting);
        waiting.clear();
        replies.forEach(reply -> reply.accept(loop.wallMillis() - errorMillis));
    }
}
