package dev.braid.overlay.congestion;

import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.overlay.time.WindowedMax;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;

/**
 * The rate for live bulk: what waits, divided by the time over which each second's burst is spread.
 *
 * <p>A burst is over before its first acknowledgement returns, so it can only learn from the one before. If all nodes on
 * a link spread theirs over T and the link needs D for them, the queue peaks at D - T. Every node sees that same peak,
 * so adding it to T settles them all in one step, each with a share in proportion to its demand.
 */
final class BurstRate implements RateController {
    /** With the head start, a burst that is spread this far ends just before the next. */
    static final long FULL_NANOS = 780 * Nanos.MILLI;

    private static final long HEAD_START_NANOS = 200 * Nanos.MILLI;

    /** A link that takes this much from one node within a second passes all the small frames in a few milliseconds. */
    private static final long WIDE_BURST_BYTES = 256 << 10;

    private static final long WIDE_MEMORY_NANOS = 10 * Nanos.SECOND;
    /** A link that has dropped this node's own packets gets no slow start for so long. */
    private static final long DROP_MEMORY_NANOS = 10 * Nanos.SECOND;

    private static final long SETBACK_NANOS = 100 * Nanos.MILLI;
    private static final long NONE = Long.MAX_VALUE;
    private static final long LEAST_TARGET_NANOS = 20 * Nanos.MILLI;
    private static final long CALM_NANOS = 2 * LEAST_TARGET_NANOS;
    private static final long SHORT_QUEUE_NANOS = 90 * Nanos.MILLI;
    private static final long OUTDATED_NANOS = 3 * Nanos.SECOND;
    private static final long DEMAND_STEP_BYTES = 16_000;
    /** Over an ocean, this about doubles a rate in each round trip. */
    private static final int SLOW_START_GAIN = 5;

    /** Enough if one of three senders has gone. By the bytes taken over, the others overran the link. */
    private static final double TAKE_OVER_GAIN = 1.5;

    private static final double LEAST_BYTES_PER_SECOND = 2_000;

    private final Loop loop;
    private final Congestion congestion;

    private final boolean detour;
    /** On a narrow link, one packet of each node at the same moment would fill the queue. */
    private final double phase;

    private final WindowedMax demand;
    private long window = Long.MIN_VALUE;
    private long burstAt;
    private long opensAt;
    private long sentAt;
    /** The spread that this burst began with, and the one before it. */
    private long spreadNanos, lastSpreadNanos;
    /** The longest spread that feedback has called for since this burst began, or -1. */
    private long neededNanos = -1;

    /** Its three parts: what the newest packets call for, and the least that a peak does, and a loss. */
    private long tailNanos = -1, peakNanos = -1, lossNanos = -1;

    /** The spread of wide bursts before a setback, until it is tried again. */
    private long formerSpreadNanos = NONE;

    private long retriedAt;
    private long wideAt;
    private long droppedAt;
    private long newestQueueNanos;
    private long peakQueueNanos;
    private long lastDemandBytes;
    private long deliveredBytes;
    private long droppedBytes;
    /** What this burst has delivered with no wait, since the last that had to wait long. */
    private long unqueuedBytes;

    private int calmBursts;
    private boolean sawQueue;
    /** Whether the link is known to have no room for a sudden rise in the rate. */
    private boolean limited;

    private boolean besideCatchUp;
    private boolean besideFetch;
    private boolean tookOver;
    private boolean limitExpected;
    /** Whether the spread comes from that expectation alone, and no burst has met a queue since. */
    private boolean limitIsHearsay;
    /** Whether packets were last dropped with no long queue before. */
    private boolean shortQueue;

    BurstRate(long initialNanos, boolean detour, Congestion congestion, Loop loop, long now) {

        this.congestion = congestion;

        this.detour = detour;
        this.loop = loop;
        phase = loop.random().nextDouble();
        spreadNanos = initialNanos;
        demand = new WindowedMax(Nanos.SECOND, now);
        burstAt = opensAt = sentAt = retriedAt = wideAt = droppedAt = now - Nanos.AGES;
    }

