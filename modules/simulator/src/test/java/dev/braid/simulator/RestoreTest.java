package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.api.Api;
import dev.braid.cluster.NodeId;
import dev.braid.frame.StreamDefinition;
import dev.braid.simulator.client.Console;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore undoes no later change, goes on when it is run again, and names all that it leaves out. */
class RestoreTest extends TableScenario {
    private static final String QUERY = "CREATE QUERY q AS SELECT COUNT(*) AS n FROM measurements;";
    private static final String NOTES = "CREATE TABLE notes (who VARCHAR PRIMARY KEY, n BIGINT)";

    @Test
    void anOptionThatWentBackToAnEarlierValueStays() {
        startScript(QUERY, PLANNER);
        set("retention = '30 d', grace = '1 s'");
        set("retention = '1 min', grace = '2 s'");
        JsonNode backup = backup();
        set("retention = '30 d', grace = '1 s'");
        StreamDefinition before = stream();
        assertThat(restore(backup).get("result").asText()).contains("kept the cluster's own measurements");
        assertThat(stream()).isEqualTo(before);
    }

    @Test
    void newerOptionsAndColumnsAreRestoredButNoShorterRetention() {
        startScript(QUERY, PLANNER);
        set("retention = '30 d'");
        ObjectNode backup = backup();
        backup.withArray("definitions")
                .add("ALTER STREAM measurements SET (retention = 'none', grace = '2 s', failover = '0 ms')")
                .add("ALTER STREAM measurements ADD COLUMN \"Odd name\" DECIMAL(9, 2)");
        restore(backup);
        assertThat(stream().retentionWindows()).isEqualTo(30 * 86_400);
        assertThat(stream().graceMillis()).isEqualTo(2000);
        assertThat(stream().schema().describe()).endsWith("Odd name DECIMAL(18, 2)");
        assertThat(restore(backup).get("result").asText()).startsWith("Restored no SQL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " WITH (allowed_lateness = '5 s')"})
    void aRestoredQuerysFirstWindowSeesTheRestoredRows(String options) {
        startScript(QUERY, PLANNER);
        feed("s0");
        ObjectNode backup = backup();
        backup.withArray("definitions").add("CREATE TABLE known (k BIGINT PRIMARY KEY)");
        backup.withArray("tables")
                .addObject()
                .put("table", "known")
                .withArray("rows")
                .addObject()
                .put("k", 1);
        backup.withArray("queries")
                .addObject()
                .put("name", "unknown")
                .put(
                        "sql",
                        "CREATE QUERY unknown" + options + " AS SELECT COUNT(*) AS n FROM measurements m"
                                + " WHERE NOT EXISTS (SELECT 1 FROM known WHERE k = COALESCE(m.rtt_us, 0) * 0 + 1)");
        JsonNode answer = restore(backup);
        assertThat(answer.get("problems")).isEmpty();
        assertThat(answer.get("result").asText()).startsWith("Restored known, unknown");
        new Console(cluster, site("s0"), 0, "unknown", newest("unknown").firstWindow(), deliveries);
        world.runFor(Duration.ofSeconds(20));
        assertThat(deliveries.of("unknown").values()).hasSizeGreaterThan(10).allMatch(window -> numberIn(window) == 0);
    }

    @Test
    void aColumnIsTheSameWhicheverStatementDeclaredIt() {
        startScript(QUERY, PLANNER);
        ObjectNode backup = backup();
        backup.putArray("definitions")
                .add("CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL)")
                .add("ALTER STREAM measurements ADD COLUMN rtt_us BIGINT");
        backup.putArray("queries")
                .addObject()
                .put("name", "sums")
                .put("sql", "CREATE QUERY sums AS SELECT SUM(rtt_us) AS n FROM measurements");
        assertThat(restore(backup).get("problems")).isEmpty();
        world.runFor(Duration.ofSeconds(10));
        assertThat(newest("sums").isOpen()).isTrue();
    }

    @Test
    void textsThatOnlyANewScriptMayNotHaveAreRestored() {
        startScript(QUERY, PLANNER);
        String comments = " /* from /data/*.csv */ /* daily */ ";
        ObjectNode backup = backup();
        backup.withArray("definitions")
                .add("CREATE STREAM files" + comments + "(ts TIMESTAMP NOT NULL)")
                .add("CREATE TABLE names" + comments + "(k BIGINT PRIMARY KEY)");
        backup.withArray("queries")
                .addObject()
                .put("name", "unsure")
                .put("planned_on", 1)
                .put("plan", "0")
                .put("sql", "CREATE QUERY unsure AS SELECT" + comments + "COUNT(*) AS n FROM measurements");
        assertThat(restore(backup).get("problems")).singleElement().asString().contains("unsure was not restored");
        assertThat(cluster.catalog().findStream("files")).isNotNull();
        assertThat(cluster.catalog().findTable("names")).isNotNull();
    }

    @Test
    void aNodeThatHasMissedATableBacksItUpOrSaysThatItsCopyMayBeOld() {
        startScript(QUERY, PLANNER);
        NodeId away = cluster.catalog().topology().sites().getLast().nodes().stream()
                .map(node -> node.id())
                .filter(node ->
                        !node.equals(operatorsNode) && !cluster.placers().contains(node))
                .findFirst()
                .orElseThrow();
        Predicate<Machine> isAway = cluster.machine(away)::equals;
        Runnable heal = world.network().cut(isAway, isAway.negate());
        world.runFor(Duration.ofSeconds(15));
        ok("POST sql", NOTES + "; INSERT INTO notes VALUES ('a', 1)");
        JsonNode whileAway = Requests.ok(cluster, away, "GET catalog", "");
        heal.run();

        JsonNode onceBack = Requests.ok(cluster, away, "GET catalog?rows=false", "");

        assertThat(onceBack.toString()).contains("CREATE TABLE notes").doesNotContain("may_be_old");
        assertThat(whileAway.path("may_be_old").asBoolean()).isTrue();
    }

    @Test
    void rowsThatAreLeftOutAreCounted() {
        startScript(QUERY, PLANNER);
        ok("POST sql", NOTES + "; INSERT INTO notes VALUES ('a', 1), ('b', 2), ('c', NULL)");
        JsonNode backup = backup();
        assertThat(restore(backup).get("problems")).isEmpty();
        ok("POST sql", "DELETE FROM notes WHERE who = 'a'; INSERT INTO notes VALUES ('b', 3)");
        JsonNode rows = rowsOf("notes");
        assertThat(restore(backup).get("problems")).singleElement().asString().contains("notes", "2 of the backup's");
        assertThat(rowsOf("notes")).isEqualTo(rows);
    }

    @Test
    void aTableWithAnotherPolicyGetsNoRows() {
        startScript(QUERY, PLANNER);
        ok("POST sql", NOTES + "; INSERT INTO notes VALUES ('a', 1)");
        JsonNode backup = backup();
        String id = restore(backup).at("/table_ids/notes").asText();
        ok("POST sql", "DROP TABLE notes");
        ok("POST sql", NOTES + " WITH (tenant_column = 'who')");
        assertThat(restore(backup).get("problems").toString()).contains("notes was not restored");
        assertThat(rowsOf("notes")).isEmpty();
        assertThat(send("POST catalog/restore/" + id, "[{\"who\": \"a\"}]")).isEqualTo(409);
    }

    @Test
    void aTableThatWasFilledInPartIsFilledOn() {
        startScript(QUERY + NOTES, PLANNER);
        String part = "POST catalog/restore/"
                + restore(backup()).at("/table_ids/notes").asText();
        assertThat(ok(part, "[{\"who\": \"a\"}]").get("inserted").asInt()).isOne();
        assertThat(ok(part, "[{\"who\": \"a\"}]").get("left_out").asInt()).isZero();
        String rest = "[{\"who\": \"b\"}, {\"who\": \"c\"}]";
        assertThat(ok(part + " continues=true", rest).get("inserted").asInt()).isEqualTo(2);
        ok("POST sql", "DELETE FROM notes WHERE who = 'c'");
        assertThat(ok(part + " continues=true", rest).get("left_out").asInt()).isOne();
        assertThat(rowsOf("notes")).hasSize(2);
    }

    @Test
    void tablesOutlastTheTimeOfOneRequest() {
        startScript(QUERY, PLANNER);
        ObjectNode backup = backup();
        for (int table = 0; table < 201; table++) {
            backup.withArray("definitions").add("CREATE TABLE t" + table + " (k BIGINT PRIMARY KEY)");
            backup.withArray("tables")
                    .addObject()
                    .put("table", "t" + table)
                    .putArray("rows")
                    .addObject()
                    .put("k", table);
        }
        assertThat(slowly("POST catalog/restore", backup.toString()).get("problems"))
                .isNotEmpty()
                .allMatch(problem -> problem.asText().contains("t200"));
        assertThat(slowly("GET catalog", "").get("tables"))
                .hasSize(200)
                .allMatch(table -> table.get("rows").size() == 1);
    }

    @Test
    void queriesPastTheLimitAreNamedAndTheRestIsRestored() {
        startScript(QUERY, PLANNER);
        ObjectNode backup = backup();
        backup.withArray("revoked").add("leaked");
        for (int query = 0; query < 500; query++)
            backup.withArray("queries")
                    .addObject()
                    .put("name", "w" + query)
                    .put("planned_on", 1)
                    .put("sql", "CREATE QUERY w" + query + " AS SELECT ts FROM measurements WHERE rtt_us = 1");
        JsonNode answer = restore(backup);
        assertThat(answer.get("result").asText()).startsWith("Restored w0, w1");
        assertThat(answer.get("problems").toString())
                .contains("w499 was not restored")
                .doesNotContain("w498");
        assertThat(cluster.catalog().revokedTokens()).containsExactly("leaked");
    }

    @Test
    void aLimitOfRelease03KeepsItsMeaningThroughEveryRestore() {
        startScript(QUERY, PLANNER);
        ObjectNode old = backup();
        old.putArray("queries")
                .addObject()
                .put("name", "least")
                .put(
                        "sql",
                        "CREATE QUERY least AS SELECT * FROM (SELECT rtt_us FROM measurements ORDER BY rtt_us DESC) LIMIT 2");
        restore(old);
        ObjectNode second = backup();
        ok("DELETE queries/least", "");
        world.runFor(Duration.ofSeconds(10));

        assertThat(restore(second).get("problems")).isEmpty();
        assertThat(backup().findValuesAsText("plan")).isEqualTo(second.findValuesAsText("plan"));
    }

    @Test
    void suspensionsAndDrainsThatTheClusterLacksAreNamed() {
        startScript(QUERY, PLANNER);
        ok("POST sites/s2/suspend", "");
        ok("POST nodes/s2-3/drain", "");
        ObjectNode backup = backup();
        backup.withArray("suspended").add("gone");
        backup.withArray("drained").add("gone-1");
        assertThat(restore(backup).get("problems")).isEmpty();

        ok("POST sites/s2/resume", "");
        ok("POST nodes/s2-3/undrain", "");
        assertThat(restore(backup).get("problems").toString())
                .contains("braid site suspend s2", "braid nodes drain s2-3");
    }

    @Test
    void aNameThatHasGoneToSomethingElseIsNotDoubled() {
        startScript(QUERY, PLANNER);
        String query = "CREATE QUERY %s AS SELECT COUNT(*) AS n FROM measurements;";
        String table = "CREATE TABLE %s (n BIGINT PRIMARY KEY)";
        ObjectNode backup = backup();
        backup.withArray("definitions")
                .add(table.formatted("was_table"))
                .add("CREATE STREAM was_stream (ts TIMESTAMP NOT NULL)");
        for (String name : List.of("was_query", "lower", "measurements"))
            backup.withArray("queries").addObject().put("name", name).put("sql", query.formatted(name));
        ok("POST sql", query.repeat(3).formatted("was_table", "was_stream", "LOWER") + table.formatted("was_query"));

        JsonNode answer = restore(backup);

        assertThat(answer.get("problems"))
                .hasSize(4)
                .allMatch(problem -> problem.asText().endsWith("has that name"));
        assertThat(answer.get("result").asText())
                .as("0.5 let a query have its stream's name")
                .startsWith("Restored measurements;");
    }

    /** At a node outside the table trio, and for as long as it takes. */
    private JsonNode slowly(String line, String body) {
        List<Api.Response> answers = Requests.begin(cluster, new NodeId("s2-3"), line, body);
        for (int second = 0; second < 600 && answers.isEmpty(); second++) world.runFor(Duration.ofSeconds(1));
        assertThat(answers.getFirst().status())
                .as(Requests.json(answers.getFirst()).toString())
                .isEqualTo(200);
        return Requests.json(answers.getFirst());
    }

    private void set(String options) {
        ok("POST sql", "ALTER STREAM measurements SET (" + options + ")");
    }

    private StreamDefinition stream() {
        return cluster.catalog().findStream("measurements");
    }

    private ObjectNode backup() {
        world.runFor(Duration.ofSeconds(1));
        return (ObjectNode) ok("GET catalog", "");
    }

    private JsonNode restore(JsonNode backup) {
        return ok("POST catalog/restore", backup.toString());
    }

    private JsonNode rowsOf(String table) {
        return ok("GET tables/" + table + "/rows", "").get("rows");
    }

    private JsonNode ok(String line, String body) {
        return Requests.ok(cluster, operatorsNode, line, body);
    }
}
