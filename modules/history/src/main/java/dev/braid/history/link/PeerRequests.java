package dev.braid.history.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Requests to other nodes' histories, and their replies, on bandwidth that is left over. Either may be lost. */
public final class PeerRequests implements AutoCloseable {

    private static final int MOST_WAITING_REQUESTS = 256;

    /** Beyond this, chunks are dropped, and asked for again. */
    private static final int MOST_UNSENT_BYTES = 32 << 20;

    private static final int SMALL_BYTES = 4096;

    /** What a request is for. */
    public enum Kind {
        PIECE,
        PIECE_BYTES,
        LACKING,
        OFFER,
        PART,
        QUESTION,
        ORDER_BYTES,
        ORDER_END,
        MACHINE
    }

    /** Answers requests of one kind, on a thread that all kinds share. */
    public interface Server {
        void serve(WireReader request, Consumer<WireWriter> reply);
    }

    /** A request whose reply is taken until it is closed. */
    final class Call implements AutoCloseable {
        private final long id = ids.incrementAndGet();
        private final CompletableFuture<WireReader> reply = new CompletableFuture<>();
        private final NodeId peer;
        private final Kind kind;
        private final WireWriter request;

        private Call(NodeId peer, Kind kind, WireWriter request) {
            this.peer = peer;
            this.kind = kind;
            this.request = request;
        }

        /** If it is sent again, the first reply counts. */
        void send() {
            PeerRequests.this.send(peer, headOf(id, kind), request);
        }

        @Nullable
        WireReader await(Duration wait) throws InterruptedException {
            try {
                return reply.get(wait.toMillis(), TimeUnit.MILLISECONDS);
            } catch (ExecutionException | TimeoutException _) {
                return null;
            }
        }

        @Override
        public void close() {
            awaited.remove(id);
        }
    }

    public final Downloads downloads = new Downloads(this);

    private final Executor loop;
    private final Messenger messenger;
    private final Map<Kind, Server> servers = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<WireReader>> awaited = new ConcurrentHashMap<>();

    private final AtomicLong unsentBytes = new AtomicLong();

    /** So that a reply to an earlier process is not taken for this one's. */
    private final AtomicLong ids = new AtomicLong(ThreadLocalRandom.current().nextLong());

    private final ThreadPoolExecutor thread = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MOST_WAITING_REQUESTS),
            Thread.ofPlatform().daemon().name("history-calls").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /** Call on the loop. */
    public PeerRequests(Executor loop, Messenger messenger) {
        this.loop = loop;
        this.messenger = messenger;
        messenger.listen(Messenger.Channel.HISTORY, this::receive);
    }

    public void serve(Kind kind, Server server) {
        servers.put(kind, server);
    }

    /** Null if the peer doesn't answer in time. */
    public @Nullable WireReader ask(NodeId peer, Kind kind, WireWriter request, Duration wait)
            throws InterruptedException {
        try (Call call = begin(peer, kind, request)) {
            return call.await(wait);
        }
    }

    Call begin(NodeId peer, Kind kind, WireWriter request) {
        var call = new Call(peer, kind, request);
        awaited.put(call.id, call.reply);
        call.send();
        return call;
    }

    public void tell(NodeId peer, Kind kind, WireWriter request) {
        send(peer, headOf(ids.incrementAndGet(), kind), request);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private static WireWriter headOf(long id, Kind kind) {
        return new WireWriter().i64(id).bool(true).u8(kind.ordinal());
    }

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        long id = in.i64();
        if (in.bool()) {
            if (servers.get(in.oneOf(Kind.values())) instanceof Server server)
                thread.execute(() -> server.serve(
                        in, reply -> send(from, new WireWriter().i64(id).bool(false), reply)));
        } else if (awaited.get(id) instanceof CompletableFuture<WireReader> reply) reply.complete(in);
    }

    private void send(NodeId to, WireWriter head, WireWriter body) {
        byte[] bytes = head.toBytes(body.array(), body.size());
        if (bytes.length > SMALL_BYTES && unsentBytes.get() > MOST_UNSENT_BYTES) return;
        unsentBytes.addAndGet(bytes.length);
        loop.execute(() -> messenger.send(
                to,
                Messenger.Channel.HISTORY,
                Messenger.Priority.CATCH_UP,
                bytes,
                () -> unsentBytes.addAndGet(-bytes.length)));
    }
}
