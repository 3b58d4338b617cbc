package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.tables.Caller;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tenant's rows are work for a query that all share, so its quota holds over all nodes together. */
class TenantQuotaTest extends TableScenario {
    private static final int QUOTA = 1000, NODES = 9;

    private final List<Integer> statuses = new ArrayList<>();
    private int keys;

    @Test
    void requestsAtDifferentNodesDoNotUseTheSameRoom() {
        start();
        for (int apartMillis : List.of(0, 60, 400)) {
            send(0, tenant("c7"), "DELETE FROM rules;" + insert("c7", 700));
            assertThat(keysAfter(15)).isEqualTo(700);
            for (int node = 0; node < NODES; node++) {
                send(node, tenant("c7"), insert("c7", 100));
                world.runFor(Duration.ofMillis(apartMillis));
            }
            assertThat(keysAfter(15)).isEqualTo(QUOTA);
        }
        assertThat(statuses).hasSize(3 * (1 + NODES)).isSubsetOf(200, 422, 429);
    }

    @Test
    void aTenantReplacesAllItsRowsOnceInTenSecondsWhicheverNodesItAsks() {
        start();
        for (int turn = 0; turn < 5; turn++) {
            send(2 * turn, tenant("c7"), "DELETE FROM rules;" + insert("c7", QUOTA));
            world.runFor(Duration.ofMillis(turn == 3 ? 5000 : 2500));
        }
        assertThat(statuses).containsExactly(200, 429, 429, 429, 200);

        statuses.clear();
        send(1, tenant("c7"), "DELETE FROM rules;" + insert("c7", 3));
        send(2, tenant("c8"), insert("c8", QUOTA));
        assertThat(keysAfter(5)).isEqualTo(3 + QUOTA);
        assertThat(statuses).containsExactly(200, 200);
    }

    @Test
    void smallInsertionsAddUp() {
        start();
        for (int turn = 0; turn < 400; turn++) {
            send(turn % NODES, tenant("c7"), "DELETE FROM rules;" + insert("c7", 10));
            world.runFor(Duration.ofMillis(20));
        }
        world.runFor(Duration.ofSeconds(5));
        assertThat(statuses).contains(429).filteredOn(status -> status == 200).hasSizeBetween(50, 150);
    }

    @Test
    void anAdminsLoadUsesUpNothing() {
        start();
        send(0, Caller.NODE, insert("c7", 2 * QUOTA));
        world.runFor(Duration.ofSeconds(2));
        send(4, tenant("c7"), "DELETE FROM rules;" + insert("c7", 2 * QUOTA - 1));
        assertThat(keysAfter(6)).isEqualTo(2 * QUOTA - 1);
    }

    private void start() {
        startScript(
                "CREATE TABLE rules (c VARCHAR, k BIGINT, PRIMARY KEY (c, k)) WITH (tenant_column = 'c');"
                        + query("n", "rules"),
                PLANNER);
    }

    private static Caller tenant(String name) {
        return new Caller(name, false, new Caller.Tenant(name, QUOTA, _ -> {}));
    }

    private String insert(String tenant, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> "('" + tenant + "', " + keys++ + ")")
                .collect(Collectors.joining(",", "INSERT INTO rules VALUES ", ""));
    }

    private void send(int node, Caller caller, String sql) {
        var request = new Api.Request(
                "POST", List.of("sql"), Map.of(), sql.getBytes(StandardCharsets.UTF_8), caller, () -> true);
        SimulatedCluster.Running running =
                cluster.running(cluster.topology.nodes().get(node).id());
        running.loop()
                .schedule(0, () -> running.member().api().handle(request, response -> statuses.add(response.status())));
    }
}
