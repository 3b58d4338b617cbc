package dev.braid.history.job;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One thread's work on a question, which others can watch and cancel. */
public final class Effort {
    /** Something that takes long. */
    public interface Step<T> {
        T run() throws IOException, InterruptedException;
    }

    private @Nullable Runnable stopper;
    private boolean isCancelled;
    private double progress;
    private long workNanos;
    private @Nullable Long workingSinceNanos;

    public static Unanswered cancelled() {
        return new Unanswered(Unanswered.Cause.CANCELLED, "the question was cancelled");
    }

    public synchronized void cancel() {
        isCancelled = true;
        if (stopper != null) stopper.run();
        stopper = null;
    }

    public synchronized void stopIfCancelled() {
        if (isCancelled) throw cancelled();
    }

    public synchronized double progress() {
        return progress;
    }

    public synchronized void reached(double share) {
        progress = Math.max(progress, share);
    }

    public <T> T on(EngineProcess engine, Step<T> job) throws IOException, InterruptedException {
        stopIfCancelled();
        // One that is starting has cost the asker nothing yet, and the next question needs it.
        engine.awaitStart();
        Runnable kill = () -> {
            workNanos += engine.startNanos();
            engine.kill(cancelled());
        };
        return counted(() -> stoppedBy(kill, job));
    }

    /** Waits for another node's engines. All of that time counts as work. */
    public <T> T elsewhere(Step<T> wait) throws IOException, InterruptedException {
        return counted(() -> await(wait));
    }

    private <T> T counted(Step<T> work) throws IOException, InterruptedException {
        noteWorkingSince(System.nanoTime());
        try {
            return work.run();
        } finally {
            noteWorkingSince(null);
        }
    }

    /** How long engines have worked on it. Starting one counts only if a cancel has ended it. */
    public synchronized long workNanos() {
        return workNanos + (workingSinceNanos == null ? 0 : System.nanoTime() - workingSinceNanos);
    }

    private synchronized void noteWorkingSince(@Nullable Long nanos) {
        workNanos = workNanos();
        workingSinceNanos = nanos;
    }

    /** Only waits are interrupted, since an interrupt also closes the file that a thread is syncing. */
    public <T> T await(Step<T> wait) throws IOException, InterruptedException {
        return stoppedBy(Thread.currentThread()::interrupt, wait);
    }

    private <T> T stoppedBy(Runnable stop, Step<T> step) throws IOException, InterruptedException {
        synchronized (this) {
            stopIfCancelled();
            stopper = stop;
        }
        try {
            return step.run();
        } finally {
            synchronized (this) {
                stopper = null;
                if (isCancelled) Thread.interrupted();
            }
        }
    }
}
