package dev.braid.replica.resources;

import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.Map;

/** Notes what the queries' work on this node costs. */
public final class WorkMeter {
    /**
     * The work that somebody waited for since the last sample.
     *
     * @param slowestNanos the longest that a live task took from being asked for to being done
     */
    public record Sample(Map<Long, Long> nanosByQuery, long slowestNanos) {}

    final Loop loop;
    final Runnable afterWork;

    private Map<Long, Long> nanosByQuery = new HashMap<>();
    private long slowestNanos;

    /** {@code afterWork} runs on the loop after each task, however that ended. */
    public WorkMeter(Loop loop, Runnable afterWork) {
        this.afterWork = afterWork;
        this.loop = loop;
    }

    public Sample takeSample() {
        var sample = new Sample(nanosByQuery, slowestNanos);
        nanosByQuery = new HashMap<>();
        slowestNanos = 0;
        return sample;
    }

    void noteAwaited(long query, long workNanos, long turnaroundNanos) {
        nanosByQuery.merge(query, workNanos, Long::sum);
        slowestNanos = Math.max(slowestNanos, turnaroundNanos);
    }
}
