package dev.braid.overlay.link;

import java.util.random.RandomGenerator;

/**
 * Finds the bandwidth that live traffic leaves over on a path, for catch-up.
 *
 * <p>Yielding to delay is not enough. Well-paced live traffic fills a cable without any queue, and is over before a
 * sender could react to the one that it adds. But it comes at the same point of every second. So catch-up keeps out of
 * the times when this node sent live bulk to the same region a second ago, and those when it met a queue itself. It
 * goes in groups, whose own brief queue gives warning before the cable is full.
 */
final class Leftovers {
    private static final long FORGET_NANOS = 5 * Nanos.SECOND;
    private static final long AVOID_NANOS = 4 * Nanos.SECOND;
    /** However busy the path looks, a group leaves this often, so that catch-up always ends. */
    private static final long STARVED_NANOS = 3 * Nanos.SECOND;

    private final long queueLimitNanos;
    private final double initial;
    private final RandomGenerator random;
    private final Pacer pacer;
    private final Timetable live;
    private final Cable cable;
    private final Timetable queued;
    private double bytesPerSecond;
    private long slowedAt;
    private long roundQueue;
    private long changedAt;
    private long sentAt;

    Leftovers(Reach reach, Timetable live, Cable cable, RandomGenerator random, long now) {
        this.live = live;
        this.cable = cable;
        this.random = random;
        queueLimitNanos = (reach == Reach.WORLD ? 20 : 40) * Nanos.MILLI;
        initial = reach == Reach.WORLD ? 25_000 : 1_000_000;
        pacer = new Pacer(Timetable.SLOT_NANOS, now);
        queued = new Timetable(now);
        sentAt = slowedAt = now - Nanos.AGES;
    }

    long readyAt(long now) {
        boolean starved = now - sentAt > STARVED_NANOS;
        boolean avoid = starved ? live.taken(now) && live.takenShare(now) < 1 : live.taken(now) || queued.taken(now);
        return avoid ? Timetable.nextSlot(now) : pacer.readyAt(now);
    }

    void sent(int bytes, long now) {
        if (now - sentAt > FORGET_NANOS) {
            boolean narrow = narrow(now);
            bytesPerSecond = narrow ? initial / 2 : initial;
            if (narrow) slowedAt = now;
            changedAt = now;
        }
        sentAt = now;
        pacer.spend(bytes, bytesPerSecond, now);
    }

    /** Live traffic that needs most of the second shows it too, but that may have paused with the receiver. */
    private boolean narrow(long now) {
        return cable.narrow(now) || live.takenShare(now) > 0.75;
    }

    /** Learns from the queue that a catch-up packet met. */
    void sawQueue(long packetSentAt, long queueNanos, long now) {
        if (queueNanos > 2 * queueLimitNanos) {
            // Slots come free one at a time, so that trying one again adds only one group to a queue.
            queued.take(packetSentAt, now + AVOID_NANOS + random.nextLong(2 * AVOID_NANOS));
            pacer.holdUntil(now + Math.min(queueNanos, Nanos.SECOND));
        }
        roundQueue = Math.max(roundQueue, queueNanos);
        if (queueNanos > queueLimitNanos && packetSentAt - slowedAt > 0) {
            bytesPerSecond = Math.max(initial / 2, bytesPerSecond * (queueNanos > 2 * queueLimitNanos ? 0.5 : 0.75));
            changedAt = slowedAt = now;
        }
        // Near the limit, a rate must hold through a whole second's gap before it may grow.
        boolean near = now - slowedAt < FORGET_NANOS || roundQueue > queueLimitNanos / 3 || narrow(now);
        if (near ? now - changedAt < Nanos.SECOND : packetSentAt - changedAt < Timetable.SLOT_NANOS) return;
        if (pacer.heldBack() && roundQueue < queueLimitNanos) bytesPerSecond *= near ? 1.15 : 1.7;
        roundQueue = 0;
        changedAt = now;
    }
}
