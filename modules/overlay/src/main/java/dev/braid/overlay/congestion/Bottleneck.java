package dev.braid.overlay.congestion;

import dev.braid.overlay.geography.Reach;
import dev.braid.overlay.packet.Chunk;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * A stretch of network that several of a node's paths share, such as the way straight to one region, or there through
 * one relay. The paths pool their feedback here, and take turns at one rate.
 */
public final class Bottleneck {
    private static final long OVERLOAD_NANOS = 1100 * Nanos.MILLI;
    private static final long OVERLOAD_MEMORY_NANOS = 30 * Nanos.SECOND;

    public final Congestion congestion;
    final List<Pacer.Flow> flows = new ArrayList<>(2);

    private final List<RelayShare> relays;
    private final BurstRate live;
    private final CatchUpRate catchUp;
    private final CatchUpAllowance allowance;
    private final PacedLine liveLine;
    private final PacedLine catchUpLine;

    private long answeredAt;
    private long limitedAt;
    private long overflowAt;
    private long overloadedAt;
    private long usedAt;

    Bottleneck(Loop loop, Reach reach, QuietTime quiet, List<RelayShare> relays, long initialSpreadNanos) {
        long now = loop.nanos();

        this.relays = relays;
        congestion = new Congestion(now);
        catchUp = new CatchUpRate(loop, reach, this::narrow, quiet);
        // Catch-up needs all the time that it can get, so beside it bulk waits only for as long as small frames are
        // expected.
        LongUnaryOperator headStartLimit = at -> catchUp.active(at)
                ? quiet.remainingNanos(at)
                : relays.isEmpty() ? Nanos.SECOND : quiet.mostRemainingNanos();
        live = new BurstRate(initialSpreadNanos, !relays.isEmpty(), congestion, headStartLimit, loop.random(), now);

        liveLine = new PacedLine(reach == Reach.SITE ? null : live, relays, now);
        catchUpLine = new PacedLine(reach == Reach.SITE ? null : catchUp, relays, now);
        allowance = new CatchUpAllowance(loop);
        usedAt = now;
        answeredAt = limitedAt = overflowAt = overloadedAt = now - Nanos.AGES;
    }

    /** Sends the first packet in line if it is due. Returns when to call again, which is {@code now} after a packet. */
    long sendNext(long now) {
        boolean spareIsLive = hasRoom(now);
        long insistedBytes = 0;
        liveLine.clear();
        catchUpLine.clear();
        for (int i = flows.size() - 1; i >= 0; i--) {
            Pacer.Flow flow = flows.get(i);
            Chunk chunk = flow.next();
            if (chunk == null) flows.remove(i);
            else
                (chunk.queuedIn == Lane.BULK || (chunk.queuedIn == Lane.SPARE && spareIsLive) ? liveLine : catchUpLine)
                        .offer(flow, chunk);
            liveLine.add(flow.waitingBytes(Lane.BULK), flow.newestWindow());
            if (spareIsLive) liveLine.add(flow.waitingBytes(Lane.SPARE), Long.MIN_VALUE);
            insistedBytes += flow.insistedBytes();
        }
        boolean insists = insistedBytes > 0 && !catchUpLine.isEmpty();
        if (insists) {
            long second = allowance.renew(insistedBytes, live.spreadNanos(), narrow(now));
            liveLine.add(allowance.leftBytes(), second - 1);
        }
        live.fillsSecond(allowance.active());
        boolean borrows = insists && liveLine.isEmpty() && allowance.permits(live.recentQueueNanos());
        if (borrows) liveLine.takeFirstOf(catchUpLine);
        long liveAt = liveLine.send(now, now);
        if (liveAt == now) {
            if (borrows) allowance.spend(liveLine.lastBytes());
            reviewLoad(now);
            return now;
        }

        if (insists) return Nanos.earlier(liveAt, allowance.renewsAt(now));
        // Other catch-up waits for the live bulk, and for its queue to drain.
        if (!liveLine.isEmpty()) return liveAt;
        return catchUpLine.send(liveLine.freeAt() + (live.metQueue() ? live.targetNanos(live.spreadNanos()) : 0), now);
    }

    /** While detours take two thirds of the load, a link that needs a third of the time is still too narrow. */
    private void reviewLoad(long now) {
        if (!hasRoom(now)) limitedAt = now;
        boolean relapse = now - overloadedAt < 2 * OVERLOAD_MEMORY_NANOS;
        long limit = overloaded(now) ? BurstRate.FULL_NANOS / 3 : relapse ? BurstRate.FULL_NANOS : OVERLOAD_NANOS;
        if (live.spreadNanos() >= limit) overloadedAt = now;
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
        return !congestion.present(now) && !(paced() && live.metQueue());
    }

    /** Whether it has shown its limit in the last minutes. */
    public boolean narrow(long now) {
        return congestion.lately(now) || now - limitedAt < Congestion.REMEMBERED_NANOS;
    }

    void overflowed(long now) {
        overflowAt = now;
    }

    long sinceOverflowNanos(long now) {
        return now - overflowAt;
    }

    void answered(long now) {
        answeredAt = usedAt = now;
    }

    /** For how long no path through it has been answered. */
    public long silenceNanos(long now) {
        return now - answeredAt;
    }

    long unusedNanos(long now) {
        return now - usedAt;
    }
}