    /** Catch-up needs all the time that it can get, so beside it bulk hardly waits for the small frames. */
    void makeWayForCatchUp(boolean backlogged) {
        besideCatchUp = backlogged;
    }

    /** Bursts that probe for the queue would make a fetch back off each second. They can take its turns instead. */
    void leaveRoomForFetch(boolean waiting) {
        besideFetch = waiting;
    }

    /** A silent sender leaves its part of the link unused, so the rest of this burst may go faster. */
    void tookOver() {
        tookOver = true;
    }

    /** Whether the link was full lately, so that a first burst had better take the whole second. */
    void expectLimit(boolean expected) {
        limitExpected = expected;
    }

    /** Whether this burst, though sent all at once, has met no queue. */
    boolean showsRoom(long now) {
        return now - burstAt < Nanos.SECOND && spreadNanos() == 0 && deliveredBytes > 8 * PacketChunk.MAX_BYTES;
    }

    /** How long the link needs for a second's traffic, as far as is known. */
    long spreadNanos() {
        return Math.max(spreadNanos, neededNanos);
    }

    @Override
    public long opensAt(long waitingBytes, long newestWindow, long now) {
        demand.add(waitingBytes, now);
        boolean newWindow = newestWindow > window;
        window = Math.max(window, newestWindow);

        if (now - burstAt > (newWindow ? 300 : 1300) * Nanos.MILLI) {
            beginBurst(now);
            if (newWindow && (sawQueue || detour) && (now - sentAt > 100 * Nanos.MILLI || congestion.present(now)))
                opensAt = now + headStartNanos(now);
        }

        // What would still be in the queue when the next small frames are ready waits for them here instead.
        long leftNanos =
                (Windows.LENGTH_MILLIS - Math.floorMod(loop.wallMillis(), Windows.LENGTH_MILLIS)) * Nanos.MILLI;
        if (newestQueueNanos > leftNanos + LEAST_TARGET_NANOS && now - opensAt >= 0) {
            opensAt = now + leftNanos + HEAD_START_NANOS / 4;
            // Only a packet can measure the queue again, and one of over a second would hold every packet back.
            newestQueueNanos = 0;
        }
        return opensAt;
    }

    /** Small frames are ready at about the same moment as the bulk, at other nodes too, and go first. */
    private long headStartNanos(long now) {
        long packetGap = (long) (PacketChunk.MAX_BYTES * (Nanos.SECOND / bytesPerSecond()));
        long offset = (long) (phase * Math.min(packetGap, spreadNanos / 5));
        if (isWide(now) && spreadNanos <= FULL_NANOS) return offset;
        if (besideCatchUp) return HEAD_START_NANOS / 8 + offset;
        // On a link that was full lately, absent senders may come back in any second, and need its time.
        long most = limitExpected ? HEAD_START_NANOS * 3 / 4 : HEAD_START_NANOS;
        long least = congestion.present(now) ? HEAD_START_NANOS / 2 : HEAD_START_NANOS / 4;
        long spare = Math.clamp(FULL_NANOS - spreadNanos, least, most);
        // What moves onto a detour later in the second has no small frames to wait for.
        long expected = detour
                ? Math.max(0, 300 - Math.floorMod(loop.wallMillis(), Windows.LENGTH_MILLIS)) * Nanos.MILLI
                : spare;
        return Math.min(Math.min(4 * spreadNanos, expected), spare) + offset;
    }

