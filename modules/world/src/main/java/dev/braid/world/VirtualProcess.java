package dev.braid.world;

import dev.braid.platform.Connections;
import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.platform.Network;
import dev.braid.platform.NodeClock;
import dev.braid.platform.RunQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One start of a machine's program: its loop and its socket. */
final class VirtualProcess implements Loop, Network {
    /** What a socket's buffer holds while the process is paused or busy. */
    private static final int BUFFERED_DATAGRAMS = 2000;

    /** Events this close together count as one pass of the loop. */
    private static final long PASS_NANOS = 20_000;

    private static final long SLICE_NANOS = 3_000_000, DISPATCH_NANOS = 10_000_000, LOAD_SAMPLE_NANOS = 1_000_000_000;

    private final World world;
    private final Machine machine;
    private final Heap heap;
    private final NodeClock clock;
    private final SplittableRandom random;
    private final SplittableRandom programRandom;
    private final long nanosOrigin;
    private final List<Runnable> heldTasks = new ArrayList<>();
    private final List<byte[]> heldDatagrams = new ArrayList<>();
    private Receiver receiver = (_, _, _) -> {};
    private final Queue<Runnable> ready = new ArrayDeque<>();
    private final RunQueue<Supplier<Work>> runQueue;
    private long busyUntilNanos;

    private long sampledAtNanos;
    private long usedNanos;
    private double measuredLoad;
    private int readyDatagrams;
    private boolean dispatching;
    private long workBeganAgoNanos;
    /** How long the offloaded work that is running has taken so far, by the world's CPU clock. */
    private @Nullable LongSupplier timedWork;

    /** The total of such work, which is charged slice by slice and not to the event that began it. */
    private long timedWorkNanos;

    private boolean paused;
    private boolean ended;

    final Map<Integer, VirtualConnections> connectionsByLoop = new HashMap<>();
    final VirtualHost host;

    private record Work(long nanos, Runnable finish) {}

    VirtualProcess(World world, Machine machine, SplittableRandom random) {
        this.world = world;
        this.machine = machine;
        this.random = random;
        host = new VirtualHost(machine, this);
        heap = new Heap(machine.heapBytes.getAsLong());
        clock = new NodeClock(machine::wallMillis, world::nanos);
        programRandom = random.split();
        nanosOrigin = random.nextLong(1L << 40, 1L << 50);
        runQueue = new RunQueue<>(1, world.nanos());
        sampledAtNanos = world.nanos();
    }

    private final class Task implements Timer, Runnable {
        private @Nullable Runnable body;

        Task(Runnable body) {
            this.body = body;
        }

        @Override
        public void run() {
            if (body != null) whenFree(this::runNow);
        }

        private void runNow() {
            if (ended || body == null) return;
            world.label(machine.name());
            if (paused) heldTasks.add(this);
            else runCharged(body);
        }

        @Override
        public void cancel() {
            body = null;
        }
    }

    @Override
    public long nanos() {
        long ago = workBeganAgoNanos;
        workBeganAgoNanos = 0;
        return nanosOrigin + world.nanos() - ago + (timedWork == null ? 0 : timedWork.getAsLong());
    }

    @Override
    public NodeClock clock() {
        return clock;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable body) {
        var task = new Task(body);
        world.afterNanos(delayNanos, task);
        return task;
    }

    @Override
    public void defer(Runnable task) {
        schedule(PASS_NANOS, task);
    }

    /** Work runs at the moment when it ends, but its first look at the clock shows when it began. */
    @Override
    public <T> void offload(Priority priority, Supplier<T> work, Consumer<T> done) {
        if (world.cpuClock instanceof LongSupplier clock) {
            runQueue.add(priority, () -> timed(clock, work, done));
            defer(this::dispatch);
            return;
        }
        long takesNanos = machine.extraWorkNanos + random.nextLong(1 + machine.workNanos);
        Runnable finish = () -> {
            workBeganAgoNanos = takesNanos;
            T result = work.get();
            workBeganAgoNanos = 0;
            done.accept(result);
        };
        if (costs().equals(CpuCosts.FREE)) schedule(takesNanos, finish);
        else {
            runQueue.add(priority, () -> new Work(takesNanos, finish));
            dispatch();
        }
    }

    private void runCharged(Runnable event) {
        if (!(world.cpuClock instanceof LongSupplier clock)) {
            event.run();
            return;
        }
        long began = clock.getAsLong() - timedWorkNanos;
        event.run();
        charge(clock.getAsLong() - timedWorkNanos - began);
    }

