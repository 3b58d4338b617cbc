package dev.braid.ingest.recovery;

import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Page;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges the kept windows from each peer in the background, after a start, a lost session or another member's failure.
 * That also copies again whatever was left with one copy.
 */
public final class HistoryMerge {
    private static final long REST_NANOS = 1_000_000_000;
    private static final long VOUCH_NANOS = 3_000_000_000L;

    /** A peer that has only just died still counts as prompt. */
    private static final long SILENCE_NANOS = 250_000_000;

    private record Pages(long first, long last) {}

    private final Loop loop;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final CopyReconciler reconciler;
    private final Refill refill;
    private final boolean[] due = {true, true};
    private final boolean[] mergedOnce = new boolean[2];

    /** For each peer that has copied all that the other held, a token of the session in which it said so. */
    private final @Nullable Object[] recopiedIn = new Object[2];

    private boolean running;
    private int turn;
    private long restUntilNanos;

    /** Batches before this window may be missing here, though two other members hold them. */
    private long doubtBefore = Long.MAX_VALUE;

    /** The windows from this one on were merged at the start, and these earlier pages since, ahead of their turn. */
    private long mergedFrom = Long.MAX_VALUE;

    private final Set<Long> mergedPages = new HashSet<>();
    private boolean mergingAhead;
    private final Map<Pages, Vouching> vouchings = new HashMap<>();

    public HistoryMerge(Loop loop, TrioPeers peers, Ledger ledger, CopyReconciler reconciler, Refill refill) {
        this.refill = refill;
        this.loop = loop;
        this.peers = peers;
        this.ledger = ledger;
        this.reconciler = reconciler;
        restUntilNanos = loop.nanos();
    }

    /** Whether everything that this member may have lost with its disk is back. */
    public boolean isWhole() {
        return mergedOnce[0] && mergedOnce[1];
    }

    /** Whether each batch that this seat has acknowledged is here, or else on both peers. */
    public boolean canVouch() {
        return isWhole() || refill.areBothCopied();
    }

    /** Whether all that this member may have lost of a window with its disk is back. */
    private boolean isMerged(long window) {
        return window >= mergedFrom || isWhole() || mergedPages.contains(Page.of(window));
    }

    public boolean isMerged(long first, long last) {
        while (first <= last && isMerged(first)) first = (Page.of(first) + 1) * Page.WINDOWS;
        return first > last;
    }

    /** Whether some windows are merged. If not, they go ahead of the rest of the history. */
    public boolean ensureMerged(long first, long last) {
        while (first <= last && isMerged(first)) first = (Page.of(first) + 1) * Page.WINDOWS;
        if (first > last) return true;
        if (mergingAhead || mergedFrom == Long.MAX_VALUE) return false;
        mergingAhead = true;
        vouch(first, last, _ -> mergingAhead = false);
        return false;
    }

    void mergedFrom(long window) {
        mergedFrom = window;
    }

    public boolean isInDoubt(long window) {
        return window < doubtBefore;
    }

    public void due(TrioPeer peer) {
        due[peer.slot()] = true;
    }

    /** The windows from {@code liveFrom} on are being fetched already. */
    void due(TrioPeer peer, long liveFrom) {
        due(peer);
        doubtBefore = doubtBefore == Long.MAX_VALUE ? liveFrom : Math.max(doubtBefore, liveFrom);
    }

    /** Whether the merge of the live windows has brought all of this peer's history too. */
    void mergedAtStart(TrioPeer peer, boolean wholly) {
        mergedOnce[peer.slot()] = wholly;
    }

    /** The start has forgotten nothing, so what is left to merge is only what any absence leaves. */
    void lostNothing() {
        mergedOnce[0] = mergedOnce[1] = true;
    }

    void doWithout(TrioPeer peer) {
        mergedOnce[peer.slot()] = true;
        refill.doWithout(peer);
    }

    /** A merge from this peer now serves for the other too, which may die before its turn. */
    void recopiedBy(TrioPeer peer) {
        recopiedIn[peer.slot()] = new Object();
        if (!isWhole()) due(peer);
    }

    /** A session has ended, and the peer may have lost its disk. */
    void forget(TrioPeer peer) {
        recopiedIn[peer.slot()] = null;
    }

    /** Says, when a comparison that begins now has ended, whether it has served for both peers. */
    private BooleanSupplier servesForBoth(TrioPeer peer) {
        Object session = recopiedIn[peer.slot()];
        return () -> session != null && session.equals(recopiedIn[peer.slot()]);
    }

