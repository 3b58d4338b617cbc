package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Sends a spool's batches, a few at a time, and takes each out of it once it is saved or can never be. */
final class Courier implements AutoCloseable {
    private static final int MOST_IN_FLIGHT = 4;

    private final Spool spool;
    private final BatchSender sender;
    private final StreamWriter.Listener listener;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopped;
    private volatile @Nullable IOException failure;

    Courier(Spool spool, BatchSender sender, StreamWriter.Listener listener) {
        this.spool = spool;
        this.sender = sender;
        this.listener = listener;
        for (int lane = 0; lane < MOST_IN_FLIGHT; lane++) threads.execute(this::deliverAll);
    }

    /** Why a batch was set aside, the listener failed, or sending has stopped. */
    @Nullable
    IOException failure() {
        return failure;
    }

    /** Waits until the spool is empty, sending has stopped or the time is up. */
    void drain(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (spool.bytes() > 0 && !stopped && System.nanoTime() - deadline < 0) Thread.sleep(10);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void deliverAll() {
        try {
            while (true) deliver(spool.take());
        } catch (IOException e) {
            if (!threads.isShutdown()) failure = e;
            stopped = true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A batch that can never be saved is reported, and doesn't hold up those behind it. */
    private void deliver(Path file) throws IOException, InterruptedException {
        try {
            Batch batch = Batch.decode(Files.readAllBytes(file));
            Receipt receipt = sender.send(batch, cause -> tell(() -> listener.delayed(cause)));
            tell(() -> listener.saved(batch, receipt));
            spool.remove(file);
        } catch (MalformedException damaged) {
            failure = new IOException("a spooled batch is damaged, and is now " + spool.setAside(file));
        } catch (RefusedException refusal) {
            if (!refusal.blamesContent()) throw refusal;
            failure = new IOException(refusal.getMessage() + "; the batch is now " + spool.setAside(file), refusal);
        }
    }

    private void tell(Runnable news) {
        try {
            news.run();
        } catch (RuntimeException bug) {
            failure = new IOException("the listener failed: " + bug, bug);
        }
    }
}
