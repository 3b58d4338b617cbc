import module java.base;

import dev.braid.cluster.*;
import dev.braid.lab.plan.GeneratedQueries;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;
import java.lang.management.ManagementFactory;

/** Runs simulated clusters of several sizes with the same load for each node, and prints what a node pays. See the README. */
public final class Growth {
    private static final int PROBES_PER_SITE = 4, BATCHES_PER_SECOND = 4;

    private final World world = new World(Long.getLong("seed", 1));
    private final SplittableRandom random = world.forkRandom();
    private final Deliveries deliveries = new Deliveries();
    private final List<Console> consoles = new ArrayList<>();
    private final SimulatedCluster cluster;

    private Growth(int nodes, String sql) {
        var file = ClusterFile.of(DrawnGeography.ofSize(nodes, random), new byte[32], sql);
        cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 150);
    }

    public static void main(String[] args) throws Exception {
        var sql = new StringBuilder(Files.readString(Path.of("examples/lanternet.sql")));
        for (int number = 1; number <= Integer.getInteger("queries", 50) - 3; number++)
            sql.append("CREATE QUERY q%d AS %s;\n".formatted(number, GeneratedQueries.number(number).braidSelect()));
        // Otherwise the first size would pay for code that is not compiled yet, and the others would seem to grow less.
        var rehearsal = new Growth(51, sql.toString());
        rehearsal.start();
        rehearsal.world.runFor(Duration.ofSeconds(Integer.getInteger("rehearse", 120)));
        for (String nodes : System.getProperty("nodes", "51,160").split(","))
            new Growth(Integer.parseInt(nodes), sql.toString()).measure();
    }

    private void start() {
        world.machines().forEach(Machine::start);
        do world.runFor(Duration.ofSeconds(1));
        while (!cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id())));
        for (Site site : cluster.topology.sites()) {
            int meanRows = Integer.getInteger("rows", 200) * site.nodes().size() / PROBES_PER_SITE / BATCHES_PER_SECOND;
            var traffic = new Traffic(1000 / BATCHES_PER_SECOND, 2 * meanRows, Integer.getInteger("prefixes", 1000));
            for (String stream : site.streams())
                for (int probe = 0; probe < (stream.equals(DrawnGeography.MEASUREMENTS) ? PROBES_PER_SITE : 1); probe++)
                    new SimulatedSource(cluster, site, cluster.catalog().findStream(stream), probe, SimulatedSource.Manner.DECLARING, traffic)
                            .start();
            for (var query : cluster.catalog().queries())
                if (site.consoles() && !query.isRegionalFeed())
                    for (int turn = 0; turn < 2; turn++)
                        consoles.add(new Console(cluster, site, consoles.size(), query.name(), present(), deliveries));
        }
    }

    private void measure() throws InterruptedException {
        start();
        world.cpuClock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        world.machines().forEach(machine -> machine.costs = CpuCosts.MEASURED);
        keepSomeDown();
        world.runFor(Duration.ofSeconds(Integer.getInteger("settle", 40)));

        int seconds = Integer.getInteger("seconds", 30);
        long from = present(), version = cluster.catalog().version();
        Map<String, ToDoubleFunction<Machine>> before = totals();
        var profile = new Profile(world);
        world.runFor(Duration.ofSeconds(seconds));
        profile.end();

        List<String> late = deliveries.lateFrom(from);
        System.out.printf(
                "%n%d nodes: %d of %d deliveries late, %d consoles behind, %d changes of the catalog, placer %s%n",
                world.machines().size(),
                late.size(),
                seconds * consoles.size() / 2,
                consoles.stream().filter(Console::isLagging).count(),
                cluster.catalog().version() - version,
                cluster.placers());
        late.stream().limit(3).forEach(delivery -> System.out.println("  " + delivery));
        System.out.printf("  %-12s %8s %8s %8s%n", "", "median", "placer", "most");
        var rankings = new HashMap<String, List<Machine>>();
        totals().forEach((name, after) -> rankings.put(
                name, print(name, machine -> (after.applyAsDouble(machine) - before.get(name).applyAsDouble(machine)) / seconds)));
        print("flows", machine -> gauge(machine, "braid_overlay_subscriptions") + gauge(machine, "braid_overlay_subscribers"));
        print("peers", machine -> gauge(machine, "braid_overlay_peers"));
        if (!Boolean.getBoolean("profile")) return;
        List<Machine> byCpu = rankings.get("CPU ms/s");
        profile.print("the idler half", byCpu.subList(0, byCpu.size() / 2), seconds);
        profile.print("the placer", cluster.placers().stream().map(cluster::machine).toList(), seconds);
        for (Machine busiest : new LinkedHashSet<>(List.of(byCpu.getLast(), rankings.get("packets/s").getLast()))) {
            profile.print(busiest.name(), List.of(busiest), seconds);
            cluster.catalog().placement().on(new NodeId(busiest.name())).stream().limit(12).forEach(replica -> System.out.println("    " + replica));
        }
    }

    /** Whenever one machine returns, another loses power. */
    private void keepSomeDown() {
        int count = Math.ceilDiv(world.machines().size() * Integer.getInteger("down", 0), 100);
        Duration outage = Duration.ofSeconds(Integer.getInteger("outage", 300));
        for (int turn = 1; turn <= count; turn++) {
            Duration first = outage.multipliedBy(turn).dividedBy(count);
            world.after(Duration.ofSeconds(turn), () -> takeOneDown(first, outage));
        }
    }

    private void takeOneDown(Duration first, Duration later) {
        List<Machine> up = world.machines().stream().filter(Machine::isUp).toList();
        Machine victim = up.get(random.nextInt(up.size()));
        victim.losePower();
        world.after(first, () -> {
            victim.start();
            takeOneDown(later, later);
        });
    }

    /** Packets count at both of their ends, and so do the records of connections inside a site. */
    private Map<String, ToDoubleFunction<Machine>> totals() {
        Map<Machine, Double> cpu = new HashMap<>(), packets = new HashMap<>(), kilobits = new HashMap<>();
        for (Machine machine : world.machines()) cpu.put(machine, machine.chargedNanos() / 1e6);
        for (VirtualPath path : world.network().paths())
            for (Machine end : List.of(path.from, path.to)) {
                packets.merge(end, (double) path.packets, Double::sum);
                kilobits.merge(end, path.bytes * 8e-3, Double::sum);
            }
        return new TreeMap<>(Map.of("CPU ms/s", cpu::get, "packets/s", packets::get, "kbit/s", kilobits::get));
    }

    private List<Machine> print(String name, ToDoubleFunction<Machine> figure) {
        List<Machine> sorted = world.machines().stream().sorted(Comparator.comparingDouble(figure)).toList();
        System.out.printf(
                "  %-12s %8.1f %8.1f %8.1f  %s%s%n",
                name,
                figure.applyAsDouble(sorted.get(sorted.size() / 2)),
                cluster.placers().stream().map(cluster::machine).mapToDouble(figure).max().orElse(0),
                figure.applyAsDouble(sorted.getLast()),
                sorted.getLast(),
                cluster.siteOf(sorted.getLast()).consoles() ? ", which serves consoles" : "");
        return sorted;
    }

    private double gauge(Machine machine, String name) {
        return cluster.running(new NodeId(machine.name())) instanceof SimulatedCluster.Running node ? node.metrics().read(name) : 0;
    }

    private long present() {
        return Windows.of(world.millis());
    }
}
