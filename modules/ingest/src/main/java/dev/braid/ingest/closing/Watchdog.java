package dev.braid.ingest.closing;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.platform.Loop;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers the evidence that a member has served its sources: its timers fired on time, its queues were short, and its peers'
 * heartbeats came promptly. Time without that evidence is lost. If a request may have been lost too, the member has failed
 * the sources that relied on it.
 */
public final class Watchdog {
    public static final long TICK_NANOS = 100_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    /** A gap between events longer than this is a stall. */
    private static final long STALL_NANOS = 3 * TICK_NANOS / 2;
    /** A stall that outlasts the default grace counts as a failure. */
    private static final long FAILURE_NANOS = 6 * TICK_NANOS;
    /** A timer is late by one pass of the loop, and a request on a new connection takes three. */
    private static final long LATE_TICK_NANOS = 25_000_000, PASSES_PER_REQUEST = 3;
    /** A member that has lost most of so much time is making sources with one request at a time fall behind. */
    private static final long STRAIN_MILLIS = 2000;
    /** A delay this long that no stall explains was a cut. */
    private static final long CUT_MILLIS = 150;

    /** Time to read what came during a pause, which may be the first batches of new sources. */
    private static final long DROWSY_NANOS = 50_000_000;

    private static final double SATURATED = 0.9;

    /** What is known of one peer. */
    private static final class Side {
        /** Stands still while either end stalls. */
        final HealthClock running;

        boolean storing;
        boolean open;
        long stalledMillis;
        boolean hesitated;
        long silentAt;
        long answeredAt;

        Side(Loop loop) {
            running = new HealthClock(loop);
        }
    }

    private final Loop loop;
    private final Peers peers;
    private final Roster roster;
    final HealthClock health;
    private final Consumer<Peer> onPeerLost;
    private final Side[] sides;
    private long seenNanos;
    private long tickedNanos;
    private long drowsyUntilNanos;
    private long troubledNanos;
    private long failures;
    private long stalledMillis;
    private boolean able;

    public Watchdog(Loop loop, Peers peers, Roster roster, HealthClock health, Consumer<Peer> onPeerLost) {
        this.loop = loop;
        this.peers = peers;
        this.roster = roster;
        this.health = health;
        this.onPeerLost = onPeerLost;
        sides = new Side[] {new Side(loop), new Side(loop)};
        seenNanos = troubledNanos = tickedNanos = drowsyUntilNanos = loop.nanos();
    }

    public long failures() {
        return failures;
    }

    /** Whether this member has started, stalled, been cut off or turned a source away within so long. */
    public boolean wasTroubledWithin(long nanos) {
        return loop.nanos() - troubledNanos < nanos;
    }

    public long stalledMillis() {
        return stalledMillis;
    }

    /** Notices a stall. Call it first on every event, because a timer that ran during one means nothing. */
    public void wake() {
        long gap = loop.nanos() - seenNanos;
        seenNanos += gap;
        if (!able || gap > STALL_NANOS) health.lose(gap, 0);
        if (gap <= STALL_NANOS) return;
        stalledMillis += gap / 1_000_000;
        troubledNanos = seenNanos;
        for (Peer peer : peers) {
            peer.stalled(gap);
            sides[peer.slot()].running.lose(gap, 0);
            peer.send(Item.STATUS);
        }
        if (gap <= FAILURE_NANOS) return;
        drowsyUntilNanos = seenNanos + DROWSY_NANOS;
        LOG.warn("This node stood still for {} ms", gap / 1_000_000);
        outage();
    }

