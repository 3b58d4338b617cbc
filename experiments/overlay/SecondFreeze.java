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
 * NarrowTrial's flood, but Oceania's own replica is frozen, from second 60.35 for 6 s. It prints the delay of each window from then on.
 * Arguments: seeds. -Dtap=true adds the cable's bytes by the tenth of a second. Written for d4eb6a16.
 */
public class SecondFreeze {
    static final String FLOOD = "ams eu 52 5, lon eu 52 0, fra eu 50 9, syd oc -34 151";
    static final String NARROW = """
            nyc na 41 -74, ams eu 52 5, tyo as 36 140, sao sa -24 -47, syd oc -34 151,
            sfo na 38 -122, lon eu 52 0, sin as 1 104, bue sa -35 -58, akl oc -37 175,
            chi na 42 -88, fra eu 50 9, bom as 19 73, scl sa -33 -71, mel oc -38 145""";
    static final int ROWS = 100_000, PREFIXES = 50_000, CAP_AT = 30, PAUSE_AT = 60, END = 72;

    static World world;
    static SimulatedCluster cluster;
    static SplittableRandom random;

    public static void main(String[] a) throws Exception { for (String s : a) one(new String[]{"flood", s}); }
    static void one(String[] arguments) throws Exception {
        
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
        for (String query : List.of("anomalies", "worst_prefixes")) delays.put(query, watch(query, first));
        var bytesBefore = new HashMap<String, Long>();
        Machine twin = null;
        for (int second = 0; second < END; second++) {
            int routeChanges = flood ? 25 : second % 23 < 2 ? 4600 : 100;
            for (Site site : topology.sites()) send(site, first + second, site.name().equals("syd") ? Integer.getInteger("rows", 9000) : 100, routeChanges);
            world.runFor(Duration.ofMillis(350));
            if (second == CAP_AT - 10 || second == CAP_AT) meterOrCap(bytesBefore);
            if (flood && second == PAUSE_AT) { (twin = ownReplica()).pause(); if (Boolean.getBoolean("tap")) tap(first); }
            if (flood && second == PAUSE_AT + 6) twin.resume();
            world.runFor(Duration.ofMillis(650));
        }
        delays.forEach((query, bySecond) -> {
            List<Long> sorted = bySecond.values().stream().sorted().toList();
            long median = sorted.get(sorted.size() / 2);
            System.out.printf("%s: median %d ms; slow seconds", query, median);
            bySecond.tailMap((long) PAUSE_AT).forEach((second, delay) -> System.out.print(" " + delay));
            System.out.println();
        });
    }

    static void tap(long first) {
        for (var r : cluster.catalog().replicas()) System.out.println("  " + r.partition() + " " + r.node());
        var m = new TreeMap<String, Integer>();
        world.network().tap((p, d) -> { if (cluster.siteOf(p.from).region().equals("oc") && !cluster.siteOf(p.to).region().equals("oc")) m.merge(p.from + ">" + p.to, d.length, Integer::sum); else if (cluster.siteOf(p.to).region().equals("oc") && !cluster.siteOf(p.from).region().equals("oc")) m.merge("BACK", d.length, Integer::sum); });
        for (int i = 1; i < 80; i++) world.after(Duration.ofMillis(100 * i), () -> { m.values().removeIf(v -> v < 600); System.out.println((world.millis() - Windows.startMillis(first)) + " " + m + " dropped " + world.network().paths().stream().filter(p->p.from.name().startsWith("syd")).mapToLong(p -> p.dropped).sum()+"/"+world.network().paths().stream().filter(p->p.to.name().startsWith("syd")).mapToLong(p -> p.dropped).sum()); m.clear(); });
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
                if (Boolean.getBoolean("tap")) System.out.println(from+to+" "+(bytes-before)/10); var link = new CappedLink(Math.max(0.2, 1.3 * (bytes - before) * 8e-7), Duration.ofMillis(250));
                world.network().change(path -> {
                    if (crosses.test(path)) path.bottleneck = link;
                });
            }
    }

    static Machine ownReplica() {
        long anomalies = cluster.catalog().queries().stream()
                .filter(query -> query.name().equals("anomalies"))
                .findFirst()
                .orElseThrow()
                .id();
        return cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().query() == anomalies && replica.partition().zone().equals("oc"))
                .map(replica -> cluster.machine(replica.node()))
                .filter(machine -> cluster.siteOf(machine).region().equals("oc"))
                .findFirst()
                .orElseThrow();
    }

    static void send(Site site, long window, int pings, int routeChanges) {
        long start = Windows.startMillis(window);
        var rows = new StringJoiner(",");
        for (int row = 0; row < pings; row++) {
            int prefix = random.nextInt(PREFIXES) * 97 % (1 << 22);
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
            for (Node node : site.nodes().subList(0, 3))
                cluster.call(
                        node.id(),
                        (member, reply) -> member.ingest().save(site.name(), stream, batch, 500, _ -> reply.accept(0)),
                        _ -> {},
                        () -> {});
        });
    }
}
