package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Stage;
import dev.braid.overlay.FrameStreams;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.replica.Coverage;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.output.Frame;
import dev.braid.replica.output.FrameCache;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.resources.Guessing;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.Worker;
import dev.braid.replica.run.StageContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A site stage at one member of its trio. It has no state, and computes a window from the seal when that is wanted. */
final class SiteStage {
    /** This many of the newest sealed windows count as live work. */
    private static final int LIVE_WINDOWS = 2;

    /** A new replica may start a little behind the front. */
    private static final int SLACK_WINDOWS = 16;

    /** A longer history would take the room of many shorter ones. Its stage's twin gives a snapshot instead. */
    private static final int MOST_RETAINED_WINDOWS = 300;

    private static final long PATIENCE_NANOS = 200_000_000;

    final String stream;
    private final boolean feedsTable;
    final Track live;
    final Track old;

    private final String site;
    private final boolean isOnlyTrio;
    private final Partition partition;
    private final QueryCode code;
    private final MissedReads missed;
    private final SiteWork work;
    private final Worker worker;
    private final Outlets outlets;
    private final Metrics.Counter replays;
    private final Runnable idle;
    private final long firstNeeded;
    private final Loop loop;
    private final boolean retains;
    private final boolean isReadAtOnce;
    private final Guessing guessing;
    private final MemoryBudget memory;
    private @Nullable Fold fold;
    private long limit;
    private long servingFrom;
    private long unmet;
    private long unmetSinceNanos;

    /** {@code wanted} hears of each want that it can't meet at once, and {@code idle} of each track that falls free. */
    SiteStage(
            StageContext context,
            Query query,
            Partition partition,
            Site site,
            QueryCode code,
            MissedReads missed,
            LongConsumer wanted,
            Runnable idle,
            Consumer<Failure> failed) {
        this.site = site.name();
        isOnlyTrio = site.trios().stream()
                        .filter(trio -> query.trios().contains(trio.name()))
                        .count()
                <= 1;
        this.partition = partition;
        this.code = code;
        this.missed = missed;
        this.idle = idle;
        loop = context.loop();
        retains = retainedWindows(query, partition.stage()) > 0;
        isReadAtOnce = query.plan().stages().stream()
                .flatMap(consumer -> consumer.inputs().stream())
                .anyMatch(edge -> edge.from() == partition.stage() && edge.lagWindows() == 0);
        guessing = new Guessing(context.platform(), "site");
        memory = context.memory();
        stream = query.logStreamOf(partition.stage());
        // A change to a table with a primary key that turns out late is made again.
        feedsTable = code.latePaths().leave(partition.stage())
                && query.plan().stages().get(partition.stage()).keyedTable() == null;
        limit = Horizons.limit(query, partition.stage());
        worker = new Worker(context.meter(), code, failed);
        outlets = new Outlets(
                code,
                partition.stage(),
                worker,
                new FrameCache(context.frames(), retainedWindows(query, partition.stage())),
                wanted);
        replays = context.platform()
                .metrics()
                .counter("braid_site_windows_replayed_total", "Old windows that site stages computed from the log");
        firstNeeded = Horizons.firstNeeded(query, partition.stage());
        work = new SiteWork(loop, worker, new SiteRunners(code, partition, site, context.memory()));
        live = new Track();
        old = new Track();
        live.prepare();
    }

    FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        return outlets.open(name, outlet);
    }

    void update(Query query) {
        limit = Horizons.limit(query, partition.stage());
    }

    /** What the live track should compute now, if anything. */
    long nextLive(long sealedBefore) {
        if (live.busy) return Outlets.NONE;
        long end = Math.min(sealedBefore, limit);
        long wanted = outlets.firstWanted(sealedBefore - LIVE_WINDOWS);
        if (wanted < end) return wanted;
        // A member that rests computes one window unasked, so that its code is loaded when it has to stand in.
        return live.last == 0 && end > firstNeeded ? end - 1 : Outlets.NONE;
    }

    /** The same for the other track. Going round keeps one consumer's long rebuild from starving another's short catch-up. */
    long nextOld(long sealedBefore) {
        if (old.busy) return Outlets.NONE;
        long end = Math.min(sealedBefore - LIVE_WINDOWS, limit);
        long window = outlets.firstWanted(old.last + 1);
        if (window >= end) window = outlets.firstWanted(0);
        return window < end && !(live.busy && live.last == window) && !leavesToMates(window) ? window : Outlets.NONE;
    }

    /**
     * A member that has rested or restarted lacks frames that its mates may retain. It computes them only once one has stayed
     * wanted for a moment, and then goes on in order.
     */
    private boolean leavesToMates(long window) {
        long now = loop.nanos();
        boolean wasServing = window >= servingFrom && window <= live.last + 1;
        if (!retains || wasServing || window == old.last + 1 || outlets.has(window - 1)) return false;
        if (outlets.firstWanted(unmet) != unmet) {
            unmet = window;
            unmetSinceNanos = now;
            loop.schedule(PATIENCE_NANOS, idle);
        }
        return now - unmetSinceNanos < PATIENCE_NANOS;
    }

    /** Whether a window's seal will find somebody waiting for it, and the heap has room to spare. */
    boolean mayBeginEarly(long window) {
        return isReadAtOnce
                && work.isDivisible()
                && window < limit
                && outlets.needed(window)
                && worker.mayBeLive(window)
                && memory.freeBytes() > memory.limitBytes() / 4;
    }

    /** @param previewed the window's batches so far, in the same list each time */
    void fold(long window, List<Batch> previewed) {
        foldOf(window, previewed).advance(null);
    }

    /** The same, and it then guesses that the seal will have just those, and give these sources up. */
    void guess(long window, List<Batch> previewed, List<String> absent) {
        Coverage coverage = Coverage.of(site, partition.zone(), stream, absent.size(), absent, isOnlyTrio);
        foldOf(window, previewed).advance(new Fold.Terms(outlets.ranges(), coverage));
    }

    private Fold foldOf(long window, List<Batch> previewed) {
        if (fold != null && fold.window == window) return fold;
        if (fold != null) fold.drop();
        fold = new Fold(window, previewed, work, worker, guessing, outlets::guess);
        return fold;
    }

    /** Whether consoles may be waiting for an old window. */
    boolean isNeeded(long window) {
        return outlets.needed(window) && worker.mayBeLive(window);
    }

    boolean isProtected() {
        return code.isProtected();
    }

    long nanosPerWindow() {
        return worker.leastNanosPerWindow();
    }

    void close() {
        worker.stop();
        work.close();
        live.letGo();
        old.letGo();
        outlets.close();
    }

    private static int retainedWindows(Query query, int stage) {
        int most = 0;
        for (Stage consumer : query.plan().stages())
            if (consumer.historyWindows() <= MOST_RETAINED_WINDOWS
                    && consumer.inputs().stream().anyMatch(edge -> edge.from() == stage))
                most = Math.max(most, consumer.historyWindows());
        return most == 0 ? 0 : most + SLACK_WINDOWS;
    }

    /** One window at a time. */
    final class Track {
        private Runnable release = () -> {};
        private boolean busy;
        private long last;

        boolean feedsTable() {
            return feedsTable;
        }

        /** Keeps the track for a window that is being read. */
        void claim(long window) {
            if (equals(live) && window > last + SLACK_WINDOWS) servingFrom = window;
            busy = true;
            last = window;
        }

        /** {@code released} is called once the batches are no longer held. */
        void compute(SealedLog.SealedWindow sealed, boolean urgent, Runnable released) {
            if (!feedsTable) run(sealed, urgent, released);
            else
                missed.addTo(sealed, stream, whole -> run(whole, urgent, released), () -> {
                    released.run();
                    gone();
                });
        }

        private void run(SealedLog.SealedWindow sealed, boolean urgent, Runnable released) {
            if (worker.isStopped()) {
                released.run();
                return;
            }
            release = released;
            if (equals(old)) replays.add(1);
            List<KeyRange> ranges = outlets.ranges();
            Consumer<Fold.Rest> complete = rest -> {
                if (rest.frame() instanceof Frame frame) publish(frame);
                else
                    work.run(
                            urgent,
                            sealed.window(),
                            rest.scanned(),
                            rest.batches(),
                            (runner, unscanned) -> encoders(runner, sealed, unscanned, ranges),
                            parts -> publish(Frame.of(sealed.window(), ranges, parts)));
            };
            if (fold instanceof Fold begun && begun.window == sealed.window()) {
                fold = null;
                begun.end(
                        sealed.batches(),
                        hasLateRows(sealed) ? null : new Fold.Terms(ranges, coverageOf(sealed)),
                        complete);
            } else complete.accept(new Fold.Rest(null, null, sealed.batches()));
        }

        private void publish(Frame frame) {
            outlets.publish(frame);
            worker.endWindow();
            finish();
        }

        private boolean hasLateRows(SealedLog.SealedWindow sealed) {
            return feedsTable && !sealed.arrivals().isEmpty();
        }

        private Coverage coverageOf(SealedLog.SealedWindow sealed) {
            return Coverage.of(site, partition.zone(), stream, sealed, isOnlyTrio);
        }

        boolean isBusy() {
            return busy;
        }

        void gone() {
            outlets.gone(last);
            finish();
        }

        private void prepare() {
            busy = true;
            work.prepare(this::finish);
        }

        private List<Supplier<byte[]>> encoders(
                SiteRunner runner, SealedLog.SealedWindow sealed, List<Batch> unscanned, List<KeyRange> ranges) {
            List<Supplier<byte[]>> rows = runner.encoders(sealed.window(), unscanned, ranges);
            List<byte[]> late = hasLateRows(sealed) ? runner.runLate(sealed.arrivals()) : List.of();
            List<List<byte[]>> lateParts = late.stream()
                    .map(frame -> code.get().slice(partition.stage(), frame, ranges))
                    .toList();
            Coverage coverage = coverageOf(sealed);
            return IntStream.range(0, ranges.size())
                    .<Supplier<byte[]>>mapToObj(range ->
                            () -> FrameEnvelope.ofPart(coverage, rows.get(range).get(), lateParts, range)
                                    .encode())
                    .toList();
        }

        private void finish() {
            busy = false;
            letGo();
            idle.run();
        }

        private void letGo() {
            Runnable released = release;
            release = () -> {};
            released.run();
        }
    }
}
