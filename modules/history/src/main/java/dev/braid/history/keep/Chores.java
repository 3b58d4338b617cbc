package dev.braid.history.keep;

import dev.braid.cluster.NodeId;
import dev.braid.history.store.Shelf;
import dev.braid.platform.Warning;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that each do one duty for some shelves, again and again. A failure raises a warning, and never stops the node. */
public final class Chores implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);

    /** A failure may have cost an engine's start. */
    private static final int PAUSES_AFTER_FAILURE = 12;

    /** What a duty warns of. */
    public enum Trouble {
        UNSAVED("history-unsaved", "free some disk space, or shorten the retention"),
        UNPACKED("history-unpacked", "see the node's log, and check its disk and memory"),
        INCOMPLETE("history-incomplete", "bring back a node that has the rest, or wait until it expires");

        private final String code;
        private final String advice;

        Trouble(String code, String advice) {
            this.code = code;
            this.advice = advice;
        }
    }

    /** A duty for one shelf. */
    public interface Task {
        /** Returns what is still wrong, if anything is. */
        @Nullable
        String run() throws IOException, InterruptedException;
    }

    /** Lists the tasks of one pass. */
    public interface Duty {
        Map<Shelf, Task> tasks() throws IOException, InterruptedException;
    }

    private final NodeId self;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final List<Map<Shelf, Warning>> warnings = new CopyOnWriteArrayList<>();

    public Chores(NodeId self) {
        this.self = self;
    }

    public void begin(String name, Trouble trouble, Duration pause, Duty duty) {
        var own = new ConcurrentHashMap<Shelf, Warning>();
        warnings.add(own);
        Duration afterFailure = trouble == Trouble.UNSAVED ? pause : pause.multipliedBy(PAUSES_AFTER_FAILURE);
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                while (true) Thread.sleep(pass(trouble, duty, own) ? pause : afterFailure);
            } catch (InterruptedException _) {
                // The node is closing.
            }
        }));
    }

    public List<Warning> warnings() {
        return warnings.stream().flatMap(own -> own.values().stream()).toList();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        try {
            for (Thread thread : threads) thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** False if some task failed. */
    private boolean pass(Trouble trouble, Duty duty, Map<Shelf, Warning> own) throws InterruptedException {
        Map<Shelf, Task> tasks;
        try {
            tasks = duty.tasks();
        } catch (IOException | RuntimeException e) {
            LOG.warn("History can't be kept: {}", e.toString());
            return false;
        }
        own.keySet().retainAll(tasks.keySet());
        boolean succeeded = true;
        for (var task : tasks.entrySet()) {
            String problem;
            try {
                problem = task.getValue().run();
            } catch (IOException | RuntimeException | LinkageError e) {
                problem = e.toString();
                succeeded = false;
            }
            if (problem == null) own.remove(task.getKey());
            else
                own.put(
                        task.getKey(),
                        warning(
                                trouble,
                                "the history of " + task.getKey() + " on " + self + ": " + problem,
                                own.get(task.getKey())));
        }
        return succeeded;
    }

    private static Warning warning(Trouble trouble, String text, @Nullable Warning earlier) {
        if (earlier == null) LOG.warn("Trouble with {}", text);
        long since = earlier == null ? System.currentTimeMillis() : earlier.sinceMillis();
        return new Warning(trouble.code, text, since, "questions about the past, but no live window", trouble.advice);
    }
}
