package dev.braid.ingest.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Fence;
import dev.braid.ingest.store.Fence.Phase;
import dev.braid.ingest.store.Store;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a member restart while another is dead. Two members that both miss the third copy all that the other holds, and
 * shut the third out. From then on whatever either acknowledges or votes for is on both, so either can merge from the
 * other alone, on any disk. When the third is heard again, both stop vouching, on disk, before either talks to it.
 */
public final class Fencing {
    private static final Logger LOG = LoggerFactory.getLogger(Fencing.class);

    /** Longer than most pauses and cuts, because a trio that loses one of its fencers stops until that one returns. */
    private static final long MISSED_NANOS = 10_000_000_000L;

    /** A member whose process is gone will need both peers for its start anyway, so fencing it off early risks nothing. */
    private static final long GONE_NANOS = 1_000_000_000;

    /** A fencer keeps its seat for at least so long after its mate has last heard it. */
    static final long SEAT_KEPT_MILLIS = 30_000;

    private static final long RETRY_NANOS = 1_000_000_000;
    private static final long ASK_NANOS = 5_000_000_000L;

    /**
     * What a member tells its peers, once it is on its disk.
     *
     * @param absence names the stretch of time in which it has not heard the third, or is 0
     * @param copiedFor the mate's absence during which it copied all that the mate held, or 0
     * @param closedBefore its first open window when it had done so
     * @param knowsOfSpares whether its catalog has a node that could be given its seat
     */
    private record Notice(Fence fence, long absence, long copiedFor, long closedBefore, boolean knowsOfSpares) {
        static Notice read(WireReader in) {
            return new Notice(Fence.read(in), in.i64(), in.i64(), in.varint(), in.bool());
        }

        void write(WireWriter out) {
            fence.write(out);
            out.i64(absence).i64(copiedFor).varint(closedBefore).bool(knowsOfSpares);
        }
    }

    private final Loop loop;
    private final NodeId self;
    private final String shard;
    private final Calls calls;
    private final TrioPeers peers;
    private final Store store;
    private final Ledger ledger;
    private final CopyReconciler reconciler;
    private final long[] heardAtNanos = new long[2];
    private final @Nullable Notice[] heard = new Notice[2];
    private final @Nullable Notice[] told = new Notice[2];

    /** It outlasts the session. */
    private final boolean[] peerKnowsOfSpares = new boolean[2];

    private boolean knowsOfSpares;
    private Fence fence;

    /** The fence as it is on disk once the log has reached the ticket. */
    private Fence written;

    private long ticket;

    /** The one peer that this member talks to, if it shuts the other out. */
    private @Nullable NodeId mate;

    private boolean thirdIsBack;

    /** Whether the mate has been heard since the third came back. */
    private boolean mateHasAnswered;

    private long absence;
    private int absentSlot;
    private long copiedFor;
    private long closedBeforeCopy;
    private boolean copying;
    private long copyAgainAtNanos;
    private long askAgainAtNanos;

    public Fencing(
            Loop loop,
            NodeId self,
            String shard,
            Calls calls,
            TrioPeers peers,
            Store store,
            Ledger ledger,
            CopyReconciler reconciler) {
        this.loop = loop;
        this.self = self;
        this.shard = shard;
        this.calls = calls;
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        this.reconciler = reconciler;
        heardAtNanos[0] = heardAtNanos[1] = copyAgainAtNanos = askAgainAtNanos = loop.nanos();
        fence = written = store.fence();
        mate = mateIn(fence);
    }

    public void configure(boolean hasSpares) {
        knowsOfSpares = hasSpares;
    }

    /** Whether this member has no session with a peer, and must begin none. */
    public boolean shutsOut(TrioPeer peer) {
        return mate != null && !mate.equals(peer.id());
    }

    /** Whether a start may do without a peer, because the other one holds all that this member may have lost. */
    public boolean excuses(TrioPeer peer) {
        return fence.phase() == Phase.STANDING
                && shutsOut(peer)
                && heard[peers.other(peer).slot()] != null;
    }

    /** Whether a peer has the same fence on its disk. A start waits for that, or the peer might vouch for an earlier one. */
    public boolean agreesWith(TrioPeer peer) {
        Notice notice = heard[peer.slot()];
        return notice != null && notice.fence.equals(written);
    }

