package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a small cluster whose every site is a region, each node dies in turn, is repaired around, and comes back. */
class OneCrashTest {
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

    @ParameterizedTest
    @CsvSource({
        "1,1,3", "2,1,3", "2,2,3", "3,1,3", "3,2,3", "3,3,3", "4,1,3", "4,2,3", "4,4,3", "5,1,3", "5,2,3", "5,5,3",
        "3,3,2", "3,3,1"
    })
    void noWindowIsLate(int sites, int consoleSites, int nodes) {
        var bare = new Topology(IntStream.range(0, sites)
                .mapToObj(index -> site(index, nodes, index < consoleSites))
                .toList());
        crashEachNode(withTrios(bare), nodes);
    }

    @Test
    void norWithTwoSitesAndAThirdThatIngestsNothing() {
        var bare = new Topology(List.of(site(0, 3, true), site(1, 3, true)));
        Site third = site(2, 1, false);
        crashEachNode(withTrios(bare).with(third.withStreams(List.of(), third.gainedStreams())), 3);
    }

    private static Topology withTrios(Topology bare) {
        return new Topology(bare.sites().stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
    }

    private static void crashEachNode(Topology topology, int nodes) {
        var world = new World(1);
        var cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), PLANNER, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        var deliveries = new Deliveries();
        var consoles = new ArrayList<Console>();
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

        for (Node node : topology.nodes()) {
            long first = Windows.of(world.millis());
            cluster.machine(node.id()).kill();
            world.runFor(Duration.ofSeconds(9));
            cluster.machine(node.id()).start();
            world.runFor(Duration.ofSeconds(6));
            assertThat(deliveries.lateFrom(first))
                    .as("after the crash of %s", node.id())
                    // Consoles have nobody to ask while their site's only node is down.
                    .filteredOn(late -> nodes > 1 || !late.contains("site=" + node.site()))
                    .isEmpty();
        }
        assertThat(consoles).noneMatch(Console::isLagging);
    }

    private static Site site(int index, int nodes, boolean consoles) {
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