    /** @param next the slot of the peer that follows this member in the trio */
    public void tick(int next) {
        long lateNanos = seenNanos - tickedNanos - TICK_NANOS;
        tickedNanos = seenNanos;
        if (lateNanos > LATE_TICK_NANOS)
            health.lose(lateNanos, Math.min(TICK_NANOS, (PASSES_PER_REQUEST - 1) * lateNanos));
        if (loop.load() > SATURATED) heldUp();
        if (2 * health.healthyMillisSince(health.nowMillis() - STRAIN_MILLIS) < STRAIN_MILLIS)
            roster.blame().excuse(Blame.THIS_MEMBER);
        // A cut shows as a late message. One that is keeping a request out right now must not fall between two.
        Peer listener = peers.get(sides[next].storing ? next : 1 - next);
        if (roster.expectsABatchHere(peers.siteMillis())) for (Peer peer : peers) peer.send(Item.STATUS);
        else if (roster.awaitedCount() > 0 && listener.wasLeftAlone()) listener.send(Item.STATUS);
    }

    /** Requests are queueing where ingest can't see them. */
    public void heldUp() {
        troubledNanos = loop.nanos();
        health.lose(TICK_NANOS, TICK_NANOS);
    }

    /** Notices members that have failed. */
    public void step(boolean storing) {
        for (Peer peer : peers) {
            Side side = sides[peer.slot()];
            if (side.storing != peer.isStoring()) {
                side.storing = !side.storing;
                LOG.info(side.storing ? "{} is in touch" : "{} is silent, restarting or full", peer.id());
                roster.blame().inTouch(peer.slot(), side.storing);
            }
            if (side.open && !peer.isOpen()) onPeerLost.accept(peer);
            long stalled = peer.status().stalledMillis();
            if (side.open && stalled > side.stalledMillis)
                side.running.lose((stalled - side.stalledMillis) * 1_000_000, 0);
            side.open = peer.isOpen();
            if (peer.status().ready()) side.stalledMillis = stalled;
            if (side.hesitated && side.running.nowMillis() - side.answeredAt >= TICK_NANOS / 1_000_000)
                explain(peer, side);
        }
        boolean wasAble = able;
        able = storing && (sides[0].storing || sides[1].storing);
        if (able && !wasAble) outage();
    }

    /**
     * A message has taken so much longer than usual. If a cut held it up, that began up to a heartbeat earlier, and TCP
     * needs the rest of the grace to send again what the sources lost in it.
     */
    public void delayed(long nanos) {
        troubledNanos = loop.nanos();
        health.lose(Math.min(nanos + TICK_NANOS, FAILURE_NANOS), 0);
    }

    /** A peer has answered late. The verdict waits a tick, for it to report a stall. */
    public void hesitated(Peer peer, long silenceNanos) {
        Side side = sides[peer.slot()];
        if (side.hesitated) return;
        side.hesitated = true;
        side.answeredAt = side.running.nowMillis();
        side.silentAt = side.answeredAt - silenceNanos / 1_000_000;
    }

    public void started(Peer peer) {
        LOG.info("{} has started", peer.id());
        roster.blame().started(peer.slot());
    }

    boolean hasJustWoken() {
        return loop.nanos() - drowsyUntilNanos < 0;
    }

    /** Whether a peer's silence has yet to be explained, or to be deemed a failure. */
    boolean isUnsure() {
        for (Peer peer : peers) if (peer.isHesitating() || sides[peer.slot()].hesitated) return true;
        return false;
    }

    /** This member has turned a source away, which may now take some seconds to try another. */
    public void refused() {
        troubledNanos = loop.nanos();
        failures++;
        roster.blame().excuse(Blame.THIS_MEMBER);
    }

    /** A member that was only held up has lost no request. Otherwise one of the two was cut off, and may have. */
    private void explain(Peer peer, Side side) {
        side.hesitated = false;
        HealthClock running = side.running;
        if (running.healthyMillisSince(side.silentAt) - running.healthyMillisSince(side.answeredAt) > CUT_MILLIS)
            roster.blame().excuse(Blame.THIS_MEMBER | 1 << peer.slot());
    }

    private void outage() {
        troubledNanos = loop.nanos();
        failures++;
        roster.blame().shutOutAll();
    }
}
