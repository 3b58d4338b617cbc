package dev.braid.ingest.serve;

import dev.braid.ingest.Declaration;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.Stub;
import dev.braid.ingest.arrival.Announcer;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.Copies;
import dev.braid.ingest.copy.CopyAnswers;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.overlap.Endorsements;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.store.BatchPiece;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.HeapShare;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Log;
import dev.braid.ingest.store.Notice;
import dev.braid.ingest.store.Placeholder;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Sees a stored batch through to its receipt. That takes a copy on a second machine, two on-time copies or else the seal, and proof against rivals: the
 * claims of all three members, which the first round of syncs gives, or else an endorsement on two disks, which takes a second.
 */
public final class Receipts {
    private static final int MAX_WAITING = 16_384;

    private static final long TIMEOUT_NANOS = 2_500_000_000L;

    /** A receipt that takes longer may be waiting for a seal. */
    private static final long SLOW_NANOS = 100_000_000;

    /** For so long, and a sync, the third claim is likelier to come than an endorsement is to be quicker. */
    private static final long THIRD_CLAIM_NANOS = 10_000_000;

    /** Any source that keeps its pace has sent its next batch so long after one ends, unless it waits for each receipt. */
    private static final long NEXT_BATCH_MILLIS = Declaration.MOST_SPAN_MILLIS + 100;

    private static final long SLOW_DISK_NANOS = 300_000_000;

    /** A disk is far behind the peers' if it takes so many times as long. */
    private static final int FAR_BEHIND = 4;

    private static final int BOTH_PEERS = 3;
    private static final long UNHEARD = Long.MAX_VALUE;

    /** How far a late batch is on its way into a notice. */
    private enum Announcement {
        NOT_BEGUN,
        UNDER_WAY,
        DONE
    }

    private static final class Waiting {
        final Label label;
        Content content;
        final long ownMark;
        final long ticket;
        final long sinceNanos;
        final long[] peerMarks = {UNHEARD, UNHEARD};
        final List<Consumer<SaveOutcome>> replies = new ArrayList<>(1);
        Announcement announcement = Announcement.NOT_BEGUN;
        boolean disputed;
        boolean copied;
        boolean repeat;
        /** Its source may have no other node to go to. */
        boolean isResent;

        boolean answered;
        boolean savedOnTime;
        long copiedNanos;
        /** How long it took until both peers had it on disk. */
        long peersTookNanos = UNHEARD;
        /** When it came, or a peer last asked for a piece of it. */
        long progressNanos;

        /** The peers that have claimed it, and those that owe an answer, one bit each. */
        int claimedBy, owedBy;

        /** Whether it is in line for an endorsement, or has been since the last change of sessions. */
        boolean endorsing;

        long endorsementTicket;
        /** The peers that have the endorsement on disk, one bit each. */
        int endorsedBy;

        Waiting(Label label, Content content, long ownMark, long ticket, long sinceNanos) {
            this.ownMark = ownMark;
            this.label = label;
            this.content = content;
            this.ticket = ticket;
            this.sinceNanos = progressNanos = sinceNanos;
        }

        /** The first window that two of the copies came in time for. */
        long onTimeFrom() {
            long low = Math.min(peerMarks[0], peerMarks[1]);
            return Math.clamp(ownMark, low, Math.max(peerMarks[0], peerMarks[1]));
        }
    }

    private final Loop loop;
    private final String shard;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Log log;
    private final HeapShare heapShare;
    private final Lateness lateness;
    private final Disputes disputes;
    private final Endorsements endorsements;
    private final Roster roster;
    private final Agreement agreement;
    private final Announcer announcer;
    private final Metrics.Timing receiptTime;
    private final Metrics.Counter lateBatches;
    private final LinkedHashMap<Digest, Waiting> waiting = new LinkedHashMap<>();
    private final Metrics.Counter endorsedBatches;

    /** For each peer, the copies of this session that it has yet to answer. */
    private final List<ArrayDeque<Waiting>> owed = List.of(new ArrayDeque<>(), new ArrayDeque<>());

    /** For each peer, the copies that it has answered, until it is told of their receipts. */
    private final List<ArrayDeque<Waiting>> untold = List.of(new ArrayDeque<>(), new ArrayDeque<>());

