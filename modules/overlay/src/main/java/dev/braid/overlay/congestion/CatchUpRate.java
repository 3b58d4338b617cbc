package dev.braid.overlay.congestion;

import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rate for catch-up: an allowance of bytes for each second, spread over the time that the live burst leaves.
 *
 * <p>Yielding to delay is not enough, because small frames have met the queue before a sender hears of it. So each
 * second's train stops in time for its queue to drain, and tries a higher rate by ending early, not by sending more. If
 * its last packets met no queue, the next allowance is what that rate would have carried.
 */
final class CatchUpRate implements RateController {
    private static final long TARGET_NANOS = 35 * Nanos.MILLI;
    private static final long ENDS_EARLY_NANOS = 25 * Nanos.MILLI;
    private static final long LEAST_SLOT_NANOS = 100 * Nanos.MILLI;
    private static final long FORGET_NANOS = 30 * Nanos.SECOND;
    private static final double LEAST_GAIN = 0.03, MOST_GAIN = 2;
    private static final double LEAST_BYTES = 2 * PacketChunk.MAX_BYTES;

    private record Train(long endedAt, boolean usedUp) {}

    private final Loop loop;
    private final Nearness reach;
    private final LongPredicate narrow;

    private double allowanceBytes;
    /** By how much the rate exceeds that which would just spend the allowance. */
    private double gain;

    private int calmTrains;

    private long second;
    private long deadline;
    private double sentBytes;
    private double bytesPerSecond;
    private long sentAt;
    private long opensAt;
    private long liveEndsAt;
    private long heldAt;

    private @Nullable Train unreviewed;
    private long answeredSendAt;
    private long queueNanos;
    private boolean dropped;

    CatchUpRate(Loop loop, Nearness reach, LongPredicate narrow) {
        this.loop = loop;
        this.reach = reach;
        this.narrow = narrow;
        sentAt = heldAt = liveEndsAt = answeredSendAt = loop.nanos() - Nanos.AGES;
    }

    @Override
    public long opensAt(long waitingBytes, long window, long now) {
        long secondBeganAt = now - Math.floorMod(loop.wallMillis(), Windows.LENGTH_MILLIS) * Nanos.MILLI;
        if (Windows.of(loop.wallMillis()) != second) beginTrain(secondBeganAt);
        if (now - sentAt > FORGET_NANOS) restart(now);
        if (unreviewed != null && answeredSendAt - unreviewed.endedAt >= 0) review(unreviewed);
        opensAt = secondBeganAt + (reach == Nearness.WORLD ? Math.min(200, 45 + (long) (200 * gain)) * Nanos.MILLI : 0);
        boolean fits = sentBytes < allowanceBytes && now + queueNanos * 3 / 2 - deadline < 0;
        // However full the link looks, a packet leaves now and then, so that catch-up always ends.
        if (fits || now - sentAt > 2 * Nanos.SECOND) return opensAt;
        heldAt = now;
        return secondBeganAt + Nanos.SECOND;
    }

    /** Live packets have the link until then, which leaves less of the second. */
    void yieldUntil(long at) {
        liveEndsAt = at;
        bytesPerSecond = 0;
    }

    /** Whether it has lately had more to send than the link has room for. */
    boolean backlogged(long now) {
        return now - heldAt < 2 * Nanos.SECOND && narrow.test(now);
    }

    private void restart(long now) {
        allowanceBytes = reach != Nearness.WORLD ? 1 << 20 : narrow.test(now) ? LEAST_BYTES : 8 << 10;
        gain = narrow.test(now) ? MOST_GAIN / 2 : MOST_GAIN;
        queueNanos = calmTrains = 0;
        sentBytes = 0;
        unreviewed = null;
    }

    private void beginTrain(long secondBeganAt) {
        if (sentBytes > 0 && unreviewed == null) unreviewed = new Train(sentAt, sentBytes > 0.85 * allowanceBytes);
        // Other senders grow into what this one leaves unused.
        if (Windows.of(loop.wallMillis()) > second + 3) allowanceBytes = Math.max(LEAST_BYTES, allowanceBytes / 2);
        sentBytes = 0;
        bytesPerSecond = 0;
        second = Windows.of(loop.wallMillis());
        deadline = secondBeganAt + Nanos.SECOND - ENDS_EARLY_NANOS;
    }

    private void review(Train train) {
        // A slow sender may meet a longer queue than a fast one, which evens out their shares.
        double excessNanos = queueNanos - TARGET_NANOS - PacketChunk.MAX_BYTES * (Nanos.SECOND / allowanceBytes) / 8;
        double factor = dropped ? 0 : excessNanos < 0 ? 1 + gain : 1 - 1.5 * excessNanos / Nanos.SECOND;
        allowanceBytes =
                Math.max(LEAST_BYTES, allowanceBytes * Math.clamp(factor, 0.7, train.usedUp ? 1 + gain : 0.97));
        if (dropped || excessNanos >= 0) gain /= 4;
        else if (!train.usedUp && narrow.test(loop.nanos())) gain /= 2;
        else if (train.usedUp && excessNanos < -TARGET_NANOS / 2.0) gain *= 1.5;
        calmTrains = dropped || excessNanos >= 0 ? 0 : calmTrains + (train.usedUp ? 1 : 0);
        gain = Math.clamp(gain, LEAST_GAIN, mostGain());
        dropped = false;
        unreviewed = null;
    }

    /** Near a known limit the steps are small, until so many have met no queue that the limit is probably far off. */
    private double mostGain() {
        if (!narrow.test(loop.nanos())) return MOST_GAIN;
        return 0.04 + PacketChunk.MAX_BYTES / allowanceBytes + LEAST_GAIN * Math.clamp(calmTrains - 16, 0, 10);
    }

    @Override
    public double sent(SentPacket packet) {
        if (bytesPerSecond == 0) {
            long slotNanos = Math.max(LEAST_SLOT_NANOS, deadline - queueNanos - Nanos.later(opensAt, liveEndsAt));
            bytesPerSecond =
                    Math.max(LEAST_BYTES, (1 + gain) * (allowanceBytes - sentBytes) * Nanos.SECOND / slotNanos);
        }
        sentAt = packet.sentAt;
        sentBytes += packet.bytes;
        return bytesPerSecond;
    }

    @Override
    public void delivered(SentPacket packet, long recentNanos, long hiddenNanos, long now) {
        answeredSendAt = Nanos.later(answeredSendAt, packet.sentAt);
        queueNanos += (recentNanos + Math.min(hiddenNanos, TARGET_NANOS) - queueNanos) / 2;
        if (unreviewed != null && answeredSendAt - unreviewed.endedAt >= 0) review(unreviewed);
    }

    @Override
    public void dropped(SentPacket packet, long queueNanos, long now) {
        answeredSendAt = Nanos.later(answeredSendAt, packet.sentAt);
        dropped = true;
    }
}
