package dev.braid.ingest.overlap;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.ingest.store.Label;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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

    /** One member's stances on the two batches. */
    record Stances(Stance onLow, Stance onHigh) {
        static final Stances NONE = new Stances(Stance.NEITHER, Stance.NEITHER);
        private static final Stance[] ALL = Stance.values();

        static Stances read(WireReader in) {
            return new Stances(in.oneOf(ALL), in.oneOf(ALL));
        }

        void write(WireWriter out) {
            out.u8(onLow.ordinal()).u8(onHigh.ordinal());
        }
    }

    final Label low;
    final Label high;

    /** What each peer has said in the current session, and whether it has been told the present state. */
    final @Nullable DisputeRecord[] heard = new DisputeRecord[2];

    final @Nullable Stances[] heardStances = new Stances[2];
    final boolean[] told = new boolean[2];

    /** Whether this member holds both batches. Until then it only fetches them. */
    boolean joined;

    /** Whether it has looked up what it knows of each. Until then it says nothing. */
    boolean claimed;

    /** The key of the batch that this member refutes, if any. */
    @Nullable
    Digest refuted;

    Stances stances = Stances.NONE;
    final long openedAtNanos;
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
        openedAtNanos = changedAtNanos = nowNanos;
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

    /** Null if it takes the word of a member that has not been heard. */
    @Nullable
    Verdict judge() {
        Claim lows = onLow, highs = onHigh;
        for (DisputeRecord peer : heard) {
            if (peer == null) continue;
            lows = lows.max(peer.onLow());
            highs = highs.max(peer.onHigh());
        }
        List<Stances> all = Stream.of(stances, heardStances[0], heardStances[1])
                .filter(Objects::nonNull)
                .toList();
        return Verdict.of(
                lows,
                highs,
                all.stream().map(Stances::onLow).toList(),
                all.stream().map(Stances::onHigh).toList());
    }
}
