import dev.braid.cluster.*;
import dev.braid.frame.*;
import dev.braid.simulator.cluster.*;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.*;
import dev.braid.world.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Lanternet's queries on whole nodes, with every link between regions capped at 1.3 times its traffic from second 30 on.
 * The case "flood" has four sites, and freezes Oceania's twin from second 70 to 100. The case "narrow" has 15 sites and
 * bursts of routing changes. Arguments: the case and a seed. -DrankFirst=always changes the plan of worst_prefixes.
 */
public class NarrowTrial {
    static final String FLOOD = "ams eu 52 5, lon eu 52 0, fra eu 50 9, syd oc -34 151";
    static final String NARROW = """
            nyc na 41 -74, ams eu 52 5, tyo as 36 140, sao sa -24 -47, syd oc -34 151,
            sfo na 38 -122, lon eu 52 0, sin as 1 104, bue sa -35 -58, akl oc -37 175,
            chi na 42 -88, fra eu 50 9, bom as 19 73, scl sa -33 -71, mel oc -38 145""";
    static final int ROWS = 100_000, PREFIXES = 50_000, CAP_AT = 30, PAUSE_AT = 70, WAKE_AT = 100;

    static World world;
    static SimulatedCluster cluster;
    static SplittableRandom random;

    public static void main(String[] arguments) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        boolean flood = arguments[0].equals("flood");
        world = new World(Long.parseLong(arguments[1]));
        random = new SplittableRandom(Long.parseLong(arguments[1]));
        Topology topology = flood ? topology(FLOOD, 2) : topology(NARROW, 6);
        String option = "WITH (rank_first = '" + System.getProperty("rankFirst", "auto") + "')";
        String sql = Files.readString(Path.of("examples/lanternet.sql"))
                .replace("QUERY worst_prefixes", "QUERY worst_prefixes " + option);
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], sql), new SqlPlanner(), 165);
        world.machines().forEach(Machine::start);
        world.runUntil(() -> topology.nodes().stream().allMatch(node -> cluster.ready(node.id())), Duration.ofMinutes(1));
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000));

        long first = Windows.of(world.millis());
        var delays = new TreeMap<String, TreeMap<Long, Long>>();
        for (String query : List.of("anomalies", "region_health", "worst_prefixes")) delays.put(query, watch(query, first));
        var bytesBefore = new HashMap<String, Long>();
        Machine twin = null;
        for (int second = 0; second < (flood ? 135 : 55); second++) {
            int routeChanges = flood ? 25 : second % 23 < 2 ? 4600 : 100;
            for (Site site : topology.sites()) send(site, first + second, ROWS / topology.sites().size(), routeChanges);
            world.runFor(Duration.ofMillis(350));
            if (second == CAP_AT - 10 || second == CAP_AT) meterOrCap(bytesBefore);
            if (flood && second == PAUSE_AT) (twin = overseasTwin()).pause();
            if (flood && second == WAKE_AT) twin.resume();
            world.runFor(Duration.ofMillis(650));
        }
        delays.forEach((query, bySecond) -> {
            List<Long> sorted = bySecond.values().stream().sorted().toList();
            long median = sorted.get(sorted.size() / 2);
            System.out.printf("%s: median %d ms; slow seconds", query, median);
            bySecond.forEach((second, delay) -> System.out.print(delay > median * 3 / 2 ? " " + second + "=" + delay : ""));
            System.out.println();
        });
    }

    static Topology topology(String cities, int consoleSites) {
        var sites = new ArrayList<Site>();
        for (String city : cities.split(",\\s+")) {
            String[] words = city.split(" ");
            var location = new Location(Double.parseDouble(words[2]), Double.parseDouble(words[3]));
            List<String> streams = sites.size() < 2 ? List.of("measurements", "route_changes") : List.of("measurements");
            List<Node> nodes = IntStream.rangeClosed(1, 3).mapToObj(n -> DrawnGeography.node(words[0], n)).toList();
            sites.add(new Site(words[0], words[1], location, streams, sites.size() < consoleSites, nodes, List.of()));
        }
        var bare = new Topology(sites);
        return new Topology(sites.stream().map(site -> Trios.form(site, List.of(List.of()), bare)).toList());
    }

    /** The worst delay among the console sites, by the second at which the window ends. */
    static TreeMap<Long, Long> watch(String query, long first) {
        var delays = new TreeMap<Long, Long>();
        for (Site site : cluster.topology.sites()) {
            if (!site.consoles()) continue;
            var feed = cluster.running(site.nodes().getFirst().id()).member().results().feed(query);
            long[] next = {first + CAP_AT};
            feed.watch(() -> {
                for (; next[0] < feed.nextWindow(); next[0]++)
                    delays.merge(next[0] + 1 - first, world.millis() - Windows.endMillis(next[0]), Math::max);
            });
        }
        return delays;
    }

    /** The first call notes each link's bytes so far, and the second caps it. */
    static void meterOrCap(Map<String, Long> bytesBefore) {
        for (String from : cluster.topology.regions())
            for (String to : cluster.topology.regions()) {
                if (from.equals(to)) continue;
                Predicate<VirtualPath> crosses = path -> cluster.siteOf(path.from).region().equals(from)
                        && cluster.siteOf(path.to).region().equals(to);
                long bytes = world.network().bytes(crosses);
                if (!(bytesBefore.put(from + to, bytes) instanceof Long before)) continue;
                var link = new CappedLink(Math.max(0.2, 1.3 * (bytes - before) * 8e-7), Duration.ofMillis(250));
                world.network().change(path -> {
                    if (crosses.test(path)) path.bottleneck = link;
                });
            }
    }

    static Machine overseasTwin() {
        long anomalies = cluster.catalog().queries().stream()
                .filter(query -> query.name().equals("anomalies"))
                .findFirst()
                .orElseThrow()
                .id();
        return cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().query() == anomalies && replica.partition().zone().equals("oc"))
                .map(replica -> cluster.machine(replica.node()))
                .filter(machine -> !cluster.siteOf(machine).region().equals("oc"))
                .findFirst()
                .orElseThrow();
    }

    static void send(Site site, long window, int pings, int routeChanges) {
        long start = Windows.startMillis(window);
        var rows = new StringJoiner(",");
        for (int row = 0; row < pings; row++) {
            int prefix = (int) Math.pow(PREFIXES, random.nextDouble()) * 97 % (1 << 22);
            Integer micros = random.nextDouble() < 0.003 ? null : 20_000 + prefix % 977 * 100 + random.nextInt(5000);
            rows.add("{\"ts\":" + start + ",\"target\":\"" + (1 + (prefix >> 16)) + "." + (prefix >> 8 & 255) + "."
                    + (prefix & 255) + ".1\",\"rtt_us\":" + micros + "}");
        }
        save(site, "measurements", start, rows, 1000 + random.nextInt(30));
        if (!site.streams().contains("route_changes")) return;
        rows = new StringJoiner(",");
        for (int row = 0; row < routeChanges; row++)
            rows.add("{\"ts\":" + start + ",\"prefix\":\"" + (1 + random.nextInt(200)) + "." + random.nextInt(256) + "."
                    + random.nextInt(256) + ".0/24\",\"kind\":\"announce\"}");
        save(site, "route_changes", start, rows, 1000);
    }

    /** Two nodes get each batch, since one may be frozen. */
    static void save(Site site, String stream, long start, StringJoiner rows, int afterMillis) {
        byte[] body = "{\"source\":\"p\",\"from\":%d,\"until\":%d,\"rows\":[%s]}".formatted(start, start + 1000, rows).getBytes();
        Batch batch = new BatchParser(cluster.catalog().findStream(stream).schema()).json(body, 0, body.length, 0).batch();
        world.after(Duration.ofMillis(afterMillis), () -> {
            for (Node node : site.nodes().subList(1, 3))
                cluster.call(
                        node.id(),
                        (member, reply) -> member.ingest().save(site.name(), stream, batch, 500, _ -> reply.accept(0)),
                        _ -> {},
                        () -> {});
        });
    }
}
