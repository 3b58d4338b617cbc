import dev.braid.api.Api;
import module java.base;

import dev.braid.catalog.Partition;
import dev.braid.cluster.*;
import dev.braid.control.Control;
import dev.braid.lab.plan.GeneratedQueries;
import dev.braid.replica.Replicas;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;
import java.lang.management.ManagementFactory;

/** The map of scenarios/crowded-regions.yaml, on simulated machines so slow that a light load fills them. See the README. */
public final class Crowded {
    private static final int SLOWDOWN = Integer.getInteger("slowdown", 10), PROBES_PER_SITE = 4, BATCHES_PER_SECOND = 4;
    private static final List<String> CITIES = List.of(
            "ams europe 52 5", "nyc america 41 -74", "sin asia 1 104", "lon europe 52 0",
            "sfo america 38 -122", "syd oceania -34 151", "scl south -33 -71");

    private final World world = new World(Long.getLong("seed", 1));
    private final Map<String, Deliveries> deliveries = new TreeMap<>();
    private final List<Console> consoles = new ArrayList<>();
    private final SimulatedCluster cluster;

    private Crowded(String sql) {
        var bare = new Topology(IntStream.range(0, CITIES.size()).mapToObj(Crowded::site).toList());
        var topology = new Topology(bare.sites().stream().map(site -> Trios.form(site, List.of(List.of()), bare)).toList());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], sql), new RememberingPlanner(), 150);
        cluster.heapBytes = (3500L << 20) / SLOWDOWN;
    }

    private static Site site(int index) {
        String[] city = CITIES.get(index).split(" ");
        return new Site(
                city[0],
                city[1],
                new Location(Double.parseDouble(city[2]), Double.parseDouble(city[3])),
                index < 3 ? List.of("measurements", "route_changes") : List.of("measurements"),
                index < 5,
                IntStream.rangeClosed(1, 3).mapToObj(number -> DrawnGeography.node(city[0], number)).toList(),
                List.of());
    }

    public static void main(String[] args) throws Exception {
        var sql = new StringBuilder(Files.readString(Path.of("examples/lanternet.sql")));
        for (int number = 1; number <= 12; number++)
            sql.append("CREATE QUERY q%d AS %s;\n".formatted(number, GeneratedQueries.number(number).braidSelect()));
        var rehearsal = new Crowded(sql.toString());
        rehearsal.start();
        rehearsal.addLoad(100_000);
        rehearsal.world.runFor(Duration.ofSeconds(Integer.getInteger("rehearse", 60)));
        new Crowded(sql.toString()).measure();
    }

    private void start() {
        world.machines().forEach(Machine::start);
        do world.runFor(Duration.ofSeconds(1));
        while (!cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id())));
        for (Site site : cluster.topology.sites())
            for (String query : site.consoles() ? List.of("anomalies", "q1", "region_health") : List.<String>of())
                for (int turn = 0; turn < 2; turn++)
                    consoles.add(new Console(cluster, site, turn, query, Windows.of(world.millis()), deliveries.computeIfAbsent(query, _ -> new Deliveries())));
    }

    /** The first site has a third of it. */
    private List<SimulatedSource> addLoad(int rowsPerSecond) {
        var sources = new ArrayList<SimulatedSource>();
        double total = IntStream.rangeClosed(1, CITIES.size()).mapToDouble(rank -> Math.pow(rank, -0.8)).sum();
        int first = world.forkRandom().nextInt(1 << 20);
        for (int rank = 1; rank <= CITIES.size(); rank++) {
            double rows = rowsPerSecond * Math.pow(rank, -0.8) / total / SLOWDOWN / PROBES_PER_SITE / BATCHES_PER_SECOND;
            var traffic = new Traffic(1000 / BATCHES_PER_SECOND, (int) (2 * rows), 4_000_000 / SLOWDOWN);
            Site site = cluster.topology.site(site(rank - 1).name());
            for (String stream : site.streams())
                for (int probe = 0; probe < (stream.equals("measurements") ? PROBES_PER_SITE : 1); probe++)
                    sources.add(new SimulatedSource(cluster, site, cluster.catalog().findStream(stream), first + probe, SimulatedSource.Manner.DECLARING, traffic));
        }
        sources.forEach(SimulatedSource::start);
        return sources;
    }

    private void measure() {
        world.traced = true;
        start();
        if (Boolean.getBoolean("unprotected"))
            for (var query : cluster.catalog().queries())
                if (query.name().matches("q\\d+|worst_prefixes")) ask("PUT", "priorities/" + query.name(), "{\"priority\": \"normal\"}");
        world.cpuClock = () -> SLOWDOWN * ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        world.machines().forEach(machine -> machine.costs = new CpuCosts(20_000, 30_000, 100_000, 8 * SLOWDOWN));
        addLoad(Integer.getInteger("rows", 1_000_000));
        run("warm-up", 45);
        List<SimulatedSource> surge = Integer.getInteger("surge", 0) > 0 ? addLoad(Integer.getInteger("surge")) : List.of();
        run("calm", 30);
        Machine victim = cluster.machine(new NodeId("ams-2"));
        victim.kill();
        world.after(Duration.ofSeconds(20), victim::start);
        run("crash", 30);
        System.out.println(ask("GET", "status", "").replaceAll(".*?(\"problems\".{0,1500}).*", "$1"));
        surge.forEach(SimulatedSource::stop);
        run("after", 30);
        if (!surge.isEmpty()) run("later", 60);
    }

    private String ask(String method, String path, String body) {
        var answers = new ArrayList<Api.Response>();
        var node = cluster.running(new NodeId("scl-1"));
        var request = new Api.Request(method, List.of(path.split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8));
        node.loop().schedule(0, () -> node.member().api().handle(request, answers::add));
        world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(30));
        return new String(answers.getFirst().json(), StandardCharsets.UTF_8);
    }

    private void run(String phase, int seconds) {
        long from = Windows.of(world.millis()), version = cluster.catalog().version(), bytes = bytesBetweenRegions();
        Map<Machine, Long> before = world.machines().stream().collect(Collectors.toMap(machine -> machine, Machine::chargedNanos));
        var lags = new TreeMap<String, IntSummaryStatistics>();
        for (int second = 0; second < seconds; second++) {
            world.runFor(Duration.ofSeconds(1));
            for (String query : deliveries.keySet())
                lags.computeIfAbsent(query, _ -> new IntSummaryStatistics()).accept((int) (Windows.of(world.millis())
                        - consoles.stream().filter(console -> console.query.equals(query)).mapToLong(Console::nextWindow).sorted().skip(1).findFirst().orElseThrow()));
        }
        System.out.printf("%n== %s: %d changes of the catalog, %.0f Mbit/s between regions%n", phase, cluster.catalog().version() - version, (bytesBetweenRegions() - bytes) * 8e-6 * SLOWDOWN / seconds);
        lags.forEach((query, lag) -> System.out.printf("   %-14s %3d late deliveries, at most %d windows behind%n", query, deliveries.get(query).lateFrom(from).size(), lag.getMax()));
        System.out.println("   busy, %: " + world.machines().stream().map(machine -> machine.name() + " " + (machine.chargedNanos() - before.get(machine)) / seconds / 10_000_000).toList());
        var slices = new TreeMap<String, String>();
        for (var replica : cluster.catalog().replicas())
            if (cluster.running(replica.node()) instanceof SimulatedCluster.Running node)
                for (Replicas.Report report : node.member().replicas().reports())
                    if (report.partition().equals(replica.partition()) && (report.workNanosPerWindow() > 5e7 || report.partition().slices() > 1))
                        slices.merge(name(replica.partition()), " %s%s %d ms".formatted(replica.node(), replica.serving() ? "" : "+", report.workNanosPerWindow() / 1_000_000), String::concat);
        slices.forEach((slice, nodes) -> System.out.println("   " + slice + ":" + nodes));
    }

    private String name(Partition slice) {
        String query = cluster.catalog().queriesAndJobs().stream().filter(one -> one.id() == slice.query()).findFirst().orElseThrow().name();
        return "%s %d %s %d/%d".formatted(query, slice.stage(), slice.zone(), slice.slice() + 1, slice.slices());
    }

    private long bytesBetweenRegions() {
        return world.network().paths().stream()
                .filter(path -> !cluster.siteOf(path.from).region().equals(cluster.siteOf(path.to).region()))
                .mapToLong(path -> path.bytes)
                .sum();
    }
}
