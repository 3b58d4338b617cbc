package dev.braid.overlay.routing;

import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.path.Detours;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Nominates relays from the reports at hand. It draws them at random, weighted by spare capacity and shortness: flows
 * that all took the best by the same stale reports would arrive there as a herd.
 */
public final class RelayPicker implements Detours {
    private static final int REPORTS_PER_REGION = 8;

    /** For small frames, a relay whose round trip is longer by this much is a third as likely to be drawn. */
    private static final double CLOSE_MILLIS = 5;

    private static final long FRESH_NANOS = 10 * Nanos.SECOND;
    private static final long EXPIRED_NANOS = 120 * Nanos.SECOND;

    private record Heard(Node node, Report report, long roundTripNanos, long at) {}

    /** What the relays with most room have reported. One that has not reported lately is taken to have half of it. */
    private long mostSpare = 4_000_000;

    private final Loop loop;
    private final Geography geography;
    private final Map<String, List<Node>> nodesByRegion = new TreeMap<>();
    private final Map<String, ArrayDeque<Heard>> reports = new TreeMap<>();

    public RelayPicker(Loop loop, Geography geography) {
        this.loop = loop;
        this.geography = geography;
        topologyChanged();
    }

    public void topologyChanged() {
        nodesByRegion.clear();
        for (Site site : geography.topology().sites())
            if (!site.nodes().isEmpty())
                nodesByRegion
                        .computeIfAbsent(site.region(), _ -> new ArrayList<>())
                        .addAll(site.nodes());
        for (var heard : reports.values())
            heard.removeIf(old ->
                    !old.node.equals(geography.topology().findNode(old.node.id().code())));
    }

    void heard(Node node, Report report, long roundTripNanos) {
        var heard = reports.computeIfAbsent(geography.region(node), _ -> new ArrayDeque<>());
        heard.removeIf(old -> old.node.equals(node));
        heard.add(new Heard(node, report, roundTripNanos, loop.nanos()));
        if (heard.size() > REPORTS_PER_REGION) heard.remove();
        mostSpare = 1;
        for (var region : reports.values())
            for (Heard any : region) mostSpare = Math.max(mostSpare, any.report.spareBytesPerSecond());
    }

    /** Paths between two regions tend to fail together, so each nominee is in a region of its own. */
    @Override
    public List<Route> nominate(Node peer, List<Route> inUse, int total, Purpose purpose) {
        Set<String> regions = promisingRegions(peer);
        var used = new ArrayList<Node>();
        for (Route route : inUse) used.addAll(geography.relays(route));
        if (purpose != Purpose.OVERFLOW) for (Node relay : used) regions.remove(geography.region(relay));
        var weights = new LinkedHashMap<Node, Double>();
        if (inUse.size() < total) for (String region : regions) weigh(region, peer, purpose, weights);
        used.forEach(weights::remove);
        var routes = new ArrayList<Route>();
        while (inUse.size() + routes.size() < total && !weights.isEmpty()) {
            Node relay = draw(weights);
            routes.add(Route.via(relay.id().code()));
            weights.keySet().removeIf(node -> geography.region(node).equals(geography.region(relay)));
        }
        return routes;
    }

    @Override
    public List<Route> pairs(Node peer, int most) {
        var routes = new ArrayList<Route>();
        Set<String> regions = promisingRegions(peer);
        for (String near : regions)
            for (String far : regions) {
                if (near.equals(far)) continue;
                Node first = anyNode(near), second = anyNode(far);
                if (!isEnd(first, peer) && !isEnd(second, peer))
                    routes.add(Route.via(first.id().code(), second.id().code()));
            }
        routes.sort(Comparator.comparingLong(route -> geography.guessNanos(route, peer)));
        return routes.subList(0, Math.min(most, routes.size()));
    }

    @Override
    public Route gamble(Node peer) {
        var regions = new ArrayList<>(loop.random().nextInt(4) == 0 ? nodesByRegion.keySet() : promisingRegions(peer));
        Collections.shuffle(regions, loop.random());
        Node first = anyNode(regions.getFirst());
        Node second = anyNode(regions.getLast());
        if (isEnd(first, peer)) first = second;
        if (isEnd(first, peer)) return Route.DIRECT;
        boolean single =
                first.equals(second) || isEnd(second, peer) || loop.random().nextInt(4) == 0;
        return single
                ? Route.via(first.id().code())
                : Route.via(first.id().code(), second.id().code());
    }

