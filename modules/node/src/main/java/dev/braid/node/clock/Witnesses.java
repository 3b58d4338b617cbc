package dev.braid.node.clock;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.overlay.Messenger;
import dev.braid.platform.NodeClock;
import dev.braid.platform.Platform;
import dev.braid.platform.Uptime;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Reads the clocks of a few nodes of this site and the nearest others, and answers theirs. */
final class Witnesses {
    private static final int AT_HOME = 2, IN_ALL = 5;

    /** A slower answer says too little about when it was given. */
    private static final long LONGEST_ANSWER_NANOS = 1_500_000_000;

    /**
     * A witness's clocks.
     *
     * @param nanos about when, by this node's monotonic clock
     */
    record Reading(long nanos, Uptime uptime, long millis, long systemMillis, boolean provisional) {}

    private final Platform platform;
    private final NodeId self;
    private final Messenger messenger;
    private final BooleanSupplier isProvisional;
    private final BiConsumer<NodeId, Reading> heard;
    private List<NodeId> chosen = List.of();

    Witnesses(
            Platform platform,
            NodeId self,
            Messenger messenger,
            BooleanSupplier isProvisional,
            BiConsumer<NodeId, Reading> heard) {
        this.platform = platform;
        this.self = self;
        this.messenger = messenger;
        this.isProvisional = isProvisional;
        this.heard = heard;
        messenger.listen(Messenger.Channel.CLOCK, this::receive);
    }

    List<NodeId> all() {
        return chosen;
    }

    /** Each node begins at another place in a site's list, which spreads the questions. */
    void choose(Topology topology) {
        Site home = topology.siteOf(self);
        int place = home.nodes().stream().map(Node::id).toList().indexOf(self);
        List<NodeId> mates = othersAt(home, place);
        var nodes = new ArrayList<>(mates.subList(0, Math.min(AT_HOME, mates.size())));
        for (Site site : topology.nearestTo(home)) if (nodes.size() < IN_ALL) nodes.addAll(othersAt(site, place));
        nodes.addAll(mates);
        chosen = nodes.stream().distinct().limit(IN_ALL).toList();
    }

    void ask(NodeId witness) {
        send(witness, new WireWriter().bool(false).i64(platform.loop().nanos()));
    }

    private List<NodeId> othersAt(Site site, int place) {
        var nodes = new ArrayList<>(site.nodes().stream().map(Node::id).toList());
        Collections.rotate(nodes, -place);
        nodes.remove(self);
        return nodes;
    }

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        boolean isAnswer = in.bool();
        long askedNanos = in.i64();
        if (!isAnswer) {
            answer(from, askedNanos);
            return;
        }
        long tookNanos = platform.loop().nanos() - askedNanos;
        var reading =
                new Reading(askedNanos + tookNanos / 2, new Uptime(in.i64(), in.i64()), in.i64(), in.i64(), in.bool());
        if (tookNanos >= 0 && tookNanos <= LONGEST_ANSWER_NANOS && chosen.contains(from)) heard.accept(from, reading);
    }

    private void answer(NodeId asker, long askedNanos) {
        Uptime uptime = platform.host().uptime();
        NodeClock clock = platform.loop().clock();
        long millis = clock.millis();
        var out = new WireWriter().bool(true).i64(askedNanos).i64(uptime.boot()).i64(uptime.millis());
        send(asker, out.i64(millis).i64(millis + clock.ignoredMillis()).bool(isProvisional.getAsBoolean()));
    }

    private void send(NodeId to, WireWriter message) {
        messenger.send(to, Messenger.Channel.CLOCK, Messenger.Priority.CONTROL, message.toBytes());
    }
}