    /** Whether a peer that is shut out is back, and can't be let in until the other has agreed. */
    public boolean keepsWaiting(TrioPeer peer) {
        return shutsOut(peer) && thirdIsBack;
    }

    /**
     * The other fencer of a standing fence, if only its long absence keeps the third out, and it would ask the catalog before it went on.
     * One that knows of no spare would not.
     */
    public @Nullable NodeId lostMate() {
        boolean isAway = mate != null
                && peers.find(mate) instanceof TrioPeer peer
                && !peer.isOpen()
                && peerKnowsOfSpares[peer.slot()]
                && loop.nanos() - heardAtNanos[peer.slot()] >= SEAT_KEPT_MILLIS * 1_000_000;
        return fence.phase() == Phase.STANDING && thirdIsBack && isAway ? mate : null;
    }

    /** Notes any message from a peer. */
    public void heardFrom(TrioPeer peer) {
        heardAtNanos[peer.slot()] = loop.nanos();
        if (peer.slot() == absentSlot) absence = 0;
        if (!shutsOut(peer)) mateHasAnswered = thirdIsBack;
        else if (!thirdIsBack) {
            thirdIsBack = true;
            mateHasAnswered = false;
            peers.other(peer).send(Item.PING);
        }
    }

    public void receive(TrioPeer peer, WireReader in) {
        Notice notice = Notice.read(in);
        heard[peer.slot()] = notice;
        peerKnowsOfSpares[peer.slot()] = notice.knowsOfSpares;
    }

    /** A session has ended. */
    public void forget(TrioPeer peer) {
        heard[peer.slot()] = told[peer.slot()] = null;
    }

    /** An operator's command: lets the third back in without the other fencer, and returns that one. */
    public @Nullable NodeId liftAlone() {
        TrioPeer peer = mate == null ? null : peers.find(mate);
        if (peer == null || peer.isOpen() || !thirdIsBack) return null;
        fence = fence.in(Phase.LIFTED);
        return peer.id();
    }

    /** @param whole this member is ready, and holds all that it ever confirmed */
    public void tick(boolean whole) {
        if (!whole || fence.phase() != Phase.LIFTED) return;
        for (TrioPeer peer : peers) {
            long silentNanos = loop.nanos() - heardAtNanos[peer.slot()];
            boolean isGone = peer.hasHungUp() && silentNanos > GONE_NANOS;
            if (isGone && peer.isOpen()) peer.reset();
            boolean missed = isGone || (!peer.isOpen() && silentNanos > MISSED_NANOS);
            if (!missed || !peers.other(peer).isOpen() || (absence != 0 && absentSlot == peer.slot())) continue;
            absence = loop.random().nextLong() | 1;
            absentSlot = peer.slot();
        }
        if (absence != 0) copyFrom(peers.get(1 - absentSlot));
    }

    /**
     * An old disk may hold a fence that was lifted long ago, with a mate that has died since. The peer that it shuts out
     * then knows of a later epoch, and has no session to say so in.
     */
    public void askForLaterFence() {
        for (TrioPeer peer : peers) {
            if (!keepsWaiting(peer) || peers.other(peer).isOpen() || loop.nanos() - askAgainAtNanos < 0) continue;
            askAgainAtNanos = loop.nanos() + RETRY_NANOS;
            calls.call(
                    new Calls.Target(peer.id(), shard, Messenger.Priority.LIVE, ASK_NANOS),
                    Calls.Request.FENCE,
                    new WireWriter(),
                    in -> followLaterEpoch(Fence.read(in)),
                    () -> {});
        }
    }

    /** Tells a peer only what a session would, so one that is shut out here learns nothing. */
    public void answer(NodeId from, Consumer<WireWriter> reply) {
        TrioPeer peer = peers.find(from);
        if (peer == null || shutsOut(peer) || !isSynced()) return;
        var out = new WireWriter();
        fence.write(out);
        reply.accept(out);
    }

    /** An epoch begins only after both fencers of the one before have stopped vouching, so that one binds nobody. */
    private void followLaterEpoch(Fence theirs) {
        if (theirs.epoch() <= fence.epoch()) return;
        fence = theirs.phase() == Phase.PREPARED ? theirs.in(Phase.LIFTING) : theirs;
        thirdIsBack = false;
        write();
    }

