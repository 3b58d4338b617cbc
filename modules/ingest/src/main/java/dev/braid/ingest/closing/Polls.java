package dev.braid.ingest.closing;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.wire.WireWriter;
import java.util.List;

/** Asks the peers what more they have from some sources, and how much longer they would wait for them. */
final class Polls {
    private static final long UNANSWERED = -1;

    private final Peers peers;
    /** The question that each peer has been asked since the grace ran out, or 0. */
    private final long[] ids = new long[2];

    private final long[] answers = new long[2];
    private long count;

    Polls(Peers peers) {
        this.peers = peers;
    }

    /** The longest that a live peer would wait, or -1 until all have said. A member with none can give up on nobody. */
    long remainingMillis(long window, List<Source> sources) {
        boolean answered = peers.anyStoring();
        long longest = 0;
        for (Peer peer : peers) {
            if (!peer.isStoring()) continue;
            int slot = peer.slot();
            if (ids[slot] == 0) {
                ids[slot] = ask(peer, window, sources);
                answers[slot] = UNANSWERED;
            }
            answered &= answers[slot] != UNANSWERED && peer.isCaughtUp();
            longest = Math.max(longest, answers[slot]);
        }
        return answered ? longest : UNANSWERED;
    }

    /** Returns the question's id, which is never 0. */
    long ask(Peer peer, long window, List<Source> sources) {
        WireWriter out = peer.send(Item.POLL).varint(++count).varint(window).varint(sources.size());
        for (Source source : sources) {
            source.id.write(out);
            out.varint(source.reach(window));
        }
        return count;
    }

    void answered(Peer peer, long id, long remainingMillis) {
        if (ids[peer.slot()] == id) answers[peer.slot()] = remainingMillis;
    }

    void forget(Peer peer) {
        ids[peer.slot()] = 0;
    }
}
