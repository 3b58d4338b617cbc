package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.cluster.NodeId;
import dev.braid.tables.Caller;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change goes to the table that its sender meant, and undoes nothing that came after it. */
class ChangeOrderTest extends TableScenario {
    private static final String OWNERS = "CREATE TABLE owners (k BIGINT PRIMARY KEY, v BIGINT);";

    private NodeId sound;
    private NodeId troubled;

    @BeforeEach
    void createTable() {
        start(TABLE);
        sound = cluster.placers().getFirst();
        sql(OWNERS + "INSERT INTO owners VALUES (1, 10)");
        troubled = cluster.topology.tableTrio().members().stream()
                .filter(member -> !member.equals(sound))
                .toList()
                .getLast();
        world.runFor(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1200, 3000})
    void anInsertThatLayAtAPausedNodeLosesToANewerOne(int pauseMillis) {
        cluster.machine(troubled).pause();
        Requests.begin(cluster, troubled, "POST sql", "INSERT INTO owners VALUES (1, 11)");
        Requests.begin(cluster, troubled, "PUT tables/owners/rows", "[]");
        world.runFor(Duration.ofMillis(pauseMillis - 200));
        world.after(Duration.ofMillis(200), cluster.machine(troubled)::resume);
        sql("INSERT INTO owners VALUES (1, 12)");
        assertThat(rowsAfter(10)).isEqualTo("1=12");
    }

