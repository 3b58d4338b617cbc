package dev.braid.history.sites;

import dev.braid.cluster.NodeId;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.link.Downloads;
import dev.braid.history.link.PeerRequests;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleConsumer;

/** Has another node's {@link OrderServer} make a file. The request is sent again and again until that is ready, which keeps the work alive. */
public final class Order implements AutoCloseable {
    private static final Duration SILENCE = OrderServer.POLL_TIME.plusMillis(2500);

    /** How a reply begins. After it come the progress, the file's size, or the cause and reason. */
    enum State {
        WORKING,
        READY,
        REFUSED
    }

    private final long id = ThreadLocalRandom.current().nextLong();
    private final PeerRequests calls;
    private final NodeId peer;
    private final Caps caps;

    public Order(PeerRequests calls, NodeId peer, Caps caps) {
        this.calls = calls;
        this.peer = peer;
        this.caps = caps;
    }

    /** Returns the file's size, once it is ready. */
    public long place(PeerRequests.Kind kind, WireWriter wish, DoubleConsumer progress) throws InterruptedException {
        WireWriter request = new WireWriter().i64(id).raw(wish.toBytes());
        // One that has begun is given longer, since its replies queue behind others' results.
        for (Duration wait = SILENCE; ; wait = SILENCE.plus(caps.patience())) {
            if (!(calls.ask(peer, kind, request, wait) instanceof WireReader reply)) throw silent();
            switch (reply.oneOf(State.values())) {
                case WORKING -> progress.accept(Double.longBitsToDouble(reply.i64()));
                case REFUSED -> throw new Unanswered(reply.oneOf(Cause.values()), reply.text());
                case READY -> {
                    return reply.varint();
                }
            }
        }
    }

    public void download(long size, OutputStream out) throws IOException, InterruptedException {
        var result = new Downloads.Remote(peer, PeerRequests.Kind.ORDER_BYTES, new WireWriter().i64(id), size);
        switch (calls.downloads.fetch(result, out, SILENCE.plus(caps.patience()), caps.time())) {
            case WHOLE -> {}
            case GONE, SILENCE -> throw silent();
            case TOO_SLOW -> throw PartMaker.tooSlow(size, caps.time());
        }
    }

    @Override
    public void close() {
        calls.tell(peer, PeerRequests.Kind.ORDER_END, new WireWriter().i64(id));
    }

    private static Unanswered silent() {
        return new Unanswered(Cause.UNAVAILABLE, "it doesn't answer");
    }
}
