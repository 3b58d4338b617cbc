package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever becomes of one change, a revocation must commit after it. */
class StuckChangeTest {
    private static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, kind VARCHAR);
""";

    private final World world = new World(1);
    private SimulatedCluster cluster;
    private NodeId placer;

    @BeforeEach
    void start() {
        var file = ClusterFile.of(DrawnGeography.draw(3, world.forkRandom()), new byte[32], STREAMS);
        cluster = new SimulatedCluster(world, file, new RememberingPlanner(), 50);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        placer = new NodeId(
                Requests.ok(cluster, cluster.topology.nodes().getFirst().id(), "GET status", "")
                        .get("placer")
                        .asText());
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 3})
    void largeViewsCrossNarrowLinks(int megabits) {
        for (var from : cluster.topology.sites())
            for (var to : cluster.topology.sites()) {
                if (from.equals(to)) continue;
                var cable = new CappedLink(megabits, Duration.ofMillis(100));
                world.network()
                        .change(
                                machine -> machine.name().startsWith(from.name() + "-"),
                                machine -> machine.name().startsWith(to.name() + "-"),
                                path -> path.bottleneck = cable);
            }
        for (String name : new String[] {"one", "two", "three"}) {
            assertSucceeds("POST sql", view(name));
            assertSucceeds("POST revocations", "{\"token\": \"" + name + "\"}");
        }
    }

    @Test
    void aPlacerWhoseDiskIsFullStepsDown() {
        var disk = cluster.machine(placer).disk();
        disk.capacityBytes = disk.usedBytes();
        Requests.send(cluster, placer, "POST sql", view("large"));
        assertSucceeds("POST revocations", "{\"token\": \"leaked\"}");
        assertSucceeds("POST sql", view("large"));
    }

    @Test
    void soDoesOneWhoseDiskHangs() {
        cluster.machine(placer).disk().syncNanos = Duration.ofHours(1).toNanos();
        assertSucceeds("POST revocations", "{\"token\": \"leaked\"}");
    }

    private static String view(String name) {
        return "CREATE VIEW " + name + " AS SELECT * /*" + "x".repeat(900_000) + "*/ FROM measurements;";
    }

    /** After a 503 it is safe to ask again. */
    private void assertSucceeds(String line, String body) {
        NodeId asked = cluster.topology.nodes().stream()
                .map(node -> node.id())
                .filter(node ->
                        !node.equals(placer) && cluster.topology.siteOf(node).equals(cluster.topology.siteOf(placer)))
                .findFirst()
                .orElseThrow();
        long until = world.millis() + 60_000;
        while (Requests.send(cluster, asked, line, body).status() != 200)
            assertThat(world.millis()).as(line).isLessThan(until);
    }
}
