package dev.braid.agent;

import dev.braid.client.Leftovers;
import dev.braid.client.Nodes;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends what this source's earlier runs left in other spools. */
record EarlierRuns(Nodes nodes, String stream, SendProgress progress, Consumer<String> log) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    Thread start(List<Leftovers> spools) {
        return Thread.startVirtualThread(() -> spools.forEach(this::send));
    }

    static void finish(Thread sending) throws InterruptedException {
        if (!sending.join(PATIENCE)) sending.interrupt();
        sending.join();
    }

    private void send(Leftovers leftovers) {
        var saved = new AtomicLong();
        try {
            StreamWriter.Listener counter =
                    progress.listener(Schema.parse(StreamWriter.lastColumns(leftovers.spool())), () -> {}, false);
            leftovers.send(nodes, stream, (batch, receipt) -> {
                saved.addAndGet(receipt.saved());
                counter.saved(batch, receipt);
            });
        } catch (IOException | MalformedException e) {
            log.accept("an earlier run's batches stay in " + leftovers.spool() + ": " + e.getMessage());
        } catch (InterruptedException _) {
            log.accept("the next run goes on with the batches in " + leftovers.spool());
            Thread.currentThread().interrupt();
        } finally {
            if (saved.get() > 0)
                log.accept(saved + " rows that an earlier run left in " + leftovers.spool() + " are now at their site");
        }
    }
}
