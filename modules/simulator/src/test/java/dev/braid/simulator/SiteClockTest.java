package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole sites' clocks go wrong, or come right. */
class SiteClockTest extends TableScenario {
    private static final long TWO_DAYS = 172_800_000;
    private static final NodeId FIRST = new NodeId("s0-1");

    @ParameterizedTest
    @CsvSource({"1, 1, runs", "1, -1, runs", "1, 1, restarts", "2, 1, reboots", "2, -1, reboots"})
    void aStepIsNotFollowed(int sites, int sign, String meanwhile) {
        form(sites, 0);
        long first = Windows.of(world.millis());
        atFirstSite(machine -> machine.stepClock(sign * TWO_DAYS));
        world.runFor(Duration.ofSeconds(2));
        if (!meanwhile.equals("runs")) atFirstSite(meanwhile.equals("reboots") ? Machine::losePower : Machine::kill);
        atFirstSite(Machine::start);
        world.runFor(Duration.ofSeconds(8));

        assertThat(oldestKept()).isLessThan(first);
        assertSealsArePresent();
        assertThat(problems()).contains("clock-not-followed");
        atFirstSite(Machine::mendClock);
        world.runFor(Duration.ofSeconds(8));
        assertSealsArePresent();
        assertThat(problems()).doesNotContain("clock-not-followed");
    }

    /** It can't be told from a power cut that lasted so long. */
    @Test
    void aWholeClusterThatBootsOnAWrongClockDeletesNothingForThat() {
        form(1, 0);
        assertThat(send("PUT retention", "{\"retention_s\": 200}")).isEqualTo(200);
        long first = Windows.of(world.millis());
        atFirstSite(Machine::losePower);
        atFirstSite(machine -> machine.stepClock(900_000));
        atFirstSite(Machine::start);
        world.runFor(Duration.ofSeconds(100));
        assertThat(sealedBefore()).isGreaterThan(first + 990);
        assertThat(oldestKept()).isLessThan(first);
        assertThat(cluster.running(FIRST).member().results().feed("q").oldestKept())
                .isLessThan(first);

        world.runFor(Duration.ofSeconds(200));
        assertThat(oldestKept()).isGreaterThan(first + 900);
    }

    @Test
    void aWholeClusterThatBootsBeforeItsTimeServerRecoversByItself() {
        form(1, 0);
        atFirstSite(Machine::losePower);
        world.runFor(Duration.ofSeconds(100));
        atFirstSite(machine -> machine.stepClock(-90_000));
        atFirstSite(Machine::start);
        for (Machine machine : world.machines()) {
            world.runFor(Duration.ofSeconds(5));
            machine.mendClock();
        }
        world.runFor(Duration.ofSeconds(10));
        assertSealsArePresent();
        assertThat(problems()).doesNotContain("clock-not-followed");
    }

    @Test
    void soonAfterAPowerCutASiteThatBootsAgainStillTakesItsTimeFromTheOthers() {
        form(2, 0);
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(25));
        atFirstSite(Machine::losePower);
        atFirstSite(machine -> machine.stepClock(600_000));
        atFirstSite(Machine::start);
        world.runFor(Duration.ofSeconds(20));
        assertSealsArePresent();
        assertThat(problems()).contains("clock-not-followed");
    }

    @Test
    void aSiteThatWasWrongFromTheStartFollowsOnceAnotherBearsItOut() {
        form(2, -4000);
        atFirstSite(Machine::mendClock);
        world.runFor(Duration.ofSeconds(8));
        assertThat(cluster.running(FIRST).loop().wallMillis()).isEqualTo(world.millis());
        assertThat(problems()).doesNotContain("clock-not-followed");
    }

    @Test
    void aWholeClusterThatWasWrongFromTheStartFollowsOnAnOperatorsWord() {
        form(1, -60_000);
        atFirstSite(Machine::mendClock);
        world.runFor(Duration.ofSeconds(8));
        assertThat(problems()).contains("clock-not-followed");

        atFirstSite(machine -> {
            machine.kill();
            var files = machine.disk().copy();
            files.put("clock-is-right", new byte[0]);
            machine.disk().restore(files);
            machine.start();
        });
        world.runFor(Duration.ofSeconds(10));
        assertSealsArePresent();
        assertThat(problems()).doesNotContain("clock-not-followed");
        assertThat(cluster.machine(FIRST).disk().copy()).doesNotContainKey("clock-is-right");
    }

    private void form(int sites, long errorMillis) {
        var topology = DrawnGeography.draw(2, world.forkRandom());
        if (sites == 1) topology = topology.without(topology.site("s1"));
        var file = ClusterFile.of(topology, new byte[32], STREAMS + query("n", "measurements"));
        cluster = new SimulatedCluster(world, file, PLANNER, 150);
        operatorsNode = FIRST;
        atFirstSite(machine -> machine.stepClock(errorMillis));
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(45));
    }

    private void atFirstSite(Consumer<Machine> action) {
        site("s0").nodes().forEach(node -> action.accept(cluster.machine(node.id())));
    }

    private long sealedBefore() {
        return cluster.running(FIRST).member().ingest().sealedLog("s0").sealedBefore();
    }

    private void assertSealsArePresent() {
        assertThat(sealedBefore() - Windows.of(world.millis())).isBetween(-1L, 0L);
    }

    private List<String> problems() {
        return Requests.ok(cluster, FIRST, "GET status", "").findValuesAsText("code");
    }
}
