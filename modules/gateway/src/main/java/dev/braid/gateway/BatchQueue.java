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
 * <p>Within a window the newest go first. Sources hedge when a receipt is slow, so taking all in turn
 * would make every source send every batch twice. This way most receipts stay quick, and only the rest are hedged. A
 * window that is overdue is hedged in any order, so it is taken in turn, which refuses fewer requests.
 *
 * <p>The backlog of a source that was given up on gets what is left, and a turn now and then. No window waits for it, in the queue either.
 */
final class BatchQueue {
    /** Some 500 rows of JSON, which take about as long as two thread hand-offs. */
    private static final int MOST_BYTES_ON_LOOP = 32 << 10;

    /** A larger body may hold a million rows, whose columns take 100 MiB while they grow. */
    static final int LARGE_BYTES = 256 << 10;

    private static final long HEAP_BYTES_PER_LARGE_PARSE = 512 << 20;

    /** Enough to keep the workers busy for a pass, and too few to hold up a window's operators behind them. */
    private static final int MEDIUM_PARSES_PER_PROCESSOR = 8;

    /** On a client loop, a body keeps its place until the node's loop has taken its batch. This many take that about 3 ms. */
    private static final int SMALL_PLACES = 1024;

    private static final long LEAST_SLICE_NANOS = 4_000_000, MOST_SLICE_NANOS = 40_000_000;

    /** A waiting request costs nothing, and a refused one is read again. Clients give up after 3 s. */
    private static final long MOST_WAIT_NANOS = 2_000_000_000;

    /** Backlogs take this much of a pass, and of the memory for bodies. Their copies cost each peer less than their parse. */
    private static final long BACKLOG_SLICE_NANOS = 1_000_000, HEAP_BYTES_PER_BACKLOG_BYTE = 32;

    /** An old batch can make the trio's three members read an index. Each of them then rests so many times as long. */
    private static final int BACKLOG_REST_FACTOR = 5;

    /** So a source that drops out at an overloaded site gets back to the open windows, and isn't late until the overload ends. */
    private static final int LIVE_TURNS_PER_BACKLOG_TURN = 16;

    private static final long WATCH_NANOS = 100_000_000;

    /** One request. Exactly one of its methods is called. */
    interface Job {
        /** Parses the body, hands it to ingest and calls {@code done} once that has it. */
        void run(boolean offLoop, Runnable done);

        void refuse();
    }

    private static final class Waiting implements Comparable<Waiting> {
        final long window;
        final long rank;
        final long sinceNanos;

        /** Null once it has been started or refused. */
        @Nullable
        Job job;

        boolean over;

        Waiting(Job job, long window, boolean overdue, long number, long sinceNanos) {
            this.job = job;
            this.window = window;
            rank = overdue ? number : -number;
            this.sinceNanos = sinceNanos;
        }

        @Override
        public int compareTo(Waiting other) {
            return window != other.window ? Long.compare(window, other.window) : Long.compare(rank, other.rank);
        }
    }

    private record Backlog(Job job, int bytes, long sinceNanos) {}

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
    private final SizeClass small = new SizeClass(SMALL_PLACES);
    private final SizeClass medium;
    private final SizeClass large;
    private final List<SizeClass> classes;

    // A body leaves these only from the front, so both hold some that have had their turn.
    private final Queue<Waiting> unstarted = new ArrayDeque<>();
    private final Queue<Waiting> unfinished = new ArrayDeque<>();

    private final Queue<Backlog> backlog = new ArrayDeque<>();
    private final long mostBacklogBytes;
    private long backlogBytes;
    private boolean parsingBacklog;
    private long backlogRestsUntilNanos;
    private long liveTurnsInARow;
    private long added;
    private int refusedSinceSweep;
    private boolean draining;
    private boolean watching;
    private long deferredNanos;

    /** While {@code held} says so, bodies only wait. A refusal would just make their senders upload them again. */
    BatchQueue(Loop loop, int processors, long heapBytes, BooleanSupplier held) {
        this.held = held;
        this.loop = loop;
        medium = new SizeClass((long) MEDIUM_PARSES_PER_PROCESSOR * processors);
        large = new SizeClass(largePlaces(heapBytes));
        classes = List.of(large, medium, small);
        backlogRestsUntilNanos = loop.nanos();
        mostBacklogBytes = heapBytes / HEAP_BYTES_PER_BACKLOG_BYTE;
    }