    /** Those that a peer has confirmed before this member's own sync, and those that only lack the third claim. */
    private final ArrayDeque<Waiting> unsynced = new ArrayDeque<>(), lackingAClaim = new ArrayDeque<>();

    /** Those that a peer has confirmed since the last pass, and those that then turned out to need a seal. */
    private final ArrayDeque<Waiting> confirmed = new ArrayDeque<>(), needingSeals = new ArrayDeque<>();

    /** Those whose disputes have ended, and those that couldn't be confirmed before their windows are merged. */
    private final ArrayDeque<Waiting> reconsidered = new ArrayDeque<>();

    /** Those in line for an endorsement, and those whose endorsement a peer has synced before this member. */
    private final ArrayDeque<Waiting> unendorsed = new ArrayDeque<>(), endorsed = new ArrayDeque<>();

    private final List<Waiting> inPieces = new ArrayList<>();

    private long sealsSeen;
    private final Heap.Room room;
    private int waitingReplies;

    public Receipts(
            Platform platform,
            String shard,
            Pulse pulse,
            TrioPeers peers,
            Log log,
            HeapShare heapShare,
            Lateness lateness,
            Disputes disputes,
            Endorsements endorsements,
            Roster roster,
            Agreement agreement,
            Announcer announcer) {
        loop = platform.loop();
        this.shard = shard;
        this.pulse = pulse;
        this.peers = peers;
        this.log = log;
        this.heapShare = heapShare;
        room = loop.heap().room(HeapUse.RECEIPTS);
        this.lateness = lateness;
        this.disputes = disputes;
        this.endorsements = endorsements;
        this.roster = roster;
        this.agreement = agreement;
        this.announcer = announcer;
        Metrics metrics = platform.metrics();
        receiptTime = metrics.timing(
                "braid_ingest_receipt_seconds", "Time from storing a batch to its receipt", "trio", shard);
        lateBatches =
                metrics.counter("braid_ingest_late_batches_total", "Receipts that named a late window", "trio", shard);
        endorsedBatches = metrics.counter(
                "braid_ingest_endorsed_batches_total",
                "Batches whose receipts took a second round of syncs",
                "trio",
                shard);
    }

    /** Since when the oldest batch has waited, or the present if there is none. */
    public long oldestNanos() {
        return waiting.isEmpty() ? loop.nanos() : waiting.firstEntry().getValue().sinceNanos;
    }

    public boolean isIdle() {
        return waiting.isEmpty();
    }

    /** The batches whose copies a peer has been sent in this session, and has yet to answer. */
    public Set<Digest> owedBy(TrioPeer peer) {
        return owed.get(peer.slot()).stream().map(batch -> batch.label.key()).collect(Collectors.toSet());
    }

    boolean isOverloaded() {
        return waitingReplies >= heapShare.of(MAX_WAITING) || room.isOver();
    }

    /** Takes a batch that is in the log under this label, and has not lost a dispute. If it does, it overlaps, and covers nothing. */
    void await(Label label, Content content, Consumer<SaveOutcome> reply) {
        await(label, content, true, reply);
    }

    /** @param repeat it was here already, so the peers have most likely been sent its bytes too */
    void await(Label label, Content content, boolean repeat, Consumer<SaveOutcome> reply) {
        if (waiting.isEmpty()) pulse.wake();
        Waiting batch = waiting.get(label.key());
        if (batch == null) {
            batch = new Waiting(
                    repeat ? roster.resent(label) : label,
                    content,
                    agreement.onTimeFrom(label),
                    log.barrier(),
                    loop.nanos());
            waiting.put(label.key(), batch);
            room.add(content.head().length);
            if (!content.isWhole()) inPieces.add(batch);
            batch.isResent = batch.repeat = repeat;
            for (int slot = 0; slot < 2; slot++) copy(peers.get(slot), batch);
            batch.repeat = false;
        }
        batch.replies.add(reply);
        waitingReplies++;
    }

    /** One of a batch's disputes has ended. */
    public void settled(Label label) {
        Waiting batch = waiting.get(label.key());
        if (batch != null) reconsidered.add(batch);
    }

    /** A batch doesn't time out while a peer is fetching its pieces, however long that takes. */
    public void noteAskedFor(BatchPiece piece) {
        for (Waiting batch : inPieces) if (batch.content.pieces().contains(piece)) batch.progressNanos = loop.nanos();
    }

