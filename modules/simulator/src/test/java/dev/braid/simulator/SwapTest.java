package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.cluster.NodeId;
import dev.braid.tables.Caller;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A swap undoes no change that its sender hasn't seen, however close the two come. A value of 0 stands for no row. */
class SwapTest extends TableScenario {
    private static final Caller TENANT = new Caller("c7", false, new Caller.Tenant("c7", 1000, _ -> {}));
    private static final String OF_TENANTS = "WITH (tenant_column = 'c')";

    private final Random random = new Random(51);
    private Caller caller = TENANT;
    private int key;

    @ParameterizedTest
    @CsvSource({"true, 1, 2, 3", "true, 0, 2, 3", "true, 1, 0, 3", "false, 1, 2, 0"})
    void ofTwoAtOnceAtMostOneHolds(boolean isTenants, int before, int one, int other) {
        if (!isTenants) caller = Caller.NODE;
        startWith("c, k", isTenants ? OF_TENANTS : "");
        int held = 0;
        for (int apartMillis = 0; apartMillis < 600; apartMillis += 30, key++) {
            if (before > 0) assertThat(statusOf(swap(0, before))).isEqualTo(200);
            AtomicInteger first = swap(before, one);
            world.runFor(Duration.ofMillis(apartMillis));
            List<Integer> statuses = List.of(statusOf(swap(before, other)), statusOf(first));
            assertThat(statuses).isSubsetOf(200, 409).contains(409);
            assertThat(value()).isEqualTo(first.get() == 200 ? one : statuses.contains(200) ? other : before);
            if (statuses.contains(200)) held++;
        }
        assertThat(held).isGreaterThan(10);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO rules VALUES ('c7', #, 3)      | 3
            DELETE FROM rules WHERE c = 'c7' AND k = # | 0
            DELETE FROM rules WHERE k = #              | 0
            """)
    void anOrdinaryChangeThatRacesWithOneHasTheLastWord(String statement, int outcome) {
        startWith("c, k", OF_TENANTS);
        for (int leadMillis = -450; leadMillis < 300; leadMillis += 25, key++) {
            assertThat(statusOf(swap(0, 1))).isEqualTo(200);
            AtomicInteger early = leadMillis < 0 ? swap(1, 2) : null;
            world.runFor(Duration.ofMillis(Math.max(0, -leadMillis)));
            AtomicInteger ordinary = post("sql", statement.replace("#", "" + key));
            world.runFor(Duration.ofMillis(Math.max(0, leadMillis)));
            assertThat(statusOf(early != null ? early : swap(1, 2))).isIn(200, 409);
            assertThat(statusOf(ordinary)).isEqualTo(200);
            assertThat(value())
                    .as("the last word at a lead of %d ms", leadMillis)
                    .isEqualTo(outcome);
        }
    }

    /** The cut comes at each step between the change's arrival and its receipt, and heals as the swap ends. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO rules VALUES ('c7', #, 3)      | 1 | 3 | 1000
            DELETE FROM rules WHERE c = 'c7' AND k = # | 1 | 0 | 6000
            INSERT INTO rules VALUES ('c7', #, 3)      | 0 | 3 | 1000
            INSERT INTO rules VALUES ('c7', #, 3)      | 0 | 3 | 6000
            """)
    void aSlowChangeThatOneMissesHasTheLastWordOrIsRefused(String statement, int before, int outcome, int cutMillis) {
        caller = Caller.NODE;
        startWith("c, k", "");
        NodeId near = cluster.topology.tableTrio().members().getFirst(), slow = new NodeId("s1-3");
        Predicate<Machine> isSlow = cluster.machine(slow)::equals;
        for (int millis = 0; millis < 1200; millis += 60, key++) {
            if (before > 0) assertThat(statusOf(swap(0, before))).isEqualTo(200);
            world.runFor(Duration.ofSeconds(2));
            AtomicInteger ordinary = post(slow, "sql", statement.replace("#", "" + key));
            world.runFor(Duration.ofMillis(millis % 240));
            Runnable heal = world.network().cut(isSlow, isSlow.negate());
            world.runFor(Duration.ofMillis(cutMillis));
            heal.run();
            world.runFor(Duration.ofMillis(millis / 240 * 100));
            int swapped = statusOf(post(near, "tables/rules/swap", "[" + row(before) + ", " + row(2) + "]"));
            assertThat(statusOf(ordinary) == 200 ? outcome : swapped == 200 ? 2 : before)
                    .as("step %d", millis)
                    .isEqualTo(value());
        }
    }

    @ParameterizedTest
    @CsvSource({"INET, '\"::ffff:192.0.2.7\"'", "DOUBLE, -0.0"})
    void itFindsAKeyInAnyForm(String type, String json) {
        caller = Caller.NODE;
        startScript("CREATE TABLE rules (k " + type + " PRIMARY KEY);" + query("n", "rules"), PLANNER);
        for (int status : List.of(200, 409))
            assertThat(statusOf(post("tables/rules/swap", "[null, {\"k\": " + json + "}]")))
                    .isEqualTo(status);
    }

    @Test
    void changesThatHaveEndedRefuseNone() {
        caller = Caller.NODE;
        startWith("c, k", OF_TENANTS);
        NodeId at = cluster.topology.tableTrio().members().getFirst();
        for (int millis = 1000; millis < 3000; millis += 250, key++) {
            assertThat(statusOf(post(at, "sql", "DELETE FROM rules WHERE v < 0")))
                    .isEqualTo(200);
            world.runFor(Duration.ofMillis(millis));
            assertThat(statusOf(swap(0, 1))).as("%d ms after a DELETE", millis).isEqualTo(200);
        }

        List<AtomicInteger> together = Stream.of("c5", "c6", "c7")
                .map(tenant -> post(at, "tables/rules/swap", "[null, " + row(1).replace("c7", tenant) + "]"))
                .toList();
        assertThat(together).map(this::statusOf).containsOnly(200);
        caller = TENANT;
        assertThat(statusOf(swap(1, 2))).isEqualTo(200);
    }

    @Test
    void eachFollowsTheChangeJustBeforeIt() {
        startWith("c, k", OF_TENANTS);
        for (int turn = 1; turn < 10; turn++) {
            assertThat(List.of(statusOf(swap(0, turn)), statusOf(swap(turn, 0)), statusOf(swap(0, 50))))
                    .containsOnly(200);
            assertThat(statusOf(swap(turn, 60))).isEqualTo(409);
            assertThat(value()).isEqualTo(50);
            statusOf(post("sql", "DELETE FROM rules" + (turn % 2 == 0 ? "" : " WHERE c = 'c7' AND k = 0")));
        }
    }

    @Test
    void aTenantCanNeitherChangeNorGuessAnothersRow() {
        startWith("c, k", OF_TENANTS);
        assertThat(List.of(statusOf(swap(0, 5)), statusOf(swap(5, 1)))).containsOnly(200);
        caller = new Caller("c8", false, new Caller.Tenant("c8", 1000, _ -> {}));
        assertThat(List.of(statusOf(swap(1, 2)), statusOf(swap(9, 2)), statusOf(swap(1, 0))))
                .containsOnly(403);
        assertThat(statusOf(post("tables/rules/swap", "[null, " + row(2).replace("c7", "c8") + "]")))
                .isEqualTo(200);
        assertThat(value()).isEqualTo(1);
    }

    private void startWith(String primaryKey, String options) {
        startScript(
                "CREATE TABLE rules (c VARCHAR, k BIGINT, v BIGINT, PRIMARY KEY (" + primaryKey + ")) " + options + ";"
                        + query("n", "rules"),
                PLANNER);
    }

    private AtomicInteger swap(int before, int after) {
        return post("tables/rules/swap", "[" + row(before) + ", " + row(after) + "]");
    }

    private String row(int value) {
        return value == 0 ? "null" : "{\"c\": \"c7\", \"k\": %d, \"v\": %d}".formatted(key, value);
    }

    private AtomicInteger post(String path, String body) {
        var nodes = cluster.topology.nodes();
        return post(nodes.get(random.nextInt(nodes.size())).id(), path, body);
    }

    private AtomicInteger post(NodeId at, String path, String body) {
        var request = new Api.Request(
                "POST", List.of(path.split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8), caller, () -> true);
        var node = cluster.running(at);
        var status = new AtomicInteger();
        node.loop().schedule(0, () -> node.member().api().handle(request, response -> status.set(response.status())));
        return status;
    }

    private int statusOf(AtomicInteger request) {
        world.runUntil(() -> request.get() > 0, Duration.ofSeconds(30));
        return request.get();
    }

    private int value() {
        return Requests.ok(cluster, cluster.placers().getFirst(), "GET tables/rules/rows", "")
                .get("rows")
                .valueStream()
                .filter(row ->
                        row.get("k").asInt() == key && row.get("c").asText().equals("c7"))
                .mapToInt(row -> row.get("v").asInt())
                .sum();
    }
}
