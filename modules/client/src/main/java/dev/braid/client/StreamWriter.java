package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.Flushable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One source of one stream. It stamps rows with the present time, makes a batch every 250 ms (an empty one too, so that
 * the site never waits), keeps each on disk until it has a receipt, and sends what an earlier run left behind.
 */
public final class StreamWriter implements AutoCloseable {
    private static final long BATCH_MILLIS = 250;
    /** Just before a cut, when the batch before it has most likely been saved and needs no sync. */
    private static final long SYNC_LEAD_MILLIS = 20;

    private static final long MAX_SPOOL_BYTES = 1L << 30;

    /** Further late rows wait in their input. */
    private static final int MOST_CARRIED_FILES = 500;

    /** A site accepts no batch that ends further ahead of its clock. */
    private static final long MOST_AHEAD_MILLIS = 10_000;
    /** Far beyond the default outage grace. A clock that is set after booting in 1970 must not fill the disk. */
    private static final long LONGEST_COVERED_GAP_MILLIS = 3_600_000;

    /** As long as a feed may be silent before the agent stops vouching for it. */
    private static final long LONGEST_UNNOTICED_FREEZE_MILLIS = 2000;

    private static final Duration CATCHING_UP_PATIENCE = Duration.ofMillis(400);
    private static final Duration ASKING_PATIENCE = Duration.ofSeconds(2);
    private static final Duration JOINING_PATIENCE = Duration.ofSeconds(5);
    private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(30);

    /** Hears what becomes of the batches, on the writer's threads. */
    public interface Listener {
        void saved(Batch batch, Receipt receipt);

        /** An attempt failed. The writer goes on trying. */
        default void delayed(IOException cause) {}

        /** A spooled batch is damaged, or has expired while it waited, and is set aside. Unless this says yes, the writer throws. */
        default boolean goesOnAfter(IOException loss) {
            return false;
        }
    }

    private final BatchSender sender;
    private final Spool spool;
    private final SpoolSender spoolSender;
    private final InstantSource clock;
    private final OpenBatches open;
    private final LateRows late;
    private final OwnTimes times = new OwnTimes();
    private final ReadTime read = new ReadTime();
    private final ExecutorService cutter = Executors.newVirtualThreadPerTaskExecutor();
    private String carrier = LateRows.newCarrier();
    private Flushable prerequisite = () -> {};
    private boolean hasAsked;
    private boolean coversFreezes = true;
    private boolean waitsForSite = true;
    private boolean paused = true;
    private boolean closed;
    private volatile @Nullable IOException spoolFailure;
    private volatile @Nullable IOException thrownByAdd;

    /**
     * Returns once the site waits for this source, so that its first rows aren't late, or after 5 s. The spool directory
     * belongs to this source and stream alone.
     */
    public StreamWriter(BatchSender sender, String source, Schema schema, Path spoolDirectory, Listener listener)
            throws IOException {
        this(sender, source, schema, new Spool(spoolDirectory, schema), listener, InstantSource.system());
    }

    StreamWriter(BatchSender sender, String source, Schema schema, Spool spool, Listener listener, InstantSource clock)
            throws IOException {
        this.sender = sender;
        this.clock = clock;
        this.spool = spool;
        late = new LateRows(source, schema);
        open = new OpenBatches(source, schema);
        spoolSender = new SpoolSender(spool, sender, listener, this::wake);
        try {
            claimSpool();
            spoolSender.allowOverlapsUntil(spool.coveredUntil() + 1);
            if (spool.bytes() > 0 && !spool.hasRoom()) makeRoom();
            open.startAt(endOfLastRun(listener));
            times.follow(open.from());
            times.followMoved(spool.movedUntil);
            boolean wasKilled = open.from() > 0 && spool.wasInterrupted();
            long start;
            // The end of the last run must not leave alone, or the site would not wait for this one.
            synchronized (this) {
                synchronized (spool.backlog) {
                    // That frees the windows since, without claiming that they had no rows.
                    if (wasKilled) cut(open.from() + 1, true);
                    start = beginRun();
                }
            }
            spoolSender.start();
            cutter.execute(() -> repeat(this::cutWhenDue));
            cutter.execute(() -> repeat(this::syncWhenDue));
            awaitJoined(start);
        } catch (IOException e) {
            cutter.shutdownNow();
            spoolSender.close();
            sender.siteName.release(spool.directory);
            spool.close();
            throw e;
        }
    }

