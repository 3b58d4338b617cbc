package dev.braid.replica.flow;

import dev.braid.operators.QueryLimitException;
import dev.braid.operators.TooBigException;
import dev.braid.platform.Loop;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one partition's work off the loop. It keeps a costly query out of the live lane, and a broken one in bounds. */
public final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    /** A window that takes this long would use up most of another query's slack if they shared a thread. */
    private static final long COSTLY_NANOS = 300_000_000;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private record Outcome<T>(@Nullable T value, @Nullable RuntimeException error, long nanos) {}

    private final SpareLane spareLane;
    private final Loop loop;
    private final Consumer<String> failed;
    private final Consumer<String> tooBig;
    private final long[] recentNanos = {UNKNOWN, UNKNOWN, UNKNOWN};
    private int turn;
    private long windowNanos;
    private long meanNanos;
    private boolean stopped;

    /** For work that can't be divided, so that its size is a failure like any other. */
    public Worker(SpareLane spareLane, Consumer<String> failed) {
        this(spareLane, failed, failed);
    }

    public Worker(SpareLane spareLane, Consumer<String> failed, Consumer<String> tooBig) {
        this.tooBig = tooBig;
        this.spareLane = spareLane;
        loop = spareLane.loop();
        this.failed = failed;
    }

    /** Work runs in the live lane only if it is urgent and known to be cheap. */
    public <T> void run(boolean urgent, Supplier<T> work, Consumer<T> done) {
        Supplier<Outcome<T>> attempt = () -> attempt(work);
        Consumer<Outcome<T>> conclude = outcome -> conclude(outcome, done);
        if (urgent)
            loop.offload(
                    leastNanos() < COSTLY_NANOS ? Loop.Priority.PROTECTED_QUERY : Loop.Priority.QUERY,
                    attempt,
                    conclude);
        else spareLane.run(attempt, conclude);
    }

    /** One slow window may be the collector's doing or a pause, but not three in a row. */
    public boolean isCostly() {
        long least = leastNanos();
        return least != UNKNOWN && least >= COSTLY_NANOS;
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Runs work that is too small to be worth a hand-off on the loop itself. */
    public <T> void runHere(Supplier<T> work, Consumer<T> done) {
        conclude(attempt(work), done);
    }

    /** Charges the work since the last call to one window. */
    public void endWindow() {
        recentNanos[turn] = windowNanos;
        turn = (turn + 1) % recentNanos.length;
        meanNanos += (windowNanos - meanNanos) / 4;
        windowNanos = 0;
    }

    public long nanosPerWindow() {
        return meanNanos;
    }

    /** Drops the outcome of whatever is under way. */
    public void stop() {
        stopped = true;
    }

    private long leastNanos() {
        return Math.min(recentNanos[0], Math.min(recentNanos[1], recentNanos[2]));
    }

    private <T> void conclude(Outcome<T> outcome, Consumer<T> done) {
        if (stopped) return;
        windowNanos += outcome.nanos();
        RuntimeException error = outcome.error();
        if (error == null) done.accept(Objects.requireNonNull(outcome.value()));
        else if (!(error instanceof MemoryBudget.Abandoned)) fail(error);
    }

    private <T> Outcome<T> attempt(Supplier<T> work) {
        long start = loop.nanos();
        try {
            T value = work.get();
            return new Outcome<>(value, null, loop.nanos() - start);
        } catch (RuntimeException error) {
            return new Outcome<>(null, error, 0);
        }
    }

    // An operator's bug would strike every replica alike, so stopping the node would take the other queries with it.
    private void fail(RuntimeException error) {
        if (error instanceof TooBigException) {
            tooBig.accept(String.valueOf(error.getMessage()));
        } else if (error instanceof QueryLimitException) {
            failed.accept(String.valueOf(error.getMessage()));
        } else {
            LOG.error("An operator failed", error);
            failed.accept("an operator failed: " + error);
        }
    }
}
