package dev.braid.history.sites;

import dev.braid.history.job.Effort;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Scratch;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes other nodes' orders, and holds each result until it has been fetched. An order that nobody asks after is dropped. */
public final class OrderServer implements AutoCloseable {
    /** The longest that a reply to an order is held back. */
    static final Duration POLL_TIME = Duration.ofMillis(500);

    private static final Duration LEASE = Duration.ofSeconds(30);
    private static final int MOST_ORDERS = 128;

    /** Makes the file that one kind of order asks for, in the scratch directory. */
    public interface Maker {
        Path make(WireReader wish, Scratch scratch, Effort effort) throws IOException, InterruptedException;
    }

    private static final class Work {
        final Effort effort = new Effort();
        final CompletableFuture<Path> result = new CompletableFuture<>();
        final CountDownLatch ended = new CountDownLatch(1);
        volatile long askedAtNanos = System.nanoTime();
    }

    private final PeerRequests calls;
    private final Archives archives;
    private final Map<Long, Work> works = new ConcurrentHashMap<>();
    private final ExecutorService threads;

    public OrderServer(PeerRequests calls, Archives archives, Runnable yieldToLiveWork) {
        this.calls = calls;
        this.archives = archives;
        threads = Executors.newCachedThreadPool(
                task -> Thread.ofPlatform().daemon().name("question-part").unstarted(() -> {
                    yieldToLiveWork.run();
                    task.run();
                }));
        calls.downloads.serve(PeerRequests.Kind.ORDER_BYTES, name -> resultOf(name.i64()));
        calls.serve(PeerRequests.Kind.ORDER_END, (in, _) -> end(in.i64()));
    }

    public void serve(PeerRequests.Kind kind, Maker maker) {
        calls.serve(kind, (in, reply) -> take(in.i64(), maker, in, reply));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void take(long id, Maker maker, WireReader wish, Consumer<WireWriter> reply) {
        Work known = works.get(id);
        if (known == null && works.size() >= MOST_ORDERS) {
            reply.accept(refusal(Engines.busy()));
            return;
        }
        Work work = known == null ? begin(id, maker, wish) : known;
        work.askedAtNanos = System.nanoTime();
        work.result
                .copy()
                .orTimeout(POLL_TIME.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> reply.accept(stateOf(work)));
    }

    private static WireWriter stateOf(Work work) {
        return switch (work.result.state()) {
            case RUNNING ->
                new WireWriter().u8(Order.State.WORKING.ordinal()).i64(Double.doubleToLongBits(work.effort.progress()));
            case SUCCESS ->
                new WireWriter()
                        .u8(Order.State.READY.ordinal())
                        .varint(work.result.resultNow().toFile().length());
            case FAILED, CANCELLED -> refusal((Unanswered) work.result.exceptionNow());
        };
    }

    private static WireWriter refusal(Unanswered refusal) {
        return new WireWriter()
                .u8(Order.State.REFUSED.ordinal())
                .u8(refusal.why().ordinal())
                .text(refusal.reason());
    }

    private Work begin(long id, Maker maker, WireReader wish) {
        var work = new Work();
        works.put(id, work);
        threads.execute(() -> run(maker, wish, work));
        endWhenForgotten(id);
        return work;
    }

    private void run(Maker maker, WireReader wish, Work work) {
        try (Scratch scratch = archives.newScratch()) {
            work.result.complete(maker.make(wish, scratch, work.effort));
            work.ended.await();
        } catch (Unanswered refusal) {
            work.result.completeExceptionally(refusal);
        } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
            work.result.completeExceptionally(new Unanswered(Cause.UNAVAILABLE, "it can't read its rows: " + e));
        }
    }

    private @Nullable Path resultOf(long id) {
        if (!(works.get(id) instanceof Work work) || work.result.state() != Future.State.SUCCESS) return null;
        work.askedAtNanos = System.nanoTime();
        return work.result.resultNow();
    }

    private void endWhenForgotten(long id) {
        if (!(works.get(id) instanceof Work work)) return;
        long leftNanos = work.askedAtNanos + LEASE.toNanos() - System.nanoTime();
        if (leftNanos <= 0) end(id);
        else CompletableFuture.delayedExecutor(leftNanos, TimeUnit.NANOSECONDS).execute(() -> endWhenForgotten(id));
    }

    private void end(long id) {
        if (!(works.remove(id) instanceof Work work)) return;
        work.effort.cancel();
        work.ended.countDown();
    }
}
