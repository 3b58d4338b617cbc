package dev.braid.overlay;

import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import dev.braid.world.VirtualNetwork;
import dev.braid.world.VirtualPath;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Overlays on up to 20 cities in five regions, 10 to 150 ms apart by distance. Nodes are named like {@code ams-1}. */
final class Globe {
    static final String AMERICA = "north_america", EUROPE = "europe", ASIA = "asia";
    static final String SOUTH = "south_america", OCEANIA = "oceania";
    static final List<String> REGIONS = List.of(AMERICA, EUROPE, ASIA, SOUTH, OCEANIA);
    static final long RELAY_BYTES_PER_SECOND = 4_000_000;
    static final byte[] SECRET = "a secret of thirty-two bytes....".getBytes(StandardCharsets.US_ASCII);

    private static final String CITIES = """
            nyc 41 -74, ams 52 5, tyo 36 140, sao -24 -47, syd -34 151,
            sfo 38 -122, lon 52 0, sin 1 104, bue -35 -58, akl -37 175,
            chi 42 -88, fra 50 9, bom 19 73, scl -33 -71, mel -38 145,
            mia 26 -80, mad 40 -4, hkg 22 114, bog 5 -74, per -32 116""";

    final World world;
    final VirtualNetwork network;
    final Topology topology;
    final Map<String, Long> counters = new TreeMap<>();
    private final Map<String, List<DoubleSupplier>> gauges = new HashMap<>();
    private final long relayBytesPerSecond;
    private final Map<String, Overlay> overlays = new HashMap<>();
    private final Map<String, List<Consumer<Overlay>>> programs = new HashMap<>();

    Globe(long seed, int sites, int nodesPerSite) {
        this(seed, sites, nodesPerSite, RELAY_BYTES_PER_SECOND);
    }

    Globe(long seed, int sites, int nodesPerSite, long relayBytesPerSecond) {
        this.relayBytesPerSecond = relayBytesPerSecond;
        world = new World(seed);
        network = world.network();
        String[] cities = CITIES.split(",\\s+");
        var all = new ArrayList<Site>();
        for (int i = 0; i < sites; i++) {
            String[] city = cities[i % cities.length].split(" ");
            String name = city[0] + (i < cities.length ? "" : i / cities.length);
            List<Node> nodes = IntStream.rangeClosed(1, nodesPerSite)
                    .mapToObj(n -> new Node(new NodeId(name + "-" + n), name, name + "-" + n + ":7000", ""))
                    .toList();
            var location = new Location(Double.parseDouble(city[1]), Double.parseDouble(city[2]));
            all.add(new Site(name, REGIONS.get(i % REGIONS.size()), location, List.of(), false, nodes, List.of()));
        }
        topology = new Topology(all);
        for (Node node : topology.nodes())
            world.add(node.id().name(), node.peer(), platform -> boot(node.id(), platform));
        delays(10, 150);
        world.machines().forEach(Machine::start);
        run(0.001);
    }

    private void boot(NodeId id, Platform real) {
        var overlay = new Overlay(
                new Platform(real.loop(), real.network(), real.disk(), new Counting(), real.host()),
                id,
                topology,
                List.of(SECRET),
                relayBytesPerSecond);
        overlays.put(id.name(), overlay);
        programs.getOrDefault(id.name(), List.of()).forEach(program -> program.accept(overlay));
    }

    void delays(double leastMillis, double mostMillis) {
        changeWide(path -> {
            double share = site(path.from).location().kilometresTo(site(path.to).location()) / 18_700;
            path.delayNanos = (long) (1e6 * (leastMillis + (mostMillis - leastMillis) * share));
            path.jitterNanos = 1_000_000;
        });
    }

    /** Changes every path between two sites. */
    void changeWide(Consumer<VirtualPath> change) {
        network.change(path -> {
            if (site(path.from) != site(path.to)) change.accept(path);
        });
    }

    void change(String one, String other, Consumer<VirtualPath> change) {
        network.change(in(one), in(other), change);
        network.change(in(other), in(one), change);
    }

    Runnable cut(String one, String other) {
        return network.cut(in(one), in(other));
    }

    Runnable cutOneWay(String from, String to) {
        return network.cutOneWay(in(from), in(to));
    }

    /** One bottleneck for all paths from one place to another. */
    void cap(String from, String to, double megabits, int queueMillis) {
        var cable = new CappedLink(megabits, Duration.ofMillis(queueMillis));
        network.change(in(from), in(to), path -> path.bottleneck = cable);
    }

    /** The machines of a region or a site, or one machine. */
    Predicate<Machine> in(String place) {
        return machine -> machine.name().equals(place)
                || site(machine).name().equals(place)
                || site(machine).region().equals(place);
    }

    long bytes(String from, String to) {
        return network.bytes(path -> in(from).test(path.from) && in(to).test(path.to));
    }

    long bytesBetweenRegions() {
        return network.bytes(
                path -> !site(path.from).region().equals(site(path.to).region()));
    }

    Site site(Machine machine) {
        return topology.siteOf(new NodeId(machine.name()));
    }

    Overlay overlay(String node) {
        return overlays.get(node);
    }

    Machine machine(String node) {
        return world.machine(node);
    }

    /** Runs a program on a node now, and at each later start. */
    void install(String node, Consumer<Overlay> program) {
        programs.computeIfAbsent(node, _ -> new ArrayList<>()).add(program);
        on(node, program);
    }

    void uninstall(String node) {
        programs.remove(node);
    }

    void on(String node, Consumer<Overlay> task) {
        machine(node).run(() -> task.accept(overlay(node)));
    }

    void restart(String node) {
        machine(node).kill();
        machine(node).start();
    }

    void run(double seconds) {
        world.runFor(Duration.ofNanos((long) (seconds * 1e9)));
    }

    void after(double seconds, Runnable task) {
        world.afterNanos((long) (seconds * 1e9), task);
    }

    long millis() {
        return world.nanos() / 1_000_000;
    }

    Routes.Flow flow(String from, String to) {
        return overlay(from).flows().stream()
                .filter(flow -> flow.to().name().equals(to))
                .findFirst()
                .orElseThrow();
    }

    /** The sum over all nodes of the counters whose name and labels contain the text. */
    long count(String text) {
        return counters.entrySet().stream()
                .filter(entry -> entry.getKey().contains(text))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** The sum over all nodes, and all their starts. */
    double gauge(String name) {
        return gauges.get(name).stream()
                .mapToDouble(DoubleSupplier::getAsDouble)
                .sum();
    }

    /** The most times that any flow has changed its route. */
    long mostRouteChanges() {
        return world.machines().stream()
                .filter(Machine::isUp)
                .flatMap(machine -> overlay(machine.name()).flows().stream())
                .mapToLong(Routes.Flow::changes)
                .max()
                .orElseThrow();
    }

    static List<NodeId> ids(String... names) {
        return Stream.of(names).map(NodeId::new).toList();
    }

    static byte[] noise(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    private final class Counting implements Metrics {
        @Override
        public Counter counter(String name, String help, String... labels) {
            String key = name + List.of(labels);
            return amount -> counters.merge(key, amount, Long::sum);
        }

        @Override
        public void gauge(String name, String help, DoubleSupplier value, String... labels) {
            gauges.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
        }

        @Override
        public Timing timing(String name, String help, String... labels) {
            return _ -> {};
        }
    }
}
