package dev.braid.simulator.cluster;

import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Draws the sites of a simulated cluster, and the network between them. */
public final class DrawnGeography {
    public static final String MEASUREMENTS = "measurements";
    static final String ROUTE_CHANGES = "route_changes";

    private static final double FARTHEST_KM = 20_000;
    private static final long LAN_NANOS = 100_000;
    private static final List<Location> CONTINENTS = List.of(
            new Location(40, -90),
            new Location(50, 8),
            new Location(25, 115),
            new Location(-22, -50),
            new Location(-33, 148),
            new Location(-5, 28),
            new Location(20, 75),
            new Location(30, 45));

    private DrawnGeography() {}

    /** Three nodes a site. A small cluster may also have a site of two that borrows, and one with a spare. */
    public static Topology draw(int siteCount, RandomGenerator random) {
        int regions = siteCount <= 6
                ? random.nextInt(2, Math.min(siteCount, 4) + 1)
                : siteCount < 100 ? 5 : CONTINENTS.size();
        int consoleSites = Math.max(2, siteCount / 10);
        var sites = new ArrayList<Site>();
        for (int index = 0; index < siteCount; index++) {
            int nodes = siteCount >= 100
                    ? 4
                    : index >= regions && random.nextInt(4) == 0 ? 2 : random.nextInt(4) == 0 ? 4 : 3;
            sites.add(site(index, index % regions, nodes, index < consoleSites, random));
        }
        return withOneTrioEach(sites);
    }

    /** The same shape at any size: five regions, and sites of a trio and a spare, a tenth of them with consoles. */
    public static Topology ofSize(int nodeCount, RandomGenerator random) {
        int count = Math.ceilDiv(nodeCount, Trios.SIZE + 1);
        return withOneTrioEach(IntStream.range(0, count)
                .mapToObj(index -> site(
                        index,
                        index % 5,
                        Math.ceilDiv(nodeCount - index, count),
                        index < Math.max(2, count / 10),
                        random))
                .toList());
    }

    private static Topology withOneTrioEach(List<Site> sites) {
        var bare = new Topology(sites);
        return new Topology(sites.stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
    }

    /** Gives the first site six nodes, as two trios. */
    public static Topology withSecondTrio(Topology topology) {
        return withTrios(topology, 2);
    }

    /** Gives the first site so many trios of its own nodes. */
    public static Topology withTrios(Topology topology, int count) {
        Site site = topology.sites().getFirst();
        List<Node> nodes = IntStream.rangeClosed(1, count * Trios.SIZE)
                .mapToObj(n -> node(site.name(), n))
                .toList();
        List<List<NodeId>> trios = nodes.stream()
                .map(Node::id)
                .gather(Gatherers.windowFixed(Trios.SIZE))
                .toList();
        return topology.with(Trios.form(site.withNodes(nodes), trios, topology));
    }

    /** Adds a site in the first one's region. */
    public static Topology withNeighbour(Topology topology, RandomGenerator random) {
        Site site = site(topology.sites().size(), 0, Trios.SIZE, false, random);
        return topology.with(Trios.form(site, List.of(List.of()), topology));
    }

    /** Adds a site of one node, with no streams and no consoles. */
    public static Topology withWitnessSite(Topology topology, RandomGenerator random) {
        Site site =
                site(topology.sites().size(), random.nextInt(topology.regions().size() + 1), 1, false, random);
        return topology.with(site.withStreams(List.of(), site.gainedStreams()));
    }

    /** From 10 ms one way between neighbours to {@code farthestMillis} across the world. */
    static void connect(World world, Function<Machine, Site> siteOf, long farthestMillis) {
        world.network().change(path -> {
            Site from = siteOf.apply(path.from);
            Site to = siteOf.apply(path.to);
            if (from.name().equals(to.name())) {
                path.delayNanos = LAN_NANOS;
                return;
            }
            double kilometres =
                    Objects.requireNonNull(from.location()).kilometresTo(Objects.requireNonNull(to.location()));
            path.delayNanos = (long) (1e6 * (10 + (double) (farthestMillis - 10) * kilometres / FARTHEST_KM));
            path.jitterNanos = 1_000_000;
        });
    }

    /** One more site, in a region that may be new too. */
    public static Site newSite(Topology topology, RandomGenerator random) {
        Site site = site(
                topology.sites().size(),
                random.nextInt(topology.regions().size() + 1) % CONTINENTS.size(),
                3,
                random.nextBoolean(),
                random);
        return Trios.form(site, List.of(List.of()), topology);
    }

    public static Node node(String site, int number) {
        return new Node(
                new NodeId(site + "-" + number), site, site + ":" + (7000 + number), site + ":" + (8000 + number));
    }

    private static Site site(int index, int region, int nodeCount, boolean consoles, RandomGenerator random) {
        String name = "s" + index;
        Location centre = CONTINENTS.get(region);
        var location = new Location(
                centre.latitude() + random.nextDouble(-6, 6), centre.longitude() + random.nextDouble(-8, 8));
        List<Node> nodes =
                IntStream.rangeClosed(1, nodeCount).mapToObj(n -> node(name, n)).toList();
        List<String> streams =
                index == 1 || index % 7 == 2 ? List.of(MEASUREMENTS, ROUTE_CHANGES) : List.of(MEASUREMENTS);
        return new Site(name, "r" + region, location, streams, consoles, nodes, List.of());
    }
}
