import module java.base;

import dev.braid.catalog.*;
import dev.braid.cluster.*;
import dev.braid.control.catalog.*;
import dev.braid.control.consensus.*;
import dev.braid.control.placement.*;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.*;
import dev.braid.sql.SqlPlanner;

/** Places a cluster file's queries, and prints their longest paths and what shares a node with ingest and consoles. See the README. */
public final class Layout {
    private static final Map<Set<String>, Double> ROUND_TRIPS = new HashMap<>();
    private static Topology topology;
    private static boolean worse;

    public static void main(String[] args) throws Exception {
        var file = ClusterFile.read(Path.of(args[0]));
        topology = file.topology();
        if (args.length > 1)
            for (String line : Files.readAllLines(Path.of(args[1])))
                ROUND_TRIPS.put(Set.of(line.split(" ")[0], line.split(" ")[1]), Double.valueOf(line.split(" ")[2]));
        List<NodeId> members = Members.founding(topology);
        long start = System.nanoTime();
        ClusterState state = InitialCatalog.plan(file, new SqlPlanner(), members.getFirst(), 0).build(members, members.getFirst(), 1);
        System.out.printf("Planned and placed in %.1f s%n", (System.nanoTime() - start) / 1e9);
        print("At first", state);
        int moves = 0;
        for (int round = 0; round < 3; round++) {
            var draft = new Draft(state);
            var facts = new PlacementInput(state, Layout::millis, Map.of(), Map.of(), Map.of());
            var found = new MovePlanner(facts, 0).improvements();
            for (var improvement : found) {
                draft.begin(improvement.move());
                draft.finish(improvement.move());
                moves++;
            }
            state = draft.toState();
        }
        print("After " + moves + " moves", state);
    }

    private static double millis(String from, String to) {
        Site one = topology.site(from), other = topology.site(to);
        if (one == other) return 0;
        if (ROUND_TRIPS.isEmpty()) return 10 + one.kilometresTo(other) / 140;
        return one.region().equals(other.region()) ? 2 : ROUND_TRIPS.get(Set.of(one.region(), other.region())) / 2;
    }

    private static void print(String when, ClusterState state) {
        Catalog catalog = state.catalog();
        var shared = new TreeMap<String, Integer>();
        var byNode = new TreeMap<String, Integer>();
        for (Replica replica : catalog.replicas()) {
            byNode.merge(replica.node().name(), 1, Integer::sum);
            if (topology.siteOf(replica.node()).consoles())
                shared.merge(state.findQuery(replica.partition().query()).plan().stages().get(replica.partition().stage()).scope().name(), 1, Integer::sum);
        }
        System.out.printf("%s: %d replicas on %d nodes, at most %d on one; beside consoles: %s%n", when, catalog.replicas().size(), byNode.size(), Collections.max(byNode.values()), shared);
        var loads = new TreeMap<String, Integer>();
        catalog.replicas().stream().collect(Collectors.groupingBy(Replica::node)).values().forEach(its -> loads.merge(
                its.stream().filter(one -> one.partition().slices() > 1 && !one.partition().zone().isEmpty()).count() + " regional slices" + (its.size() >= 8 ? " and many finals" : ""), 1, Integer::sum));
        System.out.println("  nodes with " + loads);
        for (String name : List.of("anomalies", "q1")) {
            Query query = state.newest(name);
            if (query == null) continue;
            System.out.printf("  %s: longest path %.0f ms by the better twins, %.0f by the worse%n", name, longest(catalog, query, false), longest(catalog, query, true));
            for (int stage = 0; stage <= query.finalStage(); stage++)
                if (query.plan().stages().get(stage).scope() == Stage.Scope.GLOBAL || stage == query.finalStage())
                    System.out.println("    " + query.plan().stages().get(stage).scope() + " " + catalog.placement().ofZone(catalog.runnerOf(query, stage).id(), stage, "").stream().map(Replica::node).toList());
        }
    }

    private static double longest(Catalog catalog, Query query, boolean byWorse) {
        worse = byWorse;
        var known = new HashMap<Replica, Double>();
        return topology.sites().stream()
                .filter(Site::consoles)
                .map(site -> site.nodes().getFirst().id())
                .mapToDouble(node -> arrival(catalog, query, new Dataflow(catalog, node).finalStage(query), node, known))
                .max()
                .orElseThrow();
    }

    private static double arrival(Catalog catalog, Query query, Producer producer, NodeId node, Map<Replica, Double> known) {
        return Producer.racing(producer.senders()).stream()
                .mapToDouble(sender -> (producer.ingests() ? 0 : ready(catalog, query, new Replica(producer.partition(), sender, true), known))
                        + millis(topology.node(sender).site(), topology.node(node).site()))
                .reduce(worse && producer.partition().stage() < query.finalStage() ? Math::max : Math::min)
                .orElseThrow();
    }

    private static double ready(Catalog catalog, Query query, Replica replica, Map<Replica, Double> known) {
        if (known.containsKey(replica)) return known.get(replica);
        var flow = new Dataflow(catalog, replica.node());
        int stage = replica.partition().stage();
        double latest = 0;
        for (Stage.Edge edge : query.plan().stages().get(stage).inputs())
            if (edge.lagWindows() == 0)
                for (String zone : Zones.feeding(topology, query, edge, replica.partition().zone()))
                    for (Producer producer : flow.producers(query, edge.from(), zone, stage))
                        latest = Math.max(latest, arrival(catalog, query, producer, replica.node(), known));
        known.put(replica, latest);
        return latest;
    }
}
