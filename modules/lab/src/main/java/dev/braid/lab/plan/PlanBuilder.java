package dev.braid.lab.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a scenario into a plan. The same arguments always give the same plan. */
public final class PlanBuilder {
    public static final int PORTS_PER_NODE = 3;

    private final Scenario scenario;
    private final Hosts hosts;
    private final int firstPort;
    private final boolean emulated;
    private final Map<String, Integer> nodesInRegion = new HashMap<>();
    private final Map<String, Integer> nodesOnHost = new HashMap<>();

    private PlanBuilder(Scenario scenario, Hosts hosts, int firstPort, boolean emulated) {
        this.scenario = scenario;
        this.hosts = hosts;
        this.firstPort = firstPort;
        this.emulated = emulated;
    }

    public static Plan of(Scenario scenario, Hosts hosts, int firstPort, boolean emulated) throws IOException {
        return new PlanBuilder(scenario, hosts, firstPort, emulated).plan();
    }

    private Plan plan() throws IOException {
        List<Cities.City> cities = Cities.of(scenario.cluster());
        if (cities.isEmpty()) throw new IOException("bad scenario: there must be a site");
        int[] probes = probesBySite(cities.size());
        var sites = new ArrayList<Plan.Site>();
        for (int i = 0; i < cities.size(); i++) {
            Cities.City city = cities.get(i);
            int trios = Math.max(1, Math.ceilDiv(probes[i], scenario.cluster().probesPerTrio()));
            boolean feed = i < scenario.routes().feeds();
            boolean consoles = i < scenario.consoles().sites();
            sites.add(new Plan.Site(
                    city.code(),
                    city.region(),
                    city.latitude(),
                    city.longitude(),
                    probes[i],
                    trios,
                    feed,
                    consoles,
                    nodes(city, trios)));
        }
        var unshared = new Plan(Plan.FORMAT, scenario, sites, Map.of(), Map.of());
        return new Plan(Plan.FORMAT, scenario, sites, shareLoad(unshared), shareConsoles(unshared));
    }

    private int[] probesBySite(int sites) {
        double[] weights = IntStream.rangeClosed(1, sites)
                .mapToDouble(rank -> StrictMath.pow(rank, -scenario.probes().siteSkew()))
                .toArray();
        double perWeight = scenario.probes().count() / Arrays.stream(weights).sum();
        int[] probes = new int[sites];
        double running = 0;
        for (int i = 0; i < sites; i++) {
            long before = Math.round(running);
            running += weights[i] * perWeight;
            probes[i] = (int) (Math.round(running) - before);
        }
        return probes;
    }

    private List<Plan.Node> nodes(Cities.City city, int trios) throws IOException {
        Scenario.Cluster cluster = scenario.cluster();
        boolean spareSite = cluster.spareSites().contains(city.code());
        var nodes = new ArrayList<Plan.Node>();
        for (int i = 1; i <= cluster.nodesPerSite() + Plan.TRIO * (trios - 1); i++)
            nodes.add(node(city.code() + "-" + i, city, spareSite));
        for (String name : cluster.spareNodes())
            if (name.startsWith(city.code() + "-")) nodes.add(node(name, city, true));
        return nodes;
    }

    private Plan.Node node(String name, Cities.City city, boolean spare) throws IOException {
        List<String> candidates = hosts.doing(Hosts.Job.NODE, city.region());
        String host = candidates.get((nodesInRegion.merge(city.region(), 1, Integer::sum) - 1) % candidates.size());
        int port = firstPort + PORTS_PER_NODE * (nodesOnHost.merge(host, 1, Integer::sum) - 1);
        return new Plan.Node(name, city.code(), city.region(), host, port, port + 1, port + (emulated ? 2 : 1), spare);
    }

    /** Neighbouring sources go to one host, so that it talks to few nodes and reads few exports. */
    private Map<String, List<Integer>> shareLoad(Plan plan) throws IOException {
        var shares = new TreeMap<String, List<Integer>>();
        var byRegion = PlannedSource.allOf(plan).stream()
                .collect(Collectors.groupingBy(source -> source.site().region(), TreeMap::new, Collectors.toList()));
        for (var region : byRegion.entrySet()) {
            List<String> names = hosts.doing(Hosts.Job.LOAD, region.getKey());
            List<PlannedSource> sources = region.getValue();
            for (int i = 0; i < sources.size(); i++)
                shares.computeIfAbsent(names.get(i * names.size() / sources.size()), _ -> new ArrayList<>())
                        .add(sources.get(i).index());
        }
        return shares;
    }

    private Map<String, List<Integer>> shareConsoles(Plan plan) throws IOException {
        var shares = new TreeMap<String, List<Integer>>();
        var given = new HashMap<String, Integer>();
        for (int console = 0; console < scenario.consoles().count(); console++) {
            String region = plan.siteOfConsole(console).region();
            List<String> names = hosts.doing(Hosts.Job.WATCH, region);
            shares.computeIfAbsent(
                            names.get(given.merge(region, 1, Integer::sum) % names.size()), _ -> new ArrayList<>())
                    .add(console);
        }
        return shares;
    }
}
