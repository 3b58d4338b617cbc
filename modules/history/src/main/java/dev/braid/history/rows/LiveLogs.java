package dev.braid.history.rows;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.link.OnLoop;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.ingest.SealedLog;
import dev.braid.platform.NodeClock;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that history needs of ingest.
 *
 * @param log of a trio, if this node is a member
 * @param isReady whether the catalog is current, and this node has merged with a trio since it started
 * @param standsApart see {@link dev.braid.ingest.Ingest#standsApart}
 * @param yieldToLiveWork lowers the calling thread's priority for good
 */
public record LiveLogs(
        Executor loop,
        NodeId self,
        LongSupplier machine,
        Supplier<@Nullable Catalog> catalog,
        Function<String, @Nullable SealedLog> log,
        Predicate<String> isReady,
        Predicate<String> standsApart,
        ArrivalCheck arrivals,
        NodeClock clock,
        Runnable yieldToLiveWork) {
    private static final int MOST_WINDOWS_IN_A_READ = 64;
    private static final long MOST_BYTES_IN_A_READ = 2 << 20;

    /** Even a window with no rows of the stream costs the loop a look at all of the trio's batches. */
    private static final long MOST_NANOS_IN_A_READ = 2_000_000;

    /** See {@link dev.braid.ingest.Ingest#mayAwaitArrivals}. */
    public interface ArrivalCheck {
        void mayAwaitArrivals(String trio, String stream, Consumer<Boolean> reply);
    }

    public boolean mayAwaitArrivals(RowPast past) throws IOException, InterruptedException {
        return OnLoop.<Boolean>await(
                loop,
                reply -> arrivals.mayAwaitArrivals(
                        past.trio().name(), past.stream().name(), reply::complete));
    }

    /** See {@link SealedLog#awaitsFormerLateBatches}. */
    public boolean awaitsFormerLateBatches(RowPast past) throws IOException, InterruptedException {
        return OnLoop.<Boolean>await(
                loop,
                reply -> reply.complete(
                        log.apply(past.trio().name()) instanceof SealedLog sealed && sealed.awaitsFormerLateBatches()));
    }

    /** Whether a window has ended and is not sealed, so that the loop may have more urgent work than old windows. */
    boolean isSealing(RowPast past) throws IOException, InterruptedException {
        return OnLoop.<Boolean>await(
                loop,
                reply -> reply.complete(log.apply(past.trio().name()) instanceof SealedLog sealed
                        && sealed.sealedBefore() < Windows.of(clock.millis())));
    }

    /** Whether this node is a member that is not ready yet. */
    boolean isStarting(String trio) throws IOException, InterruptedException {
        return OnLoop.<Boolean>await(loop, reply -> reply.complete(log.apply(trio) != null && !isReady.test(trio)));
    }

    /** Two keepers on one machine hold only one copy, so the third member is then a keeper too. Call on the loop. */
    boolean isKeeper(Trio trio) {
        return RowPast.keepersOf(trio).contains(self) || standsApart.test(trio.name());
    }

    /** Of the trios that are ready here. It waits for the loop. */
    public Map<Shelf, RowPast> pasts() throws IOException, InterruptedException {
        return OnLoop.await(loop, reply -> reply.complete(look()));
    }

    /** Some first windows of a span. None if the log doesn't have the very first. It may have to wait for a peer. */
    CompletableFuture<List<SealedLog.SealedWindow>> read(RowPast past, Span span) {
        var reply = new CompletableFuture<List<SealedLog.SealedWindow>>();
        loop.execute(() -> readOn(past, span, new ArrayList<>(), 0, System.nanoTime(), reply));
        return reply;
    }

    private void readOn(
            RowPast past,
            Span left,
            List<SealedLog.SealedWindow> windows,
            long bytes,
            long sinceNanos,
            CompletableFuture<List<SealedLog.SealedWindow>> reply) {
        SealedLog sealed = log.apply(past.trio().name());
        boolean isFull = windows.size() == MOST_WINDOWS_IN_A_READ
                || bytes >= MOST_BYTES_IN_A_READ
                || (!windows.isEmpty() && System.nanoTime() - sinceNanos > MOST_NANOS_IN_A_READ);
        if (sealed == null || isFull || !left.before(sealed.sealedBefore()).hasWindows()) {
            reply.complete(windows);
            return;
        }
        sealed.readWithArrivals(
                left.from(),
                past.stream().name(),
                window -> {
                    windows.add(window);
                    long more = Stream.concat(
                                    window.batches().stream(),
                                    window.arrivals().stream().map(LateRows::batch))
                            .mapToLong(Batch::size)
                            .sum();
                    readOn(past, left.since(window.window() + 1), windows, bytes + more, sinceNanos, reply);
                },
                () -> reply.complete(windows));
    }

    private Map<Shelf, RowPast> look() {
        var pasts = new LinkedHashMap<Shelf, RowPast>();
        if (!(catalog.get() instanceof Catalog now)) return pasts;
        for (Trio trio : now.topology().trios()) {
            if (!(log.apply(trio.name()) instanceof SealedLog sealed) || !isReady.test(trio.name())) continue;
            for (String name : now.topology().site(trio.site()).streams())
                if (now.findStream(name) instanceof StreamDefinition stream)
                    pasts.put(
                            new Shelf(name, trio.name()), RowPast.of(now, stream, trio, isKeeper(trio), sealed, clock));
        }
        return pasts;
    }
}
