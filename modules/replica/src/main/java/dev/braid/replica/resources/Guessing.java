package dev.braid.replica.resources;

import dev.braid.operators.plan.Stage;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import java.util.Optional;
import java.util.function.Supplier;

/** Rations one partition's guesses. A hit is work that was only done sooner, so only misses are charged. See journal/early-work.md. */
public final class Guessing {
    /** So many misses may come in a row. */
    private static final int MOST_MISSES = 4;

    /** After those, one in this time, so they add at most a third to a stage's work, and next to nothing on a full machine. */
    private static final long MISS_NANOS = 3_000_000_000L, BUSY_MISS_NANOS = 30_000_000_000L;

    private static final double FULL_LOAD = 0.85;

    private final Loop loop;
    private final Metrics.Counter hits;
    private final Metrics.Counter misses;
    private final Metrics.Counter failures;
    private final Metrics.Counter drops;
    private final boolean isSafe;
    private double missesLeft = MOST_MISSES;
    private long countedNanos;

    public Guessing(Platform platform, Stage guessing) {
        String stage = guessing.scope() == Stage.Scope.SITE ? "site" : "later";
        isSafe = !guessing.callsFunctions();
        loop = platform.loop();
        countedNanos = loop.nanos();
        hits = counter(platform.metrics(), stage, "hit");
        misses = counter(platform.metrics(), stage, "miss");
        failures = counter(platform.metrics(), stage, "failed");
        drops = counter(platform.metrics(), stage, "dropped");
    }

    /** Empty if the work fails. Its input is unconfirmed, so that is no failure of the query. */
    public static <T> Optional<T> attempt(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError _) {
            return Optional.empty();
        }
    }

    /** Whether its stage may see input that no window has. A user's function may never return from that, and can't be abandoned. */
    public boolean isSafe() {
        return isSafe;
    }

    public boolean isAllowed() {
        long now = loop.nanos();
        double earned = (double) (now - countedNanos) / (loop.load() < FULL_LOAD ? MISS_NANOS : BUSY_MISS_NANOS);
        missesLeft = Math.min(MOST_MISSES, missesLeft + earned);
        countedNanos = now;
        return isSafe && missesLeft >= 1 && !loop.heap().isFull();
    }

    public void hit() {
        hits.add(1);
    }

    public void missed() {
        misses.add(1);
        missesLeft--;
    }

    /** Stops guessing for some minutes. */
    public void failed() {
        failures.add(1);
        missesLeft = -100;
    }

    /** Early work is of no use, since the seal lacks some batch of it. */
    public void dropped() {
        drops.add(1);
    }

    private static Metrics.Counter counter(Metrics metrics, String stage, String outcome) {
        return metrics.counter(
                "braid_guesses_total",
                "What came of the work that stages did before their input was certain",
                "stage",
                stage,
                "outcome",
                outcome);
    }
}
