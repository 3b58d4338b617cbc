package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.OpenWindow;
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

    /** A stage that nobody has asked for in so many windows leaves its scan group. */
    private static final int UNWANTED_WINDOWS = 8;

    /** One that may have harmed its group stays out for a time that doubles, between these, and starts over after a calm. */
    private static final long LEAST_APART_NANOS = 8_000_000_000L, MOST_APART_NANOS = 1_000_000_000_000L;

    final String stream;
    final Partition partition;
    final QueryCode code;
    final SiteWork work;
    final Guessing guessing;
    final ScanGroup alone;
    private final boolean feedsTable;
    final Track live;
    final Track old;

    private final String site;
    private final boolean isOnlyTrio;
    private final MissedReads missed;
    private final Worker worker;
    private final Outlets outlets;
    private final Metrics.Counter replays;
    private final Metrics.Counter sharedWindows;
    private final Runnable idle;
    private final long firstNeeded;
    private final Loop loop;
    private final boolean retains;
    private final boolean isReadAtOnce;
    private final MemoryBudget memory;
    private long lastAsked;
    private long apartNanos;
    private long apartUntilNanos;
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
        guessing = new Guessing(context.platform(), query.plan().stages().get(partition.stage()));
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
        sharedWindows = context.platform()
                .metrics()
                .counter("braid_site_windows_shared_total", "Sealed windows that site stages read from a shared scan");
        firstNeeded = Horizons.firstNeeded(query, partition.stage());
        work = new SiteWork(
                loop,
                worker,
                new SiteRunners(
                        () -> code.get().siteRunner(partition.stage(), site.region(), site.name()),
                        () -> context.memory().open(partition, code)));
        alone = new ScanGroup(List.of(this), work);
        apartUntilNanos = loop.nanos();
        live = new Track();
        old = new Track();
        live.prepare();
    }

    FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        return outlets.open(name, outlet);
    }

    /**
     * A regional feed's history is in the frames that its query has retained. No later window is taken, since a hold on the feed must
     * stop those.
     */
    void borrowIfFeedOf(SiteStage other) {
        Query feed = code.query();
        Query parent = other.code.query();
        if (Query.parentName(feed.name()).equals(parent.name())
                && !parent.isRegionalFeed()
                && partition.of(parent.id()).equals(other.partition)
                && feed.tables().isEmpty()
                && parent.tables().isEmpty()
                && isOnlyTrio == other.isOnlyTrio
                && feed.plan().hasProgramsOf(parent.plan()))
            outlets.borrowFrom(other.outlets, Horizons.atStage(feed, partition.stage(), feed.firstWindow()));
    }

    void update(Query query) {
        limit = Horizons.limit(query, partition.stage());
    }

    /** What the live track should compute now, if anything. */
    long nextLive(long sealedBefore) {
        if (live.busy) return Outlets.NONE;
        long end = Math.min(sealedBefore, limit);
        long wanted = outlets.firstWanted(sealedBefore - LIVE_WINDOWS);
        if (wanted < end) {
            lastAsked = wanted;
            return wanted;
        }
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
                && guessing.isSafe()
                && work.isDivisible()
                && window < limit
                && outlets.needed(window)
                && worker.mayBeLive(window)
                && memory.freeBytes() > memory.limitBytes() / 4;
    }

    /** What its frame depends on, if the seal has just the previewed batches, and gives these sources up. */
    Fold.Terms termsWithout(List<String> absent) {
        return new Fold.Terms(
                outlets.ranges(), Coverage.of(site, partition.zone(), stream, absent.size(), absent, isOnlyTrio));
    }

    /** Null if no guess will do. */
    Fold.@Nullable Terms termsOf(SealedLog.SealedWindow sealed) {
        return hasLateRows(sealed) ? null : new Fold.Terms(outlets.ranges(), coverageOf(sealed));
    }

    void offer(Frame guess) {
        if (!worker.isStopped()) outlets.guess(guess);
    }

    boolean wouldShare(long sealedBefore) {
        return work.canShare()
                && !feedsTable
                && lastAsked >= sealedBefore - UNWANTED_WINDOWS
                && worker.isAffordable()
                && !isApart();
    }

    /** Keeps it out of scan groups for a while. */
    void setApart() {
        if (loop.nanos() - apartUntilNanos > MOST_APART_NANOS) apartNanos = 0;
        apartNanos = Math.clamp(2 * apartNanos, LEAST_APART_NANOS, MOST_APART_NANOS);
        apartUntilNanos = loop.nanos() + apartNanos;
    }

    boolean isApart() {
        return loop.nanos() - apartUntilNanos < 0;
    }

    /** On a worker, one whose plan may be read. */
    SiteRunner anyRunner() {
        return work.use(runner -> runner);
    }

    Worker worker() {
        return worker;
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
        alone.close();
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

    private boolean hasLateRows(SealedLog.SealedWindow sealed) {
        return feedsTable && !sealed.arrivals().isEmpty();
    }

    private Coverage coverageOf(SealedLog.SealedWindow sealed) {
        return Coverage.of(site, partition.zone(), stream, sealed, isOnlyTrio);
    }

    /** One window at a time. */
    final class Track {
        private Runnable release = () -> {};
        private boolean busy;
        private long last;
        private long movedNanos;

        SiteStage stage() {
            return SiteStage.this;
        }

        boolean feedsTable() {
            return feedsTable;
        }

        /** Keeps the track for a window that is being read. */
        void claim(long window) {
            if (equals(live) && window > last + SLACK_WINDOWS) servingFrom = window;
            busy = true;
            last = window;
            movedNanos = loop.nanos();
        }

        /** {@code released} is called once the batches are no longer held. False if the stage has ended. */
        boolean hold(Runnable released) {
            release = released;
            if (worker.isStopped()) letGo();
            else if (equals(old)) replays.add(1);
            return !worker.isStopped();
        }

        void computeAlone(SealedLog.SealedWindow sealed, boolean urgent) {
            Consumer<SealedLog.SealedWindow> run = whole -> alone.complete(whole, urgent, List.of(this));
            if (feedsTable) missed.addTo(sealed, stream, run, this::gone);
            else run.accept(sealed);
        }

        /** @param begun the stage's own runner with some of the rows, of which the batches have the rest */
        void finishAlone(
                SealedLog.SealedWindow sealed, boolean urgent, SiteWork.@Nullable Scanned begun, List<Batch> batches) {
            List<KeyRange> ranges = outlets.ranges();
            work.run(
                    urgent,
                    sealed.window(),
                    begun,
                    batches,
                    (runner, rest) -> enveloped(runner.encoders(sealed.window(), rest, ranges), runner, sealed, ranges),
                    parts -> publish(Frame.of(sealed.window(), ranges, parts)));
        }

        /** {@code read} is called once it no longer needs the shared scan. */
        void finishFrom(SealedLog.SealedWindow sealed, boolean urgent, OpenWindow scan, Runnable read) {
            sharedWindows.add(1);
            movedNanos = loop.nanos();
            List<KeyRange> ranges = outlets.ranges();
            worker.run(
                    urgent,
                    sealed.window(),
                    () -> work.use(
                            runner -> enveloped(runner.peek(scan, sealed.window(), ranges), runner, sealed, ranges)),
                    parts -> {
                        read.run();
                        publish(Frame.of(sealed.window(), ranges, parts));
                    });
        }

        void publish(Frame frame) {
            outlets.publish(frame);
            worker.endWindow();
            finish();
        }

        /** When it last began or ended a step of its work. */
        long movedNanos() {
            return movedNanos;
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

        private List<byte[]> enveloped(
                List<Supplier<byte[]>> rows, SiteRunner runner, SealedLog.SealedWindow sealed, List<KeyRange> ranges) {
            List<byte[]> late = hasLateRows(sealed) ? runner.runLate(sealed.arrivals()) : List.of();
            List<List<byte[]>> lateParts = late.stream()
                    .map(frame -> code.get().slice(partition.stage(), frame, ranges))
                    .toList();
            Coverage coverage = coverageOf(sealed);
            return IntStream.range(0, ranges.size())
                    .mapToObj(range -> FrameEnvelope.ofPart(
                                    coverage, rows.get(range).get(), lateParts, range)
                            .encode())
                    .toList();
        }

        private void finish() {
            busy = false;
            movedNanos = loop.nanos();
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
