import dev.braid.cluster.*;
import dev.braid.frame.*;
import dev.braid.simulator.cluster.*;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.*;
import dev.braid.world.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** Lanternet's queries on 15 virtual sites, at 400,000 rows a second. The README has the arguments. */
public class RankFirstTrial {
    static final int WARM_UP = 15, WINDOWS = Integer.getInteger("windows", 20), SITES = 15, ROWS = Integer.getInteger("rows", 400_000), PREFIXES = 120_000;

    public static void main(String[] arguments) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        long seed = Long.parseLong(arguments[0]);
        double loss = Double.parseDouble(arguments[1]) / 100, megabits = Double.parseDouble(arguments[2]);
        var world = new World(seed);
        var random = new SplittableRandom(seed);
        Topology drawn = DrawnGeography.draw(SITES, random);
        var topology = new Topology(drawn.sites().stream()
                .map(s -> new Site(s.name(), s.region(), s.location(), s.streams(), drawn.sites().indexOf(s) < 5, s.nodes(), s.trios()))
                .toList());
        String sql = Files.readString(Path.of("examples/lanternet.sql"))
                .replace("QUERY worst_prefixes", "QUERY worst_prefixes WITH (rank_first = '" + System.getProperty("rankFirst", "auto") + "')");
        var file = ClusterFile.of(topology, new byte[32], sql);
        var cluster = new SimulatedCluster(world, file, new SqlPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runUntil(() -> topology.nodes().stream().allMatch(node -> cluster.ready(node.id())), Duration.ofMinutes(1));
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000));
        var cables = new HashMap<String, CappedLink>();
        java.util.function.Predicate<VirtualPath> overseas =
                path -> !cluster.siteOf(path.from).region().equals(cluster.siteOf(path.to).region());
        if (megabits > 0)
            world.network().change(path -> {
                if (overseas.test(path))
                    path.bottleneck = cables.computeIfAbsent(
                            cluster.siteOf(path.from).region() + cluster.siteOf(path.to).region(),
                            _ -> new CappedLink(megabits, Duration.ofMillis(250)));
            });

        long first = Windows.of(world.millis()), measured = first + WARM_UP, bytes = 0;
        var delays = new TreeMap<String, Map<String, Long>>();
        for (String query : List.of("anomalies", "worst_prefixes"))
            for (Site site : topology.sites().subList(0, 5)) {
                var feed = cluster.running(site.nodes().getFirst().id()).member().results().feed(query);
                var seen = delays.computeIfAbsent(query, _ -> new HashMap<>());
                feed.watch(() -> {
                    for (long window = measured; window < Math.min(feed.nextWindow(), measured + WINDOWS); window++)
                        seen.putIfAbsent(site.name() + window, world.millis() - Windows.endMillis(window));
                });
            }
        Schema schema = cluster.catalog().findStream("measurements").schema();
        for (long window = first; window < measured + WINDOWS; window++) {
            if (window == measured) bytes = -world.network().bytes(overseas);
            if (window == measured - 3)
                world.network().change(path -> {
                    String one = cluster.siteOf(path.from).region(), other = cluster.siteOf(path.to).region();
                    if (System.getProperty("cut", "").matches(".*(%s-%s|%2$s-%1$s).*".formatted(one, other))) path.cuts++;
                    if (overseas.test(path)) path.loss = Integer.getInteger("packetLoss", 0) / 100.0;
                });
            long start = Windows.startMillis(window);
            boolean last = window == measured + WINDOWS - 1;
            for (Site site : topology.sites()) {
                var json = new StringJoiner(",", "{\"source\":\"p\",\"from\":%d,\"until\":%d,\"last\":%b,\"rows\":[".formatted(start, start + 1000, last), "]}");
                for (int row = 0; row < ROWS / SITES; row++) {
                    int prefix = (int) Math.pow(PREFIXES, random.nextDouble()) * 97 % (1 << 22);
                    json.add("{\"ts\":" + start + ",\"target\":\"" + (1 + (prefix >> 16)) + "." + (prefix >> 8 & 255) + "." + (prefix & 255)
                            + ".1\",\"rtt_us\":" + (random.nextDouble() < loss ? null : 20_000 + prefix % 977 * 100 + random.nextInt(5000)) + "}");
                }
                byte[] body = json.toString().getBytes();
                Batch batch = new BatchParser(schema).json(body, 0, body.length, 0).batch();
                world.after(Duration.ofSeconds(1), () -> cluster.call(site.nodes().getFirst().id(),
                        (member, reply) -> member.ingest().save(site.name(), "measurements", batch, 500, _ -> reply.accept(0)), _ -> {}, () -> {}));
            }
            world.runFor(Duration.ofSeconds(1));
        }
        System.out.printf("%.2f Mbit/s", (bytes + world.network().bytes(overseas)) * 8 / 1e6 / WINDOWS);
        world.runUntil(() -> delays.values().stream().allMatch(seen -> seen.size() == 5 * WINDOWS), Duration.ofSeconds(90));
        delays.forEach((query, seen) -> {
            List<Long> sorted = seen.values().stream().sorted().toList();
            if (sorted.size() < 5 * WINDOWS) System.out.printf(", %s over 90 s", query);
            else System.out.printf(", %s median %d worst %d ms", query, sorted.get(sorted.size() / 2), sorted.getLast());
        });
        System.out.println();
    }
}
