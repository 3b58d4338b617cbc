package dev.braid.history.sites;

import dev.braid.history.job.Effort;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.store.Scratch;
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
public final class PartServer implements AutoCloseable {
    /** The longest that a reply to an order is held back. */
    static final Duration POLL_TIME = Duration.ofMillis(500);

    private static final Duration LEASE = Duration.ofSeconds(30);
    private static final int MOST_ORDERS = 128;

    private static final class Work {
        final Effort effort = new Effort();
        final CompletableFuture<Path> result = new CompletableFuture<>();
        final CountDownLatch ended = new CountDownLatch(1);
        volatile long askedAtNanos = System.nanoTime();
    }

    private final PartMaker maker;
    private final Map<Long, Work> works = new ConcurrentHashMap<>();
    private final ExecutorService threads;

    public PartServer(PeerRequests calls, PartMaker maker) {
        this.maker = maker;
        threads = Executors.newCachedThreadPool(
                task -> Thread.ofPlatform().daemon().name("question-part").unstarted(() -> {
                    maker.logs().yieldToLiveWork().run();
                    task.run();
                }));
        calls.serve(PeerRequests.Kind.PART, (in, reply) -> take(PartRequest.read(in), reply));
        calls.downloads.serve(PeerRequests.Kind.PART_BYTES, name -> resultOf(name.i64()));
        calls.serve(PeerRequests.Kind.PART_END, (in, _) -> end(in.i64()));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void take(PartRequest order, Consumer<WireWriter> reply) {
        Work known = works.get(order.id());
        if (known == null && works.size() >= MOST_ORDERS) {
            reply.accept(refusal(Engines.busy()));
            return;
        }
        Work work = known == null ? begin(order) : known;
        work.askedAtNanos = System.nanoTime();
        work.result
                .copy()
                .orTimeout(POLL_TIME.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> reply.accept(stateOf(work)));
    }

    private static WireWriter stateOf(Work work) {
        return switch (work.result.state()) {
            case RUNNING ->
                new WireWriter()
                        .u8(PartRequest.State.WORKING.ordinal())
                        .i64(Double.doubleToLongBits(work.effort.progress()));
            case SUCCESS ->
                new WireWriter()
                        .u8(PartRequest.State.READY.ordinal())
                        .varint(work.result.resultNow().toFile().length());
            case FAILED, CANCELLED -> refusal((Unanswered) work.result.exceptionNow());
        };
    }

    private static WireWriter refusal(Unanswered refusal) {
        return new WireWriter()
                .u8(PartRequest.State.REFUSED.ordinal())
                .u8(refusal.why().ordinal())
                .text(refusal.reason());
    }

    private Work begin(PartRequest order) {
        var work = new Work();
        works.put(order.id(), work);
        threads.execute(() -> run(order, work));
        endWhenForgotten(order.id());
        return work;
    }

    private void run(PartRequest order, Work work) {
        try (Scratch scratch = maker.archives().newScratch()) {
            work.result.complete(maker.make(order, maker.awaitSeals(order, work.effort), scratch, work.effort));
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
