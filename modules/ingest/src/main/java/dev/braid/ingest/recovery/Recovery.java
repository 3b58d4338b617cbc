package dev.braid.ingest.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.link.Watchdog;
import dev.braid.ingest.seal.AcceptorState;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Votes;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a member up to date with the live windows. At every start it merges from both peers, because its own disk may
 * be empty or old, and look current to a peer that missed its writes. Only a standing fence excuses one of them, or that
 * this process can have forgotten nothing. Later it catches up whenever a session begins.
 */
public final class Recovery {
    private static final long LONG_WAIT_NANOS = 120_000_000_000L;
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private static final long RETRY_NANOS = 200_000_000;

    /** A seal that a peer has on disk and this member still lacks after so long has gone astray. */
    private static final int BEHIND_TICKS = 3;

    /** A peer's word of its seals can trail the catalog's for a moment. */
    private static final long LOST_TICKS = 5_000_000_000L / Watchdog.PERIOD_NANOS;

    /** Time for all members to hear that their trio has opened, or to hand over. */
    private static final long FOUNDING_NANOS = 700_000_000;

    /** The only node with a newer catalog may die before it has passed that on. */
    private static final long CATALOG_NANOS = 10_000_000_000L;

    private static final long CLOCKS_DIFFER_MILLIS = 5000;

    /**
     * What the catalog says of this member's shard.
     *
     * @param isHeir whether its seat can still go back to the node that had it. That node goes on with no merge, so an heir must take no part.
     * @param hasSpares whether the placer could give a seat to another node
     * @param sealedBefore how far the shard is known to have sealed
     * @param marks those that the placer had heard when the trio last stopped
     * @param countsFrom the trio's marks up to this one say nothing of the shard
     * @param newestPlan the last move of the site's buckets that has been planned
     */
    public record Brief(
            List<NodeId> members,
            boolean isHeir,
            boolean keepsTables,
            boolean hasSpares,
            long sealedBefore,
            List<Long> marks,
            long countsFrom,
            long newestPlan) {}

    /** What lets a member start on less than two sound peers, apart from a fence. */
    private enum Excuse {
        NONE,
        /** This process has run since before the trio opened, so its seat has promised nothing that it could have forgotten. */
        FOUNDER,
        /** This process has taken over from one that was whole, with the same files, so it too has forgotten nothing, unless those are damaged. */
        SUCCESSOR,
        /** An operator has said to go on from the one disk that is left. */
        ONE_DISK
    }

    /** What concerns one peer, in the current session. */
    private static final class Side {
        @Nullable
        Greeting greeting;

        boolean running;

        long retryAtNanos;

        Side(long nowNanos) {
            retryAtNanos = nowNanos;
        }
    }

    private final Loop loop;
    private final long startedNanos;
    private final TrioPeers peers;
    private final Store store;
    private final Ledger ledger;
    private final Roster roster;
    private final Agreement agreement;
    private final CopyReconciler reconciler;
    private final HistoryMerge history;
    private final Fencing fencing;
    private final Refill refill;
    private final Recopying recopying;
    private final Lineage lineage;
    private final Side[] sides;
    private final boolean[] merged = new boolean[2];

    /** What each peer {@linkplain Votes#backedBefore backed} when its batches were merged. */
    private final long[] backedBefore = new long[2];

    private final BooleanSupplier doubtsCatalog;
    private final Consumer<Consumer<Boolean>> catalogCheck;
    private boolean isCheckingCatalog, hasCheckedCatalog, isAskingWitnesses;
    private Brief brief = new Brief(List.of(), false, false, false, 0, List.of(), 0, 0);
    private Phase phase = Phase.GREETING;
    private Excuse excuse = Excuse.NONE;

    /** The highest that a sender has shown while this member was not ready. */
    private long sendersMark;

    /** Where the gap of this start will end, once that has been announced. */
    private long gapEnd;

    private long lackingTicks;
    private long readyTicket;
    private long mergedFrom;
    private int behindTicks;
    private long sealedAtTick;

