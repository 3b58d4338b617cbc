package dev.braid.history.keep;

import dev.braid.cluster.NodeId;
import dev.braid.history.link.Calls;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks other nodes about their pieces, and answers them. */
public final class Peers {
    /** Asks for bytes of the newest piece that overlaps a span, and is of a version from {@code firstVersion} on. */
    record Request(Shelf shelf, long firstVersion, Span span, long offset) {}

    /** A chunk is the last if it is not full. There is no piece if the peer has none. */
    record Chunk(@Nullable Piece piece, byte[] bytes) {}

    private static final Duration SHORT_WAIT = Duration.ofSeconds(4);

    private final Calls calls;
    private final Archives archives;

    public Peers(Calls calls, Archives archives) {
        this.calls = calls;
        this.archives = archives;
        calls.serve(
                Calls.Kind.PIECE,
                (in, reply) ->
                        reply.accept(answer(new Request(Shelf.read(in), in.varint(), Span.read(in), in.varint()))));
        calls.serve(
                Calls.Kind.LACKING,
                (in, reply) -> reply.accept(new WireWriter()
                        .list(lackingHere(Shelf.read(in), Span.read(in)), (out, span) -> span.writeTo(out))));
    }

    /** The parts of a span that a peer is not known to have. */
    public List<Span> lackingAt(NodeId peer, Shelf shelf, Span span) throws InterruptedException {
        WireReader reply =
                calls.ask(peer, Calls.Kind.LACKING, span.writeTo(shelf.writeTo(new WireWriter())), SHORT_WAIT);
        return reply == null ? List.of(span) : reply.list(Span::read);
    }

    /** Null if the peer doesn't answer in time. */
    @Nullable
    Chunk ask(NodeId peer, Request request, long waitSeconds) throws InterruptedException {
        WireWriter out = request.span
                .writeTo(request.shelf.writeTo(new WireWriter()).varint(request.firstVersion))
                .varint(request.offset);
        WireReader reply = calls.ask(peer, Calls.Kind.PIECE, out, Duration.ofSeconds(waitSeconds));
        return reply == null ? null : new Chunk(Piece.named(reply.text()), reply.bytes());
    }

    private List<Span> lackingHere(Shelf shelf, Span span) {
        try {
            return archives.of(shelf).lacking(span);
        } catch (IOException _) {
            return List.of(span);
        }
    }

    private WireWriter answer(Request request) {
        Chunk chunk;
        try {
            chunk = find(request);
        } catch (IOException _) {
            // The piece has just been replaced, or the disk fails. The peer asks elsewhere, and later again.
            chunk = new Chunk(null, new byte[0]);
        }
        return new WireWriter()
                .text(chunk.piece() instanceof Piece piece ? piece.name() : "")
                .bytes(chunk.bytes());
    }

    private Chunk find(Request request) throws IOException {
        Archive archive = archives.of(request.shelf());
        for (Piece piece : archive.pieces().reversed()) {
            if (!piece.span().overlaps(request.span()) || piece.version() < request.firstVersion()) continue;
            if (request.offset() == 0 && !archive.verify(piece)) continue;
            try (InputStream in = Files.newInputStream(archive.pathOf(piece))) {
                in.skipNBytes(request.offset());
                return new Chunk(piece, in.readNBytes(Calls.CHUNK_BYTES));
            }
        }
        return new Chunk(null, new byte[0]);
    }
}
