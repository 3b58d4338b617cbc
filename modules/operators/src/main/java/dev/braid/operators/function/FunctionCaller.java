package dev.braid.operators.function;

import dev.braid.operators.EndlessRecursionException;
import dev.braid.operators.FunctionExitException;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.function.FunctionProcess.Failed;
import dev.braid.operators.function.FunctionProcess.Reply;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One query's share of this JVM's function processes, and its tries. A query holds at most half of the processes. So do all long calls
 * together, of which a query has one. Calls that hang therefore leave the other queries some.
 */
public final class FunctionCaller {
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(5);
    private static final Duration LONG_PATIENCE = Duration.ofMinutes(1);

    private static final FunctionPool POOL =
            new FunctionPool(Math.max(8, Runtime.getRuntime().availableProcessors()));
    private static final Semaphore ALL_LONG_CALLS = new Semaphore(POOL.size / 2, true);

    private record Work(FunctionCaller caller, BooleanSupplier isAbandoned) {}

    private static final ScopedValue<Work> CURRENT = ScopedValue.newInstance();

    /** Statements such as {@code DELETE} have one share together. Clients wait for them, so they make no long calls. */
    private static final Work STATEMENTS = new Work(new FunctionCaller(Duration.ZERO), () -> false);

    private final Semaphore share = new Semaphore(POOL.size / 2, true);
    private final Semaphore longCalls = new Semaphore(1, true);
    private final Duration longPatience;

    public FunctionCaller() {
        this(LONG_PATIENCE);
    }

    FunctionCaller(Duration longPatience) {
        this.longPatience = longPatience;
    }

    /** Runs work whose calls are this caller's. Any thread may ask {@code isAbandoned}, and once it says yes they are broken off. */
    public <T> T run(BooleanSupplier isAbandoned, Supplier<T> work) {
        return ScopedValue.where(CURRENT, new Work(this, isAbandoned)).call(work::get);
    }

    static Reply call(FunctionCalls calls) {
        Work work = CURRENT.orElse(STATEMENTS);
        work.caller.share.acquireUninterruptibly();
        try {
            return work.caller.tryTwice(calls, work.isAbandoned);
        } finally {
            work.caller.share.release();
        }
    }

    /** A further try is in a fresh process, so that no query is blamed for what another has left behind. */
    private Reply tryTwice(FunctionCalls calls, BooleanSupplier isAbandoned) {
        String subject = "the Java function " + calls.function.className() + "." + calls.function.method() + " ";
        boolean hasFailed = false, isLong = false;
        while (true)
            try {
                return isLong
                        ? callAtLength(calls, isAbandoned)
                        : POOL.call(calls, hasFailed, FIRST_PATIENCE, isAbandoned);
            } catch (FunctionPool.Overdue _) {
                if (isLong || longPatience.isZero() || isAbandoned.getAsBoolean())
                    throw new QueryLimitException(subject + "did not return within "
                            + (isLong ? longPatience : FIRST_PATIENCE).toSeconds() + " s");
                isLong = true;
            } catch (Failed e) {
                if (hasFailed)
                    throw switch (e.cause) {
                        case EXIT -> new FunctionExitException(subject + e.getMessage());
                        case ENDLESS_RECURSION -> new EndlessRecursionException(subject + e.getMessage());
                        case OTHER -> new QueryLimitException(subject + e.getMessage());
                    };
                hasFailed = true;
            }
    }

    private Reply callAtLength(FunctionCalls calls, BooleanSupplier isAbandoned) throws Failed, FunctionPool.Overdue {
        longCalls.acquireUninterruptibly();
        ALL_LONG_CALLS.acquireUninterruptibly();
        try {
            return POOL.call(calls, true, longPatience, isAbandoned);
        } finally {
            ALL_LONG_CALLS.release();
            longCalls.release();
        }
    }
}