    public Recovery(
            Loop loop,
            TrioPeers peers,
            Store store,
            Ledger ledger,
            Roster roster,
            Agreement agreement,
            CopyReconciler reconciler,
            HistoryMerge history,
            Fencing fencing,
            Refill refill,
            Recopying recopying,
            Lineage lineage,
            BooleanSupplier doubtsCatalog,
            Consumer<Consumer<Boolean>> catalogCheck) {
        this.catalogCheck = catalogCheck;
        this.doubtsCatalog = doubtsCatalog;
        this.recopying = recopying;
        this.lineage = lineage;
        this.refill = refill;
        this.fencing = fencing;
        this.loop = loop;
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        this.roster = roster;
        this.agreement = agreement;
        this.reconciler = reconciler;
        this.history = history;
        startedNanos = loop.nanos();
        sides = new Side[] {new Side(loop.nanos()), new Side(loop.nanos())};
    }

    public void configure(Brief next) {
        brief = next;
        fencing.configure(next.hasSpares);
        refill.oldDisks.configure(next.members, next.isHeir);
    }

    /** See {@link Excuse#FOUNDER}. */
    public void startAsFounder() {
        if (!isUnused()) return;
        excuse = Excuse.FOUNDER;
        refill.lackNothing();
    }

    /** See {@link Excuse#SUCCESSOR}. */
    public void startAsSuccessor() {
        excuse = Excuse.SUCCESSOR;
    }

    /** A sender has echoed a mark of this trio's. True if that has shown a loss. */
    public boolean hearSender(long mark) {
        if (mark <= brief.countsFrom) return false;
        if (!isReady()) sendersMark = Math.max(sendersMark, mark);
        judge(mark);
        refill.highWater.hearSender(mark);
        return hasGoneBack();
    }

    /** Others may have been lost until the start that followed, or with no such start until the present. */
    public void noteLossOfBatchSavedIn(long window) {
        long start = refill.highWater.lossShownBy(window + 1);
        long before = start != 0 ? start : Windows.of(peers.siteMillis()) + 1;
        if (brief.keepsTables) refill.oldDisks.noteLossBefore(before);
        else refill.noteResealedBefore(before + Refill.AHEAD_WINDOWS);
    }

    /** The catalog has been found current since the gaps up to a window were noted, so the placer's marks have been heard. */
    public void confirmedByCatalog(long window) {
        brief.marks.forEach(this::judge);
        refill.highWater.witnessedUntil(window);
    }

    /** Whether an answer from this window on must wait for a witness, since the trio, or both peers, may have started on old disks. */
    public boolean awaitsWitness(long window) {
        long until = refill.highWater.unwitnessedUntil();
        boolean isAlone =
                !peers.get(0).status().ready() && !peers.get(1).status().ready();
        return isAlone || hasGoneBack() || (until != 0 && window < until + Refill.AHEAD_WINDOWS);
    }

    /** Whether what the trio once saved may be on none of its disks. It would seal those windows again, without their rows. */
    public boolean hasLostHistory() {
        return lackingTicks >= LOST_TICKS;
    }

    /**
     * Whether both peers may be on empty or old disks. An acknowledged batch is on any two, so a comparison with them would then
     * prove nothing.
     */
    public boolean mayHaveTheOnlyDisk() {
        for (TrioPeer peer : peers) if (sides[peer.slot()].greeting != null && !isBlank(peer)) return false;
        return hasHistory(ledger.progress().settledBefore(), ledger.oldestKept());
    }

    /**
     * Whether a standing fence should stay although the third is back. While it stands, a fencer on an empty disk has the
     * other's word that nothing is missing.
     */
    public boolean needsFence() {
        if (lacksSealedWindows()) return false;
        for (TrioPeer peer : peers)
            if (!fencing.shutsOut(peer) && (sides[peer.slot()].greeting == null || isBlank(peer) != isBlank()))
                return true;
        return false;
    }

    /** An operator's command: gives up every window that may lack batches, so that none passes for empty. False if nothing is lost. */
    public boolean acceptLoss() {
        if (!hasLostHistory() || !lacksHistory()) return false;
        long first = refill.resealedBefore();
        if (hasTwoOldDisks()) first = Math.max(first, refill.oldDisks.shownBefore() + Refill.AHEAD_WINDOWS);
        if (lacksSealedWindows() || hasLostTwoDisks())
            first = Math.max(first, Math.max(brief.sealedBefore, Windows.of(peers.siteMillis()) + 1));
        LOG.warn("{} give up all windows before {}", brief.members, first);
        ledger.skipTo(first, first);
        ledger.closeBefore(first);
        // The peers learn of it from new greetings.
        for (TrioPeer peer : peers) peer.reset();
        return true;
    }

