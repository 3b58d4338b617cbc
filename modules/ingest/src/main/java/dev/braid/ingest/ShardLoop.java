package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.closing.ReadThrough;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Envelope;
import dev.braid.ingest.store.FormerLogs;
import dev.braid.ingest.store.SyncedEnds;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Mailbox;
import dev.braid.platform.Platform;
import dev.braid.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A loop that runs the shards of one number, one for each of the node's trios. The first is the node's own, so that its hand-offs are plain
 * calls. Only this loop touches its members, calls and logs.
 */
final class ShardLoop {
    /** The hand-offs. Backlog gets the time that the rest leaves. */
    record Ways(Executor toShard, Executor backlogToShard, Executor toNode) {
        static final Ways DIRECT = new Ways(Runnable::run, Runnable::run, Runnable::run);

        static Ways between(Loop node, Loop shard) {
            return new Ways(
                    new Mailbox(node, shard, Mailbox.Pace.LIVE)::post,
                    new Mailbox(node, shard, Mailbox.Pace.BACKLOG)::post,
                    new Mailbox(shard, node, Mailbox.Pace.LIVE)::post);
        }
    }

    /** What all of a node's loops share. */
    record Common(
            NodeId self,
            long machine,
            LogBudget budget,
            SyncedEnds syncedEnds,
            AtomicLong cluster,
            AtomicBoolean doubtsCatalog,
            Consumer<Consumer<Boolean>> catalogCheck) {}

    final Common common;
    final Platform platform;
    final NodeId self;
    /** It leads to the same loop at other nodes. */
    final Messenger messenger;

    final Calls calls;
    final ReadThrough readThrough;
    final LogBudget budget;
    final FormerLogs formerLogs;
    final Map<String, TrioMember> members = new HashMap<>();

    private final Ways ways;

    /** @param outsiders serves the requests that don't come from a shard's peers */
    ShardLoop(
            Platform platform,
            Common common,
            Messenger messenger,
            ReadThrough readThrough,
            Ways ways,
            Calls.Server outsiders) {
        this.platform = platform;
        this.common = common;
        self = common.self;
        this.messenger = messenger;
        this.readThrough = readThrough;
        budget = common.budget;
        this.ways = ways;
        formerLogs = new FormerLogs(platform.disk());
        calls = new Calls(platform.loop(), messenger, self, (from, shard, request, in, reply) -> {
            if (!request.isBetweenPeers()) outsiders.serve(from, shard, request, in, reply);
            else if (members.get(shard) instanceof TrioMember member) member.servePeer(from, request, in, reply);
        });
        messenger.listen(Messenger.Channel.INGEST, this::receive);
    }

    boolean isNodesOwn() {
        return ways.equals(Ways.DIRECT);
    }

    /** On the node's loop. */
    void toShard(Runnable task) {
        ways.toShard.execute(task);
    }

    /** On the node's loop. */
    void backlogToShard(Runnable task) {
        ways.backlogToShard.execute(task);
    }

    /** On this loop. */
    void toNode(Runnable task) {
        ways.toNode.execute(task);
    }

    /** On this loop. See {@link TrioIngest#confirmCatalogBy}. */
    void confirmCatalog(Consumer<Boolean> reply) {
        toNode(() -> common.catalogCheck.accept(onShard(reply)));
    }

    /** A callback for the node's loop to call, which runs on this one. */
    <T> Consumer<T> onShard(Consumer<T> callback) {
        return value -> toShard(() -> callback.accept(value));
    }

    /** A callback for this loop to call, which runs on the node's. */
    <T> Consumer<T> onNode(Consumer<T> callback) {
        return value -> toNode(() -> callback.accept(value));
    }

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        switch (Envelope.read(in)) {
            case SESSION -> {
                TrioMember member = members.get(in.text());
                if (member != null) member.receive(from, in);
            }
            case REQUEST -> calls.receiveRequest(from, in);
            case REPLY -> calls.receiveReply(from, in);
        }
    }
}
