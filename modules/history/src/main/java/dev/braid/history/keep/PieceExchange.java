package dev.braid.history.keep;

import dev.braid.cluster.NodeId;
import dev.braid.history.link.Downloads;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks other nodes about their pieces, and answers them. */
public final class PieceExchange {
    /** Asks for the newest piece that overlaps a span, and is of a version from {@code firstVersion} on. */
    record Request(Shelf shelf, long firstVersion, Span span) {}

    /** There is no piece if the peer has none. */
    record Offer(@Nullable Piece piece, long size) {
        static final Offer NONE = new Offer(null, 0);
    }

    private static final Duration OFFER_LIFE = Duration.ofMinutes(10);
    private static final Duration SHORT_WAIT = Duration.ofSeconds(4);
    private static final Duration MOST_DOWNLOAD_TIME = Duration.ofDays(1);

    private final PeerRequests calls;
    private final Archives archives;
    private final NodeId self;
    private final Map<Shelf, Long> wantedFrom = new ConcurrentHashMap<>();

    /** When each node that has lost its seat last said that it has files of a shelf. */
    private final Map<Shelf, Map<NodeId, Long>> offeredAtNanos = new ConcurrentHashMap<>();

    public PieceExchange(NodeId self, LongSupplier machine, PeerRequests calls, Archives archives) {
        this.self = self;
        this.calls = calls;
        this.archives = archives;
        calls.serve(
                PeerRequests.Kind.PIECE,
                (in, reply) -> reply.accept(answer(new Request(Shelf.read(in), in.varint(), Span.read(in)))));
        calls.downloads.serve(PeerRequests.Kind.PIECE_BYTES, name -> {
            Archive archive = archives.of(Shelf.read(name));
            return Piece.named(name.text()) instanceof Piece piece ? archive.pathOf(piece) : null;
        });
        calls.serve(
                PeerRequests.Kind.LACKING,
                (in, reply) -> reply.accept(listOf(lackingHere(Shelf.read(in), Span.read(in)))));
        calls.serve(PeerRequests.Kind.MACHINE, (_, reply) -> reply.accept(new WireWriter().i64(machine.getAsLong())));
        calls.serve(PeerRequests.Kind.OFFER, (in, reply) -> {
            Shelf shelf = Shelf.read(in);
            Span wanted = Span.read(in).since(wantedFrom.getOrDefault(shelf, 0L));
            offersOf(shelf).put(new NodeId(in.text()), System.nanoTime());
            reply.accept(listOf(lackingHere(shelf, wanted)));
        });
    }

    /** The parts of a span that a peer is not known to have. */
    public List<Span> lackingAt(NodeId peer, Shelf shelf, Span span) throws InterruptedException {
        return askForGaps(peer, PeerRequests.Kind.LACKING, shelf, span);
    }

    /** The same without what has expired there. It also tells the peer that it can fetch from this node. */
    public List<Span> offer(NodeId peer, Shelf shelf, Span span) throws InterruptedException {
        return askForGaps(peer, PeerRequests.Kind.OFFER, shelf, span);
    }

    /** Offers of earlier windows are declined. */
    public void wantFrom(Shelf shelf, long window) {
        wantedFrom.put(shelf, window);
    }

    /** Null if the peer doesn't answer in time. */
    public @Nullable Long machineOf(NodeId peer) throws InterruptedException {
        WireReader reply = calls.ask(peer, PeerRequests.Kind.MACHINE, new WireWriter(), SHORT_WAIT);
        return reply == null ? null : reply.i64();
    }

    public Stream<NodeId> offering(Shelf shelf) {
        Map<NodeId, Long> offers = offersOf(shelf);
        offers.values().removeIf(atNanos -> System.nanoTime() - atNanos > OFFER_LIFE.toNanos());
        return offers.keySet().stream();
    }

    private List<Span> askForGaps(NodeId peer, PeerRequests.Kind kind, Shelf shelf, Span span)
            throws InterruptedException {
        WireReader reply = calls.ask(
                peer, kind, span.writeTo(shelf.writeTo(new WireWriter())).text(self.name()), SHORT_WAIT);
        return reply == null ? List.of(span) : reply.list(Span::read);
    }

    private static WireWriter listOf(List<Span> spans) {
        return new WireWriter().list(spans, (out, span) -> span.writeTo(out));
    }

    private Map<NodeId, Long> offersOf(Shelf shelf) {
        return offeredAtNanos.computeIfAbsent(shelf, _ -> new ConcurrentHashMap<>());
    }

    /** Null if the peer doesn't answer in time. */
    @Nullable
    Offer ask(NodeId peer, Request request, long waitSeconds) throws InterruptedException {
        WireWriter out =
                request.span.writeTo(request.shelf.writeTo(new WireWriter()).varint(request.firstVersion));
        WireReader reply = calls.ask(peer, PeerRequests.Kind.PIECE, out, Duration.ofSeconds(waitSeconds));
        return reply == null ? null : new Offer(Piece.named(reply.text()), reply.varint());
    }

    Downloads.Outcome download(NodeId peer, Shelf shelf, Piece piece, long size, Path copy, long waitSeconds)
            throws IOException, InterruptedException {
        var file = new Downloads.Remote(
                peer,
                PeerRequests.Kind.PIECE_BYTES,
                shelf.writeTo(new WireWriter()).text(piece.name()),
                size);
        try (OutputStream out = Files.newOutputStream(copy)) {
            return calls.downloads.fetch(file, out, Duration.ofSeconds(waitSeconds), MOST_DOWNLOAD_TIME);
        }
    }

    private List<Span> lackingHere(Shelf shelf, Span span) {
        try {
            return archives.of(shelf).lacking(span);
        } catch (IOException _) {
            return List.of(span);
        }
    }

    private WireWriter answer(Request request) {
        Offer offer;
        try {
            offer = find(request);
        } catch (IOException _) {
            // The piece has just been replaced, or the disk fails. The peer asks elsewhere, and later again.
            offer = Offer.NONE;
        }
        return new WireWriter()
                .text(offer.piece() instanceof Piece piece ? piece.name() : "")
                .varint(offer.size());
    }

    private Offer find(Request request) throws IOException {
        Archive archive = archives.of(request.shelf());
        for (Piece piece : archive.pieces().reversed()) {
            if (!piece.span().overlaps(request.span()) || piece.version() < request.firstVersion()) continue;
            if (archive.verify(piece)) return new Offer(piece, Files.size(archive.pathOf(piece)));
        }
        return Offer.NONE;
    }
}
