import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.placement.Delays;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;

/** Judges placements of one query by the true delays, and searches for others. It shares no code with the placer. */
final class Search {
    private final Topology topology;
    private final Query query;
    private final Delays.Measured delays;
    private final int last;
    private final Map<Partition, List<Partition>> inputs = new HashMap<>();

    Search(Topology topology, Query query, Delays.Measured delays) {
        this.topology = topology;
        this.query = query;
        this.delays = delays;
        last = query.plan().stages().size() - 1;
    }

    /** From the windows' end to the worst console, by the network alone. The lost node may be null. */
    double delay(List<Replica> all, NodeId lost) {
        List<Replica> own = own(all);
        var ready = new HashMap<Partition, Map<Site, Double>>();
        for (Replica replica : own) {
            Site here = topology.siteOf(replica.node());
            double latest = replica.node().equals(lost) ? 1e6 : 0;
            for (Partition producer : inputs.computeIfAbsent(replica.partition(), this::inputsOf)) {
                double first = ready.containsKey(producer) ? 1e6 : delays.millis(producer.zone(), here.name());
                for (var twin : ready.getOrDefault(producer, Map.of()).entrySet())
                    // A final replica doesn't read a producer at its own site.
                    if (replica.partition().stage() < last || twin.getKey() != here)
                        first = Math.min(first, twin.getValue() + delays.millis(twin.getKey().name(), here.name()));
                latest = Math.max(latest, first);
            }
            ready.computeIfAbsent(replica.partition(), _ -> new IdentityHashMap<>()).put(here, latest);
        }
        Map<Site, Double> finals = ready.get(own.getLast().partition());
        double worst = 0;
        for (Site console : topology.sites())
            if (console.consoles())
                worst = Math.max(worst, finals.keySet().stream()
                        .sorted(Comparator.comparingDouble(console::kilometresTo))
                        .limit(2)
                        .mapToDouble(site -> finals.get(site) + delays.millis(site.name(), console.name()))
                        .min()
                        .orElseThrow());
        return worst;
    }

    double healthy(List<Replica> all) {
        return delay(all, null);
    }

    /** The healthy delay, with a great price on every replica of a region's stage that is outside its region. */
    double healthyAtHome(List<Replica> all) {
        return healthy(all) + 1000 * own(all).stream()
                .filter(replica -> !replica.partition().zone().isEmpty() && !topology.siteOf(replica.node()).region().equals(replica.partition().zone()))
                .count();
    }

    double withOneLost(List<Replica> all) {
        return own(all).stream().mapToDouble(replica -> delay(all, replica.node())).max().orElseThrow();
    }

    /** Anneals all but the final replicas over all sites, to the least cost. */
    List<Replica> anneal(List<Replica> all, ToDoubleFunction<List<Replica>> cost, int steps, Random random) {
        var now = new ArrayList<>(own(all));
        int movable = (int) now.stream().filter(replica -> replica.partition().stage() < last).count();
        double present = cost.applyAsDouble(now);
        List<Replica> best = List.copyOf(now);
        double least = present;
        for (int step = 0; step < steps; step++) {
            int index = random.nextInt(movable);
            Replica old = now.get(index);
            Node node = topology.nodes().get(random.nextInt(topology.nodes().size()));
            if (now.stream().anyMatch(twin -> twin.partition().equals(old.partition()) && topology.node(twin.node()).site().equals(node.site()))) continue;
            now.set(index, new Replica(old.partition(), node.id(), true));
            double changed = cost.applyAsDouble(now);
            if (changed <= present - 10 * Math.max(0, 1 - 1.2 * step / steps) * Math.log(random.nextDouble())) present = changed;
            else now.set(index, old);
            if (present < least) best = List.copyOf(now);
            least = Math.min(least, present);
        }
        return best;
    }

    private List<Replica> own(List<Replica> all) {
        return all.stream()
                .filter(replica -> replica.partition().query() == query.id())
                .sorted(Comparator.comparingInt(replica -> replica.partition().stage()))
                .toList();
    }

    private List<Partition> inputsOf(Partition partition) {
        var found = new ArrayList<Partition>();
        for (Stage.Edge edge : query.plan().stages().get(partition.stage()).inputs())
            if (edge.lagWindows() == 0)
                for (String zone : Zones.feeding(topology, query, edge, partition.zone()))
                    found.add(new Partition(query.id(), edge.from(), zone, 0, 1));
        return found;
    }
}
