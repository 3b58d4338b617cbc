package dev.braid.api;

import dev.braid.catalog.Partition;
import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.placement.Demand;
import dev.braid.control.placement.PlacementInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Made-up worlds: sites scattered over five continents. */
final class Maps {
    private static final String[] REGIONS = {"europe", "america", "asia", "oceania", "africa"};
    private static final double[][] CENTRES = {{50, 10}, {38, -97}, {25, 110}, {-30, 145}, {-5, 22}};

    private Maps() {}

    /** Sites are named after their region and numbered, such as {@code asia2}, and nodes {@code asia2-1}. */
    static Topology topology(int siteCount, int nodesPerSite, int consoleSites) {
        return topology(siteCount, nodesPerSite, consoleSites, REGIONS.length);
    }

    static Topology topology(int siteCount, int nodesPerSite, int consoleSites, int regions) {
        var random = new SplittableRandom(siteCount);
        var sites = new ArrayList<Site>();
        for (int i = 0; i < siteCount; i++) {
            String name = REGIONS[i % regions] + (i / regions + 1);
            var location = new Location(
                    CENTRES[i % regions][0] + random.nextDouble(-14, 14),
                    CENTRES[i % regions][1] + random.nextDouble(-25, 25));
            var nodes = new ArrayList<Node>();
            for (int n = 1; n <= nodesPerSite; n++) nodes.add(node(name, n));
            sites.add(new Site(
                    name, REGIONS[i % regions], location, List.of("pings"), i < consoleSites, nodes, List.of()));
        }
        var bare = new Topology(sites);
        sites.replaceAll(site -> Trios.form(site, List.of(List.of()), bare));
        return new Topology(sites);
    }

    static Node node(String site, int number) {
        String name = site + "-" + number;
        return new Node(new NodeId(name), site, name + ":7001", name + ":8001");
    }

    /** Each node has a machine of its own, with a heap of 10 GB. */
    static PlacementInput facts(
            ClusterState state, Map<Partition, Demand> demands, Map<NodeId, Double> loads, int cores) {
        return facts(
                state,
                demands,
                node -> new PlacementInput.Host(loads.getOrDefault(node, 0.0), node.code(), cores, 10_000, false));
    }

    static PlacementInput facts(
            ClusterState state, Map<Partition, Demand> demands, Function<NodeId, PlacementInput.Host> host) {
        var hosts = state.topology().nodes().stream().map(Node::id).collect(Collectors.toMap(node -> node, host));
        return new PlacementInput(state, (_, _) -> Double.NaN, Map.of(), demands, hosts);
    }

    static double oneWayMillis(Site one, Site other) {
        return one.name().equals(other.name()) ? 0.2 : 10 + one.kilometresTo(other) / 130;
    }
}
