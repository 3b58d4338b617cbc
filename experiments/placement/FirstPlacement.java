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
import dev.braid.control.placement.Delays;
import dev.braid.control.placement.Rebalancer;
import dev.braid.control.placement.Survey;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Move;
import dev.braid.sql.SqlPlanner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** How far above the floor the first placement is on a map of cities, and what moves would gain. See README.md. */
public final class FirstPlacement {
    public static void main(String[] arguments) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        Topology topology = read(Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        double farthest = topology.sites().stream().flatMapToDouble(one -> topology.sites().stream().mapToDouble(one::kilometresTo)).max().orElseThrow();
        Delays.Measured delays = (from, to) -> from.equals(to) ? 0 : 10 + 140 * topology.site(from).kilometresTo(topology.site(to)) / farthest;
        double floor = topology.sites().stream()
                .filter(Site::consoles)
                .flatMapToDouble(console -> topology.sites().stream().mapToDouble(site -> delays.millis(site.name(), console.name())))
                .max()
                .orElseThrow();
        var file = ClusterFile.of(topology, new byte[32], Files.readString(Path.of("examples/lanternet.sql")));
        List<NodeId> members = Members.founding(topology);
        ClusterState first = Blueprint.plan(file, new SqlPlanner(), members.getFirst()).build(members, members.getFirst(), 1);

        ClusterState settled = first;
        int moves = 0;
        for (int round = 0; round < 10; round++) {
            var draft = new Draft(settled);
            for (Move move : new Rebalancer(new Survey(settled, delays, Map.of(), Map.of(), Map.of()), 0).improvements().stream().map(Rebalancer.Improvement::move).toList()) {
                draft.begin(move);
                draft.finish(move);
                moves++;
            }
            settled = draft.toState();
        }
        System.out.printf("floor %.0f ms, %d replicas, %d moves; above the floor, healthy/with the worst node lost:%n", floor, first.catalog().replicas().size(), moves);
        for (Query query : first.catalog().queries()) {
            var search = new Search(topology, query, delays);
            List<Replica> start = first.catalog().replicas();
            var found = new LinkedHashMap<String, List<Replica>>();
            found.put("first", start);
            found.put("after moves", settled.catalog().replicas());
            found.put("best healthy", search.anneal(start, search::healthy, 20_000, new Random(1)));
            found.put("best with one lost", search.anneal(start, all -> search.withOneLost(all) + search.healthy(all) / 100, 3000, new Random(1)));
            System.out.printf("%-15s", query.name());
            found.forEach((name, all) -> System.out.printf("  %s %+.0f/%+.0f", name, search.healthy(all) - floor, search.withOneLost(all) - floor));
            System.out.println();
            System.out.println("    " + start.stream().filter(replica -> replica.partition().query() == query.id()).map(Replica::node).toList());
        }
    }

    /** Takes cities from each region in turn. The first few have consoles. */
    private static Topology read(Path cities, int count, int consoleSites) throws Exception {
        var regions = new LinkedHashMap<String, Deque<String[]>>();
        for (String line : Files.readAllLines(cities).stream().skip(1).toList())
            regions.computeIfAbsent(line.split(",")[1], _ -> new ArrayDeque<>()).add(line.split(","));
        var sites = new ArrayList<Site>();
        while (sites.size() < count)
            for (Deque<String[]> left : regions.values()) {
                if (left.isEmpty() || sites.size() == count) continue;
                String[] city = left.remove();
                var nodes = new ArrayList<Node>();
                for (int n = 1; n <= 3; n++) nodes.add(new Node(new NodeId(city[0] + "-" + n), city[0], city[0] + ":" + n, city[0] + ":8" + n));
                var location = new Location(Double.parseDouble(city[2]), Double.parseDouble(city[3]));
                List<String> streams = sites.size() < 2 ? List.of("measurements", "route_changes") : List.of("measurements");
                sites.add(new Site(city[0], city[1], location, streams, sites.size() < consoleSites, nodes, List.of()));
            }
        var bare = new Topology(sites);
        return new Topology(sites.stream().map(site -> Trios.form(site, List.of(List.of()), bare)).toList());
    }
}
