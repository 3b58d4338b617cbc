package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Says how many replicas each partition wants, and at which sites they may be. */
final class Slots {
    /** Every final replica reads every last frame, so with more console sites than this they share by region. */
    private static final int MOST_CONSOLE_SITES = 16;

    /** About 10 ms, which is not worth another replica. */
    private static final int NEARLY_AS_NEAR_KM = 1500;

    private static final int SPREAD_SITES = 3;

    /** The sites of one slot of a final stage, and how many replicas it wants. */
    private record Group(BitSet sites, int copies) {}

    private final List<Site> sites;
    private final BitSet everywhere = new BitSet();
    private final BitSet staying = new BitSet();
    private final BitSet live = new BitSet();
    private final BitSet consoleSites = new BitSet();
    private final int[] consoles;

    /** The slots of a final stage. Empty if its two replicas may be anywhere. */
    private final List<Group> finalGroups;

    /** The same for a final stage that reads site stages. Gateways read only those at other sites, and need two. */
    private final List<Group> spreadGroups;

    Slots(Delays delays, Set<String> closingSites, Predicate<Site> isLost) {
        sites = delays.sites();
        everywhere.set(0, sites.size());
        for (int site = 0; site < sites.size(); site++) {
            staying.set(site, !closingSites.contains(sites.get(site).name()));
            live.set(site, !isLost.test(sites.get(site)));
            consoleSites.set(site, staying.get(site) && sites.get(site).consoles());
        }
        consoles = consoleSites.isEmpty() ? new int[] {0} : farApart(delays);
        int count = consoleSites.cardinality();
        if (count > MOST_CONSOLE_SITES) finalGroups = groups(byRegion());
        else finalGroups = count < 2 ? List.of() : groups(singly(withStandbys()));
        boolean enough = count == 0 || count > MOST_CONSOLE_SITES || staying.cardinality() < SPREAD_SITES;
        spreadGroups = enough ? finalGroups : groups(singly(spread(count < 2 ? consoleSites : withStandbys())));
    }

    /** The console sites that stand for them all. */
    int[] consoles() {
        return consoles;
    }

    List<Slot> of(Query query, Partition partition) {
        int[] all = IntStream.range(0, consoles.length).toArray();
        boolean last = query.plan().stages().get(partition.stage()).scope() == Stage.Scope.FINAL;
        List<Group> groups = Dataflow.finalStageReadsSites(query.plan()) ? spreadGroups : finalGroups;
        if (!last || groups.isEmpty()) return List.of(new Slot(query, partition, 2, everywhere, all));
        return groups.stream()
                .map(group -> {
                    int[] served = Arrays.stream(all)
                            .filter(c -> group.sites().get(consoles[c]))
                            .toArray();
                    return new Slot(query, partition, group.copies(), group.sites(), served.length == 0 ? all : served);
                })
                .toList();
    }

    /** Each console site's slot also takes in a neighbour, where its replica can run if the site has no room. */
    private List<Group> groups(List<BitSet> wanted) {
        if (live.cardinality() < 2) return List.of();
        var spare = (BitSet) everywhere.clone();
        wanted.forEach(spare::andNot);
        var neighbours = (BitSet) spare.clone();
        List<Group> groups = aroundLostSites(wanted, spare);
        for (Group group : groups)
            for (int site : group.sites().stream().filter(consoleSites::get).toArray()) {
                var near = (BitSet) neighbours.clone();
                neighbours.stream()
                        .filter(other -> !sites.get(other)
                                .region()
                                .equals(sites.get(site).region()))
                        .forEach(near::clear);
                if (near.isEmpty()) continue;
                int neighbour = nearestOther(site, near);
                neighbours.clear(neighbour);
                if (spare.get(neighbour)) group.sites().set(neighbour);
            }
        return groups;
    }

    /** A slot whose sites are lost takes the nearest spare one. The other slots stay as they are. */
    private List<Group> aroundLostSites(List<BitSet> wanted, BitSet spare) {
        var groups = new ArrayList<Group>();
        for (BitSet group : wanted) {
            if (group.intersects(live) || !spare.intersects(live)) {
                groups.add(new Group(group, Math.min(2, group.cardinality())));
                continue;
            }
            var widened = (BitSet) group.clone();
            // Lost sites on the way may have had this replica in their turn.
            while (!widened.intersects(live)) {
                int next = nearestOther(group.nextSetBit(0), spare);
                widened.set(next);
                spare.clear(next);
            }
            groups.add(new Group(widened, 1));
        }
        return groups;
    }

    private List<BitSet> byRegion() {
        var groups = new TreeMap<String, BitSet>();
        consoleSites.stream()
                .forEach(site -> groups.computeIfAbsent(sites.get(site).region(), _ -> new BitSet())
                        .set(site));
        return List.copyOf(groups.values());
    }

    /**
     * Each console site, and a neighbour to stand by for it. Gateways race the two nearest by the map, and without the
     * neighbour the second could be an ocean away.
     */
    private BitSet withStandbys() {
        var chosen = (BitSet) consoleSites.clone();
        consoleSites.stream().forEach(site -> {
            int nearest = nearestOther(site, staying);
            if (kilometres(site, nearestOther(site, chosen)) > kilometres(site, nearest) + NEARLY_AS_NEAR_KM)
                chosen.set(nearest);
        });
        return chosen;
    }

    private BitSet spread(BitSet some) {
        var chosen = (BitSet) some.clone();
        while (chosen.cardinality() < SPREAD_SITES) {
            var left = (BitSet) staying.clone();
            left.andNot(chosen);
            chosen.set(nearestOther(consoleSites.nextSetBit(0), left));
        }
        return chosen;
    }

    private static List<BitSet> singly(BitSet chosen) {
        return chosen.stream()
                .mapToObj(site -> {
                    var group = new BitSet();
                    group.set(site);
                    return group;
                })
                .toList();
    }

    private int nearestOther(int site, BitSet among) {
        return among.stream()
                .filter(other -> other != site)
                .boxed()
                .min(Comparator.comparingDouble(other -> kilometres(site, other)))
                .orElseThrow();
    }

    /** Rounded, so that every machine's trigonometry gives the same order. */
    private long kilometres(int one, int other) {
        return Math.round(sites.get(one).kilometresTo(sites.get(other)));
    }

    /** Each next one is the farthest from those before it, since the worst delay is at the edges. */
    private int[] farApart(Delays delays) {
        var chosen = new ArrayList<Integer>();
        var left = (BitSet) consoleSites.clone();
        while (!left.isEmpty() && chosen.size() < MOST_CONSOLE_SITES) {
            int next = left.stream()
                    .boxed()
                    .max(Comparator.comparingDouble(site -> chosen.stream()
                            .mapToDouble(other -> delays.between(site, other))
                            .min()
                            .orElse(0)))
                    .orElseThrow();
            chosen.add(next);
            left.clear(next);
        }
        return chosen.stream().mapToInt(Integer::intValue).toArray();
    }
}
