package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.VirtualPath;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Streams between the same two nodes share their packets. */
class ManyStreamsTest {
    private record Cost(double there, double back, long worstMillis) {}

    private static Cost cost(int streams, String receiver) {
        var globe = new Globe(BadNetworkTest.SEED, 15, 3);
        var traffic = new Traffic(globe);
        traffic.staggerMillis = 60;
        for (int i = 0; i < streams; i++) traffic.stream(60, receiver, "lon-1", "lon-2");
        globe.run(10.5);
        VirtualPath there = globe.network.path(globe.machine("lon-1"), globe.machine(receiver));
        VirtualPath back = globe.network.path(globe.machine(receiver), globe.machine("lon-1"));
        there.packets = back.packets = 0;
        long bytes = globe.bytesBetweenRegions();
        globe.run(20);
        long worst = Traffic.percentile(Traffic.delays(traffic.readers, 10), 100);
        var cost = new Cost(there.packets / 20.0, back.packets / 20.0, worst - there.delayNanos / 1_000_000);
        System.out.printf(
                "%d streams to %s: %s, %.3f Mbit/s%n",
                streams, receiver, cost, (globe.bytesBetweenRegions() - bytes) * 8e-6 / 20);
        return cost;
    }

    @Test
    void fiftyStreamsTakeFewPacketsASecond() {
        for (String receiver : List.of("ams-1", "nyc-1")) {
            Cost cost = cost(50, receiver);
            assertThat(cost.there).isLessThan(15);
            assertThat(cost.back).isLessThan(3);
            assertThat(cost.worstMillis).isLessThan(12);
        }
    }

    @Test
    void aFewStreamsNeverWaitForEachOther() {
        Cost cost = cost(3, "ams-1");
        assertThat(cost.there + cost.back).isLessThan(7);
        assertThat(cost.worstMillis).isLessThan(3);
    }
}
