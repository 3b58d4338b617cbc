package dev.braid.world;

import dev.braid.platform.Loop;
import dev.braid.platform.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One start of a machine's program: its loop and its socket. */
final class VirtualProcess implements Loop, Network {
    /** What a socket's buffer holds while the process is paused. */
    private static final int BUFFERED_DATAGRAMS = 2000;

    /** Events this close together count as one pass of the loop. */
    private static final long PASS_NANOS = 20_000;

    private final World world;
    private final Machine machine;
    private final SplittableRandom random;
    private final SplittableRandom programRandom;
    private final long nanosOrigin;
    private final List<Runnable> heldTasks = new ArrayList<>();
    private final List<byte[]> heldDatagrams = new ArrayList<>();
    private Receiver receiver = (_, _, _) -> {};
    private long workBeganAgoNanos;
    private boolean paused;
    private boolean ended;

    VirtualProcess(World world, Machine machine, SplittableRandom random) {
        this.world = world;
        this.machine = machine;
        this.random = random;
        programRandom = random.split();
        nanosOrigin = random.nextLong(1L << 40, 1L << 50);
    }

    private final class Task implements Timer, Runnable {
        private @Nullable Runnable body;

        Task(Runnable body) {
            this.body = body;
        }

        @Override
        public void run() {
            if (ended || body == null) return;
            world.label(machine.name());
            if (paused) heldTasks.add(this);
            else body.run();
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
        return nanosOrigin + world.nanos() - ago;
    }

    @Override
    public long wallMillis() {
        return machine.wallMillis();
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
        long takesNanos = machine.extraWorkNanos + random.nextLong(1 + machine.workNanos);
        schedule(takesNanos, () -> {
            workBeganAgoNanos = takesNanos;
            T result = work.get();
            workBeganAgoNanos = 0;
            done.accept(result);
        });
    }

    @Override
    public RandomGenerator random() {
        return programRandom;
    }

    @Override
    public double load() {
        return machine.load;
    }

    @Override
    public void listen(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void send(String address, byte[] buffer, int offset, int length) {
        if (length > MAX_DATAGRAM_BYTES) throw new IllegalArgumentException("a datagram of " + length + " bytes");
        if (!ended) world.network().send(machine, address, Arrays.copyOfRange(buffer, offset, offset + length));
    }

    void receive(byte[] datagram) {
        world.label(machine.name());
        if (!paused) receiver.receive(datagram, 0, datagram.length);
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
