package dev.braid.overlay.congestion;

import dev.braid.overlay.geography.Reach;
import dev.braid.overlay.packet.Chunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.overlay.time.WindowedMax;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.function.LongPredicate;

/**
 * The rate for catch-up: what the link delivers while live traffic leaves it alone.
 *
 * <p>Yielding to delay is not enough, because small frames have met the queue before a sender hears of it. But they come
 * at the same point of every second. So catch-up goes in one train a second, which starts after them and stops in time
 * for its queue to drain. How much the queue grows along a train gives the link's rate. Jitter doesn't grow, and is ignored.
 */
final class CatchUpRate implements RateController {
    private static final long TARGET_GROWTH_NANOS = 20 * Nanos.MILLI;
    private static final long LONGEST_BASE_NANOS = 80 * Nanos.MILLI;
    private static final long FORGET_NANOS = 10 * Nanos.SECOND;

    private static final int BASE_SAMPLES = 2;
    private static final int MOST_CALM_TRAINS = 4;
    private static final int PACKETS_TO_DOUBLE = 8;
    private static final double LEAST_BYTES_PER_SECOND = 4_000;
    private static final double SAFE_BYTES_PER_SECOND = 16_000;

    /** Packets that left one after another at one rate. */
    private static final class Train {
        final long beganAt;
        final double bytesPerSecond;
        int samples;
        long baseNanos;
        long growthNanos;
        long answeredBytes;
        boolean dropped;

        Train(double bytesPerSecond, long now) {
            this.bytesPerSecond = bytesPerSecond;
            beganAt = now;
        }

        double nanos() {
            return answeredBytes * (Nanos.SECOND / bytesPerSecond);
        }

        double deliveredPerSecond() {
            return bytesPerSecond * (dropped ? 0.7 : 1) * nanos() / (nanos() + growthNanos);
        }

        /** A slow sender may add more to the queue than a fast one, which evens out their shares. */
        double targetNanos() {
            return TARGET_GROWTH_NANOS + Chunk.MAX_BYTES * (Nanos.SECOND / bytesPerSecond) / 2;
        }

        boolean calm() {
            return !dropped && growthNanos < targetNanos() / 2;
        }
    }

    private final Loop loop;
    private final Reach reach;
    private final LongPredicate narrow;
    private final QuietTime quiet;
    /** By how much trains have lately left the queue later than was foreseen. */
    private final WindowedMax errorNanos;

    private Train train;
    private Train lastTrain;
    private double provenBytesPerSecond;
    /** From the start until a queue shows, the rate doubles with each round trip. */
    private boolean slowStart;

    private int calmTrains;
    private long second;
    private long sentBytes;
    private final WindowedMax usedBytes;
    private long secondBeganBytes;
    private long budgetEnd;
    private long sentAt;
    private long drainedAt;

    CatchUpRate(Loop loop, Reach reach, LongPredicate narrow, QuietTime quiet) {
        this.loop = loop;
        this.reach = reach;
        this.narrow = narrow;
        this.quiet = quiet;
        usedBytes = new WindowedMax(Nanos.SECOND, loop.nanos());
        errorNanos = new WindowedMax(2 * Nanos.SECOND, loop.nanos());
        sentAt = loop.nanos() - Nanos.AGES;
        train = lastTrain = new Train(SAFE_BYTES_PER_SECOND, sentAt);
    }

    @Override
    public long opensAt(long waitingBytes, long window, long now) {
        if (now - sentAt > FORGET_NANOS) restart(now);
        if (Windows.of(loop.wallMillis()) != second && quiet.remainingNanos(now) == 0) beginSecond(now);
        if (reach != Reach.WORLD) return now;

        if (quiet.remainingNanos(now) > 0) return now + quiet.remainingNanos(now);
        long endsAt = now + quiet.untilNextNanos();
        boolean fits =
                Nanos.later(drainedAt, now) + nanosFor(Chunk.MAX_BYTES) + Math.max(0, errorNanos.value()) - endsAt < 0;
        fits &= slowStart || sentBytes < budgetEnd;
        // However full the link looks, a packet leaves now and then, so that catch-up always ends.
        return fits || now - sentAt > 2 * Nanos.SECOND ? now : endsAt;
    }

    boolean active(long now) {
        return now - sentAt < 3 * Nanos.SECOND;
    }

