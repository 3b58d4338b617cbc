package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a console node can tell afterwards. */
class IncidentsTest extends OutageScenario {
    private static final NodeId CONSOLE = new NodeId("s0-1");

    @BeforeEach
    void start() {
        start(3, 6, """
                CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
                CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
                CREATE QUERY q AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;""");
    }

    @Test
    void aCutIsListedWhileItLastsAndAfterAPowerLoss() {
        int before = incidents(CONSOLE).size();
        long cutMillis = world.millis();
        Runnable heal = cut("s4");
        run(10);
        assertThat(incidents(CONSOLE).at("/0/cause").asText()).isEqualTo("waiting for the rows of s4");
        run(10);
        heal.run();
        run(40);
        cluster.machine(CONSOLE).losePower();
        run(20);
        cluster.machine(CONSOLE).start();
        run(20);
        for (NodeId asked : List.of(CONSOLE, new NodeId("s3-1"))) {
            assertThat(incidents(asked)).hasSize(before + 1);
            JsonNode spell = incidents(asked).get(0);
            assertThat(spell.path("from_ms").asLong() - cutMillis).isBetween(1000L, 3000L);
            assertThat(spell.path("until_ms").asLong() - cutMillis).isBetween(20_000L, 25_000L);
            assertThat(spell.path("cause").asText()).isEqualTo("waiting for the rows of s4");
            assertMostly("seal_ms", spell);
        }
    }

    @Test
    void aSiteThatIsCutOffBlamesNoOther() {
        Runnable heal = cut("s0");
        run(20);
        heal.run();
        run(10);
        assertThat(incidents(CONSOLE).at("/0/cause").asText()).isEqualTo("this node, at s0, heard no other site");
        assertMostly("network_ms", incidents(CONSOLE).get(0));
    }

    @Test
    void slowReplicasAreTheStagesShare() {
        List<Machine> finals = finalReplicas();
        finals.forEach(machine -> machine.extraWorkNanos = 6_000_000_000L);
        run(8);
        assertThat(incidents(CONSOLE).at("/0/cause").asText()).startsWith("a stage was behind at ");
        assertMostly("stages_ms", incidents(CONSOLE).get(0));
    }

    @Test
    void aConsoleNodesOwnCutIsTheNetworksShare() {
        NodeId alone = cluster.catalog().topology().site("s0").nodes().stream()
                .map(node -> node.id())
                .filter(node -> !finalReplicas().contains(cluster.machine(node)))
                .findFirst()
                .orElseThrow();
        Machine machine = cluster.machine(alone);
        Runnable heal = world.network().cut(machine::equals, other -> !other.equals(machine));
        run(10);
        heal.run();
        run(10);
        assertMostly("network_ms", incidents(alone).get(0));
    }

    private List<Machine> finalReplicas() {
        var query = cluster.catalog().queries().getFirst();
        return cluster.catalog().placement().ofZone(query.id(), query.finalStage(), "").stream()
                .map(Replica::node)
                .map(cluster::machine)
                .toList();
    }

    private static void assertMostly(String share, JsonNode spell) {
        long delay = spell.at("/worst/delay_ms").asLong();
        assertThat(spell.path("worst").path(share).asLong())
                .as(spell.toString())
                .isBetween(delay * 3 / 4, delay)
                .isPositive();
    }

    private JsonNode incidents(NodeId at) {
        return Requests.ok(cluster, at, "GET incidents", "").path("incidents");
    }
}
