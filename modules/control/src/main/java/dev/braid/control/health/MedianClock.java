package dev.braid.control.health;

import java.util.stream.LongStream;

/**
 * The bounds on the median of all nodes' clocks, when only some of them are known. With three nodes of which one is away,
 * either of the other two may be the wrong one.
 */
public record MedianClock(long earliest, long latest) {
    /** Needs the clocks of more than half of the nodes. */
    public static MedianClock of(LongStream known, int nodes) {
        long[] sorted = known.sorted().toArray();
        int majority = nodes / 2 + 1;
        return new MedianClock(sorted[sorted.length - majority], sorted[majority - 1]);
    }
}
