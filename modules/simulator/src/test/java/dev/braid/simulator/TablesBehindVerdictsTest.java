package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.Planner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No script begins a LATEST that late rows can't reach. */
class TablesBehindVerdictsTest extends ScriptScenario {
    private static final String HAVING =
            "SELECT MAX(ts) AS ts, target FROM measurements GROUP BY target HAVING COUNT(*) < 10";

    private static String over(String rows) {
        return "LATEST((" + rows + "), DESCRIPTOR(ts), DESCRIPTOR(target))";
    }

    @Test
    void theyAreRefusedAndTheSameRowsServeAsAQuerysResults() {
        start("measurements");
        for (String rows : List.of(
                HAVING,
                "SELECT ts, target FROM seen UNION ALL " + HAVING,
                "SELECT ts, target FROM measurements QUALIFY ROW_NUMBER() OVER (PARTITION BY target ORDER BY rtt_us) = 1",
                "SELECT c.ts, c.target FROM counted c JOIN regional r ON c.target = r.target",
                "SELECT ts, target FROM counted c WHERE NOT EXISTS (SELECT * FROM regional r WHERE r.target = c.target AND region = 'x')",
                "SELECT THIS_SECOND() AS ts, c.target FROM counted c FULL JOIN regional r ON c.target = r.target"))
            assertThat(send("POST sql", counting("refused", over(rows))))
                    .as(rows)
                    .isEqualTo(422);
        assertThat(cluster.catalog().queries()).hasSize(1);

        run("CREATE QUERY quiet AS " + HAVING + ";"
                + counting("kept", over("SELECT window_time AS ts, target FROM quiet")));
        fill(3);
        assertThat(countOf("kept")).isPositive();
    }

    @Test
    void noExampleHasOne() throws IOException {
        Path examples = Path.of(System.getProperty("braid.root"), "examples");
        var script = new StringBuilder();
        for (String name : List.of("lanternet", "customers", "loss-by-origin", "silent-probes"))
            script.append(Files.readString(examples.resolve(name + ".sql")));
        for (Planner.Declaration declared : PLANNER.plan(List.of(), script.toString()))
            if (declared instanceof Planner.DeclaredQuery query)
                assertThat(TableChoice.problemWithTables(query.name(), query.plan()))
                        .isNull();
    }

    @Test
    void aVerdictOnAWindowIsNot() {
        start(
                over(
                        "SELECT THIS_SECOND() AS ts, target FROM TUMBLE(TABLE seen, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY target HAVING COUNT(*) < 10"));
        fill(3);
        assertThat(countOf("q")).isPositive();
    }

    @Test
    void norDoesABackup() {
        start("measurements");
        var backup = (ObjectNode) ok("GET catalog", "");
        backup.putArray("queries").addObject().put("name", "old").put("sql", counting("old", over(HAVING)));
        assertThat(ok("POST catalog/restore", backup.toString())
                        .path("problems")
                        .toString())
                .contains("old was not restored: late rows could not reach");
        assertThat(cluster.catalog().queries()).hasSize(1);
    }
}
