package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** A large cluster always has trouble somewhere, and the placer must get its work done all the same. */
class LivenessTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);
    private static final long LIGHT_NANOS = 5_000_000;

    private final Rig rig = Rig.formed(1, Maps.topology(30, 4, 6));
    private final Map<ReplicaId, Double> backlogs = new HashMap<>();

    /** What each zone of the first query's region stage costs in all, which its slices share. */
    private void cost(ToLongFunction<String> nanosOfZone) {
        rig.workNanos = (partition, _) -> partition.query() == 1 && partition.stage() == 1
                ? nanosOfZone.applyAsLong(partition.zone()) / partition.slices()
                : LIGHT_NANOS;
        rig.lagWindows =
                (partition, node) -> (long) (double) backlogs.getOrDefault(new ReplicaId(partition, node), 0.0);
        chargeEachSecond();
    }

    /** A node has one core. Its replicas fall behind while they need more, and catch up with what is spare. */
    private void chargeEachSecond() {
        var demand = new HashMap<NodeId, Double>();
        List<Replica> replicas = rig.catalog().replicas();
        for (Replica replica : replicas)
            demand.merge(
                    replica.node(), rig.workNanos.applyAsLong(replica.partition(), replica.node()) / 1e9, Double::sum);
        for (Node node : rig.catalog().topology().nodes())
            rig.machine(node.id()).load = Math.min(1, 0.3 + demand.getOrDefault(node.id(), 0.0));
        for (Replica replica : replicas) {
            double lost = 1 - 0.7 / demand.get(replica.node());
            backlogs.compute(ReplicaId.of(replica), (_, was) -> Math.max(0, (was == null ? 0 : was) + lost));
        }
        rig.world.after(Duration.ofSeconds(1), this::chargeEachSecond);
    }

    /** One node of the region that runs nothing is always down, and another every 8 s. */
    private void keepFailing(String region) {
        List<Machine> idle = rig.catalog().topology().nodes().stream()
                .map(Node::id)
                .filter(node -> node.name().startsWith(region)
                        && !rig.catalog().members().contains(node)
                        && !rig.hosts(node))
                .map(rig::machine)
                .filter(Machine::isUp)
                .toList();
        Machine victim = idle.get(rig.random.nextInt(idle.size()));
        victim.kill();
        rig.world.after(Duration.ofSeconds(7), victim::start);
        rig.world.after(Duration.ofSeconds(8), () -> keepFailing(region));
    }

    private List<Replica> serving(String zone) {
        return rig.catalog().replicas().stream()
                .filter(replica -> replica.serving()
                        && replica.partition().query() == 1
                        && replica.partition().stage() == 1
                        && replica.partition().zone().equals(zone))
                .toList();
    }

    private int slices(String zone) {
        return serving(zone).getFirst().partition().slices();
    }

    @Test
    void stagesThatCannotKeepUpAreSplitAtOnceWhileNodesKeepFailing() {
        keepFailing("europe");
        rig.catchUpMillis = _ -> 10_000;
        cost(_ -> 1_200_000_000);
        rig.await(
                "every region to be split",
                35,
                () -> rig.catalog().topology().regions().stream().allMatch(region -> slices(region) >= 8));
    }

    @Test
    @ExpectedToFail(because = "A load must last 10 s before its slice is split", with = "windows behind")
    void aSurgePastANodesCapacityIsMetBeforeWindowsAreLate() {
        rig.run(30);
        cost(zone -> zone.equals("europe") ? 1_200_000_000 : LIGHT_NANOS);
        for (int second = 0; second < 30; second++) {
            rig.run(1);
            assertThat(Collections.max(backlogs.values())).as("windows behind").isLessThan(2);
        }
    }

    @Test
    void aHotStageIsSplitOverDifferentNodesWhileNodesKeepFailing() {
        keepFailing("europe");
        rig.catchUpMillis = _ -> 15_000;
        cost(zone -> zone.equals("europe") ? 400_000_000 : LIGHT_NANOS);
        rig.await("a split", 60, () -> slices("europe") == 4);
        assertThat(serving("europe")).extracting(Replica::node).doesNotHaveDuplicates();
    }

    @Test
    void anOperatorsOrderIsCarriedOutInEveryRegionWhileNodesKeepFailing() {
        keepFailing("europe");
        rig.catchUpMillis = _ -> 15_000;
        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"slices\": 4}");
        rig.await(
                "every region to be split",
                45,
                () -> rig.catalog().topology().regions().stream().allMatch(region -> slices(region) == 4));
    }

    @Test
    void aHotStageIsNotSplitWhileItWaitsForLateInput() {
        Runnable heal = rig.isolate("oceania3");
        rig.run(5);
        cost(zone -> zone.equals("europe") ? 250_000_000 : LIGHT_NANOS);
        rig.run(60);
        assertThat(slices("europe")).isOne();
        heal.run();
        rig.await("a split once it is on time", 30, () -> slices("europe") == 4);
    }

    @Test
    void norWhileOneOfItsTriosWorksThroughABacklog() {
        rig.sealLagWindows = trio -> trio.startsWith("europe1") ? 20 : 0;
        cost(zone -> zone.equals("europe") ? 250_000_000 : LIGHT_NANOS);
        rig.run(60);
        assertThat(slices("europe")).isOne();
        rig.sealLagWindows = _ -> 0;
        rig.await("a split once it is on time", 30, () -> slices("europe") == 4);
    }

    @Test
    void butOneThatCannotKeepUpIsSplitEvenThenAndThoughEveryNodeIsAsBusyAsItsOwn() {
        rig.sealLagWindows = trio -> trio.startsWith("europe1") ? 20 : 0;
        rig.world.machines().forEach(machine -> machine.load = 0.9);
        rig.workNanos =
                (partition, _) -> Draft.sameZone(partition, EUROPE) ? 1_200_000_000 / partition.slices() : LIGHT_NANOS;
        rig.await("a split", 35, () -> slices("europe") == 8);
    }

    @Test
    void aSplitTakesThePlaceOfAMoveForAGainInItsZone() {
        rig.catchUpMillis = _ -> 200_000;
        rig.machine(rig.serving(EUROPE).getFirst()).load = 0.97;
        rig.await(
                "a move",
                90,
                () -> rig.catalog().placement().ofPartition(EUROPE).size() > 2);
        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"zone\": \"europe\", \"slices\": 2}");
        rig.await(
                "the split to begin",
                10,
                () -> rig.catalog().replicas().stream()
                        .anyMatch(replica -> replica.partition().slices() == 2));
        assertThat(rig.catalog().placement().ofPartition(EUROPE)).hasSize(2);
    }

    @Test
    void oneSlowNewReplicaDoesNotHoldUpASplit() {
        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"zone\": \"europe\", \"slices\": 4}");
        rig.await(
                "a split to begin",
                45,
                () -> rig.catalog().replicas().stream()
                        .anyMatch(replica -> replica.partition().slices() == 4));
        NodeId slow = rig.catalog().replicas().stream()
                .filter(replica -> replica.partition().slices() == 4)
                .findFirst()
                .orElseThrow()
                .node();
        rig.catchUpMillis = node -> node.equals(slow) ? Long.MAX_VALUE : 2000;
        rig.await("the split", 20, () -> slices("europe") == 4);
    }

    @Test
    void aLoadThatRisesInStepsIsMetAheadAndItsSlicesAreMergedWhenItHasFallen() {
        long start = rig.world.millis();
        cost(zone -> {
            long step = (rig.world.millis() - start) / 30_000;
            return zone.equals("europe") && step < 8 ? (long) (30e6 * Math.pow(1.5, Math.min(step, 6))) : LIGHT_NANOS;
        });
        for (int second = 0; second < 235; second++) {
            rig.run(1);
            Replica any = serving("europe").getFirst();
            assertThat(rig.workNanos.applyAsLong(any.partition(), any.node()))
                    .as("a slice's work after %d s", second)
                    .isLessThan(150_000_000);
        }
        assertThat(slices("europe")).isLessThanOrEqualTo(8);
        rig.await("a merge", 400, () -> slices("europe") == 1);
    }

    @Test
    void coolSlicesAreMergedThoughOtherProgramsKeepEveryMachineBusy() {
        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"zone\": \"europe\", \"slices\": 2}");
        rig.await("a split", 60, () -> slices("europe") == 2);
        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"zone\": \"europe\", \"slices\": 1}");
        for (Machine machine : rig.world.machines()) machine.load = 0.95;
        rig.await("a merge", 400, () -> slices("europe") == 1);
    }

    @Test
    void aBusyNodeIsNotCalledLimpingAndShedsItsStageWhileAnotherRegionKeepsFailing() {
        keepFailing("asia");
        NodeId busy = rig.serving(EUROPE).getFirst();
        rig.machine(busy).load = 0.97;
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 100_000_000 : LIGHT_NANOS;
        rig.lagWindows = (_, node) -> node.equals(busy) ? 5 : 0;
        rig.await("the stage to leave", 90, () -> !rig.serving(EUROPE).contains(busy));
        rig.run(40);
        assertThat(rig.get("status").findValuesAsText("code")).doesNotContain("node-limping");
    }
}
