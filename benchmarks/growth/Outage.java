import module java.base;

import dev.braid.catalog.Query;
import dev.braid.cluster.*;
import dev.braid.lab.plan.GeneratedQueries;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.*;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.*;
import dev.braid.wire.Windows;
import dev.braid.world.*;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Loses sites of a simulated cluster whose machines are charged for their work, and prints how soon results are live. See the README. */
public final class Outage {
    private static final int PROBES_PER_SITE = 2, BATCHES_PER_SECOND = 4;

    private final World world = new World(Long.getLong("seed", 1));
    private final Deliveries deliveries = new Deliveries();
    private final List<Console> consoles = new ArrayList<>();
    private final SortedMap<Long, SequencedMap<Machine, Long>> heardMillis = new TreeMap<>();
    private final Map<Long, String> contents = new HashMap<>();
    private final SimulatedCluster cluster;

    private Outage(int sites, String sql) {
        var file = ClusterFile.of(ManyOutages.triosAt(sites, world.forkRandom()), new byte[32], sql);
        cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 150);
    }

    public static void main(String[] args) throws Exception {
        var sql = new StringBuilder(Files.readString(Path.of("examples/lanternet.sql")).replace(" WITH (regional_feeds = 'standby')", ""));
        for (int number = 1; number <= Integer.getInteger("queries", 50) - 3; number++)
            sql.append("CREATE QUERY q%d AS %s;\n".formatted(number, GeneratedQueries.number(number).braidSelect()));
        var run = new Outage(Integer.getInteger("sites", 60), sql.toString().replaceAll("CREATE QUERY \\w+", "$0 WITH (leave_out_after = '2 s')"));
        run.start();
        for (String losses : System.getProperty("losses", "cut:s18,power:s19,cut:s16+power:s17+cut:s15").split(",")) run.lose(losses.split("\\+"));
    }

    private void start() {
        world.traced = Boolean.getBoolean("trace");
        world.machines().forEach(Machine::start);
        do run(1000);
        while (!cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id())));
        int meanRows = Integer.getInteger("rows", 10_000) / cluster.topology.sites().size() / PROBES_PER_SITE / BATCHES_PER_SECOND;
        for (Site site : cluster.topology.sites()) {
            for (String stream : site.streams()) {
                boolean measures = stream.equals(DrawnGeography.MEASUREMENTS);
                var traffic = new Traffic(1000 / BATCHES_PER_SECOND, measures ? 2 * meanRows : 20, Integer.getInteger("prefixes", 2000));
                for (int probe = 0; probe < (measures ? PROBES_PER_SITE : 1); probe++)
                    new SimulatedSource(cluster, site, cluster.catalog().findStream(stream), probe, SimulatedSource.Manner.DECLARING, traffic).start();
            }
            for (var query : cluster.catalog().queries())
                if (site.consoles()) consoles.add(new Console(cluster, site, consoles.size(), query.name(), Windows.of(world.millis()), deliveries));
        }
        run(1000L * Integer.getInteger("settle", 40));
        world.machines().forEach(this::watch);
        for (String slow : System.getProperty("slow", "").split(",")) if (!slow.isEmpty()) starve(world.machine(slow));
        if (Boolean.getBoolean("free")) return;
        int slowdown = Integer.getInteger("slowdown", 6);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        world.cpuClock = () -> slowdown * threads.getCurrentThreadCpuTime();
        world.machines().forEach(machine -> machine.costs = CpuCosts.MEASURED);
    }

    private void watch(Machine machine) {
        cluster.running(new NodeId(machine.name())).member().control().watch(catalog -> {
            heardMillis.computeIfAbsent(catalog.version(), _ -> new LinkedHashMap<>()).putIfAbsent(machine, world.millis());
            var first = catalog.queries().getFirst();
            contents.computeIfAbsent(catalog.version(), _ -> (first.holdWindow() == Query.OPEN ? "" : "held, ") + "without " + first.leftOutSites() + ", "
                    + catalog.replicas().size() + " replicas, from " + machine.name());
        });
    }

    /** It stands still for `stall` milliseconds at a time, and runs for a tenth of a second between, as when its host withholds its core. */
    private void starve(Machine machine) {
        machine.pause();
        world.after(Duration.ofMillis(Integer.getInteger("stall", 1200)), () -> {
            machine.resume();
            world.after(Duration.ofMillis(100), () -> starve(machine));
        });
    }

    /** The sites go 2.6 s apart, and the first `into` milliseconds into a window. */
    private void lose(String[] named) throws InterruptedException {
        run(2000 - world.millis() % 1000 + Integer.getInteger("into", 300));
        String placers = cluster.topology.node(cluster.placers().getFirst()).site();
        String[] losses = Stream.of(named).map(loss -> loss.replace("placer", placers)).toArray(String[]::new);
        var profile = new Profile(world);
        long start = world.millis();
        Map<Machine, Long> atStart = world.machines().stream().collect(Collectors.toMap(machine -> machine, Machine::chargedNanos));
        var heals = new ArrayList<Runnable>();
        List<String> sites = Stream.of(losses).map(loss -> loss.split(":")[1]).toList();
        for (int i = 0; i < losses.length; i++) {
            String loss = losses[i];
            world.after(Duration.ofMillis(1000 + 2600 * i), () -> heals.add(strike(loss)));
        }
        System.out.printf("%n%s, with the placer on %s%n%6s %8s %6s %7s %10s %9s  %s%n", List.of(losses), cluster.placers(), "s", "catalog", "cores", "Mbit/s", "packets/s", "busiest", "queries that wait");
        long worst = 0;
        for (int calm = 0; calm < 6 && world.millis() < start + 60_000; ) {
            Map<Machine, Long> before = world.machines().stream().collect(Collectors.toMap(machine -> machine, Machine::chargedNanos));
            long bytes = sum(path -> path.bytes), packets = sum(path -> path.packets);
            for (int step = 0; step < 10; step++) {
                run(25);
                for (Console console : consoles)
                    if (!sites.contains(console.site.name())) worst = Math.max(worst, world.millis() - Windows.endMillis(console.nextWindow()));
            }
            ToLongFunction<Machine> nanos = machine -> machine.chargedNanos() - before.get(machine);
            Machine busiest = Collections.max(world.machines(), Comparator.comparingLong(nanos));
            List<String> waiting = consoles.stream().filter(console -> !isLive(console, sites)).map(console -> console.query).distinct().toList();
            if (waiting.isEmpty() && calm++ == 0) System.out.printf("Live after %d ms, and no window took over %d%n", world.millis() - start - 1000, worst);
            System.out.printf(
                    "%6.2f %8d %6.1f %7.1f %10d %6s %3d%%  %d %s%n",
                    (world.millis() - start - 1000) / 1e3,
                    cluster.catalog().version(),
                    world.machines().stream().mapToLong(nanos).sum() / 250e6,
                    (sum(path -> path.bytes) - bytes) * 32e-6,
                    (sum(path -> path.packets) - packets) * 4,
                    busiest.name(),
                    nanos.applyAsLong(busiest) / 2_500_000,
                    waiting.size(),
                    waiting.stream().limit(4).toList());
        }
        profile.end();
        heardMillis.forEach((version, heard) -> {
            List<Long> times = heard.values().stream().map(millis -> millis - start - 1000).toList();
            if (times.getFirst() > -1000)
                System.out.printf("  Version %d, %s: first heard at %d ms, by half at %d, by nine in ten at %d, and last by %s at %d%n", version, contents.get(version),
                        times.getFirst(), times.get(times.size() / 2), times.get(times.size() * 9 / 10), heard.lastEntry().getKey().name(), times.getLast());
        });
        if (Boolean.getBoolean("profile")) {
            profile.print("all", world.machines(), 1);
            profile.print("the placer", cluster.placers().stream().map(cluster::machine).toList(), 1);
            for (Machine busy : world.machines().stream().sorted(Comparator.comparingLong(machine -> atStart.get(machine) - machine.chargedNanos())).limit(4).toList())
                profile.print(busy + ", with " + cluster.catalog().placement().on(new NodeId(busy.name())).size() + " replicas", List.of(busy), 1);
        }
        if (!Boolean.getBoolean("stay")) heals.forEach(Runnable::run);
        run(1000L * Integer.getInteger("rest", 5));
    }

    private boolean isLive(Console console, List<String> lost) {
        return lost.contains(console.site.name())
                || (!console.isLagging()
                        && deliveries.of(console.query).get(console.nextWindow() - 1) instanceof ResultWindow last
                        && last.leftOutSites().containsAll(lost));
    }

    private Runnable strike(String loss) {
        Predicate<Machine> there = machine -> machine.name().startsWith(loss.split(":")[1] + "-");
        if (loss.startsWith("cut")) return world.network().cut(there, there.negate());
        List<Machine> machines = world.machines().stream().filter(there).toList();
        machines.forEach(Machine::losePower);
        return () -> machines.forEach(Machine::start);
    }

    private long sum(ToLongFunction<VirtualPath> count) {
        long sum = 0;
        for (VirtualPath path : world.network().paths()) sum += count.applyAsLong(path);
        return sum;
    }

    private void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }
}
