package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.platform.Hardware;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Some nodes share a machine. */
class MachinesTest extends TrioScenario {
    @Test
    void oneMachineGivesNoReceiptThoughTwoMembersRunOnIt() {
        startWith(1);
        moveTo("s0-1", "s0-2");
        probe(0);
        keysAfter(3);
        world.machine("s0-3").kill();
        world.runFor(Duration.ofSeconds(1));
        long receipts = receipts();
        world.runFor(Duration.ofSeconds(3));
        moveTo("s0-1", "s0-1", "s0-2");
        assertThat(receipts()).isPositive().isEqualTo(receipts);
        keysAfter(50);
        assertThat(receipts()).isGreaterThan(receipts);
    }

    @Test
    void aClusterThatFormsOnOneMachineGivesReceiptsOnlyOnceItsNodesCallItATrial() {
        var topology = DrawnGeography.draw(2, world.forkRandom());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], STREAMS), PLANNER, 150);
        restartOn(new Hardware(0, 1, 1));
        probe(0);
        world.runFor(Duration.ofSeconds(5));
        assertThat(receipts()).isZero();
        assertThat(Requests.ok(cluster, operatorsNode, "GET status", "").toString())
                .contains("BRAID_TRIAL=1");

        restartOn(new Hardware(0, 1, 1, true));
        long receipts = receipts();
        assertThat(receipts).isPositive();
        restartOn(new Hardware(0, 1, 1));
        receipts = receipts();
        world.runFor(Duration.ofSeconds(2));
        assertThat(receipts()).isGreaterThan(receipts);
    }

    private void restartOn(Hardware hardware) {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(machine -> machine.hardware = hardware);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
    }

    @Test
    void aMemberMayNotStopIfTheOtherTwoShareAMachine() {
        startWith(1);
        moveTo("s0-1", "s0-2", "s0-4", "s0-5", "s0-6");
        assertThat(Requests.ok(cluster, operatorsNode, "GET ok-to-stop?nodes=s0-3", "")
                        .toString())
                .contains("left on one machine");
    }

    @Test
    void noSeatIsLentToANodeOnAMembersMachine() {
        startWith(1);
        moveTo("s0-1", "s0-4", "s0-5", "s0-6");
        world.machine("s0-3").kill();
        keysAfter(50);
        assertThat(site("s0").isAsFounded()).isTrue();
    }

    @Test
    void theTableTrioTakesThreeMachines() {
        startWith(1);
        moveTo("s0-1", "s0-2");
        moveTo("s1-1", "s1-2");
        assertThat(send("POST sql", OWNERS)).isEqualTo(200);
        assertThat(cluster.topology.tableTrio().members())
                .map(node -> cluster.machine(node).hardware.machine())
                .doesNotHaveDuplicates();
    }

    @Test
    void seatsThatMoveToOtherNodesOfTheirMachinesNeverShareOne() {
        startWith(1);
        moveTo("s0-2", "s0-4");
        moveTo("s0-3", "s0-5");
        moveTo("s0-1", "s0-6");
        cluster.onChange((_, _) -> assertThat(cluster.topology.trio("s0").members())
                .map(node -> cluster.machine(node).hardware.machine())
                .doesNotHaveDuplicates());
        assertThat(list(SECOND)).isEqualTo(200);
        await(() -> site("s0").isAsFounded());
    }

    private long receipts() {
        return sources.getFirst().batches.stream()
                .filter(sent -> sent.receipt != null)
                .count();
    }

    private void moveTo(String host, String... nodes) {
        for (String node : nodes) {
            Machine moved = world.machine(node);
            moved.kill();
            moved.hardware = world.machine(host).hardware;
            moved.start();
        }
        world.runFor(Duration.ofSeconds(12));
    }

    @Test
    void aTrioOnOneMachineMovesToItsListThoughItCannotSeal() {
        startWith(1);
        IntStream.range(0, 4).forEach(this::probe);
        keysAfter(3);
        moveTo("s0-1", "s0-2", "s0-3");
        list("[\"s0-1\", \"s0-4\", \"s0-5\"]");
        keysAfter(15);
        await(() -> site("s0").isAsFounded());
    }
}