    /** An operator's command: goes on with what old disks still hold. False unless a witness has shown them, and nothing worse. */
    public boolean keepWhatIsLeft() {
        if (!hasTwoOldDisks() && !lacksSealedWindows()) return false;
        if (keepsResealedWindows() || mustGiveUpSealedWindows() || hasLostTwoDisks()) return false;
        LOG.warn("{} go on with what their old disks hold", brief.members);
        noteLossUntilNow();
        return true;
    }

    private void noteLossUntilNow() {
        long known = Math.max(refill.oldDisks.shownBefore(), brief.sealedBefore);
        refill.noteLostBefore(Math.max(known, Windows.of(peers.siteMillis())) + 1);
    }

    /** Whether a witness has shown a loss that no operator has accepted. */
    public boolean hasGoneBack() {
        return keepsResealedWindows() || hasTwoOldDisks();
    }

    /** Whether this member knows which windows it may have closed, and so may store batches. */
    public boolean mayStore() {
        return phase != Phase.GREETING && !brief.isHeir;
    }

    /** Whether it has merged, even if it is an heir and so not yet ready. */
    public boolean isPrepared() {
        return phase == Phase.PREPARED || phase == Phase.READY;
    }

    /** A seat has gone back to this peer. Its heir may have had nothing. */
    public void mergeAgainFrom(TrioPeer peer) {
        if (isReady()) return;
        merged[peer.slot()] = false;
        history.mergedAtStart(peer, false);
        if (phase == Phase.SYNCING || phase == Phase.PREPARED) enter(Phase.MERGING);
    }

    /** Whether it has merged, and so may close, vote and answer. */
    public boolean isReady() {
        return phase == Phase.READY;
    }

    /** What the merge is waiting for. It completes the sentence "This node is ...". */
    public String activity() {
        if ((merged[0] && merged[1] && awaitsCatalog()) || awaitsCatalogForFence())
            return "checking that its catalog is current";
        if (merged[0] && merged[1] && !loop.clock().isSettled()) return "checking its clock";
        if (phase == Phase.MERGING && isAskingWitnesses) return "asking other nodes whether its disk is current";
        if (phase == Phase.MERGING && gapEnd != 0 && merged[0] && merged[1]) return "telling the others of its start";
        if (!store.startSynced() || (merged[0] && merged[1])) return "waiting for its own disk";
        var waiting = new ArrayList<NodeId>();
        for (TrioPeer peer : peers)
            if (!merged[peer.slot()] && (phase != Phase.GREETING || !isGreeted(peer) || peer.isSilent()))
                waiting.add(peer.id());
        return waiting.isEmpty() ? "comparing its disk with the others'" : "waiting to merge with " + waiting;
    }

    /**
     * Goes on without the one peer that is out of reach, or without the lost disk of a peer that is as unfilled as this member,
     * and returns it. Null unless that is what holds the merge or the exports up.
     */
    public @Nullable NodeId stopWaiting() {
        if (isBlank() && hasLostTwoDisks() && !mustGiveUpSealedWindows()) {
            excuse = Excuse.ONE_DISK;
            noteLossUntilNow();
            refill.lackNothing();
            return peers.get(isBlank(peers.get(0)) ? 0 : 1).id();
        }
        if (isReady() && refill.unfilledPeer() instanceof TrioPeer peer) {
            refill.lackNothing();
            return peer.id();
        }
        if (!(onlyAbsentPeer() instanceof TrioPeer absent)) return null;
        // The absent peer has the only copy of what it saved with this member, whose windows would be sealed again.
        if (isBlank() && !isBlank(peers.other(absent))) return null;
        doWithout(absent);
        backedBefore[absent.slot()] = Long.MAX_VALUE;
        return absent.id();
    }

    /** Whether {@link #stopWaiting} would end a wait that is longer than members take to start one after another. */
    public boolean isHeldUpForLong() {
        return onlyAbsentPeer() != null && loop.nanos() - startedNanos > LONG_WAIT_NANOS;
    }

    private @Nullable TrioPeer onlyAbsentPeer() {
        for (TrioPeer peer : peers)
            if (!isReady()
                    && !merged[peer.slot()]
                    && !peer.isOpen()
                    && peers.other(peer).isOpen()) return peer;
        return null;
    }

