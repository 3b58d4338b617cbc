package dev.braid.replica.table;

import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.SealedLog;
import dev.braid.overlay.FrameStreams;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.WorkMeter;
import dev.braid.replica.resources.Worker;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A trio's share of a table, at one member. It checkpoints the table as the log grows, keeps the log from expiring past a
 * checkpoint, and gives the table as of any window that the log still reaches. With no usable checkpoint, it copies one
 * from a mate. A table that begins before the log does is first built from raw history.
 */
final class TrioTable {
    private static final Logger LOG = LoggerFactory.getLogger(TrioTable.class);

    /** The most log that a new replica waits to have compacted. */
    private static final long CHECKPOINT_WINDOWS = 60;

    /** Besides the newest, at least this many checkpoints are spread over the log, which expires one gap at a time. */
    private static final int SPREAD_CHECKPOINTS = 8;

    private static final int NEWEST_CHECKPOINTS = 3;
    private static final long COPY_PATIENCE_NANOS = 20_000_000_000L;
    private static final int WAIT_FOR_ROOM_WINDOWS = 10;

    /** A reader that has found no room more often than this is no longer told to be patient. */
    private static final int HOPEFUL_WAITS = 2;
    /** A reader that is further than this from the newest checkpoint waits for the next, if that is under way. */
    private static final long FAR_WINDOWS = 10 * CHECKPOINT_WINDOWS;

    /** A checkpoint is made early once its changes take this part of the queries' room, which is always to be had. */
    private static final int CHANGES_SHARE = 8;

    private static final long NONE = -1;

    final SealedLog trioLog;
    private final SealedLog log;

    private final Loop loop;
    private final FrameStreams streams;
    private final WorkMeter meter;
    private final MemoryBudget memory;
    private final TableName name;
    private final TableSource source;
    private final Consumer<String> lost;
    private final TableCheckpoints checkpoints;
    private final List<Reader> readers = new ArrayList<>();
    private List<NodeId> mates = List.of();
    private List<Long> latenesses = List.of();
    private long keepWindows;
    private @Nullable StreamDefinition stream;
    /** A reader that was created in this window starts in the past. */
    private long replayedUntil;
    /** Whether this member has found a gap in its raw history. Its mates may fill that, so it looks again after each checkpoint or slow copy. */
    private boolean lacksHistory;

    private @Nullable Compaction compaction;
    private @Nullable Copy copy;
    private TableCheckpoints.@Nullable Writer writer;
    private long retryFromWindow;
    private boolean copiesNewest;
    private @Nullable String failure;
    private long failedAtMillis;
    /** If no member has the share, the window from which this one could build another, and otherwise 0. */
    private long lostBefore;

    TrioTable(
            Platform platform,
            FrameStreams streams,
            WorkMeter meter,
            MemoryBudget memory,
            TableName name,
            TableSource source,
            SealedLog log,
            Consumer<String> lost) {
        loop = platform.loop();
        this.streams = streams;
        this.meter = meter;
        this.memory = memory;
        this.name = name;
        this.source = source;
        trioLog = log;
        this.log = log.delayedBy(source.latenessWindows());
        this.lost = lost;
        checkpoints = new TableCheckpoints(platform, name);
    }

    void follow(List<NodeId> changedMates, long changedKeepWindows) {
        if (copy != null && !mates.equals(changedMates)) copy.fetch.members(changedMates);
        mates = changedMates;
        keepWindows = changedKeepWindows;
    }

    /** {@code createdWindow} is that of a reader's {@link dev.braid.catalog.Lineage}. */
    void followHistory(StreamDefinition changed, long createdWindow) {
        stream = changed;
        replayedUntil = Math.max(replayedUntil, createdWindow);
    }

    /** Its readers run so many windows behind, and need checkpoints there. */
    void readBehind(List<Long> windows) {
        latenesses = windows;
    }

    /** Why this member can't keep the table any more, if it can't. */
    @Nullable
    String failure() {
        return failure;
    }

    long failedAtMillis() {
        return failedAtMillis;
    }

    /** Whether it could not give the table without its mates, but will once it has copied it. */
    boolean awaitsCopy() {
        return failure == null && baseFor(Long.MAX_VALUE) == NONE;
    }

    /** Whether it lacks a checkpoint that the log leads on from. Raw history or a mate may yet give it one. */
    boolean isMissing() {
        return failure == null ? baseFor(Long.MAX_VALUE) < log.oldestKept() : lostBefore > 0;
    }

    long lostBefore() {
        return lostBefore;
    }

    /** The window from which the log must be kept, so that the table can be given as of {@code wish} and later. */
    long logNeededFrom(long wish) {
        if (failure != null) return lostBefore > 0 ? Math.min(lostBefore, wish) : wish;
        long base = baseFor(wish);
        return Math.min(base < log.oldestKept() ? wish : base, copy == null ? wish : copy.window);
    }

    FrameStreams.Source open(AsOf asOf, FrameStreams.Outlet outlet) {
        var reader = new Reader(asOf, outlet);
        readers.add(reader);
        return reader;
    }