    /** They came at one moment, or each 3 s before its turn. The last came only just too early to count as a rival of the newer one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelinedChangesFollowEachOtherButLoseToANewerOne(boolean cameTogether) {
        // How many of them cross a window's end must not depend on how long the cluster took to form.
        world.runFor(Duration.ofMillis(5000 + Math.floorMod(600 - world.millis(), 1000)));
        long newerMillis = world.millis();
        sql("INSERT INTO owners VALUES (1, 12)");
        long firstTurnMillis = world.millis();
        List<Integer> statuses = Stream.of(
                        "INSERT INTO owners VALUES (2, 20)",
                        "INSERT INTO owners VALUES (2, 21)",
                        "DELETE FROM owners WHERE v = 21",
                        "INSERT INTO owners VALUES (2, 22)")
                .map(script -> pipelinedAt((cameTogether ? firstTurnMillis : world.millis()) - 3000, script))
                .toList();
        assertThat(statuses).containsExactly(200, 200, 200, 200);
        assertThat(world.millis() - firstTurnMillis).isLessThan(2250);
        long lastMillis = cameTogether ? firstTurnMillis - 3000 : newerMillis - 800;
        assertThat(pipelinedAt(lastMillis, "INSERT INTO owners VALUES (1, 11)")).isEqualTo(503);
        assertThat(rowsAfter(3)).isEqualTo("1=12 2=22");
    }

    private int pipelinedAt(long sentMillis, String script) {
        var request = new Api.Request(
                "POST",
                List.of("sql"),
                Map.of(),
                script.getBytes(StandardCharsets.UTF_8),
                Caller.NODE,
                () -> true,
                new Api.Turn(7, (world.millis() - sentMillis) * 1_000_000),
                null);
        var answers = new ArrayList<Api.Response>();
        var node = cluster.running(troubled);
        node.loop().schedule(0, () -> node.member().api().handle(request, answers::add));
        world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(30));
        return answers.getFirst().status();
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, -8, 60})
    void aMemberWithAWrongClockTakesEveryChangeOfALoneWriter(int seconds) {
        cluster.machine(troubled).stepClock(seconds * 1000L);
        world.runFor(Duration.ofSeconds(5));
        for (int key = 100; key < 140; key++)
            for (String script : List.of("INSERT INTO owners VALUES (%d, %<d)", "DELETE FROM owners WHERE v = %d")) {
                world.runFor(Duration.ofMillis(key * 137 % 1000));
                Requests.ok(cluster, troubled, "POST sql", script.formatted(key));
            }
        assertThat(rowsAfter(0)).isEqualTo("1=10");
    }

    @Test
    void ofTwoLoadsThatReplaceAllRowsOneRemains() {
        for (int apartMillis = 0; apartMillis < 1000; apartMillis += 80)
            for (List<NodeId> nodes : List.of(List.of(sound, troubled), List.of(troubled, sound))) {
                String load = "[{\"k\": %d, \"v\": " + apartMillis + "}]", line = "PUT tables/owners/rows";
                List<Api.Response> first = Requests.begin(cluster, nodes.getFirst(), line, load.formatted(2));
                world.runFor(Duration.ofMillis(apartMillis));
                int second = Requests.send(cluster, nodes.getLast(), line, load.formatted(3))
                        .status();
                assertThat(rowsAfter(4)).isIn("2=" + apartMillis, "3=" + apartMillis);
                assertThat(List.of(first.getFirst().status(), second))
                        .isSubsetOf(200, 503)
                        .contains(200);
            }
    }

    /** A proxy holds the first request, and delivers it once its client has given it up and made another change. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO owners VALUES (1, 11) | INSERT INTO owners VALUES (1, 12) | 1=12
            INSERT INTO owners VALUES (2, 11) | DELETE FROM owners WHERE k = 2    | 1=10
            INSERT INTO owners VALUES (2, 11) | DELETE FROM owners WHERE v = 11   | 1=10
            DELETE FROM owners WHERE k = 1    | INSERT INTO owners VALUES (1, 12) | 1=12
            DELETE FROM owners WHERE v > 0    | INSERT INTO owners VALUES (2, 12) | 1=10 2=12
            """)
    void aChangeWithAVersionUndoesNoLaterOneHoweverItWasHeld(String held, String later, String rows) {
        String line = "POST sql?version=" + version();
        sql(later);
        for (int seconds : List.of(0, 5, 130)) {
            assertThat(rowsAfter(seconds)).isEqualTo(rows);
            assertThat(Requests.send(cluster, troubled, line, held).status()).isEqualTo(412);
        }
        Requests.ok(cluster, troubled, "POST sql?version=" + version(), held);
    }

    @Test
    void aVersionOutlastsItsWriterAndOtherRowsChanges() {
        String line = "POST sql?version=" + version();
        sql("INSERT INTO owners VALUES (2, 20)");
        cluster.machine(cluster.topology.tableTrio().members().stream()
                        .filter(member -> !member.equals(sound))
                        .findFirst()
                        .orElseThrow())
                .kill();
        sql("INSERT INTO owners VALUES (3, 30)");
        Requests.ok(cluster, sound, line, "INSERT INTO owners VALUES (1, 11)");
        assertThat(Requests.send(cluster, sound, line, "DELETE FROM owners WHERE k = 3")
                        .status())
                .isEqualTo(412);
        assertThat(Requests.send(cluster, sound, "POST sql?version=" + Long.MAX_VALUE / 2, "DELETE FROM owners")
                        .status())
                .isEqualTo(412);
        assertThat(Requests.send(cluster, sound, "POST sql?version=-1", "DELETE FROM owners")
                        .status())
                .isEqualTo(400);
        assertThat(rowsAfter(0)).isEqualTo("1=11 2=20 3=30");
    }

    /** The version is asked for at each step of another change. */
    @Test
    void aChangeThatAReadAfterAVersionMissesCountsAsLater() {
        for (int millis = 0; millis < 400; millis += 20) {
            String other = "1=" + (100 + millis);
            var answer = Requests.begin(
                    cluster, troubled, "POST sql", "INSERT INTO owners VALUES (1, " + (100 + millis) + ")");
            world.runFor(Duration.ofMillis(millis));
            String line = "POST sql?version=" + version();
            boolean wasSeen = rowsAfter(0).equals(other);
            world.runUntil(() -> !answer.isEmpty(), Duration.ofSeconds(5));
            int status = Requests.send(cluster, sound, line, "INSERT INTO owners VALUES (1, 1)")
                    .status();
            assertThat(status).as("after %d ms", millis).isIn(wasSeen ? List.of(200, 412) : List.of(412));
        }
    }

    private String version() {
        return Requests.ok(cluster, sound, "GET table-version", "")
                .get("version")
                .asText();
    }

    @Test
    void aDropThatLayAtAPausedNodeIsRefused() {
        cluster.machine(troubled).pause();
        Requests.begin(cluster, troubled, "POST sql", "DROP TABLE owners");
        world.runFor(Duration.ofSeconds(3));
        cluster.machine(troubled).resume();
        assertThat(rowsAfter(10)).isEqualTo("1=10");
    }