    public void receiveLacking(TrioPeer peer, WireReader in) {
        Waiting batch = waiting.get(in.digest());
        if (batch != null) copy(peer, batch);
    }

    public void receiveHeld(TrioPeer peer, WireReader in) {
        CopyAnswers.Run run = CopyAnswers.Run.read(in);
        ArrayDeque<Waiting> copies = owed.get(peer.slot());
        if (run.count() > copies.size()) throw new MalformedException("a peer answers copies that it was not sent");
        int bit = 1 << peer.slot();
        long now = loop.nanos();
        for (int left = run.count(); left > 0; left--) {
            Waiting batch = copies.remove();
            untold.get(peer.slot()).add(batch);
            batch.owedBy &= ~bit;
            if (run.holding() != CopyAnswers.Holding.NONE) batch.peerMarks[peer.slot()] = run.onTimeFrom();
            if (run.holding() == CopyAnswers.Holding.CLAIMED) batch.claimedBy |= bit;
            if (batch.claimedBy == BOTH_PEERS) batch.peersTookNanos = now - batch.sinceNanos;
            if (!batch.answered) confirmed.add(batch);
        }
    }

    public void receiveStored(TrioPeer peer, WireReader in) {
        Waiting batch = waiting.get(in.digest());
        long mark = in.varint();
        if (batch == null) return;
        batch.peerMarks[peer.slot()] = mark;
        confirmed.add(batch);
    }

    public void receiveEndorsed(TrioPeer peer, WireReader in) {
        for (Digest key : in.list(WireReader::digest)) {
            Waiting batch = waiting.get(key);
            if (batch == null || batch.endorsementTicket == 0) continue;
            batch.endorsedBy |= 1 << peer.slot();
            endorsed.add(batch);
        }
    }

    /** A session has begun or ended, and the peer may have lost its disk. */
    public void forget(TrioPeer peer) {
        owed.get(peer.slot()).clear();
        untold.get(peer.slot()).clear();
        for (Waiting batch : waiting.values()) {
            batch.peerMarks[peer.slot()] = UNHEARD;
            batch.endorsedBy &= ~(1 << peer.slot());
            batch.claimedBy &= ~(1 << peer.slot());
            batch.owedBy &= ~(1 << peer.slot());
            batch.endorsing = false;
            if (batch.copied) confirmed.add(batch);
            copy(peer, batch);
        }
    }

    public void step() {
        for (int left = reconsidered.size(); left > 0; left--) reconsider(reconsidered.remove());
        if (!needingSeals.isEmpty() && sealsSeen != lateness.changes()) {
            confirmed.addAll(needingSeals);
            needingSeals.clear();
        }
        sealsSeen = lateness.changes();
        while (!endorsed.isEmpty() && log.reached(endorsed.peek().endorsementTicket)) confirmed.add(endorsed.remove());
        while (!unsynced.isEmpty() && log.reached(unsynced.peek().ticket)) confirmed.add(unsynced.remove());
        while (!lackingAClaim.isEmpty() && !mayGetThirdClaim(lackingAClaim.peek()))
            confirmed.add(lackingAClaim.remove());
        long now = confirmed.isEmpty() ? 0 : loop.nanos();
        for (Waiting batch; (batch = confirmed.poll()) != null; ) {
            long onTimeFrom = batch.onTimeFrom();
            if (batch.answered || !isOnASecondMachine(batch)) continue;
            if (!log.reached(batch.ticket)) {
                unsynced.add(batch);
                continue;
            }
            if (!batch.copied) batch.copiedNanos = now;
            batch.copied = true;
            if (!isSafeFromRivals(batch)) continue;
            List<Long> late = lateness.of(batch.label, onTimeFrom);
            if (late == null) {
                needingSeals.add(batch);
                continue;
            }
            if (!disputes.mayConfirm(batch.label)) {
                if (disputes.standing(batch.label) != Disputes.Standing.DISPUTED) reconsidered.add(batch);
                continue;
            }
            if (!late.isEmpty() && !isSureToArrive(batch, late)) continue;
            if (!Notice.is(batch.label)) {
                receiptTime.record(now - batch.sinceNanos);
                if (!late.isEmpty()) lateBatches.add(1);
            }
            // A batch that was first stored long ago promises nothing about the windows that closed since.
            long openFrom = roster.promise(batch.label, onTimeFrom);
            batch.savedOnTime = late.isEmpty();
            answer(
                    batch,
                    new SaveOutcome.Saved(
                            late, Windows.startMillis(openFrom), Stub.of(shard, batch.label, peers.serials)));
        }
        endorse();
        for (TrioPeer peer : peers) {
            tellOfReceipts(peer);
            Waiting oldest = owed.get(peer.slot()).peek();
            peer.owesCopies(oldest != null, oldest == null ? 0 : oldest.sinceNanos);
        }
    }