    /** Such work runs as its turn begins, since only that tells how long it takes. */
    private <T> Work timed(LongSupplier clock, Supplier<T> work, Consumer<T> done) {
        long began = clock.getAsLong();
        timedWork = () -> clock.getAsLong() - began;
        T result = work.get();
        timedWork = null;
        long tookNanos = clock.getAsLong() - began;
        timedWorkNanos += tookNanos;
        return new Work(tookNanos, () -> done.accept(result));
    }

    private void dispatch() {
        for (RunQueue.Running<Supplier<Work>> turn; (turn = runQueue.next(world.nanos())) != null; ) {
            Work work = turn.task().get();
            slice(turn, work, work.nanos());
        }
        if (dispatching || !runQueue.hasWaiting()) return;
        dispatching = true;
        schedule(DISPATCH_NANOS, () -> {
            dispatching = false;
            dispatch();
        });
    }

    /** Offloaded work takes turns on the core with the loop's events. */
    private void slice(RunQueue.Running<Supplier<Work>> turn, Work work, long leftNanos) {
        schedule(0, () -> {
            turn.alive(world.nanos());
            charge(Math.min(leftNanos, SLICE_NANOS));
            if (leftNanos > SLICE_NANOS) slice(turn, work, leftNanos - SLICE_NANOS);
            else
                schedule(0, () -> {
                    runQueue.finished(turn, work.nanos());
                    work.finish().run();
                    dispatch();
                });
        });
    }

    void charge(long cpuNanos) {
        if (cpuNanos == 0) return;
        long nanos = (long) ((double) cpuNanos / (1 - machine.withheld));
        busyUntilNanos = Math.max(busyUntilNanos, world.nanos()) + nanos;
        usedNanos += nanos;
        machine.chargedNanos += nanos;
        long sampleNanos = busyUntilNanos - sampledAtNanos;
        if (sampleNanos < LOAD_SAMPLE_NANOS) return;
        measuredLoad = (double) usedNanos / (double) sampleNanos;
        runQueue.measured(load(), world.nanos());
        sampledAtNanos = busyUntilNanos;
        usedNanos = 0;
    }

    CpuCosts costs() {
        return machine.costs;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Events wait in order while the loop is busy with what it was charged. */
    private void whenFree(Runnable event) {
        if (ready.isEmpty() && busyUntilNanos <= world.nanos()) event.run();
        else if (ready.add(event) && ready.size() == 1)
            world.afterNanos(busyUntilNanos - world.nanos(), this::runReady);
    }

    private void runReady() {
        ready.element().run();
        ready.remove();
        if (!ready.isEmpty()) world.afterNanos(busyUntilNanos - world.nanos(), this::runReady);
    }

    @Override
    public RandomGenerator random() {
        return programRandom;
    }

    @Override
    public int threadsFor(long cpuNanos) {
        return machine.threads;
    }

    @Override
    public Heap heap() {
        return heap;
    }

    @Override
    public double load() {
        return Math.min(1, machine.load + measuredLoad);
    }

    @Override
    public void listen(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void send(String address, byte[] buffer, int offset, int length) {
        if (length > MAX_DATAGRAM_BYTES) throw new IllegalArgumentException("a datagram of " + length + " bytes");
        charge(costs().datagramNanos(length));
        if (!ended) world.network().send(machine, address, Arrays.copyOfRange(buffer, offset, offset + length));
    }

    @Override
    public Connections connections() {
        return connectionsFor(this, 1);
    }

    Connections connectionsFor(Loop loop, int number) {
        return connectionsByLoop.computeIfAbsent(
                number, _ -> new VirtualConnections(world, machine, this, loop, number));
    }

    void receive(byte[] datagram) {
        if (readyDatagrams == BUFFERED_DATAGRAMS) return;
        readyDatagrams++;
        whenFree(() -> {
            readyDatagrams--;
            read(datagram);
        });
    }

    private void read(byte[] datagram) {
        world.label(machine.name());
        if (!paused) charge(costs().datagramNanos(datagram.length));
        if (!paused) runCharged(() -> receiver.receive(datagram, 0, datagram.length));
        else if (heldDatagrams.size() < BUFFERED_DATAGRAMS) heldDatagrams.add(datagram);
    }

    boolean isPaused() {
        return paused;
    }

    void pause() {
        paused = true;
    }

    /** Timers fire before the socket is read, which is the order that tempts a node to blame its peers. */
    void resume() {
        paused = false;
        var tasks = List.copyOf(heldTasks);
        var datagrams = List.copyOf(heldDatagrams);
        if (!tasks.isEmpty()) world.note(Effect.TIMERS_HELD_BY_A_PAUSE);
        heldTasks.clear();
        heldDatagrams.clear();
        tasks.forEach(Runnable::run);
        datagrams.forEach(this::receive);
    }

    void end() {
        ended = true;
        receiver = (_, _, _) -> {};
    }
}
