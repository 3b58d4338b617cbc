package dev.braid.history.sites;

import dev.braid.history.link.OnLoop;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What an answer may not take from one node's own catalog and clock. Each call waits for the loop. */
public record LiveCluster(
        Executor loop,
        Consumer<Consumer<Boolean>> catalogCheck,
        BiConsumer<String, Consumer<Long>> siteClock,
        Consumer<LongConsumer> checkedClock) {
    /** Whether this node's catalog now has every change that was made before the call. */
    public boolean confirmCatalog() throws IOException, InterruptedException {
        return OnLoop.<Boolean>await(loop, reply -> catalogCheck.accept(reply::complete));
    }

    public long nowMillis() throws IOException, InterruptedException {
        return OnLoop.<Long>await(loop, reply -> checkedClock.accept(reply::complete));
    }

    long presentWindowAt(String trio) throws IOException, InterruptedException {
        return Windows.of(OnLoop.<Long>await(loop, reply -> siteClock.accept(trio, reply::complete)));
    }
}
