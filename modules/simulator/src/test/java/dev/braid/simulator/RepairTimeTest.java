package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A dead replica is replaced within 15 s, whatever else is going on. */
class RepairTimeTest extends TableScenario {
    private static final int PROMISED_SECONDS = 15;

    @Test
    void whileItsTwinsDrainWaitsForATablesLookBack() {
        startScript(
                "CREATE VIEW recent AS SELECT THIS_SECOND() AS ts, target FROM " + REGIONAL_TABLE + " GROUP BY target;"
                        + query(
                                "n",
                                "(SELECT target FROM HOP(TABLE recent, DESCRIPTOR(ts), INTERVAL '1' SECOND,"
                                        + " INTERVAL '40' SECOND) GROUP BY target)"),
                PLANNER);
        long keys = fillAndExpire();
        NodeId drained = tableReplicas().getFirst().node();
        NodeId dead = tableReplicas().getLast().node();
        assertThat(send("POST nodes/" + drained + "/drain", "")).isEqualTo(200);
        await(() -> tableReplicas().size() == 3, 10);
        cluster.machine(dead).kill();
        await(() -> tableReplicas().stream().noneMatch(replica -> replica.node().equals(dead)), PROMISED_SECONDS);
        await(() -> tableReplicas().stream().noneMatch(replica -> replica.node().equals(drained)), 200);
        assertThat(tableReplicas()).hasSize(2).allMatch(Replica::serving);
        world.machines().stream().filter(Machine::isUp).forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(40)).isEqualTo(keys);
    }

    private List<Replica> tableReplicas() {
        return cluster.catalog().placement().ofZone(newest().id(), 1, "r0");
    }

    private void await(BooleanSupplier condition, int seconds) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(seconds)))
                .as(cluster::complaints)
                .isTrue();
    }
}
