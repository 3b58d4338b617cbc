package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One source whose rows wait in their input, and leave it a {@link Parcel} at a time. It has no timer: only a parcel covers time, and
 * only time that its input has read. So a window that waits for this source gets its own rows. See journal/covering-read-time.md.
 *
 * <p>The input stores each label before its span is sent, empty ones too. An agent that can store no more therefore covers no more, but
 * for the one millisecond that ends its run. One thread uses a writer, and any may close it.
 */
public final class ParcelWriter implements Closeable {
    /** The shortest silence after which a site may have stopped waiting. */
    private static final long GRACE_MILLIS = 500;

    /** A site accepts no batch that ends further ahead of its clock, so none of those can be overlapped. */
    private static final long MOST_AHEAD_MILLIS = 10_000;

    private static final long LONGEST_REST_MILLIS = 1000;
    private static final Duration PAUSING_PATIENCE = Duration.ofSeconds(3);
    private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(30);

    /** Puts rows into a parcel. */
    public interface Packer {
        void fill(Parcel parcel) throws IOException;
    }

    /** Where rows wait. */
    public interface Input extends Packer {
        /** Every row that had reached the input before this time is in a parcel. */
        long readUntil();

        /** Keeps a label where the next run finds it, with the rows that have been packed since the last parcel was saved. */
        void store(Parcel.Label label) throws IOException;
    }

    private final BatchSender sender;
    private final String source;
    private final Spool spool;
    private final StreamWriter.Listener listener;
    private final InstantSource clock;
    private final OwnTimes times = new OwnTimes();
    private final ReentrantLock sending = new ReentrantLock();

    /** Where the source's next batch begins, or may begin at the earliest if no run has begun. */
    private long from;

    /** Whether the site may be waiting for this source. */
    private boolean isRunning;

    /** When the site last said that this source can go on from there. */
    private long answeredMillis;

    private boolean isClosed;

    /** It covers no time until it is told to {@link #send}. The directory belongs to this source and stream alone. */
    public ParcelWriter(BatchSender sender, String source, Path spoolDirectory, StreamWriter.Listener listener)
            throws IOException, InterruptedException {
        this(sender, source, spoolDirectory, listener, InstantSource.system());
    }

    ParcelWriter(
            BatchSender sender, String source, Path spoolDirectory, StreamWriter.Listener listener, InstantSource clock)
            throws IOException, InterruptedException {
        this.sender = sender;
        this.source = source;
        this.listener = listener;
        this.clock = clock;
        spool = new Spool(spoolDirectory, sender.schema);
        try {
            sender.siteName.claim(spool.directory);
            sender.marks.recall(spool.marks());
            if (spool.coveredUntil() - clock.millis() <= MOST_AHEAD_MILLIS) from = spool.coveredUntil();
            isRunning = from > 0 && spool.wasInterrupted();
            times.follow(from);
            times.followMoved(spool.movedUntil);
        } catch (IOException | InterruptedException e) {
            release();
            throw e;
        }
    }

    /** Whether another process has this spool. */
    public static boolean isInUse(Path spoolDirectory) throws IOException {
        return !Spool.whileUnused(spoolDirectory, () -> {});
    }

    /** Sends the batches that a {@link StreamWriter} has left in the spool. */
    public void sendLeftovers() throws IOException, InterruptedException {
        // Release 0.7 covered time on both sides of a parcel, so one that it never sent is a hole that the site waits
        // for.
        if (isRunning && spool.lastPacked() instanceof Parcel.Label packed)
            Parcel.settle(packed, clock.millis(), sender, listener::delayed);
        spool.forgetPacked();
        var changes = new Semaphore(0);
        try (var leftovers = new SpoolSender(spool, sender, listener, changes::release)) {
            leftovers.allowOverlapsUntil(Long.MAX_VALUE);
            leftovers.start();
            while (spool.bytes() > 0 && !leftovers.isStopped()) changes.acquire();
            if (leftovers.failure() instanceof IOException failure) throw failure;
        }
    }

