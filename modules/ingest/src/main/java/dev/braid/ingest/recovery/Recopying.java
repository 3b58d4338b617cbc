package dev.braid.ingest.recovery;

import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Log;
import dev.braid.platform.Loop;

/**
 * Gets every batch back onto two disks when a member has a new one. That member asks each peer to copy what only the other holds. They
 * differ by a few batches, so this takes a moment, where the member's own copy of the history may take hours.
 */
public final class Recopying {
    private static final long RETRY_NANOS = 1_000_000_000;

    /** How far this member is with a peer's request. */
    private enum Work {
        NONE,
        DUE,
        COPYING,
        SYNCING
    }

    /** What concerns one peer, in the current session. */
    private static final class Side {
        boolean asked;
        Work work = Work.NONE;
        long dueNanos;
        long ticket;
    }

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Log log;
    private final Ledger ledger;
    private final CopyReconciler reconciler;
    private final HistoryMerge history;
    private final Refill refill;
    private final Side[] sides = {new Side(), new Side()};

    public Recopying(
            Loop loop,
            Pulse pulse,
            TrioPeers peers,
            Log log,
            Ledger ledger,
            CopyReconciler reconciler,
            HistoryMerge history,
            Refill refill) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.log = log;
        this.ledger = ledger;
        this.reconciler = reconciler;
        this.history = history;
        this.refill = refill;
    }

    /** Call only once neither peer talks to this seat's earlier holder any more. */
    void ask() {
        for (TrioPeer peer : peers) {
            Side side = sides[peer.slot()];
            if (!side.asked) peer.send(Item.RECOPY);
            side.asked = true;
        }
    }

    public void receiveRequest(TrioPeer asker) {
        sides[asker.slot()].work = Work.DUE;
        sides[asker.slot()].dueNanos = loop.nanos();
    }

    public void receiveAnswer(TrioPeer copier) {
        refill.doWithout(peers.other(copier));
        history.recopiedBy(copier);
    }

    void forget(TrioPeer peer) {
        sides[peer.slot()] = new Side();
        history.forget(peer);
    }

    /** Only a member that has merged with its peers may call this. */
    void step() {
        for (TrioPeer asker : peers) {
            Side side = sides[asker.slot()];
            if (side.work == Work.DUE && mayCopyFrom(peers.other(asker)) && pulse.isDue(side.dueNanos))
                copy(peers.other(asker), side);
            else if (side.work == Work.SYNCING && log.reached(side.ticket)) {
                side.work = Work.NONE;
                asker.send(Item.RECOPIED);
            }
        }
    }

    private boolean mayCopyFrom(TrioPeer holder) {
        // An old disk passes for filled until its member has merged.
        if (!holder.status().ready() || !holder.isCaughtUp()) return false;
        // Two comparisons at once would fetch everything twice.
        return refill.isFilled() && refill.saysFilled(holder) && !history.isMerging(holder);
    }

    private void copy(TrioPeer holder, Side side) {
        side.work = Work.COPYING;
        Side holders = sides[holder.slot()];
        long first = ledger.oldestKept() - Ledger.MARGIN_WINDOWS;
        reconciler.compare(holder, CopyReconciler.Purpose.HISTORY, first, CopyReconciler.ALL_LATER, result -> {
            boolean copied = result != CopyReconciler.Result.FAILED && holders.equals(sides[holder.slot()]);
            side.work = copied ? Work.SYNCING : Work.DUE;
            side.dueNanos = loop.nanos() + RETRY_NANOS;
            side.ticket = log.urgentBarrier();
        });
    }
}
