package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.braid.client.SendSchedule;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.store.SourceId;
import dev.braid.platform.Loop;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.CpuCosts;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A busy trio on one-core machines, whose probes send by the shipped schedule. Two members can save and seal without the third. */
class LimpingMemberTest {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, a BIGINT NOT NULL, b BIGINT NOT NULL);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL);
            CREATE QUERY total AS SELECT COUNT(*) AS n FROM measurements;
            """;
    private static final int PROBES = 330, ROWS = 120, BATCH_MILLIS = 250;
    /** Four times what was measured, so that fewer events fill a core. A row costs as much as two, which saves memory. */
    private static final CpuCosts COSTS = new CpuCosts(80_000, 120_000, 400_000, 64);

    private static final Declaration DECLARATION = new Declaration(Ingest.LEAST_FAILOVER_MILLIS, BATCH_MILLIS);

    enum Limp {
        CPU,
        DISK,
        STUTTER
    }

    private final TreeMap<Long, Long> sealDelays = new TreeMap<>();
    private final List<Batch> late = new ArrayList<>();
    private final int[] requests = new int[3];
    private World world;
    private SplittableRandom random;
    private SimulatedCluster cluster;
    private Site site;
    private List<NodeId> nodes;
    private Schema schema;

    @ParameterizedTest
    @CsvSource({"1, 0, CPU", "2, 1, DISK", "3, 2, STUTTER"})
    void theOthersShareItsProbesAndSealOnTime(long seed, int member, Limp limp) {
        start(seed);
        long calmMillis = watch(2).getLast();
        Machine limper = cluster.machine(nodes.get(member));
        switch (limp) {
            case CPU -> limper.costs = COSTS.times(3);
            case DISK -> limper.disk().syncNanos = 1_500_000_000;
            case STUTTER -> stutter(limper);
        }
        assertThat(watch(3).getLast()).as("as it begins").isLessThan(1000);
        List<Long> delays = watch(9);
        assertThat(delays.get(delays.size() / 2)).isLessThan(calmMillis + 150);
        assertThat(delays.getLast()).isLessThan(500);
        assertThat(requests[(member + 1) % 3]).isCloseTo(requests[(member + 2) % 3], withinPercentage(30));
        assertThat(late).isEmpty();
    }

    @Test
    void oneThatCatchesUpLeavesTheOthersRoom() {
        start(4);
        Machine limper = cluster.machine(nodes.getFirst());
        limper.pause();
        watch(12);
        limper.resume();
        long mostNanos = 0;
        for (int turn = 0; turn < 4; turn++) {
            long before = chargedToTheOthers();
            assertThat(watch(4).getLast()).isLessThan(1500);
            mostNanos = Math.max(mostNanos, chargedToTheOthers() - before);
        }
        assertThat(mostNanos / 8e9).as("their busiest four seconds").isLessThan(0.75);
        assertThat(late).isEmpty();
    }

    private long chargedToTheOthers() {
        return nodes.stream()
                .skip(1)
                .mapToLong(node -> cluster.machine(node).chargedNanos())
                .sum();
    }

    private void stutter(Machine machine) {
        machine.pause();
        world.after(Duration.ofMillis(random.nextInt(50, 400)), () -> {
            machine.resume();
            world.after(Duration.ofMillis(random.nextInt(50, 400)), () -> stutter(machine));
        });
    }

    /** For the windows that end in these seconds, the times until their first seals, in ascending order. */
    private List<Long> watch(int seconds) {
        long first = Windows.of(world.millis());
        Arrays.fill(requests, 0);
        world.runFor(Duration.ofSeconds(seconds));
        return LongStream.range(first, first + seconds)
                .mapToObj(window -> sealDelays.getOrDefault(window, Long.MAX_VALUE))
                .sorted()
                .toList();
    }

    private void start(long seed) {
        world = new World(seed);
        random = world.forkRandom();
        var topology = DrawnGeography.draw(2, world.forkRandom());
        cluster =
                new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), new RememberingPlanner(), 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(8));
        site = cluster.topology.sites().getFirst();
        nodes = cluster.ingestNodes(site);
        schema = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS).schema();
        for (NodeId node : nodes) {
            cluster.machine(node).costs = COSTS;
            SealedLog log = cluster.running(node)
                    .member()
                    .ingest()
                    .sealedLog(site.trios().getFirst().name());
            log.watch(() -> {
                for (long window = log.sealedBefore() - 1;
                        window >= log.oldestKept() && !sealDelays.containsKey(window);
                        window--) sealDelays.put(window, world.millis() - Windows.endMillis(window));
            });
        }
        for (int number = 0; number < PROBES; number++) {
            var probe = new Probe("probe-" + number);
            world.after(Duration.ofMillis(BATCH_MILLIS * random.nextInt(12)), probe::measure);
        }
        world.runFor(Duration.ofMillis(6_900));
    }

    private final class Probe {
        private final String name;
        private final SendSchedule<NodeId, Batch> schedule =
                new SendSchedule<>(nodes, SendSchedule.MOST_IN_FLIGHT, 50, 500, random.split());
        private Loop.Timer timer = () -> {};
        private long openFromMillis = Long.MAX_VALUE;

        Probe(String name) {
            this.name = name;
        }

        void measure() {
            long until = world.millis();
            var rows = new Rows(schema);
            for (int row = 0; row < ROWS; row++) {
                rows.longs(0).add(until - 1);
                rows.longs(1).add(random.nextLong());
                rows.longs(2).add(random.nextInt());
            }
            schedule.add(Batch.of(name, until - BATCH_MILLIS, until, false, rows), until - BATCH_MILLIS, until, 0);
            sendWhatIsDue();
            world.after(Duration.ofMillis(BATCH_MILLIS), this::measure);
        }

        private void sendWhatIsDue() {
            long now = world.millis();
            while (schedule.next(now) instanceof SendSchedule.Offer<NodeId, Batch> offer) post(offer);
            if (schedule.headsUp(now, now) instanceof SendSchedule.HeadsUp<NodeId> due) {
                var headsUp =
                        new HeadsUp(new SourceId(DrawnGeography.MEASUREMENTS, name), due.until(), due.failoverMillis());
                for (NodeId node : due.nodes())
                    cluster.<Boolean>call(
                            node,
                            (_, reply) -> cluster.clientLoops(node).headsUp(site.name(), headsUp, reply),
                            _ -> {},
                            () -> {});
            }
            timer.cancel();
            if (schedule.wakeMillis() != SendSchedule.NEVER)
                timer = world.after(Duration.ofMillis(schedule.wakeMillis() - now), this::sendWhatIsDue);
        }

        private void post(SendSchedule.Offer<NodeId, Batch> offer) {
            requests[nodes.indexOf(offer.node())]++;
            cluster.<SaveOutcome>call(
                    offer.node(),
                    (member, reply) -> member.ingest()
                            .save(site.name(), DrawnGeography.MEASUREMENTS, offer.batch(), DECLARATION, reply),
                    outcome -> answered(offer, outcome),
                    () -> {
                        schedule.failed(offer, world.millis(), false, 0);
                        sendWhatIsDue();
                    });
        }

        private void answered(SendSchedule.Offer<NodeId, Batch> offer, SaveOutcome outcome) {
            if (outcome instanceof SaveOutcome.Saved receipt) {
                openFromMillis = Math.min(openFromMillis, receipt.openFromMillis());
                if (receipt.lateWindows().stream().anyMatch(window -> Windows.startMillis(window) >= openFromMillis))
                    late.add(offer.batch());
                schedule.saved(offer, world.millis());
            } else schedule.failed(offer, world.millis(), outcome instanceof SaveOutcome.Overloaded, 1000);
            sendWhatIsDue();
        }
    }
}
