package dev.braid.overlay.congestion;

import dev.braid.overlay.time.Nanos;
import java.util.function.DoubleSupplier;

/**
 * The rate for a table or snapshot that somebody waits for.
 *
 * <p>A fetch lasts many round trips, and its size says nothing of the link. So its rate follows the acknowledgements, and
 * not what waits: it grows in each round trip until a queue shows, and then stays near that limit. See journal/fetches.md.
 */
final class FetchRate implements RateController {
    /** Below what live bursts aim at when they are spread out, so that it is the fetch which yields. */
    private static final long TARGET_NANOS = 30 * Nanos.MILLI;

    private static final long FORGET_NANOS = 10 * Nanos.SECOND;
    private static final double FIRST_BYTES_PER_SECOND = 48_000;

    /** What a round trip with no queue adds, until the limit shows. Doubling overshot by enough to make frames late. */
    private static final double FIRST_GAIN = 0.7;

    /** A piece of a snapshot still comes before its fetch gives up. */
    private static final double LEAST_BYTES_PER_SECOND = 8_000;

    /** Near the limit, each second adds this share of the rate, and this much. */
    private static final double RISE = 0.15, RISE_BYTES_PER_SECOND = 8_000;

    /** Jitter shows only between packets that are far apart, since they keep their order. */
    private static final double SPARSE_BYTES_PER_SECOND = 100_000;

    private final Jitter jitter = new Jitter();
    private final DoubleSupplier loss;
    private double bytesPerSecond;
    private long changedAt;
    private long sentAt;
    private long heldAt;
    private long bytesSinceChange;

    /** Whether this fetch has overflowed a queue. Packets that meet on so narrow a link look like jitter. */
    private boolean overflowed;

    FetchRate(DoubleSupplier loss, long now) {
        this.loss = loss;
        changedAt = sentAt = heldAt = now - Nanos.AGES;
    }

    /** Only while it runs, since live bursts alone look like jitter. */
    void sawReversal(long nanos, long now) {
        if (bytesPerSecond <= SPARSE_BYTES_PER_SECOND && now - sentAt < Nanos.SECOND) jitter.add(nanos);
    }

    @Override
    public long opensAt(long waitingBytes, long window, long now) {
        if (now - sentAt > FORGET_NANOS) {
            change(FIRST_BYTES_PER_SECOND, now);
            overflowed = false;
        }
        return now;
    }

    @Override
    public double sent(SentPacket packet) {
        sentAt = packet.sentAt;
        bytesSinceChange += packet.bytes;
        return bytesPerSecond;
    }

    @Override
    public void delivered(SentPacket packet, long delayNanos, long hiddenNanos, long now) {
        long queueNanos = Math.max(0, delayNanos - jitter.rangeNanos());
        long roundTripNanos = Math.max(Nanos.MILLI, now - packet.sentAt);
        if (queueNanos + Math.min(hiddenNanos, TARGET_NANOS * 2 / 3) > TARGET_NANOS)
            backOff(packet, 1 - (double) queueNanos / roundTripNanos, now);
        else if (packet.sentAt - changedAt >= 0) {
            // A rate that went unused has not been tried.
            boolean used = bytesSinceChange > bytesPerSecond * (now - changedAt) / Nanos.SECOND / 2;
            change(bytesPerSecond + (used ? step(queueNanos, roundTripNanos, now) : 0), now);
        }
    }

    /** Near the limit, a part of the step is the same for all senders, which evens out their shares. */
    private double step(long queueNanos, long roundTripNanos, long now) {
        if (now - heldAt > FORGET_NANOS || (jitter.rangeNanos() > TARGET_NANOS && !overflowed))
            return bytesPerSecond * FIRST_GAIN * (1 - (double) queueNanos / TARGET_NANOS);
        return (RISE_BYTES_PER_SECOND + RISE * bytesPerSecond) * roundTripNanos / Nanos.SECOND;
    }

    @Override
    public void dropped(SentPacket packet, long queueNanos, long now) {
        overflowed |= queueNanos > jitter.rangeNanos() + 3 * TARGET_NANOS;
        // Random loss beside jitter passes for overflow.
        if (queueNanos >= jitter.rangeNanos() || loss.getAsDouble() > 2 * CongestionDetector.HEAVY_LOSS)
            backOff(packet, 0.7, now);
    }

    /** Once a round trip. */
    private void backOff(SentPacket packet, double factor, long now) {
        if (packet.sentAt - heldAt < 0) return;
        change(Math.max(LEAST_BYTES_PER_SECOND, Math.clamp(factor, 0.5, 0.85) * bytesPerSecond), now);
        heldAt = now;
    }

    private void change(double changed, long now) {
        bytesPerSecond = changed;
        changedAt = now;
        bytesSinceChange = 0;
    }
}