    boolean isMerging(TrioPeer peer) {
        return running && turn == peer.slot();
    }

    public boolean isIdle() {
        return !due[0] && !due[1];
    }

    public void tick() {
        if (running || loop.nanos() - restUntilNanos < 0) return;
        for (int tried = 0; tried < 2 && !running; tried++) {
            TrioPeer peer = peers.get(turn ^= 1);
            // A member that was fenced off has no session until both fencers agree, and copies meanwhile what it can.
            if (due[turn] && (peer.isCaughtUp() || isAlone())) merge(peer);
        }
    }

    /**
     * Makes sure that this member holds every acknowledged batch of some windows. Each is on two members, so one peer is
     * enough, unless either of the two may have lost its copy. Callers that come while the same pages are being compared
     * share the next comparison, or each would fetch the same batches.
     */
    public void vouch(long first, long last, Consumer<Boolean> done) {
        var pages = new Pages(Page.of(first), Page.of(last));
        Vouching running = vouchings.get(pages);
        if (running == null) new Vouching(pages, done).start();
        else if (running.next == null || running.next.ended) running.next = new Vouching(pages, done);
        else running.next.callers.add(done);
    }

    private boolean isAlone() {
        return !peers.get(0).isOpen() && !peers.get(1).isOpen();
    }

    private void merge(TrioPeer peer) {
        running = true;
        due[peer.slot()] = false;
        long doubted = doubtBefore;
        Runnable filled = refill.merging(peer);
        BooleanSupplier servesForBoth = servesForBoth(peer);
        long first = ledger.oldestKept() - Ledger.MARGIN_WINDOWS;
        reconciler.compare(
                peer,
                CopyReconciler.Purpose.HISTORY,
                first,
                isAlone() ? CopyReconciler.ALL_LATER : ledger.sealedBefore(),
                result -> {
                    running = false;
                    if (result == CopyReconciler.Result.FAILED) due(peer);
                    else {
                        mergedOnce[peer.slot()] = true;
                        mergedOnce[peers.other(peer).slot()] |= servesForBoth.getAsBoolean();
                        filled.run();
                    }
                    if (result != CopyReconciler.Result.FAILED && isWhole() && doubted == doubtBefore)
                        doubtBefore = Long.MIN_VALUE;
                    if (isWhole() || result == CopyReconciler.Result.FAILED) restUntilNanos = loop.nanos() + REST_NANOS;
                });
    }

    private final class Vouching {
        private final Pages pages;
        private final boolean whole = canVouch();
        private final List<Consumer<Boolean>> callers = new ArrayList<>();
        private final Loop.Timer timer = loop.schedule(VOUCH_NANOS, () -> end(false));
        private int asked;
        private int answered;
        private int compared;
        private boolean started;
        private boolean ended;
        private @Nullable Vouching next;

        Vouching(Pages pages, Consumer<Boolean> done) {
            this.pages = pages;
            callers.add(done);
        }

        void start() {
            started = true;
            vouchings.put(pages, this);
            TrioPeer first = peers.get(peers.get(0).isPrompt() || !peers.get(1).isPrompt() ? 0 : 1);
            ask(first);
            loop.schedule(SILENCE_NANOS, () -> {
                if (!ended && asked == 1) ask(peers.other(first));
            });
        }

        private void ask(TrioPeer peer) {
            asked++;
            BooleanSupplier servesForBoth = servesForBoth(peer);
            long first = pages.first * Page.WINDOWS, last = pages.last * Page.WINDOWS;
            reconciler.compare(peer, CopyReconciler.Purpose.LIVE, first, last, result -> {
                answered++;
                if (result != CopyReconciler.Result.FAILED) compared++;
                if (result != CopyReconciler.Result.FAILED
                        && (compared == 2 || mergedOnce[peers.other(peer).slot()] || servesForBoth.getAsBoolean()))
                    noteMerged();
                if (compared == 2 || (whole && result == CopyReconciler.Result.DONE_WITH_WHOLE_PEER)) end(true);
                else if (answered == 2 || ended) end(false);
                else if (asked == 1) ask(peers.other(peer));
            });
        }

        private void end(boolean vouched) {
            if (ended) return;
            ended = true;
            timer.cancel();
            if (next != null && !next.ended) next.start();
            else if (started) vouchings.remove(pages);
            for (Consumer<Boolean> caller : callers) caller.accept(vouched);
        }

        private void noteMerged() {
            if (isWhole()) return;
            for (long page = pages.first; page <= Math.min(pages.last, Page.of(mergedFrom)); page++)
                mergedPages.add(page);
        }
    }
}
