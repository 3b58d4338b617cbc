package dev.braid.world;

import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Virtual machines and the network between them, on one thread and one seed. The same seed gives the same run. */
public final class World {
    /** Where the true clock starts: a whole second in January 2027. */
    public static final long START_MILLIS = 1_799_145_600_000L;

    private static final class Event implements Comparable<Event>, Loop.Timer {
        final long at;
        final long order;

        @Nullable
        Runnable task;

        Event(long at, long order, Runnable task) {
            this.at = at;
            this.order = order;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }

        @Override
        public void cancel() {
            task = null;
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final VirtualNetwork network;
    private final long[] effects = new long[Effect.values().length];
    private long nanos;
    private long scheduled;
    private String running = "";

    /** Whether the thread is named after the time and the machine that is running, so that logs show both. */
    public boolean traced;

    /**
     * The CPU time of the world's thread, or null. With it, a machine is also charged what its code really takes, so a seed no longer
     * gives the same run.
     */
    public @Nullable LongSupplier cpuClock;

    public World(long seed) {
        random = new SplittableRandom(seed);
        network = new VirtualNetwork(this, random.split());
    }

    /** Adds a machine that is switched off. At every start, {@code boot} builds its program on a new platform. */
    public Machine add(String name, String address, Consumer<Platform> boot) {
        var machine = new Machine(this, name, machines.size(), random.split(), boot);
        machines.put(name, machine);
        network.attach(address, machine);
        return machine;
    }

    public Machine machine(String name) {
        return Objects.requireNonNull(machines.get(name), name);
    }

    public List<Machine> machines() {
        return List.copyOf(machines.values());
    }

    public VirtualNetwork network() {
        return network;
    }

    /** A generator of its own for one component, so that its draws don't shift the others'. */
    public SplittableRandom forkRandom() {
        return random.split();
    }

    /** The time since the world began. */
    public long nanos() {
        return nanos;
    }

    /** The true time since the epoch. */
    public long millis() {
        return START_MILLIS + nanos / 1_000_000;
    }

    /** How many events there have been: equal in two runs of one seed. */
    public long eventCount() {
        return scheduled;
    }

    /** How often a fault has had this effect. */
    public long count(Effect effect) {
        return effects[effect.ordinal()];
    }

    void note(Effect effect) {
        effects[effect.ordinal()]++;
    }

    /** Schedules something outside any machine, such as a client or a fault. */
    public Loop.Timer after(Duration delay, Runnable task) {
        return afterNanos(delay.toNanos(), task);
    }

    public Loop.Timer afterNanos(long delayNanos, Runnable task) {
        var event = new Event(nanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), scheduled++, task);
        events.add(event);
        return event;
    }

    /** Says who is running now, if the world is traced. */
    public void label(String who) {
        running = who;
        if (traced) Thread.currentThread().setName(millis() + " " + who);
    }

    /** The last {@link #label}. */
    public String running() {
        return running;
    }

    public void runFor(Duration time) {
        runUntil(() -> false, time);
    }

    /** Runs until the condition holds, which is tested after every event. False if the time ran out first. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long end = nanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.at > end) {
                nanos = end;
                return false;
            }
            events.remove();
            nanos = next.at;
            if (next.task != null) next.task.run();
        }
        return true;
    }
}
