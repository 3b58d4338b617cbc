package dev.braid.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Prints the time from a window's end to its seal, with syncs of up to 10 ms and round trips of 2 ms. */
class SealDelays {
    @Test
    void print() {
        for (String first : List.of("healthy", "dead", "slow")) {
            var delays = new ArrayList<Long>();
            for (int seed = 0; seed < 3; seed++) delays.addAll(steady(seed, first));
            print(first, delays);
        }
        var delays = new ArrayList<Long>();
        for (int seed = 0; seed < 60; seed++) {
            TestSite site = site(seed);
            site.addProbes(12, false);
            long window = site.run(15_000).runToPhase(0).run(seed / 2).window() - 1;
            site.machine(0).kill();
            delays.add(delay(site.run(2000), window));
        }
        print("killed while sealing", delays);
    }

    private static List<Long> steady(int seed, String first) {
        TestSite site = site(seed);
        if (first.equals("slow")) for (int i = 0; i < 40; i++) site.addProbe(1 + i % 2, false);
        else site.addProbes(67, false);
        site.run(15_000).runToPhase(990);
        if (first.equals("dead")) site.machine(0).kill();
        for (int second = 0; second < 110 && first.equals("slow"); second++) {
            site.world.after(Duration.ofMillis(1000L * second), site.machine(0)::pause);
            site.world.after(Duration.ofMillis(1000L * second + 55), site.machine(0)::resume);
        }
        long window = site.run(5000).window();
        site.run(102_000);
        var delays = new ArrayList<Long>();
        for (int i = 0; i < 100; i++) delays.add(delay(site, window + i));
        return delays;
    }

    private static TestSite site(int seed) {
        var site = new TestSite(seed).start();
        site.wires.delayNanos = 1_000_000;
        site.world.machines().forEach(machine -> machine.disk().syncNanos = 10_000_000);
        return site;
    }

    private static long delay(TestSite site, long window) {
        return site.windows().get(window).atMillis() - 1000 * (window + 1);
    }

    private static void print(String first, List<Long> delays) {
        Collections.sort(delays);
        System.out.printf("first member %s: p50 %d, worst %d%n", first, delays.get(delays.size() / 2), delays.getLast());
    }
}
