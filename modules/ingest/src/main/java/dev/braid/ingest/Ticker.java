package dev.braid.ingest;

import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.store.Log;
import dev.braid.platform.Loop;

/**
 * Says when a member sends and syncs. A sync and the messages around it cost as much processor time as twenty small batches,
 * so the batches that a member takes in one tick go to its peers as one block. Ticks follow the site's clock, so the three
 * blocks cross, and one write and one sync at each member serve them all. See journal/ticks.md.
 */
final class Ticker {
    /** A receipt takes up to a tick and a sync, and probes may hedge after 50 ms. */
    private static final long LONGEST_TICK_MILLIS = 16, SHORTEST_TICK_MILLIS = 4;

    /** A tick grows by a millisecond for so many batches a second. A sender that awaits each receipt gets no company by it. */
    private static final int RATE_PER_MILLI = 16;

    /** How long a sync waits for the rest of a tick's blocks. Members read the site's clock to about a millisecond. */
    private static final long GATHER_NANOS = 2_000_000;

    /** Beyond this many batches a second, reading each as it comes costs more in wakings than it gains. */
    private static final int RESTING_RATE = 600;

    private static final long SECOND_NANOS = 1_000_000_000, NONE = Long.MIN_VALUE;
    private static final int BOTH_PEERS = 3;

    private final Loop loop;
    private final Pulse pulse;
    private final Peers peers;
    private final Log log;
    private long secondStartNanos;
    private int batches;
    private int lastSecondsBatches;
    private long sendNanos = NONE;
    private long sentNanos;
    private long syncNanos = NONE;

    /** The peers whose blocks the next sync will cover, one bit each. */
    private int blocksFrom;

    Ticker(Loop loop, Pulse pulse, Peers peers, Log log) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.log = log;
        secondStartNanos = sentNanos = loop.nanos();
    }

    /** Notes a batch from a source, and sees to it that a pass comes by the time that its copies are due. */
    void took() {
        batches++;
        if (sendNanos == NONE) pulse.wake();
    }

    void copiedFrom(Peer peer) {
        batches++;
        blocksFrom |= 1 << peer.slot();
    }

    /** Sends and syncs what is due, at the end of a pass. */
    void flush() {
        long now = loop.nanos();
        if (now - secondStartNanos >= SECOND_NANOS) {
            lastSecondsBatches = (int) (batches * SECOND_NANOS / (now - secondStartNanos));
            secondStartNanos = now;
            batches = 0;
        }
        for (Peer peer : peers) peer.flushUrgent();
        if (!hasBlock()) sendNanos = NONE;
        else if (sendNanos == NONE) sendNanos = nextTickNanos(now);
        if (sendNanos != NONE && pulse.isDue(sendNanos)) {
            for (Peer peer : peers) peer.flush();
            sendNanos = NONE;
            sentNanos = now;
        }
        sync(now);
    }

    /** Lets the loop rest until the next tick, if batches are many and none of the last tick's is still waiting. */
    void allowRest(long oldestWaitingNanos) {
        boolean isSettled = oldestWaitingNanos - sentNanos > 0 && syncNanos == NONE && !log.isSyncing();
        if (isSettled && lastSecondsBatches >= RESTING_RATE && sendNanos != NONE) loop.allowRestUntil(sendNanos);
    }

    private void sync(long now) {
        if (log.isUrgent() || blocksFrom == BOTH_PEERS) syncNanos = now;
        // A block that has yet to leave needs no sync yet.
        else if (syncNanos == NONE && log.wantsSync() && (blocksFrom != 0 || !hasBlock()))
            syncNanos = tickMillis() == 0 ? now : now + GATHER_NANOS;
        if (syncNanos == NONE || log.isSyncing() || !pulse.isDue(syncNanos)) return;
        log.commit();
        syncNanos = NONE;
        blocksFrom = 0;
    }

    private boolean hasBlock() {
        return peers.get(0).hasBlock() || peers.get(1).hasBlock();
    }

    private long nextTickNanos(long now) {
        long length = tickMillis();
        return length == 0 ? now : now + (length - Math.floorMod(peers.siteMillis(), length)) * 1_000_000;
    }

    /** A power of two, so that members which count a little differently still meet at the longer one's ticks. */
    private long tickMillis() {
        long length = Long.highestOneBit(Math.max(lastSecondsBatches, batches) / RATE_PER_MILLI);
        return length < SHORTEST_TICK_MILLIS ? 0 : Math.min(length, LONGEST_TICK_MILLIS);
    }
}
