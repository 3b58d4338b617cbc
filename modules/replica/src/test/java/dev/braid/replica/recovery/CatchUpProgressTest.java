package dev.braid.replica.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpProgressTest {
    private final CatchUpProgress progress = new CatchUpProgress(59);
    private long nanos;
    private long next;

    @Test
    void aSlowReplicaStaysOnCatchUpUntilItIsLevel() {
        lagFor(5, 10);
        lagFor(8, 1);
        assertThat(progress.eases()).isTrue();
        lagFor(1, 0);
        lagFor(1, 1);
        assertThat(progress.eases()).isFalse();
    }

    @Test
    void oneThatAlwaysTrailsItsTwinByAWindowArrivesAllTheSame() {
        lagFor(5, 10);
        lagFor(16, 1);
        assertThat(progress.eases()).isFalse();
    }

    @Test
    void oneThatGainsByItselfIsNotHeldBack() {
        for (int lag = 10; lag > 0; lag -= 3) lagFor(1, lag);
        assertThat(progress.eases()).isFalse();
    }

    @Test
    void aBacklogThatWouldOutlastTheHistoryIsNotWorthFetching() {
        for (int lag = 30; lag > 26; lag--) lagFor(4, lag);
        assertThat(progress.isSlowerThanStartingOver()).isTrue();
    }

    @Test
    void oneThatShrinksByAWindowASecondIs() {
        for (int lag = 30; lag > 10; lag--) lagFor(1, lag);
        assertThat(progress.isSlowerThanStartingOver()).isFalse();
    }

    @Test
    void anOutageIsNotTakenForASlowLink() {
        for (int lag = 3; lag < 30; lag++) progress.observe(next, lag, nanos += 1_000_000_000);
        lagFor(7, 30);
        assertThat(progress.isSlowerThanStartingOver()).isFalse();
    }

    private void lagFor(int seconds, long windows) {
        for (int review = 0; review < 5 * seconds; review++) progress.observe(++next, windows, nanos += 200_000_000);
    }
}
