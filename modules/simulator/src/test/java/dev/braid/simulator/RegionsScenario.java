package dev.braid.simulator;

import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A small cluster whose every site is a region, with a probe at each, and consoles for queries of four kinds. */
abstract class RegionsScenario {
    private static final String SQL = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE QUERY by_region AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
CREATE QUERY total AS SELECT COUNT(*) AS n FROM measurements;
CREATE QUERY recent AS
SELECT region, MAX(rtt_us) AS most FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY region;
CREATE QUERY busiest AS
WITH counts AS (SELECT MAX(ts) AS ts, region, COUNT(*) AS n FROM measurements GROUP BY region)
SELECT SUM(n) AS total FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(region));
""";
    private static final List<Location> PLACES = List.of(
            new Location(52, 5),
            new Location(41, -74),
            new Location(36, 140),
            new Location(-23, -47),
            new Location(-34, 151));
    private static final RememberingPlanner PLANNER = new RememberingPlanner();

    final World world = new World(1);
    final Deliveries deliveries = new Deliveries();
    final List<Console> consoles = new ArrayList<>();
    SimulatedCluster cluster;

    void start(Topology topology, String moreSql) {
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL + moreSql), PLANNER, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        for (Site site : topology.sites()) {
            if (site.streams().isEmpty()) continue;
            new SimulatedSource(
                            cluster,
                            site,
                            cluster.catalog().findStream(DrawnGeography.MEASUREMENTS),
                            0,
                            SimulatedSource.Manner.HEDGING)
                    .start();
            if (site.consoles())
                for (Query query : cluster.catalog().queries())
                    consoles.add(new Console(cluster, site, 0, query.name(), query.firstWindow(), deliveries));
        }
        world.runFor(Duration.ofSeconds(10));
    }

    static Topology regions(int sites, int consoleSites, int nodes) {
        return withTrios(new Topology(IntStream.range(0, sites)
                .mapToObj(index -> site(index, nodes, index < consoleSites))
                .toList()));
    }

    static Topology withTrios(Topology bare) {
        return new Topology(bare.sites().stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
    }

    static Site site(int index, int nodes, boolean consoles) {
        String name = "s" + index;
        return new Site(
                name,
                "r" + index,
                PLACES.get(index),
                List.of(DrawnGeography.MEASUREMENTS),
                consoles,
                IntStream.rangeClosed(1, nodes)
                        .mapToObj(number -> DrawnGeography.node(name, number))
                        .toList(),
                List.of());
    }
}
