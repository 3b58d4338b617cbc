package dev.braid.gateway;

import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Bodies that wait to be parsed. They get a slice of each pass, so that under overload the peers' datagrams and the
 * timers still run on time, and what has waited too long is refused unread instead of being saved for nobody.
 */
final class BatchQueue {
    /** Some 500 rows of JSON, which take about as long as two thread hand-offs. */
    private static final int MOST_BYTES_ON_LOOP = 32 << 10;

    /** A larger body may hold a million rows, whose columns take 100 MiB while they grow. */
    private static final int LARGE_BYTES = 256 << 10;

    private static final long HEAP_BYTES_PER_LARGE_PARSE = 512 << 20;

    /** Enough to keep the workers busy for a pass, and too few to hold up a window's operators behind them. */
    private static final int MEDIUM_PARSES_PER_PROCESSOR = 8;

    private static final long LEAST_SLICE_NANOS = 4_000_000, MOST_SLICE_NANOS = 40_000_000;
    private static final long MOST_WAIT_NANOS = 1_000_000_000;

    /** One request. Exactly one of its methods is called. */
    interface Job {
        /** Parses the body, hands it to ingest and calls {@code done}: before returning, unless {@code offLoop}. */
        void run(boolean offLoop, Runnable done);

        void refuse();
    }

    private record Waiting(Job job, long sinceNanos) {}

    private static final class Lane {
        final Queue<Waiting> waiting = new ArrayDeque<>();
        final Queue<Waiting> running = new ArrayDeque<>();
        final long places;

        Lane(long places) {
            this.places = places;
        }
    }

    private final Loop loop;
    private final Lane small = new Lane(1);
    private final Lane medium;
    private final Lane large;
    private final List<Lane> lanes;
    private boolean draining;
    private boolean watching;
    private long deferredNanos;

    BatchQueue(Loop loop, int processors, long heapBytes) {
        this.loop = loop;
        medium = new Lane((long) MEDIUM_PARSES_PER_PROCESSOR * processors);
        large = new Lane(Math.max(1, heapBytes / HEAP_BYTES_PER_LARGE_PARSE));
        lanes = List.of(large, medium, small);
    }

    void add(int bodyBytes, Job job) {
        Lane lane = bodyBytes <= MOST_BYTES_ON_LOOP ? small : bodyBytes <= LARGE_BYTES ? medium : large;
        lane.waiting.add(new Waiting(job, loop.nanos()));
        drainSoon();
    }

    /** When the oldest body that has yet to reach ingest was read, or the present if there is none. */
    long oldestNanos() {
        long oldest = loop.nanos();
        for (Lane lane : lanes) {
            Waiting first = lane.running.isEmpty() ? lane.waiting.peek() : lane.running.peek();
            if (first != null && first.sinceNanos() - oldest < 0) oldest = first.sinceNanos();
        }
        return oldest;
    }

    private void drainSoon() {
        if (draining) return;
        draining = true;
        deferredNanos = loop.nanos();
        loop.defer(this::drain);
    }

    private void drain() {
        long startNanos = loop.nanos();
        // As long as the rest of the pass took, or a slow node would spend it all on requests that it then refuses.
        long sliceNanos = Math.clamp(startNanos - deferredNanos, LEAST_SLICE_NANOS, MOST_SLICE_NANOS);
        for (Lane lane : lanes) while (loop.nanos() - startNanos < sliceNanos && advance(lane)) {}
        draining = false;
        if (loop.nanos() - startNanos >= sliceNanos) drainSoon();
        watch();
    }

    private boolean advance(Lane lane) {
        Waiting next = lane.waiting.peek();
        if (next == null) return false;
        long waitedNanos = loop.nanos() - next.sinceNanos();
        if (waitedNanos >= MOST_WAIT_NANOS) {
            lane.waiting.remove().job().refuse();
            return true;
        }
        if (lane.running.size() >= lane.places) return false;
        lane.running.add(lane.waiting.remove());
        next.job().run(lane != small, () -> {
            lane.running.remove(next);
            if (!lane.waiting.isEmpty()) drainSoon();
        });
        return true;
    }

    /** Nothing else refuses the bodies that wait behind a long parse. */
    private void watch() {
        if (watching || (medium.waiting.isEmpty() && large.waiting.isEmpty())) return;
        watching = true;
        loop.schedule(MOST_WAIT_NANOS / 10, () -> {
            watching = false;
            drainSoon();
        });
    }
}
