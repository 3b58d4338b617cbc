package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes while console nodes can't be told of them, at one site of six nodes. The first three are its trio. */
class SilentConsoleTest {
    private static final String STREAM =
            "CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);";
    private static final String QUERY = "CREATE OR REPLACE QUERY counts AS SELECT COUNT(*) AS %s FROM measurements;";
    private static final NodeId ASKED = new NodeId("s0-5");

    private final World world = new World(1);
    private final List<Console> consoles = new ArrayList<>();
    private SimulatedCluster cluster;

    @BeforeEach
    void start() {
        var bare = new Site(
                "s0",
                "r0",
                new Location(52, 5),
                List.of(DrawnGeography.MEASUREMENTS),
                true,
                IntStream.rangeClosed(1, 6)
                        .mapToObj(number -> DrawnGeography.node("s0", number))
                        .toList(),
                List.of());
        Site site = Trios.form(bare, List.of(List.of()), new Topology(List.of(bare)));
        var file = ClusterFile.of(new Topology(List.of(site)), new byte[32], STREAM + QUERY.formatted("before"));
        cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        new SimulatedSource(cluster, site, stream, 0, SimulatedSource.Manner.HEDGING).start();
        var deliveries = new Deliveries();
        long first = cluster.catalog().queries().getFirst().firstWindow();
        for (int node = 0; node < 6; node++)
            consoles.add(new Console(cluster, site, node, "counts", first, deliveries));
        world.runFor(Duration.ofSeconds(10));
    }

    @Test
    void aReplacementIsNotConfirmedWhileMostOfTheTrioMayGoOnWithTheOldText() {
        Predicate<Machine> rack = machine -> List.of("s0-1", "s0-2").contains(machine.name());
        Runnable heal = world.network().cut(rack, rack.negate());
        world.runFor(Duration.ofSeconds(12));
        assertThat(send("POST queries", QUERY.formatted("after")).status()).isEqualTo(503);
        world.runFor(Duration.ofSeconds(8));
        heal.run();
        world.runFor(Duration.ofSeconds(15));
        assertThat(consoles).noneMatch(Console::isLagging);
        assertThat(send("POST queries", QUERY.formatted("after")).status()).isEqualTo(200);
    }

    @Test
    void oneDeadMemberHoldsNoReplacementUp() {
        world.machine("s0-2").kill();
        world.runFor(Duration.ofSeconds(12));
        assertThat(send("POST queries", QUERY.formatted("after")).status()).isEqualTo(200);
    }

    @Test
    void aConsoleNodeThatMayHaveWindowsIsForgottenOnlyByForce() {
        String withoutConsoles = """
                {"name": "s0", "region": "r0", "consoles": false, "streams": ["measurements"],
                 "nodes": [{"name": "s0-1", "peer": "s0:7001", "http": "s0:8001"}]}""";
        killDrained("s0-6");
        assertThat(send("DELETE nodes/s0-6", "").status()).isEqualTo(409);
        assertThat(send("POST sites", withoutConsoles).status()).isEqualTo(409);
        assertThat(send("DELETE nodes/s0-6?force=true", "").status()).isEqualTo(200);
    }

    @Test
    void aNodeThatTheWindowsHaveLeftBehindNeedsNoForce() {
        killDrained("s0-6");
        world.runFor(Duration.ofSeconds(65));
        assertThat(send("DELETE nodes/s0-6", "").status()).isEqualTo(200);
    }

    private void killDrained(String node) {
        Requests.ok(cluster, ASKED, "POST nodes/" + node + "/drain", "");
        world.runFor(Duration.ofSeconds(10));
        world.machine(node).kill();
        world.runFor(Duration.ofSeconds(8));
    }

    private Api.Response send(String line, String body) {
        return Requests.send(cluster, ASKED, line, body);
    }
}