    private void restart(long now) {
        slowStart = !narrow.test(now);
        calmTrains = 2;
        secondBeganBytes = sentBytes;
        budgetEnd = sentBytes + (long) SAFE_BYTES_PER_SECOND;
        provenBytesPerSecond = SAFE_BYTES_PER_SECOND;
        begin(SAFE_BYTES_PER_SECOND * (!slowStart ? 1 : reach == Reach.WORLD ? 6 : 64), now);
        drainedAt = now;
    }

    private void begin(double bytesPerSecond, long now) {
        lastTrain = train;
        train = new Train(Math.max(LEAST_BYTES_PER_SECOND, bytesPerSecond), now);
        second = Windows.of(loop.wallMillis());
    }

    @Override
    public double sent(SentPacket packet) {

        sentAt = packet.sentAt;
        sentBytes += packet.bytes;
        packet.sentBytes = sentBytes;
        drainedAt = Nanos.later(drainedAt, sentAt) + nanosFor(packet.bytes);
        packet.drainedAt = drainedAt;
        return train.bytesPerSecond;
    }

    /** A rate that only short trains have tried is no proof of room, so the bytes of a second grow no faster than it. */
    private void beginSecond(long now) {
        double rate = nextRate();
        usedBytes.add(sentBytes - secondBeganBytes, now);
        secondBeganBytes = sentBytes;
        budgetEnd = sentBytes
                + 2 * Chunk.MAX_BYTES
                + (long) (usedBytes.value() * Math.max(1.05, rate / train.bytesPerSecond));

        begin(rate, now);
    }

    private double nextRate() {
        if (train.samples == 0) return train.bytesPerSecond;
        calmTrains =
                train.calm() ? Math.min(calmTrains + 1, train.nanos() < 150 * Nanos.MILLI ? 2 : MOST_CALM_TRAINS) : 0;
        provenBytesPerSecond = train.deliveredPerSecond();
        double aimed = Math.min(1.3, 1 + train.targetNanos() / train.nanos());
        // The longer no queue shows, the likelier it is that the link has more room.
        boolean tested = train.nanos() > 100 * Nanos.MILLI || train.bytesPerSecond < 8 * SAFE_BYTES_PER_SECOND;
        return provenBytesPerSecond
                * Math.max(tested || !train.calm() ? aimed : 1, tested ? 1 + 0.02 * (1 << calmTrains) : 1);
    }

    @Override
    public void delivered(SentPacket packet, long recentNanos, long hiddenNanos, long now) {
        long queueNanos = recentNanos + Math.min(hiddenNanos, 60 * Nanos.MILLI);
        Train own = trainOf(packet);
        own.answeredBytes += packet.bytes;
        if (own.samples++ < (lastTrain.samples > 8 ? BASE_SAMPLES : 1))
            own.baseNanos = Math.clamp(queueNanos, own.baseNanos, LONGEST_BASE_NANOS);
        // The end of a train counts most, so that a slow sender is not held down by the brief queue of a fast one.
        long growth = Math.max(0, queueNanos - own.baseNanos);
        own.growthNanos = Math.max(growth, own.growthNanos - (own.growthNanos - growth) / 3);
        review(own, now);
        errorNanos.add(packet.sentAt + queueNanos - packet.drainedAt, now);
        drainedAt = packet.sentAt + queueNanos + nanosFor(sentBytes - packet.sentBytes);
    }

    @Override
    public void dropped(SentPacket packet, long queueNanos, long now) {
        Train own = trainOf(packet);
        own.answeredBytes += packet.bytes;
        own.dropped |= queueNanos > 0 || reach != Reach.WORLD;
        review(own, now);
    }

    /** Some news can't wait for the next second. */
    private void review(Train own, long now) {
        slowStart &= own.calm();
        double delivered = own.deliveredPerSecond();
        if (own.dropped || own.growthNanos > 2 * own.targetNanos()) {
            provenBytesPerSecond = Math.min(provenBytesPerSecond, Math.max(LEAST_BYTES_PER_SECOND, delivered));
            calmTrains = 0;
        } else if (slowStart
                && own == train
                && own.samples >= PACKETS_TO_DOUBLE
                && own.nanos() > 2 * TARGET_GROWTH_NANOS) {
            provenBytesPerSecond = delivered;
            begin(2 * delivered, now);
        }
    }

    private Train trainOf(SentPacket packet) {
        return packet.sentAt - train.beganAt >= 0 ? train : lastTrain;
    }

    private long nanosFor(long bytes) {
        return (long) (bytes * (Nanos.SECOND / provenBytesPerSecond));
    }
}
