package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.control.Caller;
import dev.braid.control.Control;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"c, k", "k"})
    void aTenantCanNeitherChangeNorGuessAnothersRow(String primaryKey) {
        startWith(primaryKey, OF_TENANTS);
        assertThat(List.of(statusOf(swap(0, 5)), statusOf(swap(5, 1)))).containsOnly(200);
        caller = new Caller("c8", false, new Caller.Tenant("c8", 1000, _ -> {}));
        assertThat(List.of(statusOf(swap(1, 2)), statusOf(swap(9, 2)), statusOf(swap(1, 0))))
                .containsOnly(403);
        assertThat(statusOf(post("tables/rules/swap", "[null, " + row(2).replace("c7", "c8") + "]")))
                .isEqualTo(primaryKey.equals("k") ? 403 : 200);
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
        var request = new Control.Request(
                "POST", List.of(path.split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8), caller, () -> true);
        var nodes = cluster.topology.nodes();
        var node = cluster.running(nodes.get(random.nextInt(nodes.size())).id());
        var status = new AtomicInteger();
        node.loop()
                .schedule(0, () -> node.member().control().handle(request, response -> status.set(response.status())));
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
