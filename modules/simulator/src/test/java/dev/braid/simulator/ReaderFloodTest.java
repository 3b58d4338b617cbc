package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.cluster.Node;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.tables.Caller;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A reader that fills a node's queue leaves room for an admin. */
class ReaderFloodTest extends TableScenario {
    @Test
    void withQuestionsForThePlacer() {
        assertThat(statusAfterFlood(List.of("status"), "CREATE QUERY more AS SELECT COUNT(*) AS n FROM measurements"))
                .isEqualTo(200);
    }

    @Test
    void withReadsOfATable() {
        assertThat(statusAfterFlood(List.of("tables", "t", "rows"), "INSERT INTO t VALUES (1)"))
                .isEqualTo(200);
    }

    private int statusAfterFlood(List<String> path, String sql) {
        startScript(
                "CREATE TABLE t (k BIGINT, PRIMARY KEY (k)); CREATE QUERY q AS SELECT COUNT(*) AS n FROM t", PLANNER);
        SimulatedCluster.Running node = cluster.running(cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(id -> !cluster.catalog().members().contains(id))
                .findFirst()
                .orElseThrow());
        var read = new Api.Request("GET", path, Map.of(), new byte[0], new Caller("reader", false, null), () -> true);
        var change = new Api.Request(
                "POST", List.of("sql"), Map.of(), sql.getBytes(StandardCharsets.UTF_8), Caller.NODE, () -> true);
        List<Integer> reads = new ArrayList<>(), changes = new ArrayList<>();
        for (int wave = 0; wave < 20; wave++) {
            node.loop().schedule(wave * 100_000L, () -> {
                for (int i = 0; i < 300; i++)
                    node.member().api().handle(read, response -> reads.add(response.status()));
            });
        }
        node.loop().schedule(1, () -> node.member().api().handle(change, response -> changes.add(response.status())));
        world.runUntil(() -> !changes.isEmpty(), Duration.ofSeconds(40));
        assertThat(reads).contains(429);
        return changes.getFirst();
    }
}
