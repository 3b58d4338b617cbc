package dev.braid.ingest.recovery;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Knows which members may lack batches that they acknowledged on an earlier disk. A new disk is filled if the trio began
 * with it, or once it has merged the history of two filled ones. So two that are new at once both stay unfilled, through
 * restarts too, until a missing disk is back, those windows have expired, or an operator accepts the loss.
 */
public final class Refill {
    private static final long NOTHING = 0, EVERYTHING = Long.MAX_VALUE, UNSAID = -1;

    /** A batch may end 10 s ahead. */
    private static final int AHEAD_WINDOWS = 11;

    /** What has been said in the current session with a peer. */
    private static final class Session {
        long told = UNSAID;
        long heard = UNSAID;
    }

    private final Peers peers;
    private final Store store;
    private final Ledger ledger;
    private final Session[] sessions = {new Session(), new Session()};
    private final long[] peerLacksBefore = {NOTHING, NOTHING};
    private final boolean[] filledFrom = new boolean[2];
    private long lacksBefore;
    private long syncedLacksBefore;
    private long ticket;
    private boolean upgraded;

    public Refill(Peers peers, Store store, Ledger ledger) {
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        // Release 0.3 kept no mark.
        syncedLacksBefore = store.lacksBefore().orElse(hasClosedNothingKept() ? EVERYTHING : NOTHING);
        mark(syncedLacksBefore);
    }

    /** A member of release 0.3 is told nothing, and passes for filled. */
    public void configure(boolean allAreUpgraded) {
        upgraded = allAreUpgraded;
    }

    public boolean isFilled() {
        return syncedLacksBefore == NOTHING;
    }

    /** Whether two members may both have lost a batch of this window or a later one. */
    public boolean isInDoubtFrom(long window) {
        int lacking = syncedLacksBefore > window ? 1 : 0;
        for (long theirs : peerLacksBefore) if (theirs > window) lacking++;
        return lacking >= 2;
    }

    /** A peer that is as unfilled as this member, so that neither can be filled. */
    public @Nullable Peer unfilledPeer() {
        for (Peer peer : peers)
            if (lacksBefore != NOTHING && !filledFrom[peer.slot()] && sessions[peer.slot()].heard > NOTHING)
                return peer;
        return null;
    }

    /** Tells a peer what is on this disk. That goes ahead of the greeting. */
    public void tell(Peer peer) {
        Session session = sessions[peer.slot()];
        if (!upgraded || session.told == syncedLacksBefore) return;
        session.told = syncedLacksBefore;
        peer.send(Item.LACKS).varint(syncedLacksBefore);
    }

    /** True if this member can now be filled from the peer. */
    public boolean receive(Peer peer, WireReader in) {
        sessions[peer.slot()].heard = peerLacksBefore[peer.slot()] = in.varint();
        return lacksBefore != NOTHING && saysFilled(peer);
    }

    public void forget(Peer peer) {
        sessions[peer.slot()] = new Session();
    }

    public void step() {
        if ((filledFrom[0] && filledFrom[1]) || lacksBefore <= ledger.oldestKept()) lackNothing();
        if (store.log().reached(ticket)) syncedLacksBefore = lacksBefore;
        for (Peer peer : peers) if (peer.isOpen()) tell(peer);
    }

    boolean saysFilled(Peer peer) {
        return sessions[peer.slot()].heard == NOTHING;
    }

    /** Marks this disk as one that the trio began with. False until all three have such a mark to show. */
    boolean begin() {
        lackNothing();
        return isFilled() && sessions[0].heard <= NOTHING && sessions[1].heard <= NOTHING;
    }

    /** From here on, this member keeps what it acknowledges. */
    void mergedLiveWindows() {
        if (hasClosedNothingKept()) lackNothing();
        else if (lacksBefore == EVERYTHING)
            mark(Math.max(ledger.closedBefore(), Windows.of(peers.siteMillis())) + AHEAD_WINDOWS);
    }

    /** What to run if a merge of a peer's history that begins now succeeds. */
    Runnable merging(Peer peer) {
        Session session = sessions[peer.slot()];
        boolean filled = peer.isOpen() && session.heard <= NOTHING;
        return () -> filledFrom[peer.slot()] |= filled && session.equals(sessions[peer.slot()]);
    }

    void doWithout(Peer peer) {
        filledFrom[peer.slot()] = true;
    }

    void lackNothing() {
        if (lacksBefore != NOTHING) mark(NOTHING);
    }

    private boolean hasClosedNothingKept() {
        return ledger.closedBefore() <= Math.max(ledger.firstWindow(), ledger.oldestKept());
    }

    private void mark(long window) {
        lacksBefore = window;
        store.noteLacksBefore(window);
        ticket = store.log().barrier();
    }
}
