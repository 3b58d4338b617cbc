package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Dataflow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When one query's frames would be where, as its replicas stand. A frame takes the earliest of its copies. */
final class DelayModel {
    private record Zone(int stage, String name) {}

    /** One producing partition: the sites that have its frame, and when. */
    private record Source(int[] sites, double[] readyMillis) {}

    private final WorkingPlacement layout;
    private final Delays delays;
    private final Query query;
    private final int[] consoles;
    private final Map<Zone, List<Zone>> producers = new HashMap<>();
    private final Map<Zone, List<Zone>> consumers = new HashMap<>();
    private final Map<Zone, List<Source>> sources = new HashMap<>();
    private final Map<Zone, Map<Integer, double[]>> remaining = new HashMap<>();

    DelayModel(WorkingPlacement layout, Query query, int[] consoles) {
        this.layout = layout;
        this.delays = layout.delays();
        this.query = query;
        this.consoles = consoles;
        List<Stage> stages = query.plan().stages();
        Query placed = query.overAllEpochs();
        for (int stage = 0; stage < stages.size(); stage++)
            for (Stage.Edge edge : stages.get(stage).inputs())
                for (String zone : Zones.of(layout.topology(), placed, stage))
                    for (String feeding : Zones.feeding(layout.topology(), placed, edge, zone))
                        link(new Zone(edge.from(), feeding), new Zone(stage, zone), edge);
    }

    private void link(Zone producer, Zone consumer, Stage.Edge edge) {
        consumers.computeIfAbsent(producer, _ -> new ArrayList<>()).add(consumer);
        // A lagged frame has a second or more to spare.
        if (edge.lagWindows() == 0)
            producers.computeIfAbsent(consumer, _ -> new ArrayList<>()).add(producer);
    }

    /** Call when a replica of the query has moved. */
    void forget() {
        sources.clear();
        remaining.clear();
    }

    /** When each console would have a window, as far as it depends on a replica of this partition at this site. */
    double[] through(Partition partition, int site) {
        var zone = new Zone(partition.stage(), partition.zone());
        double arrival = arrival(zone, site);
        double[] millis = remaining(zone, site).clone();
        for (int c = 0; c < millis.length; c++) millis[c] += arrival;
        return millis;
    }

    /**
     * The position of the console that a replica of this partition at this site is of no help to, or -1. The final replica
     * beside it may not read it. Another final could, but with several inputs that one may be held up in the same way.
     */
    int consoleUnserved(Partition partition, int site) {
        var last = new Zone(query.finalStage(), "");
        List<Zone> inputs = producers.getOrDefault(last, List.of());
        boolean shunned = inputs.size() > 1
                && inputs.contains(new Zone(partition.stage(), partition.zone()))
                && !reads(last, site, site)
                && layout.sitesOf(query, last.stage(), "").stream()
                        .flatMapToInt(Arrays::stream)
                        .anyMatch(placed -> placed == site);
        return shunned ? Arrays.stream(consoles).boxed().toList().indexOf(site) : -1;
    }

    /** The mean delay of the partition's inputs to a site, which stands for how much network they take up. */
    double meanInputMillis(Partition partition, int site) {
        double sum = 0;
        int count = 0;
        for (Zone producer : producers.getOrDefault(new Zone(partition.stage(), partition.zone()), List.of()))
            for (Source source : sources(producer)) {
                sum += delays.between(source.sites()[0], site);
                count++;
            }
        return count == 0 ? 0 : sum / count;
    }

    private double arrival(Zone zone, int site) {
        double latest = 0;
        for (Zone producer : producers.getOrDefault(zone, List.of()))
            for (Source source : sources(producer)) {
                double first = Double.MAX_VALUE;
                for (int i = 0; i < source.sites().length; i++)
                    if (source.sites().length == 1 || reads(zone, site, source.sites()[i]))
                        first = Math.min(first, source.readyMillis()[i] + delays.between(source.sites()[i], site));
                latest = Math.max(latest, first);
            }
        return latest;
    }

    /** So that a site that is cut off can't finish a window alone, a final replica there reads only the twin elsewhere. */
    private boolean reads(Zone consumer, int site, int producerSite) {
        return site != producerSite
                || consumer.stage() < query.finalStage()
                || !Dataflow.guards(
                        layout.topology(), query, delays.sites().get(site).name());
    }

    private List<Source> sources(Zone zone) {
        List<Source> known = sources.get(zone);
        if (known != null) return known;
        var found = new ArrayList<Source>();
        if (zone.name().equals(Zones.RESULTS)) found.add(new Source(consoles, new double[consoles.length]));
        else if (query.plan().stages().get(zone.stage()).scope() == Stage.Scope.SITE)
            found.add(new Source(
                    new int[] {
                        delays.indexOf(layout.topology().placeOf(zone.name()).name())
                    },
                    new double[1]));
        for (int[] sites : layout.sitesOf(query, zone.stage(), zone.name()))
            found.add(new Source(
                    sites,
                    Arrays.stream(sites)
                            .mapToDouble(site -> arrival(zone, site))
                            .toArray()));
        sources.put(zone, found);
        return found;
    }

    private double[] remaining(Zone zone, int site) {
        Map<Integer, double[]> known = remaining.computeIfAbsent(zone, _ -> new HashMap<>());
        double[] millis = known.get(site);
        if (millis != null) return millis;
        millis = new double[consoles.length];
        // No path beats the direct one, which also stands in for consumers that are not placed yet.
        for (int c = 0; c < consoles.length; c++) millis[c] = delays.between(site, consoles[c]);
        for (Zone consumer : consumers.getOrDefault(zone, List.of()))
            for (int[] twins : layout.sitesOf(query, consumer.stage(), consumer.name())) {
                double[] first = new double[consoles.length];
                Arrays.fill(first, Double.MAX_VALUE);
                for (int twin : twins) {
                    if (twins.length > 1 && !reads(consumer, twin, site)) continue;
                    double[] onward = remaining(consumer, twin);
                    double hop = delays.between(site, twin);
                    for (int c = 0; c < first.length; c++) first[c] = Math.min(first[c], hop + onward[c]);
                }
                for (int c = 0; c < first.length; c++) millis[c] = Math.max(millis[c], first[c]);
            }
        known.put(site, millis);
        return millis;
    }
}
