package dev.braid.simulator;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Site;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Runs Lanternet's queries while 1% of the machines are always down: whenever one returns, another dies. Compile it against the
 * simulator. Its arguments are the SQL file, the sites, the seconds for which a machine stays down, and the seconds to run.
 */
public final class AlwaysDown {
    public static void main(String[] args) throws Exception {
        var world = new World(1);
        var random = world.forkRandom();
        var file = ClusterFile.of(
                DrawnGeography.draw(Integer.parseInt(args[1]), random), new byte[32], Files.readString(Path.of(args[0])));
        var cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
        var deliveries = new Deliveries();
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (Site site : cluster.topology.sites()) {
            for (int probe = 0; probe < 3; probe++)
                new SimulatedSource(cluster, site, stream, probe, SimulatedSource.Manner.DECLARING).start();
            for (int turn = 0; turn < 2 && site.consoles(); turn++)
                new Console(cluster, site, turn, "anomalies", Windows.of(world.millis()), deliveries);
        }
        world.runFor(Duration.ofSeconds(10));
        long from = Windows.of(world.millis());
        int most = Math.max(1, world.machines().size() / 100), gap = Integer.parseInt(args[2]) / most;
        var down = new ArrayDeque<Machine>();
        for (int at = gap; at <= Integer.parseInt(args[3]); at += gap) {
            if (!down.isEmpty()) down.remove().start();
            while (down.size() < most) {
                Machine victim = world.machines().get(random.nextInt(world.machines().size()));
                if (victim.isUp()) down.add(victim);
                victim.losePower();
            }
            world.runFor(Duration.ofSeconds(gap));
            System.out.printf(
                    "%d s: %d of %d deliveries late, %d seats lent%n",
                    at,
                    deliveries.lateFrom(from).size(),
                    deliveries.delaysMillis().length,
                    cluster.topology.trios().stream().filter(trio -> !trio.listed().equals(trio.members())).count());
        }
    }
}
