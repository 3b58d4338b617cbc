package dev.braid.control.messaging;

/** Durations for a loop's clock. */
public final class Seconds {
    private Seconds() {}

    public static long nanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    public static long toMillis(long nanos) {
        return nanos / 1_000_000;
    }
}