    /** Goes on where a run of the same input was cut short, since the site may be holding its windows from there. */
    public void goOnFrom(long millis) {
        if (millis == 0 || millis - clock.millis() > MOST_AHEAD_MILLIS) return;
        times.follow(millis);
        from = Math.max(from, millis);
        isRunning = true;
        answeredMillis = 0;
    }

    /** Takes it that release 0.7 has sent this input's rows up to this time, though the spool may not say so. */
    public void followMoved(long untilMillis) {
        times.followMoved(untilMillis);
    }

    /** What a successor with another spool must be told, or zero. */
    public long movedUntil() {
        return times.movedUntil();
    }

    /** Packs again the rows of a parcel that may not have been saved whole, and returns once they are. Nothing may be sent between the two. */
    public void finish(Parcel.Label label, Packer packer) throws IOException, InterruptedException {
        if (!label.stream().equals(sender.stream))
            throw new IOException("the last run has yet to finish its rows for the stream " + label.stream());
        answeredMillis = 0;
        if (label.source().equals(source) && label.until() > from && label.from() < label.until())
            goOnFrom(label.from());
        times.follow(Math.min(Math.max(label.until(), label.packedMillis()), clock.millis() + MOST_AHEAD_MILLIS));
        var itsSender = new BatchSender(sender.nodes, label.site(), label.stream(), sender.schema);
        boolean recentAreSaved = Parcel.settle(label, clock.millis(), sender, listener::delayed);
        var parcel = new Parcel(itsSender, times, label, recentAreSaved, clock.millis());
        packer.fill(parcel);
        parcel.seal(label.site(), 0);
        parcel.sendLate(listener);
    }

    /**
     * Sends the input's next rows, or says that it had none, and returns once they are saved. A run begins only when the input is read
     * up to the last 5 s, so that no window waits for a backlog that it would not count.
     */
    public void send(Input input) throws IOException, InterruptedException {
        if (!isRunning && input.readUntil() >= clock.millis() - OwnTimes.TOLERANCE_MILLIS) {
            from = Math.max(from, clock.millis());
            isRunning = true;
            answeredMillis = 0;
        }
        ask(input);
        Parcel parcel = begin();
        input.fill(parcel);
        long readUntil = Math.min(input.readUntil(), parcel.packedMillis());
        boolean isBacklog = !isRunning && readUntil < parcel.packedMillis() - OwnTimes.TOLERANCE_MILLIS;
        parcel.seal(site(), readUntil);
        deliver(parcel, input);
        // A backlog can have a row that passes for recent, as from a producer whose clock was ahead.
        if (isBacklog) pause();
        // The rows of one key can take the stamps ahead of the clock.
        Thread.sleep(Math.clamp(from - clock.millis(), 0, LONGEST_REST_MILLIS));
    }

    /** How long the input may wait for rows. Parcels end when the clock shows a multiple of the tick, and so with each window. */
    public Duration untilDue(long tickMillis) {
        long now = clock.millis(), covered = isRunning ? Math.min(from, now) : now;
        return Duration.ofMillis(Math.max(0, covered - covered % tickMillis + tickMillis - now));
    }

    /** After a silence, learns with an empty batch from where the site waits for this source. */
    public void ask(Input input) throws IOException, InterruptedException {
        int races = 0;
        while (isRunning && Math.abs(clock.millis() - answeredMillis) > GRACE_MILLIS) {
            Parcel question = begin();
            question.seal(site(), from + 1);
            try {
                deliver(question, input);
                return;
            } catch (RefusedException refusal) {
                // An earlier run has come further than this one knew.
                if (refusal.status() != 409 || (refusal.coveredUntil <= from && ++races == Parcel.MOST_RACES))
                    throw refusal;
                from = Math.max(from, refusal.coveredUntil);
            }
        }
    }

