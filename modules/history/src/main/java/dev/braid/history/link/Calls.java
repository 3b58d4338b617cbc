package dev.braid.history.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
public final class Calls implements AutoCloseable {
    /** Files go in parts of this size. */
    public static final int CHUNK_BYTES = 512 << 10;

    private static final int MOST_WAITING_REQUESTS = 256;

    /** Beyond this, chunks are dropped, and asked for again. */
    private static final int MOST_UNSENT_BYTES = 32 << 20;

    private static final int SMALL_BYTES = 4096;

    /** What a request is for. */
    public enum Kind {
        PIECE,
        LACKING,
        PART,
        PART_BYTES,
        PART_END
    }

    /** Answers requests of one kind, on a thread that all kinds share. */
    public interface Server {
        void serve(WireReader request, Consumer<WireWriter> reply);
    }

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
    public Calls(Executor loop, Messenger messenger) {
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
        List<WireReader> replies = askAtOnce(peer, kind, List.of(request), wait);
        return replies.isEmpty() ? null : replies.getFirst();
    }

    /** The replies in order, up to the first that doesn't come in time. */
    public List<WireReader> askAtOnce(NodeId peer, Kind kind, List<WireWriter> requests, Duration wait)
            throws InterruptedException {
        long firstId = ids.addAndGet(requests.size()) - requests.size() + 1;
        var coming = new ArrayList<CompletableFuture<WireReader>>();
        for (WireWriter request : requests) {
            long id = firstId + coming.size();
            coming.add(new CompletableFuture<>());
            awaited.put(id, coming.getLast());
            send(peer, headOf(id, kind), request);
        }
        var replies = new ArrayList<WireReader>();
        try {
            for (CompletableFuture<WireReader> reply : coming)
                replies.add(reply.get(wait.toMillis(), TimeUnit.MILLISECONDS));
            return replies;
        } catch (ExecutionException | TimeoutException _) {
            return replies;
        } finally {
            for (int i = 0; i < coming.size(); i++) awaited.remove(firstId + i);
        }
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