    /** @param keepStanding a standing fence is still needed, even if the third is back */
    public void step(boolean keepStanding) {
        for (TrioPeer peer : peers) {
            Notice notice = heard[peer.slot()];
            if (notice != null) follow(peer, notice);
        }
        if (mate != null && peers.find(mate) == null) fence = fence.in(Phase.LIFTED);
        else if (thirdIsBack && mayBeginLifting(keepStanding)) fence = fence.in(Phase.LIFTING);
        if (!fence.equals(written)) write();
        if (!isSynced()) return;
        if (mate != null && fence.phase() == Phase.LIFTED) {
            LOG.info("The fence of {} is lifted, and all three members count again", fence.fencers());
            mate = null;
            thirdIsBack = false;
            absence = 0;
        }
        for (TrioPeer peer : peers) tell(peer);
    }

    /** Lifting takes the mate anyway, and one that has just died may need the fence to start from. */
    private boolean mayBeginLifting(boolean keepStanding) {
        return fence.phase() == Phase.PREPARED || (fence.phase() == Phase.STANDING && mateHasAnswered && !keepStanding);
    }

    private void follow(TrioPeer peer, Notice notice) {
        Fence theirs = notice.fence;
        boolean copied = absence != 0
                && absentSlot != peer.slot()
                && notice.copiedFor == absence
                && notice.absence != 0
                && copiedFor == notice.absence;
        if (theirs.isAfter(fence)) {
            // This member may have talked to the third since the peer prepared.
            boolean declines =
                    theirs.phase() == Phase.PREPARED && !(copied && theirs.attempt() == absence + notice.absence);
            fence = declines ? theirs.in(Phase.LIFTING) : theirs;
        } else if (!isSynced()) return;
        else if (theirs.equals(fence) && fence.phase() == Phase.PREPARED) fence = fence.in(Phase.STANDING);
        else if (theirs.equals(fence) && fence.phase() == Phase.LIFTING) fence = fence.in(Phase.LIFTED);
        else if (copied
                && theirs.equals(fence)
                && fence.phase() == Phase.LIFTED
                && isSettledBefore(notice.closedBefore)) fence = fence.next(absence + notice.absence, self, peer.id());
    }

    /** Once the windows that either had closed are sealed on both, no promise or mark that only the third knows of matters. */
    private boolean isSettledBefore(long theirClosedBefore) {
        return ledger.settledBefore() >= Math.max(closedBeforeCopy, theirClosedBefore);
    }

    private void write() {
        NodeId next = mateIn(fence);
        if (next != null && !next.equals(mate)) {
            mate = next;
            for (TrioPeer peer : peers) if (shutsOut(peer)) peer.reset();
        }
        if (!store.note(fence)) return;
        if (fence.phase() == Phase.STANDING)
            LOG.info("{} go on without the third member, and either may restart", fence.fencers());
        written = fence;
        ticket = store.log().urgentBarrier();
    }

    private boolean isSynced() {
        return fence.equals(written) && store.startSynced() && store.log().reached(ticket);
    }

    private void tell(TrioPeer peer) {
        if (!peer.isOpen()) return;
        var notice =
                new Notice(fence, absentSlot == peer.slot() ? 0 : absence, copiedFor, closedBeforeCopy, knowsOfSpares);
        if (notice.equals(told[peer.slot()])) return;
        told[peer.slot()] = notice;
        notice.write(peer.send(Item.FENCE));
    }

    private void copyFrom(TrioPeer peer) {
        Notice notice = heard[peer.slot()];
        if (notice == null || notice.absence == 0 || notice.absence == copiedFor) return;
        if (copying || loop.nanos() - copyAgainAtNanos < 0) return;
        copying = true;
        long first = ledger.oldestKept() - Ledger.MARGIN_WINDOWS;
        reconciler.compare(peer, CopyReconciler.Purpose.HISTORY, first, CopyReconciler.ALL_LATER, result -> {
            copying = false;
            copyAgainAtNanos = loop.nanos() + RETRY_NANOS;
            if (result == CopyReconciler.Result.FAILED) return;
            copiedFor = notice.absence;
            closedBeforeCopy = ledger.closedBefore();
            ticket = store.log().barrier();
        });
    }

    private @Nullable NodeId mateIn(Fence current) {
        int index = current.fencers().indexOf(self);
        return current.phase() == Phase.LIFTED || index < 0
                ? null
                : current.fencers().get(1 - index);
    }
}
