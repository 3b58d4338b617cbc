package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyMachinesTest {
    /** With no pacing at all, nine frames in ten take 28 ms, and 99 in 100 take 146. Believing every delay made that 45 and 234. */
    @Test
    void stallsDoNotSlowTheBurstsAfterThem() {
        var machines = new BusyMachines(new Globe(1, 20, 3), 120_000, 200);
        machines.globe.run(15);
        long from = machines.traffic.window();
        machines.globe.run(25);
        long[] delays = machines.beyondTheDistance(machines.large, from);
        assertThat(Traffic.percentile(delays, 90)).isLessThan(38);
        assertThat(Traffic.percentile(delays, 99)).isLessThan(190);
    }
}
