package dev.braid.agent.formats;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells ordinary intervals of {@code fping -Q} from cumulative ones, which look the same but repeat all earlier pings. A
 * summary that could be either is held back until a later one shows which.
 */
final class FpingIntervals {
    /** An ordinary count grows while the first timeouts run out, and then may wobble up once. */
    private static final int MOST_GROWTHS = 2;

    /**
     * A total stands still while the intervals are shorter than the time between pings. So does the ordinary count of a dead
     * host, whose losses can't wait for ever.
     */
    private static final int MOST_STANDSTILLS = 10;

    private final List<Fping.Summary> held = new ArrayList<>();
    private boolean ordinary;
    private int growths;
    private int standstills;

    /** Then the times of an ordinary interval will soon differ, so there is no need to guess. */
    private boolean answered;

    /** Whether some count has grown by more than one, which it can't in an interval shorter than the time between pings. */
    private boolean leaps;

    /**
     * Takes a summary and the same target's from the interval before. Returns the summaries that are now known to be
     * ordinary, oldest first.
     */
    List<Fping.Summary> next(Fping.Summary before, Fping.Summary now, boolean firstTarget) {
        ordinary |= !isCumulative() && !couldContinue(before, now);
        if (firstTarget && !ordinary && before.sent() > 0 && now.sent() > before.sent()) growths++;
        if (isCumulative()) {
            held.clear();
            return List.of();
        }
        if (!ordinary && before.sent() == 0) return List.of(now);
        held.add(now);
        leaps |= now.sent() > before.sent() + 1 || (growths == 0 && before.sent() > 1);
        answered |= now.received() > 0;
        if (firstTarget) standstills = now.sent() == before.sent() ? standstills + 1 : 0;
        boolean repeats = now.sent() == before.sent() && (leaps || (!answered && standstills > MOST_STANDSTILLS));
        return ordinary || repeats ? release() : List.of();
    }

    boolean isCumulative() {
        return growths > MOST_GROWTHS;
    }

    /** Takes a run's first final summary, and how many of its pings are rows. It makes up for whatever stays held. */
    List<Fping.Summary> end(Fping.Summary total, int counted) {
        int pings = held.stream()
                .filter(summary -> summary.target().equals(total.target()))
                .mapToInt(Fping.Summary::sent)
                .sum();
        List<Fping.Summary> released = release();
        return counted + pings <= total.sent() ? released : List.of();
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    private List<Fping.Summary> release() {
        List<Fping.Summary> released = List.copyOf(held);
        held.clear();
        return released;
    }

    /** Whether the later summary could be of the earlier one's pings and some more. */
    private static boolean couldContinue(Fping.Summary before, Fping.Summary now) {
        if (now.received() < before.received() || now.sent() - now.received() < before.sent() - before.received())
            return false;
        if (before.received() == 0) return true;
        if (now.received() == before.received()) return now.times().equals(before.times());
        return time(now, 0) <= time(before, 0) && time(now, 2) >= time(before, 2);
    }

    private static double time(Fping.Summary summary, int index) {
        return TextValues.plainNumber(summary.times().get(index)).doubleValue();
    }
}
