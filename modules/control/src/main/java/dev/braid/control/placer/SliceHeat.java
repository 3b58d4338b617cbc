package dev.braid.control.placer;

import dev.braid.operators.plan.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One slice's work and size, sampled once a second, each as a share of what still leaves room for twice as much. */
final class SliceHeat {
    private static final int KEPT_SECONDS = 300;
    private static final int LASTING_SECONDS = 10;

    /** New slices run cold code for a while. */
    private static final int SETTLING_SECONDS = 20;

    /** A split in two should leave half. */
    private static final double MOST_LEFT = 0.8;

    /** New slices' first reports rest on few windows. */
    private static final int PROVING_SECONDS = 5;

    /** So much more is another load, for which a split is worth trying again. */
    private static final int ANOTHER_LOAD = 2;

    /** Size swings less than CPU time, and slices repeat some of it, so it needs a smaller margin against splitting again. */
    private static final double SIZE_IN_A_MERGE = 0.6;

    /** @param inputBytes of a window */
    record Sample(double work, double size, long inputBytes) {
        double heat() {
            return Math.max(work, size);
        }

        double heatForMerge() {
            return Math.max(work, SIZE_IN_A_MERGE * size);
        }
    }

    private final KeyRange parentKeys;

    /** What the slice that it was split from showed last. */
    private final @Nullable Sample parent;

    private final List<Sample> samples = new ArrayList<>();
    private Sample latest = new Sample(0, 0, 0);
    private double peak = Double.POSITIVE_INFINITY;
    private int lessWorkSeconds;
    private int smallerSeconds;

    SliceHeat(KeyRange parentKeys, @Nullable Sample parent) {
        this.parentKeys = parentKeys;
        this.parent = parent;
    }

    /** @param parentsInputBytes what its parent's keys bring now, so that growth since the split doesn't hide its gain */
    void add(Sample sample, long parentsInputBytes) {
        latest = sample;
        samples.add(sample);
        if (samples.size() > KEPT_SECONDS) samples.removeFirst();
        if (samples.size() == KEPT_SECONDS)
            peak = samples.stream().mapToDouble(Sample::heatForMerge).max().orElseThrow();
        if (parent == null) return;
        double growth = (double) Math.max(1, parentsInputBytes) / (double) Math.max(1, parent.inputBytes());
        if (sample.work() < MOST_LEFT * parent.work() * growth) lessWorkSeconds++;
        if (sample.size() < MOST_LEFT * parent.size()) smallerSeconds++;
    }

    /** Takes the peak of the slices that it was merged from for its past, so that it can soon be merged again. */
    void assume(double earlierPeak) {
        if (Double.isFinite(earlierPeak))
            samples.addAll(Collections.nCopies(KEPT_SECONDS, new Sample(earlierPeak, 0, 0)));
    }

    /** Its own, if it was not split from another. */
    KeyRange parentKeys() {
        return parentKeys;
    }

    Sample latest() {
        return latest;
    }

    /** The least heat of the last seconds, or 0 if it is younger. */
    double least(int seconds) {
        if (samples.size() < seconds) return 0;
        return samples.reversed().stream()
                .limit(seconds)
                .mapToDouble(Sample::heat)
                .min()
                .orElseThrow();
    }

    /** The heat to size for, which no spike and no cold start is. */
    double lasting() {
        return samples.size() < SETTLING_SECONDS ? 0 : least(LASTING_SECONDS);
    }

    /** The most heat of the last five minutes, as a merge counts it, or infinite if it is younger. */
    double peak() {
        return peak;
    }

    /**
     * False if the split that made it didn't lower what is too much now. One key then has most of the rows, or every slice holds or
     * does the same, and another split would only load the producers further.
     */
    boolean mayGainBySplit() {
        if (parent == null) return true;
        boolean lessWork = lessWorkSeconds >= PROVING_SECONDS || latest.work() >= ANOTHER_LOAD * parent.work();
        boolean smaller = smallerSeconds >= PROVING_SECONDS || latest.size() >= ANOTHER_LOAD * parent.size();
        return (latest.work() > 1 && lessWork) || (latest.size() > 1 && smaller);
    }
}
