package dev.braid.overlay;

import dev.braid.cluster.Site;
import dev.braid.world.CappedLink;
import dev.braid.world.CpuCosts;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;

/**
 * A heavy query between small virtual machines, with no cable capped. Each region's slices send to six global ones in North America,
 * which send to every region. A machine's packets pass a tunnel each way, which has a speed of its own and stalls as the machine does.
 */
final class UnevenMachines {
    static final List<String> GLOBALS = List.of("nyc-3", "sfo-3", "chi-3", "mia-3", "nyc-4", "sfo-4");

    final Globe globe;
    final Traffic traffic;
    final List<Traffic.Reader> large = new ArrayList<>(), small = new ArrayList<>();

    /** How many times longer than usual all stalls are. */
    double overload = 1;

    private final SplittableRandom random;

    /** @param tunnelQueueMillis how much a tunnel holds before it drops packets */
    UnevenMachines(long seed, int frameBytes, int tunnelQueueMillis) {
        globe = new Globe(seed, 20, 4);
        random = globe.world.forkRandom();
        traffic = new Traffic(globe);
        traffic.staggerMillis = 40;
        for (String region : Globe.REGIONS.subList(1, 5)) {
            List<Site> sites = globe.topology.sites().stream()
                    .filter(site -> site.region().equals(region))
                    .toList();
            for (int slice = 0; slice < sites.size(); slice++) {
                String[] twins = {
                    sites.get(slice).name() + "-1",
                    sites.get((slice + 1) % sites.size()).name() + "-2"
                };
                for (String global : GLOBALS) large.add(traffic.stream(frameBytes, global, twins));
                small.add(traffic.stream(500, "chi-4", twins));
                small.add(traffic.stream(500, "mia-4", twins));
                large.add(traffic.stream(
                        frameBytes / 6, sites.get(slice).name() + "-3", GLOBALS.get(slice), GLOBALS.get(slice + 2)));
            }
        }
        for (Machine machine : globe.world.machines()) {
            double weakness = random.nextInt(8) == 0 ? 3 : 1;
            double megabits = random.nextDouble(120, 300) / weakness;
            machine.load = random.nextDouble(0.25, 0.55);
            machine.costs = new CpuCosts(40_000, 0, 0, 0);
            machine.uplink = new CappedLink(megabits, Duration.ofMillis(tunnelQueueMillis));
            machine.downlink = new CappedLink(megabits, Duration.ofMillis(tunnelQueueMillis));
            stall(weakness, seconds -> {
                machine.pause();
                globe.after(seconds, machine::resume);
            });
            stall(weakness, seconds -> {
                machine.uplink.stall(globe.world.nanos(), (long) (1e9 * seconds));
                machine.downlink.stall(globe.world.nanos(), (long) (1e9 * seconds));
            });
        }
    }

    private void stall(double weakness, DoubleConsumer spell) {
        double millis = random.nextInt(60) == 0 ? random.nextDouble(150) : 4 * weakness * random.nextExponential();
        double seconds = overload * millis / 1000;
        spell.accept(seconds);
        globe.after(seconds + 0.09 * random.nextExponential(), () -> stall(weakness, spell));
    }

    long narrowWays() {
        return (long) globe.gauge("braid_overlay_narrow_ways");
    }
}
