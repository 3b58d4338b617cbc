package dev.braid.agent;

import dev.braid.client.Leftovers;
import dev.braid.client.Nodes;
import dev.braid.client.RefusedException;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends what this source's earlier runs left, where this run's own writer might bring it to the wrong site. */
record EarlierRuns(Nodes nodes, String stream, SendProgress progress, Consumer<String> log) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    Thread start(List<Leftovers> spools) {
        return Thread.startVirtualThread(() -> spools.forEach(this::send));
    }

    static void finish(Thread sending) throws InterruptedException {
        if (!sending.join(PATIENCE)) sending.interrupt();
        sending.join();
    }

    /** Empties a spool that this run is about to take, since its own site would get what is left. */
    void sendFirst(Leftovers leftovers) throws IOException, InterruptedException {
        if (!leftovers.hasRows()) return;
        var sending = new FutureTask<>(() -> send(leftovers));
        finish(Thread.startVirtualThread(sending));
        if (sending.state() != Future.State.SUCCESS || !sending.resultNow())
            throw new IOException(leftovers.spool() + " has batches that may be of another site, which must be sent"
                    + " first. Try again, run with the last run's --site and --to, or give another --spool");
    }

    /** Returns false if some batches may yet be saved as their run would have sent them. */
    private boolean send(Leftovers leftovers) {
        var saved = new AtomicLong();
        try {
            StreamWriter.Listener counter =
                    progress.listener(Schema.parse(StreamWriter.lastColumns(leftovers.spool())), () -> {});
            leftovers.send(nodes, stream, (batch, receipt) -> {
                saved.addAndGet(receipt.saved());
                counter.saved(batch, receipt);
            });
            return true;
        } catch (IOException | MalformedException e) {
            log.accept("an earlier run's batches stay in " + leftovers.spool() + ": " + e.getMessage());
            // The new run's options are how one mends a run that had no site, or named one that doesn't exist.
            return !(e instanceof RefusedException refusal) || leftovers.site() == null || refusal.status() == 404;
        } catch (InterruptedException _) {
            log.accept("the next run goes on with the batches in " + leftovers.spool());
            Thread.currentThread().interrupt();
            return false;
        } finally {
            if (saved.get() > 0)
                log.accept(saved + " rows that an earlier run left in " + leftovers.spool() + " are now at their site");
        }
    }
}
