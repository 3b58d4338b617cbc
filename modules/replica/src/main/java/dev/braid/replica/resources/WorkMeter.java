package dev.braid.replica.resources;

import dev.braid.platform.Loop;
import dev.braid.replica.flow.QueryCode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Notes what the queries' work on this node costs, and which is under way. */
public final class WorkMeter {
    /**
     * The work that somebody waited for since the last sample.
     *
     * @param slowestNanos the longest that a live task took from being asked for to being done
     */
    public record Sample(Map<Long, Long> nanosByQuery, long slowestNanos) {}

    public final FunctionWatch functions = new FunctionWatch();

    final Loop loop;
    final Runnable afterWork;

    private final Map<Long, QueryCode> underWay = new LinkedHashMap<>();
    private Map<Long, Long> nanosByQuery = new HashMap<>();
    private long slowestNanos;

    /** {@code afterWork} runs on the loop after each task, however that ended. */
    public WorkMeter(Loop loop, Runnable afterWork) {
        this.afterWork = afterWork;
        this.loop = loop;
    }

    /** The query of each task that is running, the oldest first. Any thread may ask. */
    public synchronized List<QueryCode> underWay() {
        return List.copyOf(underWay.values());
    }

    public Sample takeSample() {
        var sample = new Sample(nanosByQuery, slowestNanos);
        nanosByQuery = new HashMap<>();
        slowestNanos = 0;
        return sample;
    }

    synchronized void began(QueryCode code) {
        underWay.put(loop.threadId(), code);
    }

    synchronized void ended() {
        underWay.remove(loop.threadId());
    }

    void noteAwaited(long query, long workNanos, long turnaroundNanos) {
        nanosByQuery.merge(query, workNanos, Long::sum);
        slowestNanos = Math.max(slowestNanos, turnaroundNanos);
    }
}
