package dev.braid.ingest.closing;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Closes windows in two steps. A member <i>judges</i> a window once it has ended and every awaited source has covered it or
 * been given up on. It closes the window only when a peer has judged it too. Two
 * members store a source's first batch, so one of any two knows of it, and no member makes rows late on its own.
 */
public final class Closer {
    /** Without sources the first member judges first, which saves an idle trio the others' messages. */
    private static final long IDLE_TURN_MILLIS = 25;

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final Roster roster;
    private final Agreement agreement;
    private final PeerWatch peerWatch;
    private final Polls polls;
    private final GracePeriod grace;
    private final LongPredicate hasItsSources;
    private final long[] toldBefore = new long[2];

    private long waitingWindow;
    private long peerJudgedAt;
    private boolean waitsForSeal;
    private boolean hurried;
    private boolean askedStalled;
    private boolean askedForAll;

    /** @param hasItsSources false for a window that sources are still coming over for, from another trio */
    public Closer(
            Loop loop,
            Pulse pulse,
            TrioPeers peers,
            Ledger ledger,
            Roster roster,
            Agreement agreement,
            PeerWatch peerWatch,
            Polls polls,
            GracePeriod grace,
            LongPredicate hasItsSources) {
        this.hasItsSources = hasItsSources;
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.ledger = ledger;
        this.roster = roster;
        this.agreement = agreement;
        this.peerWatch = peerWatch;
        this.polls = polls;
        this.grace = grace;
    }

    public void step() {
        while (ledger.judgedBefore() - ledger.sealedBefore() < Agreement.MAX_UNDECIDED && judge()) {}
        long judgedBefore = ledger.judgedBefore();
        for (long window = ledger.closedBefore(); window < judgedBefore && isSeconded(window); window++)
            if (!agreement.close(window < roster.peerJudgedBefore(0), window < roster.peerJudgedBefore(1))) break;
        if (roster.awaitedCount() == 0 && judgedBefore == ledger.closedBefore()) return;
        for (int slot = 0; slot < 2; slot++) {
            if (toldBefore[slot] == judgedBefore || !peers.get(slot).isOpen()) continue;
            toldBefore[slot] = judgedBefore;
            peers.get(slot).send(Item.JUDGED).varint(judgedBefore).bool(agreement.isPlain(judgedBefore - 1));
        }
    }

    public void receiveJudged(TrioPeer peer, WireReader in) {
        long judgedBefore = in.varint();
        if (roster.peersJudgedBefore() <= ledger.judgedBefore()) peerJudgedAt = roster.availability.nowAt();
        roster.peerJudged(peer.slot(), judgedBefore);
        if (in.bool()) agreement.receivePlain(peer, judgedBefore - 1);
    }

    public void sealed() {
        if (waitsForSeal) pulse.wake();
    }

    public void forget(TrioPeer peer) {
        polls.forget(peer);
        toldBefore[peer.slot()] = 0;
        roster.peerJudged(peer.slot(), 0);
    }

    /** False if the next window has to wait. */
    private boolean judge() {
        long window = ledger.judgedBefore();
        long now = peers.siteMillis();
        long due = Windows.endMillis(window);
        if (now >= due && roster.awaitedCount() == 0 && agreement.rank() > 0 && !isSeconded(window))
            due += IDLE_TURN_MILLIS;
        if (now < due) {
            wakeIn(due - now);
            return false;
        }
        if (!hasItsSources.test(window)) return false;
        // The seal says whether those who were given up on are still owed in this window.
        waitsForSeal = roster.givingUpIsUnsealed();
        if (waitsForSeal) return false;
        if (peerWatch.hasJustWoken()
                || (!peers.get(0).isCaughtUp() && !peers.get(1).isCaughtUp())) return false;
        List<SourceId> absent = roster.covered(window) ? List.of() : giveUp(window, now);
        if (absent == null) return false;
        grace.end();
        agreement.judged(window, absent);
        ledger.judged(window);
        roster.judged(window, absent, now);
        return true;
    }

    private boolean isSeconded(long window) {
        return window < roster.peersJudgedBefore() || agreement.isClosedAtAPeer(window);
    }

    /** The sources to give up on, or null to go on waiting. */
    private @Nullable List<SourceId> giveUp(long window, long now) {
        if (window != waitingWindow) {
            waitingWindow = window;
            hurried = askedStalled = askedForAll = false;
        }
        grace.begin(now);
        // Copies wait for a sync to start, but the peers are waiting for the last of this member's.
        if (!hurried && roster.coveredHere(window)) {
            hurried = true;
            for (TrioPeer peer : peers) peer.flush();
        }
        askForSpares(window, now - Windows.endMillis(window));
        return grace.giveUp(now);
    }

    /** A batch whose taker has died or been cut off may have reached only the other peer. */
    private void askForSpares(long window, long sinceEndMillis) {
        boolean bothPrompt = peers.bothPrompt();
        for (int slot = 0; slot < 2; slot++) {
            TrioPeer peer = peers.get(slot);
            if (!peer.isPrompt()) continue;
            boolean hasAll = window < roster.peerJudgedBefore(slot);
            if (hasAll ? askedForAll : askedStalled || bothPrompt || sinceEndMillis < GracePeriod.STALL_MILLIS)
                continue;
            long waitMillis = hasAll && bothPrompt
                    ? peerJudgedAt + TrioPeers.COPY_LAG_NANOS / 1_000_000 - roster.availability.nowAt()
                    : 0;
            if (waitMillis > 0) {
                wakeIn(waitMillis);
                return;
            }
            askedStalled = true;
            askedForAll = hasAll;
            polls.askForSpares(peer, window, roster.uncovered(window));
        }
    }

    private void wakeIn(long millis) {
        // Whole milliseconds of our own clock, so that repeated requests name one instant and share a timer.
        pulse.wakeAt((Math.floorDiv(loop.nanos(), 1_000_000) + Math.min(millis, 60_000)) * 1_000_000);
    }
}
