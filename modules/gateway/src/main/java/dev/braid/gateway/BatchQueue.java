package dev.braid.gateway;

import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bodies that wait to be parsed. They get a slice of each pass, so that under overload the peers' datagrams and the timers
 * still run on time. The oldest window's go first, since consoles are waiting for it. What has waited too long is refused
 * unparsed, before its sender would give up on it.
 *
 * <p>Within a window the newest go first, a few to a pass. Sources hedge when a receipt is slow, so taking all in turn
 * would make every source send every batch twice. This way most receipts stay quick, and only the rest are hedged. A
 * backlog is hedged in any order, so it is taken in turn and in bulk, which shares more syncs and refuses fewer requests.
 */
final class BatchQueue {
    /** Some 500 rows of JSON, which take about as long as two thread hand-offs. */
    private static final int MOST_BYTES_ON_LOOP = 32 << 10;

    /** A larger body may hold a million rows, whose columns take 100 MiB while they grow. */
    static final int LARGE_BYTES = 256 << 10;

    private static final long HEAP_BYTES_PER_LARGE_PARSE = 512 << 20;

    /** Enough to keep the workers busy for a pass, and too few to hold up a window's operators behind them. */
    private static final int MEDIUM_PARSES_PER_PROCESSOR = 8;

    private static final long LEAST_SLICE_NANOS = 4_000_000, MOST_SLICE_NANOS = 40_000_000;

    /** A receipt takes about five passes, each of which also carries the copies and receipts of as many batches. */
    private static final int BODIES_PER_PASS = 16;

    /** A waiting request costs nothing, and a refused one is read again. Clients give up after 3 s. */
    private static final long MOST_WAIT_NANOS = 2_000_000_000;

    private static final long WATCH_NANOS = 100_000_000;

    /** One request. Exactly one of its methods is called. */
    interface Job {
        /** Parses the body, hands it to ingest and calls {@code done}: before returning, unless {@code offLoop}. */
        void run(boolean offLoop, Runnable done);

        void refuse();
    }

    private static final class Waiting implements Comparable<Waiting> {
        final long window;
        final boolean backlog;
        final long rank;
        final long sinceNanos;

        /** Null once it has been started or refused. */
        @Nullable
        Job job;

        boolean over;

        Waiting(Job job, long window, boolean backlog, long number, long sinceNanos) {
            this.job = job;
            this.window = window;
            this.backlog = backlog;
            rank = backlog ? number : -number;
            this.sinceNanos = sinceNanos;
        }

        @Override
        public int compareTo(Waiting other) {
            return window != other.window ? Long.compare(window, other.window) : Long.compare(rank, other.rank);
        }
    }

    /** The bodies of one range of sizes, which have their own places so that large ones can't hold up small ones. */
    private static final class SizeClass {
        final Queue<Waiting> byWindow = new PriorityQueue<>();
        long freePlaces;

        SizeClass(long places) {
            freePlaces = places;
        }
    }

    private final Loop loop;
    private final BooleanSupplier held;
    private final SizeClass small = new SizeClass(1);
    private final SizeClass medium;
    private final SizeClass large;
    private final List<SizeClass> classes;

    // A body leaves these only from the front, so both hold some that have had their turn.
    private final Queue<Waiting> unstarted = new ArrayDeque<>();
    private final Queue<Waiting> unfinished = new ArrayDeque<>();
    private long added;
    private long addedAtLastDrain;
    private int refusedSinceSweep;
    private boolean draining;
    private boolean watching;
    private long deferredNanos;

    /** While {@code held} says so, bodies only wait. A refusal would just make their senders upload them again. */
    BatchQueue(Loop loop, int processors, long heapBytes, BooleanSupplier held) {
        this.held = held;
        this.loop = loop;
        medium = new SizeClass((long) MEDIUM_PARSES_PER_PROCESSOR * processors);
        large = new SizeClass(Math.max(1, heapBytes / HEAP_BYTES_PER_LARGE_PARSE));
        classes = List.of(large, medium, small);
    }

    void add(int bodyBytes, long window, Job job) {
        var waiting = new Waiting(job, window, window < Windows.of(loop.wallMillis()) - 1, added++, loop.nanos());
        (bodyBytes <= MOST_BYTES_ON_LOOP ? small : bodyBytes <= LARGE_BYTES ? medium : large).byWindow.add(waiting);
        unstarted.add(waiting);
        unfinished.add(waiting);
        drainSoon();
    }

    /** Refuses a request whose body was dropped, once no other of its size is waiting or it has waited as long as any may. */
    void refuseLast(int bodyBytes, Runnable refusal) {
        add(bodyBytes, Long.MAX_VALUE, new Job() {
            @Override
            public void run(boolean offLoop, Runnable done) {
                refusal.run();
                done.run();
            }

            @Override
            public void refuse() {
                refusal.run();
            }
        });
    }

    /** When the oldest body that has yet to reach ingest was read, or the present if there is none. */
    long oldestNanos() {
        return unfinished.isEmpty() ? loop.nanos() : unfinished.element().sinceNanos;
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
        refuseOld(startNanos);
        // A flood that doesn't wait for receipts must not leave the node reading and never saving.
        long quota = Math.max(BODIES_PER_PASS, (added - addedAtLastDrain) / 2);
        addedAtLastDrain = added;
        if (!held.getAsBoolean())
            for (SizeClass sizeClass : classes)
                for (Waiting next; (next = startNext(sizeClass)) != null; )
                    if ((!next.backlog && --quota <= 0) || loop.nanos() - startNanos >= sliceNanos) break;
        draining = false;
        if (quota <= 0 || loop.nanos() - startNanos >= sliceNanos) drainSoon();
        watch();
    }

    private void refuseOld(long nowNanos) {
        for (Waiting oldest; (oldest = unstarted.peek()) != null; unstarted.remove()) {
            Job job = oldest.job;
            if (job == null) continue;
            if (nowNanos - oldest.sinceNanos < MOST_WAIT_NANOS) break;
            oldest.job = null;
            finish(oldest);
            job.refuse();
            refusedSinceSweep++;
        }
        if (refusedSinceSweep <= unstarted.size()) return;
        refusedSinceSweep = 0;
        for (SizeClass sizeClass : classes) sizeClass.byWindow.removeIf(waiting -> waiting.over);
    }

    /** Returns the body whose turn it was, if any. */
    private @Nullable Waiting startNext(SizeClass sizeClass) {
        Waiting next = sizeClass.freePlaces == 0 ? null : sizeClass.byWindow.poll();
        if (next == null) return null;
        Job job = next.job;
        if (job == null) return next;
        next.job = null;
        sizeClass.freePlaces--;
        job.run(sizeClass != small, () -> {
            sizeClass.freePlaces++;
            finish(next);
            if (!sizeClass.byWindow.isEmpty()) drainSoon();
        });
        return next;
    }

    private void finish(Waiting waiting) {
        waiting.over = true;
        while (!unfinished.isEmpty() && unfinished.element().over) unfinished.remove();
    }

    /** Nothing else refuses the bodies that are held, or wait behind a long parse. */
    private void watch() {
        if (watching || draining || (small.byWindow.isEmpty() && medium.byWindow.isEmpty() && large.byWindow.isEmpty()))
            return;
        watching = true;
        loop.schedule(WATCH_NANOS, () -> {
            watching = false;
            drainSoon();
        });
    }
}
