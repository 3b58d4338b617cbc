package dev.braid.overlay.congestion;

import dev.braid.overlay.packet.Ack;
import dev.braid.overlay.time.Nanos;
import dev.braid.overlay.time.WindowedMax;

/** A path's round trip and queue. A paused process looks like one very slow packet, so no single sample is believed. */
public final class DelayEstimator {
    private static final long MAX_SPIKE_NANOS = 300 * Nanos.MILLI;

    private long newest;
    private long second;
    private long third;
    private long ceiling;
    private long least = Nanos.AGES;

    // Delays are negated, to turn peaks into minimums.
    private final WindowedMax recentBest;
    private WindowedMax recentBase;
    private WindowedMax lastingBase;
    private WindowedMax oldestBase;
    private boolean hasOrigin;
    private int originMicros;
    private long newestOneWay;
    private long steadyOneWay;
    private long step;
    private long reversal;
    private long peerStall;
    private boolean peerBusy;

    public DelayEstimator(long guessNanos, long now) {
        newest = second = third = guessNanos;
        ceiling = 2 * guessNanos;
        recentBest = new WindowedMax(2 * Nanos.SECOND, now);
        recentBase = new WindowedMax(2 * Nanos.SECOND, now);
        lastingBase = new WindowedMax(15 * Nanos.SECOND, now);
        oldestBase = new WindowedMax(90 * Nanos.SECOND, now);
    }

    public void add(Ack ack, long now) {
        long roundTrip = Math.max(0, (Nanos.stamp(now) - ack.echoStamp()) * Nanos.MICRO);
        if (!measured()) newest = second = ceiling = Math.min(roundTrip, ceiling + MAX_SPIKE_NANOS);
        third = second;
        second = newest;
        newest = roundTrip;
        least = Math.min(least, roundTrip);
        recentBest.add(-roundTrip, now);
        long believable = Math.min(roundTrip, roundTripNanos() + MAX_SPIKE_NANOS);
        ceiling = Math.max(believable, ceiling - (ceiling - believable) / 4);

        if (!hasOrigin) {
            originMicros = ack.oneWayMicros();
            newestOneWay = 0;
            hasOrigin = true;
        }
        long oneWay = (ack.oneWayMicros() - originMicros) * Nanos.MICRO;
        steadyOneWay = Math.min(oneWay, newestOneWay);
        long next = oneWay - newestOneWay;
        reversal = (next > 0) == (step > 0) ? 0 : Math.min(Math.abs(next), Math.abs(step));
        step = next;
        newestOneWay = oneWay;
        peerBusy = ack.busy();
        peerStall = ack.stallMillis() * Nanos.MILLI;
        recentBase.add(-oneWay, now);
        lastingBase.add(-oneWay, now);
        oldestBase.add(-oneWay, now);
    }

    /** The peer has restarted, and its clock with it. */
    public void forgetClock(long now) {
        hasOrigin = false;
        recentBase = new WindowedMax(2 * Nanos.SECOND, now);
        lastingBase = new WindowedMax(15 * Nanos.SECOND, now);
        oldestBase = new WindowedMax(90 * Nanos.SECOND, now);
    }

    public boolean measured() {
        return least != Nanos.AGES;
    }

    /** The median of the last three. */
    public long roundTripNanos() {
        return Math.clamp(newest, Math.min(second, third), Math.max(second, third));
    }

    public long newestRoundTripNanos() {
        return newest;
    }

    /** The quickest answer of the last few seconds, which shows the path and not how busy its ends are. */
    public long recentRoundTripNanos() {
        return measured() ? -recentBest.value() : newest;
    }

    public long leastRoundTripNanos() {
        return measured() ? least : newest;
    }

    public long timeoutNanos() {
        return ceiling + ceiling / 8 + 25 * Nanos.MILLI;
    }

    /** The queue that has built up within the last few seconds. A path that has merely become longer soon shows none. */
    long burstQueueNanos() {
        return hasOrigin ? Math.max(0, steadyOneWay + recentBase.value()) : 0;
    }

    /** How much of the change before it the newest delay has undone. */
    long reversalNanos() {
        return reversal;
    }

    /** How much of a queue may really be a wait for the peer's loop. */
    long peerStallNanos() {
        return peerStall;
    }

    boolean peerBusy() {
        return peerBusy;
    }

    /** The queue that the newest packet met, believed at once. */
    long newestQueueNanos() {
        return hasOrigin ? Math.max(0, newestOneWay + lastingBase.value()) : 0;
    }

    /** The same, of the last few seconds only. */
    long newestBurstQueueNanos() {
        return hasOrigin ? Math.max(0, newestOneWay + recentBase.value()) : 0;
    }

    /** The queue, counting one that has stood through a whole catch-up. */
    long lastingQueueNanos() {
        return hasOrigin ? Math.max(0, steadyOneWay + oldestBase.value()) : 0;
    }

    /** The queue, counting one that never drains. */
    long standingQueueNanos() {
        return hasOrigin ? Math.max(0, steadyOneWay + lastingBase.value()) : 0;
    }
}
