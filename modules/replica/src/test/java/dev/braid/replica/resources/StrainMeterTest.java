package dev.braid.replica.resources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.overlay.FrameStreams.Strain;
import org.junit.jupiter.api.Test;

class StrainMeterTest {
    private final StrainMeter meter = new StrainMeter();

    @Test
    void oneSlowSecondOrAFullMachineIsNoStrain() {
        assertThat(after(1, 1, 3000)).isEqualTo(Strain.NONE);
        assertThat(after(30, 1, 150)).isEqualTo(Strain.NONE);
        assertThat(after(30, 0.6, 300)).isEqualTo(Strain.NONE);
    }

    @Test
    void aSecondInWhichNoTaskEndsHidesNothing() {
        after(1, 1, 1000);
        after(1, 1, 0);
        assertThat(after(1, 1, 2000)).isEqualTo(Strain.SWAMPED);
    }

    @Test
    void aNodeThatIsStillFullWhenSparedStaysSlow() {
        after(2, 1, 1000);
        assertThat(after(300, 0.95, 0)).isEqualTo(Strain.SLOW);
        assertThat(secondsOfRest()).isEqualTo(8);
    }

    @Test
    void theRestDoublesWithEachRelapseAndStartsOverAfterACalm() {
        for (int seconds : new int[] {8, 16, 32, 64, 128, 128}) {
            assertThat(after(2, 1, 300)).isEqualTo(Strain.SLOW);
            assertThat(secondsOfRest()).isEqualTo(seconds);
        }
        after(30, 0.5, 50);
        after(2, 1, 300);
        assertThat(secondsOfRest()).isEqualTo(8);
    }

    private int secondsOfRest() {
        int seconds = 1;
        while (after(1, 0.5, 0) != Strain.NONE) seconds++;
        return seconds;
    }

    private Strain after(int seconds, double load, long slowestMillis) {
        for (int second = 0; second < seconds; second++) meter.review(load, slowestMillis * 1_000_000);
        return meter.strain();
    }
}