    private Set<String> promisingRegions(Node peer) {
        var regions = new TreeSet<>(nodesByRegion.keySet());
        if (geography.reach(peer) == Nearness.WORLD && regions.size() > 2) {
            regions.remove(geography.region(geography.self()));
            regions.remove(geography.region(peer));
        }
        return regions;
    }

    private Node anyNode(String region) {
        return anyOf(Objects.requireNonNull(nodesByRegion.get(region)));
    }

    private Node anyOf(List<Node> nodes) {
        return nodes.get(loop.random().nextInt(nodes.size()));
    }

    /** Weighs the nodes that have reported, and one of each site besides. */
    private void weigh(String region, Node peer, Purpose purpose, Map<Node, Double> weights) {
        Node self = geography.self();
        double stretch = stretch();
        var unreported = new ArrayList<Node>();
        if (region.equals(geography.region(self)))
            unreported.addAll(geography.topology().site(self.site()).nodes());
        for (Site site : geography.topology().sites())
            if (site.region().equals(region) && !site.nodes().isEmpty()) unreported.add(anyOf(site.nodes()));
        for (Node node : unreported) {
            // Whatever cuts two sites apart also cuts off a relay at one of them.
            if (node.site().equals(self.site()) != node.site().equals(peer.site()) && nodesByRegion.size() > 2)
                continue;
            double nanos = stretch * (geography.guessNanos(self, node) + geography.guessNanos(node, peer));
            if (!isEnd(node, peer)) weights.put(node, weight(mostSpare / 2, nanos, purpose));
        }
        for (Heard heard : reports.getOrDefault(region, new ArrayDeque<>()))
            if (!heard.node.site().equals(peer.site()) && loop.nanos() - heard.at < EXPIRED_NANOS)
                weights.put(heard.node, weight(heard, peer, stretch, purpose));
    }

    /** How much longer measured round trips are than guessed ones. A busy peer only ever adds, so it errs low. */
    private double stretch() {
        var ratios = new ArrayList<Double>();
        for (var region : reports.values())
            for (Heard heard : region)
                ratios.add((double) heard.roundTripNanos / geography.guessNanos(geography.self(), heard.node));
        Collections.sort(ratios);
        return ratios.isEmpty() ? 1 : ratios.get(ratios.size() / 4);
    }

    private double weight(Heard heard, Node peer, double stretch, Purpose purpose) {
        long age = loop.nanos() - heard.at;
        long spare = heard.report.spareBytesPerSecond();
        if (age > FRESH_NANOS) spare = Math.max(spare, mostSpare / 2);
        Report.Leg leg = heard.report.to(geography.region(peer));
        if (leg != null && leg.congested() && age < FRESH_NANOS) spare /= 20;
        // A report gives the mean for a region, which says less than the two sites' places do.
        double onward = leg == null || (geography.located(heard.node) && geography.located(peer))
                ? stretch * geography.guessNanos(heard.node, peer)
                : leg.roundTripMillis() * Nanos.MILLI;
        boolean cut = leg != null && !leg.up() && age + leg.ageSeconds() * Nanos.SECOND < FRESH_NANOS;
        double weight = weight(spare, (cut ? 10 : 1) * (heard.roundTripNanos + onward), purpose);
        return leg == null ? weight : weight * (1 - leg.lossPercent() / 101.0);
    }

    private static double weight(long spareBytesPerSecond, double roundTripNanos, Purpose purpose) {
        double millis = 1 + roundTripNanos / Nanos.MILLI;
        return (spareBytesPerSecond + 1)
                * switch (purpose) {
                    case SMALL_FRAMES -> StrictMath.exp(-millis / CLOSE_MILLIS);
                    case BULK, OVERFLOW -> 1 / (millis * millis * millis);
                };
    }

    private Node draw(Map<Node, Double> weights) {
        double total = 0;
        Node drawn = null;
        for (var entry : weights.entrySet()) {
            total += entry.getValue();
            if (loop.random().nextDouble() * total <= entry.getValue()) drawn = entry.getKey();
        }
        return Objects.requireNonNull(drawn);
    }

    private boolean isEnd(Node node, Node peer) {
        return node.equals(peer) || node.equals(geography.self());
    }
}
