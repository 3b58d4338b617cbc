package dev.braid.overlay.congestion;

import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import java.util.ArrayList;
import java.util.List;

/**
 * A stretch of network that several of a node's paths share, such as the way straight to one region, or there through
 * one relay. The paths pool their feedback here, and take turns at one rate.
 */
public final class Bottleneck {
    private static final long OVERLOAD_NANOS = 1100 * Nanos.MILLI;
    private static final long OVERLOAD_MEMORY_NANOS = 6 * Nanos.SECOND;
    private static final long LIMIT_MEMORY_NANOS = 60 * Nanos.SECOND;

    static final long OVERFLOW_MEMORY_NANOS = 30 * Nanos.SECOND;

    public final Congestion congestion;
    final List<Pacer.Flow> flows = new ArrayList<>(2);

    final FetchRate fetch;
    private final List<RelayShare> relays;
    private final BurstRate live;
    private final CatchUpRate catchUp;
    private final PacedLine liveLine;
    private final PacedLine fetchLine;
    private final PacedLine catchUpLine;

    private final Metrics.Timing backlogs;
    private final RecentQueues queues;
    private long backlogAt;
    private double loss;
    private long answeredAt;
    private long queuedAt;
    /** When this node last found it full, and when this node or a neighbour did. */
    private long fullAt, limitedAt;

    private long overflowAt;
    private long overflowBeganAt;
    private long overloadedAt;
    private long usedAt;

    Bottleneck(Loop loop, Nearness reach, List<RelayShare> relays, long initialSpreadNanos, Metrics.Timing backlogs) {
        this.backlogs = backlogs;
        long now = loop.nanos();

        this.relays = relays;
        congestion = new Congestion(now);
        catchUp = new CatchUpRate(loop, reach, this::narrow);
        live = new BurstRate(initialSpreadNanos, !relays.isEmpty(), congestion, loop, now);

        liveLine = new PacedLine(reach == Nearness.SITE ? null : live, relays, now);
        fetch = new FetchRate(this::loss, now);
        fetchLine = new PacedLine(reach == Nearness.SITE ? null : fetch, relays, now);
        catchUpLine = new PacedLine(reach == Nearness.SITE ? null : catchUp, relays, now);

        queues = new RecentQueues(now);
        usedAt = now;
        answeredAt = queuedAt = fullAt = limitedAt = overflowAt = overloadedAt = now - Nanos.AGES;
    }

    /** Sends the first packet in line if it is due. Returns when to call again, which is {@code now} after a packet. */
    long sendNext(long now) {
        boolean spareIsLive = hasRoom(now);

        boolean wasIdle = liveLine.isEmpty();
        liveLine.clear();
        fetchLine.clear();
        catchUpLine.clear();
        boolean fetchWaits = false;
        for (Pacer.Flow flow : flows) fetchWaits |= flow.waitingBytes(Lane.FETCH) > 0;
        for (int i = flows.size() - 1; i >= 0; i--) {
            Pacer.Flow flow = flows.get(i);
            PacketChunk chunk = flow.next();
            if (chunk == null) flows.remove(i);
            else {
                PacedLine line = switch (chunk.queuedIn) {
                    case URGENT, BULK -> liveLine;
                    case SPARE -> spareIsLive ? liveLine : catchUpLine;
                    case FETCH -> fetchLine;
                    case CATCH_UP -> catchUpLine;
                };
                line.offer(flow, chunk);
                // What goes before a fetch may take its turns too, or a burst that is spread thin would leave it no
                // time.
                if (fetchWaits && chunk.queuedIn != Lane.CATCH_UP) fetchLine.offer(flow, chunk);
            }
            liveLine.add(flow.waitingBytes(Lane.BULK), flow.newestWindow());
            if (spareIsLive) liveLine.add(flow.waitingBytes(Lane.SPARE), Long.MIN_VALUE);
        }
        if (wasIdle) backlogAt = now;
        else if (liveLine.isEmpty()) backlogs.record(now - backlogAt);
        live.makeWayForCatchUp(catchUp.backlogged(now));
        live.leaveRoomForFetch(fetchWaits && narrow(now));
        live.expectLimit(now - limitedAt < LIMIT_MEMORY_NANOS);
        if (liveLine.isEmpty())
            return fetchLine.isEmpty() ? catchUpLine.send(liveLine.freeAt(), now) : fetchLine.send(now, now);
        long liveAt = liveLine.send(now, now);
        if (liveAt != now) return Nanos.earlier(liveAt, fetchLine.send(now, now));
        catchUp.yieldUntil(liveLine.freeAt());
        reviewLoad(now);
        return liveAt;
    }

