package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.SaveOutcome;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node goes on hearing its other sources while one client loop stands still. It must not vouch that the rest are silent. */
class PausedClientLoopTest {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL);
            CREATE QUERY total AS SELECT COUNT(*) AS n FROM measurements;
            """;
    private static final int PROBES = 60, BATCHES = 60, BATCH_MILLIS = 250;

    private final World world = new World(1);
    private final List<SaveOutcome> outcomes = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            ClusterFile.of(DrawnGeography.withTrios(DrawnGeography.draw(2, world.forkRandom()), 1), new byte[32], SQL),
            new RememberingPlanner(),
            150);

    @ParameterizedTest
    @ValueSource(ints = {900, 2500})
    void itsSourcesAreWaitedForThoughTheyTryNoOtherNode(int pauseMillis) {
        Site site = cluster.topology.sites().getFirst();
        List<NodeId> nodes = cluster.ingestNodes(site);
        startWithTwoClientLoops(nodes.getFirst());
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(8));
        for (int probe = 0; probe < PROBES; probe++) {
            send(site, nodes.get(probe % 3), "probe-" + probe, BATCHES);
            world.runFor(Duration.ofMillis(BATCH_MILLIS / PROBES));
        }
        world.runFor(Duration.ofMillis(7990 - world.millis() % 1000));

        world.after(
                Duration.ofMillis(pauseMillis),
                cluster.clientLoops(nodes.getFirst()).loops().getFirst().pause());
        world.runFor(Duration.ofSeconds(10));

        assertThat(outcomes)
                .hasSize(PROBES * BATCHES)
                .filteredOn(outcome -> !(outcome instanceof SaveOutcome.Saved saved)
                        || !saved.lateWindows().isEmpty())
                .isEmpty();
    }

    private void startWithTwoClientLoops(NodeId node) {
        for (Machine machine = cluster.machine(node).start();
                cluster.clientLoops(node).loops().size() < 2;
                machine.start()) {
            machine.kill();
            world.runFor(Duration.ofMillis(1));
        }
    }

    private void send(Site site, NodeId node, String source, int left) {
        var rows = new Rows(
                cluster.catalog().findStream(DrawnGeography.MEASUREMENTS).schema());
        Batch batch =
                Batch.of(source, world.millis() - (left == BATCHES ? 0 : BATCH_MILLIS), world.millis(), false, rows);
        cluster.machine(node)
                .run(() -> cluster.clientLoops(node)
                        .save(site.name(), DrawnGeography.MEASUREMENTS, batch, Declaration.NONE, outcomes::add));
        if (left > 1) world.after(Duration.ofMillis(BATCH_MILLIS), () -> send(site, node, source, left - 1));
    }
}