    private boolean isOnASecondMachine(Waiting batch) {
        for (int slot = 0; slot < 2; slot++)
            if (batch.peerMarks[slot] != UNHEARD && peers.isApart(peers.get(slot))) return true;
        return false;
    }

    /** A peer that knows of a receipt can answer a hedge at once. */
    private void tellOfReceipts(TrioPeer peer) {
        ArrayDeque<Waiting> copies = untold.get(peer.slot());
        while (!copies.isEmpty() && copies.peek().answered) {
            boolean onTime = copies.peek().savedOnTime;
            int count = 0;
            for (; !copies.isEmpty() && copies.peek().answered && copies.peek().savedOnTime == onTime; count++)
                copies.remove();
            peer.send(Item.SAVED).varint(count).bool(onTime);
        }
    }

    /** Gives up on batches that have waited too long. */
    public void tick() {
        long now = loop.nanos();
        var expired = new ArrayList<Waiting>();
        for (Waiting batch : waiting.values()) {
            long waited = now - batch.sinceNanos;
            if (waited <= SLOW_NANOS) break;
            if (batch.copied) forgiveIfDoomed(batch);
            if (now - batch.progressNanos >= TIMEOUT_NANOS || holdsItsSourceUp(batch, waited)) expired.add(batch);
        }
        for (Waiting batch : expired) {
            if (batch.answered) continue;
            String reason = batch.copied
                    ? "its window is closing, and is not sealed yet"
                    : batch.claimedBy == BOTH_PEERS ? "this node's disk is slow" : "no second copy could be made";
            answer(batch, new SaveOutcome.Unavailable(reason));
        }
        if (!expired.isEmpty()) needingSeals.removeIf(batch -> batch.answered);
    }

    /** Whether its source sends nothing more for want of a receipt that only this disk delays, and that either peer would give at once. */
    private boolean holdsItsSourceUp(Waiting batch, long waitedNanos) {
        return waitedNanos > SLOW_DISK_NANOS
                && peers.siteMillis() - batch.label.until() > NEXT_BATCH_MILLIS
                && batch.peersTookNanos < waitedNanos / FAR_BEHIND
                && batch.claimedBy == BOTH_PEERS
                && !log.reached(batch.ticket)
                && !batch.isResent
                && roster.expectsMoreOf(batch.label.source())
                && roster.newestUntil(batch.label.source()) == batch.label.until();
    }

    /** Fails every waiting batch. */
    public void abandon(String reason) {
        for (Waiting batch : List.copyOf(waiting.values()))
            if (!batch.answered) answer(batch, new SaveOutcome.Unavailable(reason));
    }

    /** Whether a dispute would keep the batch. If not, it waits for the third claim, or gets in line for an endorsement. */
    private boolean isSafeFromRivals(Waiting batch) {
        if (!batch.label.mayHaveRivals()) return true;
        if (batch.claimedBy == BOTH_PEERS && disputes.claims(batch.label)) return true;
        if (batch.endorsedBy != 0) return log.reached(batch.endorsementTicket);
        if (batch.endorsing) return false;
        batch.endorsing = !mayGetThirdClaim(batch);
        (batch.endorsing ? unendorsed : lackingAClaim).add(batch);
        return false;
    }

    /** Goes by the oldest answer that the third member owes, so that one which lags costs no batch after the first a wait. */
    private boolean mayGetThirdClaim(Waiting batch) {
        if (batch.answered || batch.owedBy == 0 || (batch.owedBy | batch.claimedBy) != BOTH_PEERS) return false;
        for (int slot = 0; slot < 2; slot++)
            if (owed.get(slot).peek() instanceof Waiting oldest && (batch.owedBy & 1 << slot) != 0) {
                long sinceNanos = oldest.copied ? oldest.copiedNanos : oldest.sinceNanos;
                return !pulse.isDue(sinceNanos + THIRD_CLAIM_NANOS + log.syncNanos());
            }
        return false;
    }

