import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.control.agreement.Blueprint;
import dev.braid.control.agreement.Members;
import dev.braid.control.placement.Rebalancer;
import dev.braid.control.placement.Survey;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Edition;
import dev.braid.control.state.Move;
import dev.braid.control.Member;
import dev.braid.results.ResultSeries;
import dev.braid.sql.SqlPlanner;
import dev.braid.platform.AtomicFile;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Measures the placer with whole members in the virtual world. See README.md. */
public final class PlacementTrials {
    private static final String[] REGIONS = {"europe", "america", "asia", "oceania", "africa"};
    private static final double[][] CENTRES = {{50, 10}, {38, -97}, {25, 110}, {-30, 145}, {-5, 22}};
    private static final int SITES = 20;
    private static final int CONSOLE_SITES = 6;
    private static final long START = Windows.of(World.START_MILLIS);

    private final long seed;
    private final Random random;
    private final Topology topology;
    private final ClusterFile file;
    private final ClusterState founded;
    private final Map<String, Double> delays = new HashMap<>();

    private PlacementTrials(long seed) throws Exception {
        this.seed = seed;
        random = new Random(seed);
        var sites = new ArrayList<Site>();
        for (int i = 0; i < SITES; i++) {
            String name = REGIONS[i % 5] + (i / 5 + 1);
            double[] centre = CENTRES[i % 5];
            var nodes = new ArrayList<Node>();
            for (int n = 1; n <= 3; n++) nodes.add(new Node(new NodeId(name + "-" + n), name, name + ":" + n, name + ":8" + n));
            var location = new Location(centre[0] + random.nextDouble(-14, 14), centre[1] + random.nextDouble(-25, 25));
            sites.add(new Site(name, REGIONS[i % 5], location, List.of("measurements", "route_changes"), i < CONSOLE_SITES, nodes, List.of()));
        }
        var bare = new Topology(sites);
        topology = new Topology(sites.stream().map(site -> Trios.form(site, List.of(List.of()), bare)).toList());
        // Real paths are not great circles, so the map alone can't find the best placement.
        for (Site one : sites)
            for (Site other : sites) {
                double millis = 10 + one.kilometresTo(other) / 140 * random.nextDouble(1, 1.4);
                delays.putIfAbsent(one.name() + " " + other.name(), one == other ? 0.1 : millis);
                delays.putIfAbsent(other.name() + " " + one.name(), one == other ? 0.1 : millis);
            }
        file = ClusterFile.of(topology, new byte[32], Files.readString(Path.of("examples/lanternet.sql")));
        List<NodeId> members = Members.founding(topology);
        founded = Blueprint.plan(file, new SqlPlanner(), members.getFirst()).build(members, members.getFirst(), START);
    }

