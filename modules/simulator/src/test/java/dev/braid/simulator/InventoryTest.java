package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.results.HistoryGaps;
import dev.braid.results.HistoryGaps.Gaps;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command lets the last copy of anything go, and none keeps a node for what nobody has. The nodes' histories are stood in for. */
class InventoryTest extends TableScenario {
    private static final String KEPT =
            "CREATE OR REPLACE QUERY q WITH (retention = '30 d') AS SELECT COUNT(*) AS %s FROM measurements;";
    private static final String SWITCH_OFF = """
            {"name": "s1", "region": "r", "consoles": false, "nodes": [{"name": "s1-1", "peer": "s1:7001", "http": "s1:8001"}]}""";
    private static final Gaps EARLY = new Gaps(List.of(0L, 100L)), LATE = new Gaps(List.of(100L, 200L));

    private final Map<String, Gaps> gaps = new HashMap<>();

    @BeforeEach
    void start() {
        Site bare = site("s0", 5, List.of("measurements"), false);
        var topology = new Topology(List.of(
                Trios.form(bare, List.of(List.of()), new Topology(List.of(bare))), site("s1", 2, List.of(), true)));
        String sql =
                "CREATE STREAM measurements (ts TIMESTAMP NOT NULL) WITH (retention = '30 d');" + KEPT.formatted("a");
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], sql), PLANNER, 20);
        operatorsNode = new NodeId("s0-3");
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(25));
        for (String name : List.of("s0-1", "s0-2", "s1-1", "s1-2")) gaps.put(name, Gaps.NONE);
        gaps.put("s0-3", new Gaps(List.of(0L, 1000L)));
        topology.nodes().forEach(node -> reportHistory(node.id().name()));
        world.runFor(Duration.ofSeconds(3));
    }

    @Test
    void aKeeperStaysUntilAnotherMemberHasEachOfItsWindows() {
        lack("s0-1", EARLY);
        assertThat(answer("GET ok-to-stop?nodes=s0-2", "")).contains("raw rows of measurements that s0-2 keeps");
        assertThat(answer("POST nodes/s0-2/replace", "{\"with\": \"s0-4\"}")).contains("raw rows");
        assertThat(mayStop("s0-1")).isTrue();
        lack("s0-3", LATE);
        assertThat(mayStop("s0-2")).isTrue();
    }

    @Test
    void aGapThatAllHaveKeepsNobody() {
        for (String name : List.of("s0-1", "s0-2", "s1-1", "s1-2")) lack(name, EARLY);
        assertThat(mayStop("s0-2")).isTrue();
        assertThat(mayStop("s1-2")).isTrue();
    }

    @Test
    void aNodeThatHasLostItsSeatIsNamedUntilItsRowsAreCopied() {
        lack("s0-1", EARLY);
        lack("s0-2", EARLY);
        lack("s0-4", LATE);
        drain("s0-4");
        assertThat(answer("GET trios", "")).contains("\"handing_over\":[\"s0-4\"]");
        assertThat(line("s0-4").get("handing_over").asBoolean()).isTrue();
        assertThat(mayStop("s0-4")).isFalse();
        assertThat(answer("DELETE nodes/s0-4", "")).contains("raw rows");
        lack("s0-1", Gaps.NONE);
        assertThat(line("s0-4").toString()).contains("only one machine", "\"handing_over\":false");
        assertThat(mayStop("s0-4")).isFalse();
        assertThat(answer("DELETE nodes/s0-4", "")).contains("only one machine");
        cluster.running(new NodeId("s0-4")).member().control().reportHistory(List::of, _ -> false, () -> null);
        world.runFor(Duration.ofSeconds(3));
        assertThat(line("s0-4").toString())
                .as("while it doesn't know what it has")
                .contains("only one machine");
        assertThat(answer("DELETE nodes/s0-4", "")).contains("raw rows");
        reportHistory("s0-4");
        lack("s0-2", Gaps.NONE);
        assertThat(send("DELETE nodes/s0-4", "")).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConsoleNodeStaysUntilAnotherHasItsHistory(boolean isDown) {
        drain("s1-1");
        if (isDown) kill("s1-1");
        lack("s1-2", EARLY);
        assertThat(mayStop("s1-1")).isFalse();
        assertThat(answer("DELETE nodes/s1-1", "")).contains("has yet copied the results");
        lack("s1-2", Gaps.NONE);
        assertThat(send("DELETE nodes/s1-1", "")).isEqualTo(200);
    }

    @Test
    void aNodeThatIsDownMayHaveTheLastCopyOfAnEndedVersion() {
        Requests.ok(cluster, operatorsNode, "POST queries", KEPT.formatted("b"));
        drain("s1-1");
        world.machine("s1-1").kill();
        Machine swapped = world.machine("s1-2");
        swapped.kill();
        swapped.disk().wipe();
        swapped.start();
        world.runFor(Duration.ofSeconds(90));
        reportHistory("s1-2");
        assertThat(answer("DELETE nodes/s1-1", "")).contains("the results that s1-1 may keep");
        assertThat(send("DELETE nodes/s1-1 force=true", "")).isEqualTo(200);
    }

    @Test
    void theOnlyConsoleSiteIsSwitchedOffOnlyByForce() {
        assertThat(answer("POST sites", SWITCH_OFF)).contains("has yet copied the results");
        assertThat(send("POST sites force=true", SWITCH_OFF)).isEqualTo(200);
    }

    @Test
    void aNodeIsNotEmptyWhileItKeepsTheTables() {
        Requests.ok(
                cluster, operatorsNode, "POST sql", "CREATE TABLE t (k BIGINT PRIMARY KEY); INSERT INTO t VALUES (1)");
        List<NodeId> members = cluster.catalog().topology().tableTrio().members();
        assertThat(Requests.ok(cluster, operatorsNode, "GET trios", "").get("table_trio"))
                .hasSize(3);
        String node = members.getFirst().name();
        Requests.ok(cluster, operatorsNode, "POST nodes/" + node + "/drain", "");
        assertThat(line(node).toString()).contains("keeps the tables", "\"handing_over\":true");
    }

    @Test
    void theLossOfASitesTrioIsAcceptedWithoutThatOfTheTables() {
        Requests.ok(
                cluster, operatorsNode, "POST sql", "CREATE TABLE t (k BIGINT PRIMARY KEY); INSERT INTO t VALUES (1)");
        world.runFor(Duration.ofSeconds(20));
        List<NodeId> lost = cluster.catalog().topology().tableTrio().members().stream()
                .filter(cluster.topology.trio("s0").members()::contains)
                .toList();
        assertThat(lost).hasSize(2);
        for (NodeId node : lost) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.machine(node).start();
        }
        world.runFor(Duration.ofSeconds(30));
        String order = "POST nodes/" + lost.getFirst().name() + "/accept-loss";
        assertThat(answer(order + "?force=true", "")).contains("trio s0 has given up", "The table trio waits too");
        assertThat(answer(order + "?force=true", "")).contains("does not show");
        assertThat(answer(order + "?trio=_tables", "")).contains("would lose all its rows");
    }

    private void reportHistory(String name) {
        cluster.running(new NodeId(name)).member().control().reportHistory(List::of, _ -> false, () -> {
            if (!(gaps.get(name) instanceof Gaps own)) return HistoryGaps.NO_HISTORY;
            return name.startsWith("s1")
                    ? new HistoryGaps(new TreeMap<>(Map.of("q", own)), new TreeMap<>())
                    : new HistoryGaps(
                            null,
                            new TreeMap<>(Map.of(
                                    cluster.topology.trio("s0").name(), new TreeMap<>(Map.of("measurements", own)))));
        });
    }

    private void lack(String node, Gaps its) {
        gaps.put(node, its);
        world.runFor(Duration.ofSeconds(3));
    }

    private void drain(String node) {
        Requests.ok(cluster, operatorsNode, "POST nodes/" + node + "/drain", "");
        world.runFor(Duration.ofSeconds(40));
    }

    private void kill(String node) {
        world.machine(node).kill();
        world.runFor(Duration.ofSeconds(90));
    }

    private boolean mayStop(String node) {
        return Requests.ok(cluster, operatorsNode, "GET ok-to-stop?nodes=" + node, "")
                .get("ok")
                .asBoolean();
    }

    private JsonNode line(String node) {
        return Requests.ok(cluster, operatorsNode, "GET nodes", "")
                .get("nodes")
                .valueStream()
                .filter(line -> line.get("name").asText().equals(node))
                .findFirst()
                .orElseThrow();
    }

    private String answer(String line, String body) {
        return Requests.json(Requests.send(cluster, operatorsNode, line, body)).toString();
    }

    private static Site site(String name, int nodes, List<String> streams, boolean consoles) {
        return new Site(
                name,
                "r",
                new Location(52, 5),
                streams,
                consoles,
                IntStream.rangeClosed(1, nodes)
                        .mapToObj(number -> DrawnGeography.node(name, number))
                        .toList(),
                List.of());
    }
}
