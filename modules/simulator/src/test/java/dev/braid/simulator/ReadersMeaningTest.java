package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.RestoreSteps;
import dev.braid.control.catalog.Definitions;
import dev.braid.upgrade.OwnerMark;
import dev.braid.wire.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader means what it did when it was accepted, whatever columns and lateness its inputs have since. */
class ReadersMeaningTest extends ScriptScenario {
    private static final String SUMS =
            "CREATE OR REPLACE QUERY %s %s AS SELECT target, %s FROM measurements GROUP BY target;";
    private static final String KNOWN =
            counting("known", "LATEST(TABLE q, DESCRIPTOR(window_time), DESCRIPTOR(target))");
    private static final List<String> READERS = List.of("known", "starred", "unused");

    @TempDir
    Path scratch;

    private long keys;

    private void startAndChangeTheInputs() {
        startScript(
                SUMS.formatted("q", "", "COUNT(*) AS n")
                        + SUMS.formatted(
                                "p",
                                "WITH (allowed_lateness = '3 s')",
                                "COUNT(*) AS n, MAX(site) AS place, MAX(rtt_us) AS most")
                        + KNOWN
                        + "CREATE QUERY starred AS SELECT * FROM q;"
                        + "CREATE QUERY unused AS SELECT COUNT(target) AS n FROM (SELECT target, UPPER(place) AS u, most + 1 AS m FROM p);",
                PLANNER);
        fill(3);
        keys = countOf("known");
        assertThat(keys).isPositive();
        run(SUMS.formatted("q", "", "MAX(rtt_us) AS most, COUNT(*) AS n") + SUMS.formatted("p", "", "COUNT(*) AS n"));
        world.runFor(Duration.ofSeconds(20));
    }

    @ParameterizedTest
    @ValueSource(strings = {"bound", "of 0.7", "of 0.7, and expired"})
    void anUpgradeChangesNoReader(String stored) {
        startAndChangeTheInputs();
        if (stored.endsWith("expired")) {
            expire();
            assertThat(world.runUntil(() -> cluster.catalog().queries().size() == 5, Duration.ofSeconds(200)))
                    .isTrue();
        }
        Map<String, String> before = plans();
        rewriteCatalog(
                draft -> {
                    if (stored.contains("0.7"))
                        draft.definitions = new Definitions(draft.definitions.all(), draft.definitions.bindings());
                },
                this::upgraded);
        world.runFor(Duration.ofSeconds(60));
        assertThat(plans()).isEqualTo(before);
        assertThat(countOf("known")).isEqualTo(keys);
        assertRestoresEqual();
    }

    @Test
    void aRestoreChangesNoReader() {
        startAndChangeTheInputs();
        assertRestoresEqual();
    }

    @Test
    void aReplacementKeepsTheTableUnlessItAsksForANewColumn() {
        startAndChangeTheInputs();
        run(KNOWN);
        run(KNOWN.replace("COUNT(*)", "COUNT(n)"));
        run(KNOWN.replace("COUNT(*)", "MAX(n) most, COUNT(*)"));
        run(KNOWN);
        assertThat(countOf("known")).isEqualTo(keys);
        assertThat(send("POST queries", KNOWN.replace("COUNT(*)", "COUNT(most)")))
                .isEqualTo(409);
        run("CREATE OR REPLACE QUERY starred AS SELECT * FROM q");
        assertThat(newest("starred").plan().output().describe()).contains("most");
    }

    @Test
    void aCopyUnderAnotherNameSharesTheTable() {
        startAndChangeTheInputs();
        String copy = KNOWN.replace("known", "copy");
        run(copy);
        assertThat(countOf("copy")).isEqualTo(keys);
        ok("DELETE queries/known", "");
        run(copy);
        assertThat(countOf("copy")).isEqualTo(keys);
    }

    @Test
    void soDoesAReplacementThatAddsIt() {
        startAndChangeTheInputs();
        run(KNOWN.replace("known", "unused"));
        assertThat(countOf("unused")).isEqualTo(keys);
    }

    @Test
    void aNewReaderOfTheGainedColumnHasATableOfItsOwn() {
        startAndChangeTheInputs();
        run(KNOWN.replace("known", "wider").replace("COUNT(*)", "COUNT(most)"));
        assertThat(countOf("wider")).isZero();
        fill(3);
        assertThat(countOf("wider")).isPositive();
    }

