package dev.braid.history.keep;

import dev.braid.cluster.NodeId;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Span;
import dev.braid.overlay.Messenger;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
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
import org.jspecify.annotations.Nullable;

/** Asks other nodes for pieces, and answers them, a chunk at a time and on bandwidth that is left over. */
final class Peers implements AutoCloseable {
    static final int CHUNK_BYTES = 512 << 10;

    private static final int MOST_WAITING_REQUESTS = 16;

    /** Asks for bytes of the newest piece that overlaps a span, and is of a version from {@code firstVersion} on. */
    record Request(String query, long firstVersion, Span span, long offset) {}

    /** A chunk is the last if it is not full. There is no piece if the peer has none. */
    record Chunk(@Nullable Piece piece, byte[] bytes) {}

    private final Executor loop;
    private final Messenger messenger;
    private final Archives archives;
    private final Map<Long, CompletableFuture<Chunk>> awaited = new ConcurrentHashMap<>();

    /** So that a reply to an earlier process is not taken for this one's. */
    private final AtomicLong ids = new AtomicLong(ThreadLocalRandom.current().nextLong());

    private final ThreadPoolExecutor server = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MOST_WAITING_REQUESTS),
            Thread.ofPlatform().daemon().name("history-peers").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /** Call on the loop. */
    Peers(Executor loop, Messenger messenger, Archives archives) {
        this.loop = loop;
        this.messenger = messenger;
        this.archives = archives;
        messenger.listen(Messenger.Channel.HISTORY, this::receive);
    }

    /** Null if the peer doesn't answer in time. */
    @Nullable
    Chunk ask(NodeId peer, Request request, long waitSeconds) throws InterruptedException {
        long id = ids.incrementAndGet();
        var reply = new CompletableFuture<Chunk>();
        awaited.put(id, reply);
        var out = new WireWriter().i64(id).bool(true).text(request.query()).varint(request.firstVersion());
        send(peer, out.i64(request.span().from()).i64(request.span().to()).varint(request.offset()));
        try {
            return reply.get(waitSeconds, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException _) {
            return null;
        } finally {
            awaited.remove(id);
        }
    }

    @Override
    public void close() {
        server.shutdownNow();
    }

    private void receive(NodeId from, byte[] message) {
        var in = new WireReader(message);
        long id = in.i64();
        if (in.bool()) {
            var request = new Request(in.text(), in.varint(), new Span(in.i64(), in.i64()), in.varint());
            server.execute(() -> answer(from, id, request));
        } else if (awaited.get(id) instanceof CompletableFuture<Chunk> reply)
            reply.complete(new Chunk(Piece.named(in.text()), in.bytes()));
    }

    private void answer(NodeId to, long id, Request request) {
        Chunk chunk;
        try {
            chunk = find(request);
        } catch (IOException _) {
            // The piece has just been replaced, or the disk fails. The peer asks elsewhere, and later again.
            chunk = new Chunk(null, new byte[0]);
        }
        String name = chunk.piece() instanceof Piece piece ? piece.name() : "";
        send(to, new WireWriter().i64(id).bool(false).text(name).bytes(chunk.bytes()));
    }

    private Chunk find(Request request) throws IOException {
        Archive archive = archives.of(request.query());
        for (Piece piece : archive.pieces().reversed()) {
            if (!piece.span().overlaps(request.span()) || piece.version() < request.firstVersion()) continue;
            if (request.offset() == 0 && !archive.verify(piece)) continue;
            try (InputStream in = Files.newInputStream(archive.pathOf(piece))) {
                in.skipNBytes(request.offset());
                return new Chunk(piece, in.readNBytes(CHUNK_BYTES));
            }
        }
        return new Chunk(null, new byte[0]);
    }

    private void send(NodeId to, WireWriter message) {
        byte[] bytes = message.toBytes();
        loop.execute(() -> messenger.send(to, Messenger.Channel.HISTORY, Messenger.Priority.CATCH_UP, bytes));
    }
}
