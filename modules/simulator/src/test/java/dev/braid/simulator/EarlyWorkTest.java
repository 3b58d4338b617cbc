package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.frame.StreamDefinition;
import dev.braid.simulator.check.ResultCheck;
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
import org.junit.jupiter.api.Test;

/** A guess that some outlet fails to pass on breaks no promise, so only its hits show that it gets through. */
class EarlyWorkTest {
    private static final String SCRIPT = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
CREATE QUERY q AS
SELECT now.sent, past.sent AS earlier, past.most
FROM (SELECT COUNT(*) AS sent FROM measurements) now,
     (SELECT COUNT(*) AS sent, MAX(rtt_us) AS most FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '3' SECOND)) past;
""";

    private final World world = new World(1);
    private final List<SimulatedSource> sources = new ArrayList<>();
    private final Deliveries deliveries = new Deliveries();

    @Test
    void guessesReachTheFinalStageThroughCombinersAndMissesLeaveNoTrace() {
        SimulatedCluster cluster = start(17, SCRIPT);
        assertThat(cluster.topology.nodes())
                .anyMatch(node -> cluster.running(node.id()).metrics().read("braid_combiners") > 0);
        assertThat(cluster.census.total("guess")).isZero();

        sources.getLast().die();
        world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.census.count("guess: later hit"))
                .as(cluster.census::toString)
                .isEqualTo(cluster.catalog().replicas().size());
        assertThat(cluster.census.count("guess: later miss")).isZero();

        // It comes back between the guesses and the end of its lease.
        sources.getFirst().fallSilent(Duration.ofMillis(1150));
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.census.count("guess: later miss"))
                .as(cluster.census::toString)
                .isPositive();
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(3));
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void aStageThatCallsAJavaFunctionMakesNoGuess() {
        var function = new FrailFunction(20_301);
        String script = SCRIPT.substring(0, SCRIPT.indexOf("CREATE QUERY")) + FrailFunction.DECLARATION
                + "CREATE QUERY q AS SELECT " + function.of("COUNT(*)") + " AS n FROM measurements;";
        SimulatedCluster cluster = start(2, script);
        sources.getLast().die();
        world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.census.count("guess: site hit")).isPositive();
        long others = cluster.catalog().replicas().stream()
                .filter(replica -> !cluster.catalog()
                        .queries()
                        .getFirst()
                        .plan()
                        .stages()
                        .get(replica.partition().stage())
                        .callsFunctions())
                .count();
        assertThat(others).isLessThan(cluster.catalog().replicas().size());
        assertThat(cluster.census.count("guess: later hit") + cluster.census.count("guess: later miss"))
                .isLessThanOrEqualTo(others);
    }

    private SimulatedCluster start(int sites, String script) {
        var file = ClusterFile.of(oneRegionOf(sites), new byte[32], script);
        var cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        StreamDefinition stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (Site site : cluster.topology.sites())
            for (int i = 0; i < 3; i++)
                sources.add(new SimulatedSource(cluster, site, stream, sources.size(), SimulatedSource.Manner.HEDGING));
        sources.forEach(SimulatedSource::start);
        for (Site site : cluster.topology.sites())
            if (site.consoles()) new Console(cluster, site, 0, "q", Windows.of(world.millis()), deliveries);
        world.runFor(Duration.ofMillis(15_300 - world.millis() % 1000));
        return cluster;
    }

    private Topology oneRegionOf(int sites) {
        return new Topology(DrawnGeography.draw(sites, world.forkRandom()).sites().stream()
                .map(it -> new Site(it.name(), "r", it.location(), it.streams(), it.consoles(), it.nodes(), it.trios()))
                .toList());
    }
}
