package dev.braid.history.link;

import com.github.luben.zstd.Zstd;
import dev.braid.cluster.NodeId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies files from other nodes, in compressed chunks. The overlay speeds a sender up only while it always has something to send, so
 * the next chunks are asked for before the last have come.
 */
public final class Downloads {
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int MOST_CHUNKS_OF_ALL = 32;
    private static final int LEAST_CHUNKS_AHEAD = 2, MOST_CHUNKS_AHEAD = 16;
    private static final int ZSTD_LEVEL = 1;

    /** How a download ended. */
    public enum Outcome {
        WHOLE,
        GONE,
        SILENCE,
        TOO_SLOW
    }

    /** A file at a peer, whose {@link Source} for this kind knows the name. */
    public record Remote(NodeId peer, PeerRequests.Kind kind, WireWriter name, long size) {}

    /** Finds the files of one kind. */
    public interface Source {
        @Nullable
        Path find(WireReader name) throws IOException;
    }

    private final PeerRequests calls;
    private final Semaphore room = new Semaphore(MOST_CHUNKS_OF_ALL, true);

    Downloads(PeerRequests calls) {
        this.calls = calls;
    }

    public void serve(PeerRequests.Kind kind, Source source) {
        calls.serve(kind, (in, reply) -> reply.accept(new WireWriter().bytes(chunk(in.varint(), source, in))));
    }

    /** It asks again after one silence, and gives up after two in a row, or once the whole has taken too long. */
    public Outcome fetch(Remote file, OutputStream out, Duration silence, Duration mostTime)
            throws IOException, InterruptedException {
        long sinceNanos = System.nanoTime();
        var asked = new ArrayDeque<PeerRequests.Call>();
        var arrivalNanos = new ArrayDeque<Long>();
        try {
            for (long offset = 0; offset < file.size; offset += CHUNK_BYTES) {
                long nowNanos = System.nanoTime();
                if (nowNanos - sinceNanos > mostTime.toNanos()) return Outcome.TOO_SLOW;
                // About a second's worth waits at the peer, so that its other replies aren't held up on a narrow link.
                arrivalNanos.removeIf(nanos -> nowNanos - nanos > TimeUnit.SECONDS.toNanos(1));
                askAhead(file, offset, Math.min(LEAST_CHUNKS_AHEAD + arrivalNanos.size(), MOST_CHUNKS_AHEAD), asked);
                if (asked.getFirst().await(silence) == null) asked.getFirst().send();
                if (!(asked.getFirst().await(silence) instanceof WireReader reply)) return Outcome.SILENCE;
                end(asked.removeFirst());
                byte[] chunk = reply.bytes();
                if (chunk.length == 0) return Outcome.GONE;
                byte[] bytes = Zstd.decompress(chunk, CHUNK_BYTES);
                if (bytes.length != Math.min(CHUNK_BYTES, file.size - offset)) return Outcome.GONE;
                out.write(bytes);
                arrivalNanos.add(System.nanoTime());
            }
        } finally {
            asked.forEach(this::end);
        }
        return Outcome.WHOLE;
    }

    /** It waits for room only if it has nothing under way, or downloads could wait for each other. */
    private void askAhead(Remote file, long offset, int chunks, ArrayDeque<PeerRequests.Call> asked)
            throws InterruptedException {
        for (long next = offset + (long) asked.size() * CHUNK_BYTES;
                next < file.size && asked.size() < chunks;
                next += CHUNK_BYTES) {
            if (!room.tryAcquire(asked.isEmpty() ? Long.MAX_VALUE : 0, TimeUnit.NANOSECONDS)) return;
            asked.add(calls.begin(
                    file.peer, file.kind, new WireWriter().varint(next).raw(file.name.toBytes())));
        }
    }

    private void end(PeerRequests.Call call) {
        call.close();
        room.release();
    }

    /** Empty if the file is gone, or its disk fails. */
    private static byte[] chunk(long offset, Source source, WireReader name) {
        try {
            if (!(source.find(name) instanceof Path file)) return new byte[0];
            try (InputStream in = Files.newInputStream(file)) {
                in.skipNBytes(offset);
                return Zstd.compress(in.readNBytes(CHUNK_BYTES), ZSTD_LEVEL);
            }
        } catch (IOException _) {
            return new byte[0];
        }
    }
}
