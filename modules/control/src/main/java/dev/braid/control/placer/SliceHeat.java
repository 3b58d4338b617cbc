package dev.braid.control.placer;

import dev.braid.control.messaging.Seconds;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one range of keys has cost lately, as one slice or as several. A heat of 1 just leaves room for twice as much. */
final class SliceHeat {
    private static final long LASTING_NANOS = Seconds.nanos(10);

    /** New slices run cold code for a while. */
    private static final long SETTLING_NANOS = Seconds.nanos(20);

    private static final long COOL_NANOS = Seconds.nanos(300);

    /** Merged slices must stay well below hot. Size swings less than CPU time, and slices repeat some of it. */
    private static final double COOL_WORK = 0.4, COOL_SIZE = 2.0 / 3;

    /** A split in two should leave half. Twice as much is another load, for which a split is worth trying again. */
    private static final double MOST_LEFT = 0.8, ANOTHER_LOAD = 2;

    /** @param inputBytes of a window */
    record Sample(double work, double size, long inputBytes) {
        Sample plus(Sample other) {
            return new Sample(work + other.work, size + other.size, inputBytes + other.inputBytes);
        }

        Sample least(Sample other) {
            return new Sample(
                    Math.min(work, other.work), Math.min(size, other.size), Math.min(inputBytes, other.inputBytes));
        }

        double heat() {
            return Math.max(work, size);
        }
    }

    private final TreeMap<Long, Sample> recent = new TreeMap<>();
    private long slicedNanos;
    private long warmNanos;
    private double firstSize = Double.NaN;
    private @Nullable Sample asOneSlice;

    SliceHeat(long nowNanos) {
        slicedNanos = warmNanos = nowNanos;
    }

    void add(long nowNanos, Sample sample, boolean isOneSlice) {
        recent.put(nowNanos, sample);
        recent.headMap(nowNanos - LASTING_NANOS, true).clear();
        if (lasting().work() > COOL_WORK || lasting().size() > COOL_SIZE) warmNanos = nowNanos;
        if (Double.isNaN(firstSize)) firstSize = sample.size();
        if (isOneSlice) asOneSlice = lasting();
        else slicedNanos = nowNanos;
    }

    /** The least of the last seconds, which no spike is. */
    Sample lasting() {
        return recent.values().stream().reduce(Sample::least).orElseThrow();
    }

    boolean hasSettled() {
        return recent.lastKey() - slicedNanos >= SETTLING_NANOS;
    }

    boolean hasLongBeenCool() {
        return recent.lastKey() - warmNanos >= COOL_NANOS;
    }

    boolean hasBeenOneSlice() {
        return asOneSlice != null;
    }

    /**
     * Whether the split that made a part of this range lowered what is too much there now. If not, one key has most of the rows, or
     * every slice holds or does the same, and another split would only load the producers further.
     */
    boolean gainedBySplit(SliceHeat part) {
        if (asOneSlice == null) return true;
        Sample now = part.lasting();
        double growth = (double) Math.max(1, lasting().inputBytes()) / (double) Math.max(1, asOneSlice.inputBytes());
        boolean lessWork =
                now.work() < MOST_LEFT * growth * asOneSlice.work() || now.work() >= ANOTHER_LOAD * asOneSlice.work();
        boolean smaller =
                part.firstSize < MOST_LEFT * asOneSlice.size() || now.size() >= ANOTHER_LOAD * asOneSlice.size();
        return (now.work() > 1 && lessWork) || (now.size() > 1 && smaller);
    }
}
