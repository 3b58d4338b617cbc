package dev.braid.overlay.time;

/** The highest value of the last one to two periods. */
public final class WindowedMax {
    private final long periodNanos;
    private long periodStart;
    private long current = Long.MIN_VALUE;
    private long previous = Long.MIN_VALUE;

    public WindowedMax(long periodNanos, long now) {
        this.periodNanos = periodNanos;
        periodStart = now;
    }

    public void add(long value, long now) {
        if (now - periodStart >= periodNanos) {
            previous = now - periodStart < 2 * periodNanos ? current : Long.MIN_VALUE;
            current = Long.MIN_VALUE;
            periodStart = now;
        }
        current = Math.max(current, value);
    }

    public long value() {
        return Math.max(current, previous);
    }
}
