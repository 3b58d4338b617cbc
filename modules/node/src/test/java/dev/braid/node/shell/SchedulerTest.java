package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop.Priority;
import java.lang.ref.WeakReference;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    private static final long HOUR_NANOS = 3_600_000_000_000L;

    private final Scheduler scheduler = new Scheduler(1);
    private final BlockingQueue<String> done = new LinkedBlockingQueue<>();

    @AfterEach
    void close() {
        scheduler.close();
    }

    @Test
    void aQueryStepsAsideUntilAProtectedOneIsDone() throws InterruptedException {
        scheduler.tick(System.nanoTime() + HOUR_NANOS);
        var worker = new CompletableFuture<Thread>();
        var outranked = new CompletableFuture<Void>();
        scheduler.execute(Priority.QUERY, () -> {
            worker.complete(Thread.currentThread());
            outranked.join();
            scheduler.yieldCpu();
            done.add("query");
        });
        Thread query = worker.join();
        scheduler.execute(Priority.PROTECTED_QUERY, () -> {
            outranked.complete(null);
            while (query.getState() != Thread.State.TIMED_WAITING) Thread.yield();
            done.add("protected");
        });
        assertThat(done.take() + " " + done.take()).isEqualTo("protected query");
    }

    @Test
    void onOneCoreQueriesWaitForALoopThatIsBehindAndParsingDoesNot() throws InterruptedException {
        scheduler.tick(System.nanoTime() - HOUR_NANOS);
        scheduler.execute(Priority.PROTECTED_QUERY, () -> done.add("query"));
        scheduler.execute(Priority.INGEST, () -> done.add("parse"));
        assertThat(done.take()).isEqualTo("parse");
        done.add("loop");
        scheduler.tick(System.nanoTime() + HOUR_NANOS);
        assertThat(done.take() + " " + done.take()).isEqualTo("loop query");
    }

    @Test
    void anIdleThreadKeepsNothingOfItsLastTask() throws InterruptedException {
        scheduler.tick(System.nanoTime() + HOUR_NANOS);
        WeakReference<byte[]> input = runWithInput();
        done.take();
        for (int tries = 0; tries < 200 && input.get() != null; tries++) {
            Thread.sleep(20);
            System.gc();
        }
        assertThat(input.get()).isNull();
    }

    private WeakReference<byte[]> runWithInput() {
        var input = new byte[16];
        scheduler.execute(Priority.INGEST, () -> done.add("parsed " + input.length));
        return new WeakReference<>(input);
    }
}
