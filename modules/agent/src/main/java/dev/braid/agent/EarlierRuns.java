package dev.braid.agent;

import dev.braid.client.Leftovers;
import dev.braid.client.Nodes;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends what this source's earlier runs left in spools that this run can't take for its own. */
final class EarlierRuns {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Thread thread;

    EarlierRuns(List<Leftovers> spools, Nodes nodes, String stream, Consumer<String> log) {
        thread = Thread.startVirtualThread(() -> spools.forEach(each -> send(each, nodes, stream, log)));
    }

    void finish() throws InterruptedException {
        if (!thread.join(PATIENCE)) thread.interrupt();
        thread.join();
    }

    private static void send(Leftovers leftovers, Nodes nodes, String stream, Consumer<String> log) {
        var saved = new AtomicLong();
        try {
            leftovers.send(nodes, stream, (_, receipt) -> saved.addAndGet(receipt.saved()));
        } catch (IOException | MalformedException e) {
            log.accept("an earlier run's batches stay in " + leftovers.spool() + ": " + e.getMessage());
        } catch (InterruptedException _) {
            log.accept("the next run goes on with the batches in " + leftovers.spool());
            Thread.currentThread().interrupt();
        }
        if (saved.get() > 0)
            log.accept(saved + " rows that an earlier run left in " + leftovers.spool() + " are now at their site");
    }
}
