package dev.braid.node.shell;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for calls that block, which exist only while they have work. Callers bound how many tasks they have waiting. */
final class WorkerPool {
    private static final long IDLE_SECONDS = 30;

    private final ThreadPoolExecutor executor;

    WorkerPool(String name, int threads) {
        executor = new ThreadPoolExecutor(
                threads,
                threads,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name + "-", 1).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.allowCoreThreadTimeOut(true);
    }

    void execute(Runnable task) {
        executor.execute(task);
    }

    /** Interrupts nothing, since an interrupt closes the file that a thread is using. */
    void close() {
        executor.shutdown();
    }
}
