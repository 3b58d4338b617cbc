package dev.braid.control.catalog;

import dev.braid.cluster.NodeId;

/** How unreliable a node has been: each failure adds one to a score that halves every hour. */
public record FailureScore(NodeId node, double score, long atMillis) {
    private static final double HALF_LIFE_MILLIS = 3_600_000;

    public double scoreAt(long millis) {
        return score * StrictMath.pow(0.5, Math.max(0, millis - atMillis) / HALF_LIFE_MILLIS);
    }
}
