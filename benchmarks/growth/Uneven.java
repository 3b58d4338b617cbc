import module java.base;
import dev.braid.cluster.*;
import dev.braid.lab.plan.GeneratedQueries;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;
import java.lang.management.ManagementFactory;

/** A busy cluster of simulated one-core machines, whose hosts withhold part of some cores. See the README. */
public final class Uneven {
    private static final int SLOWDOWN = Integer.getInteger("slowdown", 10), PROBES_PER_SITE = 8, BATCHES_PER_SECOND = 4;
    private static final int SITES = Integer.getInteger("sites", 12), SECONDS = Integer.getInteger("seconds", 40);
    private static final List<String> REGIONS = List.of("europe 50 8", "america 40 -90", "asia 25 115");
    private static final List<String> WATCHED = List.of("anomalies", "q1", "region_health");

    private final World world = new World(Long.getLong("seed", 1));
    private final SplittableRandom random = world.forkRandom();
    private final Deliveries deliveries = new Deliveries();
    private final List<Console> consoles = new ArrayList<>();
    private final Map<String, TreeMap<Long, Long>> delays = new TreeMap<>();
    private final SimulatedCluster cluster;

    private Uneven(String sql, int sites) {
        var bare = new Topology(IntStream.range(0, sites).mapToObj(this::site).toList());
        var topology = new Topology(bare.sites().stream().map(site -> Trios.form(site, List.of(List.of()), bare)).toList());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], sql), new RememberingPlanner(), 150);
        cluster.heapBytes = (3000L << 20) / SLOWDOWN;
    }

    private Site site(int index) {
        String[] region = REGIONS.get(index % Integer.getInteger("regions", 2)).split(" ");
        String name = "s" + index;
        return new Site(
                name,
                region[0],
                new Location(Double.parseDouble(region[1]) + random.nextInt(-8, 9), Double.parseDouble(region[2]) + random.nextInt(-12, 13)),
                index < 2 ? List.of("measurements", "route_changes") : List.of("measurements"),
                index == 1 || index == 2,
                IntStream.rangeClosed(1, 3).mapToObj(number -> DrawnGeography.node(name, number)).toList(),
                List.of());
    }

    public static void main(String[] args) throws Exception {
        var sql = new StringBuilder(Files.readString(Path.of("examples/lanternet.sql")));
        for (int number = 1; number <= Integer.getInteger("queries", 20) - 3; number++)
            sql.append("CREATE QUERY q%d AS %s;\n".formatted(number, GeneratedQueries.number(number).braidSelect()));
        var rehearsal = new Uneven(sql.toString(), 4);
        rehearsal.start(50_000);
        rehearsal.world.runFor(Duration.ofSeconds(Integer.getInteger("rehearse", 60)));
        new Uneven(sql.toString(), SITES).measure();
    }

    private void start(int busiestRows) {
        world.machines().forEach(Machine::start);
        do world.runFor(Duration.ofSeconds(1));
        while (!cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id())));
        for (Site site : cluster.topology.sites()) {
            double rows = busiestRows * Math.pow(1 + Integer.parseInt(site.name().substring(1)), -Double.parseDouble(System.getProperty("skew", "0.62")));
            var traffic = new Traffic(1000 / BATCHES_PER_SECOND, (int) (2 * rows / SLOWDOWN / PROBES_PER_SITE / BATCHES_PER_SECOND), Integer.getInteger("prefixes", 200_000) / SLOWDOWN);
            for (String stream : site.streams())
                for (int probe = 0; probe < (stream.equals("measurements") ? PROBES_PER_SITE : 1); probe++)
                    new SimulatedSource(cluster, site, cluster.catalog().findStream(stream), probe, SimulatedSource.Manner.HEDGING, traffic).start();
            for (String query : site.consoles() ? WATCHED : List.<String>of())
                for (int turn = 0; turn < 2; turn++) consoles.add(new Console(cluster, site, turn, query, present(), deliveries));
        }
        for (String query : WATCHED) delays.put(query, new TreeMap<>(Map.of(present() - 1, 0L)));
        watch();
    }

    /** Notes when the last console site has each window. */
    private void watch() {
        delays.forEach((query, ofWindow) -> {
            var bySite = new HashMap<String, Long>();
            for (Console console : consoles) if (console.query.equals(query)) bySite.merge(console.site.name(), console.nextWindow(), Math::max);
            for (long window = ofWindow.lastKey() + 1; window < Collections.min(bySite.values()); window++)
                ofWindow.put(window, world.millis() - Windows.endMillis(window));
        });
        world.after(Duration.ofMillis(5), this::watch);
    }

    private void measure() {
        world.traced = Boolean.getBoolean("trace");
        start(Integer.getInteger("rows", 300_000));
        if (Integer.getInteger("taskMillis") instanceof Integer millis) world.machines().forEach(machine -> machine.extraWorkNanos = millis * 1_000_000L);
        else world.cpuClock = new SteadyClock();
        world.machines().forEach(machine -> machine.costs = new CpuCosts(20_000, 30_000, 100_000, Integer.getInteger("byteNanos", 8) * SLOWDOWN));
        run("warm-up", Integer.getInteger("settle", 40));
        run("calm", SECONDS / 2);
        for (String phase : System.getProperty("phases", "drawn,drawn,drawn").split(",")) {
            world.machines().forEach(machine -> machine.withheld = 0);
            if (phase.equals("drawn")) {
                for (Machine machine : world.machines())
                    if (random.nextInt(100) < Integer.getInteger("weak", 25)) machine.withheld = random.nextDouble(0.4, 0.7);
            } else if (!phase.equals("calm"))
                for (String weak : phase.split("\\+"))
                    cluster.machine(new NodeId(weak.split(":")[0])).withheld = Integer.parseInt(weak.split(":")[1]) / 100.0;
            run(phase, SECONDS);
        }
    }

    private void run(String phase, int seconds) {
        long from = present(), version = cluster.catalog().version();
        Map<Machine, Long> before = world.machines().stream().collect(Collectors.toMap(machine -> machine, Machine::chargedNanos));
        var placed = Set.copyOf(cluster.catalog().replicas());
        world.runFor(Duration.ofSeconds(seconds));
        System.out.printf("%n== %s: %d changes of the catalog, %d new replicas%n", phase, cluster.catalog().version() - version,
                cluster.catalog().replicas().stream().filter(replica -> !placed.contains(replica)).count());
        delays.forEach((query, ofWindow) -> {
            long[] all = LongStream.range(from - 1, present() - 1).map(window -> ofWindow.getOrDefault(window, world.millis() - Windows.endMillis(window))).toArray();
            long[] sorted = LongStream.of(all).sorted().toArray();
            System.out.printf("   %-14s late %2d, p50 %4d, p90 %4d, worst %4d%n", query, LongStream.of(all).filter(delay -> delay > Windows.DEADLINE_MILLIS).count(),
                    sorted[all.length / 2], sorted[all.length * 9 / 10], sorted[all.length - 1]);
            if (query.equals("q1")) System.out.println("      " + Arrays.toString(all));
        });
System.out.println("   busy %, withheld %, placed replicas: " + world.machines().stream()
                .map(machine -> "%s %d%s r%d".formatted(machine.name(), (machine.chargedNanos() - before.get(machine)) / seconds / 10_000_000,
                        machine.withheld > 0 ? " w" + Math.round(100 * machine.withheld) : "", cluster.catalog().placement().on(new NodeId(machine.name())).size()))
                .toList());
    }

    /** This thread's CPU time, at the pace of a machine on which a fixed loop takes a fixed time. Other programs change the real pace by half. */
    private final class SteadyClock implements LongSupplier {
        private static final double LOOP_NANOS = 100_000;
        private final int[] table = new int[1 << 18];
        private double loopNanos;
        private long last = real();
        private long nanos;

        SteadyClock() {
            for (int i = 0; i < 2000; i++) loopNanos = timeLoop();
            calibrate();
        }

        private void calibrate() {
            loopNanos += (Math.min(timeLoop(), 3 * loopNanos) - loopNanos) / 40;
            world.after(Duration.ofMillis(10), this::calibrate);
        }

        private long timeLoop() {
            long began = real();
            for (int i = 0, hash = (int) began; i < 15_000; i++) table[(hash = hash * 1_664_525 + 1_013_904_223) >>> 14] += i;
            return real() - began;
        }

        private static long real() {
            return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }

        @Override
        public long getAsLong() {
            long now = real();
            nanos += (long) (SLOWDOWN * (now - last) * LOOP_NANOS / loopNanos);
            last = now;
            return nanos;
        }
    }

    private long present() {
        return Windows.of(world.millis());
    }
}
