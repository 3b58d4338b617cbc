package dev.braid.history.keep;

import dev.braid.cluster.NodeId;
import dev.braid.history.link.Downloads;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Fetches the spans that a node lacks, and can no longer make by itself, from other nodes' files. The newest come first. */
public final class SpanFetcher {
    private static final int PEERS_IN_A_ROUND = 6;

    /** The wait grows while rounds meet silence, which a narrow link causes as well as a dead node. */
    private static final long LEAST_WAIT_SECONDS = 4;

    private static final long MOST_WAIT_SECONDS = 64;

    private enum Outcome {
        FETCHED,
        NOT_THERE,
        SILENCE
    }

    private final Archives archives;
    private final PieceExchange peers;
    private final Packing packing;
    private long waitSeconds = LEAST_WAIT_SECONDS;
    private int rounds;

    public SpanFetcher(Archives archives, PieceExchange peers, Packing packing) {
        this.archives = archives;
        this.peers = peers;
        this.packing = packing;
    }

    /** One round, which may leave gaps. */
    public void fetchFrom(Holding holding, List<NodeId> nodes) throws IOException, InterruptedException {
        if (!lacking(holding).isEmpty()) round(holding, nodes);
    }

    private List<Span> lacking(Holding holding) throws IOException {
        return archives.of(holding.shelf()).lacking(holding.onlyFromPeers());
    }

    /** Asks the nearest peers, and in each round some more of the others. */
    private void round(Holding holding, List<NodeId> all) throws IOException, InterruptedException {
        int half = PEERS_IN_A_ROUND / 2;
        var asked = new ArrayList<>(all.subList(0, Math.min(all.size(), half)));
        for (int i = 0; i < half && i < all.size() - half; i++)
            asked.add(all.get(half + Math.floorMod(rounds * half + i, all.size() - half)));
        rounds++;
        boolean allHeard = true;
        for (NodeId peer : asked) allHeard &= takeAll(holding, peer);
        waitSeconds = allHeard || lacking(holding).isEmpty()
                ? LEAST_WAIT_SECONDS
                : Math.min(2 * waitSeconds, MOST_WAIT_SECONDS);
    }

    /** False if the peer falls silent. */
    private boolean takeAll(Holding holding, NodeId peer) throws IOException, InterruptedException {
        var gaps = new ArrayList<>(lacking(holding));
        while (!gaps.isEmpty() && archives.hasRoom()) {
            Span gap = gaps.removeLast();
            switch (fetch(holding, gap, peer)) {
                case FETCHED -> gaps.addAll(archives.of(holding.shelf()).lacking(gap));
                case NOT_THERE -> {}
                case SILENCE -> {
                    return false;
                }
            }
        }
        return true;
    }

    private Outcome fetch(Holding holding, Span span, NodeId peer) throws IOException, InterruptedException {
        PieceExchange.Offer offer =
                peers.ask(peer, new PieceExchange.Request(holding.shelf(), holding.firstVersion(), span), waitSeconds);
        if (offer == null) return Outcome.SILENCE;
        if (!(offer.piece() instanceof Piece piece) || offer.size() > archives.spareBytes()) return Outcome.NOT_THERE;
        Span useful = holding.validPart(piece).within(span);
        if (!useful.hasWindows()) return Outcome.NOT_THERE;
        try (Scratch scratch = archives.newScratch()) {
            Path file = scratch.file(piece.name());
            if (peers.download(peer, holding.shelf(), piece, offer.size(), file, waitSeconds)
                    == Downloads.Outcome.SILENCE) return Outcome.SILENCE;
            if (Archive.checksumOf(file) != piece.checksum()) return Outcome.NOT_THERE;
            Archive archive = archives.of(holding.shelf());
            if (holding.validPart(piece).equals(piece.span())
                    && archive.lacking(piece.span()).equals(List.of(piece.span())))
                archive.install(file, piece, List.of());
            else packing.pack(holding, scratch, List.of(piece), useful, List.of());
            return Outcome.FETCHED;
        }
    }
}
