import dev.braid.cluster.ClusterFile;
import dev.braid.simulator.Simulation;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** java -cp 'build/lib/*' Packets.java SITES: each node's datagrams and peers in a healthy simulated cluster. */
class Packets {
    static final int SETTLE_SECONDS = 70, COUNTED_SECONDS = 20;

    public static void main(String[] args) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        var settings = new Simulation.Settings(
                Files.readString(Path.of("examples/lanternet.sql")), Integer.parseInt(args[0]), 0, Duration.ofSeconds(120), false);
        for (long seed = 1; ; seed++) {
            var simulation = new Simulation(seed, settings, new RememberingPlanner());
            var cluster = (SimulatedCluster) read(simulation, "cluster");
            // Most seeds draw further queries.
            if (!((ClusterFile) read(cluster, "file")).scripts().getFirst().text().strip().endsWith("GROUP BY region;")) continue;
            cluster.world.after(Duration.ofSeconds(SETTLE_SECONDS), () -> count(cluster));
            simulation.run();
        }
    }

    static Object read(Object holder, String name) throws ReflectiveOperationException {
        var field = holder.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(holder);
    }

    static void count(SimulatedCluster cluster) {
        var packets = new HashMap<Machine, Integer>();
        var peers = new HashMap<Machine, Map<Machine, Integer>>();
        cluster.world.network().tap((path, _) -> {
            packets.merge(path.from, 1, Integer::sum);
            packets.merge(path.to, 1, Integer::sum);
            peers.computeIfAbsent(path.from, _ -> new HashMap<>()).merge(path.to, 1, Integer::sum);
        });
        cluster.world.after(Duration.ofSeconds(COUNTED_SECONDS), () -> {
            System.out.printf("%d nodes, %d queries; median, mean, p99, most%n", packets.size(), cluster.catalog().queries().size());
            print("datagrams a second, in and out", packets.values().stream().map(n -> n / (double) COUNTED_SECONDS).toList());
            print("regular peers", peers.values().stream()
                    .map(to -> (double) to.values().stream().filter(n -> n >= COUNTED_SECONDS / 2).count()).toList());
            System.exit(0);
        });
    }

    static void print(String name, List<Double> values) {
        double[] all = values.stream().mapToDouble(value -> value).sorted().toArray();
        System.out.printf("  %.0f  %.1f  %.0f  %.0f  %s%n", all[all.length / 2], Arrays.stream(all).average().orElseThrow(),
                all[all.length * 99 / 100], all[all.length - 1], name);
    }
}