    private void beginBurst(long now) {
        lastSpreadNanos = spreadNanos;
        calmBursts = neededNanos >= 0 && neededNanos < spreadNanos - targetNanos(spreadNanos) / 2 ? calmBursts + 1 : 0;
        // The longer no queue shows, the likelier it is that the bottleneck has gone.
        if (neededNanos >= 0) spreadNanos = Math.max(0, neededNanos - calmBursts / 2 * LEAST_TARGET_NANOS);
        // Loss that never came with a queue was probably no overflow.
        if (!detour && !sawQueue && calmBursts > 0 && !congestion.lately(now)) spreadNanos /= 2;
        // A spread of many seconds shrinks by a fifth for each burst, and frames would be late long after the link has
        // room.
        if (spreadNanos > 2 * FULL_NANOS
                && deliveredBytes > 0
                && droppedBytes == 0
                && peakQueueNanos < LEAST_TARGET_NANOS) spreadNanos /= 2;

        limitIsHearsay &= droppedBytes == 0 && peakQueueNanos <= CALM_NANOS;
        if (limitIsHearsay && unqueuedBytes >= WIDE_BURST_BYTES) spreadNanos /= 4;

        if (now - burstAt > OUTDATED_NANOS) {
            limitIsHearsay = limitExpected;
            spreadNanos = congestion.present(now) || limitExpected ? FULL_NANOS : Math.min(spreadNanos, FULL_NANOS);
            sawQueue |= limitExpected;
        }

        if (lastDemandBytes >= WIDE_BURST_BYTES && spreadNanos <= FULL_NANOS) wideAt = burstAt;
        retryFormerSpread(now);
        if (besideFetch) spreadNanos = Math.max(spreadNanos, FULL_NANOS / 2);
        limited = spreadNanos > FULL_NANOS * 3 / 4
                || (sawQueue && spreadNanos > FULL_NANOS / 4 && congestion.lately(now));
        long demanded = demandBytes();
        // While a backlog drains or builds, the rate that the link has shown stays.
        if (spreadNanos > FULL_NANOS && demanded < lastDemandBytes)
            spreadNanos = Math.max(FULL_NANOS, (long) ((double) spreadNanos * demanded / lastDemandBytes));
        else if (demanded >= WIDE_BURST_BYTES && demanded < lastDemandBytes / 2)
            spreadNanos = spreadNanos * demanded / lastDemandBytes;
        if (limited && demanded > lastDemandBytes * 5 / 4 && lastDemandBytes > 0)
            spreadNanos = Math.max(spreadNanos, Math.min(FULL_NANOS, spreadNanos * demanded / lastDemandBytes));
        lastDemandBytes = demanded;
        sawQueue = spreadNanos > 0 && (sawQueue || congestion.present(now));

        neededNanos = tailNanos = peakNanos = lossNanos = -1;
        tookOver = false;
        deliveredBytes = droppedBytes = unqueuedBytes = peakQueueNanos = 0;
        burstAt = now;
    }

    /** Bursts shrink while their input is held up, which says nothing of the link. */
    private boolean isWide(long now) {
        return now - wideAt < WIDE_MEMORY_NANOS;
    }

    /**
     * A machine that stalls during a wide burst looks like a link that has narrowed, and the spread would take ten seconds to come back by
     * steps. So after one calm burst the former spread gets one more try. See journal/large-machines.md.
     */
    private void retryFormerSpread(long now) {
        if (!isWide(now) || now - retriedAt < OUTDATED_NANOS) formerSpreadNanos = NONE;
        else if (spreadNanos > lastSpreadNanos + SETBACK_NANOS)
            formerSpreadNanos = Math.min(formerSpreadNanos, lastSpreadNanos);
        else if (calmBursts > 0 && formerSpreadNanos < spreadNanos) {
            spreadNanos = formerSpreadNanos;
            retriedAt = now;
        }
    }

    /** On a link that has shown its limit, more demand first takes more of the second, and then raises the rate by steps. */
    private double bytesPerSecond() {
        double perSecond = (double) Nanos.SECOND / Math.max(1, spreadNanos());
        long usualBytes = lastDemandBytes * 5 / 4;
        if (!limited || demand.value() <= usualBytes)
            return Math.max(LEAST_BYTES_PER_SECOND, demand.value() * perSecond);
        double stretched = (double) demandBytes() * Nanos.SECOND / Math.max(FULL_NANOS, spreadNanos());
        return Math.max(usualBytes * perSecond, stretched);
    }

