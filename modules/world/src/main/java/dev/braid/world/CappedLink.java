package dev.braid.world;

import java.time.Duration;

/** A link of limited bandwidth with one queue, which many paths may share. */
public final class CappedLink {
    private final double nanosPerByte;
    private final long queueNanos;
    private long freeAtNanos;

    public CappedLink(double megabitsPerSecond, Duration queue) {
        nanosPerByte = 8000 / megabitsPerSecond;
        queueNanos = queue.toNanos();
    }

    /** It carries nothing for so long, and queues what comes. */
    public void stall(long nowNanos, long nanos) {
        freeAtNanos = Math.max(freeAtNanos, nowNanos) + nanos;
    }

    /** How long a packet takes to get through, or -1 if the queue is full. */
    long admit(long nowNanos, int bytes) {
        if (freeAtNanos - nowNanos > queueNanos) return -1;
        freeAtNanos = Math.max(freeAtNanos, nowNanos) + (long) (bytes * nanosPerByte);
        return freeAtNanos - nowNanos;
    }
}
