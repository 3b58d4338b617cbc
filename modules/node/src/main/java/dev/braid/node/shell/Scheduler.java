package dev.braid.node.shell;

import dev.braid.operators.function.FunctionCalls;
import dev.braid.platform.Loop.Priority;
import dev.braid.platform.RunQueue;
import dev.braid.platform.RunQueue.Running;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs offloaded tasks on threads, in the order that a {@link RunQueue} gives. Any thread may call it. */
final class Scheduler {
    /** How often a task that has stepped aside looks whether it may go on. */
    private static final long YIELD_NANOS = 2_000_000;

    /** A loop whose timers are this late has more to do than its share of a core allows. */
    private static final long LOOP_BEHIND_NANOS = 10_000_000;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final ExecutorService workers = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("worker-", 1).factory());

    /** For unprotected queries and the background. The kernel runs these last, so they also give way to the compilers and to other nodes on the machine. */
    private final ExecutorService nicedWorkers = Executors.newCachedThreadPool(
            task -> Thread.ofPlatform().daemon().name("niced-worker").unstarted(() -> {
                Niceness.lowerThisThread();
                task.run();
            }));

    /** Starts urgent work for a niced thread, which would hand its niceness on to any thread that it made. */
    private final ThreadPoolExecutor dispatcher = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("dispatcher").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    @SuppressWarnings("ThreadLocalUsage") // A node has one scheduler.
    private final ThreadLocal<Running<Runnable>> current = new ThreadLocal<>();

    private final RunQueue<Runnable> queue;
    private volatile boolean closed;
    private long loopDueNanos;

    Scheduler(int cores) {
        queue = new RunQueue<>(cores, System.nanoTime());
    }

    synchronized void execute(Priority priority, Runnable task) {
        queue.add(priority, task);
        dispatch();
    }

    /**
     * The loop calls this while there are tasks, and promises its next call. Its own work is the most urgent of all, so
     * when that call is late, tasks that share its core step aside.
     */
    synchronized void tick(long nextTickNanos) {
        loopDueNanos = nextTickNanos;
        dispatch();
    }

    private void dispatch() {
        while (!closed) {
            Running<Runnable> next = queue.next(System.nanoTime());
            if (next == null) break;
            start(next);
        }
    }

    private static boolean isNiced(Running<Runnable> turn) {
        return turn.priority().compareTo(Priority.QUERY) >= 0;
    }

    private void start(Running<Runnable> turn) {
        if (isNiced(turn)) {
            dispatcher.prestartCoreThread();
            nicedWorkers.execute(() -> workNiced(turn));
        } else workers.execute(() -> work(turn));
    }

    synchronized void measured(double load) {
        queue.measured(load, System.nanoTime());
    }

    void yieldCpu() {
        Running<Runnable> turn = current.get();
        while (turn != null && !closed && isOutranked(turn)) LockSupport.parkNanos(YIELD_NANOS);
    }

    /** Interrupts nothing, since an interrupt closes the file that a thread is using. */
    synchronized void close() {
        closed = true;
        workers.shutdown();
        nicedWorkers.shutdown();
        dispatcher.shutdown();
    }

    private synchronized boolean isOutranked(Running<Runnable> turn) {
        long now = System.nanoTime();
        turn.alive(now);
        return queue.isOutranked(turn.priority(), now)
                || (turn.priority() != Priority.INGEST
                        && queue.fillsEveryCore()
                        && now - loopDueNanos > LOOP_BEHIND_NANOS);
    }

    private void work(Running<Runnable> first) {
        for (Running<Runnable> turn = first; turn != null; ) {
            run(turn);
            turn = finish(turn, 0);
            if (turn != null && isNiced(turn)) {
                startUnlessClosed(turn);
                return;
            }
        }
    }

    /** With what other processes have spent on the calling thread's Java functions. */
    long threadCpuNanos() {
        return threads.getCurrentThreadCpuTime() + FunctionCalls.threadCpuNanos();
    }

    private void workNiced(Running<Runnable> turn) {
        long before = threadCpuNanos();
        run(turn);
        long cpuNanos = threadCpuNanos() - before;
        dispatcher.execute(() -> {
            if (finish(turn, cpuNanos) instanceof Running<Runnable> next) startUnlessClosed(next);
        });
    }

    private synchronized void startUnlessClosed(Running<Runnable> turn) {
        if (!closed) start(turn);
    }

    private void run(Running<Runnable> turn) {
        current.set(turn);
        yieldCpu();
        turn.task().run();
        // An idle thread would keep all that the task refers to.
        current.remove();
    }

    private synchronized @Nullable Running<Runnable> finish(Running<Runnable> turn, long cpuNanos) {
        queue.finished(turn, cpuNanos);
        Running<Runnable> next = closed ? null : queue.next(System.nanoTime());
        dispatch();
        return next;
    }
}
