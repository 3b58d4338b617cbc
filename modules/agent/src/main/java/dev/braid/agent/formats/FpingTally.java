package dev.braid.agent.formats;

/** The pings of one target that have become rows, and that no final summary has accounted for yet. */
final class FpingTally {
    /** fping prints three digits in most places, and more in some. */
    private static final double ROUNDING = 1.01;

    int replies;
    int losses;

    private double leastMillis = Double.POSITIVE_INFINITY;
    private double greatestMillis = Double.NEGATIVE_INFINITY;

    int pings() {
        return replies + losses;
    }

    void add(FpingSummary pings) {
        replies += pings.received();
        losses += pings.lost();
        if (pings.received() == 0) return;
        leastMillis = Math.min(leastMillis, pings.least().doubleValue());
        greatestMillis = Math.max(greatestMillis, pings.greatest().doubleValue());
    }

    /** Before version 5, a report may count as lost a ping that the total has as answered. */
    void remove(FpingSummary pings) {
        int left = Math.max(0, pings() - pings.sent());
        replies = Math.max(0, replies - pings.received());
        losses = Math.max(0, left - replies);
        if (replies > 0) return;
        leastMillis = Double.POSITIVE_INFINITY;
        greatestMillis = Double.NEGATIVE_INFINITY;
    }

    boolean couldHaveRepliesOf(FpingSummary pings) {
        return pings.received() == 0
                || (pings.received() <= replies
                        && pings.least().doubleValue() * ROUNDING >= leastMillis
                        && pings.greatest().doubleValue() <= greatestMillis * ROUNDING);
    }

    boolean couldBePartOf(FpingSummary total) {
        if (total.sent() < pings() || total.received() < replies) return false;
        if (replies == 0) return true;
        return total.least().doubleValue() <= leastMillis
                && total.greatest().doubleValue() >= greatestMillis
                && (total.received() > replies || couldHaveRepliesOf(total));
    }
}
