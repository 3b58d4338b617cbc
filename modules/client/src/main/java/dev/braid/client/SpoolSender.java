package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Sends a spool's files, in the {@link Backlog}'s order and a few at a time, and takes each out once it is saved or can never be. */
final class SpoolSender implements AutoCloseable {
    private static final long NEW_MILLIS = 5000;

    private final Spool spool;
    private final BatchSender sender;
    private final StreamWriter.Listener listener;
    private final Runnable onChange;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private boolean started;
    private volatile boolean stopped;
    private volatile long awaitedUntil = Long.MIN_VALUE;
    private volatile long earlierRunsUntil = Long.MIN_VALUE;
    private volatile @Nullable IOException failure;

    /** @param onChange runs whenever a file is settled or sending stops */
    SpoolSender(Spool spool, BatchSender sender, StreamWriter.Listener listener, Runnable onChange) {
        this.spool = spool;
        this.sender = sender;
        this.listener = listener;
        this.onChange = onChange;
    }

    /** It may be called again. */
    void start() {
        if (started) return;
        started = true;
        for (int i = 0; i < SendSchedule.MOST_IN_FLIGHT_ON_A_LONG_PATH + Backlog.MOST_LATE_IN_FLIGHT; i++)
            threads.execute(this::deliverAll);
    }

    /** An earlier run's empty batch is needless if the site has that time already. Release 0.7 left such questions in its spool. */
    void allowOverlapsUntil(long until) {
        earlierRunsUntil = until;
    }

    /** Why a batch was set aside, the listener failed, or sending has stopped. */
    @Nullable
    IOException failure() {
        return failure;
    }

    boolean isStopped() {
        return stopped;
    }

    /** The end of the newest batch that reached a window which was still open, so that the site waits for the next. */
    long awaitedUntil() {
        return awaitedUntil;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void deliverAll() {
        try {
            while (true) {
                deliver(spool.backlog.take());
                onChange.run();
            }
        } catch (IOException e) {
            if (!threads.isShutdown()) failure = e;
            stopped = true;
            onChange.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A batch that can never be saved is reported, and doesn't hold up the others. */
    private void deliver(Backlog.Turn turn) throws IOException, InterruptedException {
        Path file = turn.cut().file;
        try {
            List<Batch> batches = SpoolFile.read(file);
            boolean last = batches.getLast().last();
            if (SpoolFile.isCarried(file)) sendCarried(batches);
            else if (!spool.backlog.mayLeave(turn, last)
                    || !(SpoolFile.goesApart(file) ? sendApart(batches, turn) : send(batches, turn))) {
                spool.backlog.putBack(turn, last);
                return;
            }
            spool.noteMarks(sender.marks.header());
            spool.remove(file);
        } catch (MalformedException damaged) {
            lose(new IOException("a spooled batch is damaged, and is now " + spool.setAside(file)));
        } catch (RefusedException refusal) {
            if (!refusal.blamesContent()) throw refusal;
            var loss = new IOException(refusal.getMessage() + "; the batch is now " + spool.setAside(file), refusal);
            // A new batch that has expired shows a wrong clock, which all later ones would have too.
            if (refusal.saysExpired() && System.currentTimeMillis() - SpoolFile.untilOf(file) > NEW_MILLIS) lose(loss);
            else failure = loss;
        }
        spool.backlog.settle(turn);
    }

    private void lose(IOException loss) {
        tell(() -> {
            if (!listener.goesOnAfter(loss)) failure = loss;
        });
    }

    private void sendCarried(List<Batch> parts) throws RefusedException, InterruptedException {
        Iterator<Receipt> receipts = LateRows.send(parts, sender, this::delayed).iterator();
        for (Batch part : parts) tell(() -> listener.saved(part, receipts.next()));
    }

    /** The writer's own batch goes after those that it relays, so that its trio's windows stay open for them. */
    private boolean sendApart(List<Batch> batches, Backlog.Turn turn) throws IOException, InterruptedException {
        RefusedException refusal = relayAll(batches.subList(0, batches.size() - 1));
        if (refusal != null && !refusal.blamesContent()) throw refusal;
        if (!send(List.of(batches.getLast()), turn)) return false;
        if (refusal != null) throw refusal;
        return true;
    }

    /** Sends batches as one, which is on time or late as a whole. False if it may no longer leave. */
    private boolean send(List<Batch> parts, Backlog.Turn turn) throws IOException, InterruptedException {
        Batch batch = parts.size() == 1 ? parts.getFirst() : Batch.relaying(parts);
        try {
            Answer answer = sender.sendWhile(
                    () -> spool.backlog.mayLeave(turn, batch.last()), turn.lane(), batch, this::delayed);
            if (answer == null) return false;
            long openFrom = answer.receipt().openFrom();
            // Only a batch that came too late shows that the site has stopped waiting.
            if (openFrom >= batch.until()) spool.backlog.closedUntil(openFrom);
            synchronized (this) {
                if (openFrom <= batch.until()) awaitedUntil = Math.max(awaitedUntil, batch.until());
            }
            Iterator<Receipt> receipts = answer.receiptsOf(parts).iterator();
            for (Batch part : parts) tell(() -> listener.saved(part, receipts.next()));
        } catch (RefusedException refusal) {
            // An empty batch only ends a wait, and there is none if its time has expired, or a run's end is already
            // covered.
            boolean needless = batch.rowCount() == 0
                    && (batch.last()
                            ? refusal.status() == 409 || refusal.status() == 422
                            : refusal.saysExpired() || (refusal.status() == 409 && batch.until() <= earlierRunsUntil));
            if (!needless) throw refusal;
        }
        return true;
    }

    /** Returns the worst refusal, if any. */
    private @Nullable RefusedException relayAll(List<Batch> batches) throws InterruptedException {
        var slots = new Semaphore(BatchSender.MOST_RELAYED_IN_FLIGHT);
        List<Callable<@Nullable RefusedException>> tasks = batches.stream()
                .<Callable<@Nullable RefusedException>>map(batch -> () -> {
                    slots.acquire();
                    try {
                        return relay(batch);
                    } finally {
                        slots.release();
                    }
                })
                .toList();
        RefusedException worst = null;
        try (var helpers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var result : helpers.invokeAll(tasks))
                if (result.resultNow() instanceof RefusedException refusal && (worst == null || worst.blamesContent()))
                    worst = refusal;
        }
        return worst;
    }

    private @Nullable RefusedException relay(Batch batch) throws InterruptedException {
        try {
            Receipt receipt = sender.relay(batch, this::delayed);
            tell(() -> listener.saved(batch, receipt));
            return null;
        } catch (RefusedException refusal) {
            return refusal;
        }
    }

    private void delayed(IOException cause) {
        tell(() -> listener.delayed(cause));
    }

    private void tell(Runnable news) {
        try {
            news.run();
        } catch (RuntimeException | Error bug) {
            failure = new IOException("the listener failed: " + bug, bug);
        }
    }
}