    /** A burst that outlasts its round trip can learn from itself, as in TCP's slow start. See journal/where-the-time-goes.md. */
    private long demandBytes() {
        long step = DEMAND_STEP_BYTES + SLOW_START_GAIN * Math.max(0, unqueuedBytes - lastDemandBytes / 4);
        return limited ? Math.min(demand.value(), lastDemandBytes * 5 / 4 + step) : demand.value();
    }

    @Override
    public double sent(SentPacket packet) {
        sentAt = packet.sentAt;
        return bytesPerSecond() * (tookOver ? TAKE_OVER_GAIN : 1);
    }

    @Override
    public void delivered(SentPacket packet, long queueNanos, long hiddenNanos, long now) {

        deliveredBytes += packet.bytes;
        if (queueNanos <= LEAST_TARGET_NANOS && now - droppedAt > DROP_MEMORY_NANOS) unqueuedBytes += packet.bytes;
        else if (queueNanos > CALM_NANOS) unqueuedBytes = 0;
        newestQueueNanos = queueNanos;
        peakQueueNanos = Math.max(peakQueueNanos, queueNanos);

        sawQueue |= queueNanos > LEAST_TARGET_NANOS;
        shortQueue &= queueNanos < SHORT_QUEUE_NANOS && !congestion.lately(now);

        long spread = spreadOf(packet);
        double stretch = Math.max(1, (double) spread / Nanos.SECOND);
        long needed = Math.max(0, spread + (long) (stretch * (queueNanos - targetNanos(spread))));
        // The end of a burst counts most. If its queue has drained by then, other nodes were quicker, and this one can
        // be too.
        tailNanos = tailNanos < 0 ? needed : tailNanos + (needed - tailNanos) / 3;
        peakNanos = Math.max(peakNanos, needed - (shortQueue ? 0 : Math.min(spread / 8, 50 * Nanos.MILLI)));
        // If all that timed out has arrived after all, the receiver was slow and the link lost nothing.
        if (packet.presumedDropped && packet.sentAt - burstAt >= 0 && (droppedBytes -= packet.bytes) == 0)
            lossNanos = -1;
        neededNanos = Math.max(tailNanos, Math.max(peakNanos, lossNanos));
    }

    @Override
    public void dropped(SentPacket packet, long queueNanos, long now) {
        droppedBytes += packet.bytes;
        unqueuedBytes = 0;
        droppedAt = now;
        sawQueue |= queueNanos > 0;
        shortQueue = !congestion.lately(now) && queueNanos < SHORT_QUEUE_NANOS;

        double passed = Math.max(0.6, 1 - droppedBytes / (droppedBytes + deliveredBytes + 4.0 * PacketChunk.MAX_BYTES));
        long spread = spreadOf(packet);
        // The queue would have grown longer than it could show.
        long cautious = (long) (Math.max(spread + queueNanos + 100 * Nanos.MILLI, FULL_NANOS / 2) / passed);
        need(Math.min(cautious, FULL_NANOS));
        // Frames are made late only by as much as the losses prove, so that random loss beside a queue can't stall
        // them.
        if (spread >= FULL_NANOS * 9 / 10 && queueNanos > 0)
            need((long) ((spread + queueNanos - targetNanos(spread)) / passed));
    }

    private void need(long nanos) {
        lossNanos = Math.max(lossNanos, nanos);
        neededNanos = Math.max(neededNanos, nanos);
    }

    private long spreadOf(SentPacket packet) {
        return packet.sentAt - burstAt >= 0 ? spreadNanos : lastSpreadNanos;
    }

    /** The queue to aim at. It rises with the spread, so nodes that see the same queue come to the same spread. */
    private long targetNanos(long spreadNanos) {
        long beyond = Math.clamp(spreadNanos - FULL_NANOS * 7 / 8, 0, 300 * Nanos.MILLI);
        return LEAST_TARGET_NANOS + (shortQueue ? 0 : Math.min(spreadNanos, FULL_NANOS) / 32) + beyond / 2;
    }
}
