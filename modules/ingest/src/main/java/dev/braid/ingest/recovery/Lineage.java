package dev.braid.ingest.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Fence;
import dev.braid.ingest.store.RestartNote;
import dev.braid.ingest.store.Serials;
import dev.braid.ingest.store.Store;
import dev.braid.wire.WireReader;

/**
 * Tells whether a member that has restarted within one boot has forgotten nothing. Its {@link RestartNote} shows that for the processes that
 * wrote it. But the member may have run elsewhere since, so a peer that has been up throughout must have met no other. {@code RestartModel} has the argument.
 */
public final class Lineage {
    private static final long NONE = 0, UNHEARD = -1;

    private final int self;
    private final TrioPeers peers;
    private final Store store;
    private final RestartNote note;
    private final Fence fenceAtStart;

    /** Each peer's lineage in the last session, and the one under which it was last ready, unless another may have come since. */
    private final long[] heard = new long[2], steady = new long[2];

    private boolean mayBeSuccessor, isConfirmed, isSeatMoving;

    public Lineage(NodeId self, TrioPeers peers, Store store, RestartNote note) {
        this.self = Serials.idOf(self);
        this.peers = peers;
        this.store = store;
        this.note = note;
        mayBeSuccessor = note.isInherited();
        fenceAtStart = store.fence();
    }

    public void configure(boolean seatMoves) {
        isSeatMoving = seatMoves;
        mayBeSuccessor &= !seatMoves;
    }

    /** True only until the member is first ready. */
    boolean hasForgottenNothing() {
        return mayBeSuccessor && isConfirmed;
    }

    /** Call it before the peers can hear that this member is ready. */
    public void step(boolean isReady, boolean isWhole) {
        mayBeSuccessor &= !isReady;
        note.setValid(mayBeSuccessor || (isReady && isWhole && !isSeatMoving));
        for (int slot = 0; slot < 2; slot++)
            if (peers.get(slot).status().ready() && heard[slot] != UNHEARD) steady[slot] = heard[slot];
    }

    public void retire() {
        note.setValid(false);
    }

    /** As a session begins. */
    void tell(TrioPeer peer) {
        if (heard[peer.slot()] == UNHEARD) steady[peer.slot()] = NONE;
        heard[peer.slot()] = UNHEARD;
        peer.send(Item.LINEAGE).i64(note.lineage()).i64(steady[peer.slot()]);
    }

    public void receive(TrioPeer peer, WireReader in) {
        heard[peer.slot()] = in.i64();
        if (heard[peer.slot()] != steady[peer.slot()]) steady[peer.slot()] = NONE;
        // A fencer may have run elsewhere without meeting the third.
        boolean hasMetEveryRun = fenceAtStart.phase() == Fence.Phase.LIFTED
                || fenceAtStart.fencers().contains(peer.id());
        // The note goes back too if its machine does, with its memory.
        boolean isBehind = peer.status().serials().at(self) > store.log().serial();
        isConfirmed |= in.i64() == note.lineage() && hasMetEveryRun && !isBehind;
    }
}
