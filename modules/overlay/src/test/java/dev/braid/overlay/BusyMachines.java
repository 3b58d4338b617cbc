package dev.braid.overlay;

import dev.braid.world.CappedLink;
import dev.braid.world.CpuCosts;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;

/**
 * A heavy query's last hop over the oceans, between small virtual machines. A packet takes 40 µs at each end, and a tenth of each
 * machine's time is withheld, mostly in short spells.
 */
final class BusyMachines {
    private static final int SLICES = 4, TUNNEL_MEGABITS = 150;

    final Globe globe;
    final Traffic traffic;
    final List<Traffic.Reader> large = new ArrayList<>(), small = new ArrayList<>();
    private final SplittableRandom random;

    /** @param longStallMillis the longest of the spells that come about every four seconds */
    BusyMachines(Globe globe, int frameBytes, int longStallMillis) {
        this.globe = globe;
        random = globe.world.forkRandom();
        traffic = new Traffic(globe);
        traffic.staggerMillis = 300;
        for (int slice = 0; slice < SLICES; slice++)
            for (int region = 0; region < Globe.REGIONS.size(); region++) {
                String[] twins = {node(region, slice, 1), node(region, slice + 1, 2)};
                for (int home = 0; home < 2; home++) {
                    if (home == region) continue;
                    large.add(traffic.stream(frameBytes, node(home, slice, 3), twins));
                    small.add(traffic.stream(500, node(home, slice + 2, 3), twins));
                }
            }
        for (Machine machine : globe.world.machines()) {
            machine.costs = new CpuCosts(40_000, 0, 0, 0);
            stall(longStallMillis, seconds -> {
                machine.pause();
                globe.after(seconds, machine::resume);
            });
            var tunnel = new CappedLink(TUNNEL_MEGABITS, Duration.ofSeconds(1));
            globe.network.change(_ -> true, machine::equals, path -> path.bottleneck = tunnel);
            stall(longStallMillis, seconds -> tunnel.stall(globe.world.nanos(), (long) (1e9 * seconds)));
        }
    }

    private String node(int region, int site, int number) {
        return globe.topology.sites().stream()
                        .filter(each -> each.region().equals(Globe.REGIONS.get(region)))
                        .toList()
                        .get(site % SLICES)
                        .name()
                + "-" + number;
    }

    private void stall(int longMillis, DoubleConsumer spell) {
        if (longMillis == 0) return;
        double seconds =
                (random.nextInt(40) == 0 ? random.nextDouble(longMillis) : 8 * random.nextExponential()) / 1000;
        spell.accept(seconds);
        globe.after(seconds + 0.09 * random.nextExponential(), () -> stall(longMillis, spell));
    }
}
