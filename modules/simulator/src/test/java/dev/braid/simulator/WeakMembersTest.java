package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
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
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two members of a trio are equally slow at their queries, so neither falls behind the other. */
class WeakMembersTest {
    private static final String SQL = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
CREATE QUERY counts AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
""";

    @ParameterizedTest
    @CsvSource({"0, 450", "1, 450", "2, 450", "0, 900", "1, 900", "2, 900"})
    void theThirdGivesTheSiteStage(int sound, long taskMillis) {
        var world = new World(1);
        var file = ClusterFile.of(DrawnGeography.ofSize(40, world.forkRandom()), new byte[32], SQL);
        var cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 50);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        StreamDefinition stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        var sources = new ArrayList<SimulatedSource>();
        for (Site site : cluster.topology.sites())
            sources.add(new SimulatedSource(cluster, site, stream, 0, SimulatedSource.Manner.HEDGING));
        sources.forEach(SimulatedSource::start);
        List<NodeId> members =
                cluster.topology.sites().getLast().trios().getFirst().members();
        for (NodeId member : members) {
            if (member.equals(members.get(sound))) continue;
            cluster.machine(member).load = 1;
            cluster.machine(member).extraWorkNanos = taskMillis * 1_000_000;
        }
        world.runFor(Duration.ofSeconds(10));

        var deliveries = new Deliveries();
        Query query = cluster.catalog().queries().getFirst();
        new Console(
                cluster, cluster.topology.sites().getFirst(), 0, query.name(), Windows.of(world.millis()), deliveries);
        world.runFor(Duration.ofSeconds(20));
        assertThat(LongStream.of(deliveries.delaysMillis()))
                .hasSizeGreaterThan(18)
                .allMatch(delay -> delay < 300);

        sources.forEach(SimulatedSource::stop);
        assertThat(world.runUntil(() -> sources.stream().allMatch(SimulatedSource::finished), Duration.ofSeconds(5)))
                .isTrue();
        new ResultCheck(cluster, sources, deliveries).run();
    }
}
