import module java.base;

import dev.braid.catalog.*;
import dev.braid.cluster.*;
import dev.braid.operators.plan.Stage;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Cuts sites off a large region, and prints what that costs its stage of anomalies once the replicas know. See the README. */
public final class LostTrio {
    private static final int BATCHES_PER_SECOND = 4;

    private final World world = new World(Long.getLong("seed", 1));
    private final Deliveries deliveries = new Deliveries();
    private final List<Console> consoles = new ArrayList<>();
    private final SimulatedCluster cluster;

    /** Region r0 has all sites but the first four. Two of those have the consoles, and all four the route feeds. */
    private LostTrio(int trios, String sql) {
        var random = world.forkRandom();
        var bare = new Topology(IntStream.range(0, trios + 4).mapToObj(n -> new Site(
                "s" + n,
                n < 4 ? "r" + (1 + n % 2) : "r0",
                n < 4 ? new Location(45 + n, n % 2 == 0 ? 8 : -90) : new Location(-33 + random.nextDouble(-4, 4), 148 + random.nextDouble(-6, 6)),
                n < 4 ? List.of(DrawnGeography.MEASUREMENTS, "route_changes") : List.of(DrawnGeography.MEASUREMENTS),
                n < 2,
                IntStream.rangeClosed(1, 3).mapToObj(each -> DrawnGeography.node("s" + n, each)).toList(),
                List.of())).toList());
        var topology = new Topology(bare.sites().stream().map(site -> Trios.form(site, List.of(List.of()), bare)).toList());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], sql), new RememberingPlanner(), 150);
    }

    public static void main(String[] args) throws Exception {
        String sql = Files.readString(Path.of("examples/lanternet.sql"))
                .replace(" WITH (regional_feeds = 'standby')", "")
                .replace("INTERVAL '30' SECOND", "INTERVAL '" + Integer.getInteger("history", 30) + "' SECOND")
                .replaceAll("CREATE QUERY \\w+", "$0 WITH (leave_out_after = '2 s')");
        if (Boolean.getBoolean("feeds")) sql = sql.replace("anomalies WITH (leave_out_after = '2 s')", "anomalies WITH (regional_feeds = 'standby')");
        var run = new LostTrio(Integer.getInteger("trios", 30), sql);
        run.start();
        if (Boolean.getBoolean("feeds")) run.startFeeds();
        else for (int trial = 0; trial < Integer.getInteger("trials", 2); trial++) run.lose();
    }

    private void start() {
        world.traced = Boolean.getBoolean("trace");
        world.machines().forEach(Machine::start);
        do run(1000);
        while (!cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id())));
        var traffic = new Traffic(1000 / BATCHES_PER_SECOND, 2 * Integer.getInteger("rows", 4000) / BATCHES_PER_SECOND, Integer.getInteger("prefixes", 20_000));
        for (Site site : cluster.topology.sites()) {
            for (String stream : site.streams())
                new SimulatedSource(cluster, site, cluster.catalog().findStream(stream), 0, SimulatedSource.Manner.DECLARING, traffic).start();
            for (Query query : cluster.catalog().queries())
                if (site.consoles()) consoles.add(new Console(cluster, site, consoles.size(), query.name(), Windows.of(world.millis()), deliveries));
        }
        run(1000L * (Math.max(60, Integer.getInteger("history", 30)) + 5));
        int slowdown = Integer.getInteger("slowdown", 3);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        world.cpuClock = () -> slowdown * threads.getCurrentThreadCpuTime();
        world.machines().forEach(machine -> machine.costs = CpuCosts.MEASURED);
    }

    private void lose() {
        run(6300 - world.millis() % 1000);
        List<Machine> replicas = replicas().stream().map(cluster::machine).toList();
        String site = cluster.topology.sites().reversed().stream()
                .filter(each -> !anomalies(cluster.catalog()).leftOutSites().contains(each.name()))
                .filter(each -> each.nodes().stream().noneMatch(node -> !cluster.catalog().placement().on(node.id()).isEmpty() || cluster.catalog().members().contains(node.id())))
                .findFirst().orElseThrow().name();
        long calmBytes = -received(replicas);
        run(1000);
        calmBytes += received(replicas);
        long[] knownMillis = {0};
        for (NodeId node : replicas())
            cluster.running(node).member().control().watch(catalog -> {
                if (knownMillis[0] == 0 && anomalies(catalog).leftOutSites().contains(site)) knownMillis[0] = world.millis();
            });
        Predicate<Machine> there = machine -> machine.name().startsWith(site + "-");
        world.network().cut(there, there.negate());
        long start = world.millis(), bytes = received(replicas), nanos = charged(replicas), worst = 0, first = 0, live = 0;
        long held = Windows.of(start);
        while (world.millis() < start + 10_000 || (live == 0 && world.millis() < start + 60_000)) {
            run(10);
            long next = consoles.stream().filter(console -> console.query.equals("anomalies")).mapToLong(Console::nextWindow).min().orElseThrow();
            worst = Math.max(worst, world.millis() - Windows.endMillis(next));
            if (first == 0 && next > held) first = world.millis();
            if (live == 0 && first > 0 && world.millis() - Windows.endMillis(next) < 1000) live = world.millis();
        }
        double seconds = (world.millis() - start) / 1e3;
        System.out.printf("%s: known after %d ms; first window %d ms later, live %d; worst window %d ms. Each of %d replicas: %.1f MB (calm %.1f), %.2f s of CPU%n",
                site, knownMillis[0] - start, first - knownMillis[0], live - knownMillis[0], worst, replicas.size(),
                (received(replicas) - bytes) / 1e6 / replicas.size(), calmBytes * seconds / 1e6 / replicas.size(), (charged(replicas) - nanos) / 1e9 / replicas.size());
    }

    /** A site with a route feed is lost, so anomalies waits, and the other regions' standby feeds start. */
    private void startFeeds() {
        List<Machine> members = cluster.topology.sites().stream().skip(4).flatMap(site -> site.nodes().stream()).map(node -> cluster.machine(node.id())).toList();
        long calmNanos = -charged(members);
        run(5000);
        calmNanos += charged(members);
        Predicate<Machine> there = machine -> machine.name().startsWith("s3-");
        world.network().cut(there, there.negate());
        while (cluster.catalog().queries().stream().noneMatch(query -> query.name().equals("anomalies.r0"))) run(10);
        long start = world.millis(), nanos = charged(members), worst = 0, live = 0;
        var feed = new Console(cluster, cluster.topology.site("s0"), consoles.size(), "anomalies.r0", Windows.of(start) + 1, deliveries);
        while (world.millis() < start + 5000 || live == 0) {
            run(10);
            for (Console console : consoles)
                if (!console.query.equals("anomalies")) worst = Math.max(worst, world.millis() - Windows.endMillis(console.nextWindow()));
            if (live == 0 && feed.nextWindow() > Windows.of(start) + 1 && world.millis() - Windows.endMillis(feed.nextWindow()) < 1000) live = world.millis();
        }
        System.out.printf("The feed was live %d ms after it was begun. Meanwhile the region's machines were %.1f%% busy (calm %.1f), and the other queries' worst window took %d ms%n",
                live - start, (charged(members) - nanos) / 1e4 / members.size() / (world.millis() - start), calmNanos / 5e7 / members.size(), worst);
    }

    private static Query anomalies(Catalog catalog) {
        return catalog.queries().stream().filter(query -> query.name().equals("anomalies")).findFirst().orElseThrow();
    }

    private List<NodeId> replicas() {
        Query query = anomalies(cluster.catalog());
        return cluster.catalog().placement().ofQuery(query.id()).stream()
                .filter(replica -> query.plan().stages().get(replica.partition().stage()).scope() == Stage.Scope.REGION && replica.partition().zone().equals("r0"))
                .map(Replica::node).distinct().toList();
    }

    private long received(List<Machine> machines) {
        long sum = 0;
        for (VirtualPath path : world.network().paths()) if (machines.contains(path.to)) sum += path.bytes;
        return sum;
    }

    private static long charged(List<Machine> machines) {
        return machines.stream().mapToLong(Machine::chargedNanos).sum();
    }

    private void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }
}
