package dev.braid.node;

import java.util.Arrays;
import java.util.OptionalInt;

/** Decides how many client loops a node needs. All loads are shares of one core. See journal/shards.md. */
final class Spread {
    /** Hand-offs cost CPU, so the node's loop does all by itself for as long as it could take twice the load. */
    private static final double BUSY = 0.5;

    /** Below this, a busy loop is busy with something else, such as cold code. */
    private static final long LEAST_BATCH_BYTES_PER_SECOND = 2 << 20;

    /** Client loops are added until they are this busy at most, and taken away until they would be busier than the second figure. */
    private static final double MOST_LOAD = 0.4, CALM_LOAD = 0.3;

    private static final int PATIENCE_SECONDS = 10;

    private final int mostLoops;
    private int calmSeconds;
    private int unevenSeconds;
    private int unevenPatienceSeconds = 2;

    Spread(int cores) {
        mostLoops = cores - 1;
    }

    /** Call it once a second. Returns how many loops the connections should be dealt to, if they should be dealt again. */
    OptionalInt review(double ownLoad, long ownBatchBytes, double[] clientLoads) {
        int loops = clientLoads.length;
        double load = Arrays.stream(clientLoads).sum();
        boolean isFull = loops == 0 && ownLoad >= BUSY && ownBatchBytes >= LEAST_BATCH_BYTES_PER_SECOND;
        int needed = Math.min(mostLoops, (int) Math.ceil((isFull ? ownLoad : load) / MOST_LOAD));
        int enough = ownLoad + load < MOST_LOAD ? 0 : (int) Math.ceil(load / CALM_LOAD);
        calmSeconds = enough < loops ? calmSeconds + 1 : 0;
        unevenSeconds = isUneven(clientLoads) ? unevenSeconds + 1 : 0;
        if (needed > loops) return dealTo(needed, 2);
        if (calmSeconds >= PATIENCE_SECONDS) return dealTo(enough, 2);
        // One connection may be most of a loop's load, and no deal evens that out.
        if (unevenSeconds >= unevenPatienceSeconds) return dealTo(loops, PATIENCE_SECONDS);
        return OptionalInt.empty();
    }

    private OptionalInt dealTo(int loops, int patienceSeconds) {
        calmSeconds = unevenSeconds = 0;
        unevenPatienceSeconds = patienceSeconds;
        return OptionalInt.of(loops);
    }

    private static boolean isUneven(double[] loads) {
        var range = Arrays.stream(loads).summaryStatistics();
        return range.getMax() >= BUSY && range.getMax() > 1.5 * range.getMin();
    }
}