    public void greet(TrioPeer peer) {
        refill.tell(peer);
        refill.provenance.tell(peer);
        lineage.tell(peer);
        refill.highWater.tell(peer);
        Votes votes = agreement.votes();
        new Greeting(brief.members, ledger.progress(), votes.backedBefore(), votes.undecided())
                .write(peer.send(Item.GREETING));
    }

    public void receive(TrioPeer peer, Greeting greeting) {
        sides[peer.slot()].greeting = greeting;
    }

    public void forget(TrioPeer peer) {
        sides[peer.slot()] = new Side(loop.nanos());
        recopying.forget(peer);
    }

    public void step() {
        for (int i = 0; i < brief.marks.size(); i++) judge(brief.marks.get(i));
        judge(sendersMark);
        if (isReady() && hasGoneBack()) stop();
        boolean hasNewDisk = !refill.isFilled() || isBlank();
        if (hasNewDisk && isGreeted(peers.get(0)) && isGreeted(peers.get(1))) recopying.ask();
        if (isReady()) keepUp();
        else if (store.startSynced()) advance();
    }

    private void keepUp() {
        if (peers.get(0).status().ready() && peers.get(1).status().ready()) refill.provenance.allHaveMerged();
        refill.keepBookmark();
        recopying.step();
        // A peer that is still merging may have nothing, which would pass for there being nothing to miss.
        for (TrioPeer peer : peers) if (!peer.isCaughtUp() && peer.status().ready()) catchUp(peer);
    }

    private void advance() {
        for (TrioPeer peer : peers)
            if (!merged[peer.slot()] && isExcused(peer) && isGreeted(peers.other(peer))) doWithout(peer);
        if (lacksHistory()) {
            // A peer may yet return on its own disk, and must then be merged from anew.
            enter(Phase.GREETING);
            for (TrioPeer peer : peers) if (isGreeted(peer)) merged[peer.slot()] = false;
            return;
        }
        if (phase == Phase.GREETING && inheritFromBoth()) enter(Phase.MERGING);
        if (phase == Phase.MERGING && merge()) {
            agreement.votes().withdrawBaselessVotes();
            refill.mergedLiveWindows();
            readyTicket = store.log().barrier();
            enter(Phase.SYNCING);
        }
        if (phase == Phase.SYNCING || phase == Phase.PREPARED) agreement.advance();
        if (phase == Phase.SYNCING && store.log().reached(readyTicket)) enter(Phase.PREPARED);
        if (phase == Phase.PREPARED && !brief.isHeir && agreement.votes().judgeUnbackedAgain()) becomeReady();
    }

    private void enter(Phase next) {
        if (!phase.successors().contains(next)) throw new IllegalStateException(phase + " can't lead to " + next);
        phase = next;
        if (next == Phase.GREETING) gapEnd = 0;
    }

    private boolean inheritFromBoth() {
        // A peer that has fallen silent since its greeting may have closed a window whose batches died with it.
        for (TrioPeer peer : peers) if (!merged[peer.slot()] && (!isGreeted(peer) || peer.isSilent())) return false;
        if (awaitsRecopying()) return false;
        // A member that died just after the others began would otherwise come back looking as if it had lost its disk.
        boolean allBegin = !merged[0] && !merged[1] && isUnused() && isUnused(peers.get(0)) && isUnused(peers.get(1));
        if (allBegin && !refill.begin()) return false;
        for (TrioPeer peer : peers) if (!merged[peer.slot()] && !inherit(peer)) return false;
        return true;
    }

    private boolean merge() {
        for (TrioPeer peer : peers) if (!merged[peer.slot()] && isGreeted(peer)) catchUp(peer);
        if (!merged[0] || !merged[1] || awaitsCatalog() || !loop.clock().isSettled()) return false;
        if (!hasJudgedDisks()) return false;
        agreement.advance();
        long backedByBoth = Math.min(ledger.closedBefore(), Math.min(backedBefore[0], backedBefore[1]));
        return noteGap() && agreement.votes().backBefore(backedByBoth);
    }

    /** The table trio first hears its witnesses, since it has no senders, and the placer keeps no mark for it. */
    private boolean hasJudgedDisks() {
        boolean isJoint = hasHistory(ledger.settledBefore(), Math.max(ledger.oldestKept(), refill.lostBefore()))
                && refill.oldDisks.noteJointStart(Windows.of(peers.siteMillis()) + 1);
        isAskingWitnesses = isJoint
                && brief.keepsTables
                && !hasForgottenNothing()
                && refill.oldDisks.awaitsWitnesses()
                && loop.nanos() - startedNanos < CATALOG_NANOS;
        return !isAskingWitnesses && !hasTwoOldDisks();
    }

