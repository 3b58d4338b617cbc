package dev.braid.ingest.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Requests;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;

/** Requests and replies outside sessions, for transfers that are large or come from outside the trio. */
public final class Calls implements Caller {
    /** Sent by ordinal: add at the end. */
    public enum Request {
        COMPARE,
        LIST,
        PULL,
        SAVE,
        EXPORT,
        EXPORT_PAGE,
        /** How far a node that forwards batches has read, and when it last lost a request. */
        READ_THROUGH,
        /** The fence of a peer that the asker shuts out. */
        FENCE,
        /** Whether a member is prepared for a move of buckets, and how far it has sealed. */
        MOVE,
        /** Some bytes of a large batch. */
        PIECE,
        /** A range of a large batch that is about to be forwarded. */
        PARCEL,
        /** A range of the large batch that ended a page of an export. */
        EXPORT_RANGE,
        /** Whether a member could take a batch now. */
        STORING,
        /** A heads-up that has reached a node outside its source's trio. */
        HEADS_UP,
        /** A mark that a sender has shown to a node outside its trio. */
        ECHO,
        /** A member leaves a mark with a node outside its trio. */
        WITNESS;

        /** Whether only the members of one shard ask it of each other, on that shard's loop. */
        public boolean isBetweenPeers() {
            return this == COMPARE || this == LIST || this == PULL || this == PIECE || this == FENCE;
        }
    }

    /** Answers requests, at once or later or never. */
    public interface Server {
        void serve(NodeId from, String shard, Request request, WireReader in, Consumer<WireWriter> reply);
    }

    private static final Request[] REQUESTS = Request.values();
    private static final Messenger.Priority[] PRIORITIES = Messenger.Priority.values();

    private record Waiting(NodeId to, Consumer<WireReader> replied, Runnable failed) {}

    private final Messenger messenger;
    private final NodeId self;
    private final Server server;
    private final Requests<Waiting> waiting;

    public Calls(Loop loop, Messenger messenger, NodeId self, Server server) {
        this.self = self;
        this.server = server;
        waiting = new Requests<>(loop);
        this.messenger = messenger;
    }

    /** Where a request goes, and how long to wait for it. */
    public record Target(NodeId node, String shard, Messenger.Priority priority, long timeoutNanos) {}

    @Override
    public void call(Target to, Request request, WireWriter content, Consumer<WireReader> replied, Runnable failed) {
        // A node can be in two trios that ask each other.
        if (to.node.equals(self)) {
            server.serve(
                    self,
                    to.shard,
                    request,
                    new WireReader(content.toBytes()),
                    answer -> replied.accept(new WireReader(answer.toBytes())));
            return;
        }
        waiting.start(
                new Waiting(to.node, replied, failed),
                1,
                to.timeoutNanos,
                id -> send(to, id, request, content),
                failed);
    }

    /** Sends another node a request that has no reply. */
    public void tell(NodeId node, String shard, Request request, WireWriter content) {
        send(new Target(node, shard, Messenger.Priority.LIVE, 0), 0, request, content);
    }

    private void send(Target to, long id, Request request, WireWriter content) {
        WireWriter out = Envelope.REQUEST.begin(64).i64(id).text(to.shard);
        out.u8(request.ordinal()).u8(to.priority.ordinal());
        messenger.send(to.node, Messenger.Channel.INGEST, to.priority, out.toBytes(content.array(), content.size()));
    }

    public void receiveRequest(NodeId from, WireReader in) {
        long id = in.i64();
        String shard = in.text();
        Request request = in.oneOf(REQUESTS);
        Messenger.Priority priority = in.oneOf(PRIORITIES);
        server.serve(from, shard, request, in, content -> {
            WireWriter out = Envelope.REPLY.begin(16).i64(id);
            messenger.send(from, Messenger.Channel.INGEST, priority, out.toBytes(content.array(), content.size()));
        });
    }

    public void receiveReply(NodeId from, WireReader in) {
        long id = in.i64();
        Waiting call = waiting.peek(id);
        if (call == null || !call.to.equals(from)) return;
        waiting.finish(id);
        try {
            call.replied.accept(in);
        } catch (MalformedException e) {
            call.failed.run();
            throw e;
        }
    }
}