    /** Call whenever the log has sealed more. */
    void proceed() {
        writeNext();
        for (Reader reader : List.copyOf(readers)) {
            if (reader.compaction != null) reader.compaction.proceed();
            else reader.startAgain();
        }
    }

    private void writeNext() {
        if (copy != null && loop.nanos() - copy.progressNanos > COPY_PATIENCE_NANOS) {
            lacksHistory = false;
            copyAnother();
        }
        long sealedBefore = log.sealedBefore();
        if (failure != null
                || writer != null
                || compaction != null
                || sealedBefore <= Math.max(source.firstWindow(), retryFromWindow)) return;
        long base = baseFor(Long.MAX_VALUE);
        if (base == NONE) {
            copy = new Copy(
                    copiesNewest ? sealedBefore : Math.min(sealedBefore, nextSpread(nextSpread(log.oldestKept()))));
            return;
        }
        long due = sealedBefore / interval() * interval();
        // Only an attempt shows whether raw history has what the log lacks.
        due = Math.max(due, Math.min(log.oldestKept(), sealedBefore));
        // A checkpoint takes the changes in steps that fit, where a reader needs room for them all.
        for (Reader reader : readers)
            if (reader.wait != null) due = Math.max(due, Math.min(reader.window, sealedBefore));
        due = Math.min(nextSpread(base), due);
        if (due > base) checkpoint(base, due);
    }

    void close() {
        endWriting();
        for (Reader reader : List.copyOf(readers)) {
            reader.close();
            reader.outlet.close();
        }
        checkpoints.close();
    }

    /** The newest checkpoint, or the empty table at its first window, from which the log leads to this window. */
    private long baseFor(long window) {
        Long saved = checkpoints.windows().floor(window);
        long base = saved == null ? source.firstWindow() : saved;
        return base <= window && base >= oldestReadable() ? base : NONE;
    }

    private long oldestReadable() {
        return stream == null || lacksHistory
                ? log.oldestKept()
                : Math.min(log.oldestKept(), stream.historyFrom(trioLog.sealedBefore()));
    }

    /** The oldest window as of which a replica may want the table. */
    private long oldestWanted() {
        return log.oldestKept() < replayedUntil ? source.firstWindow() : log.oldestKept();
    }

    private long interval() {
        return Math.clamp(keepWindows / SPREAD_CHECKPOINTS, 1, CHECKPOINT_WINDOWS);
    }

    /** All members put their checkpoints at the same windows, so that one usually has what another asks for. */
    private long nextSpread(long after) {
        // The log's size may keep it far shorter than the retention time.
        long span = log.sealedBefore() - Math.min(after, oldestWanted());
        for (long lateness : latenesses)
            if (after >= log.sealedBefore() - 2 * lateness) span = Math.min(span, 2 * lateness);
        long gap = Long.highestOneBit(Math.max(1, span / SPREAD_CHECKPOINTS / interval())) * interval();
        return (after / gap + 1) * gap;
    }

    private void checkpoint(long base, long window) {
        Worker worker = newWorker(() -> {
            long gathered = compaction == null ? base : compaction.gatheredUntil();
            endWriting();
            // A heavy window may fit only by itself.
            if (base < gathered && gathered < window) checkpoint(base, gathered);
            else retryFromWindow = log.sealedBefore() + WAIT_FOR_ROOM_WINDOWS;
        });
        var begun = new Compaction(
                source, checkpoints, log, worker, memory.lend(), base, AsOf.startOf(window), false, () -> {
                    noteGap(base);
                    endWriting();
                });
        compaction = begun;
        begun.endEarlyAt(memory.limitBytes() / CHANGES_SHARE);
        requestPart(begun, 0);
    }

    private void requestPart(Compaction from, int number) {
        from.request(number, part -> {
            if (writer == null) writer = checkpoints.write(from.window());
            write(part);
            if (!part.isLast()) requestPart(from, number + 1);
        });
    }

    /** A compaction from this base broke off. If its checkpoint is still there, the input was missing. */
    private void noteGap(long base) {
        lacksHistory |= base < log.oldestKept() && base == baseFor(base);
    }

    private void write(SharePart part) {
        TableCheckpoints.Writer writing = Objects.requireNonNull(writer);
        writing.add(part);
        if (!part.isLast()) return;
        int before = checkpoints.windows().size();
        writing.commit(() -> {
            if (checkpoints.windows().size() <= before) retryFromWindow = log.sealedBefore() + interval();
            writer = null;
            copiesNewest = false;
            lacksHistory = false;
            endWriting();
            thin();
            for (Reader reader : readers) if (reader.window <= baseFor(Long.MAX_VALUE)) reader.endWait();
            proceed();
        });
    }

    private void endWriting() {
        if (compaction != null) compaction.close();
        if (copy != null) copy.fetch.close();
        if (writer != null) writer.abandon();
        compaction = null;
        copy = null;
        writer = null;
    }

