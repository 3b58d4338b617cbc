package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Planner;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code network} and {@code status} say, above the real overlay. */
class NetworkViewTest {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE QUERY by_region AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
            """;
    private static final Planner PLANNER = new RememberingPlanner();

    private final World world = new World(5);
    private final Topology topology = DrawnGeography.draw(5, world.forkRandom());
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), PLANNER, 150);
    private NodeId placer;

    @BeforeEach
    void start() {
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(30));
        placer = new NodeId(get(new NodeId("s0-1"), "status").path("placer").asText());
        JsonNode network = get(placer, "network");
        assertThat(network.path("view").asText()).isEqualTo("cluster");
        assertThat(network.path("links").findValuesAsText("state")).hasSize(20).containsOnly("up");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseSiteIsCutOffSaysThatItCannotSee(boolean isPlacer) {
        NodeId asked = isPlacer ? placer : new NodeId("s1-1");
        Site home = topology.siteOf(asked);
        world.network().cut(at(home.name()), at(home.name()).negate());
        world.runFor(Duration.ofSeconds(20));

        JsonNode network = get(asked, "network");
        assertThat(network.path("view").asText()).isEqualTo("local");
        assertThat(network.path("blind_because").asText()).contains("cut off");
        assertThat(network.path("links").findValuesAsText("state")).containsOnly("down", "unknown");
        for (JsonNode site : network.path("sites"))
            assertThat(site.findValuesAsText("health"))
                    .containsOnly(site.path("name").asText().equals(home.name()) ? "up" : "unknown");
        JsonNode status = get(asked, "status");
        assertThat(status.path("problems").findValuesAsText("code")).containsExactly("no-placer");
        assertThat(status.path("queries").findValuesAsText("state")).containsOnly("unknown");
    }

    @Test
    void noDeathOrReturnOfOneNodeShowsACableAsDown() {
        for (Node node : topology.site("s1").nodes()) {
            Machine victim = cluster.machine(node.id());
            victim.losePower();
            for (int second = 0; second < 45; second++) {
                if (second == 25) {
                    victim.disk().wipe();
                    victim.start();
                }
                world.runFor(Duration.ofSeconds(1));
                assertThat(get(placer, "network").path("links").findValuesAsText("state"))
                        .as("%s, %s s", node, second)
                        .doesNotContain("down");
                assertThat(get(placer, "status").path("problems").findValuesAsText("code"))
                        .as("%s, %s s", node, second)
                        .doesNotContain("link-cut", "site-late");
                if (second == 20)
                    assertThat(get(placer, "network").path("links_unknown").asInt())
                            .isZero();
            }
        }
    }

    @Test
    void aCutCableIsShownEvenBesideADeadNode() {
        cluster.machine(new NodeId("s1-2")).losePower();
        world.network().cut(at("s1"), at("s2"));
        world.runFor(Duration.ofSeconds(25));
        assertThat(get(placer, "network")
                        .path("links")
                        .valueStream()
                        .filter(link -> !link.path("state").asText().equals("up"))
                        .map(link -> link.path("from").asText()
                                + link.path("to").asText()
                                + link.path("state").asText()))
                .containsExactly("s1s2down", "s2s1down");
    }

    private static Predicate<Machine> at(String site) {
        return machine -> machine.name().startsWith(site + "-");
    }

    private JsonNode get(NodeId node, String page) {
        return Requests.ok(cluster, node, "GET " + page, "");
    }
}
