import module java.base;

import dev.braid.cluster.*;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;
import java.lang.management.ManagementFactory;

/** Cuts sites of a simulated cluster off, again and again, and prints the catalog's size and the placer's time. See the README. */
public final class ManyOutages {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL);
            CREATE QUERY recent WITH (leave_out_after = '2 s') AS
            SELECT region, COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY region;
            CREATE QUERY slowest WITH (leave_out_after = '2 s') AS SELECT region, MAX(rtt_us) AS most FROM measurements GROUP BY region;
            """;

    private final World world = new World(Long.getLong("seed", 1));
    private final SplittableRandom random = world.forkRandom();
    private final Deliveries deliveries = new Deliveries();
    private final List<Console> consoles = new ArrayList<>();
    private final SimulatedCluster cluster;

    private ManyOutages(int sites) {
        cluster = new SimulatedCluster(world, ClusterFile.of(triosAt(sites, random), new byte[32], SQL), new RememberingPlanner(), 150);
    }

    /** Sites of three nodes, as the lab has them. */
    static Topology triosAt(int sites, RandomGenerator random) {
        Topology drawn = DrawnGeography.ofSize(4 * sites, random);
        return new Topology(drawn.sites().stream()
                .map(site -> site.withNodes(site.nodes().stream().filter(node -> site.trios().getFirst().members().contains(node.id())).toList()))
                .toList());
    }

    public static void main(String[] args) {
        new ManyOutages(Integer.getInteger("sites", 250)).run(Integer.getInteger("outages", 1000), Integer.getInteger("together", 10));
    }

    private void run(int outages, int together) {
        world.machines().forEach(Machine::start);
        await(() -> cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id())));
        for (var query : cluster.catalog().queries())
            consoles.add(new Console(cluster, cluster.topology.sites().getFirst(), 0, query.name(), Windows.of(world.millis()), deliveries));
        world.runFor(Duration.ofSeconds(20));
        Machine placer = cluster.machine(cluster.placers().getFirst());
        placer.costs = CpuCosts.MEASURED;
        world.cpuClock = () -> world.running().equals(placer.name()) ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : 0;
        var sites = new ArrayList<>(cluster.topology.sites().stream()
                .filter(site -> !site.consoles() && site.nodes().stream().noneMatch(node -> cluster.catalog().members().contains(node.id())))
                .map(Site::name)
                .toList());
        Collections.shuffle(sites, random);
        System.out.printf("%d nodes%n%8s %8s %9s %9s %9s %10s %12s %12s%n", world.machines().size(),
                "outages", "seconds", "epochs", "replicas", "absences", "catalog kB", "placer ms/s", "most to live");
        long start = world.millis(), since = start, charged = 0, worst = 0;
        for (int done = together; done <= outages; done += together) {
            Collections.rotate(sites, together);
            worst = Math.max(worst, lose(List.copyOf(sites.subList(0, together))));
            if (done % 50 != 0) continue;
            System.out.printf("%8d %8d %9d %9d %9d %10d %12.1f %12d  %s%n", done, (world.millis() - start) / 1000,
                    cluster.catalog().queries().stream().mapToInt(query -> query.epochs().size()).sum(), cluster.catalog().replicas().size(), cluster.catalog().pastAbsences().size(),
                    placer.disk().copy("catalog/").entrySet().stream().filter(file -> !file.getKey().contains("steps")).mapToInt(file -> file.getValue().length).max().orElse(0) / 1000,
                    (placer.chargedNanos() - charged) / 1e3 / (world.millis() - since), worst, cluster.placers());
            charged = placer.chargedNanos();
            since = world.millis();
            worst = 0;
        }
    }

    /** Returns how long the consoles took to go on without them. The cut lasts until then, and the next overlaps their return. */
    private long lose(List<String> sites) {
        Predicate<Machine> there = machine -> sites.contains(cluster.siteOf(machine).name());
        long start = world.millis();
        Runnable heal = world.network().cut(there, there.negate());
        await(() -> consoles.stream().allMatch(console -> !console.isLagging() && leftOutAt(console).containsAll(sites)));
        long millis = world.millis() - start;
        heal.run();
        world.runFor(Duration.ofMillis(random.nextInt(1000, 2000)));
        return millis;
    }

    private List<String> leftOutAt(Console console) {
        var last = deliveries.of(console.query).lastEntry();
        return last == null ? List.of() : last.getValue().leftOutSites();
    }

    private void await(BooleanSupplier condition) {
        for (int tenths = 0; !condition.getAsBoolean(); tenths++) {
            if (tenths == 1200) throw new IllegalStateException(consoles + cluster.complaints());
            world.runFor(Duration.ofMillis(100));
        }
    }
}
