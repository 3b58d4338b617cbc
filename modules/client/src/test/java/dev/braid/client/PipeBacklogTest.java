package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The reader stands still from 100 s to 120 s. The stage before it is slower than it, so its pipe is often empty. */
class PipeBacklogTest {
    private final ReadTime read = new ReadTime();
    private long now = 100_000;

    PipeBacklogTest() {
        read.watch(() -> now, now);
        coverableAfter(now);
        now = 120_000;
    }

    @Test
    void anEmptyPipeDoesNotEndABacklogThatGainsOnTheClock() {
        for (long stamp = 101_000; stamp < 120_000; stamp += 2000, now += 250)
            assertThat(coverableAfter(stamp)).isEqualTo(stamp);
        assertThat(coverableAfter(now - 500)).isEqualTo(now);
    }

    @Test
    void rowsThatStayBehindHoldThePresentForOneSecond() {
        for (; now < 121_000; now += 250) assertThat(coverableAfter(now - 3000)).isEqualTo(now - 3000);
        assertThat(coverableAfter(now - 3000)).isEqualTo(now);
        assertThat(read.isBehind(now, now)).isFalse();
    }

    private long coverableAfter(long stamp) {
        read.noteRecentRow(stamp);
        return read.coverable(now);
    }
}
