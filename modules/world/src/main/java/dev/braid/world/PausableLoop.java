package dev.braid.world;

import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.platform.NodeClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A further thread of a virtual process, which can stand still while the others run. */
public final class PausableLoop implements Loop {
    private final Loop process;
    private final Queue<Runnable> due = new ArrayDeque<>();
    private int pauses;

    public PausableLoop(Loop process) {
        this.process = process;
    }

    /** Returns what ends the pause. */
    public Runnable pause() {
        pauses++;
        return () -> {
            pauses--;
            process.schedule(0, this::runDue);
        };
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        boolean[] isCancelled = {false};
        Timer timer = process.schedule(
                delayNanos,
                () -> whenRunning(() -> {
                    if (!isCancelled[0]) task.run();
                }));
        return () -> {
            isCancelled[0] = true;
            timer.cancel();
        };
    }

    @Override
    public void defer(Runnable task) {
        process.defer(() -> whenRunning(task));
    }

    @Override
    public <T> void offload(Priority priority, Supplier<T> work, Consumer<T> done) {
        process.offload(priority, work, result -> whenRunning(() -> done.accept(result)));
    }

    @Override
    public long nanos() {
        return process.nanos();
    }

    @Override
    public NodeClock clock() {
        return process.clock();
    }

    @Override
    public RandomGenerator random() {
        return process.random();
    }

    @Override
    public Heap heap() {
        return process.heap();
    }

    @Override
    public double load() {
        return process.load();
    }

    private void whenRunning(Runnable task) {
        due.add(task);
        runDue();
    }

    private void runDue() {
        while (pauses == 0 && !due.isEmpty()) due.remove().run();
    }
}