    /** False while no peer has agreed to it. */
    private boolean noteGap() {
        if (gapEnd == 0) {
            if (!startsCold()) return true;
            gapEnd = Windows.of(peers.siteMillis()) + 1;
        }
        if (!refill.highWater.hush(gapEnd)) return false;
        refill.highWater.noteGap(reachedBefore(), gapEnd);
        refill.highWater.hearSender(sendersMark);
        return true;
    }

    /** Whether marks apply to this shard, and two members that have sealed together may both have started since. */
    private boolean startsCold() {
        if (brief.countsFrom == Long.MAX_VALUE || reachedBefore() <= ledger.firstWindow()) return false;
        for (TrioPeer peer : peers) if (!peer.status().ready() && !fencing.excuses(peer)) return true;
        return false;
    }

    private void becomeReady() {
        enter(Phase.READY);
        if (isSuccessor()) history.lostNothing();
        if (excuse == Excuse.SUCCESSOR) excuse = Excuse.NONE;
        history.mergedFrom(mergedFrom);
        LOG.info("Merged with {}, from window {} on", brief.members, ledger.sealedBefore());
        roster.rebuild(store, peers.siteMillis());
        for (TrioPeer peer : peers) {
            peer.send(Item.STATUS);
            // One peer may have been merged from long before the other, and the trio has moved on since.
            peer.caughtUp(false);
        }
    }

    public void tick() {
        if (!isCheckingCatalog && awaitsCatalogForFence()) {
            isCheckingCatalog = true;
            catalogCheck.accept(isNewest -> {
                isCheckingCatalog = false;
                hasCheckedCatalog = isNewest;
            });
        }
        lackingTicks = lacksHistory() ? lackingTicks + 1 : 0;
        // Silence shows only when an answer is owed.
        for (TrioPeer peer : peers)
            if ((phase == Phase.GREETING || (hasForgottenNothing() && !isReady()))
                    && isGreeted(peer)
                    && !peer.isSilent()) peer.send(Item.PING);
        boolean behind = false;
        for (TrioPeer peer : peers) behind |= peer.status().syncedSealsBefore() > ledger.sealedBefore();
        behindTicks = isReady() && behind && sealedAtTick == ledger.sealedBefore() ? behindTicks + 1 : 0;
        sealedAtTick = ledger.sealedBefore();
        if (behindTicks < BEHIND_TICKS) return;
        behindTicks = 0;
        for (TrioPeer peer : peers) if (peer.status().syncedSealsBefore() > ledger.sealedBefore()) peer.caughtUp(false);
    }

    /**
     * An heir takes no part until the others can do without the node that left. Should one of them lose its disk first, that node gets
     * its seat back, and lacks nothing that the seat has acknowledged.
     */
    private boolean awaitsRecopying() {
        if (!brief.isHeir
                || phase != Phase.GREETING
                || excuse == Excuse.ONE_DISK
                || !isBlank()
                || refill.areBothCopied()) return false;
        // Without a peer, or beside a full one, the trio needs this member now.
        for (TrioPeer peer : peers)
            if (merged[peer.slot()] || (peer.status().ready() && !peer.status().storing())) return false;
        return !isUnused(peers.get(0)) || !isUnused(peers.get(1));
    }

    /** Members that all start may have old catalogs on old disks, and so not know how far their trio has sealed. */
    private boolean awaitsCatalog() {
        return doubtsCatalog.getAsBoolean()
                && !peers.get(0).status().ready()
                && !peers.get(1).status().ready()
                && loop.nanos() - startedNanos < CATALOG_NANOS;
    }

    private void judge(long mark) {
        long lostBefore = mark > brief.countsFrom ? refill.highWater.lossShownBy(mark) : 0;
        if (lostBefore != 0) refill.noteResealedBefore(lostBefore + Refill.AHEAD_WINDOWS);
    }

    /** Puts this member where it would be if the loss had been known at its start. */
    private void stop() {
        LOG.warn(
                "{} went on from old disks, and may lack batches before window {}",
                brief.members,
                Math.max(refill.resealedBefore(), refill.oldDisks.shownBefore()));
        enter(Phase.GREETING);
        merged[0] = merged[1] = false;
        lackingTicks = LOST_TICKS;
        for (TrioPeer peer : peers) peer.reset();
    }

