package dev.braid.ingest.overlap;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.ingest.store.Label;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import org.jspecify.annotations.Nullable;

/** One member's view of the Paxos instance that decides between two overlapping batches. */
final class Dispute {
    record Id(Digest low, Digest high) {
        static Id of(Label one, Label other) {
            return one.key().compareTo(other.key()) < 0
                    ? new Id(one.key(), other.key())
                    : new Id(other.key(), one.key());
        }
    }

    final Label low;
    final Label high;

    /** What each peer has said in the current session, and whether it has been told the present state. */
    final @Nullable DisputeRecord[] heard = new DisputeRecord[2];

    final boolean[] told = new boolean[2];

    /** Whether this member holds both batches. Until then it only fetches them. */
    boolean joined;

    /** Whether it has looked up what it knows of each. Until then it says nothing. */
    boolean claimed;

    Acceptor<Verdict> state = Acceptor.blank();

    /** The last state that was written, which is on disk once the log has reached the ticket. */
    @Nullable
    DisputeRecord written;

    long ticket;

    /** The ballot that this member is proposing with. */
    @Nullable
    Ballot own;

    int attempts;
    long changedAtNanos;

    private Claim onLow = Claim.NONE;
    private Claim onHigh = Claim.NONE;

    Dispute(Label one, Label other, long nowNanos) {
        boolean inOrder = one.key().compareTo(other.key()) < 0;
        low = inOrder ? one : other;
        high = inOrder ? other : one;
        changedAtNanos = nowNanos;
    }

    Id id() {
        return Id.of(low, high);
    }

    /** The first window that both batches touch, under which the records are filed. */
    long window() {
        return Windows.of(Math.max(low.from(), high.from()));
    }

    long firstWindow() {
        return Math.min(low.firstWindow(), high.firstWindow());
    }

    long lastWindow() {
        return Math.max(low.lastWindow(), high.lastWindow());
    }

    void claim(Label batch, Claim claim) {
        if (batch.key().equals(low.key())) onLow = onLow.max(claim);
        else onHigh = onHigh.max(claim);
    }

    DisputeRecord record(boolean decided) {
        return new DisputeRecord(low, high, onLow, onHigh, state, decided);
    }

    /** Whether a peer has promised the ballot that this member is proposing with, and no vote is cast in it yet. */
    boolean mayVote() {
        if (!state.promised().equals(own) || state.accepted().equals(own)) return false;
        for (DisputeRecord peer : heard)
            if (peer != null && peer.acceptor().promised().equals(own)) return true;
        return false;
    }

    /** A vote below its member's promise was only inherited, and decides nothing. */
    boolean isChosen() {
        if (state.value() == null || !state.accepted().equals(state.promised())) return false;
        for (DisputeRecord peer : heard) if (peer != null && peer.acceptor().equals(state)) return true;
        return false;
    }

    Verdict judge() {
        Claim lows = onLow, highs = onHigh;
        for (DisputeRecord peer : heard) {
            if (peer == null) continue;
            lows = lows.max(peer.onLow());
            highs = highs.max(peer.onHigh());
        }
        return Verdict.of(lows, highs);
    }
}
