package dev.braid.ingest.seal;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.ingest.store.SourceId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One member's view of the agreement on one window. */
final class Instance {
    /** What concerns one peer, in the current session. */
    static final class Side {
        @Nullable
        AcceptorState reported;

        @Nullable
        Seal decided;

        /** The peer's on-time set once this member holds it all, and this member's once the peer does. */
        @Nullable
        BatchSet heldHere, heldThere;

        boolean plain;
        boolean told;
        boolean wantsKeys;
        boolean askedForKeys;
    }

    final long window;
    final Side[] sides = {new Side(), new Side()};
    Acceptor<Seal> state = Acceptor.blank();
    List<SourceId> missing = List.of();

    /** The state is on disk once the log has reached this. */
    long ticket;
    /** The first such ticket, or 0. */
    long closingTicket;
    /** A batch of the window has lost a dispute, and may still be in the on-time set or the vote. */
    boolean hasNewLosers;

    /** See {@link Agreement#isPlain}. */
    boolean plain;

    /** Known once the window is judged and closed, and from then on changed only by a dispute. */
    @Nullable
    BatchSet onTime;

    /** The batches that were here when a peer's set came before this member had closed the window. */
    @Nullable
    BatchSet heldEarly;

    /** How many batches counted when this member {@linkplain Votes#backedBefore backed} its close. */
    int backedWith = Votes.UNBACKED;

    /** The ballot that this member is proposing with. */
    @Nullable
    Ballot own;

    @Nullable
    Seal decided;

    /** The first window of any of the first so many batches that the store has for this one. */
    long reachesBackTo;

    int scanned;
    int attempts;
    long closedAtNanos;
    long changedAtNanos;

    Instance(long window, long nowNanos) {
        this.window = reachesBackTo = window;
        changedAtNanos = nowNanos;
    }

    boolean anyPeerClosed() {
        return sides[0].reported != null || sides[1].reported != null;
    }
}