    static long largePlaces(long heapBytes) {
        return Math.max(1, heapBytes / HEAP_BYTES_PER_LARGE_PARSE);
    }

    void add(int bodyBytes, long window, Job job) {
        var waiting = new Waiting(job, window, window < Windows.of(loop.wallMillis()) - 1, added++, loop.nanos());
        classOf(bodyBytes).byWindow.add(waiting);
        unstarted.add(waiting);
        unfinished.add(waiting);
        drainSoon();
    }

    /** Adds a body that no window waits for. */
    void addBacklog(int bodyBytes, Job job) {
        if (backlogBytes >= mostBacklogBytes) {
            job.refuse();
            return;
        }
        backlogBytes += bodyBytes;
        backlog.add(new Backlog(job, bodyBytes, loop.nanos()));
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

    /** When the oldest live body that has yet to reach ingest was read, or the present if there is none. */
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
        if (liveTurnsInARow >= LIVE_TURNS_PER_BACKLOG_TURN) drainBacklog();
        if (!held.getAsBoolean())
            for (SizeClass sizeClass : classes)
                while (startNext(sizeClass)) if (loop.nanos() - startNanos >= sliceNanos) break;
        boolean hasMore = loop.nanos() - startNanos >= sliceNanos || drainBacklog();
        draining = false;
        if (hasMore) drainSoon();
        watch();
    }

    /** Parses one body at a time, while it is their turn. True if it has only run out of time. */
    private boolean drainBacklog() {
        long startNanos = loop.nanos();
        if (backlog.isEmpty() || startNanos - backlogRestsUntilNanos < 0) return false;
        while (!backlog.isEmpty() && !parsingBacklog && !held.getAsBoolean() && isBacklogsTurn()) {
            long spentNanos = loop.nanos() - startNanos;
            if (spentNanos >= MOST_SLICE_NANOS / 2) {
                backlogRestsUntilNanos = loop.nanos() + BACKLOG_REST_FACTOR * spentNanos;
                return false;
            }
            if (spentNanos >= BACKLOG_SLICE_NANOS) return true;
            SizeClass sizeClass = classOf(backlog.element().bytes);
            if (sizeClass.freePlaces == 0) break;
            Job job = takeBacklog();
            sizeClass.freePlaces--;
            parsingBacklog = true;
            liveTurnsInARow = 0;
            job.run(sizeClass != small, () -> {
                sizeClass.freePlaces++;
                parsingBacklog = false;
                if (!backlog.isEmpty() || hasLiveBodies()) drainSoon();
            });
        }
        return false;
    }

    private boolean isBacklogsTurn() {
        return !hasLiveBodies() || liveTurnsInARow >= LIVE_TURNS_PER_BACKLOG_TURN;
    }

    private Job takeBacklog() {
        Backlog next = backlog.remove();
        backlogBytes -= next.bytes;
        return next.job;
    }

    private boolean hasLiveBodies() {
        return !small.byWindow.isEmpty() || !medium.byWindow.isEmpty() || !large.byWindow.isEmpty();
    }

    private SizeClass classOf(int bodyBytes) {
        return bodyBytes <= MOST_BYTES_ON_LOOP ? small : bodyBytes <= LARGE_BYTES ? medium : large;
    }

    private void refuseOld(long nowNanos) {
        while (!backlog.isEmpty() && nowNanos - backlog.element().sinceNanos >= MOST_WAIT_NANOS)
            takeBacklog().refuse();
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

    /** False if no body can have a turn now. */
    private boolean startNext(SizeClass sizeClass) {
        Waiting next = sizeClass.freePlaces == 0 ? null : sizeClass.byWindow.poll();
        if (next == null) return false;
        Job job = next.job;
        if (job == null) return true;
        next.job = null;
        liveTurnsInARow++;
        sizeClass.freePlaces--;
        job.run(sizeClass != small, () -> {
            sizeClass.freePlaces++;
            finish(next);
            if (!sizeClass.byWindow.isEmpty() || !backlog.isEmpty()) drainSoon();
        });
        return true;
    }

    private void finish(Waiting waiting) {
        waiting.over = true;
        while (!unfinished.isEmpty() && unfinished.element().over) unfinished.remove();
    }

    /** Nothing else refuses the bodies that are held, or wait behind a long parse. */
    private void watch() {
        if (watching || draining || (!hasLiveBodies() && backlog.isEmpty())) return;
        watching = true;
        loop.schedule(WATCH_NANOS, () -> {
            watching = false;
            drainSoon();
        });
    }
}
