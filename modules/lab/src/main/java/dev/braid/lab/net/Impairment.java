package dev.braid.lab.net;

import dev.braid.lab.plan.Condition;
import java.util.random.RandomGenerator;

/** One condition at work in one direction: its losses, and the queue before its cap. */
final class Impairment {
    private final Condition condition;
    private final RandomGenerator random;
    private final double mbit;
    private long busyUntil = Long.MIN_VALUE;
    private long spellEnds = Long.MIN_VALUE;
    private boolean inBurst = true;

    Impairment(Condition condition, double usualMbit, RandomGenerator random) {
        this.condition = condition;
        mbit = Math.max(condition.mbit(), condition.timesUsual() * usualMbit);
        this.random = random;
    }

    /** When the packet has passed, or {@link Wan#DROPPED}. */
    long pass(int bytes, long nowNanos) {
        boolean tooLarge = condition.largestPacket() > 0 && bytes > condition.largestPacket();
        if (condition.cut() || tooLarge || loses(nowNanos)) return Wan.DROPPED;
        if (mbit == 0) return nowNanos;
        long starts = Math.max(nowNanos, busyUntil);
        if (starts - nowNanos > 1e6 * condition.queueMs()) return Wan.DROPPED;
        busyUntil = starts + Math.round(8000.0 * bytes / mbit);
        return busyUntil;
    }

    /** Bursts and the calm between them last exponential times, in the ratio that gives the wanted loss. */
    private boolean loses(long nowNanos) {
        double lossPct = condition.lossPct();
        if (lossPct == 0) return false;
        if (condition.burstMs() == 0) return random.nextDouble(100) < lossPct;
        if (spellEnds == Long.MIN_VALUE) spellEnds = nowNanos;
        while (spellEnds <= nowNanos) {
            inBurst = !inBurst;
            double meanMs = condition.burstMs() * (inBurst ? 1 : (100 - lossPct) / lossPct);
            spellEnds += Math.round(1e6 * meanMs * random.nextExponential());
        }
        return inBurst;
    }
}
