package dev.braid.simulator.fault;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.platform.NodeClock;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A time server goes wrong for one site or for all, and nodes may restart meanwhile. None may follow it. It is kept out of storms,
 * where a site could boot on the wrong time while it hears nobody who has stayed up.
 */
final class SiteClockStep {
    private final SimulatedCluster cluster;
    private final List<NodeId> nodes;
    private final List<Machine> machines;
    private final long stepMillis;
    private final Consumer<Machine> stop;

    SiteClockStep(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        var dice = new Dice(random);
        boolean everywhere = random.nextInt(3) == 0;
        nodes = (everywhere
                        ? cluster.topology.nodes()
                        : dice.one(cluster.topology.sites()).nodes())
                .stream().map(Node::id).toList();
        machines = nodes.stream().map(cluster::machine).toList();
        stepMillis = dice.one(List.of(-1, 1)) * dice.one(List.of(6000L, 1_200_000L, 172_800_000L));
        stop = dice.one(
                List.<Consumer<Machine>>of(_ -> {}, Machine::kill, everywhere ? Machine::kill : Machine::losePower));
    }

    Fault begin() {
        machines.forEach(machine -> machine.stepClock(stepMillis));
        return new Fault(
                "clock step of a site",
                nodes + " by " + stepMillis + " ms",
                () -> machines.forEach(Machine::mendClock));
    }

    void restartAndCheck() {
        cluster.world.runFor(Duration.ofMillis(1500));
        machines.forEach(stop);
        machines.forEach(Machine::start);
        cluster.world.runFor(Duration.ofSeconds(4));
        for (NodeId node : nodes) {
            if (!(cluster.running(node) instanceof SimulatedCluster.Running running)) continue;
            long errorMillis = running.loop().wallMillis() - cluster.world.millis();
            if (Math.abs(errorMillis) > NodeClock.TOLERANCE_MILLIS)
                throw new Violation("clock-followed", node + " goes by a time that is off by " + errorMillis + " ms");
            if (running.member().warnings().stream()
                    .noneMatch(warning -> warning.code().equals("clock-not-followed")))
                throw new Violation("clock-unreported", node + " doesn't say that its machine's clock has leapt");
        }
    }
}
