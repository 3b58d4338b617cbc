package dev.braid.ingest.closing;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends heartbeats, follows the peers as they come and go, and records when this member was stopped or alone. */
public final class PeerWatch {
    public static final long TICK_NANOS = 100_000_000;

    /** A source that has had no answer for this long may have abandoned its request. */
    static final long FAILURE_MILLIS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(PeerWatch.class);

    /** A gap between events longer than this is a stall, for which the peers' timeouts are put off. */
    private static final long STALL_NANOS = 150_000_000;

    /** Time for the members to pass on what came during a pause, which may be the first batches of new sources. */
    private static final long SETTLING_MILLIS = 50;

    /** A heartbeat follows a silent tick, so one comes at least every second tick. */
    private static final long MISSED_HEARTBEAT_MILLIS = 210;

    private static final class Side {
        boolean open;
        boolean ready;
        boolean storing;
        int session = 1;
        long startedAt = ReadThrough.NEVER;
        long heardAt = ReadThrough.NEVER;
    }

    private final StallClock stalls;
    private final Peers peers;
    private final Roster roster;
    private final Availability availability;
    private final Consumer<Peer> onPeerLost;
    private final Side[] sides = {new Side(), new Side()};
    private long seenAt;
    private long settledAt = ReadThrough.NEVER;
    private long aloneUntilAt = ReadThrough.NEVER;
    private boolean able;
    private boolean merged;

    public PeerWatch(Loop loop, Peers peers, Roster roster, Availability availability, Consumer<Peer> onPeerLost) {
        stalls = new StallClock(loop, STALL_NANOS);
        this.peers = peers;
        this.roster = roster;
        this.availability = availability;
        this.onPeerLost = onPeerLost;
        seenAt = availability.nowAt();
    }

    /** Notices a stall. Call it first on every event, because a timer that ran during one means nothing. */
    public void wake() {
        long beforeAt = seenAt;
        seenAt = availability.nowAt();
        long stallNanos = stalls.tick();
        if (!able) availability.wasDown(beforeAt);
        if (!merged) availability.shutOut(seenAt);
        if (stallNanos == 0) return;
        for (Peer peer : peers) {
            peer.stalled(stallNanos);
            peer.send(Item.STATUS);
        }
        if (seenAt - beforeAt <= FAILURE_MILLIS) return;
        availability.wasStopped(beforeAt);
        settledAt = seenAt + SETTLING_MILLIS;
        LOG.warn("This node stood still for {} ms", seenAt - beforeAt);
    }

    /** Call in place of {@link #wake} when the event is a peer's message or a source's request. */
    public void heard() {
        wake();
        availability.heard(roster.awaitedCount() > 0);
    }

    public void heardFrom(Peer peer) {
        heard();
        if (seenAt - Math.max(sides[0].heardAt, sides[1].heardAt) > MISSED_HEARTBEAT_MILLIS) aloneUntilAt = seenAt;
        sides[peer.slot()].heardAt = availability.nowAt();
    }

    /**
     * Heartbeats let a member tell silent sources from a cut of its own link. They go round the trio, so a member that
     * misses one asks both peers, or its predecessor's failure would look like such a cut.
     *
     * @param next the slot of the peer that follows this member in the trio
     * @param waiting whether a window is waiting for sources, when even a brief cut matters
     */
    public void sendHeartbeats(int next, boolean waiting) {
        Peer listener = peers.get(sides[next].storing ? next : 1 - next);
        boolean hasSources = roster.awaitedCount() > 0;
        if (hasSources && seenAt - availability.heardAt() > MISSED_HEARTBEAT_MILLIS)
            for (Peer peer : peers) peer.send(Item.PING);
        else if (waiting) for (Peer peer : peers) peer.send(Item.STATUS);
        else if (hasSources && listener.wasLeftAlone()) listener.send(Item.STATUS);
    }

    public void step(boolean storing) {
        for (Peer peer : peers) {
            Side side = sides[peer.slot()];
            if (side.storing != peer.isStoring()) {
                side.storing = !side.storing;
                LOG.info(side.storing ? "{} is in touch" : "{} is silent, restarting or full", peer.id());
                if (!side.storing) availability.noteTrouble();
            }
            if (side.open && !peer.isOpen()) onPeerLost.accept(peer);
            side.open = peer.isOpen();
            if (peer.status().ready() && !side.ready) side.session++;
            side.ready = peer.status().ready();
        }
        merged |= storing;
        able = storing && (sides[0].storing || sides[1].storing);
    }

    public void started(Peer peer) {
        LOG.info("{} has started", peer.id());
        sides[peer.slot()].startedAt = availability.nowAt();
    }

    /** Changes whenever a peer may have forgotten what it was told about the sources. */
    int session(int slot) {
        return sides[slot].session;
    }

    /** The peers that have started since then, one bit each. They accept connections before they can answer them. */
    int startedSince(long at) {
        return (sides[0].startedAt > at ? 1 : 0) | (sides[1].startedAt > at ? 2 : 0);
    }

    /** Whether both peers have been out of reach since then. */
    boolean wasAloneSince(long at) {
        return Math.max(aloneUntilAt - at, seenAt - Math.max(sides[0].heardAt, sides[1].heardAt))
                > MISSED_HEARTBEAT_MILLIS;
    }

    /** Whether nothing has come from a peer for a whole tick. */
    boolean isQuiet(Peer peer) {
        return seenAt - sides[peer.slot()].heardAt > TICK_NANOS / 1_000_000;
    }

    boolean hasJustWoken() {
        return availability.readThrough.at() < settledAt;
    }
}
