package dev.braid.platform;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The one thread that owns a node's state machines. Every callback in Braid runs on it, and every method is called
 * from it, unless its contract says otherwise. An exception that escapes a callback is a broken invariant, and stops
 * the node.
 */
public interface Loop {
    /** The order in which offloaded work gets the node's cores. See {@link RunQueue}. */
    enum Priority {
        /** Parsing batches, and the little that keeps a node in touch and under control. */
        INGEST,
        PROTECTED_QUERY,
        QUERY,
        /** Live windows that take long. They let the cheap ones go first, but are not held to a share of the machine. */
        COSTLY_QUERY,
        /** Has the background's share of the machine, or half of it if that has work too. A client waits, so it doesn't queue there. */
        EXPORT,
        /** Replay and history. They get the share of the machine that nothing else uses. */
        BACKGROUND
    }

    /** A scheduled task. Cancelling one that has run does nothing. */
    interface Timer {
        void cancel();
    }

    /** Monotonic time, for timeouts. It runs on while the node is paused. Compare values by subtraction. */
    long nanos();

    /** The CPU time that the calling thread has used, which leaves out its waits for a core. Any thread may ask. */
    default long threadCpuNanos() {
        return nanos();
    }

    /** This node's time since the epoch. It doesn't leap with the system's clock, but may have been wrong from the start, and then step. */
    default long wallMillis() {
        return clock().millis();
    }

    /** The same for all of a node's loops. */
    NodeClock clock();

    /** Runs a short task, during which both clocks may stand still. The steps of one batch would read them twenty times. */
    default void atOneMoment(Runnable task) {
        task.run();
    }

    Timer schedule(long delayNanos, Runnable task);

    /** Runs a task on the loop. Any thread may call this, and each one's tasks keep their order. */
    default void execute(Runnable task) {
        schedule(0, task);
    }

    /** Runs a task once the events that are already waiting have been handled: the place to flush a batch. */
    void defer(Runnable task);

    /** Lets the loop leave its clients' sockets unread until some time, so as to handle more at once. It still hears nodes. */
    default void holdClientsUntil(long nanos) {}

    /** Ends such a hold, and runs a task once what was held has been read. */
    default void readClients(Runnable then) {
        then.run();
    }

    /** Rules out holds for a moment, as they would slow a client that is in the middle of a long transfer. */
    default void hurryClients() {}

    /**
     * Runs a task once all that has reached this loop's sockets by now has been read. A timer that is due at once runs
     * after the next look at them, so this takes three: to finish this pass, to accept a connection, and to read it.
     */
    default void afterPendingInput(Runnable task) {
        schedule(0, () -> schedule(0, () -> schedule(0, task)));
    }

    /**
     * Runs heavy work on another thread, then hands its result to {@code done} on this one. The work must touch nothing
     * that the loop uses meanwhile. Tasks may overlap and finish in any order.
     */
    <T> void offload(Priority priority, Supplier<T> work, Consumer<T> done);

    /**
     * Long offloaded work calls this every few milliseconds, on its own thread and holding no lock. It waits while more
     * urgent work is using every core.
     */
    default void yieldCpu() {}

    /** Offloaded work calls this, holding no lock, to wait a moment for the loop to run a task. */
    default void executeAndWait(Runnable task) {
        execute(task);
    }

    /** Unpredictable on a real node, and different at every start. */
    RandomGenerator random();

    /** How much of the CPU that this node may use was in use lately, by anyone, from 0 to 1. */
    double load();

    /** The CPU time that the node's own process used in about the last second. */
    default long ownCpuNanos() {
        return 0;
    }

    /** The same for all of a node's loops. */
    Heap heap();

    /** Among how many threads to divide work that takes so long. Dividing costs CPU, so short work stays whole. */
    default int threadsFor(long cpuNanos) {
        return 1;
    }

    /** How many processors {@link #load()} is a share of. */
    default int cores() {
        return 1;
    }
}
