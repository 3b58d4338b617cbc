package dev.braid.replica.resources;

import dev.braid.catalog.Query;
import dev.braid.frame.Batch;
import dev.braid.operators.EndlessRecursionException;
import dev.braid.operators.FunctionExitException;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.TooBigException;
import dev.braid.operators.vector.Limits;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.QueryCode;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one partition's work off the loop, at its query's priority, and keeps a failure of that work from harming the node. */
public final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    /** Further behind than this, a query is catching up: in the background, unless it is protected. */
    private static final int LIVE_WINDOWS = 10;

    /** The same goes for a stage that takes this long for a window, or has yet to show that it doesn't. */
    private static final long AFFORDABLE_NANOS = 500_000_000;

    /** A stage that takes longer gives way to the cheap ones. */
    private static final long CHEAP_NANOS = 50_000_000;

    private record Outcome<T>(@Nullable T value, @Nullable Throwable error, long nanos) {}

    private final WorkMeter meter;
    private final Loop loop;
    private final QueryCode code;
    private final Consumer<Failure> failed;

    /** If it works for several partitions, theirs. */
    private List<Worker> sharers = List.of();

    private long windowNanos;
    private long lastNanos;
    private long meanNanos;
    private long leastNanos;
    private int threads = 1;
    private boolean measured;
    private volatile boolean stopped;

    public Worker(WorkMeter meter, QueryCode code, Consumer<Failure> failed) {
        this.meter = meter;
        this.code = code;
        this.failed = failed;
        loop = meter.loop;
    }

    /** One for work that some have in common, this among them. It runs about as soon as any of theirs would, and each is charged a part. */
    public Worker sharedBy(List<Worker> all, Consumer<Failure> whenFailed) {
        var shared = new Worker(meter, code, whenFailed);
        shared.sharers = all;
        return shared;
    }

    /** For one that takes over like work, and so need not begin in the background to show what that costs. */
    public void expectAsMuchAs(Worker former) {
        if (former.measured) endWindow(former.meanNanos);
    }

    /** Whether its awaited work runs ahead of the background. */
    public boolean isAffordable() {
        return priority(true) != Loop.Priority.BACKGROUND;
    }

    /** Whether work on a window may count as live, if somebody waits for it. */
    public boolean mayBeLive(long window) {
        return code.isProtected() || isRecent(window);
    }

    private boolean isRecent(long window) {
        return window >= code.query().plan().windowAt(loop.wallMillis()) - LIVE_WINDOWS;
    }

    /** Work that isn't {@code awaited} runs one priority lower. */
    public <T> void run(boolean awaited, Supplier<T> work, Consumer<T> done) {
        run(awaited, Query.OPEN, work, done);
    }

    /** The same, for work that every replica must do for its frame of this window. If that is old, it runs one lower too. */
    public <T> void run(boolean awaited, long window, Supplier<T> work, Consumer<T> done) {
        boolean live = awaited && (code.isProtected() || (measured && meanNanos < CHEAP_NANOS));
        long askedNanos = loop.nanos();
        loop.offload(priority(awaited && (!code.isProtected() || isRecent(window))), () -> attempt(work), outcome -> {
            List<Worker> payers = sharers.isEmpty() ? List.of(this) : sharers;
            long part = outcome.nanos() / payers.size();
            for (Worker sharer : sharers) sharer.windowNanos += part;
            if (awaited && !stopped)
                for (Worker payer : payers)
                    meter.noteAwaited(payer.code.query().id(), part, live ? loop.nanos() - askedNanos : 0);
            meter.afterWork.run();
            conclude(outcome, window, done);
        });
    }

    /** Grants so many threads for a window, unless the stage would be too slow even then, and would only crowd the background. */
    public int divideAmong(int wanted) {
        threads = code.isProtected() || meanNanos < AFFORDABLE_NANOS * wanted ? wanted : 1;
        return threads;
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Runs work that is too small to be worth a hand-off on the loop itself. */
    public <T> void runHere(Supplier<T> work, Consumer<T> done) {
        conclude(attempt(work), Query.OPEN, done);
    }

    /** Charges the work since the last call to one window. */
    public void endWindow() {
        endWindow(windowNanos);
    }

    /** For a caller that counts by {@link #lastNanos}, since some of its work goes into no window. */
    public void endWindow(long nanos) {
        meanNanos += (nanos - meanNanos) / (measured ? 4 : 1);
        leastNanos = measured ? Math.min(nanos, leastNanos + leastNanos / 2 + 1) : nanos;
        measured = true;
        windowNanos = 0;
    }

    /** What the work took whose outcome is being handed over. */
    public long lastNanos() {
        return lastNanos;
    }

    /** CPU time, since a stage that only waits for a busy core needs no more slices. */
    public long nanosPerWindow() {
        return meanNanos;
    }

    /** About what the cheapest recent window took, which leaves out cold code. */
    public long leastNanosPerWindow() {
        return leastNanos;
    }

    /** Skips the work that is still waiting, and drops the outcome of whatever is under way. */
    public void stop() {
        stopped = true;
    }

    private Loop.Priority priority(boolean awaited) {
        if (!sharers.isEmpty()) {
            Loop.Priority soonest = Collections.min(
                    sharers.stream().map(it -> it.priority(awaited)).toList());
            boolean givesWay = !code.isProtected() && soonest == Loop.Priority.QUERY && meanNanos >= CHEAP_NANOS;
            return givesWay ? Loop.Priority.COSTLY_QUERY : soonest;
        }
        // A protected stage may come to wait for its own catch-up, which must therefore not be starved.
        if (code.isProtected()) return awaited ? Loop.Priority.PROTECTED_QUERY : Loop.Priority.QUERY;
        if (!awaited || !measured || meanNanos >= AFFORDABLE_NANOS * threads) return Loop.Priority.BACKGROUND;
        return meanNanos < CHEAP_NANOS ? Loop.Priority.QUERY : Loop.Priority.COSTLY_QUERY;
    }

    private <T> void conclude(Outcome<T> outcome, long window, Consumer<T> done) {
        if (outcome.error() instanceof OutOfMemoryError) meter.endAfterOverflow(code);
        if (stopped) return;
        lastNanos = outcome.nanos();
        windowNanos += lastNanos;
        Throwable error = outcome.error();
        if (error == null) done.accept(Objects.requireNonNull(outcome.value()));
        else if (!(error instanceof MemoryBudget.Abandoned)) failed.accept(failureOf(error, window));
    }

    // An operator's bug or appetite would strike every replica alike, so stopping the node would take all queries with
    // it.
    private <T> Outcome<T> attempt(Supplier<T> work) {
        if (stopped) return new Outcome<>(null, null, 0);
        long start = loop.threadCpuNanos();
        meter.begin(code);
        try {
            Supplier<T> calling = () -> code.functions().run(this::isStopped, work);
            T value = code.isProtected() ? Limits.lifted(calling) : calling.get();
            meter.end(code);
            return new Outcome<>(value, null, loop.threadCpuNanos() - start);
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError error) {
            if (!(error instanceof OutOfMemoryError)) meter.end(code);
            return new Outcome<>(null, error, loop.threadCpuNanos() - start);
        }
    }

    /** A failure names its window only if no node can get past it. */
    private Failure failureOf(Throwable error, long window) {
        String message = String.valueOf(error.getMessage());
        return switch (error) {
            case TooBigException _ -> new Failure(Failure.Kind.OVER_LIMIT, message, window);
            case EndlessRecursionException _ -> new Failure(Failure.Kind.BROKEN, message, window);
            // A library may exit for want of a file on one machine, so this counts only once it has happened again at
            // the mend.
            case FunctionExitException _
            when code.query().isRerun() -> new Failure(Failure.Kind.BROKEN, message, window);
            case QueryLimitException _, Batch.UnknownColumn _ -> Failure.broken(message);
            case OutOfMemoryError _, MemoryBudget.NoRoom _ ->
                new Failure(Failure.Kind.SHORT_OF_MEMORY, "its work did not fit in the node's heap");
            default -> {
                LOG.error("An operator failed", error);
                yield Failure.broken("an operator failed: " + error);
            }
        };
    }
}
