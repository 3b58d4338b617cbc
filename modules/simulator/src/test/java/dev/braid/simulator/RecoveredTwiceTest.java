package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.node.NodeCore;
import dev.braid.world.Machine;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's members die, and an operator recovers it on each side of a cut. */
class RecoveredTwiceTest extends OutageScenario {
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
            CREATE QUERY by_region AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
            """;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eachSideKeepsItsChangesUntilOneIsChosen(int chosen) {
        start(chosen, 4, SQL);
        List<NodeId> lost = cluster.catalog().members();
        lost.forEach(member -> cluster.machine(member).kill());
        Predicate<Machine> near = at("s0").or(at("s2"));
        List<List<NodeId>> sides = Stream.of(near, near.negate())
                .map(side -> nodes().filter(node -> side.test(cluster.machine(node)) && !lost.contains(node))
                        .toList())
                .toList();
        Runnable heal = world.network().cut(near, near.negate());
        for (int side = 0; side < 2; side++) {
            assertThat(recover(sides.get(side).getFirst(), sides.get(side))).isEqualTo(200);
            revoke(sides.get(side).getLast(), "at-" + side);
        }
        heal.run();
        run(70);
        for (int side = 0; side < 2; side++) {
            for (NodeId node : sides.get(side)) assertThat(revoked(node)).containsExactly("at-" + side);
            assertThat(problems(sides.get(side).getLast())).contains("catalog-split");
        }

        List<NodeId> kept = sides.get(chosen);
        assertThat(recover(kept.getLast(), kept)).isEqualTo(409);
        assertThat(recover(kept.getFirst(), kept)).isEqualTo(200);
        lost.forEach(member -> cluster.machine(member).start());
        run(10);
        revoke(sides.get(1 - chosen).getLast(), "later");
        run(2);
        awaitAllSites(60);
        nodes().forEach(node -> assertThat(revoked(node)).containsExactly("at-" + chosen, "later"));
        assertThat(problems(kept.getLast())).doesNotContain("catalog-split");
        checkResults();
    }

    private Stream<NodeId> nodes() {
        return cluster.topology.nodes().stream().map(Node::id);
    }

    private int recover(NodeId at, List<NodeId> side) {
        String body = "{\"members\": [\"%s\", \"%s\"]}".formatted(side.getFirst(), side.getLast());
        return Requests.send(cluster, at, "POST catalog/recover?force=true", body)
                .status();
    }

    private void revoke(NodeId at, String token) {
        assertThat(Requests.send(cluster, at, "POST revocations", "{\"token\": \"" + token + "\"}")
                        .status())
                .isEqualTo(200);
    }

    private List<String> revoked(NodeId node) {
        NodeCore core = Objects.requireNonNull(cluster.running(node)).member();
        return core.control().catalog().revokedTokens();
    }

    private List<String> problems(NodeId at) {
        return Requests.json(ask(at.name(), "GET status")).path("problems").findValuesAsText("code");
    }
}
