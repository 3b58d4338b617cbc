package dev.braid.lab.plan;

import java.util.List;

/**
 * Something wrong with the paths between two places. A cap is one queue each way, which all those paths share, or one
 * for each pair of regions. With {@code timesUsual}, each pair's cap is so many times its recent traffic, and at least
 * {@code mbit}. Loss comes in bursts of {@code burstMs} on average, or packet by packet if that is 0.
 */
public record Condition(
        List<String> between,
        boolean oneWay,
        boolean cut,
        double lossPct,
        double burstMs,
        double delayMs,
        double jitterMs,
        double mbit,
        double timesUsual,
        boolean perRegionPair,
        double queueMs,
        int largestPacket) {
    private static final double USUAL_QUEUE_MS = 200;

    public Condition {
        if (between == null || between.size() != 2) throw new IllegalArgumentException("between takes two places");
        perRegionPair |= timesUsual > 0;
        if (queueMs == 0) queueMs = USUAL_QUEUE_MS;
    }

    public static Condition cutBetween(List<String> places) {
        return new Condition(places, false, true, 0, 0, 0, 0, 0, 0, false, 0, 0);
    }
}