    private void thin() {
        List<Long> windows = List.copyOf(checkpoints.windows());
        long keptUpTo = 0;
        for (long window : windows.subList(0, Math.max(0, windows.size() - NEWEST_CHECKPOINTS))) {
            boolean read =
                    readers.stream().anyMatch(reader -> reader.compaction != null && reader.compaction.from == window);
            if (window >= Math.max(keptUpTo, oldestWanted())) keptUpTo = nextSpread(window);
            else if (!read) checkpoints.delete(window);
        }
    }

    /** An old copy lets this member give old windows too, but the newest is the one that some mate is sure to have. */
    private void copyAnother() {
        copiesNewest = !copiesNewest;
        endWriting();
    }

    /** A compaction that found no room is begun again later. The log is kept for it meanwhile. */
    private Worker newWorker(Runnable again) {
        return new Worker(meter, source.code(), cause -> {
            if (cause.isPause()) {
                LOG.warn("The table {} waits for room in the heap", name);
                again.run();
            } else fail("its table can't be kept at " + name.trio() + ", since " + cause.reason());
        });
    }

    private void fail(String what) {
        stop(StopReasons.stateLost(what));
    }

    private void stop(String reason) {
        if (failure != null) return;
        failure = reason;
        failedAtMillis = loop.wallMillis();
        endWriting();
        lost.accept(failure);
    }

    private final class Copy implements TableFetch.Listener {
        final long window;
        final TableFetch fetch;
        long progressNanos = loop.nanos();

        Copy(long window) {
            this.window = window;
            LOG.info("Copying the table {} as of window {} from {}", name, window, mates);
            writer = checkpoints.write(window);
            fetch = new TableFetch(streams, name, AsOf.startOf(window), mates, this);
            fetch.urgent(false);
        }

        @Override
        public void progressed() {
            progressNanos = loop.nanos();
        }

        @Override
        public void partArrived() {
            write(Objects.requireNonNull(fetch.poll()));
        }

        @Override
        public void gone(long goneWindow) {
            if (!copiesNewest) copyAnother();
            else if (source.hasPrimaryKey())
                fail("no member of " + name.trio() + " has its table, and the input has expired");
            else {
                LOG.warn("No member has the table {}, so it is to begin again", name);
                lostBefore = log.oldestKept();
                stop(StopReasons.shareLost(source.site().name()));
            }
        }

        @Override
        public void disputed(String reason) {
            fail(reason);
        }
    }

    /** Somebody's subscription to the table as of one window. */
    private final class Reader implements FrameStreams.Source {
        final AsOf asOf;
        final long window;
        final FrameStreams.Outlet outlet;
        final TreeSet<Long> wants = new TreeSet<>();

        @Nullable
        Compaction compaction;

        /** For room in the heap. */
        Loop.@Nullable Timer wait;

        int waits;

        Reader(AsOf asOf, FrameStreams.Outlet outlet) {
            this.asOf = asOf;
            window = asOf.window();
            this.outlet = outlet;
        }

        @Override
        public void want(long number) {
            if (number >= window && number < window + Integer.MAX_VALUE && wants.add(number))
                loop.defer(() -> serve(number));
        }

        @Override
        public void unwant(long number) {
            wants.remove(number);
        }

        @Override
        public boolean isFetch() {
            return true;
        }

        @Override
        public boolean isPreparing() {
            return wait != null ? waits <= HOPEFUL_WAITS : compaction != null && compaction.isWorking();
        }

        @Override
        public void close() {
            wants.clear();
            readers.remove(this);
            if (compaction != null) compaction.close();
        }

        private void serve(long number) {
            if (wait != null || !wants.contains(number)) return;
            // Late rows can be of windows before the trio's first.
            long base = failure == null ? baseFor(Math.max(window, source.firstWindow())) : NONE;
            if (compaction == null && base != NONE && awaitsCheckpoint(base)) return;
            if (compaction == null && base != NONE)
                compaction = new Compaction(
                        source,
                        checkpoints,
                        log,
                        newWorker(this::awaitRoom),
                        memory.lend(),
                        base,
                        asOf,
                        outlet.needed(number),
                        () -> {
                            noteGap(base);
                            startAgain();
                        });
            if (compaction == null) {
                wants.remove(number);
                outlet.gone(number);
                return;
            }
            compaction.request((int) (number - window), part -> {
                if (wants.remove(number)) outlet.offer(number, part.encode());
            });
        }

        /** Otherwise each reader of a table that is still being built would compact the same input again. */
        private boolean awaitsCheckpoint(long base) {
            if (window - base <= FAR_WINDOWS) return false;
            writeNext();
            return TrioTable.this.compaction instanceof Compaction next && next.from == base && next.window() <= window;
        }

        private void awaitRoom() {
            if (compaction != null) compaction.close();
            compaction = null;
            waits++;
            wait = loop.schedule(WAIT_FOR_ROOM_WINDOWS * Windows.LENGTH_MILLIS * 1_000_000L, this::endWait);
        }

        private void endWait() {
            if (wait == null) return;
            wait.cancel();
            wait = null;
            startAgain();
        }

        private void startAgain() {
            compaction = null;
            for (long number : wants) loop.defer(() -> serve(number));
        }
    }
}