    /** Each also plans without the gained column, and gives the same columns then. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) AS n FROM (SELECT target, rtt_us AS most FROM measurements) m WHERE EXISTS (SELECT 1 FROM %s l WHERE l.target = m.target AND most > 100)",
                "SELECT COUNT(*) AS n FROM (SELECT DISTINCT * FROM q) d JOIN %s l ON l.target = d.target"
            })
    void aReplacementThatMeansSomethingElseWithoutTheNewColumnIsRefused(String select) {
        startAndChangeTheInputs();
        String table = "LATEST(TABLE q, DESCRIPTOR(window_time), DESCRIPTOR(target))";
        assertThat(send("POST queries", "CREATE OR REPLACE QUERY known AS " + select.formatted(table)))
                .isEqualTo(409);
    }

    @Test
    void aRestoreBringsBackAReaderWhoseInputWaitsForATablesRows() {
        startScript(SUMS.formatted("q", "", "COUNT(*) AS n"), PLANNER);
        run("CREATE TABLE w (k INET, f BIGINT, PRIMARY KEY (k));");
        run(
                "CREATE QUERY p AS SELECT target, COUNT(f) AS n FROM measurements LEFT JOIN w ON k = target GROUP BY target;"
                        + KNOWN.replace("TABLE q", "TABLE p"));
        fill(3);
        var backup = (ObjectNode) ok("GET catalog", "");
        for (String name : List.of("known", "p")) ok("DELETE queries/" + name, "");
        expire();
        assertThat(world.runUntil(() -> cluster.catalog().queries().size() == 1, Duration.ofSeconds(200)))
                .isTrue();
        run("CREATE QUERY clock AS SELECT COUNT(*) AS n FROM measurements;");
        long filledFrom = newest("clock").firstWindow() + 8;
        backup.put(RestoreSteps.FILLED_FROM, filledFrom);

        assertThat(ok("POST catalog/restore", backup.toString()).path("problems"))
                .isEmpty();
        world.runFor(Duration.ofSeconds(15));
        fill(3);
        assertThat(countOf("known")).isPositive();
    }

    @Test
    void aRestoreGivesTheClusterFilesQueriesTheirPrioritiesAndSlices() {
        startScript(SUMS.formatted("q", "", "COUNT(*) AS n") + SUMS.formatted("p", "", "COUNT(*) AS m"), PLANNER);
        var backup = (ObjectNode) ok("GET catalog", "");
        backup.path("queries").forEach(query -> ((ObjectNode) query).put("priority", "low"));
        backup.putArray("slices")
                .addObject()
                .put("query", "q")
                .put("stage", 1)
                .putNull("zone")
                .put("slices", 2);
        ok("PUT priorities/p", "{\"priority\": \"normal\"}");

        assertThat(ok("POST catalog/restore", backup.toString()).path("result").asText())
                .contains("the priority of q, the slices of q", "kept the cluster's own priority of p");
        JsonNode after = ok("GET catalog", "");
        assertThat(after.path("queries").findValuesAsText("priority")).containsExactly("normal", "low");
        assertThat(after.path("slices")).isEqualTo(backup.path("slices"));
    }

    private void assertRestoresEqual() {
        Map<String, String> before = plans();
        String backup = ok("GET catalog", "").toString();
        for (String name : READERS) ok("DELETE queries/" + name, "");
        assertThat(ok("POST catalog/restore", backup).path("problems")).isEmpty();
        assertThat(plans()).isEqualTo(before);
    }

    private Map<String, String> plans() {
        var plans = new TreeMap<String, String>();
        for (String name : READERS)
            plans.put(
                    name,
                    Definitions.key(newest(name)) + " " + newest(name).plan().latenessWindows());
        return plans;
    }

    private Map<String, byte[]> upgraded(Map<String, byte[]> disk) {
        disk.put(
                OwnerMark.FILE,
                new OwnerMark(Formats.STORAGE - 1, "node").text().getBytes(StandardCharsets.UTF_8));
        try {
            return Upgrades.of(disk, PLANNER, scratch);
        } catch (IOException refusal) {
            throw new UncheckedIOException(refusal);
        }
    }
}
