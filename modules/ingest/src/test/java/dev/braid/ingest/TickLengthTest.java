package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickLengthTest {
    private static final long MILLI = 1_000_000;

    private final TickLength length = new TickLength(0);
    private long now;

    @Test
    void largeBlocksLeaveInTimeForTheirReceipts() {
        assertThat(settle(200, 10, 1)).isBetween(21L, 22L);
    }

    @Test
    void aFewSlowReceiptsAreNotWorthMoreRounds() {
        assertThat(settle(10, 10, 1)).isEqualTo(27);
    }

    @Test
    void itGrowsAgainOnceRoundsAreQuick() {
        assertThat(settle(200, 25, 1)).isEqualTo(16);
        assertThat(settle(200, 3, 1)).isEqualTo(27);
    }

    @Test
    void aStarvedTrioGetsNoMoreRounds() {
        assertThat(settle(200, 80, 1)).isEqualTo(27);
    }

    @Test
    void aSlowDiskLeavesLessTimeToWait() {
        assertThat(settle(10, 13, 12)).isEqualTo(20);
    }

    /** The length in milliseconds after 20 s of such rounds. */
    private long settle(int taken, long roundMillis, long syncMillis) {
        for (long end = now + 20_000 * MILLI; now < end; now += 40 * MILLI) {
            length.countBatches(3 * taken);
            length.review(100, syncMillis * MILLI, now);
            length.noteRound(taken, length.nanos(), roundMillis * MILLI);
        }
        return length.nanos() / MILLI;
    }
}
