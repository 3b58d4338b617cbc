package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.ingest.SaveOutcome;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.CpuCosts;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A site of four trios on one-core machines, whose probes post to any node, hedge after a fixed 150 ms and ignore every
 * hint. A short stall must not tip it into a state where the hedges keep it saturated.
 */
class RetryStormTest {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, a BIGINT NOT NULL, b BIGINT NOT NULL);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL);
            CREATE QUERY total AS SELECT COUNT(*) AS n FROM measurements;
            """;
    private static final int SLOWDOWN = 4, PROBES = 700, ROWS = 250, BATCH_MILLIS = 250;
    private static final int MOST_IN_FLIGHT = 4;
    private static final Duration HEDGE = Duration.ofMillis(150);

    private final World world = new World(1);
    private final SplittableRandom random = world.forkRandom();
    private SimulatedCluster cluster;
    private Site site;
    private List<NodeId> nodes;
    private Schema schema;
    private long requests;
    private long receipts;
    private long worstMillis;

    @Test
    void theSiteRecoversFromAStallAtUnchangedLoad() {
        stallAndRecover(PROBES);
    }

    @Test
    @ExpectedToFail(because = "While every batch is hedged, the site falls further behind", with = "after the stall")
    void soDoesABusierOne() {
        stallAndRecover(1000);
    }

    private void stallAndRecover(int probes) {
        var topology = DrawnGeography.withTrios(DrawnGeography.draw(2, world.forkRandom()), 4);
        cluster =
                new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), new RememberingPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(8));
        site = cluster.topology.sites().getFirst();
        nodes = cluster.ingestNodes(site);
        schema = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS).schema();
        for (NodeId node : nodes) cluster.machine(node).costs = CpuCosts.MEASURED.times(SLOWDOWN);
        for (int number = 0; number < probes; number++) new Probe(number).start();

        watch(2);
        assertThat(watch(1)).isLessThan(HEDGE.toMillis());
        assertThat(cluster.running(nodes.getFirst()).loop().load()).isGreaterThan(0.4);
        for (NodeId node : nodes) cluster.machine(node).pause();
        watch(2);
        for (NodeId node : nodes) cluster.machine(node).resume();
        watch(5);
        assertThat(watch(1)).as("after the stall").isLessThan(HEDGE.toMillis());
        assertThat((double) requests / (double) receipts).isLessThan(1.1);
    }

    /** Returns the longest time from a batch's end to its receipt in the last of these seconds. */
    private long watch(int seconds) {
        for (int second = 0; second < seconds; second++) {
            requests = receipts = worstMillis = 0;
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(receipts > 0 || cluster.machine(nodes.getFirst()).isPaused()).isTrue();
        return worstMillis;
    }

    private final class Probe {
        private final String name;
        private final Queue<Batch> backlog = new ArrayDeque<>();
        private int favourite;
        private int inFlight;

        Probe(int number) {
            name = "probe-" + number;
            favourite = number;
        }

        void start() {
            world.after(Duration.ofMillis(random.nextInt(BATCH_MILLIS)), this::measure);
        }

        private void measure() {
            long until = world.millis();
            var rows = new Rows(schema);
            for (int row = 0; row < ROWS; row++) {
                rows.longs(0).add(until - 1);
                rows.longs(1).add(random.nextLong());
                rows.longs(2).add(random.nextInt());
            }
            backlog.add(Batch.of(name, until - BATCH_MILLIS, until, false, rows));
            pump();
            world.after(Duration.ofMillis(BATCH_MILLIS), this::measure);
        }

        private void pump() {
            for (; inFlight < MOST_IN_FLIGHT && !backlog.isEmpty(); inFlight++)
                new Flight(backlog.remove()).offer(favourite);
        }

        /** A batch is at up to three nodes at a time. */
        private final class Flight {
            private final Batch batch;
            private int open;
            private boolean saved;

            Flight(Batch batch) {
                this.batch = batch;
            }

            void offer(int turn) {
                if (saved) return;
                world.after(HEDGE, () -> offer(turn + 1));
                if (open == 3) return;
                open++;
                requests++;
                cluster.<SaveOutcome>call(
                        nodes.get(turn % nodes.size()),
                        (member, reply) -> member.ingest().save(site.name(), DrawnGeography.MEASUREMENTS, batch, reply),
                        outcome -> answered(turn, outcome),
                        () -> open--);
            }

            private void answered(int turn, SaveOutcome outcome) {
                open--;
                if (saved || !(outcome instanceof SaveOutcome.Saved)) return;
                saved = true;
                favourite = turn;
                receipts++;
                worstMillis = Math.max(worstMillis, world.millis() - batch.until());
                inFlight--;
                pump();
            }
        }
    }
}