    /** The cut comes at each step between the INSERT's arrival and its receipt. */
    @ParameterizedTest
    @CsvSource({"1, WHERE k = 1", "2, WHERE k = 2", "1, WHERE v > 5", "2, WHERE v = 11", "2, ''"})
    void anInsertThatWasCutOffBringsBackNothingThatWasDeletedLater(int key, String condition) {
        for (int millis = 0; millis <= 240; millis += 30) {
            sql("INSERT INTO owners VALUES (1, 10)");
            Requests.begin(cluster, troubled, "POST sql", "INSERT INTO owners VALUES (" + key + ", 11)");
            world.runFor(Duration.ofMillis(millis));
            Runnable heal = cutOff();
            world.runFor(Duration.ofSeconds(3));
            sql("DELETE FROM owners " + condition);
            heal.run();
            assertThat(rowsAfter(8)).as("cut after %d ms", millis).doesNotContain("11");
        }
    }

    /** See journal/order-of-changes.md. */
    @Test
    void anInsertWhoseCutHealsDuringALaterDeleteByAConditionBringsNothingBack() {
        for (int tries = 0; tries < 300; tries++) {
            int millis = tries * 30 % 1010;
            Runnable heal = cutOff();
            Requests.begin(cluster, troubled, "POST sql", "INSERT INTO owners VALUES (2, 11)");
            world.runFor(Duration.ofMillis(1200));
            heal.run();
            world.runFor(Duration.ofMillis(millis));
            sql("DELETE FROM owners WHERE v = 11");
            assertThat(rowsAfter(3)).as("healed %d ms before", millis).doesNotContain("11");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST tables/owners/rows", "GET tables/owners/rows"})
    void aNodeThatMissedADropAnswersNothingFromTheOldTable(String line) {
        Runnable heal = cutOff();
        sql("DROP TABLE owners");
        sql(OWNERS);
        List<Api.Response> answers = Requests.begin(cluster, troubled, line, "[{\"k\": 2, \"v\": 20}]");
        world.runFor(Duration.ofSeconds(1));
        heal.run();
        assertThat(rowsAfter(25)).isEmpty();
        assertThat(answers).extracting(Api.Response::status).containsExactly(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatMissedACreationDoesNotDenyTheTable(boolean asTenant) {
        Runnable heal = cutOff();
        sql("CREATE TABLE notes (c VARCHAR PRIMARY KEY) WITH (tenant_column = 'c')");
        Caller caller = asTenant ? new Caller("c7", false, new Caller.Tenant("c7", 4, _ -> {})) : Caller.NODE;
        assertThat(statusesAt("notes", caller)).containsExactly(503, 503);
        heal.run();
        assertThat(statusesAt("notes", caller)).containsExactly(200, 200);
        assertThat(statusesAt("none", caller)).containsExactlyInAnyOrder(asTenant ? 404 : 400, 404);
    }

    private List<Integer> statusesAt(String table, Caller caller) {
        byte[] insert = ("INSERT INTO " + table + " VALUES ('c7')").getBytes(StandardCharsets.UTF_8);
        var statuses = new ArrayList<Integer>();
        var node = cluster.running(troubled);
        for (var request : List.of(
                new Api.Request("POST", List.of("sql"), Map.of(), insert, caller, () -> true),
                new Api.Request("GET", List.of("tables", table, "rows"), Map.of(), new byte[0], caller, () -> true)))
            node.loop().schedule(0, () -> node.member().api().handle(request, reply -> statuses.add(reply.status())));
        world.runFor(Duration.ofSeconds(10));
        return statuses;
    }

    @Test
    void aPausedInsertHoldsUpOnlyADeleteOfItsRows() {
        for (int millis = 20; millis <= 140; millis += 40) {
            Requests.begin(cluster, troubled, "POST sql", "INSERT INTO owners VALUES (2, 11)");
            world.runFor(Duration.ofMillis(millis));
            cluster.machine(troubled).pause();
            world.runFor(Duration.ofSeconds(1));
            long firstMillis = world.millis();
            sql("DELETE FROM owners WHERE v = 30");
            assertThat(world.millis() - firstMillis).isLessThan(1500);
            Requests.begin(cluster, sound, "POST sql", "DELETE FROM owners WHERE v = 11");
            world.runFor(Duration.ofMillis(100));
            long sentMillis = world.millis();
            sql("INSERT INTO owners VALUES (3, 30)");
            assertThat(world.millis() - sentMillis).isLessThan(1000);
            cluster.machine(troubled).resume();
            assertThat(rowsAfter(10)).isEqualTo("1=10 3=30");
        }
    }

    @Test
    void aDeleteReadsAFixedTableAsItStandsAtItsOwnPlaceInTheScript() {
        String step =
                "CREATE OR REPLACE TABLE ids (k BIGINT) AS VALUES (%d); DELETE FROM owners WHERE k IN (SELECT k FROM ids);";
        sql("INSERT INTO owners VALUES (2, 20), (3, 30), (4, 40);" + step.formatted(1) + step.formatted(2));
        assertThat(rowsAfter(0)).isEqualTo("3=30 4=40");
        sql("CREATE OR REPLACE TABLE ids (k BIGINT) AS VALUES (3)");
        sql("DELETE FROM owners WHERE k IN (SELECT k FROM ids); DROP TABLE ids");
        assertThat(rowsAfter(0)).isEqualTo("4=40");
    }

    @Test
    void aDeleteAtANodeThatMissedAReplacementReadsTheNewFixedTable() {
        sql("INSERT INTO owners VALUES (2, 20); CREATE TABLE ids (k BIGINT) AS VALUES (1)");
        world.runFor(Duration.ofSeconds(2));
        Runnable heal = cutOff();
        sql("CREATE OR REPLACE TABLE ids (k BIGINT) AS VALUES (2)");
        world.after(Duration.ofSeconds(1), heal);
        Requests.ok(cluster, troubled, "POST sql", "DELETE FROM owners WHERE k IN (SELECT k FROM ids)");
        assertThat(rowsAfter(0)).isEqualTo("1=10");
    }

    @Test
    void aScriptDeletesAnyNumberOfKeysAndCountsEach() {
        JsonNode answer = sql(IntStream.range(0, 2000)
                .mapToObj(
                        k -> "DELETE FROM owners WHERE k = " + k + "; INSERT INTO owners VALUES (" + (k + 2) + ", 0);")
                .collect(Collectors.joining()));
        assertThat(answer.at("/changes/0/deleted").asInt()).isEqualTo(1999);
        assertThat(answer.at("/changes/0/deleted_by_each").toString()).startsWith("[0,1,1,");
        assertThat(rowsAfter(0)).isEqualTo("2000=0 2001=0");
    }

    @Test
    void aLostTableTakesNoInsertAndStatusNamesIt() {
        List<NodeId> lost = cluster.topology.tableTrio().members().stream()
                .filter(member -> !member.equals(sound))
                .limit(2)
                .toList();
        for (NodeId member : lost) {
            cluster.machine(member).losePower();
            cluster.machine(member).disk().wipe();
        }
        lost.forEach(member -> cluster.machine(member).start());
        world.runFor(Duration.ofSeconds(15));
        Requests.ok(cluster, sound, "POST nodes/" + lost.getFirst() + "/accept-loss?force=true&trio=_tables", "");
        for (int tries = 0; tries < 2; tries++)
            assertThat(Requests.send(cluster, sound, "POST sql", "INSERT INTO owners VALUES (2, 20)")
                            .status())
                    .isIn(409, 503);
        world.runFor(Duration.ofSeconds(15));
        assertThat(Requests.ok(cluster, sound, "GET status", "").findValuesAsText("code"))
                .contains("table-lost");
    }

    private Runnable cutOff() {
        Predicate<Machine> itself = cluster.machine(troubled)::equals;
        return world.network().cut(itself, itself.negate());
    }

    private JsonNode sql(String script) {
        return Requests.ok(cluster, sound, "POST sql", script);
    }

    private String rowsAfter(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
        return Requests.ok(cluster, sound, "GET tables/owners/rows", "")
                .get("rows")
                .valueStream()
                .map(row -> row.get("k") + "=" + row.get("v"))
                .sorted()
                .collect(Collectors.joining(" "));
    }
}
