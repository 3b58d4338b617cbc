package dev.braid.overlay.congestion;

import dev.braid.overlay.time.Nanos;
import dev.braid.overlay.time.WindowedMax;
import org.jspecify.annotations.Nullable;

/**
 * What all of a node's paths to other sites have met lately. A flow of two packets a second would take minutes to notice
 * 1% of loss by itself, and meets a queue at only one moment of the second.
 */
public final class NodeConditions {
    private static final long PAUSE_NANOS = 500 * Nanos.MILLI;
    /** Work comes in a burst each second, so a machine that is half busy is full while the frames come. */
    private static final double BUSY_LOAD = 0.5;

    private static final double FULL_LOAD = 0.9;

    private static final long BUSY_MEMORY_NANOS = 10 * Nanos.SECOND;
    private static final long STARVED_NANOS = 200 * Nanos.MILLI;
    private static final int LOSS_SAMPLES = 1000;
    /** Two losses in a run of samples reach this, and one doesn't. */
    private static final double NOTICEABLE_LOSS = 1.5 / LOSS_SAMPLES;

    /** On the way to any other region. */
    public final Congestion congestion;

    private final WindowedMax stalls, stallsWhileFull;
    private double loss;
    private @Nullable DelayEstimator witness;
    private long witnessedNanos;
    private long witnessedAt;
    private long busyAt;
    private boolean full;

    NodeConditions(long now) {
        congestion = new Congestion(now);
        witnessedAt = busyAt = now - Nanos.AGES;
        stallsWhileFull = new WindowedMax(3 * Nanos.SECOND, now);
        stalls = new WindowedMax(5 * Nanos.SECOND, now);
    }

    void count(boolean lostAtRandom, long now) {
        loss = congestion.present(now) ? 0 : loss + ((lostAtRandom ? 1 : 0) - loss) / LOSS_SAMPLES;
    }

    /** One late packet may have met a pause of its receiver, so a queue counts only as far as another path has just met one too. */
    long confirmedQueueNanos(DelayEstimator path, long queueNanos, long now) {
        boolean recent = now - witnessedAt < Nanos.SECOND;
        long confirmed = recent && path != witness ? Math.min(queueNanos, witnessedNanos) : 0;
        if (!recent || queueNanos > witnessedNanos) {
            witness = path;
            witnessedNanos = queueNanos;
            witnessedAt = now;
        }
        return confirmed;
    }

    boolean lossy() {
        return loss > NOTICEABLE_LOSS;
    }

    public void sampleLoad(double load, long now) {
        if (load >= BUSY_LOAD) busyAt = now;
        full = load >= FULL_LOAD;
    }

    public boolean busy(long now) {
        return now - busyAt < BUSY_MEMORY_NANOS;
    }

    /** Whether the machine is so full that even the loop waits. Silence then says little, and more packets make it worse. */
    public boolean starved() {
        return starvedNanos() > 0;
    }

    /** How long it has waited. */
    long starvedNanos() {
        return stallsWhileFull.value() < STARVED_NANOS ? 0 : stallsWhileFull.value();
    }

    public void timerRan(long lateNanos, long now) {
        stallsWhileFull.add(full ? lateNanos : 0, now);
        // A long pause is a single event, and says nothing about the packets that come after it.
        stalls.add(lateNanos < PAUSE_NANOS ? lateNanos : 0, now);
    }

    /** How late this node's timers have run lately. Datagrams wait as long to be read. */
    public int stallMillis() {
        return Math.clamp(stalls.value() / Nanos.MILLI, 0, 255);
    }
}