    private void claimSpool() throws IOException {
        try {
            sender.siteName.claim(spool.directory);
            sender.marks.recall(spool.marks());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /**
     * Where this run goes on, so that no time is covered twice. It is zero if the site says that the last run's clock was ahead. Only the
     * site can tell that from a clock that is behind now, and after a power loss it may have later batches than the spool remembers.
     * It says both when it refuses a batch of time that is covered already. The backlog itself must not leave before the new run has begun.
     */
    private long endOfLastRun(Listener listener) throws IOException {
        long covered = spool.coveredUntil();
        if (covered == 0 || (!spool.wasInterrupted() && covered - clock.millis() <= MOST_AHEAD_MILLIS)) return covered;
        long saved = Math.min(covered, spool.unsentFrom());
        Batch question = Batch.of(open.source, saved - 2, saved, false, new Rows(sender.schema));
        Future<Receipt> answer = cutter.submit(() -> sender.send(question, listener::delayed));
        try {
            answer.get(ASKING_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RefusedException refusal)
                return refusal.saysAhead() ? 0 : Math.max(covered, refusal.coveredUntil);
        } catch (TimeoutException _) {
            answer.cancel(true);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return covered;
    }

    /** A backlog that has filled the disk must leave before a new run can begin. */
    private void makeRoom() throws InterruptedIOException {
        spoolSender.start();
        await(() -> spool.hasRoom() || spool.bytes() == 0 || spoolSender.isStopped(), CLOSING_PATIENCE);
    }

    public static boolean hasUnsentRows(Path spoolDirectory) throws IOException {
        return Spool.hasRows(spoolDirectory);
    }

    /** Whether this directory has batches that a writer would send. */
    public static boolean hasUnsentBatches(Path spoolDirectory) throws IOException {
        return Files.isDirectory(spoolDirectory)
                && !Spool.unsentIn(spoolDirectory).isEmpty();
    }

    /** The columns of the last writer that used this directory, or an empty text. */
    public static String lastColumns(Path spoolDirectory) throws IOException {
        return Spool.columnsIn(spoolDirectory);
    }

    /**
     * Adds a row whose outcome has just become known: every column's value but {@code ts}. It throws {@link
     * MalformedException} for a bad value, and {@link IOException} once a batch was refused or the spool is full.
     */
    public void add(@Nullable Object... values) throws IOException {
        addRow(Arrays.asList(values), null, null);
    }

    /**
     * The same, with two further choices.
     *
     * @param source the row's own source, if this writer only relays it
     * @param key rows with equal keys get ever later stamps, so that {@code LATEST} keeps the one that was added last
     */
    public synchronized void addRow(
            List<? extends @Nullable Object> values, @Nullable String source, @Nullable Object key) throws IOException {
        open.add(awaitPresent(), values, source, key, null);
    }

    /**
     * The same for a row that brings its own time. If that is within {@link OwnTimes#TOLERANCE_MILLIS} of the present, the row is
     * stamped like any other. An older one keeps it, and is late. One that is further ahead is a bad row. {@code LATEST} goes by the rows' own times,
     * and then by the order in which they were added.
     * After a wait in which the writer has covered no time, a row of that time keeps it too, and counts if the site has waited.
     *
     * @return whether the row is too old for this source's own batches
     */
    public synchronized boolean addRowAt(
            long ownMillis, List<? extends @Nullable Object> values, @Nullable String source, @Nullable Object key)
            throws IOException {
        long now = clock.millis();
        OwnTimes.check(ownMillis, now);
        skipAnyFreeze(now);
        boolean isBehind = read.isBehind(open.from(), now);
        if (ownMillis >= (isBehind ? open.from() : now) - OwnTimes.TOLERANCE_MILLIS) {
            if (isBehind)
                open.addAt(awaitOwnTime(Math.min(ownMillis, now)), values, source, key, times.next(ownMillis, now));
            else open.add(awaitPresent(), values, source, key, times.next(ownMillis, now));
            return false;
        }
        try {
            read.noteWaiting(!hasRoomForLateRow());
            awaitRoom(this::hasRoomForLateRow);
        } finally {
            read.noteWaiting(false);
        }
        read.noteLateRow();
        late.add(carrier, ownMillis, values, source, key, times.next(ownMillis, now));
        return true;
    }

    /** Adds a row now that {@code LATEST} takes for the last one of an earlier time, so that it undoes that row and no later one. */
    public synchronized void addRowAfter(
            long ownMillis, List<? extends @Nullable Object> values, @Nullable String source, @Nullable Object key)
            throws IOException {
        long now = awaitPresent();
        open.add(now, values, source, key, times.next(ownMillis, now));
    }

    /** The earliest own time that {@code LATEST} puts after all rows that release 0.7 sent from this spool. It is negative if that had no run. */
    public long afterMovedRows() {
        return spool.movedUntil - OwnTimes.TOLERANCE_MILLIS;
    }

    private boolean hasRoomForLateRow() {
        return !late.isFull() && (!waitsForSite || spool.backlog.carriedCount() < MOST_CARRIED_FILES);
    }

    /** For a program that is about to close this writer: from now on, late rows go into the spool however many wait there. */
    public synchronized void stopWaitingForSite() {
        waitsForSite = false;
        notifyAll();
    }

    private long awaitPresent() throws IOException {
        return awaitRoomAt(clock::millis);
    }

    /** A row whose window has closed meanwhile can still count in the first open one, if that is near. So the site is asked, once. */
    private long awaitOwnTime(long ownMillis) throws IOException {
        if (!hasAsked && !paused && !closed) {
            hasAsked = true;
            cut(Math.max(open.leastUntil(), open.from() + 1), false);
            long askedUntil = open.from();
            await(() -> spool.backlog.settledUntil() >= askedUntil, CATCHING_UP_PATIENCE);
        }
        long firstOpen = Math.min(spool.backlog.closedUntil(), clock.millis());
        return awaitRoomAt(
                () -> ownMillis < firstOpen - OwnTimes.TOLERANCE_MILLIS ? ownMillis : Math.max(ownMillis, firstOpen));
    }

    private long awaitRoomAt(LongSupplier stamp) throws IOException {
        awaitRoom(() -> {
            // The cut that it may need must reach its time.
            read.noteRecentRow(stamp.getAsLong());
            return !open.needsCut(stamp.getAsLong());
        });
        return stamp.getAsLong();
    }

    private void awaitRoom(BooleanSupplier hasRoom) throws IOException {
        await(() -> hasRoom.getAsBoolean() || paused || failure() != null || closed, Duration.ofDays(365));
        throwAnyFailure();
        if (closed) throw new IOException("the writer is closed");
        if (paused) throw new IllegalStateException("the writer is paused");
        if (spool.bytes() > MAX_SPOOL_BYTES) throw new IOException("1 GiB of batches is waiting to be sent");
        skipAnyFreeze(clock.millis());
    }

    /** Flushes a record of the rows, under this writer's lock, before any batch with those rows is kept or sent. */
    public synchronized void flushBeforeEachBatch(Flushable record) {
        prerequisite = record;
    }

    /**
     * From now on, covers only time up to which an input is read.
     *
     * @param drainedAt gives a time at which all that had reached the input had been added. It is asked before each cut. With
     *     null, an input is unread only while {@link #addRowAt} waits for room.
     */
    public synchronized void coverOnly(@Nullable LongSupplier drainedAt) {
        read.watch(drainedAt, clock.millis());
    }

    /** From now on, time in which this program stands still is a gap, as it must be if the rows' origin doesn't wait. */
    public synchronized void coverNoFreezes() {
        coversFreezes = false;
    }

    /** Every row that was stamped before this time has a receipt. It is zero once a batch was refused or lost. */
    public long savedUntil() {
        long settled = spool.backlog.settledUntil();
        return failure() == null ? settled : 0;
    }

    /** The size of the batches that have no receipt yet. Like {@link #add}, it throws once a batch was refused. */
    public long unsentBytes() throws IOException {
        throwAnyFailure();
        return spool.bytes();
    }

    /** Throws if a batch was refused, or the spool or the listener has failed. It is for a program that seldom adds a row. */
    public void throwAnyFailure() throws IOException {
        if (failure() instanceof IOException known) {
            thrownByAdd = known;
            throw known;
        }
    }

    /** Stops covering time, as while the rows' origin can't be heard, and tells the site not to wait. */
    public synchronized void pause() throws IOException {
        if (!paused) cut(Math.max(open.leastUntil(), open.from() + 1), true);
        paused = true;
    }

    /** Covers time again from now on. Like the constructor, it returns once the site waits for this source, or after 5 s. */
    public synchronized void resume() throws IOException {
        if (paused && !closed) awaitJoined(beginRun());
    }

    private synchronized long beginRun() throws IOException {
        paused = false;
        long start = Math.max(clock.millis(), open.from() + 1);
        open.startAt(start - 1);
        cut(start, false);
        return start;
    }

    private void awaitJoined(long start) throws InterruptedIOException {
        await(() -> spoolSender.awaitedUntil() >= start || failure() != null || closed, JOINING_PATIENCE);
    }

    /** Tells the site that this source has stopped, and waits 30 s for the receipts, or while late rows are leaving. It throws if some are missing. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            if (closed) return;
            closed = true;
        }
        try (spool;
                spoolSender) {
            try {
                pause();
            } finally {
                // Even if the disk is full, since only that frees it.
                for (int left = Integer.MAX_VALUE; spool.backlog.carriedCount() < left; ) {
                    left = spool.backlog.carriedCount();
                    await(() -> spool.bytes() == 0 || spoolSender.isStopped(), CLOSING_PATIENCE);
                }
            }
        } finally {
            cutter.shutdownNow();
            cutter.close();
            sender.siteName.release(spool.directory);
        }
        // A try-with-resources can't take the same exception from its body and from here.
        if (failure() instanceof IOException known)
            throw known.equals(thrownByAdd) ? new IOException(known.getMessage()) : known;
        if (spool.bytes() > 0)
            throw new IOException("some batches are not saved yet; the next run with this spool sends them");
    }

    private synchronized void await(BooleanSupplier done, Duration patience) throws InterruptedIOException {
        try {
            long deadline = System.nanoTime() + patience.toNanos();
            while (!done.getAsBoolean() && System.nanoTime() - deadline < 0) wait(BATCH_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private synchronized void wake() {
        notifyAll();
    }

    private @Nullable IOException failure() {
        return spoolFailure != null ? spoolFailure : spoolSender.failure();
    }

    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    private void repeat(Step step) {
        try {
            while (true) step.run();
        } catch (IOException e) {
            if (!cutter.isShutdown()) spoolFailure = e;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** On a thread of its own, since a batch that waited for a busy disk would be late. */
    private void syncWhenDue() throws IOException, InterruptedException {
        Thread.sleep(BATCH_MILLIS - (clock.millis() + SYNC_LEAD_MILLIS) % BATCH_MILLIS);
        spool.sync();
    }

    private void cutWhenDue() throws IOException, InterruptedException {
        Thread.sleep(BATCH_MILLIS - clock.millis() % BATCH_MILLIS);
        synchronized (this) {
            // A sleep or a step forward is covered in spans that a site accepts. After a step back, rows still leave.
            long now = clock.millis();
            skipAnyFreeze(now);
            long until = Math.min(now, read.coverable(now));
            if (until == now) hasAsked = false;
            if (closed || paused) return;
            if (open.from() >= until && open.isEmpty()) cut(0, false);
            while (open.from() < until || !open.isEmpty()) {
                if (open.isEmpty()) open.startAt(Math.max(open.from(), until - LONGEST_COVERED_GAP_MILLIS));
                cut(Math.max(open.leastUntil(), Math.min(until, open.from() + 120_000)), false);
            }
        }
    }

    private void skipAnyFreeze(long nowMillis) throws IOException {
        if (coversFreezes || closed || paused || nowMillis - open.from() <= LONGEST_UNNOTICED_FREEZE_MILLIS) return;
        pause();
        beginRun();
    }

    /** @param until 0 to keep only the late rows */
    private synchronized void cut(long until, boolean last) throws IOException {
        // A cut that failed has lost its rows, so no later batch may cover their time.
        if (spoolFailure instanceof IOException earlier) throw new IOException(earlier.getMessage(), earlier);
        try {
            prerequisite.flush();
            for (List<Batch> parts : late.cut()) spool.addCarried(parts, open.from());
            carrier = LateRows.newCarrier();
            if (until > 0) spool.add(open.cut(until, last));
        } catch (IOException e) {
            spoolFailure = e;
            throw e;
        }
        notifyAll();
    }
}
