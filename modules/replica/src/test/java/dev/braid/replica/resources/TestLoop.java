package dev.braid.replica.resources;

import dev.braid.catalog.Query;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.platform.NodeClock;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs everything at once, at a time and a load that the test sets. */
public final class TestLoop implements Loop {
    long ownCpuNanos;
    private final Heap heap = new Heap(200 << 20);

    final List<Priority> priorities = new ArrayList<>();
    long nanos;
    double load;

    /** A query with a higher id is newer. */
    public static QueryCode code(long id, dev.braid.catalog.Priority priority) {
        var plan = new QueryPlan(1, Schema.of(), List.of());
        var query = new Query(id, "q" + id, "", plan, 0, Query.OPEN, null, Query.OPEN, 0, List.of(), List.of());
        return new QueryCode(query.with(priority), _ -> null);
    }

    @Override
    public <T> void offload(Priority priority, Supplier<T> work, Consumer<T> done) {
        priorities.add(priority);
        done.accept(work.get());
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public NodeClock clock() {
        return new NodeClock(() -> nanos / 1_000_000, this::nanos);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return () -> {};
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void defer(Runnable task) {
        task.run();
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException();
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
}
