package dev.braid.node.shell;

import dev.braid.platform.Beat;
import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.platform.NodeClock;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The real loop. It also serves the node's sockets, so a small batch goes from request to datagram on one thread. A pass
 * handles ready sockets, then other threads' results, then timers, then deferred tasks, and last sends the datagrams.
 */
public final class NettyLoop implements Loop, AutoCloseable {
    /** Tasks that keep deferring others get this long before the sockets are served again. */
    private static final long DEFERRED_SLICE_NANOS = 1_000_000;

    /** The same for other threads' tasks, which a flood of requests on client loops would never let run out. */
    private static final long TASK_SLICE_NANOS = 10_000_000;

    /** A transfer that moves this often is never held. */
    private static final long HURRY_NANOS = 20_000_000;

    /** How often the scheduler hears from the loop while there are tasks. */
    private static final long TICK_NANOS = 10_000_000;

    private static final long LEAST_SHARE_NANOS = 50_000_000;

    private record Moment(long nanos, long wallMillis) {}

    private final Thread thread;
    private final boolean isNodesOwn;
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Sockets sockets;
    private final ManualIoEventLoop io;
    private final Consumer<Throwable> fatal;
    private final Queue<Runnable> deferred = new ArrayDeque<>();
    private final Timers timers = new Timers();
    private final Scheduler scheduler;
    private final Heap heap;
    private final NodeClock clock;
    private final LoadMeter loadMeter = new LoadMeter(Path.of("/"));
    private final RandomGenerator random = new BufferedRandom(new SecureRandom());
    private final PassPacer pacer = new PassPacer(System.nanoTime());
    private Runnable endOfPass = () -> {};
    private Runnable afterSample = () -> {};
    private @Nullable Timer schedulerTick;
    private @Nullable Moment moment;
    private int offloaded;
    private int markers;
    private @Nullable ClientGate gate;
    private @Nullable Timer endOfHold;
    private long hurriedUntilNanos = System.nanoTime();
    private volatile double load;
    private volatile long ownCpuNanos;

    /** Netty logs an exception and carries on, so every callback here is guarded, and {@code fatal} gets what escapes. */
    public NettyLoop(Sockets sockets, Consumer<Throwable> fatal) {
        this("loop", sockets, fatal, null);
        execute(this::sampleLoad);
    }

    private NettyLoop(String name, Sockets sockets, Consumer<Throwable> fatal, @Nullable NettyLoop nodes) {
        this.sockets = sockets;
        this.fatal = fatal;
        isNodesOwn = nodes == null;
        scheduler = nodes == null ? new Scheduler(cores()) : nodes.scheduler;
        heap = nodes == null ? new Heap(Runtime.getRuntime().maxMemory()) : nodes.heap;
        clock = nodes == null ? new NodeClock(System::currentTimeMillis, System::nanoTime) : nodes.clock;
        thread = new FastThreadLocalThread(this::run, name);
        io = new ManualIoEventLoop(
                thread, sockets == Sockets.EPOLL ? loop -> gate = new ClientGate(loop) : sockets.ioHandler());
        thread.start();
    }

    /** Starts a loop that shares this one's workers. */
    public NettyLoop startAnother(String name) {
        return new NettyLoop(name, sockets, fatal, this);
    }

    public EventLoop eventLoop() {
        return io;
    }

    /** The CPU time that its thread has used. Any thread may ask. */
    public long cpuNanos() {
        return threads.getThreadCpuTime(thread.threadId());
    }

    /** The task runs once a second, when the loop is awake anyway. */
    public void afterEachSample(Runnable task) {
        afterSample = task;
    }

    public Sockets sockets() {
        return sockets;
    }

    @Override
    public void execute(Runnable task) {
        if (!io.isShuttingDown()) io.execute(() -> guard(task));
    }

    @Override
    public long nanos() {
        return heldMoment() instanceof Moment held ? held.nanos : System.nanoTime();
    }

    @Override
    public void atOneMoment(Runnable task) {
        Moment outer = moment;
        moment = new Moment(nanos(), wallMillis());
        try {
            task.run();
        } finally {
            moment = outer;
        }
    }

    @Override
    public long threadCpuNanos() {
        return scheduler.threadCpuNanos();
    }

    @Override
    public long wallMillis() {
        return heldMoment() instanceof Moment held ? held.wallMillis : clock.millis();
    }

    @Override
    public NodeClock clock() {
        return clock;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return timers.add(System.nanoTime(), delayNanos, task);
    }

    @Override
    public void afterPendingInput(Runnable task) {
        markers++;
        endHold();
        Runnable passed = () -> {
            markers--;
            task.run();
        };
        Loop.super.afterPendingInput(() -> {
            if (gate == null) passed.run();
            else gate.afterReadyClients(() -> defer(passed));
        });
    }

    @Override
    public void defer(Runnable task) {
        deferred.add(task);
    }

