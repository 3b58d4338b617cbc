package dev.braid.agent.formats;

/** Learns the period of fping's reports from their headers, which give whole seconds. An extra report on SIGQUIT divides a period. */
final class FpingClock {
    private static final int SECONDS_A_DAY = 86_400;

    /** An extra report in the middle of an interval makes two. */
    private static final int EQUAL_GAPS = 3;

    /** A period with a fraction never shows. */
    private static final int MOST_REPORTS_TO_LEARN = 10;

    /** The seconds before a report and before the one that it follows, or -1 for a run's first. */
    record Gaps(int earlier, int own) {
        boolean followFirstReport() {
            return earlier < 0;
        }

        /** Whether the report before came within the same period. */
        boolean divide(int period) {
            return period > 0 && (followFirstReport() ? own < period : earlier + own <= period);
        }
    }

    private int reports;
    private int lastSecond;
    private int lastGap = -1;
    private int equalGaps;
    private int longestGap;
    private int period;

    Gaps next(int secondOfDay) {
        int gap = reports++ == 0 ? -1 : Math.floorMod(secondOfDay - lastSecond, SECONDS_A_DAY);
        var gaps = new Gaps(lastGap, gap);
        equalGaps = gap == lastGap ? equalGaps + 1 : 1;
        if (equalGaps >= EQUAL_GAPS) period = gap;
        longestGap = Math.max(longestGap, gap);
        lastSecond = secondOfDay;
        lastGap = gap;
        return gaps;
    }

    boolean knowsPeriod() {
        return period > 0;
    }

    boolean isLearning() {
        return !knowsPeriod() && reports < MOST_REPORTS_TO_LEARN;
    }

    /** In a run that ends too soon to show it, the period is at least the longest gap. */
    boolean showsExtraReport(Gaps gaps) {
        return gaps.divide(isLearning() ? longestGap : period);
    }
}
