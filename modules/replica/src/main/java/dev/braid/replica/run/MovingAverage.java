package dev.braid.replica.run;

/** A mean that follows the last few values, and is 0 before the first. */
public final class MovingAverage {
    private long mean;

    public void add(long value) {
        mean = mean == 0 ? value : (3 * mean + value) / 4;
    }

    public long mean() {
        return mean;
    }
}