    @Override
    public void holdClientsUntil(long nanos) {
        long now = System.nanoTime();
        if (gate == null || gate.isBehind() || now - hurriedUntilNanos < 0 || markers > 0) return;
        if (endOfHold != null) endOfHold.cancel();
        gate.setOpen(false);
        endOfHold = schedule(nanos - now, this::serveHeldClients);
    }

    @Override
    public void readClients(Runnable then) {
        defer(() -> {
            serveHeldClients();
            defer(then);
        });
    }

    @Override
    public void hurryClients() {
        hurriedUntilNanos = System.nanoTime() + HURRY_NANOS;
        endHold();
    }

    /** Says whose connections may be held. */
    public void clientsUse(int port) {
        if (gate != null) gate.guard(port);
    }

    @Override
    public <T> void offload(Priority priority, Supplier<T> work, Consumer<T> done) {
        if (offloaded++ == 0 && isNodesOwn) tickScheduler();
        scheduler.execute(priority, reporting(work, result -> {
            if (--offloaded == 0 && schedulerTick != null) schedulerTick.cancel();
            if (priority == Priority.BACKGROUND) pacer.startAfresh();
            done.accept(result);
        }));
    }

    /** For work that waits, for a disk or a name server, and so needs no core. */
    <T> void offload(WorkerPool pool, Supplier<T> work, Consumer<T> done) {
        pool.execute(reporting(work, done));
    }

    @Override
    public void executeAndWait(Runnable task) {
        var done = new CountDownLatch(1);
        execute(() -> {
            task.run();
            done.countDown();
        });
        try {
            if (!io.inEventLoop()) done.await(1, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void yieldCpu() {
        scheduler.yieldCpu();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Heap heap() {
        return heap;
    }

    @Override
    public long ownCpuNanos() {
        return ownCpuNanos;
    }

    @Override
    public double load() {
        return load;
    }

    @Override
    public int threadsFor(long cpuNanos) {
        return Math.clamp(cpuNanos / LEAST_SHARE_NANOS, 1, Math.max(1, cores() - 1));
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    public void awaitStop() {
        io.terminationFuture().awaitUninterruptibly();
    }

    /** Closes the sockets too. */
    @Override
    public void close() {
        if (isNodesOwn) scheduler.close();
        stop();
        awaitStop();
    }

    /** Has it end, without waiting for that. */
    public void stop() {
        io.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    void atEndOfPass(Runnable task) {
        endOfPass = task;
    }

    void fail(Throwable cause) {
        if (!io.isShuttingDown()) fatal.accept(cause);
    }

    private <T> Runnable reporting(Supplier<T> work, Consumer<T> done) {
        return () -> guard(() -> {
            T result = work.get();
            execute(() -> done.accept(result));
        });
    }

    private @Nullable Moment heldMoment() {
        return Thread.currentThread().equals(thread) ? moment : null;
    }

    private void serveHeldClients() {
        if (gate == null || endOfHold == null) return;
        endHold();
        gate.serveClients();
    }

    private void endHold() {
        if (gate == null || endOfHold == null) return;
        endOfHold.cancel();
        endOfHold = null;
        gate.setOpen(true);
    }

    private void tickScheduler() {
        scheduler.tick(nanos() + TICK_NANOS);
        schedulerTick = schedule(TICK_NANOS, this::tickScheduler);
    }

    /** A sample spans a whole window, since work comes in a burst at each one's end. */
    private void sampleLoad() {
        load = loadMeter.sample(System.nanoTime());
        ownCpuNanos = (long) (1e9 * loadMeter.sampleOwnCores(System.nanoTime()));
        scheduler.measured(load);
        afterSample.run();
        schedule(Beat.nanosToNext(this), this::sampleLoad);
    }

    private void guard(Runnable task) {
        try {
            task.run();
        } catch (Throwable cause) {
            fail(cause);
        }
    }

    private void run() {
        Runnable pass = this::pass;
        while (!io.isTerminated()) guard(pass);
    }

    private void pass() {
        long sleepNanos = deferred.isEmpty() ? timers.sleepNanos(System.nanoTime()) : 0;
        if (sleepNanos == 0) io.runNow(TASK_SLICE_NANOS);
        else io.run(sleepNanos, TASK_SLICE_NANOS);
        timers.runDue(System.nanoTime());
        if (!deferred.isEmpty()) runDeferred();
        endOfPass.run();
        if (deferred.isEmpty()) rest();
    }

    private void rest() {
        long now = System.nanoTime();
        long restNanos = pacer.restNanos(now);
        if (restNanos > 0) LockSupport.parkNanos(Math.min(restNanos, timers.sleepNanos(now)));
    }

    private void runDeferred() {
        long start = System.nanoTime();
        do {
            for (int waiting = deferred.size(); waiting > 0; waiting--)
                deferred.remove().run();
        } while (!deferred.isEmpty() && System.nanoTime() - start < DEFERRED_SLICE_NANOS);
    }
}