    private boolean lacksHistory() {
        return hasGoneBack() || lacksSealedWindows() || hasLostTwoDisks();
    }

    private boolean keepsResealedWindows() {
        return keptFrom() < refill.resealedBefore();
    }

    private boolean hasTwoOldDisks() {
        return Math.max(keptFrom(), refill.lostBefore()) < refill.oldDisks.shownBefore();
    }

    /** What a peer has given up, this member gives up as it merges. */
    private long keptFrom() {
        long kept = ledger.oldestKept();
        for (Side side : sides)
            if (side.greeting != null)
                kept = Math.max(kept, side.greeting.progress().oldestKept());
        return kept;
    }

    /** Whether two members are blank beside one with a history. The two may have acknowledged and sealed anything without it. */
    private boolean hasLostTwoDisks() {
        if (excuse == Excuse.ONE_DISK) return false;
        int blank = isBlank() ? 1 : 0;
        long reached = Math.max(ledger.progress().settledBefore(), refill.closedByAllBefore());
        long kept = ledger.oldestKept();
        for (TrioPeer peer : peers) {
            if (isBlank(peer) || (awaitsRecopying() && refill.saysUnfilled(peer))) blank++;
            if (!(sides[peer.slot()].greeting instanceof Greeting greeting)) continue;
            reached = Math.max(reached, greeting.progress().settledBefore());
            kept = Math.max(kept, greeting.progress().oldestKept());
        }
        return blank >= 2 && hasHistory(reached, kept);
    }

    /** A settled window was on two disks. None is kept once a loss has been accepted. */
    private boolean hasHistory(long settledBefore, long oldestKept) {
        return settledBefore > Math.max(ledger.firstWindow(), oldestKept);
    }

    /** Whether this member's disk is an old one or a copy, or is unused and not one that the trio began with. */
    private boolean isBlank() {
        if (!isSuccessor() && refill.provenance.mayBeOld(awaitsBoth())) return true;
        return (!isReady() && ledger.closedBefore() < refill.closedByAllBefore()) || (isUnused() && !refill.isFilled());
    }

    private boolean isBlank(TrioPeer peer) {
        if (!peer.status().ready() && refill.provenance.mayBeOld(peer, awaitsBoth())) return true;
        return startsBehind(peer, refill.closedByAllBefore()) || (isUnused(peer) && !refill.saysFilled(peer));
    }

    private boolean awaitsBoth() {
        return !fencing.shutsOut(peers.get(0)) && !fencing.shutsOut(peers.get(1));
    }

    /** Whether this member has yet to close a window on its present disk, or to take on a peer's. */
    private boolean isUnused() {
        return !isReady() && ledger.closedBefore() <= ledger.firstWindow();
    }

    private boolean isUnused(TrioPeer peer) {
        return startsBehind(peer, ledger.firstWindow() + 1);
    }

    private boolean startsBehind(TrioPeer peer, long window) {
        return sides[peer.slot()].greeting instanceof Greeting greeting
                && !peer.status().ready()
                && greeting.progress().closedBefore() < window;
    }

    /** False while a peer that may have them is still to be heard. */
    private boolean lacksSealedWindows() {
        if (isReady() || (!isGreeted(peers.get(0)) && !isGreeted(peers.get(1)))) return false;
        for (TrioPeer peer : peers) if (!merged[peer.slot()] && !isGreeted(peer)) return false;
        return Math.max(reachedBefore(), brief.keepsTables ? refill.lostBefore() : 0) < brief.sealedBefore;
    }

    /** No order seals a site's windows again. The table trio's earlier ones hold every row, so it may, and the queries that read it are stopped. */
    private boolean mustGiveUpSealedWindows() {
        return lacksSealedWindows() && !(brief.keepsTables && hasHistory(reachedBefore(), keptFrom()));
    }

    private long reachedBefore() {
        long reached = ledger.closedBefore();
        for (TrioPeer peer : peers) {
            if (sides[peer.slot()].greeting instanceof Greeting greeting)
                reached = Math.max(reached, greeting.progress().closedBefore());
            reached = Math.max(reached, peer.status().syncedSealsBefore());
        }
        return reached;
    }