    public static void main(String[] arguments) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        for (int i = 1; i < arguments.length; i++) {
            var trials = new PlacementTrials(Long.parseLong(arguments[i]));
            switch (arguments[0]) {
                case "bad" -> trials.fromABadPlacement();
                case "paths" -> trials.pathsFromABadPlacement();
                case "faults" -> trials.underFaults();
                case "shift" -> trials.afterALastingChange();
                case "noise" -> trials.onANoisyNetwork();
                default -> throw new IllegalArgumentException("choose bad, paths, faults, shift or noise");
            }
        }
    }

    private void fromABadPlacement() {
        var best = new Run(search(1), false).lasting(40);
        var moved = new Run(search(-1), true).lasting(150);
        for (Query query : founded.catalog().queries())
            System.out.printf("seed %d %-15s p99: bad %d ms, after 2 min %d ms, offline best %d ms (%+.1f%%); last version at %d s; paths with the worst twin lost: %.0f ms against %.0f%n",
                    seed, query.name(), moved.p99(query, 5, 25), moved.p99(query, 120, 145), best.p99(query, 10, 35),
                    100.0 * moved.p99(query, 120, 145) / best.p99(query, 10, 35) - 100, moved.lastVersionSecond,
                    searchOf(query).withOneLost(moved.replicas), searchOf(query).withOneLost(best.replicas));
    }

    /** The same by arithmetic alone, which is quick enough for many seeds. */
    private void pathsFromABadPlacement() {
        List<Replica> best = search(1);
        var draft = new Draft(founded);
        draft.replicas.clear();
        draft.replicas.addAll(search(-1));
        for (int round = 0; round < 10; round++) {
            var survey = new Survey(draft.toState(), (from, to) -> delays.get(from + " " + to), Map.of(), Map.of(), Map.of());
            for (Move move : new Rebalancer(survey, 0).improvements().stream().map(Rebalancer.Improvement::move).toList()) {
                draft.begin(move);
                draft.finish(move);
            }
        }
        for (Query query : founded.catalog().queries()) {
            Search search = searchOf(query);
            System.out.printf("seed %d %-15s healthy %.0f ms against %.0f; with the worst node lost %.0f against %.0f; best with regions kept at home %.0f%n", seed, query.name(),
                    search.healthy(draft.replicas), search.healthy(best), search.withOneLost(draft.replicas), search.withOneLost(best),
                    search.healthy(search.anneal(founded.catalog().replicas(), search::healthyAtHome, 20_000, random)));
        }
    }

    /** One node at each site is flaky: it runs for 30 to 150 s, then is down for 20 to 60 s. */
    private void underFaults() {
        for (boolean placer : new boolean[] {false, true}) {
            var run = new Run(founded.catalog().replicas(), placer);
            var history = new Random(seed);
            for (Site site : topology.sites()) {
                Machine flaky = run.world.machine(site.nodes().get(history.nextInt(3)).id().name());
                for (long at = history.nextLong(30, 150); at < 540; at += history.nextLong(30, 150)) {
                    run.world.after(Duration.ofSeconds(at), flaky::kill);
                    at += history.nextLong(20, 60);
                    run.world.after(Duration.ofSeconds(at), flaky::start);
                }
            }
            long[] all = run.lasting(630).delays(null, 10, 600);
            System.out.printf("seed %d %-6s of %d console-windows, %d over 500 ms and %d over 2 s; p99 %d ms, worst %d ms%n",
                    seed, placer ? "placer" : "fixed", all.length, Arrays.stream(all).filter(millis -> millis > 500).count(),
                    Arrays.stream(all).filter(millis -> millis > 2000).count(), all[all.length * 99 / 100], all[all.length - 1]);
        }
    }

    /** After three minutes to settle, every path gets up to 30 ms of jitter and 1% loss, and each 10 s some get 60 ms more. */
    private void onANoisyNetwork() {
        var run = new Run(founded.catalog().replicas(), true).lasting(180);
        long settled = run.version;
        run.world.network().change(path -> {
            if (site(path.from).equals(site(path.to))) return;
            path.jitterNanos = 30_000_000;
            path.loss = 0.01;
        });
        for (int spell = 0; spell < 180; spell++) {
            String busy = topology.sites().get(random.nextInt(SITES)).name();
            run.world.network().change(machine -> site(machine).equals(busy), machine -> !site(machine).equals(busy), path -> path.delayNanos += 60_000_000);
            run.lasting(10);
            run.world.network().change(machine -> site(machine).equals(busy), machine -> !site(machine).equals(busy), path -> path.delayNanos -= 60_000_000);
        }
        System.out.printf("seed %d: %d versions while settling, %d in 30 noisy minutes%n", seed, settled - 1, run.version - settled);
    }

    /** After three minutes to settle, every path of the site with the first global replica gets 60 ms longer. */
    private void afterALastingChange() {
        var run = new Run(founded.catalog().replicas(), true).lasting(180);
        Query query = founded.catalog().queries().get(1);
        String slow = run.replicas.stream()
                .filter(replica -> replica.partition().query() == query.id() && replica.partition().stage() == 2)
                .map(replica -> topology.node(replica.node()).site())
                .findFirst()
                .orElseThrow();
        run.world.network().change(path -> {
            if (site(path.from).equals(slow) != site(path.to).equals(slow)) path.delayNanos += 60_000_000;
        });
        run.lasting(200);
        System.out.printf("seed %d %s p99: %d ms before, %d ms after the change, %d ms in the end; last version %d s after it%n",
                seed, query.name(), run.p99(query, 150, 175), run.p99(query, 190, 210), run.p99(query, 350, 375), run.lastVersionSecond - 180);
    }

    /** By the true delays: to the least healthy delay, or with sign -1 the greatest. */
    private List<Replica> search(int sign) {
        var found = new ArrayList<Replica>();
        for (Query query : founded.catalog().queries()) {
            Search search = searchOf(query);
            found.addAll(search.anneal(founded.catalog().replicas(), all -> sign * search.healthy(all), 20_000, random));
        }
        return found;
    }

    private Search searchOf(Query query) {
        return new Search(topology, query, (from, to) -> delays.get(from + " " + to));
    }

    private static String site(Machine machine) {
        return machine.name().split("-")[0];
    }

    /** A cluster that starts with a given placement on its disks. With no members, it never has a placer. */
    private final class Run {
        final World world = new World(seed);
        final Map<String, TreeMap<Long, Long>> arrivals = new TreeMap<>();
        List<Replica> replicas;
        long version = 1;
        long lastVersionSecond;

        Run(List<Replica> replicas, boolean placer) {
            var draft = new Draft(founded, 1);
            draft.replicas.clear();
            draft.replicas.addAll(replicas);
            if (!placer) draft.members.clear();
            byte[] edition = Edition.first(1, draft.toState()).changesSince(0);
            for (Node node : topology.nodes())
                world.add(node.id().name(), node.peer(), platform -> new AtomicFile(platform.disk(), "catalog/edition")
                        .write(platform.disk().exists("catalog/edition") ? new AtomicFile(platform.disk(), "catalog/edition").read() : edition,
                                _ -> follow(node, Member.start(platform, file, node.id(), new SqlPlanner(), 384L << 20))));
            world.network().change(path -> {
                path.delayNanos = (long) (1e6 * delays.get(site(path.from) + " " + site(path.to)));
                path.jitterNanos = site(path.from).equals(site(path.to)) ? 0 : 1_000_000;
            });
            for (Machine machine : world.machines()) world.afterNanos(random.nextLong(500_000_000), machine::start);
        }

        private void follow(Node node, Member member) {
            member.control().watch(catalog -> {
                if (catalog.version() > version) lastVersionSecond = world.nanos() / 1_000_000_000;
                if (catalog.version() >= version) replicas = catalog.replicas();
                version = Math.max(version, catalog.version());
            });
            for (Query query : founded.catalog().queries()) {
                ResultSeries feed = member.results().feed(query.name());
                if (feed == null) continue;
                TreeMap<Long, Long> times = arrivals.computeIfAbsent(query.name() + " " + node.site(), _ -> new TreeMap<>());
                feed.watch(() -> {
                    for (long window = times.isEmpty() ? START : times.lastKey() + 1; window < feed.nextWindow(); window++) times.put(window, world.millis());
                });
            }
        }

        Run lasting(int seconds) {
            world.runFor(Duration.ofSeconds(seconds));
            return this;
        }

        long p99(Query query, int from, int until) {
            long[] sorted = delays(query, from, until);
            return sorted[sorted.length * 99 / 100];
        }

        /** At each console site's first gateway. A window that never came counts as a minute late. */
        long[] delays(Query only, int from, int until) {
            var all = new ArrayList<Long>();
            arrivals.forEach((key, times) -> {
                if (only != null && !key.startsWith(only.name() + " ")) return;
                for (long window = START + from; window < START + until; window++)
                    all.add(times.getOrDefault(window, Windows.endMillis(window) + 60_000) - Windows.endMillis(window));
            });
            Collections.sort(all);
            return all.stream().mapToLong(Long::longValue).toArray();
        }
    }
}
