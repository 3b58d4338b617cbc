package dev.braid.platform;

import dev.braid.platform.Loop.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which offloaded task gets a core next. A node and the simulator share it, and it is not thread-safe.
 *
 * <p>A task starts when nothing more urgent is waiting and a core is free of equally or more urgent work. So a task
 * never waits for a less urgent one. Background work also has a budget: the share of the machine that nothing else uses.
 */
public final class RunQueue<T> {
    /** A task that has run this long lets one of its own priority start beside it, so it can't hold up a short one. */
    public static final long QUANTUM_NANOS = 50_000_000;

    /** Background work fills the machine up to this load. The rest absorbs the burst at a window's end. */
    private static final double TARGET_LOAD = 0.85;

    /** What background work gets however busy the loop and other programs are, so that a recovery always ends. */
    private static final double LEAST_BACKGROUND_SHARE = 0.25;

    /** Threads for each core and priority, when tasks outlast their quantum. */
    private static final int MOST_OVERLAP = 2;

    /** Long work gives a sign of life every few milliseconds. A task that gives none for this long may never end. */
    private static final long HUNG_NANOS = 3_000_000_000L;

    private static final long MOST_DEBT_NANOS = 500_000_000;

    /** A task that holds a core. */
    public static final class Running<T> {
        private final T task;
        private final Priority priority;
        private final long sinceNanos;
        private long aliveNanos;

        private Running(T task, Priority priority, long sinceNanos) {
            this.task = task;
            this.priority = priority;
            this.sinceNanos = aliveNanos = sinceNanos;
        }

        /** A sign of life, by which it keeps its core. */
        public void alive(long nowNanos) {
            aliveNanos = nowNanos;
        }

        private boolean holdsCore(long nowNanos) {
            return nowNanos - aliveNanos < HUNG_NANOS;
        }

        public T task() {
            return task;
        }

        public Priority priority() {
            return priority;
        }
    }

    private static final Priority[] PRIORITIES = Priority.values();

    private final int cores;
    private final List<Queue<T>> waiting = new ArrayList<>();
    private final List<Running<T>> running = new ArrayList<>();
    private double backgroundCores;
    private double creditNanos = QUANTUM_NANOS;
    private double exportCreditNanos = QUANTUM_NANOS;
    private long creditedAtNanos;
    private long backgroundNanos;
    private long measuredAtNanos;

    public RunQueue(int cores, long nowNanos) {
        this.cores = cores;
        backgroundCores = TARGET_LOAD * cores;
        creditedAtNanos = measuredAtNanos = nowNanos;
        for (Priority _ : PRIORITIES) waiting.add(new ArrayDeque<>());
    }

    public void add(Priority priority, T task) {
        waiting.get(priority.ordinal()).add(task);
    }

    /** The task to start now, if any. */
    public @Nullable Running<T> next(long nowNanos) {
        for (Priority priority : PRIORITIES) {
            Queue<T> queue = waiting.get(priority.ordinal());
            if (queue.isEmpty()) continue;
            if (hasCoreFor(priority, nowNanos) && hasCredit(priority, nowNanos)) return start(priority, nowNanos);
            if (priority != Priority.EXPORT) return null;
        }
        return null;
    }

    public void finished(Running<T> task, long cpuNanos) {
        running.remove(task);
        if (task.priority.compareTo(Priority.EXPORT) < 0) return;
        if (task.priority == Priority.EXPORT)
            exportCreditNanos = Math.max(exportCreditNanos - (double) cpuNanos, -MOST_DEBT_NANOS * backgroundCores);
        creditNanos = Math.max(creditNanos - (double) cpuNanos, -MOST_DEBT_NANOS * backgroundCores);
        backgroundNanos += cpuNanos;
    }

    /** Whether tasks are waiting. Time alone can let one start, so ask {@link #next} again soon. */
    public boolean hasWaiting() {
        for (Queue<T> queue : waiting) if (!queue.isEmpty()) return true;
        return false;
    }

    /** Whether the loop has to share a core with tasks. */
    public boolean fillsEveryCore() {
        return running.size() >= cores;
    }

    /** Whether more urgent work is using every core, so that a task of this priority should step aside. */
    public boolean isOutranked(Priority priority, long nowNanos) {
        int moreUrgent = 0;
        for (Running<T> task : running)
            if (task.priority.compareTo(priority) < 0 && task.holdsCore(nowNanos)) moreUrgent++;
        return moreUrgent >= cores;
    }

    /** Sets the background's budget from the machine's load since the last call, which includes the background's own. */
    public void measured(double load, long nowNanos) {
        addCredit(nowNanos);
        double ownCores = (double) backgroundNanos / (double) Math.max(1, nowNanos - measuredAtNanos);
        backgroundCores = Math.clamp(
                (TARGET_LOAD - load) * cores + ownCores, LEAST_BACKGROUND_SHARE * cores, TARGET_LOAD * cores);
        backgroundNanos = 0;
        measuredAtNanos = nowNanos;
    }

    private boolean hasCoreFor(Priority priority, long nowNanos) {
        int holding = 0;
        int alike = 0;
        for (Running<T> task : running) {
            if (!task.holdsCore(nowNanos)) continue;
            if (task.priority == priority) alike++;
            boolean inQuantum = nowNanos - task.sinceNanos < QUANTUM_NANOS;
            if (task.priority.compareTo(priority) < 0 || (task.priority == priority && inQuantum)) holding++;
        }
        return holding < cores && alike < MOST_OVERLAP * cores;
    }

    private Running<T> start(Priority priority, long nowNanos) {
        var task = new Running<>(waiting.get(priority.ordinal()).remove(), priority, nowNanos);
        running.add(task);
        return task;
    }

    private boolean hasCredit(Priority priority, long nowNanos) {
        if (priority.compareTo(Priority.EXPORT) < 0) return true;
        addCredit(nowNanos);
        return (priority == Priority.EXPORT ? exportCreditNanos : creditNanos) >= 0;
    }

    private void addCredit(long nowNanos) {
        double earned = (double) (nowNanos - creditedAtNanos) * backgroundCores;
        boolean shared = !waiting.get(Priority.BACKGROUND.ordinal()).isEmpty();
        creditNanos = Math.min(QUANTUM_NANOS, creditNanos + earned);
        exportCreditNanos = Math.min(QUANTUM_NANOS, exportCreditNanos + (shared ? earned / 2 : earned));
        creditedAtNanos = nowNanos;
    }
}
