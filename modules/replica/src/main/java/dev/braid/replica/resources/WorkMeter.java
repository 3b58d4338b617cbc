package dev.braid.replica.resources;

import dev.braid.catalog.Query;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.QueryCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Notes what the queries' work on this node costs. */
public final class WorkMeter {
    /**
     * The work that somebody waited for since the last sample.
     *
     * @param slowestNanos the longest that a live task took from being asked for to being done
     */
    public record Sample(Map<Long, Long> nanosByQuery, long slowestNanos) {}

    /** A task that finds the heap full lets go of its memory, perhaps only after the loop has found it full too. */
    private static final long OVERFLOW_NANOS = 5_000_000_000L;

    final Loop loop;
    final Runnable afterWork;

    private final Map<QueryCode, Integer> tasks = new ConcurrentHashMap<>();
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

    /** On any thread. */
    public List<Query> atWork() {
        return tasks.keySet().stream().map(QueryCode::query).toList();
    }

    void begin(QueryCode code) {
        tasks.merge(code, 1, Integer::sum);
    }

    void end(QueryCode code) {
        tasks.computeIfPresent(code, (_, count) -> count == 1 ? null : count - 1);
    }

    /** On the loop, in place of {@link #end}. */
    void endAfterOverflow(QueryCode code) {
        loop.schedule(OVERFLOW_NANOS, () -> end(code));
    }

    void noteAwaited(long query, long workNanos, long turnaroundNanos) {
        nanosByQuery.merge(query, workNanos, Long::sum);
        slowestNanos = Math.max(slowestNanos, turnaroundNanos);
    }
}
