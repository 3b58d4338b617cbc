package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Baseline;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A baseline stays on two disks while its query waits, and so writes no checkpoint. */
class WaitingTableTest extends ScriptScenario {
    @Test
    void aReplicaOnAnEmptyDiskFetchesItAgain() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        world.runUntil(() -> world.millis() % 60_000 / 100 == 7, Duration.ofSeconds(61));
        List<NodeId> holders = baseline().checkpoints().getFirst().holders();
        Site silent = cluster.topology.sites().reversed().stream()
                .filter(site -> site.nodes().stream().noneMatch(node -> holders.contains(node.id())))
                .findFirst()
                .orElseThrow();
        silent.nodes().forEach(node -> cluster.machine(node.id()).losePower());
        world.runFor(Duration.ofSeconds(30));
        Baseline.Checkpoint checkpoint = baseline().checkpoints().getFirst();

        for (NodeId holder : checkpoint.holders()) {
            Machine machine = cluster.machine(holder);
            machine.losePower();
            machine.disk().restore(Map.of());
            machine.start();
            world.runFor(Duration.ofSeconds(20));

            assertThat(machine.disk().names()).anyMatch(name -> name.contains("/checkpoint." + checkpoint.window()));
        }

        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        assertThat(countOf("q")).isEqualTo(keys);
    }
}