    private Parcel begin() throws RefusedException, InterruptedException {
        sender.siteName.await(listener::delayed);
        long now = clock.millis();
        var recent = new OpenBatches(source, sender.schema);
        recent.startAt(isRunning ? from : Math.max(from, now));
        return new Parcel(sender, times, recent, now);
    }

    private void deliver(Parcel parcel, Input input) throws IOException, InterruptedException {
        Parcel.Label label = parcel.label();
        input.store(label);
        try {
            if (label.from() < label.until()) cover(parcel);
        } catch (RefusedException refusal) {
            if (refusal.blamesContent()) input.store(label.unsent());
            throw refusal;
        }
        parcel.sendLate(listener);
    }

    private void cover(Parcel parcel) throws IOException, InterruptedException {
        sending.lockInterruptibly();
        try {
            if (isClosed) throw new IOException("the writer is closed");
            from = parcel.label().from();
            isRunning = true;
            spool.noteCovered(from, false);
            spool.sync();
            long openFrom = parcel.sendRecent(listener);
            answeredMillis = clock.millis();
            // The windows before have closed without this source. Their recent rows can still count in a later one.
            from = Math.max(parcel.label().until(), Math.min(openFrom, answeredMillis));
            spool.noteCovered(from, false);
            spool.noteMarks(sender.marks.header());
        } finally {
            sending.unlock();
        }
    }

    public String source() {
        return source;
    }

    /** Empty until it is known. */
    public String site() {
        return Objects.requireNonNullElse(sender.siteName.known(), "");
    }

    /** From where the site may be waiting for this source, or zero. */
    public long awaitedFrom() {
        return isRunning ? from : 0;
    }

    /** It takes about 3 s at most. */
    public boolean reachesSite() throws InterruptedException {
        return SiteQuestion.ask(sender.nodes, sender.stream).wasAnswered();
    }

    /** Tells the site not to wait, as while the input can't be read. If the site doesn't answer soon, the run goes on. */
    public void pause() throws IOException, InterruptedException {
        sending.lockInterruptibly();
        try {
            if (!isClosed) endOwnRun(PAUSING_PATIENCE);
        } finally {
            sending.unlock();
        }
    }

    private void endOwnRun(Duration patience) throws IOException, InterruptedException {
        if (!isRunning || site().isEmpty()) return;
        answeredMillis = 0;
        long began = System.nanoTime();
        Batch last = Batch.of(source, from, from + 1, true, new Rows(sender.schema));
        try {
            if (sender.sendUnpaced(() -> System.nanoTime() - began < patience.toNanos(), last, listener::delayed)
                    == null) return;
        } catch (RefusedException refusal) {
            // A successor has covered that time, or it has expired.
            if (!refusal.blamesContent()) throw refusal;
        }
        isRunning = false;
        spool.noteCovered(++from, true);
    }

    /**
     * Tells a site not to wait for another source, which is gone without a word.
     *
     * @param awaitedFrom where its last batch ended, or began
     */
    public void endRun(String site, String other, long awaitedFrom) throws InterruptedException {
        var itsSender = new BatchSender(sender.nodes, site, sender.stream, sender.schema);
        for (int tries = 0; tries < 2 && awaitedFrom > 0; tries++)
            try {
                itsSender.send(
                        Batch.of(other, awaitedFrom, awaitedFrom + 1, true, new Rows(sender.schema)),
                        listener::delayed);
                return;
            } catch (RefusedException refusal) {
                awaitedFrom = refusal.coveredUntil;
            }
    }

    /** Tells the site that this source has stopped, unless a batch still awaits its receipt. The next run then goes on from there. */
    @Override
    public void close() throws IOException {
        try {
            if (!sending.tryLock(PAUSING_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) return;
            try {
                if (!isClosed) closeLocked();
            } finally {
                sending.unlock();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void closeLocked() throws IOException, InterruptedException {
        isClosed = true;
        try {
            endOwnRun(CLOSING_PATIENCE);
        } finally {
            release();
        }
    }

    private void release() throws IOException {
        sender.siteName.release(spool.directory);
        spool.close();
    }
}
