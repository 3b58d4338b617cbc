package dev.braid.replica.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpProgressTest {
    private final CatchUpProgress progress = new CatchUpProgress();
    private long nanos;

    @Test
    void aStarvedReplicaKeepsToItsRationUntilItIsLevel() {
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

    private void lagFor(int seconds, long windows) {
        for (int review = 0; review < 5 * seconds; review++) progress.observe(windows, nanos += 200_000_000);
    }
}