    /** While detours take two thirds of the load, a link that needs a third of the time is still too narrow. */
    private void reviewLoad(long now) {
        boolean relapse = now - overloadedAt < 10 * OVERLOAD_MEMORY_NANOS;
        long limit = overloaded(now) ? BurstRate.FULL_NANOS / 3 : relapse ? BurstRate.FULL_NANOS : OVERLOAD_NANOS;
        if (live.spreadNanos() >= limit && queuedLately(now)) overloadedAt = now;
    }

    /** Another sender has fallen silent, and this node sends its share. */
    public void tookOver() {
        live.tookOver();
    }

    /** Whether it has lately needed more than a second for a second's traffic. */
    public boolean overloaded(long now) {
        return now - overloadedAt < OVERLOAD_MEMORY_NANOS;
    }

    /** Whether a relay on the way holds this node to a share. */
    public boolean rationed(long now) {
        for (RelayShare relay : relays) if (relay.applies(now)) return true;
        return false;
    }

    /** Whether bursts are spread over a good part of the second. */
    public boolean paced() {
        return live.spreadNanos() >= BurstRate.FULL_NANOS / 2;
    }

    /** Whether bytes that are sent for safety's sake would delay nothing. */
    boolean hasRoom(long now) {
        return !congestion.present(now) && !(paced() && queuedLately(now));
    }

    /** Whether this node has found it full since about its last route report. */
    public boolean full(long now) {
        return congestion.present(now) || now - fullAt < 4 * Nanos.SECOND;
    }

    /** A node of this region has found it full. One that sends only small frames would never learn that by itself. */
    void heardOfLimit(long now) {
        limitedAt = now;
    }

    /** Whether it has shown its limit in the last minutes, and no room since. */
    public boolean narrow(long now) {
        return congestion.present(now) || now - limitedAt < Congestion.REMEMBERED_NANOS;
    }

    /** A link that goes on dropping much, however its bursts are spread, is overloaded too. */
    void overflowed(long now) {
        if (now - overflowAt > 2 * Nanos.SECOND) overflowBeganAt = now;
        else if (now - overflowBeganAt > 2 * Nanos.SECOND && loss > CongestionDetector.HEAVY_LOSS) overloadedAt = now;
        overflowAt = now;
    }

    long sinceOverflowNanos(long now) {
        return now - overflowAt;
    }

    /**
     * A machine or a tunnel that stalls looks just like a queue, but loses nothing and seldom comes twice running. So on a link that has
     * had room, no more of a delay counts than the burst before met too. See journal/stalls-and-queues.md.
     */
    long believedQueueNanos(long nanos, long now) {
        boolean hadRoom = !narrow(now)
                && live.spreadNanos() < Pacer.DIRECT_SPREAD_NANOS
                && now - overflowAt > OVERFLOW_MEMORY_NANOS;
        // Fetches and catch-up look for the limit, so beside them a queue is no surprise.
        return hadRoom && fetchLine.isEmpty() && catchUpLine.isEmpty() ? Math.min(nanos, queues.ofLastBurst()) : nanos;
    }

    void answered(long queueNanos, long now) {
        answeredAt = usedAt = now;
        queues.add(queueNanos, now);
        if (queueNanos > CongestionDetector.QUEUE_IN_SIGHT_NANOS) queuedAt = now;
        if (!hasRoom(now)) limitedAt = fullAt = now;
        else if (live.showsRoom(now)) limitedAt = now - Nanos.AGES;
    }

    /** Whether a packet of this burst or the last came late. */
    boolean queuedLately(long now) {
        return now - queuedAt < 1500 * Nanos.MILLI;
    }

    void count(boolean lost) {
        loss += ((lost ? 1 : 0) - loss) / 32;
    }

    double loss() {
        return loss;
    }

    /** For how long no path through it has been answered. */
    public long silenceNanos(long now) {
        return now - answeredAt;
    }

    long unusedNanos(long now) {
        return now - usedAt;
    }
}