    private boolean isExcused(TrioPeer peer) {
        return (fencing.excuses(peer) && !fenceMayBeOutdated())
                || (hasForgottenNothing()
                        && loop.nanos() - startedNanos > FOUNDING_NANOS
                        && (!isGreeted(peer) || peer.isSilent()));
    }

    private boolean hasForgottenNothing() {
        return excuse == Excuse.FOUNDER || isSuccessor();
    }

    /** By a handover, or by a restart within one boot. */
    private boolean isSuccessor() {
        return (excuse == Excuse.SUCCESSOR || lineage.hasForgottenNothing()) && !store.mayHaveLostRecords();
    }

    /**
     * A fencer that is away for long loses its seat. With its mate on a snapshot from the time of their fence, it would form a second trio, and
     * only the catalog can tell them.
     */
    private boolean fenceMayBeOutdated() {
        return brief.hasSpares
                && !hasCheckedCatalog
                && reachedBefore() < Windows.of(peers.siteMillis() - Fencing.SEAT_KEPT_MILLIS + CLOCKS_DIFFER_MILLIS);
    }

    private boolean awaitsCatalogForFence() {
        for (TrioPeer peer : peers)
            if (!merged[peer.slot()] && fencing.excuses(peer) && isGreeted(peers.other(peer)))
                return fenceMayBeOutdated();
        return false;
    }

    private void doWithout(TrioPeer peer) {
        merged[peer.slot()] = true;
        history.doWithout(peer);
        refill.oldDisks.doWithout(peer);
    }

    /**
     * A peer that knows other members may still be talking to the one that this member replaces. One that knows of a later move of buckets
     * may have agreed to it on the word of this member's lost disk.
     */
    private boolean isGreeted(TrioPeer peer) {
        Greeting greeting = sides[peer.slot()].greeting;
        return greeting != null
                && fencing.agreesWith(peer)
                && peer.status().newestPlan() <= brief.newestPlan
                && Set.copyOf(greeting.members()).equals(Set.copyOf(brief.members));
    }

    private boolean inherit(TrioPeer peer) {
        Greeting greeting = Objects.requireNonNull(sides[peer.slot()].greeting);
        ledger.skipTo(greeting.progress().settledBefore(), greeting.progress().oldestKept());
        ledger.closeBefore(greeting.progress().closedBefore());
        for (AcceptorState reported : greeting.undecided())
            if (!agreement.votes().inherit(reported)) return false;

        return true;
    }

    private void catchUp(TrioPeer peer) {
        Side side = sides[peer.slot()];
        if (side.greeting == null || side.running || loop.nanos() - side.retryAtNanos < 0) return;
        // One peer at a time, or both would send everything.
        TrioPeer other = peers.other(peer);
        if (sides[other.slot()].running && (!isReady() || other.isPrompt())) return;
        side.running = true;
        ledger.skipTo(
                side.greeting.progress().settledBefore(),
                side.greeting.progress().oldestKept());
        long skippedTo = ledger.sealedBefore();
        long first = skippedTo - Ledger.LIVE_SEALED_WINDOWS;
        history.due(peer, first);
        mergedFrom = Math.max(mergedFrom, first);
        var purpose = isReady() ? CopyReconciler.Purpose.LIVE : CopyReconciler.Purpose.MERGE;
        // A new trio has next to no history, and would otherwise depend on every member until that was merged.
        boolean takesHistory = !isReady() && skippedTo <= ledger.firstWindow() + Ledger.LIVE_SEALED_WINDOWS;
        long from = takesHistory ? Math.min(first, ledger.oldestKept() - Ledger.MARGIN_WINDOWS) : first;
        reconciler.compare(peer, purpose, from, CopyReconciler.ALL_LATER, result -> {
            side.running = false;
            side.retryAtNanos = loop.nanos() + RETRY_NANOS;
            if (result == CopyReconciler.Result.FAILED || !side.equals(sides[peer.slot()])) return;
            // The peer's votes can be taken on only now that their batches are here.
            if (!isReady() && !inherit(peer)) return;
            merged[peer.slot()] = true;
            refill.oldDisks.mergedFrom(peer);
            backedBefore[peer.slot()] = Objects.requireNonNull(side.greeting).backedBefore();
            if (takesHistory) history.mergedAtStart(peer, true);
            peer.caughtUp(true);
            roster.skippedTo(skippedTo);
        });
    }
}
