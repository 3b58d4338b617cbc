package dev.braid.operators.function;

import dev.braid.operators.function.FunctionProcess.Failed;
import dev.braid.operators.function.FunctionProcess.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Lends out a bounded number of processes, and ends those that hang, run wild or are no longer used. Any thread may call it. */
final class FunctionPool {
    /** Times are counted in ticks and not read from a clock, so that a pause of the whole node blames nobody. */
    private static final Duration TICK = Duration.ofMillis(250);

    private static final long IDLE_TICKS = Duration.ofMinutes(10).dividedBy(TICK);

    /** A JVM can take many seconds to start on a busy machine, and no call is to blame for that. */
    private static final long START_TICKS = Duration.ofMinutes(1).dividedBy(TICK);

    /** For so long a process may keep half a core busy between calls, as its compiler does. */
    private static final long WILD_TICKS = Duration.ofSeconds(5).dividedBy(TICK);

    /** A process that has a class set up is worth a short wait, since another costs a start and its memory. */
    private static final long WARM_WAIT_NANOS = 25_000_000;

    /** A call took too long, or nobody wants its result any more. */
    static final class Overdue extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** A place in the pool. The pool's lock guards its fields. */
    private static final class Seat {
        final Set<String> classes = new HashSet<>();

        /** Null while it is being started. */
        @Nullable
        FunctionProcess process;

        /** Null while it is idle. */
        @Nullable
        BooleanSupplier isAbandoned;

        long ticksLeft;
        boolean isOverdue;
        long cpuNanos;
        long wildTicks;

        boolean isIdle() {
            return isAbandoned == null;
        }
    }

    final int size;

    private final Semaphore turns;
    private final List<Seat> seats = new ArrayList<>();
    private boolean isWatched;

    FunctionPool(int size) {
        this.size = size;
        turns = new Semaphore(size, true);
    }

    /** Makes the first few calls, or with {@code fresh} all of them, in a process that has run nothing yet. */
    Reply call(FunctionCalls calls, boolean fresh, Duration patience, BooleanSupplier isAbandoned)
            throws Failed, Overdue {
        Seat seat = null;
        Reply reply = null;
        turns.acquireUninterruptibly();
        try {
            if (isAbandoned.getAsBoolean()) throw new Overdue();
            seat = take(calls.function.className(), fresh, patience, isAbandoned);
            reply = fresh
                    ? makeAll(seat, calls, patience)
                    : processOf(seat, patience).call(calls, 0);
            return reply;
        } catch (Failed e) {
            synchronized (this) {
                if (seat != null && seat.isOverdue) throw new Overdue();
            }
            throw e;
        } finally {
            try {
                if (seat != null) giveBack(seat, reply);
            } finally {
                turns.release();
            }
        }
    }

    /** A further try must reach the row that failed, which a cold process would not in one turn. */
    private Reply makeAll(Seat seat, FunctionCalls calls, Duration patience) throws Failed {
        var results = new ArrayList<@Nullable Object>();
        long cpuNanos = 0;
        while (results.size() < calls.count()) {
            Reply some = processOf(seat, patience).call(calls, results.size());
            results.addAll(some.results());
            cpuNanos += some.cpuNanos();
            synchronized (this) {
                seat.ticksLeft = patience.dividedBy(TICK);
            }
        }
        return new Reply(results, cpuNanos);
    }

    /** Classes share a process only when the pool is full, so that what one leaves behind seldom troubles another. */
    private synchronized Seat take(String className, boolean fresh, Duration patience, BooleanSupplier isAbandoned) {
        seats.removeIf(seat -> seat.isIdle() && seat.process != null && !seat.process.isAlive());
        Seat seat = fresh ? null : awaitWarm(className);
        if (seat == null && seats.size() == size) {
            // Whoever has a turn finds one that is idle. This is the one that has been so for longest.
            seat = seats.stream()
                    .filter(Seat::isIdle)
                    .min(Comparator.comparingLong(idle -> idle.ticksLeft))
                    .orElseThrow();
            if (fresh) {
                end(seat);
                seat = null;
            }
        }
        if (seat == null) {
            seat = new Seat();
            seats.add(seat);
        }
        seat.classes.add(className);
        seat.isAbandoned = isAbandoned;
        seat.ticksLeft = patience.dividedBy(TICK);
        if (!isWatched) Thread.ofPlatform().daemon().name("function-watch").start(this::watch);
        isWatched = true;
        return seat;
    }

    private synchronized @Nullable Seat awaitWarm(String className) {
        long endNanos = System.nanoTime() + WARM_WAIT_NANOS;
        try {
            while (true) {
                boolean isComing = false;
                for (Seat seat : seats) {
                    if (!seat.classes.contains(className)) continue;
                    if (seat.isIdle()) return seat;
                    isComing = true;
                }
                long leftNanos = endNanos - System.nanoTime();
                if (!isComing || leftNanos <= 0) return null;
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    private FunctionProcess processOf(Seat seat, Duration patience) throws Failed {
        if (seat.process instanceof FunctionProcess running) return running;
        try {
            var started = new FunctionProcess();
            synchronized (this) {
                seat.process = started;
                seat.ticksLeft = START_TICKS;
            }
            started.awaitStart();
            synchronized (this) {
                seat.ticksLeft = patience.dividedBy(TICK);
            }
            return started;
        } catch (IOException e) {
            throw new Failed(Failed.Cause.OTHER, "got no process: " + e.getMessage());
        }
    }

    private synchronized void giveBack(Seat seat, @Nullable Reply reply) {
        seat.isAbandoned = null;
        seat.ticksLeft = IDLE_TICKS;
        if (reply == null || seat.isOverdue) end(seat);
        else seat.cpuNanos += reply.cpuNanos();
        notifyAll();
    }

    private void end(Seat seat) {
        seats.remove(seat);
        if (seat.process != null) seat.process.kill();
    }

    private void watch() {
        do LockSupport.parkNanos(TICK.toNanos());
        while (tick());
    }

    private synchronized boolean tick() {
        for (Seat seat : List.copyOf(seats)) {
            if (!(seat.process instanceof FunctionProcess process)) continue;
            seat.ticksLeft--;
            if (seat.isAbandoned == null) {
                if (seat.ticksLeft < 0 || runsWild(seat, process)) end(seat);
            } else if (!seat.isOverdue && (seat.ticksLeft < 0 || seat.isAbandoned.getAsBoolean())) {
                seat.isOverdue = true;
                process.kill();
            }
        }
        isWatched = !seats.isEmpty();
        return isWatched;
    }

    /** Whether threads that its calls have left behind keep a core busy. */
    private static boolean runsWild(Seat seat, FunctionProcess process) {
        long cpuNanos = process.cpuNanos();
        seat.wildTicks = cpuNanos - seat.cpuNanos > TICK.toNanos() / 2 ? seat.wildTicks + 1 : 0;
        seat.cpuNanos = cpuNanos;
        return seat.wildTicks > WILD_TICKS;
    }
}
