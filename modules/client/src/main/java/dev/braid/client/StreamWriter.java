package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * One source of one stream. It stamps rows with the present time, makes a batch every 250 ms (an empty one too, so that
 * the site never waits), keeps each on disk until it has a receipt, and sends what an earlier run left behind.
 */
public final class StreamWriter implements AutoCloseable {
    private static final long BATCH_MILLIS = 250;
    private static final long MAX_SPOOL_BYTES = 1L << 30;

    /** Adding waits for the next batch beyond this, which keeps a batch far below 16 MiB. */
    private static final long MAX_BATCH_BYTES = 8 << 20;

    /** A site accepts no batch that ends further ahead of its clock, so none of those can be overlapped. */
    private static final long MOST_AHEAD_MILLIS = 10_000;
    /** Far beyond the default outage grace. A clock that is set after booting in 1970 must not fill the disk. */
    private static final long LONGEST_COVERED_GAP_MILLIS = 3_600_000;

    private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(30);

    /** Hears what becomes of the batches, on the writer's threads. */
    public interface Listener {
        void saved(Batch batch, Receipt receipt);

        /** An attempt failed. The writer goes on trying. */
        default void delayed(IOException cause) {}
    }

    private final String source;
    private final Spool spool;
    private final Courier courier;
    private final InstantSource clock;
    private final Rows open;
    private final ExecutorService cutter = Executors.newVirtualThreadPerTaskExecutor();
    private long openFrom;
    private long newest;
    private long openBytes;
    private boolean closed;
    private volatile @Nullable IOException spoolFailure;
    private volatile @Nullable IOException thrownByAdd;

    /** The spool directory belongs to this source and stream alone. */
    public StreamWriter(BatchSender sender, String source, Schema schema, Path spoolDirectory, Listener listener)
            throws IOException {
        this(sender, source, schema, spoolDirectory, listener, InstantSource.system());
    }

    StreamWriter(
            BatchSender sender,
            String source,
            Schema schema,
            Path spoolDirectory,
            Listener listener,
            InstantSource clock)
            throws IOException {
        this.clock = clock;
        this.source = source;
        spool = new Spool(spoolDirectory, schema);
        open = new Rows(schema);
        long now = clock.millis();
        try {
            long covered = spool.coveredUntil();
            newest = openFrom = covered - now > MOST_AHEAD_MILLIS ? now : Math.max(now, covered + 1);
            spool.add(Batch.of(source, openFrom - 1, openFrom, false, open));
        } catch (IOException e) {
            spool.close();
            throw e;
        }
        courier = new Courier(spool, sender, listener);
        cutter.execute(this::keepCutting);
    }

    /**
     * Adds a row whose outcome has just become known: every column's value but {@code ts}. It throws {@link
     * MalformedException} for a bad value, and {@link IOException} once a batch was refused or the spool is full.
     */
    public synchronized void add(@Nullable Object... values) throws IOException {
        try {
            while (openBytes > MAX_BATCH_BYTES && failure() == null && !closed) wait(BATCH_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        if (failure() instanceof IOException known) {
            thrownByAdd = known;
            throw known;
        }
        if (closed) throw new IOException("the writer is closed");
        if (spool.bytes() > MAX_SPOOL_BYTES) throw new IOException("1 GiB of batches is waiting to be sent");
        newest = Math.clamp(clock.millis(), newest, Math.max(newest, openFrom + 60_000));
        var row = new ArrayList<@Nullable Object>(values.length + 1);
        row.add(newest);
        Collections.addAll(row, values);
        RowValues.append(open, row);
        for (Object value : row) openBytes += value instanceof CharSequence text ? 17 + 3L * text.length() : 17;
    }

    /** Tells the site that this source has stopped, and waits up to 30 s for the receipts. It throws if some are missing. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            if (closed) return;
            closed = true;
        }
        try (spool;
                courier) {
            synchronized (this) {
                cut(newest + 1, true);
            }
            courier.drain(CLOSING_PATIENCE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            cutter.shutdownNow();
            cutter.close();
        }
        // A try-with-resources can't take the same exception from its body and from here.
        if (failure() instanceof IOException known)
            throw known.equals(thrownByAdd) ? new IOException(known.getMessage()) : known;
        if (spool.bytes() > 0)
            throw new IOException("some batches are not saved yet; the next run with this spool sends them");
    }

    private @Nullable IOException failure() {
        return spoolFailure != null ? spoolFailure : courier.failure();
    }

    private void keepCutting() {
        try {
            while (true) cutWhenDue();
        } catch (IOException e) {
            if (!cutter.isShutdown()) spoolFailure = e;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void cutWhenDue() throws IOException, InterruptedException {
        Thread.sleep(BATCH_MILLIS - clock.millis() % BATCH_MILLIS);
        spool.sync();
        synchronized (this) {
            // A sleep or a step forward is covered in spans that a site accepts. After a step back, rows still leave.
            long now = clock.millis();
            while (!closed && (openFrom < now || open.size() > 0)) {
                if (open.size() == 0) openFrom = Math.max(openFrom, now - LONGEST_COVERED_GAP_MILLIS);
                cut(Math.max(open.size() > 0 ? newest + 1 : 0, Math.min(now, openFrom + 120_000)), false);
            }
        }
    }

    private void cut(long until, boolean last) throws IOException {
        spool.add(Batch.of(source, openFrom, until, last, open));
        open.truncate(0);
        newest = openFrom = until;
        openBytes = 0;
    }
}
