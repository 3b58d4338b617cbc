package dev.braid.tables;

import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Gives up a reading that stands still. How long a whole one takes depends on the table, the link and the machine, and shows no fault. */
final class Patience {
    private static final long SILENCE_NANOS = Seconds.nanos(6);

    /** Ends a reading that begins again and again. */
    static final long LONGEST_READ_NANOS = Seconds.nanos(300);

    private final Loop loop;
    private final long silenceNanos;
    private final long endNanos;
    private final BooleanSupplier isWanted;
    private final Runnable giveUp;
    private Loop.Timer timer;
    private long progressNanos;
    private boolean isComputing;

    private Patience(Loop loop, long silenceNanos, long mostNanos, BooleanSupplier isWanted, Runnable giveUp) {
        this.loop = loop;
        this.silenceNanos = silenceNanos;
        this.isWanted = isWanted;
        this.giveUp = giveUp;
        progressNanos = loop.nanos();
        endNanos = progressNanos + mostNanos;
        timer = loop.schedule(Math.min(silenceNanos, mostNanos), this::review);
    }

    static Patience whileProgressing(Loop loop, long mostNanos, BooleanSupplier isWanted, Runnable giveUp) {
        return new Patience(loop, SILENCE_NANOS, mostNanos, isWanted, giveUp);
    }

    /** For a change, which must not land long after its request. */
    static Patience fixed(Loop loop, long nanos, Runnable giveUp) {
        return new Patience(loop, nanos, nanos, () -> true, giveUp);
    }

    void progressed() {
        progressNanos = loop.nanos();
    }

    long quietNanos() {
        return isComputing ? 0 : loop.nanos() - progressNanos;
    }

    /** This node's own work is progress too. It gives the step to take on the loop. */
    void compute(Loop.Priority priority, Supplier<Runnable> work) {
        isComputing = true;
        loop.offload(priority, work, step -> {
            isComputing = false;
            progressed();
            step.run();
        });
    }

    void cancel() {
        timer.cancel();
    }

    private void review() {
        long leftNanos = Math.min(endNanos - loop.nanos(), silenceNanos - quietNanos());
        if (leftNanos > 0 && isWanted.getAsBoolean()) timer = loop.schedule(leftNanos, this::review);
        else giveUp.run();
    }
}