    /** One with no rows matters only if it shows that a source which was given up on had none. */
    private boolean mustArrive(Waiting batch, List<Long> late) {
        return announcer.concerns(batch.label, batch.content)
                || (!Placeholder.is(batch.label) && lateness.isMissed(batch.label, late));
    }

    /** If not, it is announced, and considered again after that. */
    private boolean isSureToArrive(Waiting batch, List<Long> late) {
        if (batch.announcement == Announcement.DONE || !mustArrive(batch, late)) return true;
        if (batch.announcement == Announcement.UNDER_WAY) return false;
        batch.announcement = Announcement.UNDER_WAY;
        announcer.announce(batch.label, batch.content, late, refusal -> {
            if (refusal == null) {
                batch.announcement = Announcement.DONE;
                confirmed.add(batch);
                pulse.wake();
            } else if (!batch.answered) answer(batch, refusal);
        });
        return false;
    }

    private void endorse() {
        List<Waiting> due = List.of();
        for (Waiting batch; (batch = unendorsed.poll()) != null; ) {
            if (batch.answered || batch.endorsedBy != 0) continue;
            batch.endorsing = batch.onTimeFrom() != UNHEARD && disputes.mayConfirm(batch.label);
            if (batch.endorsing) {
                if (due.isEmpty()) due = new ArrayList<>();
                due.add(batch);
            } else if (disputes.standing(batch.label) != Disputes.Standing.DISPUTED) reconsidered.add(batch);
        }
        if (due.isEmpty()
                || !endorsements.write(due.stream().map(batch -> batch.label).toList())) return;
        for (Waiting batch : due) batch.endorsementTicket = log.barrier();
        endorsedBatches.add(due.size());
        pulse.wake();
    }

    /**
     * If every live peer closed a window without this batch, its receipt needs the seal. The seal must then not wait for
     * the source's next batch, which may be waiting for this receipt.
     */
    private void forgiveIfDoomed(Waiting batch) {
        for (TrioPeer peer : peers) if (peer.isStoring() && batch.peerMarks[peer.slot()] == UNHEARD) return;
        long onTimeFrom = batch.onTimeFrom();
        if (onTimeFrom != UNHEARD && batch.label.firstWindow() < onTimeFrom)
            roster.forgive(batch.label.source(), Math.min(onTimeFrom - 1, batch.label.lastWindow()));
    }

    private void reconsider(Waiting batch) {
        if (batch.answered) return;
        if (disputes.standing(batch.label) == Disputes.Standing.LOST) {
            answer(batch, new SaveOutcome.Overlaps(batch.label.from()));
            return;
        }
        confirmed.add(batch);
        if (!batch.disputed) return;
        batch.disputed = false;
        for (TrioPeer peer : peers) copy(peer, batch);
        pulse.wake();
    }

    private void copy(TrioPeer peer, Waiting batch) {
        // A peer takes a request for a copy to mean that this member held no rival first.
        batch.disputed |= disputes.standing(batch.label) != Disputes.Standing.CLEAR;
        if (batch.disputed) return;
        boolean full = peer.status().ready() && !peer.status().storing();
        if (!peer.isOpen() || full) return;
        if (batch.repeat) batch.label.write(peer.send(Item.REPEAT));
        else Copies.send(peer, Notice.is(batch.label) ? Item.NOTICE : Item.COPY, batch.label, batch.content);
        owed.get(peer.slot()).add(batch);
        batch.owedBy |= 1 << peer.slot();
    }

    private void answer(Waiting batch, SaveOutcome outcome) {
        batch.answered = true;
        waiting.remove(batch.label.key());
        room.add(-batch.content.head().length);
        if (!batch.content.isWhole()) inPieces.remove(batch);
        // A silent peer may owe its answer for seconds more.
        batch.content = Content.EMPTY;
        waitingReplies -= batch.replies.size();
        for (int i = 0; i < batch.replies.size(); i++) batch.replies.get(i).accept(outcome);
        batch.replies.clear();
    }
}
