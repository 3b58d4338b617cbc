package dev.braid.replica.flow;

import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Trios of one region whose frames can travel as one stream. The first is the <i>host</i>, whose members combine them. Whoever reads the
 * group needs the host's own rows too, so it depends on no further site. The name lists the trios, so it means the same in every catalog.
 */
public record TrioGroup(List<String> trios) {
    /** Up to here, the further hop would cost more time than the flows are worth. See journal/fan-in.md. */
    private static final int MOST_UNGROUPED = 16;

    private static final int LARGEST = 8;

    /** No name has this in it. */
    private static final String SEPARATOR = ",";

    /** The groups among the trios that feed an edge. A host is central, and has no consoles if it can help it, since those bring many flows too. */
    public static List<TrioGroup> among(List<String> trios, Topology topology) {
        if (trios.size() <= MOST_UNGROUPED) return List.of();
        return trios.stream()
                .collect(Collectors.groupingBy(
                        trio -> siteOf(trio, topology).region(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(region -> divide(region, Math.ceilDiv(region.size(), LARGEST), topology))
                .filter(TrioGroup::hasSeveral)
                .toList();
    }

    public static TrioGroup named(String zone) {
        return new TrioGroup(List.of(zone.split(SEPARATOR, -1)));
    }

    /** It stands where a site stage's partition has its trio. */
    public String zone() {
        return String.join(SEPARATOR, trios);
    }

    public boolean hasSeveral() {
        return trios.size() > 1;
    }

    /** The slices of a consumer take turns, so that no host has all their streams. */
    public TrioGroup hostedFor(int slice) {
        var turned = new ArrayList<>(trios);
        Collections.rotate(turned, -slice);
        return new TrioGroup(turned);
    }

    /** Cuts across the longest extent, again and again, so that neighbours stay together. */
    private static Stream<TrioGroup> divide(List<String> trios, int groups, Topology topology) {
        List<String> centralFirst = nearestFirst(trios, trios, topology);
        if (groups == 1)
            return Stream.of(new TrioGroup(centralFirst.stream()
                    .sorted(Comparator.comparing(trio -> siteOf(trio, topology).consoles()))
                    .toList()));
        List<String> fromOneEnd = nearestFirst(trios, List.of(centralFirst.getLast()), topology);
        int cut = trios.size() * (groups / 2) / groups;
        return Stream.concat(
                divide(fromOneEnd.subList(0, cut), groups / 2, topology),
                divide(fromOneEnd.subList(cut, trios.size()), groups - groups / 2, topology));
    }

    /** Distances are rounded, so that every machine's trigonometry gives the same order. */
    private static List<String> nearestFirst(List<String> trios, List<String> targets, Topology topology) {
        var kilometres = new TreeMap<String, Long>();
        for (String trio : trios)
            for (String target : targets)
                kilometres.merge(
                        trio, Math.round(siteOf(trio, topology).kilometresTo(siteOf(target, topology))), Long::sum);
        return kilometres.keySet().stream()
                .sorted(Comparator.comparing(kilometres::get))
                .toList();
    }

    private static Site siteOf(String trio, Topology topology) {
        return topology.site(topology.trio(trio).site());
    }
}
