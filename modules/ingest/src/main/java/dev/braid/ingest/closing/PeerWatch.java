package dev.braid.ingest.closing;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.link.Watchdog;
import dev.braid.platform.Loop;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the peers as they come and go, and records when this member was stopped or alone. */
public final class PeerWatch {

    /** A source that has had no answer for this long may have abandoned its request. */
    static final long FAILURE_MILLIS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(PeerWatch.class);

    /** An event that comes so much later than it had to shows a stall, for which the peers' timeouts are put off. */
    private static final long STALL_NANOS = 50_000_000;

    /** Time for the members to pass on what came during a pause, which may be the first batches of new sources. */
    private static final long SETTLING_MILLIS = 50;

    private static final class Side {
        boolean open;
        boolean ready;
        boolean storing;
        int session = 1;
    }

    private final Loop loop;
    private final TrioPeers peers;
    private final Availability availability;
    private final Consumer<TrioPeer> onPeerLost;
    private final Side[] sides = {new Side(), new Side()};
    private long expectedNanos;
    private long seenAt;
    private long settledAt = ReadThrough.NEVER;
    private boolean able;
    private boolean merged;

    public PeerWatch(Loop loop, TrioPeers peers, Availability availability, Consumer<TrioPeer> onPeerLost) {
        this.loop = loop;
        expectedNanos = loop.nanos() + Watchdog.PERIOD_NANOS;
        this.peers = peers;
        this.availability = availability;
        this.onPeerLost = onPeerLost;
        seenAt = availability.nowAt();
    }

    /** Notices a stall. Call it first on every event, because a timer that ran during one means nothing. */
    public void wake() {
        long beforeAt = seenAt;
        seenAt = availability.nowAt();
        // It may have begun at any time since the last event.
        long now = loop.nanos(), stallNanos = now - expectedNanos > STALL_NANOS ? (seenAt - beforeAt) * 1_000_000 : 0;
        if (expectedNanos - now < Watchdog.PERIOD_NANOS) expectedNanos = now + Watchdog.PERIOD_NANOS;
        if (!able) availability.wasDown(beforeAt);
        if (!merged) availability.shutOut(beforeAt, seenAt);
        if (stallNanos == 0) return;
        availability.readThrough.stoodStillSince(beforeAt);
        for (TrioPeer peer : peers) {
            peer.stalled(stallNanos);
            peer.send(Item.STATUS);
        }
        if (seenAt - beforeAt <= FAILURE_MILLIS) return;
        availability.wasStopped(beforeAt);
        settledAt = seenAt + SETTLING_MILLIS;
        LOG.warn("This node stood still for {} ms", seenAt - beforeAt);
    }

    /** A timer will call {@link #wake} by then. */
    public void expectEventBy(long nanos) {
        expectedNanos = nanos;
    }

    public void step(boolean storing) {
        for (TrioPeer peer : peers) {
            Side side = sides[peer.slot()];
            if (side.storing != peer.isStoring()) {
                side.storing = !side.storing;
                LOG.info(side.storing ? "{} is in touch" : "{} is silent, restarting or full", peer.id());
                if (!side.storing) availability.peerFailedAt = availability.nowAt();
            }
            if (side.open && !peer.isOpen()) onPeerLost.accept(peer);
            side.open = peer.isOpen();
            if (peer.status().ready() && !side.ready) side.session++;
            side.ready = peer.status().ready();
        }
        merged |= storing;
        able = storing && peers.anyStoring();
    }

    /** Changes whenever a peer may have forgotten what it was told about the sources. */
    int session(int slot) {
        return sides[slot].session;
    }

    boolean hasJustWoken() {
        return availability.readThrough.at() < settledAt;
    }
}
