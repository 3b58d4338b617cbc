package dev.braid.control.placer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The heat of a zone's hottest slice, sampled once a second, and where it is heading. See {@link Sizing}. */
final class HeatTrend {
    private static final int KEPT_SECONDS = 300;
    private static final int LASTING_SECONDS = 10;

    /** New slices run cold code for a while. */
    private static final int SETTLING_SECONDS = 20;

    /** Growth is looked for over three spans of each length, so that a load that rises in steps shows too. */
    private static final List<Integer> SPANS_SECONDS = List.of(10, 30);

    /** Time enough for a split to get its turn and catch up. */
    private static final double FORESEEN_SECONDS = 60;

    private static final double MOST_FORESEEN_GROWTH = 2;

    /** Times the number of slices, so that growth is still seen after a split. */
    private final List<Double> totals = new ArrayList<>();

    private int slices;
    private int secondsWithTheseSlices;

    void add(double heat, int newSlices) {
        secondsWithTheseSlices = newSlices == slices ? Math.min(KEPT_SECONDS, secondsWithTheseSlices + 1) : 1;
        slices = newSlices;
        totals.add(heat * slices);
        if (totals.size() > KEPT_SECONDS) totals.removeFirst();
    }

    /** Over the last seconds, or 0 if the slices are younger. */
    double least(int seconds) {
        return secondsWithTheseSlices < seconds ? 0 : Collections.min(span(0, seconds)) / slices;
    }

    /** Over the last seconds, or infinite if the slices are younger. */
    double most(int seconds) {
        return secondsWithTheseSlices < seconds ? Double.POSITIVE_INFINITY : Collections.max(span(0, seconds)) / slices;
    }

    /** The heat to size for. */
    double expected() {
        if (secondsWithTheseSlices < SETTLING_SECONDS) return 0;
        double growth = 1;
        for (int seconds : SPANS_SECONDS) growth = Math.max(growth, foreseenGrowth(seconds));
        return least(LASTING_SECONDS) * Math.min(growth, MOST_FORESEEN_GROWTH);
    }

    /** Each span counts by its least, and the smaller of the two rises counts, so that a spike or one step is no growth. */
    private double foreseenGrowth(int seconds) {
        if (totals.size() < 3 * seconds) return 1;
        double first = Collections.min(span(2 * seconds, seconds));
        double second = Collections.min(span(seconds, seconds));
        double last = Collections.min(span(0, seconds));
        if (first == 0 || second == 0) return 1;
        return StrictMath.pow(Math.min(second / first, last / second), FORESEEN_SECONDS / seconds);
    }

    private List<Double> span(int endedAgo, int seconds) {
        return totals.subList(totals.size() - endedAgo - seconds, totals.size() - endedAgo);
    }
}
