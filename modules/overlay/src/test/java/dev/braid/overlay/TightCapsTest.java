package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Cables with little room beyond their usual traffic. Copies, repeats and probes must not make that worse. */
class TightCapsTest {
    private final Globe globe = new Globe(BadNetworkTest.SEED, 20, 3);
    private final Lanternet job = new Lanternet(globe);

    @Test
    void smallFramesStayOnTime() {
        cutUnderCaps("tight caps");
    }

    @Test
    void whatEarlierLossTaughtIsForgotten() {
        globe.changeWide(path -> path.loss = 0.01);
        globe.change(AMERICA, EUROPE, path -> path.loss = 0.05);
        globe.run(30);
        globe.changeWide(path -> path.loss = 0);
        globe.run(3);
        cutUnderCaps("tight caps after loss");
    }

    /** No detour can help here. The caps come at once, so the first windows overflow every queue, and the
     * backlog then drains at a fifth of a window a second. */
    @Test
    void trafficSettlesWhenEveryCableIsNarrow() {
        job.capAll(1.3);
        globe.run(50);
        long from = job.traffic.window(), before = globe.bytesBetweenRegions();
        globe.run(20);
        double megabits = (globe.bytesBetweenRegions() - before) * 8e-6 / 20;
        long small = Traffic.percentile(Traffic.delays(job.anomalies, from), 99);
        long large = Traffic.percentile(Traffic.delays(job.large, from), 99);
        System.out.printf("all narrow: small p99 %d | large p99 %d | %.1f Mbit/s%n", small, large, megabits);
        assertThat(megabits).isLessThan(1.3 * job.usualMegabits());
        assertThat(small).isLessThan(500);
        assertThat(large).isLessThan(2000);
    }

    @Test
    @ExpectedToFail(
            because = "A burst has left before its sender can know that the cable is narrower",
            with = "less than: 2000L")
    void andNoFrameIsLateMeanwhile() {
        job.capAll(1.3);
        long from = job.traffic.window();
        globe.run(15);
        assertThat(Traffic.percentile(Traffic.delays(job.large, from), 100)).isLessThan(2000);
    }

    private void cutUnderCaps(String name) {
        job.capDetours(1.25, 0.5, 0.2);
        long from = job.traffic.window(), before = globe.bytesBetweenRegions();
        globe.run(5);
        globe.cut(AMERICA, EUROPE);
        globe.run(22);
        double megabits = (globe.bytesBetweenRegions() - before) * 8e-6 / 27;
        long[] small = Traffic.delays(job.anomalies, from), large = Traffic.delays(job.large, from);
        System.out.printf(
                "%s: small p99 %d worst %d | large p99 %d worst %d | %.1f Mbit/s, usually %.1f%n",
                name,
                Traffic.percentile(small, 99),
                Traffic.percentile(small, 100),
                Traffic.percentile(large, 99),
                Traffic.percentile(large, 100),
                megabits,
                job.usualMegabits());
        assertThat(megabits).isLessThan(1.6 * job.usualMegabits());
        assertThat(Traffic.percentile(small, 99)).isLessThan(500);
        assertThat(Traffic.percentile(large, 95)).isLessThan(2000);
    }
}
