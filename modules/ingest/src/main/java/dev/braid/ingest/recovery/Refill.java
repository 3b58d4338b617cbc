package dev.braid.ingest.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.ColdStarts;
import dev.braid.ingest.store.JointStarts;
import dev.braid.ingest.store.Reach;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Knows which members may lack batches that they acknowledged on an earlier disk. A new disk is filled if the trio began
 * with it, or once all that two filled ones held is on a second disk: this one, or by {@link Recopying} each other's.
 * So two that are new at once both stay unfilled, through
 * restarts too, until a missing disk is back, those windows have expired, or an operator accepts the loss.
 * A disk that is behind where all three have been is an old one, and counts as new.
 */
public final class Refill {
    private static final long NOTHING = 0, EVERYTHING = Long.MAX_VALUE, UNSAID = -1;

    /** A batch may end 10 s ahead. */
    static final int AHEAD_WINDOWS = 11;

    /** How far a member closes windows before it tells its peers again. */
    private static final int NEWS_WINDOWS = 10;

    private static final long BOOKMARK_NANOS = 250_000_000;

    /** What has been said in the current session with a peer. */
    private static final class Session {
        long told = UNSAID;
        long heard = UNSAID;
        long toldClosedBefore;
        long toldLostBefore;
        long toldResealedBefore;
        long heardClosedBefore;
    }

    public final Provenance provenance;
    public final HighWater highWater;
    public final OldDisks oldDisks;
    private final Loop loop;
    private final TrioPeers peers;
    private final Store store;
    private final Ledger ledger;
    private final Session[] sessions = {new Session(), new Session()};
    private final long[] peerLacksBefore = {NOTHING, NOTHING};
    private final boolean[] filledFrom = new boolean[2];
    private long lacksBefore;
    private long syncedLacksBefore;
    private long ticket;
    private long closedByAllBefore;
    private long lostBefore;
    private long resealedBefore;
    private long bookmarkNanos;

    /** How far this disk had closed windows, if it has turned out to be an old one. */
    private long wentBackTo = UNSAID;

    private long syncedClosedBefore;
    private long syncingClosedBefore;
    private long closingTicket;

