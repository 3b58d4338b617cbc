package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three regions ingest, and a fourth between them has only consoles. Placement likes to put a twin of each stage there. */
class HubTest {
    private static final String SQL = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE QUERY by_region AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
CREATE QUERY recent AS
SELECT region, MAX(rtt_us) AS most FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY region;
CREATE QUERY busiest AS
WITH counts AS (SELECT MAX(ts) AS ts, region, COUNT(*) AS n FROM measurements GROUP BY region)
SELECT SUM(n) AS total FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(region));
""";

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theLossOfASiteThatNoQueryReadsHoldsNothingUpAndIsRepaired(int hubNodes) {
        var bare = new Topology(List.of(
                site("nyc", 41, -74, 3), site("los", 6, 3, 3), site("bom", 19, 73, 3), site("hub", 51, 0, hubNodes)));
        var topology = new Topology(bare.sites().stream()
                .map(site -> site.streams().isEmpty() ? site : Trios.form(site, List.of(List.of()), bare))
                .toList());
        var world = new World(1);
        var cluster =
                new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), new RememberingPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        var deliveries = new Deliveries();
        var consoles = new ArrayList<Console>();
        for (Site site : topology.sites())
            for (String stream : site.streams()) {
                new SimulatedSource(
                                cluster, site, cluster.catalog().findStream(stream), 0, SimulatedSource.Manner.HEDGING)
                        .start();
                for (Query query : cluster.catalog().queries())
                    consoles.add(new Console(cluster, site, 0, query.name(), query.firstWindow(), deliveries));
            }
        world.runFor(Duration.ofSeconds(10));
        assertThat(consoles).noneMatch(Console::isLagging);

        topology.site("hub").nodes().forEach(node -> cluster.machine(node.id()).kill());
        for (int second = 0; second < 25; second++) {
            world.runFor(Duration.ofSeconds(1));
            assertThat(consoles).noneMatch(Console::isLagging);
        }
        for (Query query : cluster.catalog().queries())
            assertThat(cluster.catalog().replicasFor(query))
                    .filteredOn(replica -> !replica.partition().equals(query.finalPartition()))
                    .noneMatch(replica -> replica.node().name().startsWith("hub"));
    }

    private static Site site(String name, double latitude, double longitude, int nodes) {
        return new Site(
                name,
                name + "-region",
                new Location(latitude, longitude),
                name.equals("hub") ? List.of() : List.of(DrawnGeography.MEASUREMENTS),
                true,
                IntStream.rangeClosed(1, nodes)
                        .mapToObj(number -> DrawnGeography.node(name, number))
                        .toList(),
                List.of());
    }
}
