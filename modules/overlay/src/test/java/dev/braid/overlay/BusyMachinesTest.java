package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.world.CappedLink;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BusyMachinesTest {
    /** With no pacing at all, nine frames in ten take 28 ms, and 99 in 100 take 146. Believing every delay made that 45 and 234. */
    @Test
    void stallsDoNotSlowTheBurstsAfterThem() {
        var machines = new BusyMachines(new Globe(1, 20, 3), 120_000, 200);
        machines.globe.run(15);
        long from = machines.traffic.window();
        machines.globe.run(25);
        long[] delays = Traffic.beyondTheDistance(machines.large, from);
        assertThat(Traffic.percentile(delays, 90)).isLessThan(38);
        assertThat(Traffic.percentile(delays, 99)).isLessThan(190);
    }

    @Test
    void aBusyReceiverThatQueuesEveryBurstMakesNoCableLookNarrow() {
        var machines = new BusyMachines(new Globe(1, 20, 3), 120_000, 200);
        Globe globe = machines.globe;
        globe.machine("ams-3").load = 0.6;
        globe.run(5);
        var slowTunnel = new CappedLink(8, Duration.ofSeconds(2));
        globe.network.change(_ -> true, globe.in("ams-3"), path -> path.bottleneck = slowTunnel);
        globe.run(15);
        for (Traffic.Reader reader : machines.large)
            if (reader.node.equals("ams-3"))
                assertThat(globe.overlay(reader.firstSender).narrow(new NodeId("ams-3")))
                        .isFalse();
    }

    @Test
    void aCableThatDropsPacketsIsStillPacedBetweenBusyMachines() {
        var job = new Job(1);
        job.globe.world.machines().forEach(machine -> machine.load = 0.6);
        job.globe.cap(Globe.AMERICA, Globe.EUROPE, 1.3 * job.usualMegabits(Globe.AMERICA, Globe.EUROPE), 250);
        job.globe.run(15);
        job.begin();
        job.globe.run(60);
        job.report("tight cap, busy");
        assertThat(job.smallMillis(100)).isLessThan(200);
        assertThat(job.largeMillis(100)).isLessThan(1200);
    }
}