    public Refill(Loop loop, NodeId self, TrioPeers peers, Store store, Ledger ledger) {
        this.loop = loop;
        bookmarkNanos = loop.nanos();
        int run = (loop.wallMillis() + self.name()).hashCode() * 2 + 1;
        provenance = new Provenance(peers, store, run, () -> mark(lacksBefore));
        ColdStarts starts = store.reach() instanceof Reach noted ? noted.coldStarts() : ColdStarts.NONE;
        highWater = new HighWater(peers, ledger, starts, () -> mark(lacksBefore));
        JointStarts joint = store.reach() instanceof Reach noted ? noted.jointStarts() : JointStarts.NONE;
        oldDisks = new OldDisks(self, loop.wallMillis(), peers, store.log(), ledger, joint, () -> mark(lacksBefore));
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        syncedLacksBefore = hasClosedNothingKept() ? EVERYTHING : NOTHING;
        if (store.reach() instanceof Reach noted) {
            syncedLacksBefore = noted.lacksBefore();
            closedByAllBefore = noted.closedByAllBefore();
            lostBefore = noted.lostBefore();
            resealedBefore = noted.resealedBefore();
        }
        mark(syncedLacksBefore);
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
    public @Nullable TrioPeer unfilledPeer() {
        for (TrioPeer peer : peers)
            if (lacksBefore != NOTHING && !filledFrom[peer.slot()] && saysUnfilled(peer)) return peer;
        return null;
    }

    /** Tells a peer what is on this disk. That goes ahead of the greeting. */
    public void tell(TrioPeer peer) {
        oldDisks.tell(peer);
        Session session = sessions[peer.slot()];
        boolean news =
                session.told != syncedLacksBefore || syncedClosedBefore >= session.toldClosedBefore + NEWS_WINDOWS;
        if (!news && session.toldLostBefore == lostBefore && session.toldResealedBefore == resealedBefore) return;
        session.toldResealedBefore = resealedBefore;
        session.toldLostBefore = lostBefore;
        session.told = syncedLacksBefore;
        session.toldClosedBefore = syncedClosedBefore;
        peer.send(Item.REACH)
                .varint(syncedLacksBefore)
                .varint(syncedClosedBefore)
                .varint(closedByAllBefore)
                .varint(lostBefore)
                .varint(resealedBefore);
    }

    /** True if this member can now be filled from the peer. */
    public boolean receive(TrioPeer peer, WireReader in) {
        Session session = sessions[peer.slot()];
        boolean wasFilled = saysFilled(peer);
        session.heard = peerLacksBefore[peer.slot()] = in.varint();
        noteClosedBefore(peer, in.varint());
        noteClosedByAll(in.varint());
        noteLostBefore(in.varint());
        noteResealedBefore(in.varint());
        return lacksBefore != NOTHING && !wasFilled && saysFilled(peer);
    }

    /** A peer has closed the windows before this one, on its disk. */
    public void noteClosedBefore(TrioPeer peer, long window) {
        Session session = sessions[peer.slot()];
        session.heardClosedBefore = Math.max(session.heardClosedBefore, window);
        noteClosedByAll(closedByAllNow());
    }

    private long closedByAllNow() {
        return Math.min(syncedClosedBefore, Math.min(sessions[0].heardClosedBefore, sessions[1].heardClosedBefore));
    }

    private void noteClosedByAll(long window) {
        if (window > closedByAllBefore) {
            closedByAllBefore = window;
            store.noteLazily(reach());
        }
        if (ledger.closedBefore() < closedByAllBefore) wentBackTo = ledger.closedBefore();
    }

    public void forget(TrioPeer peer) {
        sessions[peer.slot()] = new Session();
        provenance.forget(peer);
        highWater.forget(peer);
        oldDisks.forget(peer);
    }

    /**
     * @param isReady until then its progress counts for nothing. The peers judge its disk by its greeting, and an heir's seat may go back to
     *     a disk that has not made it.
     */
    public void step(boolean isReady) {
        boolean nothingToGet = areBothCopied() || lacksBefore <= ledger.oldestKept();
        if (lacksBefore != NOTHING && nothingToGet) lackNothing();
        if (store.log().reached(ticket)) syncedLacksBefore = lacksBefore;
        if (isReady && store.log().reached(closingTicket)) {
            if (syncingClosedBefore > syncedClosedBefore) {
                store.noteLazily(reach());
                bookmarkNanos = loop.nanos();
            }
            syncedClosedBefore = syncingClosedBefore;
            syncingClosedBefore = store.log().writtenClosedBefore();
            closingTicket = store.log().lazyBarrier();
            noteClosedByAll(closedByAllNow());
        }
        for (TrioPeer peer : peers) if (peer.isOpen()) tell(peer);
    }

    /** Only while two members go on alone. Otherwise the third knows how far they are. */
    void keepBookmark() {
        boolean lacksThird = !peers.bothStoring() || syncedClosedBefore > closedByAllBefore + 1;
        if (!lacksThird || !peers.anyStoring() || loop.nanos() - bookmarkNanos < 0) return;
        bookmarkNanos = loop.nanos() + BOOKMARK_NANOS;
        store.moveBookmark();
    }

    /** Any earlier window may have had a seal on two disks that are gone. */
    public long lostBefore() {
        return lostBefore;
    }

    void noteLostBefore(long window) {
        if (window <= lostBefore) return;
        lostBefore = window;
        mark(lacksBefore);
    }

    /** See {@link Reach#resealedBefore}. */
    long resealedBefore() {
        return resealedBefore;
    }

    void noteResealedBefore(long window) {
        if (window <= resealedBefore) return;
        resealedBefore = window;
        mark(lacksBefore);
    }

    /** No disk that its member has kept is behind this. */
    long closedByAllBefore() {
        return closedByAllBefore;
    }

    /** Whether all that each peer held when this member started is on a second disk. */
    boolean areBothCopied() {
        return filledFrom[0] && filledFrom[1];
    }

    boolean saysUnfilled(TrioPeer peer) {
        return sessions[peer.slot()].heard > NOTHING;
    }

    boolean saysFilled(TrioPeer peer) {
        return sessions[peer.slot()].heard == NOTHING;
    }

    /** Marks this disk as one that the trio began with. False until all three have such a mark to show. */
    boolean begin() {
        lackNothing();
        return isFilled() && sessions[0].heard <= NOTHING && sessions[1].heard <= NOTHING;
    }

    /** From here on, this member keeps what it acknowledges. */
    void mergedLiveWindows() {
        provenance.adopt();
        oldDisks.merged();
        if (hasClosedNothingKept() || areBothCopied()) lackNothing();
        else if (lacksBefore == EVERYTHING || (wentBackTo != UNSAID && !isTheMissingDisk()))
            mark(Math.max(ledger.closedBefore(), Windows.of(peers.siteMillis())) + AHEAD_WINDOWS);
    }

    /** What to run if a merge of a peer's history that begins now succeeds. */
    Runnable merging(TrioPeer peer) {
        Session session = sessions[peer.slot()];
        boolean filled = peer.isOpen() && session.heard <= NOTHING;
        return () -> filledFrom[peer.slot()] |= filled && session.equals(sessions[peer.slot()]);
    }

    void doWithout(TrioPeer peer) {
        filledFrom[peer.slot()] = true;
    }

    void lackNothing() {
        wentBackTo = UNSAID;
        if (lacksBefore != NOTHING) mark(NOTHING);
    }

    /** Whether this disk was in use until a peer's was replaced, and so has what that peer lacks. Its last window may have been open. */
    private boolean isTheMissingDisk() {
        for (long theirs : peerLacksBefore)
            if (theirs > NOTHING && theirs - AHEAD_WINDOWS <= wentBackTo + 1) return true;
        return false;
    }

    private boolean hasClosedNothingKept() {
        return ledger.closedBefore() <= Math.max(ledger.firstWindow(), ledger.oldestKept());
    }

    private void mark(long window) {
        lacksBefore = window;
        store.note(reach());
        ticket = store.log().barrier();
    }

    private Reach reach() {
        return new Reach(
                lacksBefore,
                closedByAllBefore,
                lostBefore,
                provenance.origin(),
                provenance.stoppedRun(),
                resealedBefore,
                highWater.starts(),
                oldDisks.starts());
    }
}
