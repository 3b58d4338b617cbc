package dev.braid.ingest;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.serve.Receipts;
import dev.braid.ingest.store.Log;
import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Says when a member reads its clients, sends and syncs. A sync and the messages around it cost as much processor time as
 * twenty small batches, so the batches of one tick go to the peers as one block. The first member whose tick ends sends its
 * block, which ends the others' ticks. So one write and one sync at each member serve all three. See journal/ticks.md.
 */
final class Ticker {
    private enum Phase {
        IDLE,
        GATHERING,
        /** The tick has ended, and its requests are being read. */
        READING,
        SENDING
    }

    /** A block whose receipts are being timed. */
    private record Round(int impatient, long beginNanos, long endNanos, long sentNanos) {}

    private static final long MILLI_NANOS = 1_000_000, NONE = Long.MIN_VALUE;
    private static final int BOTH_PEERS = 3;

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Log log;
    private final TickLength length;
    private final ClientHolds holds = new ClientHolds();
    private Phase phase = Phase.IDLE;
    private @Nullable Round round;
    private long beginNanos;
    private long endNanos;
    private long lastEndNanos;
    private long heldUntilNanos;
    private long syncNanos = NONE;
    private int taken;
    private int impatient;
    private boolean hasCopiesToSync;

    /** The peers whose blocks the next sync will cover, one bit each. */
    private int blocksFrom;

    Ticker(Loop loop, Pulse pulse, TrioPeers peers, Log log) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.log = log;
        lastEndNanos = heldUntilNanos = loop.nanos();
        length = new TickLength(loop.nanos());
    }

    /** Notes a batch from a source. */
    void took() {
        length.countBatches(1);
        taken++;
        pulse.wake();
    }

    /** Notes a request whose source may send it again if the receipt is a little slow. */
    void mayBeHedged() {
        impatient++;
    }

    /** Notes batches from a peer. */
    void copied(int batches) {
        length.countBatches(batches);
        hasCopiesToSync = true;
    }

    /** A block that only answers this member's own starts nothing, or a slow peer would keep the trio ticking without a break. */
    void tickEndedAt(TrioPeer peer) {
        blocksFrom |= 1 << peer.slot();
        long now = loop.nanos();
        if (now - lastEndNanos < length.nanos() / 2) return;
        if (phase == Phase.IDLE) phase = Phase.GATHERING;
        endNanos = now;
    }

    /**
     * Sends and syncs what is due, at the end of a pass.
     *
     * @param awaitsAnswers whether any batch that was taken here still lacks its receipt
     * @param isSealing whether some member has judged a window that is not sealed yet
     */
    void flush(boolean awaitsAnswers, boolean isSealing) {
        long now = loop.nanos();
        for (TrioPeer peer : peers) peer.flushUrgent();
        if (!awaitsAnswers) taken = impatient = 0;
        if (phase == Phase.IDLE && (hasBlock() || hasCopiesToSync)) begin(now);
        if (phase == Phase.GATHERING && now - endNanos >= 0) end(now);
        if (phase == Phase.SENDING) send(now);
        if (phase != Phase.READING) sync(isSealing, now);
        if (phase == Phase.GATHERING) pulse.wakeAt(endNanos);
        if (syncNanos != NONE && !log.isSyncing()) pulse.wakeAt(syncNanos);
    }

    void countSources(int sources) {
        length.review(sources, log.syncNanos(), loop.nanos());
    }

    void timeRound(Receipts receipts) {
        if (round == null || (!receipts.isIdle() && receipts.oldestNanos() - round.sentNanos <= 0)) return;
        length.noteRound(round.impatient, round.endNanos - round.beginNanos, loop.nanos() - round.endNanos);
        round = null;
    }

    /** Lets requests gather in their sockets until the tick ends. Each would otherwise wake the node, and find its code cold. */
    void holdClients(long firstUnjudged, long siteMillis) {
        long now = loop.nanos(), mostMillis = holds.mostMillis(firstUnjudged, siteMillis);
        if (phase != Phase.GATHERING || now - heldUntilNanos < 0) return;
        heldUntilNanos = now + Math.min(endNanos - now, mostMillis * MILLI_NANOS);
        loop.holdClientsUntil(heldUntilNanos);
    }

    private void begin(long now) {
        phase = Phase.GATHERING;
        beginNanos = now;
        endNanos = now + length.nanos();
    }

    private void end(long now) {
        heldUntilNanos = now;
        phase = Phase.READING;
        loop.readClients(() -> {
            phase = Phase.SENDING;
            pulse.wake();
        });
    }

    private void send(long now) {
        phase = Phase.IDLE;
        if (hasBlock() || hasCopiesToSync) syncAfterGathering(now);
        hasCopiesToSync = false;
        if (!hasBlock()) return;
        for (TrioPeer peer : peers) {
            peer.send(Item.END_OF_BLOCK);
            peer.flush();
        }
        if (round == null && taken > 0) round = new Round(impatient, beginNanos, endNanos, now);
        lastEndNanos = now;
        // Batches that came in company are probably followed by more.
        if (taken > 1 && length.nanos() > 0) begin(Math.min(now, endNanos + length.nanos() / 2));
        taken = impatient = 0;
    }

    private void sync(boolean isSealing, long now) {
        // What the end of this tick will sync anyway needs no sync of its own.
        boolean endsInSync = phase == Phase.GATHERING && (hasBlock() || hasCopiesToSync);
        if (log.isUrgent() || blocksFrom == BOTH_PEERS) syncNanos = now;
        else if (blocksFrom != 0) syncAfterGathering(now);
        else if (log.wantsSync() && (isSealing || !endsInSync)) syncAfterGathering(now);
        if (syncNanos == NONE || log.isSyncing() || now - syncNanos < 0) return;
        log.commit();
        syncNanos = NONE;
        blocksFrom = 0;
        hasCopiesToSync = false;
    }

    private void syncAfterGathering(long now) {
        if (syncNanos == NONE) syncNanos = now + length.gatherNanos(peers.bothPrompt());
    }

    /** Its copies may have left already, ahead of something urgent. The peers still wait for its end. */
    private boolean hasBlock() {
        return taken > 0 || peers.get(0).hasBlock() || peers.get(1).hasBlock();
    }
}
