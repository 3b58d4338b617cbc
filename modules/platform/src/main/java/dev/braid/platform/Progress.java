package dev.braid.platform;

import java.time.Duration;

/** Tells on standard error how far a command has come, every few seconds. A short job prints nothing. */
public final class Progress {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

    private final String what;
    private final long total;
    private final long startedNanos = System.nanoTime();
    private long toldNanos = startedNanos;
    private long done;

    /** {@code what} begins each line, as in "Read 40%, about 12 s to go". */
    public Progress(String what, long total) {
        this.what = what;
        this.total = total;
    }

    public synchronized void add(long amount) {
        done += amount;
        long now = System.nanoTime();
        if (now - toldNanos < INTERVAL_NANOS || done == 0 || done >= total) return;
        toldNanos = now;
        double secondsLeft = (now - startedNanos) / 1e9 * (total - done) / done;
        System.err.printf("%s %d%%, about %.0f s to go%n", what, 100 * done / total, Math.ceil(secondsLeft));
    }
}
